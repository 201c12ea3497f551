//! Configuration files that were edited, swapped or restored from an old copy.

use std::fs;
use std::sync::Arc;

use tokio::task::JoinSet;

use super::ballots::{serve, stamp};
use super::cluster::{Cluster, identity, soon};
use crate::config::Membership;
use crate::ledger::peers::{PeerReply, PeerRequest, Stamped};
use crate::ledger::raft_types::founding_entry;
use crate::ledger::ranks::Rank;
use crate::ledger::store::Store;
use crate::ledger::*;
use crate::wire::{CoordinatorId, Endpoint, Service};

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

/// A process of coordinator 2 that had rejoined before it was paused and replaced. Nobody has told it so.
struct Replaced {
    rank: Rank,
    endpoint: Endpoint,
    /// A file of coordinator 3 that leads to it.
    old_file: Membership,
    _listener: JoinSet<()>,
}

impl Replaced {
    async fn new(cluster: &Cluster) -> Replaced {
        let rank = cluster.ledger(2).peers().rank_of(2);
        cluster.stop(2).await;
        cluster.start(2);
        cluster.until(2, LedgerPhase::has_rejoined).await;
        let (endpoint, mut old_file) =
            (Endpoint::new(&cluster.membership(2)).unwrap(), cluster.membership(3));
        let mut socket = endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap();
        old_file.coordinators[1] = socket.address().to_string();
        let listen = async move {
            loop {
                tokio::spawn(serve(
                    socket.accept().await.connection,
                    2,
                    rank,
                    Arc::new(|_| PeerReply::Unavailable),
                ));
            }
        };
        Replaced { rank, endpoint, old_file, _listener: JoinSet::from_iter([listen]) }
    }

    /// Whether coordinator 3 refuses it, and says that it has a successor.
    async fn is_refused(&self) -> bool {
        let mut connection = self.endpoint.connect(3, Service::Peer).await.unwrap();
        connection.send(&stamp(2, self.rank, PeerRequest::RollCall)).await.unwrap();
        let reply = connection.recv::<Stamped<PeerReply>>().await.unwrap();
        matches!(reply.message, PeerReply::Refused) && reply.credentials.known.of(2) > self.rank
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_address_does_not_bring_a_replaced_process_back_into_a_majority() {
    let cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    let replaced = Replaced::new(&cluster).await;
    cluster.stop(3).await;
    cluster.empty_disk(3);

    cluster.start_with(3, cluster.data(3), &replaced.old_file);

    let waiting = LedgerPhase::Surveying { waiting_for: vec![2] };
    assert_eq!(cluster.until(3, |phase| phase.has_rejoined() || *phase == waiting).await, waiting);
    assert!(replaced.is_refused().await);
    cluster.edit_file(3, &cluster.membership(3));
    cluster.assert_saved(3, 10).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_is_led_to_a_replaced_process_never_goes_back_to_it() {
    let cluster = Cluster::new(3).await;
    let replaced = Replaced::new(&cluster).await;

    cluster.edit_file(3, &replaced.old_file);
    cluster.cut_links(&[(1, 3)]);

    assert!(replaced.is_refused().await);
    // Nor does it after a restart, though its peers are out of reach.
    cluster.stop(3).await;
    cluster.stop(2).await;
    cluster.start_with(3, cluster.data(3), &replaced.old_file);
    cluster.until(3, |phase| matches!(phase, LedgerPhase::Surveying { .. })).await;
    assert!(replaced.is_refused().await);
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
