//! A node's disk as one file, replaced whole by each sync, so that a crash leaves the old values or the new.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

pub struct FileDisk {
    path: PathBuf,
    pub values: BTreeMap<String, Vec<u8>>,
}

impl FileDisk {
    /// Reads the file. A missing one is an empty disk; a damaged one is an error.
    pub fn open(path: &Path) -> io::Result<Self> {
        let values = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            read => read.and_then(|bytes| decode(&bytes)),
        };
        Ok(FileDisk { path: std::path::absolute(path)?, values: values.map_err(about(path))? })
    }

    /// Makes every value durable.
    pub fn sync(&self) -> io::Result<()> {
        self.replace_file().map_err(about(&self.path))
    }

    fn replace_file(&self) -> io::Result<()> {
        let bytes = postcard::to_stdvec(&self.values).map_err(io::Error::other)?;
        let draft = self.path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&[&checksum(&bytes)[..], &bytes].concat())?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()
    }
}

fn decode(file: &[u8]) -> io::Result<BTreeMap<String, Vec<u8>>> {
    let intact = file.split_first_chunk().filter(|(stated, bytes)| **stated == checksum(bytes));
    let values = intact.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok());
    values.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "damaged, or not a node's disk"))
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    twox_hash::XxHash3_64::oneshot(bytes).to_be_bytes()
}

fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
