//! Replaced machines and processes come back, and files lead to them.

use tokio::task::JoinSet;

use super::cluster::{Cluster, edit_file_of, saved_runs, soon};
use super::space::poll_until;
use crate::config::{CoordinatorConfig, Layout, Membership};
use crate::ledger::ranks::{Credentials, Rank};
use crate::ledger::*;
use crate::wire::{CoordinatorId, Endpoint, Role};

/// An address of its own for a ledger, at which `callers` are answered.
fn listen(cluster: &Cluster, ledger: &Ledger, callers: &[CoordinatorId]) -> (String, JoinSet<()>) {
    let endpoint = Endpoint::new(&cluster.membership(ledger.status().id)).unwrap();
    let mut socket = endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, ledger, callers) = (socket.address().to_string(), ledger.clone(), callers.to_vec());
    let accept = async move {
        let mut calls = JoinSet::new();
        loop {
            let (accepted, ledger) = (socket.accept().await, ledger.clone());
            if let Role::Coordinator(from) = accepted.caller.role
                && callers.contains(&from)
            {
                calls.spawn(async move { ledger.serve_peer(from, accepted.connection).await });
            }
        }
    };
    (address, JoinSet::from_iter([accept]))
}

/// The file of `id`, with some other addresses.
fn file(cluster: &Cluster, id: CoordinatorId, others: &[(CoordinatorId, &str)]) -> Membership {
    let mut file = cluster.membership(id);
    others.iter().for_each(|&(of, address)| file.coordinators[of as usize - 1] = address.into());
    file
}

/// Three coordinators, of which 2 has moved. Only its new disk has the verdicts from 10 on, and 1's is empty. 1 is stopped.
async fn with_one_copy_on_a_replacement() -> Cluster {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    cluster.stop(2).await;
    cluster.start_on(2, cluster.backup(2));
    cluster.assert_saved(2, 10).await;
    cluster.cut_off(&[3]);
    cluster.save(10..20).await;
    cluster.stop(1).await;
    cluster.empty_disk(1);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_machine_that_takes_its_address_back_is_refused() {
    let cluster = with_one_copy_on_a_replacement().await;
    cluster.stop(2).await;
    cluster.cut_off(&[]);
    cluster.start(1);

    for _restarts in 0..2 {
        let old = cluster.start(2);
        let end = cluster.until(2, |it| it.has_rejoined() || matches!(it, LedgerPhase::Stopped(_))).await;
        assert_eq!(end, LedgerPhase::Stopped(StopReason::Fenced { by: None, only_copy: None }));
        assert!(old.stopped().await.to_string().contains("start this one on an empty directory"));
    }

    cluster.start_on(2, cluster.backup(2));
    cluster.assert_saved(1, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_moves_back_on_an_empty_directory_or_if_the_loss_is_accepted() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    for accept_loss in [false, true] {
        cluster.stop(2).await;
        cluster.start_on(2, cluster.data(2).with_extension(accept_loss.to_string()));
        cluster.assert_saved(2, 10).await;
        cluster.stop(2).await;

        cluster.settings.accept_loss = accept_loss;
        if !accept_loss {
            cluster.empty_disk(2);
        }
        cluster.start(2);

        cluster.assert_saved(2, 10).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_only_one_file_leads_to_takes_no_rank() {
    let cluster = with_one_copy_on_a_replacement().await;
    let (holder, settings) = (cluster.ledger(2), cluster.settings.clone());
    let rank = holder.peers().rank_of(2);
    cluster.empty_disk(2);
    let config = LedgerConfig { cluster: "test".into(), id: 2, data: cluster.data(2), settings };
    let old = Ledger::start(config, Endpoint::new(&cluster.membership(2)).unwrap());
    let (old_address, _listening) = listen(&cluster, &old, &[1]);
    cluster.cut_off(&[]);

    cluster.start_with(1, cluster.data(1), &file(&cluster, 1, &[(2, &old_address)]));

    tokio::select! {
        why = soon("the refusal", old.stopped()) => assert!(matches!(why, StopReason::Fenced { .. })),
        why = holder.stopped() => panic!("the only holder has stopped: {why}"),
    }
    assert_eq!(cluster.ledger(3).peers().rank_of(2), rank);
    cluster.edit_file(1, &cluster.membership(1));
    cluster.assert_saved(1, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_process_is_no_witness_for_an_empty_disk() {
    let cluster = Cluster::new(3).await;
    cluster.stop(3).await;
    // The old 2 knows only of a time in which 3 did not vote.
    cluster.ask(async |leader| leader.change_voters(roster::Voters::Retired(3)).await).await.unwrap();
    cluster.until_heard(2).await;
    cluster.stop(1).await;
    cluster.empty_disk(1);

    cluster.start(1);

    let waiting = LedgerPhase::Surveying { waiting_for: vec![3] };
    assert_eq!(cluster.until(1, |phase| phase.has_rejoined() || *phase == waiting).await, waiting);
}

/// Replaces `ids` on old copies, while the old processes run on and reach only each other. The others restart on old
/// copies too, so that no disk knows the ranks of the old processes, whose clocks were far ahead.
async fn replace_unheard(cluster: &Cluster, ids: &[CoordinatorId]) -> (Vec<Ledger>, Vec<JoinSet<()>>) {
    for id in cluster.ids() {
        cluster.back_up(id).await;
    }
    for &id in ids {
        let peers = cluster.ledger(id).peers();
        let (mut known, ahead) = (peers.known(), Rank { number: u64::MAX / 2, ..peers.rank_of(id) });
        known.0.insert(id, ahead);
        peers.admit(3, &Credentials { known, met: None }).await.unwrap();
        let has_rejoined = || peers.rank_of(id) > ahead && peers.credentials().met.is_some();
        soon("a new rank", poll_until(has_rejoined)).await;
        cluster.assert_saved(id, 10).await;
    }
    let old = Vec::from_iter(ids.iter().map(|&id| cluster.ledger(id)));
    let (addresses, listeners): (Vec<_>, Vec<_>) = old.iter().map(|it| listen(cluster, it, ids)).unzip();
    let nowhere = cluster.ids().map(|id| (id, "127.0.0.1:0"));
    let own = ids.iter().zip(&addresses).map(|(&id, address)| (id, address.as_str()));
    let addresses = Vec::from_iter(nowhere.chain(own));
    for &id in ids {
        cluster.edit_file(id, &file(cluster, id, &addresses));
    }
    cluster.cut_off_everyone().await;
    for id in cluster.ids() {
        if !ids.contains(&id) {
            cluster.stop(id).await;
        }
        cluster.start_on(id, cluster.backup(id));
    }
    cluster.cut_off(&[]);
    (old, listeners)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_whose_higher_rank_was_forgotten_rejoins_before_it_votes() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    let (old, _listening) = replace_unheard(&cluster, &[2]).await;
    let old = &old[0];
    for id in cluster.ids() {
        cluster.assert_saved(id, 10).await;
    }
    cluster.cut_off(&[3]);
    let saved = cluster.save(10..20).await;
    cluster.stop(2).await;
    cluster.cut_off(&[1]);

    cluster.give_address_to(2, old);
    cluster.edit_file(2, &cluster.membership(2));

    let rejoins = |it: &Ledger| matches!(it.status().phase, LedgerPhase::Surveying { .. });
    let deny = async {
        for ledger in [old.clone(), cluster.ledger(3)].iter().cycle() {
            let read = ledger.read(Position::default(), saved_runs).await;
            assert_eq!(read, Err(LedgerError::NotLeader), "neither has the verdicts");
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = soon("a rejoin", poll_until(|| rejoins(old) || rejoins(&cluster.ledger(3)))) => {}
        () = deny => {}
    }
    assert!(cluster.ledger(1).store().survey().unwrap().1.includes(saved));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_majority_says_what_it_has_saved_and_that_can_be_restored() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    let (old, _listening) = replace_unheard(&cluster, &[1, 2]).await;
    let save = async {
        for ledger in old.iter().cycle() {
            if ledger.write((10..20).map(super::pass).collect()).await.is_ok() {
                return ledger;
            }
            tokio::task::yield_now().await;
        }
        unreachable!("a cycle has no end")
    };
    let leader = soon("the old majority", save).await;
    let id = leader.status().id;
    cluster.assert_saved(3, 10).await;

    edit_file_of(leader, &cluster.membership(id));

    let stopped = soon("the fence", leader.stopped()).await;
    assert!(
        matches!(&stopped, StopReason::Fenced { only_copy: Some(data), .. } if *data == cluster.data(id))
    );
    assert!(stopped.to_string().contains("seedbed cluster backup"), "{stopped}");
    let (backup, restored) =
        (cluster.data(id).with_extension("saved"), cluster.data(id).with_extension("new"));
    let config = CoordinatorConfig {
        id,
        listen: "127.0.0.1:0".parse().unwrap(),
        data: cluster.data(id),
        metrics: None,
        ledger: LedgerSettings::default(),
        cluster: Membership { id: "test".into(), ..cluster.membership(id) },
    };
    back_up_stopped(&config, &backup).unwrap();
    let layout = Layout { coordinators: vec!["127.0.0.1:0".into()] };
    let restored = restore(&backup, &restored, &layout, &Default::default()).unwrap();
    assert_eq!(restored.sweeps[0].totals.saved(), 20);

    // Opening the data of an earlier release would upgrade it. Format 4 had no such file.
    std::fs::remove_file(config.data.join("ledger/log/owner")).unwrap();
    let refusal = back_up_stopped(&config, &backup.with_extension("again")).unwrap_err();
    assert!(refusal.to_string().contains("earlier release"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_is_not_confirmed_by_a_process_that_turns_out_to_be_replaced() {
    let cluster = Cluster::new(5).await;
    cluster.save(0..10).await;
    let a = cluster.leader().await.status().id;
    let [b, c, d, e] = [0, 1, 2, 3].map(|step| (a + step) % 5 + 1);
    let leader = cluster.ledger(a);
    // The others seem to have slow disks, so they elect nobody, and the leader waits for them.
    for id in cluster.ids() {
        (0..16).for_each(|_| cluster.ledger(id).peers().pace.note(std::time::Duration::from_secs(5)));
    }
    cluster.until_heard(b).await;
    cluster.cut_links(&[(a, c), (a, d), (a, e)]);
    let hear_twice = async |id| {
        for _ in 0..2 {
            let before = cluster.ledger(id).led_at();
            soon("a heartbeat", poll_until(|| cluster.ledger(id).led_at() > before)).await;
        }
    };
    let replace = async {
        hear_twice(b).await;
        cluster.stop(b).await;
        cluster.cut_links(&[(a, b), (a, c), (a, d), (a, e)]);
        cluster.start(b);
        cluster.until(b, LedgerPhase::has_rejoined).await;
        cluster.cut_links(&[(a, b), (a, d), (a, e)]);
        hear_twice(c).await;
        hear_twice(c).await;
    };

    tokio::select! {
        biased;
        read = leader.read(Position::default(), saved_runs) => {
            assert_eq!(read, Err(LedgerError::NotLeader), "only two that count have answered");
        }
        () = replace => {}
    }
    cluster.cut_off(&[]);
    cluster.assert_saved(b, 10).await;
}
