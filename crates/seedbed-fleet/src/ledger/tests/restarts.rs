//! Raft starts again on the open store. What belonged to the old instance ends with it, and nothing else does.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::cluster::{Cluster, soon};
use super::noise;
use super::space::poll_until;
use crate::ledger::peers::{PeerReply, PeerRequest};
use crate::ledger::snapshot::receive_rows;
use crate::ledger::*;
use crate::wire::Connection;

/// Makes these coordinators' timeouts seem too long, and returns once each has changed them.
async fn start_raft_again(cluster: &Cluster, ids: &[u64]) {
    let (peers, distant) =
        (Vec::from_iter(ids.iter().map(|&id| cluster.ledger(id).peers())), Duration::from_secs(60));
    peers.iter().for_each(|peers| peers.set_round_trip(distant));
    soon("other timeouts", poll_until(|| peers.iter().all(|peers| peers.round_trip() < distant))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_that_the_old_instance_had_put_off_keeps_no_entry_from_a_follower() {
    let cluster = Cluster::new(3).await;
    let [leader, dead, follower] = cluster.roles().await;
    cluster.stop(dead).await;
    for id in [leader, follower] {
        cluster.ledger(id).store().purge_goal.store(1000, Ordering::Relaxed);
    }

    start_raft_again(&cluster, &[leader, follower]).await;

    cluster.save(0..1).await;
    cluster.assert_saved(follower, 1).await;
}

const STATE_BYTES: usize = 40 << 20;

/// Reads a state slowly until `hurry` completes, and then the rest. Returns the size of its values.
async fn read_state(connection: &mut Connection, hurry: impl Future) -> usize {
    let (mut hurry, mut is_slow, mut bytes) = (std::pin::pin!(hurry), true, 0);
    while let Some(rows) = receive_rows(&mut connection.receiver).await.unwrap() {
        bytes += rows.iter().map(|(_, value)| value.len()).sum::<usize>();
        is_slow = is_slow && tokio::time::timeout(Duration::from_millis(500), &mut hurry).await.is_err();
    }
    bytes
}

async fn with_a_large_state() -> Cluster {
    let cluster = Cluster::with_log_kib(3, 1024).await;
    for command in Command::upload(noise(0, STATE_BYTES)) {
        cluster.write(vec![command]).await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_on() {
    let cluster = with_a_large_state().await;
    let (id, mut connection) = cluster.begin_a_backup().await;

    assert!(read_state(&mut connection, start_raft_again(&cluster, &[id])).await > STATE_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peers_copy_goes_on_and_keeps_no_store_from_closing() {
    let cluster = with_a_large_state().await;
    soon("a purge", poll_until(|| cluster.ledger(1).status().purged > 0)).await;
    let peers = cluster.ledger(2).peers();
    let begin_a_copy = async || {
        let mut call = peers.open(1).await.unwrap();
        let reply = call.ask(PeerRequest::Copy { after: None, room: None }).await.unwrap();
        assert!(matches!(reply, PeerReply::Snapshot { .. }));
        call.connection
    };

    assert!(read_state(&mut begin_a_copy().await, start_raft_again(&cluster, &[1])).await > STATE_BYTES);

    cluster.until(1, LedgerPhase::has_rejoined).await;
    let _unread = begin_a_copy().await;
    cluster.stop(1).await;
}
