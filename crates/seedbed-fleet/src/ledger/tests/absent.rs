//! One coordinator is away, and the others go on or restart.

use super::cluster::{Cluster, soon};
use super::outgrown::{make_low, submit_builds, until_withheld};
use super::space::poll_until;
use crate::ledger::roster::Voters;
use crate::ledger::*;

/// A cluster with ten verdicts and a short log.
async fn cluster_of(coordinators: u64) -> Cluster {
    let cluster = Cluster::with_log_kib(coordinators, 8).await;
    cluster.save(0..10).await;
    for id in cluster.ids() {
        cluster.assert_saved(id, 10).await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn four_of_five_restart_in_turn_beside_a_dead_coordinator_and_then_take_its_replacement() {
    let cluster = cluster_of(5).await;
    let dead = cluster.leader().await.status().id;
    let live: Vec<_> = cluster.ids().filter(|&id| id != dead).collect();
    cluster.stop(dead).await;

    // The first turn copies entries, and the second a snapshot.
    let mut saved = 10;
    for _ in 0..2 {
        for &id in &live {
            cluster.stop(id).await;
            cluster.empty_disk(id);
            cluster.start(id);
            cluster.assert_saved(id, saved).await;
        }
        saved = cluster.save_until_purged(saved).await;
    }

    cluster.empty_disk(dead);
    cluster.start(dead);
    cluster.assert_saved(dead, saved).await;
    for &id in &live[..2] {
        cluster.stop(id).await;
    }
    cluster.save(saved..saved + 10).await;
    cluster.assert_saved(dead, saved + 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_three_that_restarts_waits_until_the_dead_one_is_replaced() {
    let cluster = cluster_of(3).await;
    let [restarted, _, dead] = cluster.roles().await;
    cluster.stop(dead).await;
    cluster.save(10..20).await;

    cluster.stop(restarted).await;
    cluster.start(restarted);

    let waiting = LedgerPhase::Surveying { waiting_for: vec![dead] };
    assert_eq!(cluster.until(restarted, |phase| phase.has_rejoined() || *phase == waiting).await, waiting);
    cluster.start_on(dead, cluster.backup(dead));
    cluster.assert_saved(dead, 20).await;
    cluster.assert_saved(restarted, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_an_earlier_release_retired_is_promoted() {
    for coordinators in [3, 5] {
        let cluster = cluster_of(coordinators).await;
        let away = cluster.leader().await.status().id % coordinators + 1;
        cluster.stop(away).await;
        cluster.ask(async |leader| leader.change_voters(Voters::Retired(away)).await).await.unwrap();
        cluster.save(10..20).await;
        for id in cluster.ids().filter(|&id| id != away) {
            cluster.stop(id).await;
        }

        cluster.ids().for_each(|id| drop(cluster.start(id)));

        cluster.assert_saved(away, 20).await;
        soon("its promotion", poll_until(|| cluster.ledger(away).status().retired.is_none())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_advice_for_two_empty_disks_ends_the_stall_even_if_one_is_retired() {
    let mut cluster = cluster_of(3).await;
    cluster.stop(3).await;
    cluster.ask(async |leader| leader.change_voters(Voters::Retired(3)).await).await.unwrap();
    cluster.stop(1).await;
    cluster.stop(2).await;
    [2, 3].into_iter().for_each(|id| cluster.empty_disk(id));
    cluster.ids().for_each(|id| drop(cluster.start(id)));
    for id in [2, 3] {
        let stall = cluster.until(id, |phase| matches!(phase, LedgerPhase::TooManyBlank { .. })).await;
        assert!(stall.to_string().contains("on each of them"), "{stall}");
    }

    cluster.settings.accept_loss = true;
    for id in [3, 2] {
        cluster.stop(id).await;
        cluster.start(id);
    }

    for id in cluster.ids() {
        cluster.assert_saved(id, 10).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_five_comes_back_beside_a_full_disk_and_stands_in_for_a_third() {
    let cluster = cluster_of(5).await;
    let leader = cluster.leader().await;
    let others = Vec::from_iter(cluster.ids().filter(|&id| id != leader.status().id));
    let (full, away) = (others[0], others[1]);
    cluster.stop(away).await;
    soon("its absence to be noticed", poll_until(|| leader.peers().unreached().contains(&away))).await;
    make_low(&cluster, full).await;
    submit_builds(&cluster, 100..120).await;
    until_withheld(&cluster, full).await;

    cluster.start(away);

    cluster.assert_saved(away, 10).await;
    cluster.stop(others[2]).await;
    cluster.save(10..20).await;
    cluster.assert_saved(away, 20).await;
}
