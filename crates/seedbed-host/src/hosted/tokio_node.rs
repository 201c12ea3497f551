//! Unmodified tokio code as a node.

use std::marker::PhantomData;
use std::pin::Pin;

use seedbed_node::Message;
use seedbed_sim::{Launch, Program, decode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::{Handle, Runtime};

use super::link::{Link, Linked};
use super::pool_jobs;
use super::scheduler::{self, Main, PROCESSORS, with_threads};
use crate::entry::{exit, with_kernel};

/// A node written against tokio. Start it as `Sim<Tokio<T>>`.
///
/// Each boot runs on a real `current_thread` runtime, whose UDP sockets, timers, clocks and entropy
/// are the simulator's. It may start threads and other runtimes. It has its own statics, thread-locals and heap,
/// and a crash takes them all.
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

    /// How many processors the node sees, from 1 to 64. Thread pools size themselves by this.
    const PROCESSORS: u32 = PROCESSORS;

    /// The node's `main`. Its return ends the process, so it must outlast the tasks and threads that serve.
    ///
    /// A `main` that blocks cannot be called inside a runtime. Give it a thread, and join that.
    fn run(config: Self::Config, link: Link<Self>) -> impl Future<Output = ()>;
}

/// Starts a [`TokioNode`].
pub struct Tokio<T>(PhantomData<T>);

impl<T: TokioNode> Linked for T {
    type Command = T::Command;
    type Event = T::Event;
}

impl<T: TokioNode> Launch for Tokio<T> {
    type Config = T::Config;
    type Command = T::Command;
    type Event = T::Event;

    fn program(config: T::Config) -> Program {
        Program::reading(&config, |config, _| {
            scheduler::boot(Main { function: main::<T>, stack_size: None, processors: T::PROCESSORS }, config)
        })
        .with_main_thread()
    }
}

/// What `#[tokio::main]` does, except that the scheduler deals with the return of [`TokioNode::run`].
///
/// The runtime and the task are boxed, to keep them out of the frames that are copied at each turn.
fn main<T: TokioNode>(config: &[u8]) {
    #[inline(never)]
    fn runtime() -> Box<Runtime> {
        let runtime = pool_jobs::watch(tokio::runtime::Builder::new_current_thread().enable_all()).build();
        Box::new(runtime.expect("the seal answers every call that a runtime needs"))
    }
    #[inline(never)]
    fn task<T: TokioNode>(config: &[u8]) -> Pin<Box<dyn Future<Output = ()> + '_>> {
        Box::pin(async move {
            T::run(decode(config), Link::new()).await;
            with_threads(|all| all.has_run_returned = true);
            if keeps_runtime().await {
                scheduler::outlive_main();
                std::future::pending().await
            }
        })
    }
    runtime().block_on(task::<T>(config))
}

/// Dropping the runtime would end in silence the tasks that `run` has left, and any that a job or a thread spawns later.
/// Where no exit is allowed it is rather kept, so that they fail the run if they were meant to serve.
///
/// Until there is such a task, `main` waits for the pool's jobs, as on Linux. One that uses the runtime's timers or sockets finds
/// it shut down.
async fn keeps_runtime() -> bool {
    let has_tasks = || Handle::current().metrics().num_alive_tasks() > 0;
    if !exit::is_allowed() && !has_tasks() && pool_jobs::any() {
        // This takes any wake that is left from `run`.
        tokio::task::yield_now().await;
        pool_jobs::wait(has_tasks).await;
    }
    let has_threads = with_kernel(|kernel, _| kernel.threads_started() > 1);
    !exit::is_allowed() && (has_tasks() || has_threads && !pool_jobs::any())
}
