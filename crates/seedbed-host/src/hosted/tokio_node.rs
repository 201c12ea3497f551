//! Unmodified tokio code as a node.

use std::marker::PhantomData;

use seedbed_node::Message;
use seedbed_sim::{Input, Launch, Port, Process};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::machine::Machine;
use super::{Link, decode, encode};
use crate::seal::PrivateMemory;

/// A node written against tokio. Start it as `Sim<Tokio<T>>`.
///
/// Each boot runs on a real `current_thread` runtime, whose UDP sockets, timers, clocks and entropy
/// are the simulator's. It has its own statics, thread-locals and heap, and a crash takes them all.
///
/// ```
/// use seedbed_host::{Link, TokioNode};
/// use tokio::net::UdpSocket;
///
/// /// Returns every datagram to its sender, and reports how long it was.
/// struct Mirror;
///
/// impl TokioNode for Mirror {
///     type Config = ();
///     type Command = ();
///     type Event = usize;
///
///     async fn run(_: (), link: Link<Self>) {
///         let socket = UdpSocket::bind(link.address()).await.unwrap();
///         let mut buffer = [0; 1280];
///         while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
///             socket.send_to(&buffer[..length], from).await.unwrap();
///             link.emit(&length);
///         }
///     }
/// }
/// ```
pub trait TokioNode: Sized + 'static {
    /// What every boot starts from. It is copied in as bytes.
    type Config: Serialize + DeserializeOwned;
    /// What a test can ask of the node, through [`Link::command`].
    type Command: Message;
    /// What the node reports, through [`Link::emit`].
    type Event: Message;

    /// The node's `main`. Tasks that it has spawned keep running after it returns.
    fn run(config: Self::Config, link: Link<Self>) -> impl Future<Output = ()>;
}

/// Starts a [`TokioNode`].
pub struct Tokio<T>(PhantomData<T>);

impl<T: TokioNode> Launch for Tokio<T> {
    type Config = T::Config;
    type Command = T::Command;
    type Event = T::Event;

    fn process(config: T::Config) -> Box<dyn Process> {
        Box::new(TokioProcess { main: main::<T>, config: encode(&config), life: None })
    }
}

fn main<T: TokioNode>(config: &[u8]) -> ! {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    match runtime.expect("the seal answers every call that a runtime needs").block_on(async {
        T::run(decode(config), Link::new()).await;
        std::future::pending::<std::convert::Infallible>().await
    }) {}
}

struct TokioProcess {
    main: fn(&[u8]) -> !,
    config: Vec<u8>,
    life: Option<PrivateMemory>,
}

impl Process for TokioProcess {
    fn handle(&mut self, input: Input<'_>, port: &mut Port<'_>) {
        if let Input::Datagram { payload, .. } = input {
            prefetch(payload);
        }
        let memory = self.life.get_or_insert_with(PrivateMemory::new);
        let (stack_top, main, config) = (memory.stack_top(), self.main, self.config.as_slice());
        // SAFETY: the machine is found through the node's thread-locals and hands out only bytes.
        // A boot is the first input to this memory, so its stack is unused, and `config` outlives it.
        unsafe {
            memory.enter(|| match input {
                Input::Boot => Machine::boot(port, stack_top, move || main(config)),
                input => Machine::current().handle(input, port),
            });
        }
    }

    fn crash(&mut self) {
        self.life = None;
    }
}

/// A datagram has left the cache while in flight. It can come back while the runtime wakes up.
#[inline]
fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    for line in bytes.chunks(64) {
        // SAFETY: every x86-64 processor has this instruction.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast()) };
    }
}
