//! Runs a [`Node`] for real: a UDP socket, the system's clock and entropy, and a file as its disk.
//!
//! Each node has one thread, which also waits for its syncs. Labels are discarded and nothing is shared
//! between nodes. The clock counts from the Unix epoch, and never runs backwards within a boot.

mod access;
mod disk;
#[cfg_attr(not(target_os = "linux"), path = "no_file_systems.rs")]
mod file_systems;
mod host;

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};

use mio::Waker;

use self::host::Host;
use crate::{Message, Node, ValueType};

/// Where a real node lives.
#[derive(Clone, Debug)]
pub struct Options {
    /// The address to bind. Port 0 lets the system choose.
    pub listen: SocketAddr,
    /// Where peers reach the node, if not at `listen`. It is required when that is a wildcard.
    pub public: Option<SocketAddr>,
    /// The file that holds the node's disk. It is created by the first sync, and keeps its permissions after that.
    /// Writes that are not yet synced go in a second file, whose name adds `.unsynced`. A symbolic link is followed.
    /// One node at a time can have a disk: a third file, whose name adds `.lock`, keeps any other out.
    pub disk: PathBuf,
    /// Whether a sync also covers the files that the node has written by itself, as it does in the simulator.
    ///
    /// Nothing says which files those are, so it flushes every file system of the machine, and a busy one can take
    /// seconds. A failed write on any of them stops the node, and none can be unmounted while it runs. Turn it off
    /// for a node that stores only named values. It needs Linux 5.8, since other systems do not report such failures.
    pub syncs_files: bool,
}

impl Options {
    /// A node that peers reach where it listens.
    pub fn new(listen: SocketAddr, disk: impl Into<PathBuf>) -> Self {
        Options { listen, public: None, disk: disk.into(), syncs_files: true }
    }
}

/// The node's thread has ended. [`UdpNode::stop`] says why.
#[derive(Debug, thiserror::Error)]
#[error("the node has stopped")]
pub struct Stopped;

/// What the node's thread is asked to do.
enum Order {
    Command(Vec<u8>),
    Stop,
}

type Published = Arc<Mutex<BTreeMap<String, (Vec<u8>, ValueType<'static>)>>>;

/// A node running on its own thread. Dropping it stops the node. Writes that were not synced outlast that,
/// and the end of the process, but may not outlast a loss of power.
pub struct UdpNode<N> {
    address: SocketAddr,
    orders: mpsc::Sender<Order>,
    waker: Waker,
    published: Published,
    thread: Option<JoinHandle<io::Result<()>>>,
    node: PhantomData<fn(N)>,
}

impl<N: Node<Config: Send>> UdpNode<N> {
    /// Binds the socket, reads the disk and boots the node. `on_event` is called on the node's thread.
    pub fn spawn(
        options: &Options,
        config: N::Config,
        on_event: impl FnMut(N::Event) + Send + 'static,
    ) -> io::Result<Self> {
        let (host, waker) = Host::open(options)?;
        let (address, published) = (host.address, host.published.clone());
        let (orders, inbox) = mpsc::channel();
        let run = move || host.run::<N>(&config, &inbox, on_event);
        let thread = Some(thread::Builder::new().name(format!("node {address}")).spawn(run)?);
        Ok(UdpNode { address, orders, waker, published, thread, node: PhantomData })
    }

    /// Hands the node a command.
    pub fn command(&self, command: &N::Command) -> Result<(), Stopped> {
        self.order(Order::Command(
            postcard::to_stdvec(command).expect("commands must be encodable with postcard"),
        ))
    }
}

impl<N> UdpNode<N> {
    /// Where peers reach the node.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The value that the node last published under `name`, if there is one of this type.
    pub fn published<T: Message>(&self, name: &str) -> Option<T> {
        let published = self.published.lock().ok()?;
        let (bytes, value_type) = published.get(name)?;
        value_type.read(bytes)
    }

    /// Stops the node. Fails if its socket or disk had already failed, or if it had panicked.
    pub fn stop(mut self) -> io::Result<()> {
        self.join()
    }

    fn order(&self, order: Order) -> Result<(), Stopped> {
        self.orders.send(order).map_err(|_| Stopped)?;
        self.waker.wake().map_err(|_| Stopped)
    }

    fn join(&mut self) -> io::Result<()> {
        let Some(thread) = self.thread.take() else { return Ok(()) };
        // A thread that has already ended gives its reason below.
        self.order(Order::Stop).ok();
        thread.join().map_err(|_| io::Error::other("the node panicked"))?
    }
}

impl<N> Drop for UdpNode<N> {
    fn drop(&mut self) {
        self.join().ok();
    }
}
