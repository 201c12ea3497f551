//! What sockets feel of a narrow link: a send buffer that fills, and TCP that backs off.

use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::rc::Rc;

use seedbed::prelude::*;
use seedbed::{
    Blocking, BlockingNode, Bottleneck, Happening, Impairment, Link, Links, Monitor, Place, Review, Seen,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Job {
    /// Sends so many datagrams of 1,000 bytes with their headers, in calls that wait.
    Datagrams(SocketAddr, u32),
    /// The same through tokio, which waits for the socket to be writable.
    AsyncDatagrams(SocketAddr, u32),
    Stream(SocketAddr, usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Done {
    Sending,
    /// A stream of this length has been read, and was whole.
    Reading(usize),
}

struct Sender;

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251) as u8).collect()
}

impl BlockingNode for Sender {
    type Config = ();
    type Command = Job;
    type Event = Done;

    fn main((): (), link: Link<Blocking<Self>>) {
        let (socket, listener) =
            (UdpSocket::bind("0.0.0.0:9000").unwrap(), TcpListener::bind("[::]:9000").unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut bytes = Vec::new();
                stream.read_to_end(&mut bytes).unwrap();
                assert!(bytes == pattern(bytes.len()));
                link.emit(&Done::Reading(bytes.len()));
            }
        });
        loop {
            match link.blocking_command() {
                Job::Datagrams(to, count) => {
                    (0..count).for_each(|_| _ = socket.send_to(&[0; 972], to).unwrap())
                }
                Job::AsyncDatagrams(to, count) => {
                    tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap().block_on(
                        async {
                            let socket = tokio::net::UdpSocket::bind("0.0.0.0:0").await.unwrap();
                            for _ in 0..count {
                                socket.send_to(&[0; 972], to).await.unwrap();
                            }
                        },
                    )
                }
                Job::Stream(to, length) => {
                    TcpStream::connect(to).unwrap().write_all(&pattern(length)).unwrap()
                }
            }
            link.emit(&Done::Sending);
        }
    }
}

/// The bytes that have been sent, and those that have been lost.
#[derive(Clone, Default)]
struct Bytes(Rc<[Cell<u64>; 2]>);

impl Monitor<Done> for Bytes {
    fn observe(&mut self, seen: &Seen<'_, Done>, _: &mut Review<'_>) {
        match seen.what {
            Happening::Sent(datagram, _) => self.0[0].update(|sum| sum + u64::from(datagram.length)),
            Happening::Lost(datagram, _) => self.0[1].update(|sum| sum + u64::from(datagram.length)),
            _ => {}
        }
    }
}

/// The queue has room for all 500 datagrams, but the socket's buffer only for 93.
#[seedbed::test(seeds = 6)]
fn a_full_send_buffer_holds_its_sender_to_the_rate(sim: &mut Sim<Blocking<Sender>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.impair(ada, Impairment::Uplink(Bottleneck::new(100_000)));
    let to = sim.view().address(bob);
    sim.command(
        ada,
        if sim.seed().is_multiple_of(2) { Job::Datagrams(to, 500) } else { Job::AsyncDatagrams(to, 500) },
    );
    sim.wait(event!(Done::Sending)).within(millis(4600))?;
    sim.check("it has waited for all but a buffer's worth", sim.now().elapsed() >= millis(4070))
}

#[seedbed::test(seeds = 24)]
fn tcp_backs_off_and_still_uses_most_of_the_rate(sim: &mut Sim<Blocking<Sender>>) -> Outcome {
    const LENGTH: usize = 2_000_000;
    let (ada, bob, bytes) = (sim.start("ada", ()), sim.start("bob", ()), Bytes::default());
    sim.monitor(bytes.clone());
    let link = Bottleneck { rate: 100_000, queue: 10_000 << (sim.seed() / 2 % 3) };
    match sim.seed() % 2 {
        0 => sim.impair(ada, Impairment::Uplink(link)),
        _ => sim.impair(bob, Impairment::Downlink(link)),
    }
    sim.command(ada, Job::Stream(sim.view().address(bob), LENGTH));
    sim.wait(event!(Done::Reading(LENGTH))).within(secs(35))?;
    let [sent, lost] = bytes.0.each_ref().map(Cell::get);
    sim.check("it is no faster than its link", sim.now().elapsed() > secs(20))?;
    sim.check("little is lost", lost * 10 < sent)
}

/// The queues hold from a quarter of what is under way in a round trip to most of it. Linux takes up to 12 s, or over 20 s
/// if uneven latencies bunch its acknowledgements in front of the shortest queue.
#[seedbed::test(seeds = 12)]
fn tcp_fills_a_link_whose_queue_is_shorter_than_its_window(sim: &mut Sim<Blocking<Sender>>) -> Outcome {
    const LENGTH: usize = 10_000_000;
    let is_even = sim.seed() / 6 % 2 == 1;
    if is_even {
        sim.set_links(Links { latency: millis(60)..millis(60), ..Links::default() });
    }
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    let link = Bottleneck { rate: 1_000_000, queue: 32_000 * (1 + sim.seed() as u32 / 2 % 3) };
    match sim.seed() % 2 {
        0 => sim.impair(ada, Impairment::Uplink(link)),
        _ => sim.impair(bob, Impairment::Downlink(link)),
    }
    sim.command(ada, Job::Stream(sim.view().address(bob), LENGTH));
    sim.wait(event!(Done::Reading(LENGTH))).within(secs(if is_even || link.queue > 32_000 {
        14
    } else {
        20
    }))?;
    sim.measure("percent of the rate", 1000.0 / sim.now().elapsed().as_secs_f64());
    Ok(())
}

#[seedbed::test(seeds = 8)]
fn tcp_gets_through_a_link_without_a_queue_or_behind_a_nat(sim: &mut Sim<Blocking<Sender>>) -> Outcome {
    const LENGTH: usize = 100_000;
    let bob = sim.start("bob", ());
    sim.set_place(if (sim.seed() / 4).is_multiple_of(2) { Place::Lan } else { Place::Home(0) });
    let (ada, link) = (sim.start("ada", ()), Bottleneck { rate: 100_000, queue: 0 });
    match sim.seed() % 2 {
        0 => sim.impair(ada, Impairment::Uplink(link)),
        _ => sim.impair(bob, Impairment::Downlink(link)),
    }
    let to =
        if (sim.seed() / 2).is_multiple_of(2) { sim.view().address(bob) } else { sim.view().address_v6(bob) };
    sim.command(ada, Job::Stream(to, LENGTH));
    sim.wait(event!(Done::Reading(LENGTH))).within(secs(30)).map(drop)
}

/// Fails the run if a packet stays in a queue for longer than the longest fault.
struct Stays;

impl Monitor<Done> for Stays {
    fn observe(&mut self, seen: &Seen<'_, Done>, _: &mut Review<'_>) {
        if let Happening::Queued(.., stay) = seen.what {
            assert!(stay.time <= secs(2), "{stay:?}");
        }
    }
}

#[seedbed::test(seeds = 100, faults = [narrow_link])]
fn a_drawn_queue_drains_within_the_longest_fault_under_tcp(sim: &mut Sim<Blocking<Sender>>) -> Outcome {
    const LENGTH: usize = 3_000_000;
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.monitor(Stays);
    let whole = sim.watch(event!(Done::Reading(LENGTH)));
    sim.command(ada, Job::Stream(sim.view().address(bob), LENGTH));
    sim.run_for(secs(5))?;
    sim.calm();
    sim.wait(whole).within(secs(20)).map(drop)
}

/// At a command it sends 200 datagrams in one blocking call, and reports the result.
struct Batcher;

impl seedbed::BlockingNode for Batcher {
    type Config = ();
    type Command = SocketAddr;
    type Event = i32;

    fn main((): (), link: seedbed::Link<Blocking<Self>>) {
        let (socket, mut payload) = (UdpSocket::bind("0.0.0.0:9000").unwrap(), [0u8; 1200]);
        socket.connect(link.blocking_command()).unwrap();
        let mut part = libc::iovec { iov_base: payload.as_mut_ptr().cast(), iov_len: payload.len() };
        // SAFETY: zeros are a header, and each names a buffer that outlives the call.
        link.emit(&unsafe {
            let mut header: libc::mmsghdr = std::mem::zeroed();
            (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (&raw mut part, 1);
            libc::sendmmsg(std::os::fd::AsRawFd::as_raw_fd(&socket), [header; 200].as_mut_ptr(), 200, 0)
        });
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 1)]
fn a_blocking_batch_waits_for_room(sim: &mut Sim<Blocking<Batcher>>) -> Outcome {
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, ()));
    sim.impair(ada, Impairment::Uplink(Bottleneck { rate: 1_000_000, queue: 1_500_000 }));
    sim.command(ada, sim.view().address(bob));
    sim.wait(event!(200)).within(secs(3))?;
    sim.check("it has waited", sim.now().elapsed() > millis(50))
}
