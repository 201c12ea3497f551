//! The echo's nodes. Each simulator compiles this same file, with its own sockets and tasks.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{TcpListener, TcpStream, sleep, spawn};

pub const CONNECTIONS: usize = 4;
pub const LATENCY: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(100);
const LENGTH: usize = 1000;

/// The nodes that this one dials. They follow Zipf's law, so a few are far busier than the rest.
pub fn peers(index: u32, nodes: u32) -> [u32; CONNECTIONS] {
    std::array::from_fn(|slot| {
        let draw = ((index as usize * CONNECTIONS + slot) as f64 * std::f64::consts::GOLDEN_RATIO).fract();
        let peer = f64::from(nodes).powf(draw) as u32 - 1;
        peer + u32::from(peer >= index)
    })
}

async fn serve(mut stream: TcpStream) {
    let mut bytes = [0; 2 * LENGTH];
    while let Ok(count @ 1..) = stream.read(&mut bytes).await {
        stream.write_all(&bytes[..count]).await.unwrap();
        stream.flush().await.unwrap();
    }
}

async fn ask(peer: SocketAddr, rounds: u32) {
    let (mut stream, mut echo) = (TcpStream::connect(peer).await.unwrap(), [0; LENGTH]);
    for round in 0..rounds {
        let message = [round as u8; LENGTH];
        stream.write_all(&message).await.unwrap();
        stream.flush().await.unwrap();
        stream.read_exact(&mut echo).await.unwrap();
        assert!(echo == message);
    }
}

/// Echoes for others from now on, and returns once its own messages have all come back.
pub async fn take_part(peers: [SocketAddr; CONNECTIONS], rounds: u32) {
    let listener = TcpListener::bind(SocketAddr::from(([0; 4], peers[0].port()))).await.unwrap();
    spawn(async move {
        loop {
            spawn(serve(listener.accept().await.unwrap().0));
        }
    });
    sleep(LATENCY.start).await;
    for task in peers.map(|peer| spawn(ask(peer, rounds))) {
        task.await.unwrap();
    }
}
