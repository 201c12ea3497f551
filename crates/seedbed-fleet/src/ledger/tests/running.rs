//! Of five, a coordinator rejoins from three peers that run.

use super::cluster::{Cluster, soon};
use super::pass;
use super::space::poll_until;
use crate::ledger::ranks::{Credentials, Rank};
use crate::ledger::*;
use crate::wire::{CoordinatorId, Endpoint};

/// Five coordinators with ten verdicts, the leader first.
async fn five() -> (Cluster, [CoordinatorId; 5]) {
    let cluster = Cluster::new(5).await;
    cluster.save(0..10).await;
    let leader = cluster.leader().await.status().id;
    (cluster, [0, 1, 2, 3, 4].map(|step| (leader + step - 1) % 5 + 1))
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lost_coordinators_are_replaced_together_or_beside_each_other() {
    let (cluster, [a, b, c, d, _]) = five().await;
    for together in [false, true] {
        for id in [a, b] {
            cluster.stop(id).await;
            cluster.empty_disk(id);
        }
        cluster.start(a);
        if !together {
            cluster.assert_saved(a, 10).await;
        }
        cluster.start(b);
        for id in [a, b] {
            cluster.assert_saved(id, 10).await;
        }
    }

    cluster.stop(c).await;
    cluster.stop(d).await;
    cluster.save(10..20).await;
    cluster.assert_saved(a, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_running_peers_are_too_few() {
    let (cluster, [a, b, c, d, e]) = five().await;
    cluster.cut_off(&[d, e]);
    cluster.save(10..20).await;
    for id in [a, b, c] {
        cluster.stop(id).await;
    }
    cluster.cut_off(&[]);
    [b, c].into_iter().for_each(|id| cluster.empty_disk(id));

    [b, c].into_iter().for_each(|id| drop(cluster.start(id)));

    let waiting = LedgerPhase::Surveying { waiting_for: vec![a] };
    assert_eq!(cluster.until(b, |phase| phase.has_rejoined() || *phase == waiting).await, waiting);
    cluster.start(a);
    cluster.assert_saved(b, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_restarts_without_an_election() {
    let (cluster, [leader, follower, ..]) = five().await;
    let term = cluster.ledger(leader).status().term;
    cluster.stop(follower).await;
    cluster.empty_disk(follower);

    cluster.start(follower);

    cluster.assert_saved(follower, 10).await;
    assert_eq!(cluster.ledger(leader).status().phase, LedgerPhase::Leading { term });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_skipped_leader_saves_nothing_on_an_acknowledgement_that_is_forgotten() {
    let (cluster, [a, b, c, d, e]) = five().await;
    let (leader, log_end) =
        (cluster.ledger(a), |id| cluster.ledger(id).store().log.view().unwrap().head.last);
    cluster.until_heard(b).await;
    // The others seem to have slow disks, so they elect nobody, and the leader waits for them.
    for id in cluster.ids() {
        (0..16).for_each(|_| cluster.ledger(id).peers().pace.note(std::time::Duration::from_secs(5)));
    }
    cluster.until_heard(b).await;
    cluster.cut_links(&[(a, c), (a, d), (a, e)]);
    let forget = async {
        soon("the entry", poll_until(|| log_end(b) > log_end(c) && log_end(b) == log_end(a))).await;
        cluster.stop(b).await;
        cluster.empty_disk(b);
        cluster.cut_links(&[(a, b), (a, c), (a, d), (a, e)]);
        cluster.start(b);
        cluster.until(b, LedgerPhase::has_rejoined).await;
        cluster.cut_links(&[(a, b), (a, d), (a, e)]);
    };

    let (written, ()) = tokio::join!(soon("the write", leader.write(vec![pass(10)])), forget);

    assert_eq!(written, Err(LedgerError::NotLeader), "only two disks have it");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_process_is_fenced_by_a_peer_that_its_successor_skipped() {
    let (cluster, [a, b, ..]) = five().await;
    let replaced = cluster.ledger(b);
    cluster.cut_links(&[(a, b)]);

    cluster.start_on(b, cluster.backup(b));

    cluster.assert_saved(a, 10).await;
    let successor = cluster.ledger(b).peers();
    cluster.until(b, LedgerPhase::has_rejoined).await;
    soon("the news", poll_until(|| cluster.ledger(a).peers().rank_of(b) == successor.rank_of(b))).await;
    assert!(matches!(soon("the fence", replaced.stopped()).await, StopReason::Fenced { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_rejoins_although_its_predecessors_clock_was_ahead() {
    for coordinators in [3, 5] {
        let cluster = Cluster::new(coordinators).await;
        cluster.save(0..10).await;
        let peers = cluster.ledger(1).peers();
        let (mut known, ahead) =
            (peers.known(), Rank { number: u64::MAX / 2, process: 0, ..peers.rank_of(2) });
        known.0.insert(2, ahead);
        // Coordinator 2 runs, and hears of that predecessor only now.
        peers.admit(3, &Credentials { known, met: None }).await.unwrap();
        soon("a new rank", poll_until(|| peers.rank_of(2) > ahead)).await;
        cluster.assert_saved(2, 10).await;
        cluster.stop(2).await;
        cluster.empty_disk(2);

        cluster.start(2);

        cluster.assert_saved(2, 10).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stray_leaves_nothing_on_its_disk_that_unseats_the_real_coordinator() {
    let (cluster, [a, _, _, d, e]) = five().await;
    cluster.assert_saved(e, 10).await;
    cluster.stop(d).await;
    cluster.stop(e).await;
    let rank = cluster.ledger(a).peers().rank_of(a);
    let settings = cluster.settings.clone();
    let config = LedgerConfig { cluster: "test".into(), id: a, data: cluster.data(e), settings };
    let stray = Ledger::start(config, Endpoint::new(&cluster.membership(a)).unwrap());
    assert!(matches!(soon("the refusal", stray.stopped()).await, StopReason::Fenced { .. }));

    cluster.start(e);

    cluster.until(e, |phase| *phase != LedgerPhase::Opening).await;
    assert_eq!(cluster.ledger(e).peers().rank_of(a), rank);
    cluster.save(10..20).await;
    cluster.assert_saved(e, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_machine_that_boots_again_does_not_oust_its_replacement_through_one_old_file() {
    let (cluster, [.., d, e]) = five().await;
    let endpoint = Endpoint::new(&cluster.membership(e)).unwrap();
    let mut old_address = endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut old_file = cluster.membership(d);
    old_file.coordinators[e as usize - 1] = old_address.address().to_string();
    cluster.stop(d).await;
    cluster.start_with(d, cluster.data(d), &old_file);
    cluster.until(d, LedgerPhase::has_rejoined).await;
    let (replacement, settings) = (cluster.ledger(e), cluster.settings.clone());
    let rank = replacement.peers().rank_of(e);

    let config = LedgerConfig { cluster: "test".into(), id: e, data: cluster.backup(e), settings };
    let old = Ledger::start(config, endpoint);

    let answer_at_the_old_address = async {
        loop {
            let (accepted, old) = (old_address.accept().await, old.clone());
            tokio::spawn(async move { old.serve_peer(d, accepted.connection).await });
        }
    };
    let story = async {
        assert!(matches!(soon("the fence", old.stopped()).await, StopReason::Fenced { .. }));
        cluster.save(10..20).await;
        cluster.assert_saved(e, 20).await;
        assert_eq!(replacement.peers().rank_of(e), rank, "it has had to rejoin");
    };
    tokio::select! {
        () = story => {}
        why = replacement.stopped() => panic!("the replacement has stopped: {why}"),
        () = answer_at_the_old_address => {}
    }
}
