//! Why images cannot be packed.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("cannot pack {}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
    #[error("cannot pack {}: it needs the library {}, which this machine lacks", .0.display(), .1)]
    MissingLibrary(PathBuf, String),
    #[error("cannot pack {}: it is a program for {}, and nodes run on x86-64", .0.display(), .1)]
    OtherProcessor(PathBuf, String),
    #[error("cannot pack {}: the images would take more than {} MiB", .0.display(), .1 >> 20)]
    TooLarge(PathBuf, u64),
    #[error("{0:?} cannot name a file in an image; give an absolute path without `.` or `..`")]
    BadPlace(String),
    #[error("an image has two files at {0}")]
    TwoFiles(String),
    #[error("an image needs both {} and {} at {}; give their programs an image each", .1.display(), .2.display(), .0)]
    TwoLibraries(String, PathBuf, PathBuf),
    #[error("two images are called `{0}`")]
    TwoImages(String),
}

impl Error {
    pub fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io(path.into(), error)
    }
}
