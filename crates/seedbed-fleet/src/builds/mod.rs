//! How a build travels from its submitter to every worker.
//!
//! The submitter turns the executable into a [`Pack`] of compressed chunks, which the ledger stores. The
//! leader gives each worker the pack's [`Manifest`] and a [`BuildSource`] from a binary tree ([`Sources`]). A
//! worker checks each chunk against the manifest and passes it on at once, so a whole fleet takes little
//! longer than two copies over one link, and a bad source can waste time but never spread a wrong byte.
//!
//! A source that dies, sends a wrong chunk or is silent for 1.5 s is replaced by the one above it, and each replacement
//! gets 1.5 s longer, up to 10 s. An unanswered call stays open beside the next, and the first to answer is used.
//! A source that is very slow is replaced after 5 s.
//! Workers that cannot reach each other still get builds, from the coordinators, but slowly.
//!
//! Builds that differ little share chunks. A client uploads, and the ledger stores, only those that the cluster lacks.
//! A worker keeps 256 MiB of the latest chunks, and fetches only the others.
//!
//! An executable may have up to 1 GiB. A coordinator reads it from the ledger a chunk at a time, and never holds it
//! whole. A worker keeps up to 64 MiB of recent downloads in memory for a minute, or else the newest alone, to serve
//! workers that ask late. The cache keeps 2 GiB and deletes the least recently used first. A cached file is checked
//! against its digest each time it is taken into use.

mod cache;
mod distributor;
mod glibc;
mod pack;
mod sources;
#[cfg(test)]
mod tests;
mod transfer;

pub use cache::{Cache, CachedBuild};
pub use distributor::Distributor;
pub use glibc::{Glibc, GlibcTooOld};
pub use pack::{BUILD_SIZE_MAX, Manifest, Pack, PackError, PackLayout};
pub use sources::{BuildSource, Sources, TREE_LIFETIME};
pub(crate) use transfer::serve_chunks;
pub use transfer::serve_pack;

/// An executable's stand-in that spans several chunks and compresses about as well.
#[cfg(test)]
pub(crate) fn sample_build(seed: u8, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes.iter().map(|byte| byte & 3).collect()
}
