//! An ordinary blocking `main` as a node.

use std::marker::PhantomData;

use seedbed_node::Message;
use seedbed_sim::{Launch, Program, decode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::link::{Link, Linked};
use super::pthread;
use super::scheduler::{self, Main, PROCESSORS};
use crate::seal::interruptibility::uninterrupted;

/// A node that is an ordinary `main`. Start it as `Sim<Blocking<T>>`.
///
/// It may block, start threads and build runtimes of any kind. Each boot has its own statics, thread-locals and heap,
/// and a crash takes them all.
///
/// ```
/// use seedbed_host::{Blocking, BlockingNode, Link};
/// use std::net::UdpSocket;
///
/// /// Returns every datagram to its sender, and reports how long it was.
/// struct Mirror;
///
/// impl BlockingNode for Mirror {
///     type Config = ();
///     type Command = ();
///     type Event = usize;
///
///     fn main(_: (), link: Link<Blocking<Self>>) {
///         let socket = UdpSocket::bind(link.address()).unwrap();
///         let mut buffer = [0; 1280];
///         while let Ok((length, from)) = socket.recv_from(&mut buffer) {
///             socket.send_to(&buffer[..length], from).unwrap();
///             link.emit(&length);
///         }
///     }
/// }
/// ```
pub trait BlockingNode: Sized + 'static {
    /// What every boot starts from. It is copied in as bytes.
    type Config: Serialize + DeserializeOwned + PartialEq;
    /// What a test can ask of the node, through [`Link::blocking_command`].
    type Command: Message;
    /// What the node reports, through [`Link::emit`].
    type Event: Message;

    /// How many processors the node sees, from 1 to 64. Thread pools size themselves by this.
    const PROCESSORS: u32 = PROCESSORS;

    /// Whether `main` may return, as that of a client or a job does. The return is then an exit, which ends the threads that
    /// are left. Otherwise a node that has ever started one, or a task of tokio's, fails if it returns, unless the scenario allows exits.
    const MAY_RETURN: bool = false;

    /// The node's `main`. Its return ends the process, so it must outlast the threads that serve.
    fn main(config: Self::Config, link: Link<Blocking<Self>>);
}

/// Starts a [`BlockingNode`].
pub struct Blocking<T>(PhantomData<T>);

impl<T: BlockingNode> Linked for Blocking<T> {
    type Command = T::Command;
    type Event = T::Event;
}

impl<T: BlockingNode> Launch for Blocking<T> {
    type Config = T::Config;
    type Command = T::Command;
    type Event = T::Event;

    fn program(config: T::Config) -> Program {
        Program::reading(&config, |config, _| {
            let function = |config: &[u8]| {
                T::main(uninterrupted(|| decode(config)), Link::new());
                scheduler::check_return();
            };
            scheduler::boot(
                Main {
                    function,
                    stack_size: Some(pthread::STACK_SIZE),
                    processors: T::PROCESSORS,
                    may_return: T::MAY_RETURN,
                },
                config,
            )
        })
        .with_main_thread()
    }
}
