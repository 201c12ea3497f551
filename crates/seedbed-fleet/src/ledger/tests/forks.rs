//! A disk from a lost history has rejoined, and then meets a leader of the new one.

use std::fs;
use std::path::PathBuf;

use openraft::EntryPayload;

use super::cluster::{Cluster, identity, saved_runs, soon};
use super::pass;
use crate::ledger::raft_types::{Ballot, LogId, Proposal, RaftEntry, Vote};
use crate::ledger::store::Store;
use crate::ledger::stored::Storable;
use crate::ledger::*;

const LOST_RUN: u64 = 999_999;

/// Cuts a follower off, and gives it another write under the term and index of its last one.
async fn fork(cluster: &Cluster, follower: u64) {
    cluster.save(0..10).await;
    cluster.assert_saved(follower, 10).await;
    cluster.cut_off(&[follower]);
    cluster.until(follower, |phase| *phase == LedgerPhase::Electing).await;
    let store = cluster.ledger(follower).store();
    let write = Proposal { incarnation: 77, commands: vec![pass(LOST_RUN)].encode() };
    let lost =
        [RaftEntry { log_id: store.applied().unwrap().unwrap(), payload: EntryPayload::Normal(write) }];
    store.state().apply(&lost).unwrap();
}

async fn assert_stalls_with_its_verdict(cluster: &Cluster, follower: u64) {
    let (ledger, end) = (cluster.ledger(follower), cluster.write(Vec::new()).await.1);
    let mut changes = ledger.changes();

    cluster.cut_off(&[]);

    tokio::select! {
        _ = cluster.until(follower, |phase| matches!(phase, LedgerPhase::Forked { .. })) => {}
        _ = soon("the follower", changes.wait_for(|applied| *applied >= end)) => panic!("it follows the new history"),
    }
    assert!(ledger.read_local(saved_runs).await.unwrap().contains(&LOST_RUN));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_does_not_replace_a_write_that_it_lacks() {
    let cluster = Cluster::with_log_kib(3, 8).await;
    let [_, _, follower] = cluster.roles().await;
    fork(&cluster, follower).await;
    let (needed, mut run) = (cluster.leader().await.status().applied + 1, 10);
    while cluster.leader().await.status().purged <= needed {
        cluster.save(run..run + 2).await;
        run += 2;
    }

    assert_stalls_with_its_verdict(&cluster, follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_do_not_continue_another_history_that_has_the_same_terms() {
    let cluster = Cluster::new(3).await;
    let [leader, next, follower] = cluster.roles().await;
    fork(&cluster, follower).await;
    cluster.ledger(leader).make_way_for(next).await;
    cluster.until(next, |phase| matches!(phase, LedgerPhase::Leading { .. })).await;

    assert_stalls_with_its_verdict(&cluster, follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_disk_overwrites_no_verdict_although_its_holder_has_lost_what_it_applied() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    for id in cluster.ids() {
        cluster.back_up(id).await;
    }
    let [holder, later, third] = cluster.roles().await;
    cluster.assert_saved(holder, 10).await;
    cluster.save(10..20).await;
    let states = |data: PathBuf| {
        let paths = fs::read_dir(data.join("ledger")).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| !path.ends_with("log")))
    };
    for id in cluster.ids() {
        cluster.stop(id).await;
    }
    // The holder's log is whole, and its state is as it was last synced.
    for (unsynced, synced) in states(cluster.data(holder)).iter().zip(states(cluster.backup(holder))) {
        fs::remove_dir_all(unsynced).unwrap();
        fs::rename(synced, unsynced).unwrap();
    }
    // The others get disks from a history in which they had elected another leader.
    for id in [later, third] {
        cluster.roll_back(id);
        let store =
            Store::open(&cluster.data(id), &identity("test", 3), Default::default(), Default::default());
        let (store, ballot) = (store.unwrap(), Ballot { term: 1000, node_id: later });
        let log_id = LogId::new(ballot, store.log.view().unwrap().head.last.unwrap().index + 1);
        store.log.save_vote(Vote::new(ballot.term, later)).unwrap();
        store.log.append(&[RaftEntry { log_id, payload: EntryPayload::Blank }]).unwrap();
    }

    cluster.ids().for_each(|id| drop(cluster.start(id)));

    let end = cluster.until(holder, |it| it.has_rejoined() || matches!(it, LedgerPhase::Forked { .. })).await;
    assert!(matches!(end, LedgerPhase::Forked { applied_by, .. } if applied_by == holder), "{end}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_leads_again_repeats_no_position() {
    let cluster = Cluster::new(3).await;
    let [first, second, _] = cluster.roles().await;
    let before = cluster.save(0..1).await;
    for (from, to) in [(first, second), (second, first)] {
        cluster.until_heard(to).await;
        cluster.ledger(from).make_way_for(to).await;
        cluster.until(to, |phase| matches!(phase, LedgerPhase::Leading { .. })).await;
    }

    assert_ne!(cluster.save(1..2).await.incarnation, before.incarnation);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_refused_a_sweep_which_the_others_took_comes_to_hold_it() {
    let (cluster, sweep) = (Cluster::new(3).await, SweepId(8));
    cluster.save(0..1).await;
    // One entry has had another effect on these two, as it could under 0.2.0.
    for id in [1, 2] {
        cluster.assert_saved(id, 1).await;
        let store = cluster.ledger(id).store();
        let incarnation = cluster.ledger(id).changes().borrow().incarnation;
        let write = Proposal { incarnation, commands: vec![super::submit(sweep, super::spec(), 1)].encode() };
        let entry =
            RaftEntry { log_id: store.applied().unwrap().unwrap(), payload: EntryPayload::Normal(write) };
        store.state().apply(&[entry]).unwrap();
    }
    for id in cluster.ids() {
        cluster.stop(id).await;
        cluster.start(id);
        cluster.assert_saved(id, 1).await;
    }

    for id in cluster.ids() {
        let ledger = cluster.ledger(id);
        let holds = async {
            while ledger.read_local(move |view| view.sweep(sweep)).await.is_err() {
                tokio::task::yield_now().await
            }
        };
        soon("the copies to be the same", holds).await;
    }
    cluster.save(1..2).await;
    cluster.assert_saved(3, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it shows an open bug, and `tests/open-bugs/expect AA26` runs it"]
async fn copies_that_each_took_another_sweep_come_to_hold_both() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..1).await;
    for (id, sweep) in [(1, SweepId(8)), (2, SweepId(8)), (3, SweepId(9))] {
        cluster.assert_saved(id, 1).await;
        let store = cluster.ledger(id).store();
        let incarnation = cluster.ledger(id).changes().borrow().incarnation;
        let write = Proposal { incarnation, commands: vec![super::submit(sweep, super::spec(), 1)].encode() };
        let entry =
            RaftEntry { log_id: store.applied().unwrap().unwrap(), payload: EntryPayload::Normal(write) };
        store.state().apply(&[entry]).unwrap();
    }
    for id in cluster.ids() {
        cluster.stop(id).await;
        cluster.start(id);
        cluster.assert_saved(id, 1).await;
    }

    let read = cluster.ask(async |leader| leader.read(Position::default(), |view| view.sweeps()).await);
    assert_eq!(read.await.unwrap().0.len(), 3, "the copies still differ");
}
