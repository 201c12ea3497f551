//! A ballot names a coordinator and not a process. Coordinator 3 is real here, and the test plays its peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::cluster::{Cluster, soon};
use crate::config::Membership;
use crate::ledger::LedgerPhase;
use crate::ledger::peers::{PeerReply, PeerRequest, Stamped};
use crate::ledger::raft_types::{Ballot, LogId, Vote, VoteRequest, VoteResponse};
use crate::ledger::survey::{Boots, DiskSurvey};
use crate::wire::{Connection, CoordinatorId, Endpoint, Service, WireError};

type Answer = Arc<dyn Fn(PeerRequest) -> PeerReply + Send + Sync>;
/// The boot that answers a request to a coordinator, and its reply.
type Script = Arc<dyn Fn(CoordinatorId, PeerRequest) -> (u64, PeerReply) + Send + Sync>;

/// Far beyond any term that the real coordinators reached.
const TERM: u64 = 1000;

/// Processes that play coordinators 1 and 2, and that have rejoined long ago.
struct PlayedPeers {
    boot: u64,
    /// Coordinator 3's file, which leads to them.
    file: Membership,
    _listeners: JoinSet<()>,
}

impl PlayedPeers {
    fn new(cluster: &Cluster, boot: u64, answer: Answer) -> PlayedPeers {
        let script = move |_, request| match request {
            PeerRequest::Identify => (boot, PeerReply::Identified { is_new: false }),
            PeerRequest::Survey => (boot, surveyed(Boots::new())),
            request => (boot, answer(request)),
        };
        PlayedPeers::following(cluster, boot, Arc::new(script))
    }

    fn following(cluster: &Cluster, boot: u64, script: Script) -> PlayedPeers {
        let (mut file, mut listeners) = (cluster.membership(3), JoinSet::new());
        for (id, address) in (1..=2).zip(&mut file.coordinators) {
            let endpoint = Endpoint::new(&cluster.membership(id)).unwrap();
            let (mut socket, script) =
                (endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap(), script.clone());
            *address = socket.address().to_string();
            listeners.spawn(async move {
                loop {
                    tokio::spawn(serve(socket.accept().await.connection, id, script.clone()));
                }
            });
        }
        PlayedPeers { boot, file, _listeners: listeners }
    }

    /// Whether coordinator 3 gives this process of coordinator 2 its vote in `term`.
    async fn wins(&self, cluster: &Cluster, term: u64) -> bool {
        let last = LogId::new(Ballot { term: TERM - 1, node_id: 2 }, 1000);
        let message = PeerRequest::Vote(VoteRequest::new(Vote::new(term, 2), Some(last)));
        let mut connection =
            Endpoint::new(&cluster.membership(2)).unwrap().connect(3, Service::Peer).await.unwrap();
        connection.send(&Stamped { boot: self.boot, message, slack: Duration::ZERO }).await.unwrap();
        let reply: Stamped<PeerReply> = connection.recv().await.unwrap();
        matches!(reply.message, PeerReply::Voted(response) if response.vote_granted)
    }
}

fn surveyed(trusted: Boots) -> PeerReply {
    PeerReply::Surveyed(DiskSurvey::default(), trusted, Vec::new())
}

async fn serve(mut connection: Connection, id: CoordinatorId, script: Script) -> Result<(), WireError> {
    loop {
        let (boot, message) = script(id, connection.recv::<Stamped<PeerRequest>>().await?.message);
        connection.send(&Stamped { boot, message, slack: Duration::ZERO }).await?;
    }
}

async fn stopped_cluster() -> Cluster {
    let cluster = Cluster::new(3).await;
    for id in cluster.ids() {
        cluster.stop(id).await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn one_ballot_elects_one_process_whatever_the_files_say() {
    let cluster = stopped_cluster().await;
    let [first, second] =
        [1, 2].map(|boot| PlayedPeers::new(&cluster, boot, Arc::new(|_| PeerReply::Unavailable)));
    cluster.start_with(3, cluster.data(3), &first.file);
    cluster.until(3, LedgerPhase::has_rejoined).await;
    // It may still hold the lease of its last leader.
    soon("the first vote", async { while !first.wins(&cluster, TERM).await {} }).await;
    cluster.stop(3).await;

    cluster.start_with(3, cluster.data(3), &second.file);
    cluster.until(3, LedgerPhase::has_rejoined).await;

    assert!(!second.wins(&cluster, TERM).await);
    assert!(second.wins(&cluster, TERM + 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_leader_does_not_take_over_the_term_that_its_replacement_won() {
    let cluster = stopped_cluster().await;
    let (tell, mut heard) = mpsc::unbounded_channel();
    let answer = move |request| {
        let reply = match &request {
            PeerRequest::PreVote(asked) | PeerRequest::Vote(asked) => {
                PeerReply::Voted(VoteResponse::new(asked.vote, None, true))
            }
            PeerRequest::Append(..) => PeerReply::HigherVote(Vote::new_committed(TERM, 3)),
            _ => PeerReply::Unavailable,
        };
        let _the_test_may_be_over = tell.send(request);
        reply
    };
    let peers = PlayedPeers::new(&cluster, 1, Arc::new(answer));

    cluster.start_with(3, cluster.data(3), &peers.file);

    let (mut campaigns, mut terms_led) = (BTreeSet::new(), BTreeSet::new());
    while terms_led.len() < 2 {
        match soon("a request", heard.recv()).await.unwrap() {
            PeerRequest::Vote(asked) => drop(campaigns.insert(asked.vote.leader_id.term)),
            PeerRequest::Append(append, _) => drop(terms_led.insert(append.vote.leader_id.term)),
            _ => {}
        }
    }
    assert!(terms_led.is_subset(&campaigns), "it led in {terms_led:?}, and campaigned in {campaigns:?}");
}

/// Coordinators 1 and 3 rejoin together, and swap the processes that they trust as coordinator 2. Each then agrees with
/// what the other has said.
#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_turns_to_another_process_while_it_rejoins_asks_its_peers_again() {
    const OF_1: u64 = 10;
    const OLD: u64 = 20;
    const NEW: u64 = 21;
    let cluster = stopped_cluster().await;
    let surveys = [0, 0].map(AtomicU32::new);
    let script = move |id, request| {
        let is_survey = matches!(request, PeerRequest::Survey);
        let round =
            surveys[id as usize - 1].fetch_add(is_survey.into(), Ordering::SeqCst) + u32::from(is_survey);
        let (boot, trusted) = match id {
            1 => (OF_1, Boots::from([(2, if round <= 2 { NEW } else { OLD })])),
            _ => (if round < 2 { OLD } else { NEW }, Boots::new()),
        };
        (boot, if is_survey { surveyed(trusted) } else { PeerReply::Identified { is_new: false } })
    };
    let peers = PlayedPeers::following(&cluster, NEW, Arc::new(script));

    cluster.start_with(3, cluster.data(3), &peers.file);

    let settled =
        |phase: &LedgerPhase| phase.has_rejoined() || matches!(phase, LedgerPhase::TwoProcesses { .. });
    assert_eq!(cluster.until(3, settled).await, LedgerPhase::TwoProcesses { of: 2, peer: 1 });
}
