//! Flushes the file systems on which a node may have written files of its own, and learns whether that worked.
//!
//! `sync` reports no error. `syncfs` reports every write that has failed on one file system since its descriptor was
//! opened, so each is opened before the node boots, and stays open.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::disk::about;

/// The first version of Linux whose `syncfs` reports a failed write.
const LINUX_MIN: [u32; 2] = [5, 8];

/// Kinds of file system that store nothing. Opening `autofs` would also mount what it stands for.
const VOLATILE: [&str; 22] = [
    "autofs",
    "binfmt_misc",
    "bpf",
    "cgroup",
    "cgroup2",
    "configfs",
    "debugfs",
    "devpts",
    "devtmpfs",
    "efivarfs",
    "fusectl",
    "hugetlbfs",
    "mqueue",
    "nsfs",
    "proc",
    "pstore",
    "ramfs",
    "securityfs",
    "selinuxfs",
    "sysfs",
    "tmpfs",
    "tracefs",
];

/// An open file of each file system, and its path, by device.
pub struct FileSystems(BTreeMap<u64, (PathBuf, File)>);

impl FileSystems {
    /// Opens every file system that the process can write to. `disk` is the node's disk.
    pub fn open(disk: &Path) -> io::Result<Self> {
        let release = rustix::system::uname().release().to_string_lossy().into_owned();
        if !reports_failed_writes(&release) {
            let cause = format!("Linux {release} does not report a failed flush; turn `syncs_files` off");
            return Err(io::Error::new(ErrorKind::Unsupported, cause));
        }
        let mut all = Self(BTreeMap::new());
        // These stand in for a mount whose root may be entered but not read, as that of `/home` often is.
        let disk_folder = std::path::absolute(disk)?.parent().map(PathBuf::from);
        for folder in [disk_folder, std::env::current_dir().ok(), std::env::home_dir()].iter().flatten() {
            all.add(folder).ok();
        }
        all.add_mounts()?;
        Ok(all)
    }

    /// Makes every write so far durable. Fails if any write has failed on one of the file systems, whoever made it.
    pub fn sync(&mut self) -> io::Result<()> {
        self.add_mounts()?;
        self.0.values().try_for_each(|(path, file)| {
            rustix::fs::syncfs(file).map_err(|error| {
                let error = io::Error::from(error);
                let cause = format!("cannot flush the file system of {}: {error}", path.display());
                io::Error::new(error.kind(), cause)
            })
        })
    }

    fn add_mounts(&mut self) -> io::Result<()> {
        let table = Path::new("/proc/self/mounts");
        let mounts = fs::read(table).map_err(about(table))?;
        lasting_mounts(&mounts).try_for_each(|mount| self.add(&mount))
    }

    /// Opens the file system of `path`, unless it is open already or out of the process's reach.
    fn add(&mut self, path: &Path) -> io::Result<()> {
        let Ok(status) = fs::metadata(path) else { return Ok(()) };
        // A device or a pipe can be mounted too, and opening one may act or block.
        if self.0.contains_key(&status.dev()) || !(status.is_dir() || status.is_file()) {
            return Ok(());
        }
        match File::open(path) {
            Ok(file) => _ = self.0.insert(status.dev(), (path.into(), file)),
            // Nothing beneath it can be reached either.
            Err(_) if fs::metadata(path.join(".")).is_err() => {}
            Err(error) => {
                let cause = format!(
                    "cannot open {} to learn whether its flushes fail: {error}; make it readable, or turn \
                     `syncs_files` off",
                    path.display()
                );
                return Err(io::Error::new(error.kind(), cause));
            }
        }
        Ok(())
    }
}

fn reports_failed_writes(release: &str) -> bool {
    let numbers =
        release.split(|letter: char| !letter.is_ascii_digit()).map_while(|part| part.parse::<u32>().ok());
    numbers.take(2).ge(LINUX_MIN)
}

/// The writable mounts that store something, from a table in the format of `fstab`.
fn lasting_mounts(table: &[u8]) -> impl Iterator<Item = PathBuf> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
        let [_, path, kind, options, ..] = fields[..] else { return None };
        let is_lasting = options.starts_with(b"rw") && !VOLATILE.iter().any(|name| name.as_bytes() == kind);
        is_lasting.then(|| OsString::from_vec(unescaped(path)).into())
    })
}

/// The table writes white space and backslashes as a backslash and three octal digits.
fn unescaped(field: &[u8]) -> Vec<u8> {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(<[u8]>::split_first_chunk::<3>) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writable_mounts_that_store_something_are_flushed() {
        let table = b"/dev/vda / ext4 rw,relatime 0 0\nproc /proc proc rw 0 0\n/dev/sr0 /cd iso9660 ro 0 0\n\
                      pool/a /my\\040node\\134s zfs rw 0 0\n";
        assert_eq!(Vec::from_iter(lasting_mounts(table)), ["/", r"/my node\s"].map(PathBuf::from));
    }

    #[test]
    fn a_kernel_that_hides_failed_flushes_is_told_by_its_release() {
        let releases = ["4.19.0-21-amd64", "5.7.19", "5.8", "5.10.0", "6.1.0-rc1", "10.0.1", "unknown"];
        assert_eq!(releases.map(reports_failed_writes), [false, false, true, true, true, true, false]);
    }
}
