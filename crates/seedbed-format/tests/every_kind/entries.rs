//! Every kind of log entry in version 2.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed_format::log::{Datagram, Entry, Loss, What};
use seedbed_format::schedule::{Impairment, MachineChange};
use seedbed_format::{EventId, Exit, Kind, Label, NodeId, Signal, VirtualTime};

use super::decisions::{DISK_FAULTS, FORGERIES, impairments, stalls};

const TIME: Duration = Duration::from_millis(20);

fn kinds() -> impl Iterator<Item = What> {
    use Loss::{Damaged, Down, Dropped, Nat, Partitioned, TooLarge, Unreachable};
    use Signal::{Hangup, Interrupt, Quit, Terminate, User1, User2};

    let (ada, bob, name) = (NodeId(0), NodeId(2), || "name".to_owned());
    let address: SocketAddr = "10.0.0.1:9000".parse().unwrap();
    let datagram = Datagram {
        tcp: None,
        from: ada,
        to: Some(bob),
        source: address,
        destination: "[fd00::2]:9000".parse().unwrap(),
        label: Label::new(Kind::new("Part")).part(1, 2).request(7),
        length: 3,
        sent: VirtualTime(1),
    };
    let changes =
        [MachineChange::Restored(Impairment::Mtu(600)), MachineChange::Rebound, MachineChange::Upgraded];
    [
        What::Send(datagram, vec![1, 2, 255]),
        What::Deliver(datagram),
        What::Duplicate(datagram),
        What::Delay(datagram, TIME),
        What::Hold(datagram),
        What::Timer(5, Some(bob)),
        What::Synced,
        What::Command("Ping".into()),
        What::Event("Pong".into()),
        What::Publish(name(), vec![4], "4".into()),
        What::Boot(address),
        What::Crash,
        What::Wipe,
        What::Pause,
        What::Resume,
        What::Partition { from: vec![ada], to: vec![bob], one_way: true },
        What::Heal,
        What::WindowOpen(name()),
        What::CheckHeld(name()),
        What::CheckFailed(name()),
        What::Kept { kept: vec![name()], lost: vec!["log".into()] },
        What::Order(3),
        What::Killed(2),
        What::SyncFailed,
        What::Exit(Exit::Status(1)),
        What::Exit(Exit::Signal(15)),
        What::PortClosed(address),
        What::EndOfStall(name()),
        What::Choice("the second".into()),
        What::Output("a line".into()),
    ]
    .into_iter()
    .chain(
        [Dropped, Partitioned, Down, Unreachable, Damaged, TooLarge, Nat]
            .map(|why| What::Drop(datagram, why)),
    )
    .chain(DISK_FAULTS.map(|fault| What::DiskFault(fault, TIME)))
    .chain(FORGERIES.map(|forgery| What::Forge(datagram, forgery)))
    .chain(impairments().map(MachineChange::Impaired).chain(changes).map(What::Machine))
    .chain([Hangup, Interrupt, Quit, User1, User2, Terminate].map(What::Signal))
    .chain(stalls().map(|stall| What::Stall {
        thread: name(),
        stall,
        location: Some(super::location()),
    }))
}

pub fn log() -> Vec<Entry> {
    let entry = |(what, index): (What, u64)| Entry {
        index,
        time: VirtualTime(index * 1000),
        id: EventId(index + 100),
        cause: index.checked_sub(1).map(EventId),
        node: Some(NodeId(0)).filter(|_| index != 15),
        boot: 1,
        peer_boot: 2,
        decided: index.is_multiple_of(2),
        routine: index.is_multiple_of(3),
        what,
    };
    kinds().zip(0..).map(entry).collect()
}
