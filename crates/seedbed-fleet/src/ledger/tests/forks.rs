//! A disk from a lost history has rejoined, and then meets a leader of the new one.

use openraft::EntryPayload;

use super::cluster::{Cluster, saved_runs, soon};
use super::pass;
use crate::ledger::raft_types::{Proposal, RaftEntry};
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
#[ignore = "it shows an open bug, and `tests/open-bugs/expect AA26` runs it"]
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

    let holds =
        async |id| cluster.ledger(id).read_local(move |view| Ok(view.sweep(sweep).is_ok())).await.unwrap();
    assert!(holds(1).await && holds(2).await);
    assert!(holds(3).await, "the copies still differ");
}
