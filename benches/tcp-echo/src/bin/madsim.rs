//! The TCP echo of `tests/canaries` on madsim: `madsim NODES ROUNDS`. Nothing is hashed.

use madsim::net::{TcpListener, TcpStream};
use madsim::task::spawn;
use madsim::time::sleep;
use tcp_echo::{address, arguments};

#[path = "../../../../tests/canaries/tests/network/tcp/echo/workload.rs"]
mod workload;

fn main() {
    let ([nodes, rounds], mut config) = (arguments(), madsim::Config::default());
    config.net.send_latency = workload::LATENCY;
    let runtime = madsim::runtime::Runtime::with_seed_and_config(1, config);
    let start = |index| {
        let node = runtime.create_node().ip(address(index).ip()).build();
        node.spawn(workload::take_part(workload::peers(index, nodes).map(address), rounds))
    };
    let tasks = Vec::from_iter((0..nodes).map(start));
    runtime.block_on(async {
        for task in tasks {
            task.await.unwrap();
        }
    });
}
