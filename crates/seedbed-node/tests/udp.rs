//! The real driver, on loopback.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::mpsc::{self, Receiver};

use seedbed_node::udp::{Options, UdpNode};
use seedbed_node::{Context, Label, Node, millis, secs};

/// Echoes datagrams, counts its boots on the disk, and sets timers on command. Its events are tokens.
struct Probe;

impl Node for Probe {
    type Config = ();
    type Command = Vec<(u64, bool)>;
    type Event = u64;

    fn boot(_: &(), cx: &mut Context<u64>) -> Self {
        let boots = cx.read("boots").map_or(1, |stored| stored[0] + 1);
        cx.publish("boots", &boots);
        cx.write("boots", &[boots]);
        cx.sync(boots.into());
        Probe
    }

    fn on_datagram(&mut self, cx: &mut Context<u64>, from: SocketAddr, payload: &[u8]) {
        cx.write("boots", &[100]);
        cx.send(from, payload, Label::NONE);
    }

    fn on_timer(&mut self, cx: &mut Context<u64>, token: u64) {
        cx.emit(&token);
    }

    fn on_synced(&mut self, cx: &mut Context<u64>, token: u64) {
        cx.emit(&token);
    }

    fn on_command(&mut self, cx: &mut Context<u64>, timers: Vec<(u64, bool)>) {
        for (delay, cancelled) in timers {
            let timer = cx.set_timer(millis(delay), delay);
            if cancelled {
                cx.cancel_timer(timer);
            }
        }
    }
}

fn spawn(disk: &Path) -> std::io::Result<(UdpNode<Probe>, Receiver<u64>)> {
    let (sender, events) = mpsc::channel();
    let options = Options::new(([127, 0, 0, 1], 0).into(), disk);
    Ok((UdpNode::spawn(&options, (), move |event| sender.send(event).unwrap_or_default())?, events))
}

fn next(events: &Receiver<u64>) -> u64 {
    events.recv_timeout(secs(60)).unwrap()
}

#[test]
fn timers_fire_in_order_unless_cancelled() {
    let dir = tempfile::tempdir().unwrap();
    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(next(&events), 1);
    node.command(&vec![(10, false), (20, true), (30, false)]).unwrap();
    assert_eq!([next(&events), next(&events)], [10, 30]);
}

#[test]
fn a_restart_keeps_synced_writes_and_loses_the_others() {
    let dir = tempfile::tempdir().unwrap();
    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(next(&events), 1);
    let (caller, mut echo) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 5]);
    caller.set_read_timeout(Some(secs(60))).unwrap();
    caller.send_to(b"hello", node.address()).unwrap();
    caller.recv(&mut echo).unwrap();
    assert_eq!(&echo, b"hello");
    node.stop().unwrap();

    let (node, events) = spawn(&dir.path().join("disk")).unwrap();
    assert_eq!(next(&events), 2);
    assert_eq!(node.published("boots"), Some(2u8));
    assert_eq!(node.published::<i16>("boots"), None);
}

#[test]
fn a_damaged_disk_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("disk"), [0; 20]).unwrap();
    let error = spawn(&dir.path().join("disk")).err().unwrap().to_string();
    assert!(error.ends_with("disk: damaged, or not a node's disk"), "{error}");
}

#[test]
fn a_failed_sync_stops_the_node_unacknowledged() {
    let dir = tempfile::tempdir().unwrap();
    let (node, events) = spawn(&dir.path().join("missing/disk")).unwrap();
    assert_eq!(events.recv_timeout(secs(60)), Err(mpsc::RecvTimeoutError::Disconnected));
    assert_eq!(node.stop().unwrap_err().kind(), std::io::ErrorKind::NotFound);
}
