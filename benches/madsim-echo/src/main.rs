//! The echo storm of `tests/canaries` on madsim: `madsim-echo NODES DATAGRAMS`.
//!
//! Each node keeps four 100-byte requests in flight to Zipf-chosen peers, and each request is
//! answered with four 1,100-byte parts. Nothing is hashed.

use madsim::net::UdpSocket;
use madsim::rand::Rng;
use madsim::runtime::Runtime;
use madsim::task::spawn;
use madsim::time::{sleep, timeout};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::oneshot;

const SLOTS: usize = 4;
const PARTS: u8 = 4;
const TIMEOUT: Duration = Duration::from_millis(500);

struct Storm {
    /// The running sum of the peers' weights.
    weights: Vec<f64>,
    requests: u64,
    started: AtomicU64,
    answered: AtomicU64,
    timed_out: AtomicU64,
}

#[derive(Default)]
struct Slot {
    request: [u8; 8],
    parts: u8,
    whole: Option<oneshot::Sender<()>>,
}

struct Node {
    socket: UdpSocket,
    slots: Mutex<[Slot; SLOTS]>,
}

fn address(index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(0x0a00_0001 + index as u32), 9000).into()
}

fn datagram<const LENGTH: usize>(part: u8, slot: u8, request: [u8; 8]) -> [u8; LENGTH] {
    let mut bytes = [request[0]; LENGTH];
    bytes[..2].copy_from_slice(&[part, slot]);
    bytes[2..10].copy_from_slice(&request);
    bytes
}

async fn receive(node: Arc<Node>) {
    let mut bytes = [0; 1280];
    loop {
        let (_, from) = node.socket.recv_from(&mut bytes).await.unwrap();
        let (part, slot, request) = (bytes[0], bytes[1], bytes[2..10].try_into().unwrap());
        if part == 0 {
            for part in 1..=PARTS {
                node.socket.send_to(from, &datagram::<1100>(part, slot, request)).await.unwrap();
            }
            continue;
        }
        let slot = &mut node.slots.lock().unwrap()[usize::from(slot)];
        slot.parts += u8::from(slot.request == request);
        if let Some(whole) = slot.whole.take_if(|_| slot.parts == PARTS) {
            _ = whole.send(());
        }
    }
}

async fn ask(storm: Arc<Storm>, node: Arc<Node>, index: usize, slot: usize) {
    let total = storm.weights[storm.weights.len() - 1];
    loop {
        let draw = madsim::rand::thread_rng().gen_range(0.0..total);
        let peer = storm.weights.partition_point(|&sum| sum <= draw);
        if peer == index {
            continue;
        }
        let number = storm.started.fetch_add(1, Relaxed) + 1;
        if number > storm.requests {
            return;
        }
        let ((whole, reply), request) = (oneshot::channel(), number.to_le_bytes());
        node.slots.lock().unwrap()[slot] = Slot { request, parts: 0, whole: Some(whole) };
        node.socket.send_to(address(peer), &datagram::<100>(0, slot as u8, request)).await.unwrap();
        let ending = if timeout(TIMEOUT, reply).await.is_ok() { &storm.answered } else { &storm.timed_out };
        ending.fetch_add(1, Relaxed);
    }
}

async fn start(storm: Arc<Storm>, index: usize) {
    let socket = UdpSocket::bind(address(index)).await.unwrap();
    let node = Arc::new(Node { socket, slots: Mutex::default() });
    // Each madsim send and receive takes a virtual millisecond, so popular nodes need several loops:
    // a slot makes about 7 requests a second, each takes 5 ms to answer, and we allow twice that.
    let nodes = storm.weights.len();
    let share = 1.0 / (index + 1) as f64 / storm.weights[nodes - 1];
    for _ in 0..=(share * (nodes * SLOTS) as f64 * 0.07) as usize {
        spawn(receive(node.clone()));
    }
    sleep(Duration::from_millis(10)).await;
    for slot in 0..SLOTS {
        spawn(ask(storm.clone(), node.clone(), index, slot));
    }
}

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|text| text.parse().expect("a number")).collect();
    let [nodes, datagrams] = numbers[..] else { panic!("usage: madsim-echo NODES DATAGRAMS") };
    let weights = (1..=nodes).scan(0.0, |sum, rank| {
        *sum += 1.0 / rank as f64;
        Some(*sum)
    });
    let [started, answered, timed_out] = Default::default();
    let requests = datagrams / (1 + u64::from(PARTS));
    let storm = Arc::new(Storm { weights: weights.collect(), requests, started, answered, timed_out });

    let mut config = madsim::Config::default();
    config.net.send_latency = Duration::from_millis(10)..Duration::from_millis(100);
    let runtime = Runtime::with_seed_and_config(1, config);
    for index in 0..nodes as usize {
        runtime.create_node().ip(address(index).ip()).build().spawn(start(storm.clone(), index));
    }
    runtime.block_on(async {
        while storm.answered.load(Relaxed) + storm.timed_out.load(Relaxed) < requests {
            sleep(Duration::from_millis(100)).await;
        }
    });
    assert_eq!(storm.answered.load(Relaxed), requests, "some requests timed out");
}
