//! What ordinary tokio code finds when it runs as a node.

use std::hint::black_box;
use std::io::{ErrorKind, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use k256::ecdsa::signature::{Signer, Verifier};
use k256::ecdsa::{Signature, SigningKey};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::fixture;

kinds! { Greeting }

/// Carries out each errand in a task, and emits what came of it.
struct Clerk;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Errand {
    /// Binds this address, and from then on returns each datagram behind the socket's name.
    Serve(SocketAddr, String),
    /// Sends a greeting from a connected socket on any port, and waits a second for the answer.
    Ask(SocketAddr),
    AskInBatch(SocketAddr),
    Sleep(Duration),
    Store {
        value: String,
        sync: bool,
    },
    Load,
    Sign(u8),
    SendOnDrop(SocketAddr),
    SpawnBlocking,
    /// Takes 200 KB of zeroed blocks, scribbles on them, and counts the bytes that were not zero.
    Scribble,
    PrintBacktrace,
    /// Suspends the whole runtime beneath this many frames, each filled with the mark.
    WaitBeneath {
        frames: u32,
        mark: u8,
    },
    /// Suspends it from a coroutine that has a stack of its own.
    WaitInCoroutine,
    /// Binds this many sockets, waits for one, and counts those then known to be writable. It waits for the rest too.
    BindMany(u16),
}

struct Farewell(std::net::UdpSocket, SocketAddr);

impl Drop for Farewell {
    fn drop(&mut self) {
        self.0.send_to(b"farewell", self.1).unwrap();
    }
}

impl Errand {
    async fn carry_out(self, link: Link<Clerk>) -> std::io::Result<String> {
        Ok(match self {
            Self::Serve(address, name) => {
                let socket = UdpSocket::bind(address).await?;
                tokio::spawn(async move {
                    let mut buffer = [0; 64];
                    while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
                        socket
                            .send_to(&[name.as_bytes(), b" ", &buffer[..length]].concat(), from)
                            .await
                            .unwrap();
                    }
                });
                "serving".into()
            }
            Self::Ask(peer) => {
                let socket = UdpSocket::bind(if peer.is_ipv6() { "[::]:0" } else { "0.0.0.0:0" }).await?;
                socket.connect(peer).await?;
                socket.send(b"hello").await?;
                // The answer arrives while nobody reads, and must wait in the socket.
                sleep(millis(500)).await;
                let mut buffer = [0; 64];
                let length = timeout(millis(500), socket.recv(&mut buffer)).await??;
                String::from_utf8_lossy(&buffer[..length]).into()
            }
            Self::AskInBatch(peer) => ask_in_batch(peer).await?,
            Self::Sleep(duration) => {
                let start = Instant::now();
                sleep(duration).await;
                format!("{}s", start.elapsed().as_secs())
            }
            Self::Store { value, sync } => {
                link.write("value", value.as_bytes());
                if sync {
                    link.sync().await;
                }
                "stored".into()
            }
            Self::Load => String::from_utf8(link.read("value").unwrap_or_default()).unwrap(),
            Self::Sign(secret) => {
                let key = SigningKey::from_slice(&[secret; 32]).unwrap();
                let signature: Signature = key.sign(b"text");
                format!("{:?}", key.verifying_key().verify(b"text", &signature))
            }
            Self::SendOnDrop(peer) => {
                let farewell = Farewell(std::net::UdpSocket::bind("0.0.0.0:0")?, peer);
                tokio::spawn(async move {
                    let _held = farewell;
                    std::future::pending::<()>().await
                });
                "holding".into()
            }
            Self::SpawnBlocking => tokio::task::spawn_blocking(String::new).await?,
            Self::PrintBacktrace => std::backtrace::Backtrace::force_capture()
                .to_string()
                .lines()
                .take(1)
                .map(str::trim)
                .collect(),
            Self::Scribble => {
                let bytes = (1..200).flat_map(|size| black_box(vec![0u8; size * 10]).leak());
                bytes.map(|byte| usize::from(std::mem::replace(byte, 1))).sum::<usize>().to_string()
            }
            Self::WaitBeneath { frames, mark } => format!("{} intact", wait_beneath(frames, mark)),
            Self::WaitInCoroutine => wait_in_coroutine(),
            Self::BindMany(count) => bind_many(count).await?.to_string(),
        })
    }
}

async fn bind_many(count: u16) -> std::io::Result<usize> {
    let mut sockets = Vec::new();
    for port in 7000..7000 + count {
        sockets.push(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).await?);
    }
    sockets[0].writable().await?;
    let known = sockets.iter().filter(|socket| socket.try_io(Interest::WRITABLE, || Ok(())).is_ok()).count();
    for socket in sockets {
        socket.writable().await?;
    }
    Ok(known)
}

fn wait_in_coroutine() -> String {
    extern "C" fn coroutine() {
        wait_beneath(0, 0);
    }
    let mut stack = vec![0u8; 256 << 10];
    // SAFETY: both contexts and the stack stay in place until the coroutine has returned.
    unsafe {
        let [mut caller, mut callee]: [libc::ucontext_t; 2] = std::mem::zeroed();
        libc::getcontext(&mut callee);
        (callee.uc_stack.ss_sp, callee.uc_stack.ss_size) = (stack.as_mut_ptr().cast(), stack.len());
        callee.uc_link = &raw mut caller;
        libc::makecontext(&mut callee, coroutine, 0);
        libc::swapcontext(&raw mut caller, &callee);
    }
    "back".into()
}

/// Returns how many of the frames kept their contents.
fn wait_beneath(frames: u32, mark: u8) -> u32 {
    if frames == 0 {
        let mut event = libc::epoll_event { events: 0, u64: 0 };
        // SAFETY: there is room for one event.
        unsafe { libc::epoll_wait(libc::epoll_create1(0), &mut event, 1, 100) };
        return 0;
    }
    let mut frame = [mark; 1000];
    black_box(&mut frame);
    wait_beneath(frames - 1, mark) + u32::from(*black_box(&frame) == [mark; 1000])
}

impl TokioNode for Clerk {
    type Config = ();
    type Command = Errand;
    type Event = String;

    async fn run(_: (), link: Link<Self>) {
        link.classify_with(
            |_, payload: &[u8]| if payload == b"hello" { Greeting.into() } else { Label::NONE },
        );
        loop {
            let errand = link.command().await;
            tokio::spawn(async move {
                link.emit(&errand.carry_out(link).await.unwrap_or_else(|error| error.kind().to_string()));
            });
        }
    }
}

type Clerks = Sim<Tokio<Clerk>>;

#[track_caller]
fn expect(sim: &mut Clerks, node: NodeId, errand: Errand, expected: impl ToString) -> Outcome {
    sim.command(node, errand);
    let seen = sim.wait(event!(_).on(node)).within(secs(7200))?;
    sim.check_eq("the errand's result", seen.event, expected.to_string())
}

fn v4_and_v6(sim: &Clerks, node: NodeId, port: u16) -> [SocketAddr; 2] {
    let SocketAddr::V4(address) = sim.view().address(node) else { unreachable!() };
    [(*address.ip(), port).into(), (address.ip().to_ipv6_mapped(), port).into()]
}

#[seedbed::test(seeds = 5)]
fn each_datagram_finds_the_socket_of_its_port(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    let (four, six) = (Ipv4Addr::UNSPECIFIED, Ipv6Addr::UNSPECIFIED);
    expect(sim, bob, Errand::Serve((four, 7001).into(), "four".into()), "serving")?;
    expect(sim, bob, Errand::Serve((six, 7001).into(), "six".into()), ErrorKind::AddrInUse)?;
    expect(sim, bob, Errand::Serve((six, 7002).into(), "both".into()), "serving")?;
    expect(sim, bob, Errand::Serve((four, 7001).into(), "again".into()), ErrorKind::AddrInUse)?;

    let addresses = [7001, 7002].map(|port| v4_and_v6(sim, bob, port));
    for (address, name) in addresses.into_iter().flatten().zip(["four", "four", "both", "both"]) {
        expect(sim, ada, Errand::Ask(address), format!("{name} hello"))?;
    }
    expect(sim, ada, Errand::Ask(v4_and_v6(sim, bob, 7003)[0]), ErrorKind::ConnectionRefused)
}

#[seedbed::test(seeds = 1)]
fn a_classifier_lets_a_scenario_hold_one_kind_of_datagram(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    let address = sim.view().address(bob);
    expect(sim, bob, Errand::Serve(address, "bob".into()), "serving")?;
    let _gate = sim.hold(packet!(Greeting));
    expect(sim, ada, Errand::Ask(address), ErrorKind::TimedOut)
}

#[seedbed::test(seeds = 1)]
fn sleeps_take_virtual_time_and_end_in_order(sim: &mut Clerks) -> Outcome {
    let ada = sim.start("ada", ());
    sim.command(ada, Errand::Sleep(secs(3600)));
    expect(sim, ada, Errand::Sleep(secs(2)), "2s")?;
    let woken = sim.wait(event!(_)).within(secs(3600))?;
    sim.check("it wakes on time", (secs(3600)..secs(3600) + millis(3)).contains(&woken.time.elapsed()))
}

#[seedbed::test(seeds = 1)]
fn only_synced_writes_survive_a_crash(sim: &mut Clerks) -> Outcome {
    let ada = sim.start("ada", ());
    expect(sim, ada, Errand::Store { value: "synced".into(), sync: true }, "stored")?;
    expect(sim, ada, Errand::Store { value: "unsynced".into(), sync: false }, "stored")?;
    expect(sim, ada, Errand::Load, "unsynced")?;
    sim.restart(ada);
    expect(sim, ada, Errand::Load, "synced")
}

#[seedbed::test(seeds = 1)]
fn a_crash_runs_no_drop_code(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    expect(sim, ada, Errand::SendOnDrop(sim.view().address(bob)), "holding")?;
    sim.never("the node says farewell", Packets::any().sent()).over(secs(0)..secs(1));
    sim.restart(ada);
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn thousands_of_boots_exhaust_nothing_and_each_can_use_a_curve_table(sim: &mut Clerks) -> Outcome {
    let nodes = [sim.start("ada", ()), sim.start("bob", ())];
    for boot in 0..3000 {
        sim.restart(nodes[boot % 2]);
        if boot % 375 == 0 {
            expect(sim, nodes[boot % 2], Errand::Sign(7), "Ok(())")?;
        }
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_heap_holds_nothing_of_a_neighbours_or_of_the_last_boots(sim: &mut Clerks) -> Outcome {
    let nodes = [sim.start("ada", ()), sim.start("bob", ())];
    for node in nodes.repeat(2) {
        expect(sim, node, Errand::Scribble, 0)?;
        sim.restart(node);
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn the_blocking_pool_works(sim: &mut Clerks) -> Outcome {
    let ada = sim.start("ada", ());
    expect(sim, ada, Errand::SpawnBlocking, "")
}

/// This fills a cache in a static, which must go with the boot's heap.
#[seedbed::test(seeds = 1)]
fn each_boot_can_print_a_backtrace(sim: &mut Clerks) -> Outcome {
    let ada = sim.start("ada", ());
    expect(sim, ada, Errand::PrintBacktrace, "0: <unknown>")?;
    sim.restart(ada);
    expect(sim, ada, Errand::PrintBacktrace, "0: <unknown>")
}

#[seedbed::test(seeds = 1)]
fn a_waiting_node_keeps_its_stack_while_others_run(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, Errand::WaitBeneath { frames: 300, mark: 1 });
    sim.command(bob, Errand::WaitBeneath { frames: 300, mark: 2 });
    for _ in [ada, bob] {
        let seen = sim.wait(event!(_)).within(secs(1))?;
        sim.check("it was suspended", seen.time.elapsed() >= millis(100))?;
        sim.check_eq("its frames", seen.event, "300 intact".to_string())?;
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_node_may_wait_on_a_stack_of_its_own(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, Errand::WaitInCoroutine);
    sim.run_for(millis(10))?;
    expect(sim, bob, Errand::Load, "")?;
    let seen = sim.wait(event!(_).on(ada)).within(secs(1))?;
    sim.check("it was suspended", seen.time.elapsed() >= millis(100))
}

#[seedbed::test(seeds = 1)]
fn one_poll_reports_as_many_sockets_as_tokios_default_allows(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    expect(sim, ada, Errand::BindMany(500), 500)?;
    sim.command(bob, Errand::BindMany(1500));
    let known: usize = sim.wait(event!(_).on(bob)).within(secs(1))?.event.parse().unwrap();
    // The runtime's own waker may take one of the 1,024 places.
    sim.check("the rest waited for another poll", (1023..=1024).contains(&known))
}

#[seedbed::test(seeds = 1, fails = "no-escape")]
fn overflowing_the_stack_is_a_failure(sim: &mut Clerks) -> Outcome {
    let ada = sim.start("ada", ());
    expect(sim, ada, Errand::WaitBeneath { frames: u32::MAX, mark: 1 }, "")
}

#[seedbed::test(seeds = 1)]
fn batched_and_vectored_calls_keep_datagrams_apart(sim: &mut Clerks) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    let address = sim.view().address(bob);
    expect(sim, bob, Errand::Serve(address, "bob".into()), "serving")?;
    expect(sim, ada, Errand::AskInBatch(address), r#"["bob hi", "bob hell (cut)"]"#)
}

/// Sends two datagrams in one call, and a little later takes up to three in one.
async fn ask_in_batch(peer: SocketAddr) -> std::io::Result<String> {
    let socket = UdpSocket::bind("0.0.0.0:0").await?;
    socket.connect(peer).await?;
    let descriptor = socket.as_raw_fd();
    // SAFETY: `in_batch` passes valid messages.
    let send = |messages, count| unsafe { libc::sendmmsg(descriptor, messages, count, 0) };
    // SAFETY: as above.
    let receive =
        |messages, count| unsafe { libc::recvmmsg(descriptor, messages, count, 0, std::ptr::null_mut()) };
    in_batch(vec![b"hi".into(), b"hello".into()], send);
    sleep(millis(500)).await;
    Ok(format!("{:?}", in_batch(vec![vec![0; 8]; 3], receive)))
}

/// Passes each buffer to `call` as a message of two parts, and describes those that it handled.
fn in_batch(mut buffers: Vec<Vec<u8>>, call: impl FnOnce(*mut libc::mmsghdr, u32) -> i32) -> Vec<String> {
    let halves = buffers.iter_mut().map(|buffer| buffer.split_at_mut(1));
    let mut parts: Vec<_> = halves.map(|(head, tail)| [head, tail].map(IoSliceMut::new)).collect();
    let message = |parts: &mut [IoSliceMut<'_>; 2]| {
        // SAFETY: zeroes are a message with no address and no parts.
        let mut message: libc::mmsghdr = unsafe { std::mem::zeroed() };
        (message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen) = (parts.as_mut_ptr().cast(), 2);
        message
    };
    let mut messages: Vec<_> = parts.iter_mut().map(message).collect();
    let handled = call(messages.as_mut_ptr(), messages.len() as u32);
    let describe = |(message, buffer): (&libc::mmsghdr, &Vec<u8>)| {
        let cut = if message.msg_hdr.msg_flags & libc::MSG_TRUNC == 0 { "" } else { " (cut)" };
        format!("{}{cut}", String::from_utf8_lossy(&buffer[..message.msg_len as usize]))
    };
    messages[..handled as usize].iter().zip(&buffers).map(describe).collect()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Evicted(u8, #[serde(skip)] u8);

/// Emits its configuration in a field that serde skips.
struct Evicter;

impl TokioNode for Evicter {
    type Config = u8;
    type Command = ();
    type Event = Evicted;

    async fn run(count: u8, link: Link<Self>) {
        link.emit(&Evicted(1, count));
    }
}

#[seedbed::scenario(params(count = 0u8))]
fn skipped_field(sim: &mut Sim<Tokio<Evicter>>) -> Outcome {
    let count = sim.param("count")?;
    sim.start("ada", count);
    sim.never("an eviction", event!(Evicted(_, 1..))).during(secs(1))
}

#[test]
fn a_skipped_field_that_has_a_value_fails_the_run_where_it_is_emitted() {
    let mut runner = fixture::runner();
    let mut failure = |count| {
        fixture::attempt(&mut runner, &fixture::run("skipped_field", &[("count", count)]))
            .conclusion
            .failure()
            .cloned()
    };
    assert_eq!(failure("0"), None);
    let failure = failure("3").unwrap();
    assert!(failure.message.contains("Evicted` would arrive as another value"), "{failure:?}");
    assert_eq!(failure.location.unwrap().file, file!());
}
