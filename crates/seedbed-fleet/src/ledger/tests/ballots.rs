//! A ballot names a coordinator and not a process. Coordinator 3 is real here, and the test plays its peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::cluster::{Cluster, soon};
use crate::config::Membership;
use crate::ledger::LedgerPhase;
use crate::ledger::peers::{AddressCheck, PeerReply, PeerRequest, Stamped};
use crate::ledger::raft_types::{Ballot, LogId, Vote, VoteRequest, VoteResponse};
use crate::ledger::ranks::{Credentials, Known, Rank};
use crate::ledger::survey::DiskSurvey;
use crate::wire::{Connection, CoordinatorId, Endpoint, Service, WireError};

type Answer = Arc<dyn Fn(PeerRequest) -> PeerReply + Send + Sync>;

/// Far beyond any term that the real coordinators reached.
const TERM: u64 = 1000;

/// Processes that play coordinators 1 and 2, and that have rejoined long ago.
struct PlayedPeers {
    rank: Rank,
    /// Coordinator 3's file, which leads to them.
    file: Membership,
    _listeners: JoinSet<()>,
}

impl PlayedPeers {
    fn new(cluster: &Cluster, process: u64, answer: Answer) -> PlayedPeers {
        let rank = Rank { number: u64::MAX / 2, process, ..Rank::default() };
        let (mut file, mut listeners) = (cluster.membership(3), JoinSet::new());
        for (id, address) in (1..=2).zip(&mut file.coordinators) {
            let endpoint = Endpoint::new(&cluster.membership(id)).unwrap();
            let (mut socket, answer) =
                (endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap(), answer.clone());
            *address = socket.address().to_string();
            listeners.spawn(async move {
                loop {
                    tokio::spawn(serve(socket.accept().await.connection, id, rank, answer.clone()));
                }
            });
        }
        PlayedPeers { rank, file, _listeners: listeners }
    }

    /// Whether coordinator 3 gives this process of coordinator 2 its vote in `term`.
    async fn wins(&self, cluster: &Cluster, term: u64) -> bool {
        let last = LogId::new(Ballot { term: TERM - 1, node_id: 2 }, 1000);
        let message = PeerRequest::Vote(VoteRequest::new(Vote::new(term, 2), Some(last)));
        let mut connection =
            Endpoint::new(&cluster.membership(2)).unwrap().connect(3, Service::Peer).await.unwrap();
        connection.send(&stamp(2, self.rank, message)).await.unwrap();
        let reply: Stamped<PeerReply> = connection.recv().await.unwrap();
        matches!(reply.message, PeerReply::Voted(response) if response.vote_granted)
    }
}

pub fn stamp<T>(id: CoordinatorId, rank: Rank, message: T) -> Stamped<T> {
    Stamped {
        credentials: Credentials { known: Known([(id, rank)].into()), met: None },
        message,
        slack: Duration::ZERO,
    }
}

/// Plays a process of coordinator `id` that has rejoined.
pub async fn serve(
    mut connection: Connection,
    id: CoordinatorId,
    rank: Rank,
    answer: Answer,
) -> Result<(), WireError> {
    loop {
        let Stamped { credentials, message, .. } = connection.recv::<Stamped<PeerRequest>>().await?;
        let message = match message {
            PeerRequest::Identify => PeerReply::Identified,
            PeerRequest::CheckAddress => PeerReply::AddressChecked(AddressCheck {
                is_reached: true,
                runs: true,
                highest: Rank::default(),
            }),
            PeerRequest::Survey => {
                let mut known = credentials.known;
                known.0.insert(id, rank);
                let credentials = Credentials { known, met: None };
                PeerReply::Surveyed(
                    DiskSurvey { credentials, runs: true, ..DiskSurvey::default() },
                    Vec::new(),
                )
            }
            request => answer(request),
        };
        connection.send(&stamp(id, rank, message)).await?;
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
        [1, 2].map(|process| PlayedPeers::new(&cluster, process, Arc::new(|_| PeerReply::Unavailable)));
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
