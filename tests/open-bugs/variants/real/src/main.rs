//! `real DISK STEP...` runs a node on the real driver. A step is NAME=VALUE, `sync`, `?NAME`, or `abort`.
use seedbed_node::udp::{Options, UdpNode};
use seedbed_node::{Context, Node};
use std::net::SocketAddr;

struct Store;
impl Node for Store {
    type Config = ();
    type Command = String;
    type Event = String;
    fn boot(_: &(), _: &mut Context<String>) -> Self {
        Store
    }
    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}
    fn on_synced(&mut self, cx: &mut Context<String>, _: u64) {
        cx.emit(&"synced".into())
    }
    fn on_command(&mut self, cx: &mut Context<String>, step: String) {
        if let Some((name, value)) = step.split_once('=') {
            cx.write(name, value.as_bytes());
            cx.emit(&"written".into())
        } else if let Some(name) = step.strip_prefix('?') {
            let value = cx.read(name).map(|value| String::from_utf8_lossy(value).into_owned());
            cx.emit(&format!("{name} is {}", value.as_deref().unwrap_or("absent")))
        } else if step == "abort" {
            std::process::abort()
        } else {
            cx.sync(0)
        }
    }
}

fn main() -> std::io::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let mut options = Options::new(([127, 0, 0, 1], 0).into(), arguments.next().unwrap());
    options.syncs_files = false; // not in 0.2.0
    let (sender, events) = std::sync::mpsc::channel();
    let node = UdpNode::<Store>::spawn(&options, (), move |event| drop(sender.send(event)))?;
    for step in arguments {
        node.command(&step).ok();
        let Ok(event) = events.recv() else { break };
        println!("{event}");
    }
    node.stop()
}
