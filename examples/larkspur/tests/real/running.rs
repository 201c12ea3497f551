//! A node on a loopback socket.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};

use larkspur::{Config, Larkspur};
use seedbed_node::discovery::{Command, Event, Identity, Record, RecordTags, Ticket};
use seedbed_node::secs;
use seedbed_node::udp::{Options, UdpNode};

pub struct Running {
    pub node: UdpNode<Larkspur>,
    pub events: Receiver<Event>,
    pub record: Record,
}

pub fn identity(number: u8) -> Identity {
    Identity { secret: [number; 32], payload: Vec::new() }
}

pub fn wait<T>(events: &Receiver<Event>, pick: impl FnMut(Event) -> Option<T>) -> T {
    std::iter::repeat_with(|| events.recv_timeout(secs(60)).unwrap()).find_map(pick).unwrap()
}

impl Running {
    pub fn start(dir: &Path, number: u8, bootnodes: &[&Running]) -> Running {
        let config =
            Config::new(identity(number), bootnodes.iter().map(|node| node.record.clone()).collect());
        let options = Options::new(([127, 0, 0, 1], 0).into(), dir.join(number.to_string()));
        let options = Options { syncs_files: false, ..options };
        let (sender, events) = mpsc::channel();
        let node = UdpNode::spawn(&options, config.quiet(), move |event| drop(sender.send(event))).unwrap();
        let record =
            wait(&events, |event| if let Event::Published(record) = event { Some(record) } else { None });
        wait(&events, |event| (event == Event::Bootstrapped).then_some(()));
        Running { node, events, record }
    }

    pub fn look_up(&self, target: &Running) -> RecordTags {
        self.node.command(&Command::Lookup { ticket: Ticket(1), target: target.record.id }).unwrap();
        wait(
            &self.events,
            |event| if let Event::LookupEnded { found, .. } = event { Some(found) } else { None },
        )
    }
}
