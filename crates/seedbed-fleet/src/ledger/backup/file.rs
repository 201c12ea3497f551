//! A backup file: a line that names it, and then one zstd frame with a checksum.
//!
//! The frame holds the data format's number, and then every row of the state in key order, as a key and a value
//! that each follow their length. Numbers are four bytes, little-endian.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::path::Path;

use bytes::Bytes;
use tempfile::NamedTempFile;

use crate::abandoned::{remove_abandoned, temporary_name};
use crate::durable::sync_directory;
use crate::ledger::stored::FORMAT;

const FIRST_LINE: &[u8] = b"seedbed backup\n";
const TEMPORARY_PREFIX: &str = ".seedbed-backup-";
/// Builds are compressed already, so a higher level would gain little.
const COMPRESSION_LEVEL: i32 = 1;

/// The directory that holds `path`.
pub fn parent_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Writes a backup under a temporary name, which is removed unless the backup is finished. If its command is killed, the
/// next backup in that directory removes it.
pub struct BackupWriter(zstd::Encoder<'static, NamedTempFile>);

impl BackupWriter {
    pub fn beside(path: &Path) -> io::Result<BackupWriter> {
        remove_abandoned(parent_of(path), TEMPORARY_PREFIX);
        let mut file = tempfile::Builder::new()
            .prefix(&temporary_name(TEMPORARY_PREFIX))
            .rand_bytes(0)
            .tempfile_in(parent_of(path))?;
        // Where files cannot be locked, none is taken for abandoned.
        let _ = file.as_file().lock();
        file.write_all(FIRST_LINE)?;
        let mut frame = zstd::Encoder::new(file, COMPRESSION_LEVEL)?;
        frame.include_checksum(true)?;
        frame.write_all(&FORMAT.to_le_bytes())?;
        Ok(BackupWriter(frame))
    }

    pub fn write(&mut self, rows: &[(Bytes, Bytes)]) -> io::Result<()> {
        rows.iter().flat_map(|(key, value)| [key, value]).try_for_each(|bytes| {
            self.0.write_all(&(bytes.len() as u32).to_le_bytes())?;
            self.0.write_all(bytes)
        })
    }

    /// Makes the backup durable at `path`, which must not exist. Returns its size.
    pub fn finish(self, path: &Path) -> io::Result<u64> {
        let file = self.0.finish()?;
        file.as_file().sync_all()?;
        let bytes = file.persist_noclobber(path)?.metadata()?.len();
        sync_directory(parent_of(path)).map(|()| bytes)
    }
}

/// The rows of a backup, in key order.
pub struct BackupReader(BufReader<zstd::Decoder<'static, BufReader<File>>>);

impl BackupReader {
    pub fn open(path: &Path) -> io::Result<BackupReader> {
        let (mut file, mut first_line) = (File::open(path)?, Vec::new());
        (&mut file).take(FIRST_LINE.len() as u64).read_to_end(&mut first_line)?;
        if first_line != FIRST_LINE {
            return Err(io::Error::other("it is not a file from `seedbed cluster backup`"));
        }
        let mut reader = BackupReader(BufReader::new(zstd::Decoder::new(file)?));
        match reader.number().map_err(damaged)? {
            ..=FORMAT => Ok(reader),
            format => {
                Err(io::Error::other(format!("it has data format {format}, from a later release of seedbed")))
            }
        }
    }

    /// Reads to the end, where the checksum is. Rows must not be trusted before some reader has done this.
    pub fn verify(mut self) -> io::Result<()> {
        io::copy(&mut self.0, &mut io::sink()).map(drop).map_err(damaged)
    }

    pub fn next_row(&mut self) -> io::Result<Option<(Bytes, Bytes)>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        Ok(Some((self.bytes()?, self.bytes()?)))
    }

    fn bytes(&mut self) -> io::Result<Bytes> {
        let mut bytes = vec![0; self.number()? as usize];
        self.0.read_exact(&mut bytes).map(|()| bytes.into())
    }

    fn number(&mut self) -> io::Result<u32> {
        let mut bytes = [0; 4];
        self.0.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
    }
}

fn damaged(error: io::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("it is damaged or cut short: {error}"))
}

#[test]
fn a_backup_removes_what_a_killed_one_has_left_and_nothing_else() {
    let directory = tempfile::tempdir().unwrap();
    let [own, first, second] = [".tmp-own", "first", "second"].map(|name| directory.path().join(name));
    std::fs::write(own, "not a backup").unwrap();
    let [under_way, killed] = [&first, &second].map(|path| BackupWriter::beside(path).unwrap());
    let (_, left) = killed.0.finish().unwrap().keep().unwrap();

    BackupWriter::beside(&second).unwrap().finish(&second).unwrap();

    under_way.finish(&first).unwrap();
    assert_eq!((left.exists(), std::fs::read_dir(directory.path()).unwrap().count()), (false, 3));
}
