//! Whose messages count: the rules of [`ranks`](crate::ledger::ranks), carried out on a real disk and network.
//!
//! A message from a lower rank than the known one is refused, so a replaced process can never vote or lead beside its
//! successor, whatever the files say. A higher rank is believed only if it answers at its coordinator's address, so a
//! process that was started by mistake displaces nobody. Ranks are then passed on unchecked, so a process takes one only after
//! the peers that it needs have reached it at its address.

use std::cmp::Ordering;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::{RwLock, SetOnce, watch};
use tokio::time::sleep;

use super::{PeerError, PeerReply, PeerRequest, Peers, Stamped, within};
use crate::ledger::ranks::{Credentials, Known, Place, Rank, Ranks, Remembered, are_strangers};
use crate::ledger::record::Position;
use crate::ledger::status::LedgerPhase;
use crate::ledger::store::Store;
use crate::ledger::store_error::StoreError;
use crate::wire::{CoordinatorId, Disagreement, WireError};

/// Every process reads its file once a second.
const ADDRESS_WAIT: Duration = Duration::from_secs(5);
const ADDRESS_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Fencing {
    ranks: watch::Sender<Ranks>,
    /// What is on the disk. No request of a lower rank is still changing it.
    stored: watch::Sender<Remembered>,
    /// Whether it has read the ranks on its disk.
    has_recalled: AtomicBool,
    standing: watch::Sender<Standing>,
    has_ever_rejoined: AtomicBool,
    /// A peer that has said that this process has been replaced, and has not been outvoted since.
    fenced_by: watch::Sender<Option<CoordinatorId>>,
    left_behind: SetOnce<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Rejoining,
    Settled,
    InDoubt,
}

/// Where one peer's file leads, at the caller's address.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AddressCheck {
    /// Whether it leads to the caller.
    pub is_reached: bool,
    /// Whether the peer has rejoined. Until then it may be the one with the wrong address.
    pub runs: bool,
    /// The highest rank that it knows of the caller's coordinator.
    pub highest: Rank,
}

/// The answers to [`PeerRequest::CheckAddress`].
#[derive(Default)]
struct AddressPoll {
    checks: Vec<(CoordinatorId, AddressCheck)>,
    disagreeing: Option<(CoordinatorId, Disagreement)>,
}

impl AddressPoll {
    fn reaching(&self) -> impl Iterator<Item = CoordinatorId> {
        self.checks.iter().filter(|(_, check)| check.is_reached).map(|&(id, _)| id)
    }

    /// Whether the answers that pass `test` come from enough of this many `peers` to rejoin from.
    fn has_enough(&self, peers: usize, test: fn(&AddressCheck) -> bool) -> bool {
        let passed = || self.checks.iter().filter(|(_, check)| test(check));
        passed().count() == peers || passed().filter(|(_, check)| check.runs).count() > peers / 2
    }
}

/// What becomes of a message.
pub enum Admission {
    Granted,
    /// A later incarnation of its sender or its receiver is known, or the two are strangers.
    Outranked,
    /// Another process answers at its sender's address.
    Elsewhere,
}

impl Fencing {
    pub fn new(own_id: CoordinatorId, place: Place) -> Fencing {
        let rank = Rank { number: 0, process: fastrand::u64(..), place };
        Fencing {
            ranks: watch::Sender::new(Ranks::new(own_id, rank)),
            stored: watch::Sender::default(),
            has_recalled: AtomicBool::new(false),
            left_behind: SetOnce::new(),
            standing: watch::Sender::new(Standing::Rejoining),
            has_ever_rejoined: AtomicBool::new(false),
            fenced_by: watch::Sender::new(None),
        }
    }
}

fn clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Peers {
    pub fn known(&self) -> Known {
        self.fencing.ranks.borrow().known().clone()
    }

    pub fn credentials(&self) -> Credentials {
        self.fencing.ranks.borrow().credentials()
    }

    /// The highest rank that is known of a peer, or this process's own.
    pub fn rank_of(&self, id: CoordinatorId) -> Rank {
        self.fencing.ranks.borrow().known().of(id)
    }

    pub fn is_outranked(&self) -> bool {
        self.fencing.ranks.borrow().is_outranked()
    }

    /// Judges a message from `id` that says `theirs`, and takes that in if its sender counts.
    pub async fn admit(&self, id: CoordinatorId, theirs: &Credentials) -> Result<Admission, PeerError> {
        let (peer, rank) = (self.peer(id)?, theirs.known.of(id));
        if rank > self.rank_of(id) {
            let _identifying = peer.identifying.lock().await;
            if rank > self.rank_of(id) && !self.leads_to(id, rank).await? {
                return Ok(Admission::Elsewhere);
            }
            return Ok(self.learn(id, theirs));
        }
        Ok(self.learn(id, theirs))
    }

    /// Like [`admit`](Self::admit), but a rank that others have passed on is checked too. Whoever is surveyed helps it to rejoin.
    pub async fn admit_survey(
        &self,
        id: CoordinatorId,
        theirs: &Credentials,
    ) -> Result<Admission, PeerError> {
        let rank = theirs.known.of(id);
        let is_hearsay = rank == self.rank_of(id) && *self.peer(id)?.reached.lock().unwrap() != rank;
        if is_hearsay && !self.leads_to(id, rank).await? {
            return Ok(Admission::Elsewhere);
        }
        self.admit(id, theirs).await
    }

    fn learn(&self, id: CoordinatorId, theirs: &Credentials) -> Admission {
        let (mut counts, mut is_a_stranger) = (false, false);
        self.fencing.ranks.send_if_modified(|ranks| {
            let is_latest = theirs.known.of(id) >= ranks.known().of(id);
            is_a_stranger = is_latest && are_strangers((self.own_id, &ranks.credentials()), (id, theirs));
            counts = is_latest && !is_a_stranger;
            let has_news = counts && !ranks.known().covers(&theirs.known);
            if has_news {
                ranks.learn(&theirs.known);
            }
            has_news
        });
        if is_a_stranger && self.doubt() {
            tracing::warn!("coordinator {id} runs as a process that this one has never met; rejoining");
        }
        if self.is_outranked() {
            self.doubt();
            return Admission::Outranked;
        }
        if counts { Admission::Granted } else { Admission::Outranked }
    }

    /// Whether `id`'s address leads to the process of `rank`. It fails if that has taken another rank since.
    async fn leads_to(&self, id: CoordinatorId, rank: Rank) -> Result<bool, PeerError> {
        let peer = self.peer(id)?;
        let identify = async {
            let mut connection = self.connect(id).await?;
            connection.send(&self.stamp(PeerRequest::Identify)).await?;
            let there = connection.recv::<Stamped<PeerReply>>().await?.credentials.known.of(id);
            *peer.idle.lock().unwrap() = vec![connection];
            *peer.reached.lock().unwrap() = there;
            match there.cmp(&rank) {
                Ordering::Equal => Ok(true),
                _ if there.process != rank.process => Ok(false),
                _ => Err(WireError::Closed),
            }
        };
        within(peer.connect_limit(), identify).await
    }

    /// The reply to a caller to which its address does not lead. Until it has rejoined, this process may be the one with the
    /// wrong address, so it tells nobody to exit.
    pub fn refusal_of_a_stray(&self) -> PeerReply {
        match *self.fencing.standing.borrow() {
            Standing::Settled => PeerReply::Fenced,
            _ => PeerReply::Refused,
        }
    }

    /// The reply to [`PeerRequest::CheckAddress`].
    pub async fn check_address(&self, id: CoordinatorId, rank: Rank) -> Result<PeerReply, PeerError> {
        if !self.fencing.has_recalled.load(SeqCst) {
            return Ok(PeerReply::Unavailable);
        }
        let is_reached = self.leads_to(id, rank).await?;
        let runs = *self.fencing.standing.borrow() == Standing::Settled;
        Ok(PeerReply::AddressChecked(AddressCheck { is_reached, runs, highest: self.rank_of(id) }))
    }

    /// Whether this process goes on with another than that of `rank`.
    pub async fn has_replaced(&self, id: CoordinatorId, rank: Rank) -> Result<bool, PeerError> {
        Ok(!self.is_outranked() && (self.rank_of(id) > rank || !self.leads_to(id, rank).await?))
    }

    /// Whether any peer that goes on without this process has the write at `position`.
    pub async fn does_any_include(&self, position: Position) -> bool {
        let replies = join_all(self.ids().map(|id| self.call(id, PeerRequest::Includes(position)))).await;
        replies.iter().any(|reply| matches!(reply, Ok(PeerReply::Included(true))))
    }

    /// Takes in a peer's word that this process has been replaced. It may instead be a replacement whose address that peer
    /// has yet to read.
    pub(super) fn note_fence(&self, by: CoordinatorId) {
        if self.fencing.has_ever_rejoined.load(SeqCst) || self.started_at.elapsed() >= ADDRESS_WAIT {
            self.fencing.fenced_by.send_replace(Some(by));
        }
    }

    /// Completes once this process must exit, with the peer that says so unless its disk has been left behind.
    pub async fn fenced(&self) -> Option<CoordinatorId> {
        tokio::select! {
            biased;
            () = self.fencing.left_behind.wait() => None,
            by = self.outvoted() => Some(by),
        }
    }

    /// Completes with a peer that says that this process has been replaced, once as many peers reach another as reach this one.
    /// Its file may be the only one that still leads to a predecessor.
    async fn outvoted(&self) -> CoordinatorId {
        let mut fenced_by = self.fencing.fenced_by.subscribe();
        loop {
            let said = *fenced_by.wait_for(Option::is_some).await.expect("`self` holds the sender");
            let by = said.expect("that was waited for");
            let (rank, poll) = (self.rank_of(self.own_id), self.poll_address().await);
            // A peer that finds a later rank of this process at its address gives no answer.
            if self.rank_of(self.own_id) != rank {
                continue;
            }
            let reaching = poll.reaching().count();
            if poll.checks.len() - reaching >= reaching.max(1) {
                return by;
            }
            tracing::warn!("coordinator {by} reaches another process in this one's place; check its file");
            self.fencing.fenced_by.send_replace(None);
            sleep(ADDRESS_INTERVAL).await;
        }
    }

    /// Returns once every peer has answered or failed, or enough reach this process.
    async fn poll_address(&self) -> AddressPoll {
        let ask = async |id| (id, self.call(id, PeerRequest::CheckAddress).await);
        let (mut replies, mut poll) =
            (FuturesUnordered::from_iter(self.ids().map(ask)), AddressPoll::default());
        while !poll.has_enough(self.peers.len(), |check| check.is_reached)
            && let Some((id, reply)) = replies.next().await
        {
            match reply {
                Ok(PeerReply::AddressChecked(check)) => poll.checks.push((id, check)),
                Err(PeerError::Wire(WireError::Disagreement(how))) => poll.disagreeing = Some((id, how)),
                _ => {}
            }
        }
        poll
    }

    /// Takes in what a store that has just been opened knows. A disk without entries may have been another cluster's.
    pub fn recall(&self, store: &Store) -> Result<(), StoreError> {
        let log = store.log.view()?;
        let stored = if log.head.last.is_some() { log.ranks()? } else { Remembered::default() };
        self.fencing.ranks.send_modify(|ranks| ranks.remember(&stored));
        self.fencing.has_recalled.store(true, SeqCst);
        Ok(())
    }

    /// Takes a new rank, and returns once that is stored. This process may have been replaced, and would then displace its
    /// successor. So it first waits until enough peers reach it at its address, and never returns if they show that its disk has
    /// been left behind, unless the operator has chosen to `accept_loss`.
    pub async fn renew_rank(&self, accept_loss: bool, set_phase: &(dyn Fn(LedgerPhase) + Sync)) {
        loop {
            let poll = self.poll_address().await;
            if poll.has_enough(self.peers.len(), |_| true) {
                let highest = poll.checks.iter().map(|(_, check)| check.highest).max().unwrap_or_default();
                self.fencing.ranks.send_modify(|ranks| ranks.learn(&Known([(self.own_id, highest)].into())));
                if self.fencing.ranks.borrow().is_left_behind() && !accept_loss {
                    let _it_may_be_set = self.fencing.left_behind.set(());
                    return std::future::pending().await;
                }
            }
            if poll.has_enough(self.peers.len(), |check| check.is_reached) {
                break;
            }
            let waiting_for = self.ids().filter(|&id| poll.reaching().all(|it| it != id)).collect();
            set_phase(match poll.disagreeing {
                Some((peer, disagreement)) => LedgerPhase::Disagreeing { peer, disagreement },
                None => LedgerPhase::Surveying { waiting_for },
            });
            sleep(ADDRESS_INTERVAL).await;
        }
        for peer in self.peers.values() {
            *peer.surveyed.lock().unwrap() = None;
            // A survey must reach whoever is at the address now.
            peer.idle.lock().unwrap().clear();
        }
        self.fencing.ranks.send_modify(|ranks| ranks.renew(clock()));
        self.until_ranks_are_stored().await;
    }

    /// Stores the ranks whenever one has risen, once the requests of the earlier incarnation have ended. One from a dead process
    /// must not take effect after its successor has surveyed this disk.
    pub async fn store_ranks(&self, store: &Arc<Store>) -> Result<Infallible, StoreError> {
        let mut ranks = self.fencing.ranks.subscribe();
        loop {
            let has_changed = |now: &Ranks| *self.fencing.stored.borrow() != now.to_remember();
            let changed = ranks.wait_for(has_changed).await.expect("`self` holds the sender").to_remember();
            for (&id, peer) in &self.peers {
                if changed.known.of(id) > self.fencing.stored.borrow().known.of(id) {
                    drop(peer.serving.write().await);
                }
            }
            let stored = store.run(move |store| store.log.save_ranks(&changed).map(|()| changed)).await?;
            self.fencing.stored.send_replace(stored);
        }
    }

    /// Returns once [`store_ranks`](Self::store_ranks) has dealt with all that is known now.
    pub async fn until_ranks_are_stored(&self) {
        let (now, mut stored) = (self.fencing.ranks.borrow().to_remember(), self.fencing.stored.subscribe());
        let _met = stored.wait_for(|stored| stored.known.covers(&now.known)).await.map(drop);
    }

    /// The lock that `id`'s requests hold for reading while they may change the disk.
    pub fn serving(&self, id: CoordinatorId) -> Result<&RwLock<()>, PeerError> {
        Ok(&self.peer(id)?.serving)
    }

    /// Notes that this process has rejoined, and has `met` these ranks. Returns false if it has been outranked, and so must not.
    pub fn settle(&self, met: Known) -> bool {
        self.fencing.ranks.send_modify(|ranks| ranks.settle(met));
        self.fencing.standing.send_replace(Standing::Settled);
        if self.is_outranked() {
            self.unsettle();
            return false;
        }
        self.fencing.has_ever_rejoined.store(true, SeqCst);
        true
    }

    /// Undoes [`settle`](Self::settle), once Raft has stopped.
    pub fn unsettle(&self) {
        self.fencing.ranks.send_modify(Ranks::unsettle);
        self.fencing.standing.send_replace(Standing::Rejoining);
    }

    /// Makes this coordinator rejoin again, because of something that the rejoin rule has not checked. Returns whether that is new.
    pub fn doubt(&self) -> bool {
        self.fencing.standing.send_if_modified(|now| {
            let is_settled = *now == Standing::Settled;
            *now = if is_settled { Standing::InDoubt } else { *now };
            is_settled
        })
    }

    /// Completes after [`doubt`](Self::doubt).
    pub async fn doubted(&self) {
        let mut standing = self.fencing.standing.subscribe();
        let _met = standing.wait_for(|now| *now == Standing::InDoubt).await.map(drop);
    }
}
