//! Unmodified tokio code as a node.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::pin::Pin;

use seedbed_node::{Message, Stage, prefetch};
use seedbed_sim::{Input, Launch, Port, Process};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;

use super::frames::{Frames, STACK_TOP};
use super::machine::Machine;
use super::{Link, decode, encode, footprint};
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

/// A node's main task. It is boxed so that neither it nor its locals are among the waiting [`Frames`].
type Main = Pin<Box<dyn Future<Output = Infallible>>>;

fn main<T: TokioNode>(config: &[u8]) -> Main {
    let config = config.to_vec();
    Box::pin(async move {
        T::run(decode(&config), Link::new()).await;
        std::future::pending().await
    })
}

/// It is not inlined, to keep the builder out of the waiting [`Frames`].
#[inline(never)]
fn runtime() -> &'static Runtime {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    Box::leak(Box::new(runtime.expect("the seal answers every call that a runtime needs")))
}

struct TokioProcess {
    main: fn(&[u8]) -> Main,
    config: Vec<u8>,
    life: Option<Life>,
}

struct Life {
    memory: PrivateMemory,
    /// It is in the memory.
    machine: &'static Machine,
    frames: Frames,
}

impl TokioProcess {
    #[cold]
    fn boot(&mut self, port: &mut Port<'_>) -> &mut Life {
        let (mut memory, main, config) = (PrivateMemory::new(), self.main, self.config.as_slice());
        let run = move || match runtime().block_on(main(config)) {};
        // SAFETY: the machine is dropped with the memory and hands out only bytes. The stack is unused
        // between inputs, and `config` outlives the memory.
        let machine = unsafe { memory.enter(|| Machine::boot(port, STACK_TOP, run)) };
        self.life.insert(Life { memory, machine, frames: Frames::default() })
    }
}

impl Process for TokioProcess {
    fn handle(&mut self, input: Input<'_>, port: &mut Port<'_>) {
        let life = match &mut self.life {
            None => self.boot(port),
            Some(life) => {
                // SAFETY: the stack is unused between inputs, and the machine hands out only bytes.
                unsafe {
                    life.frames.restore();
                    footprint::study(&mut life.memory, |memory| {
                        memory.enter(|| life.machine.handle(&input, port))
                    });
                }
                life
            }
        };
        // SAFETY: the runtime is waiting on the stack.
        unsafe { life.frames.save(life.machine.stack_pointer()) };
    }

    fn crash(&mut self) {
        self.life = None;
    }

    fn prefetches(&self) -> bool {
        true
    }

    fn prefetch(&self, _: SocketAddr, stage: Stage) {
        let Some(life) = &self.life else { return };
        match stage {
            Stage::First => {}
            Stage::Second => {
                prefetch(life.machine);
                life.memory.prefetch();
                life.frames.prefetch();
            }
            Stage::Third => footprint::expect(&life.memory),
        }
    }
}
