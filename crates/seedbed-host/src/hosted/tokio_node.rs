//! Unmodified tokio code as a node.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::task::Context;
use std::time::Duration;

use seedbed_kernel::ThreadId;
use seedbed_node::Message;
use seedbed_sim::{Launch, Program, decode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::{Handle, Runtime};

use super::link::{Link, Linked};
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
    /// A `main` that blocks cannot be called inside a runtime. So if this opens no socket, starts a thread, and returns
    /// without waiting or reading the disk again, that thread is the node's `main`.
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
        Program::new(&config, |config, _| {
            scheduler::boot(Main { function: main::<T>, stack_size: None, processors: T::PROCESSORS }, config)
        })
    }
}

/// What `#[tokio::main]` does, except that the scheduler deals with the return of [`TokioNode::run`].
///
/// The runtime and the task are boxed, to keep them out of the frames that are copied at each turn.
fn main<T: TokioNode>(config: &[u8]) {
    #[inline(never)]
    fn runtime() -> Box<Runtime> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        Box::new(runtime.expect("the seal answers every call that a runtime needs"))
    }
    #[inline(never)]
    fn task<T: TokioNode>(config: &[u8]) -> Pin<Box<dyn Future<Output = ()> + '_>> {
        Box::pin(async move {
            let mut run = pin!(T::run(decode(config), Link::new()));
            // A thread that was started before `run` last waited is a helper, such as one of the blocking pool.
            let poll = |context: &mut Context<'_>| {
                with_threads(|all| all.latest_of_main = None);
                run.as_mut().poll(context)
            };
            poll_fn(poll).await;
            let (may_exit, has_served) =
                (exit::is_allowed(), with_kernel(|kernel, _| kernel.has_main_opened_socket()));
            let must_tell_pool = may_exit || Handle::current().metrics().num_alive_tasks() > 0;
            if must_tell_pool && !has_served && with_threads(|all| all.latest_of_main).is_some() {
                // A thread names itself once it runs.
                std::thread::sleep(Duration::from_nanos(1));
            }
            // A stall can let a thread of the pool finish before `run` has had to wait for it.
            let latest = with_threads(|all| all.latest_of_main).filter(|_| !has_served);
            let heir = latest.filter(|&thread| !(must_tell_pool && is_of_pool(thread)));
            // Dropping the runtime ends its tasks, and waits for the pool's jobs.
            let drops_runtime = heir.is_none() && (may_exit || latest.is_some());
            with_threads(|all| {
                all.heir = heir;
                (all.has_run_returned, all.has_returned) = (true, heir.is_none() && !drops_runtime);
            });
            if !drops_runtime {
                std::future::pending().await
            }
        })
    }
    runtime().block_on(task::<T>(config))
}

/// Whether the thread has the name that some release of tokio gives its own, as far as Linux keeps it.
fn is_of_pool(thread: ThreadId) -> bool {
    with_kernel(|kernel, _| {
        ["tokio-rt-worker", "tokio-runtime-w"].contains(&kernel.thread_name(thread).as_str())
    })
}
