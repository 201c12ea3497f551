//! The file that says whose a log or a state is, even if nothing else of it can be read.
//!
//! It has one line: the cluster's id, the data format, and a checksum of the two. Data format 4 wrote none.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use twox_hash::XxHash3_64;

use super::listing::or_empty;
use crate::durable::sync_directory;
use crate::ledger::stored::FORMAT;

const NAME: &str = "owner";

#[derive(PartialEq)]
pub struct Owner {
    pub cluster: String,
    pub format: u32,
}

impl Owner {
    /// The owner of the database in `directory`. A file that is damaged names none.
    pub fn of(directory: &Path) -> io::Result<Option<Owner>> {
        let stored = or_empty(fs::read(directory.join(NAME)))?;
        let parse = || {
            let mut words = str::from_utf8(&stored).ok()?.split(' ');
            Some(Owner { cluster: words.next()?.into(), format: words.next()?.parse().ok()? })
        };
        Ok(parse().filter(|owner| owner.line().as_bytes() == stored))
    }

    /// Notes that this release uses the database in `directory` for `cluster`.
    pub fn note(directory: &Path, cluster: &str) -> io::Result<()> {
        let owner = Owner { cluster: cluster.into(), format: FORMAT };
        if Owner::of(directory)?.is_some_and(|noted| noted == owner) {
            return Ok(());
        }
        let mut file = File::create(directory.join(NAME))?;
        file.write_all(owner.line().as_bytes())?;
        file.sync_all()?;
        sync_directory(directory)
    }

    fn line(&self) -> String {
        let words = format!("{} {}", self.cluster, self.format);
        format!("{words} {:016x}\n", XxHash3_64::oneshot(words.as_bytes()))
    }
}
