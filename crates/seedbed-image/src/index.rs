//! How packed images lie in a build. Only the build that holds them reads them, so the layout has no versions.
//!
//! Two words come first, which are the start and the end of the encoded [`Index`]. Each file begins a page, so that it can be
//! mapped, and zeros fill its last.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The size of a page.
pub const PAGE: usize = 4096;

/// Where an image has the libraries that were found for its programs. Loaders differ in where they look, so they are told.
pub const LIBRARIES: &str = "/lib";

/// By the name of each image, its paths in order, and what is at each.
pub type Index<Text> = BTreeMap<Text, Vec<(Text, Entry<Text>)>>;

/// What an image has at a path.
#[derive(Clone, Serialize, Deserialize)]
pub enum Entry<Text> {
    /// Where a file's bytes are, and its mode.
    File(Range<usize>, u32),
    /// A directory's mode.
    Directory(u32),
    /// A symbolic link's target.
    Link(Text),
}

/// When all the files of an image were modified, in seconds since 1970: some time from 2008 to 2025. Real times would differ
/// between machines, and with one time for all images, a cache would take an upgraded file for the old one.
pub fn time_of(image: &str) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(image.as_bytes()).as_bytes();
    1_200_000_000 + (u32::from_le_bytes([a, b, c, d]) >> 3)
}

/// Where the index is, given the first bytes. Nothing follows it.
pub fn place(header: &[[u8; 8]; 2]) -> Range<usize> {
    usize::from_le_bytes(header[0])..usize::from_le_bytes(header[1])
}

/// Decodes the index.
pub fn decode(bytes: &[u8]) -> Index<&str> {
    postcard::from_bytes(bytes).expect("the same release packed the images")
}

pub(crate) struct Writer(Vec<u8>);

impl Writer {
    pub fn new() -> Self {
        Self(vec![0; PAGE])
    }

    pub fn add(&mut self, file: &[u8]) -> Range<usize> {
        let range = self.0.len()..self.0.len() + file.len();
        self.0.extend_from_slice(file);
        self.0.resize(range.end.next_multiple_of(PAGE), 0);
        range
    }

    pub fn finish(mut self, index: &Index<String>) -> Vec<u8> {
        let start = self.0.len();
        self.0.extend(postcard::to_stdvec(index).expect("an index can be encoded"));
        let header = [start, self.0.len()].map(usize::to_le_bytes);
        self.0[..size_of_val(&header)].copy_from_slice(header.as_flattened());
        self.0
    }
}
