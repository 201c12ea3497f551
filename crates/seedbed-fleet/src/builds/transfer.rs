//! Sends a pack's chunks over one connection, also while they are still arriving.
//!
//! The sender writes a tag before each chunk; lengths and digests come from the receiver's own manifest. A
//! sender with nothing to send yet says so regularly. When a machine stalls, only those directly beneath
//! it hear silence and move, and the rest of their subtree stays in place.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::timeout;

use super::pack::{ChunkName, Manifest, Pack};

const WAITING: u8 = 0;
const CHUNK: u8 = 1;

const WAITING_INTERVAL: Duration = Duration::from_millis(250);

/// A source that sends no byte for this long is given up.
const SILENCE_MAX: Duration = Duration::from_millis(1500);

/// Either end gives up on a chunk that takes this long, whatever the other says.
const CHUNK_TIME_MAX: Duration = Duration::from_secs(20);

/// Sends a whole pack, starting at the chunk numbered `from_chunk`.
pub async fn serve_pack(stream: impl AsyncWrite + Unpin, from_chunk: u32, pack: &Pack) -> Result<()> {
    let whole = Progress { chunks: pack.chunks.clone(), complete: true };
    Relay(watch::Sender::new(whole)).serve(stream, from_chunk).await
}

/// The checked chunks of one pack that have arrived so far. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Relay(watch::Sender<Progress>);

#[derive(Debug, Default)]
struct Progress {
    chunks: Vec<Bytes>,
    complete: bool,
}

impl Relay {
    /// The chunk to ask the next source for.
    pub fn next_chunk(&self) -> u32 {
        self.0.borrow().chunks.len() as u32
    }

    /// Reads the missing chunks from a source that was asked for [`Relay::next_chunk`]. After an error, the
    /// good chunks are kept and another source can carry on.
    pub async fn receive(&self, mut stream: impl AsyncRead + Unpin, manifest: &Manifest) -> Result<Pack> {
        for name in manifest.chunks.iter().skip(self.next_chunk() as usize) {
            let chunk = timeout(CHUNK_TIME_MAX, read_chunk(&mut stream, name.length))
                .await
                .context("the source makes no progress")??;
            ensure!(ChunkName::of(&chunk) == *name, "the source sent a damaged chunk");
            self.0.send_modify(|progress| progress.chunks.push(chunk));
        }
        self.0.send_modify(|progress| progress.complete = true);
        Ok(Pack { manifest: manifest.clone(), chunks: self.0.borrow().chunks.clone() })
    }

    /// Sends each chunk from `from_chunk` on as soon as it is here.
    pub async fn serve(self, mut stream: impl AsyncWrite + Unpin, from_chunk: u32) -> Result<()> {
        let mut progress = self.0.subscribe();
        // Holding the sender would keep those beneath waiting for a transfer that was abandoned.
        drop(self);
        let mut next = from_chunk as usize;
        loop {
            let news = progress.wait_for(|progress| progress.complete || next < progress.chunks.len());
            let news =
                timeout(WAITING_INTERVAL, news).await.map(|news| news.map(|p| p.chunks.get(next).cloned()));
            let (tag, chunk) = match news {
                Ok(Ok(Some(chunk))) => (CHUNK, chunk),
                Ok(Ok(None)) => return Ok(stream.shutdown().await?),
                Ok(Err(_)) => bail!("the transfer was abandoned"),
                Err(_) => (WAITING, Bytes::new()),
            };
            next += usize::from(tag == CHUNK);
            let send = async {
                stream.write_all_buf(&mut bytes::Buf::chain(&[tag][..], chunk)).await?;
                stream.flush().await
            };
            timeout(CHUNK_TIME_MAX, send).await.context("the receiver has stopped reading")??;
        }
    }
}

async fn read_chunk(stream: &mut (impl AsyncRead + Unpin), length: u32) -> Result<Bytes> {
    let mut tag = [WAITING];
    while tag == [WAITING] {
        fill(stream, &mut tag).await?;
    }
    let mut chunk = vec![0; length as usize];
    fill(stream, &mut chunk).await?;
    Ok(chunk.into())
}

/// Like `read_exact`, but tells a silent source from a slow one.
async fn fill(stream: &mut (impl AsyncRead + Unpin), mut buffer: &mut [u8]) -> Result<()> {
    while !buffer.is_empty() {
        let count =
            timeout(SILENCE_MAX, stream.read_buf(&mut buffer)).await.context("the source is silent")??;
        ensure!(count > 0, "the source closed the connection");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::io::DuplexStream;

    use super::*;
    use crate::builds::sample_build;

    fn five_chunks() -> Pack {
        Pack::new(&sample_build(1, 2_500_000)).unwrap()
    }

    fn served_by(relay: &Relay, from_chunk: u32) -> DuplexStream {
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::spawn(relay.clone().serve(far, from_chunk));
        near
    }

    /// What a good source sends.
    async fn recording(pack: &Pack, from_chunk: u32) -> Vec<u8> {
        let mut sent = Vec::new();
        serve_pack(&mut sent, from_chunk, pack).await.unwrap();
        sent
    }

    #[tokio::test(start_paused = true)]
    async fn a_damaged_chunk_is_refused_and_never_passed_on() {
        let (pack, middle, leaf) = (five_chunks(), Relay::default(), Relay::default());
        let mut sent = recording(&pack, 0).await;
        let half = sent.len() / 2;
        sent[half] ^= 1;

        let (at_leaf, ()) = tokio::join!(leaf.receive(served_by(&middle, 0), pack.manifest()), async {
            let error = middle.receive(&sent[..], pack.manifest()).await.unwrap_err();
            assert_eq!(error.to_string(), "the source sent a damaged chunk");
            assert_eq!(middle.next_chunk(), 2);
            middle.receive(&recording(&pack, 2).await[..], pack.manifest()).await.unwrap();
        });
        assert!(at_leaf.unwrap().unpack().unwrap() == pack.unpack().unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_worker_beneath_a_paused_source_gives_up() {
        let (pack, middle, leaf) = (five_chunks(), Relay::default(), Relay::default());
        let sent = recording(&pack, 0).await;
        let (silence, _paused) = tokio::io::duplex(1);
        let pausing = AsyncReadExt::chain(&sent[..sent.len() / 2], silence);

        let (at_leaf, ()) = tokio::join!(leaf.receive(served_by(&middle, 0), pack.manifest()), async {
            let error = middle.receive(pausing, pack.manifest()).await.unwrap_err();
            assert_eq!(error.to_string(), "the source is silent");
            assert_eq!(leaf.next_chunk(), 2, "chunks are passed on before the pack is whole");
            tokio::time::sleep(3 * SILENCE_MAX).await;
            middle.receive(&recording(&pack, 2).await[..], pack.manifest()).await.unwrap();
        });
        assert!(at_leaf.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_that_only_ever_says_wait_is_given_up() {
        let (pack, stuck) = (five_chunks(), Relay::default());
        let error = Relay::default().receive(served_by(&stuck, 0), pack.manifest()).await.unwrap_err();
        assert_eq!(error.to_string(), "the source makes no progress");
    }

    #[tokio::test(start_paused = true)]
    async fn an_abandoned_transfer_releases_those_beneath() {
        let (pack, stream) = (five_chunks(), served_by(&Relay::default(), 0));
        let error = Relay::default().receive(stream, pack.manifest()).await.unwrap_err();
        assert_eq!(error.to_string(), "the source closed the connection");
    }
}
