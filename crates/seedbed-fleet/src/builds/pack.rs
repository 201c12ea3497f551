//! A build as it is stored and sent: a manifest, then chunks that are compressed and checked one by one.
//!
//! A [`Pack`] always holds exactly the chunks that its manifest names. Whether they add up to the
//! manifest's digest is known only on unpacking, which checks it.
//!
//! The contents decide where each chunk ends, so an edit that moves the rest of a build leaves most chunks as they were.
//! Up to 0.3.0 every chunk but the last had the greatest size.

use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use seedbed_format::Digest;
use seedbed_format::encoding::compact;
use serde::{Deserialize, Serialize};

/// The largest executable that a fleet accepts.
pub const BUILD_SIZE_MAX: u64 = 1 << 30;

/// Each hop of the tree delays a build by one chunk, and each change spoils one, while smaller chunks compress worse.
const CHUNK_SIZE_MIN: usize = 64 << 10;
const CHUNK_SIZE_USUAL: usize = 128 << 10;
const CHUNK_SIZE_MAX: usize = 512 << 10;

const COMPRESSION_LEVEL: i32 = 1;

/// Starts every pack, and carries the format's version.
const MAGIC: &[u8] = b"seedbed pack 1\n";

/// Why a pack was refused.
#[derive(Debug, thiserror::Error)]
pub enum PackError {
    /// The executable is larger than [`BUILD_SIZE_MAX`].
    #[error("the build has {0} bytes, and the limit is {BUILD_SIZE_MAX}")]
    TooLarge(u64),
    /// The bytes are not a pack, or not the pack that they claim to be.
    #[error("the packed build is damaged: {0}")]
    Damaged(&'static str),
    /// The executable could not be compressed or written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// All that a worker needs in order to check a build's chunks, whoever sends them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The digest of the executable.
    pub digest: Digest,
    /// The executable's size in bytes.
    pub size: u64,
    pub(super) chunks: Vec<ChunkName>,
}

/// The length and digest of a compressed chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChunkName {
    pub length: u32,
    pub digest: Digest,
}

impl ChunkName {
    pub fn of(chunk: &[u8]) -> Self {
        Self { length: chunk.len() as u32, digest: Digest::of(chunk) }
    }
}

/// Where the chunks lie in a pack's [bytes](Pack::bytes), so that they can be read one at a time.
#[derive(Clone, Debug)]
pub struct PackLayout {
    /// The pack's manifest.
    pub manifest: Manifest,
    /// Where the first chunk starts, and then where each ends.
    bounds: Vec<u64>,
}

impl PackLayout {
    /// Every manifest lies within this many bytes of its pack's start.
    pub const HEAD_BYTES: u64 = 640 << 10;

    /// Reads the start of a pack that has `length` bytes in all.
    pub fn parse(head: &[u8], length: u64) -> Result<Self, PackError> {
        let body = head.strip_prefix(MAGIC).ok_or(PackError::Damaged("it is not a pack of this version"))?;
        let (manifest, rest) = compact::decode_prefix::<Manifest>(body)
            .map_err(|_| PackError::Damaged("its manifest is unreadable"))?;
        let size = within_limit(manifest.size)? as usize;
        if !(size.div_ceil(CHUNK_SIZE_MAX)..=size.div_ceil(CHUNK_SIZE_MIN)).contains(&manifest.chunks.len())
            || manifest
                .chunks
                .iter()
                .any(|name| name.length as usize > zstd::zstd_safe::compress_bound(CHUNK_SIZE_MAX))
        {
            return Err(PackError::Damaged("its chunks do not fit its size"));
        }
        let mut end = (head.len() - rest.len()) as u64;
        let mut bounds = vec![end];
        for name in &manifest.chunks {
            end += u64::from(name.length);
            bounds.push(end);
        }
        if end > length {
            return Err(PackError::Damaged("it is cut short"));
        }
        Ok(Self { manifest, bounds })
    }

    /// The place of the chunk with this index, unless it is past the last.
    pub fn chunk(&self, index: usize) -> Option<Range<u64>> {
        Some(*self.bounds.get(index)?..*self.bounds.get(index + 1)?)
    }

    /// Checks what was found at a chunk's place.
    pub fn check(&self, index: usize, chunk: Bytes) -> Result<Bytes, PackError> {
        let is_sound = ChunkName::of(&chunk) == self.manifest.chunks[index];
        is_sound.then_some(chunk).ok_or(PackError::Damaged("a chunk differs from its digest"))
    }
}

/// A compressed build.
#[derive(Clone, Debug)]
pub struct Pack {
    pub(super) manifest: Manifest,
    pub(super) chunks: Vec<Bytes>,
}

impl Pack {
    /// Compresses an executable, on every core.
    pub fn new(executable: &[u8]) -> Result<Self, PackError> {
        use rayon::prelude::*;
        let size = within_limit(executable.len() as u64)?;
        let cuts = FastCDC::new(executable, CHUNK_SIZE_MIN, CHUNK_SIZE_USUAL, CHUNK_SIZE_MAX);
        let chunks: Vec<_> = Vec::from_iter(cuts.map(|cut| &executable[cut.offset..][..cut.length]))
            .into_par_iter()
            .map(|piece| zstd::bulk::compress(piece, COMPRESSION_LEVEL).map(Bytes::from))
            .collect::<io::Result<_>>()?;
        let names = chunks.iter().map(|chunk| ChunkName::of(chunk)).collect();
        Ok(Self { manifest: Manifest { digest: Digest::of(executable), size, chunks: names }, chunks })
    }

    /// Reads what [`Pack::bytes`] wrote, checking every chunk.
    pub fn parse(bytes: Bytes) -> Result<Self, PackError> {
        let layout = PackLayout::parse(&bytes, bytes.len() as u64)?;
        let chunks = (0..).map_while(|index| {
            let Range { start, end } = layout.chunk(index)?;
            Some(layout.check(index, bytes.slice(start as usize..end as usize)))
        });
        Ok(Self { chunks: chunks.collect::<Result<_, _>>()?, manifest: layout.manifest })
    }

    /// The pack as one string of bytes.
    pub fn bytes(&self) -> Vec<u8> {
        self.parts().concat()
    }

    /// Those bytes in the parts that the ledger stores: the manifest, and then each chunk.
    pub fn parts(&self) -> Vec<Bytes> {
        let mut head = MAGIC.to_vec();
        compact::append(&self.manifest, &mut head);
        [head.into()].into_iter().chain(self.chunks.iter().cloned()).collect()
    }

    /// Names the build and its chunks.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The executable, checked against its digest.
    pub fn unpack(&self) -> Result<Vec<u8>, PackError> {
        let mut executable = Vec::new();
        self.unpack_into(&mut executable)?;
        Ok(executable)
    }

    /// Writes the executable. After an error, what was written must not be used.
    pub(super) fn unpack_into(&self, output: &mut impl Write) -> Result<(), PackError> {
        let mut decompressor = zstd::bulk::Decompressor::new()?;
        let mut piece = Vec::with_capacity(CHUNK_SIZE_MAX);
        let mut hasher = blake3::Hasher::new();
        for chunk in &self.chunks {
            decompressor
                .decompress_to_buffer(chunk, &mut piece)
                .map_err(|_| PackError::Damaged("a chunk does not decompress"))?;
            hasher.update(&piece);
            output.write_all(&piece)?;
        }
        if Digest::from(hasher.finalize()) != self.manifest.digest {
            return Err(PackError::Damaged("its contents differ from the build's digest"));
        }
        Ok(())
    }
}

fn within_limit(size: u64) -> Result<u64, PackError> {
    if size > BUILD_SIZE_MAX { Err(PackError::TooLarge(size)) } else { Ok(size) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::builds::sample_build;

    #[test]
    fn builds_of_awkward_sizes_come_back_whole() {
        for size in [
            0,
            1,
            CHUNK_SIZE_MIN,
            CHUNK_SIZE_MIN + 1,
            CHUNK_SIZE_MAX - 1,
            CHUNK_SIZE_MAX,
            2 * CHUNK_SIZE_MAX + 1,
        ] {
            let build = sample_build(1, size);
            let stored = Pack::new(&build).unwrap().bytes();
            assert!(Pack::parse(stored.into()).unwrap().unpack().unwrap() == build, "{size} bytes");
        }
    }

    #[test]
    fn the_largest_builds_manifest_lies_within_the_head() {
        let name = ChunkName { length: 2 * CHUNK_SIZE_MAX as u32, digest: Digest([u8::MAX; 32]) };
        let chunks = vec![name; BUILD_SIZE_MAX as usize / CHUNK_SIZE_MIN];
        let manifest = Manifest { digest: name.digest, size: BUILD_SIZE_MAX, chunks };
        assert!(Pack { manifest, chunks: Vec::new() }.bytes().len() as u64 <= PackLayout::HEAD_BYTES);
    }

    #[test]
    fn a_pack_that_claims_another_digest_does_not_unpack() {
        let mut pack = Pack::new(b"one build").unwrap();
        pack.manifest.digest = Digest::of(b"another build");
        assert!(pack.unpack().unwrap_err().to_string().contains("differ from the build's digest"));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn damage_never_yields_other_contents(at: prop::sample::Index, flip in 1..=255u8, cut: bool) {
            let build = sample_build(2, 600);
            let mut stored = Pack::new(&build).unwrap().bytes();
            let at = at.index(stored.len());
            if cut { stored.truncate(at) } else { stored[at] ^= flip }
            if let Ok(contents) = Pack::parse(stored.into()).and_then(|pack| pack.unpack()) {
                prop_assert!(!cut && contents == build);
            }
        }
    }
}
