//! Configuration files that were edited, swapped or restored from an old copy.

use std::fs;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use super::cluster::{Cluster, identity, soon};
use crate::config::Membership;
use crate::ledger::peers::{PeerReply, PeerRequest, Stamped};
use crate::ledger::raft_types::founding_entry;
use crate::ledger::store::Store;
use crate::ledger::survey::DiskSurvey;
use crate::ledger::*;
use crate::wire::{Connection, CoordinatorId, Endpoint, Service, WireError};

/// `id`'s file with its list cut or padded to `length`.
fn listing(cluster: &Cluster, id: CoordinatorId, length: usize) -> Membership {
    let mut membership = cluster.membership(id);
    membership.coordinators.resize(length, "127.0.0.1:0".into());
    membership
}

async fn refusal(ledger: Ledger) -> String {
    soon("the refusal", ledger.stopped()).await.to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blank_disk_with_too_few_or_too_many_peers_waits_and_loses_nothing() {
    for (size, listed) in [(5, 3), (3, 5)] {
        let cluster = Cluster::new(size).await;
        cluster.save(0..10).await;
        cluster.stop(2).await;
        cluster.empty_disk(2);

        cluster.start_with(2, cluster.data(2), &listing(&cluster, 2, listed));

        let settled =
            |phase: &LedgerPhase| phase.has_rejoined() || matches!(phase, LedgerPhase::Disagreeing { .. });
        let phase = cluster.until(2, settled).await.to_string();
        assert!(
            phase.contains(&format!("with {size} coordinators")) && phase.contains("list every"),
            "{phase}"
        );
        cluster.stop(2).await;
        cluster.start(2);
        cluster.assert_saved(2, 10).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_lists_one_coordinator_starts_no_history_on_any_disk() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    cluster.stop(1).await;
    let (data, alone) = (cluster.data(1), listing(&cluster, 1, 1));
    let start_alone = || cluster.start_with(1, data.clone(), &alone);

    let sound = refusal(start_alone()).await;
    assert!(sound.contains("with 3 coordinators") && sound.contains("list every coordinator"), "{sound}");

    cluster.empty_disk(1);
    Ledger::init(&data, &identity("test", 3)).unwrap();
    let founding = refusal(start_alone()).await;
    assert!(founding.contains("with 3 coordinators"), "{founding}");

    cluster.empty_disk(1);
    fs::create_dir(&data).unwrap();
    fs::write(data.join("founder"), "test").unwrap();
    let founding_in_format_1 = refusal(start_alone()).await;
    assert!(founding_in_format_1.contains("add that number"), "{founding_in_format_1}");

    cluster.empty_disk(1);
    start_alone();
    let blank = cluster.until(1, |phase| phase.has_rejoined() || *phase == LedgerPhase::NoHistory).await;
    assert_eq!(blank, LedgerPhase::NoHistory);

    cluster.stop(1).await;
    cluster.start(1);
    cluster.assert_saved(1, 10).await;
}

#[test]
fn a_partly_copied_history_opens_only_in_its_own_cluster() {
    let data = tempfile::tempdir().unwrap();
    let open =
        |id, size| Store::open(data.path(), &identity(id, size), Default::default(), Default::default());
    // A disk that has copied nothing yet belongs to nobody.
    drop(open("other", 3).unwrap());
    open("test", 5).unwrap().log.append(&[founding_entry(5)]).unwrap();

    for (id, size) in [("other", 5), ("test", 3), ("test", 1)] {
        let refusal = open(id, size).err().unwrap().to_string();
        assert!(refusal.contains("belongs to cluster test with 5 coordinators"), "{refusal}");
    }
    assert!(open("test", 5).is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founding_disk_of_format_1_joins_its_peers() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    cluster.stop(3).await;
    cluster.empty_disk(3);
    fs::create_dir(cluster.data(3)).unwrap();
    fs::write(cluster.data(3).join("founder"), "test").unwrap();
    cluster.start(3);
    cluster.assert_saved(3, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_coordinators_that_swap_disks_lose_nothing() {
    let cluster = Cluster::new(3).await;
    let [leader, lagging, other] = cluster.roles().await;
    cluster.cut_off(&[lagging]);
    cluster.save(0..10).await;
    for id in cluster.ids() {
        cluster.stop(id).await;
    }
    cluster.cut_off(&[]);

    cluster.start_on(leader, cluster.data(lagging));
    cluster.start_on(lagging, cluster.data(leader));
    cluster.start(other);

    for id in cluster.ids() {
        cluster.assert_saved(id, 10).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_address_does_not_bring_a_replaced_process_back_into_a_majority() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    let mut socket =
        Endpoint::new(&cluster.membership(2)).unwrap().listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut old_file = cluster.membership(3);
    old_file.coordinators[1] = socket.address().to_string();
    let replaced = tokio::spawn(async move {
        loop {
            tokio::spawn(answer_as_a_replaced_process(socket.accept().await.connection, Arc::default()));
        }
    });
    cluster.stop(3).await;

    cluster.start_with(3, cluster.data(3), &old_file);

    let settled =
        |phase: &LedgerPhase| phase.has_rejoined() || matches!(phase, LedgerPhase::TwoProcesses { .. });
    assert_eq!(cluster.until(3, settled).await, LedgerPhase::TwoProcesses { of: 2, peer: 1 });
    replaced.abort();
    cluster.stop(3).await;
    cluster.start(3);
    cluster.assert_saved(3, 10).await;
}

/// It had rejoined before it was paused and replaced, and nobody has told it so.
async fn answer_as_a_replaced_process(
    mut connection: Connection,
    first: Arc<OnceLock<PeerRequest>>,
) -> Result<(), WireError> {
    loop {
        let request = connection.recv::<Stamped<PeerRequest>>().await?.message;
        let message = match request {
            PeerRequest::Survey => PeerReply::Surveyed(DiskSurvey::default(), Default::default(), Vec::new()),
            _ => PeerReply::Identified { is_new: false },
        };
        first.get_or_init(|| request);
        connection.send(&Stamped { boot: 1, message, slack: Duration::ZERO }).await?;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn founding_disks_of_format_1_do_not_trust_their_files_for_the_clusters_size() {
    let cluster = Cluster::new(3).await;
    for id in cluster.ids() {
        cluster.stop(id).await;
        cluster.empty_disk(id);
        fs::create_dir(cluster.data(id)).unwrap();
        fs::write(cluster.data(id).join("founder"), "test").unwrap();
    }
    cluster.ids().for_each(|id| drop(cluster.start(id)));
    let phase = cluster.until(1, |phase| phase.has_rejoined() || *phase == LedgerPhase::NoHistory).await;
    assert_eq!(phase, LedgerPhase::NoHistory);

    for id in cluster.ids() {
        cluster.stop(id).await;
        fs::write(cluster.data(id).join("founder"), "test\n3").unwrap();
        cluster.start(id);
    }
    cluster.leader().await;
}

/// Moves coordinator 2's address to a process that has rejoined, while coordinator 3 runs. Returns that process's
/// endpoint, and the first request that it gets.
async fn lead_3_to_another_process(cluster: &Cluster) -> (Endpoint, Arc<OnceLock<PeerRequest>>) {
    let other = Endpoint::new(&cluster.membership(2)).unwrap();
    let mut socket = other.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut old_file = cluster.membership(3);
    old_file.coordinators[1] = socket.address().to_string();
    cluster.edit_file(3, &old_file);
    let first_request = Arc::new(OnceLock::new());
    let first = first_request.clone();
    tokio::spawn(async move {
        loop {
            tokio::spawn(answer_as_a_replaced_process(socket.accept().await.connection, first.clone()));
        }
    });
    (other, first_request)
}

/// What coordinator 3 says to a roll call from that process.
async fn call_3(from: &Endpoint) -> Result<PeerReply, WireError> {
    let mut connection = from.connect(3, Service::Peer).await?;
    connection.send(&Stamped { boot: 1, message: PeerRequest::RollCall, slack: Duration::ZERO }).await?;
    Ok(connection.recv::<Stamped<PeerReply>>().await?.message)
}

/// Calls until coordinator 3 neither hangs up nor says that its store is closed.
async fn first_answer_of_3(from: &Endpoint) -> PeerReply {
    let calls = async {
        loop {
            match call_3(from).await {
                Err(_) | Ok(PeerReply::Unavailable) => tokio::task::yield_now().await,
                Ok(answer) => return answer,
            }
        }
    };
    soon("an answer", calls).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_coordinator_that_is_led_to_a_replaced_process_stalls_and_never_goes_back_to_it() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    cluster.until(3, LedgerPhase::has_rejoined).await;
    let (replaced, first_request) = lead_3_to_another_process(&cluster).await;

    cluster.cut_links(&[(1, 3)]);

    // It may meet that process by a call of its own first. If not, this call makes it ask who is there, and gets no answer.
    let is_refused = call_3(&replaced).await.is_err();
    let has_called_by_itself = first_request.get().is_some_and(|it| !matches!(it, PeerRequest::Identify));
    assert!(is_refused || has_called_by_itself, "it answered a stranger while it still voted");
    // Either way it must have stopped voting before it answers.
    assert!(matches!(first_answer_of_3(&replaced).await, PeerReply::Present(_)));
    assert!(!cluster.ledger(3).status().phase.has_rejoined(), "it answered a process that it never checked");

    cluster.until(3, |phase| matches!(phase, LedgerPhase::Surveying { .. })).await;
    cluster.cut_links(&[]);
    cluster.until(3, |phase| matches!(phase, LedgerPhase::TwoProcesses { of: 2, .. })).await;
    // The stop comes first, so that the next process to be trusted is a new one, and marks the other as replaced.
    cluster.stop(2).await;
    cluster.edit_file(3, &cluster.membership(3));
    cluster.start(2);
    cluster.assert_saved(3, 10).await;
    let (replaced, _) = lead_3_to_another_process(&cluster).await;
    assert!(matches!(call_3(&replaced).await, Ok(PeerReply::Fenced)));

    // Nor does it after a restart, though its peers are out of reach. Nothing announces that it has stored this.
    let is_stored = || cluster.ledger(3).store().log.view().unwrap().replaced().unwrap().contains(&(2, 1));
    soon("the record", async {
        while !is_stored() {
            tokio::task::yield_now().await
        }
    })
    .await;
    cluster.stop(3).await;
    cluster.cut_off(&[3]);
    cluster.start(3);
    cluster.until(3, |phase| matches!(phase, LedgerPhase::Surveying { .. })).await;
    cluster.cut_links(&[(1, 3)]);
    let (replaced, _) = lead_3_to_another_process(&cluster).await;
    assert!(matches!(first_answer_of_3(&replaced).await, PeerReply::Fenced));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_waits_for_its_peers_to_read_its_address() {
    let cluster = Cluster::new(3).await;
    let config =
        LedgerConfig { cluster: "test".into(), id: 3, data: cluster.backup(3), settings: Default::default() };

    // Its address still leads to the old process.
    let replacement = Ledger::start(config, crate::wire::Endpoint::new(&cluster.membership(3)).unwrap());

    let began = std::time::Instant::now();
    let stopped = super::cluster::soon("the refusal", replacement.stopped()).await;
    assert!(matches!(stopped, StopReason::Fenced { .. }), "{stopped}");
    assert!(began.elapsed().as_secs() >= 2, "a file is read only once a second");
}
