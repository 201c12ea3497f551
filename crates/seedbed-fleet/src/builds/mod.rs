//! How a build travels from its submitter to every worker.
//!
//! The submitter turns the executable into a [`Pack`] of compressed chunks, which the ledger stores. The
//! leader gives each worker the pack's [`Manifest`] and a [`BuildSource`] from a binary tree ([`Sources`]). A
//! worker checks each chunk against the manifest and passes it on at once, so a whole fleet takes little
//! longer than two copies over one link, and a bad source can waste time but never spread a wrong byte.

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
