//! Whether a build can start on a worker. One that was linked against a newer glibc than the worker's may not.

use std::fmt;
use std::process::Command;

use elf::ElfBytes;
use elf::abi::VER_FLG_WEAK;
use elf::endian::AnyEndian;
use serde::{Deserialize, Serialize};

/// A release of the GNU C library.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Glibc {
    /// The first number of its version.
    pub major: u32,
    /// The second.
    pub minor: u32,
}

impl Glibc {
    /// This machine's release, if it says.
    pub fn of_this_machine() -> Option<Glibc> {
        let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output().ok()?;
        Glibc::parse(str::from_utf8(&output.stdout).ok()?.trim().strip_prefix("glibc ")?)
    }

    /// The oldest release on which an executable starts, if it names any.
    pub fn needed_by(executable: &[u8]) -> Option<Glibc> {
        let file = ElfBytes::<AnyEndian>::minimal_parse(executable).ok()?;
        let (symbols, _) = file.dynamic_symbol_table().ok()??;
        let versions = file.symbol_version_table().ok()??;
        (0..symbols.len())
            .filter_map(|symbol| versions.get_requirement(symbol).ok()?)
            .filter(|version| version.flags & VER_FLG_WEAK == 0)
            .filter_map(|version| Glibc::parse(version.name.strip_prefix("GLIBC_")?))
            .max()
    }

    fn parse(version: &str) -> Option<Glibc> {
        let mut numbers = version.split('.').map(str::parse);
        Some(Glibc { major: numbers.next()?.ok()?, minor: numbers.next()?.ok()? })
    }
}

impl fmt::Display for Glibc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "glibc {}.{}", self.major, self.minor)
    }
}

/// A build needs a newer glibc than there is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the build needs {needed}, because it was linked on a newer system than the workers', which have {present}; \
     compile it on the workers' distribution, for example in a container, or upgrade the workers"
)]
pub struct GlibcTooOld {
    needed: Glibc,
    present: Glibc,
}

impl GlibcTooOld {
    /// Fails if both releases are known, and the one that is present is the older.
    pub fn check(needed: Option<Glibc>, present: Option<Glibc>) -> Result<(), GlibcTooOld> {
        match needed.zip(present) {
            Some((needed, present)) if needed > present => Err(GlibcTooOld { needed, present }),
            _ => Ok(()),
        }
    }
}
