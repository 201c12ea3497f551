//! The node on real UDP sockets, with no simulator.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};

use larkspur::{Config, Larkspur};
use seedbed_node::discovery::{Command, Discovery, Event, Identity, Record, RecordTags, Ticket};
use seedbed_node::secs;
use seedbed_node::udp::{Options, UdpNode};

struct Running {
    node: UdpNode<Larkspur>,
    events: Receiver<Event>,
    record: Record,
}

fn identity(number: u8) -> Identity {
    Identity { secret: [number; 32], payload: Vec::new() }
}

fn wait<T>(events: &Receiver<Event>, pick: impl FnMut(Event) -> Option<T>) -> T {
    std::iter::repeat_with(|| events.recv_timeout(secs(60)).unwrap()).find_map(pick).unwrap()
}

impl Running {
    fn start(dir: &Path, number: u8, bootnodes: &[&Running]) -> Running {
        let config =
            Config::new(identity(number), bootnodes.iter().map(|node| node.record.clone()).collect());
        let options = Options::new(([127, 0, 0, 1], 0).into(), dir.join(number.to_string()));
        let (sender, events) = mpsc::channel();
        let node = UdpNode::spawn(&options, config.quiet(), move |event| drop(sender.send(event))).unwrap();
        let record =
            wait(&events, |event| if let Event::Published(record) = event { Some(record) } else { None });
        wait(&events, |event| (event == Event::Bootstrapped).then_some(()));
        Running { node, events, record }
    }

    fn look_up(&self, target: &Running) -> RecordTags {
        self.node.command(&Command::Lookup { ticket: Ticket(1), target: target.record.id }).unwrap();
        wait(
            &self.events,
            |event| if let Event::LookupEnded { found, .. } = event { Some(found) } else { None },
        )
    }
}

#[test]
fn two_nodes_look_each_other_up() {
    let dir = tempfile::tempdir().unwrap();
    let first = Running::start(dir.path(), 1, &[]);
    let second = Running::start(dir.path(), 2, &[&first]);
    assert!(second.look_up(&first).contains(first.record.tag()));
    assert!(first.look_up(&second).contains(second.record.tag()));
}

#[test]
fn a_lookup_finds_a_node_known_only_to_the_bootnode() {
    let dir = tempfile::tempdir().unwrap();
    let bootnode = Running::start(dir.path(), 1, &[]);
    let hidden = Running::start(dir.path(), 2, &[]);
    let seeker = Running::start(dir.path(), 3, &[&bootnode]);
    bootnode.node.command(&Command::Learn(vec![hidden.record.clone()])).unwrap();
    wait(&bootnode.events, |event| {
        matches!(event, Event::Stored { peer, .. } if peer == hidden.record.id.tag()).then_some(())
    });
    assert!(seeker.look_up(&hidden).contains(hidden.record.tag()));
}

#[test]
fn a_restart_continues_from_the_stored_record() {
    let dir = tempfile::tempdir().unwrap();
    let before = Running::start(dir.path(), 1, &[]).record;
    let after = Running::start(dir.path(), 1, &[]).record;
    assert_eq!(after.id, Larkspur::first_record(&identity(1), after.addr).id);
    assert_eq!(after.seq, before.seq + u64::from(after.addr != before.addr));
}
