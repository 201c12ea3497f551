//! A node that gossips signed records, written as it would ship. It knows nothing of seedbed.
//!
//! It has threads, a key file, a metrics port, a log, an environment variable and a handler for SIGTERM. It also has two
//! planted bugs, which [`Config::fixed`] mends.

mod record;
mod store;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, UdpSocket};
use tokio::signal::unix::{SignalKind, signal};

use record::Record;
use store::Store;

const METRICS_PORT: u16 = 9100;
/// How many peers get each record.
const FANOUT: usize = 4;

/// What the node starts from.
pub struct Config {
    /// Its own address.
    pub listen: SocketAddr,
    /// The first peer, unless this node is the first.
    pub boot: Option<SocketAddr>,
    /// Where it keeps its key and its sequence number.
    pub directory: PathBuf,
    /// Whether the planted bugs are mended.
    pub fixed: bool,
}

/// What the node reports.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Note {
    /// It has replaced a peer's record.
    Stored {
        /// Who sent the record.
        peer: SocketAddr,
        /// The sequence number that it held before.
        from: u64,
        /// The new one.
        to: u64,
    },
    /// A peer has signed two records with one sequence number.
    Equivocation {
        /// Who sent the second.
        peer: SocketAddr,
    },
}

struct Gossip<F> {
    config: Config,
    store: Store,
    key: SigningKey,
    sequence: u64,
    socket: UdpSocket,
    peers: Vec<SocketAddr>,
    records: BTreeMap<[u8; 32], Record>,
    note: F,
}

/// Runs the node until it gets SIGTERM. `PERIOD_MS` says how often it announces itself.
///
/// # Errors
/// If its files or sockets fail.
#[tokio::main]
pub async fn run(config: Config, note: impl Fn(Note)) -> io::Result<()> {
    tracing_subscriber::fmt().init();
    let period =
        std::env::var("PERIOD_MS").map_or(Ok(1000), |text| text.parse()).map_err(io::Error::other)?;
    let mut terminate = signal(SignalKind::terminate())?;
    serve_metrics(SocketAddr::new(config.listen.ip(), METRICS_PORT)).await?;
    let store = Store::open(&config.directory)?;
    let (key, sequence) = (store.key().await?, store.sequence().await?);
    let (socket, peers) = (UdpSocket::bind(config.listen).await?, Vec::from_iter(config.boot));
    let mut node = Gossip { config, store, key, sequence, socket, peers, records: BTreeMap::new(), note };

    let (mut ticks, mut buffer) = (tokio::time::interval(Duration::from_millis(period)), [0; 1500]);
    loop {
        tokio::select! {
            _ = terminate.recv() => return Ok(()),
            _ = ticks.tick() => node.announce().await?,
            received = node.socket.recv_from(&mut buffer) => {
                let (length, from) = received?;
                node.receive(buffer[..length].to_vec(), from).await?;
            }
        }
    }
}

impl<F: Fn(Note)> Gossip<F> {
    async fn announce(&mut self) -> io::Result<()> {
        self.sequence += 1;
        let hint = self.peers.get(self.sequence as usize % self.peers.len().max(1)).copied();
        let datagram = Record::sign(&self.key, self.sequence, hint);
        if self.config.fixed {
            self.store.save_sequence(self.sequence).await?;
        }
        for peer in self.peers.iter().rev().take(FANOUT) {
            self.socket.send_to(&datagram, peer).await?;
        }
        if !self.config.fixed {
            // The first bug: a crash here makes the next boot sign another record with this number.
            self.store.save_sequence(self.sequence).await?;
        }
        Ok(())
    }

    async fn receive(&mut self, datagram: Vec<u8>, peer: SocketAddr) -> io::Result<()> {
        let Some(record) = tokio::task::spawn_blocking(move || Record::verify(&datagram)).await? else {
            tracing::warn!(%peer, "a record is not signed");
            return Ok(());
        };
        for address in [peer].into_iter().chain(record.hint) {
            if address != self.config.listen && !self.peers.contains(&address) {
                self.peers.push(address);
            }
        }
        let old = self.records.get(&record.signer);
        if old.is_some_and(|old| old.sequence == record.sequence && old.millis != record.millis) {
            (self.note)(Note::Equivocation { peer });
        }
        let (from, to) = (old.map_or(0, |old| old.sequence), record.sequence);
        // The second bug: a late record replaces a newer one.
        if to > from || (to < from && !self.config.fixed) {
            self.records.insert(record.signer, record);
            (self.note)(Note::Stored { peer, from, to });
        }
        Ok(())
    }
}

async fn serve_metrics(address: SocketAddr) -> io::Result<()> {
    let listener = TcpListener::bind(address).await?;
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            // A scraper that has gone will ask again.
            _ = stream.write_all(b"HTTP/1.0 200 OK\r\n\r\nup 1\n").await;
        }
    });
    Ok(())
}
