//! A trace as bytes.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 8 | `seedbed` and a zero byte |
//! | 4 | The format's version, little-endian |
//! | 4 | The body's length, little-endian |
//! | length | The [`Trace`], in the [`tagged`] encoding, compressed with zstd. Up to version 6 it is not compressed, and in version 1 it is postcard |
//! | 32 | The BLAKE3 of all the bytes before |
//!
//! Later versions keep this frame, so a file from a newer seedbed is told apart from a damaged one.
//! No body is decoded until its checksum has matched.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use crate::digest::Digest;
use crate::encoding::{Malformed, tagged};
use crate::trace::Trace;
use crate::v1;
use crate::whole_file::write_whole;

const MAGIC: &[u8; 8] = b"seedbed\0";
const VERSION: u32 = 7;
/// A higher level gains under a tenth. See `journal/what-a-red-night-stores.md`.
const COMPRESSION_LEVEL: i32 = 3;
const HEADER_LEN: usize = 16;
const CHECKSUM_LEN: usize = 32;
const GET_ANOTHER: &str = "fetch or copy it again, or rerun its seed";

/// Why some bytes are not a trace.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They are something else.
    #[error(
        "it is not a seedbed trace or artifact; those end in `.seedbed`, and come from `run`, `sweep` or `fetch`"
    )]
    NotATrace,
    /// Their end is missing.
    #[error("it is truncated after {found} bytes; {GET_ANOTHER}")]
    Truncated {
        /// How many bytes there are.
        found: usize,
    },
    /// They have changed since they were written.
    #[error("it is damaged: its checksum does not match; {GET_ANOTHER}")]
    Damaged,
    /// There are too many.
    #[error("it is larger than {} MiB, which no trace or artifact is; check the path", Trace::BYTES_MAX >> 20)]
    Oversized,
    /// Another version of seedbed wrote them.
    #[error(
        "it has format version {0}, and this seedbed reads versions 1 to {VERSION}; use the seedbed that wrote it"
    )]
    Version(u32),
    /// They are intact, but the body is not a trace.
    #[error(
        "its checksum matches but its body is malformed ({0}); use the seedbed that wrote it, or rerun its seed"
    )]
    Malformed(#[from] Malformed),
}

/// Why a file could not be read as a trace.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The operating system refused.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
    /// Its content is wrong.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Decode(PathBuf, DecodeError),
}

impl Trace {
    /// The extension of trace and artifact files.
    pub const EXTENSION: &str = "seedbed";
    /// The [size](Self::size_of) of the largest file that is read.
    pub const BYTES_MAX: usize = 64 << 20;

    /// The file's bytes. Equal traces give equal bytes, with one release of zstd.
    pub fn encode(&self) -> Vec<u8> {
        let body = zstd::bulk::compress(&tagged::encode(self), COMPRESSION_LEVEL)
            .expect("compressing in memory cannot fail");
        let length = u32::try_from(body.len()).expect("a schedule of 4 GiB exceeds every limit on a run");
        let mut file = [MAGIC, &VERSION.to_le_bytes()[..], &length.to_le_bytes(), &body].concat();
        file.extend(Digest::of(&file).0);
        file
    }

    /// What a file of today's format counts against a limit: its length, or that of its unpacked body if that is more.
    pub fn size_of(file: &[u8]) -> usize {
        file.get(HEADER_LEN..).and_then(unpacked_len).unwrap_or(0).max(file.len())
    }

    /// Checks and decodes the bytes of a file of any version.
    pub fn decode(file: &[u8]) -> Result<Self, DecodeError> {
        if !file.starts_with(MAGIC) && !MAGIC.starts_with(file) {
            return Err(DecodeError::NotATrace);
        }
        if file.len() > Self::BYTES_MAX {
            return Err(DecodeError::Oversized);
        }
        let truncated = DecodeError::Truncated { found: file.len() };
        let Some((framed, checksum)) =
            file.split_last_chunk::<CHECKSUM_LEN>().filter(|(framed, _)| framed.len() >= HEADER_LEN)
        else {
            return Err(truncated);
        };
        let field = |at: usize| u32::from_le_bytes([file[at], file[at + 1], file[at + 2], file[at + 3]]);
        let (version, length, body) = (field(8), field(12) as usize, &framed[HEADER_LEN..]);
        if Digest::of(framed).0 != *checksum {
            return Err(if body.len() < length { truncated } else { DecodeError::Damaged });
        }
        match version {
            _ if body.len() != length => Err(DecodeError::Damaged),
            1 => Ok(v1::trace(body)?),
            // Later versions only added fields, but a reader that skipped them would draw wrong conclusions.
            2..=6 => Ok(tagged::decode(body)?),
            VERSION if Self::size_of(file) > Self::BYTES_MAX => Err(DecodeError::Oversized),
            VERSION => {
                let unpacked = zstd::bulk::decompress(body, unpacked_len(body).unwrap_or(0));
                Ok(tagged::decode(&unpacked.map_err(<Malformed as serde::de::Error>::custom)?)?)
            }
            _ => Err(DecodeError::Version(version)),
        }
    }

    /// Reads a trace or artifact file.
    pub fn read(path: &Path) -> Result<Self, ReadError> {
        let mut file = Vec::new();
        File::open(path)
            .and_then(|opened| opened.take(Self::BYTES_MAX as u64 + 1).read_to_end(&mut file))
            .map_err(|error| ReadError::Io(path.into(), error))?;
        Self::decode(&file).map_err(|error| ReadError::Decode(path.into(), error))
    }

    /// Writes the file into `directory`, creating that if need be, and returns its path. The file
    /// appears whole or not at all. Each later failure gets a file of its own beside it.
    pub fn save_in(&self, directory: &Path) -> io::Result<PathBuf> {
        let file = self.encode();
        let path = directory.join(self.file_name(Digest::of(&file)));
        for (path, file) in self.later_files(&path).chain([(path.clone(), file)]) {
            write_readable(&path, &file)?;
        }
        Ok(path)
    }

    /// Writes the file at `path`, whole or not at all.
    pub fn save_as(&self, path: &Path) -> io::Result<()> {
        write_readable(path, &self.encode())
    }
}

/// The length that a compressed body declares. Unpacking it yields no more.
fn unpacked_len(body: &[u8]) -> Option<usize> {
    zstd::zstd_safe::get_frame_content_size(body).ok()?.map(|length| length as usize)
}

/// Writes a trace's bytes, unless they could not be read back.
fn write_readable(path: &Path, file: &[u8]) -> io::Result<()> {
    if Trace::size_of(file) > Trace::BYTES_MAX {
        let (size, limit) = (Trace::size_of(file).div_ceil(1 << 20), Trace::BYTES_MAX >> 20);
        let why = format!(
            "the run's file would have {size} MiB, and none over {limit} MiB can be read; use a shorter run or a shrunk schedule"
        );
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, why));
    }
    write_whole(path, 0o666, |out| out.write_all(file))
}
