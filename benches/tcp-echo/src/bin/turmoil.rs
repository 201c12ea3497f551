//! The TCP echo of `tests/canaries` on turmoil: `turmoil NODES ROUNDS`. Nothing is hashed.

use std::time::Duration;

use tcp_echo::{address, arguments};
use tokio::spawn;
use tokio::time::sleep;
use turmoil::net::{TcpListener, TcpStream};

#[path = "../../../../tests/canaries/tests/network/tcp/echo/workload.rs"]
mod workload;

fn main() {
    let [nodes, rounds] = arguments();
    // It visits every host and link in each tick, so it gets the longest tick that the latency allows.
    let mut sim = turmoil::Builder::new()
        .tick_duration(workload::LATENCY.start)
        .min_message_latency(workload::LATENCY.start)
        .max_message_latency(workload::LATENCY.end)
        .tcp_capacity(4096)
        .simulation_duration(Duration::MAX)
        .build();
    let (done, finished) = std::sync::mpsc::channel();
    for index in 0..nodes {
        let done = done.clone();
        sim.host(address(index).ip(), move || {
            let done = done.clone();
            async move {
                workload::take_part(workload::peers(index, nodes).map(address), rounds).await;
                done.send(())?;
                std::future::pending().await
            }
        });
    }
    let mut left = nodes as usize;
    while left > 0 {
        sim.step().unwrap();
        left -= finished.try_iter().count();
    }
}
