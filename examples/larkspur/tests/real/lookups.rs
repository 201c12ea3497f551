//! Copies of the node find each other.

use seedbed_node::discovery::{Command, DiscoveryConfig, Event};

use crate::running::{Running, identity, wait};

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
    assert_eq!(after.id, larkspur::Config::first_record(&identity(1), after.addr).id);
    assert_eq!(after.seq, before.seq + u64::from(after.addr != before.addr));
}
