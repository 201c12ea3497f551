//! Keeping a disk that has rejoined from being merged with another history, or replaced by one.
//!
//! A disk from a lost history can rejoin while the new one has no write to show. The two may have the same terms and
//! indexes, so Raft would take one's entries for the other's. So a follower compares writes: with a leader's
//! [`Lineage`] before it takes that leader's entries, and with a snapshot before it installs it. If they differ it
//! rejoins again, which finds the fork.

use std::sync::Arc;

use openraft::LogIdOptionExt;

use super::history::Lineage;
use super::machine::view::LedgerView;
use super::raft_types::{AppendRequest, Ballot, LogId, MESSAGE_BYTES, position_of, saved_before};
use super::ranks::Rank;
use super::store::{StateStore, Store};
use super::store_error::StoreError;

/// What a follower knows of the latest leader that has called it.
#[derive(Default)]
pub struct LeaderCheck(tokio::sync::Mutex<Option<KnownLeader>>);

struct KnownLeader {
    name: (Ballot, Rank),
    lineage: Arc<Lineage>,
    /// Whether it has every write of this disk, so that nothing is left to compare.
    has_all: bool,
}

pub enum Finding {
    /// Raft may have the request.
    Sound,
    /// The leader must send its lineage.
    Unknown,
    Forked,
}

impl LeaderCheck {
    /// Judges a request of the incarnation of `rank`, with the `lineage` that came with it.
    pub async fn judge(
        &self,
        store: &Arc<Store>,
        rank: Rank,
        request: &AppendRequest,
        lineage: Option<Lineage>,
    ) -> Result<Finding, StoreError> {
        let (mut latest, name) = (self.0.lock().await, (request.vote.leader_id, rank));
        let lineage = match latest.as_ref().filter(|known| known.name == name) {
            Some(known) if known.has_all => return Ok(Finding::Sound),
            Some(known) => Some(known.lineage.clone()),
            None => lineage.map(Arc::new),
        };
        let Some(lineage) = lineage else { return Ok(Finding::Unknown) };
        let (named, theirs) = (Vec::from_iter(named_entries(request)), lineage.clone());
        let has_all = match store.run(move |store| compare(store, name.0, &theirs, &named)).await? {
            Comparison::Deposed => return Ok(Finding::Sound),
            Comparison::Forked => return Ok(Finding::Forked),
            Comparison::LacksUnsaved => false,
            Comparison::HasAll => true,
        };
        *latest = Some(KnownLeader { name, lineage, has_all });
        Ok(Finding::Sound)
    }
}

/// The entries that a request shows its leader to have.
pub fn named_entries(request: &AppendRequest) -> impl Iterator<Item = LogId> {
    request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id))
}

enum Comparison {
    /// Such a leader may lack anything, and Raft refuses it.
    Deposed,
    HasAll,
    /// It lacks writes that are not known to be saved, and Raft will remove them.
    LacksUnsaved,
    Forked,
}

/// Compares the disk with the leader of `ballot`, which has the writes of `lineage` and the entries `named`.
fn compare(
    store: &Store,
    ballot: Ballot,
    lineage: &Lineage,
    named: &[LogId],
) -> Result<Comparison, StoreError> {
    let generation = store.state();
    // The state is read first, so that the vote is at least that of every write applied.
    let (state, log) = (generation.view(), store.log.view()?);
    if log.head.vote.is_some_and(|vote| vote.leader_id > ballot) {
        return Ok(Comparison::Deposed);
    }
    if !lineage.includes(LedgerView::new(state.rows()).position()?) {
        return Ok(Comparison::Forked);
    }
    let (mut next, mut lacked) = (state.meta()?.last_log_id.next_index(), None);
    while let entries @ [.., last] = &log.entries(next..u64::MAX, MESSAGE_BYTES)?[..] {
        if entries.iter().filter_map(saved_before).any(|saved| !lineage.includes(saved)) {
            return Ok(Comparison::Forked);
        }
        lacked = lacked.or(entries.iter().filter_map(position_of).find(|&write| !lineage.includes(write)));
        next = last.log_id.index + 1;
    }
    let Some(lacked) = lacked else { return Ok(Comparison::HasAll) };
    // Raft would keep that write, if it or a later entry has the same id as one of the leader's.
    for &id in named.iter().filter(|id| id.index >= lacked.index) {
        if log.holds(Some(id))? {
            return Ok(Comparison::Forked);
        }
    }
    Ok(Comparison::LacksUnsaved)
}

/// Whether each of two states has applied a write that the other lacks.
pub fn have_forked(one: &StateStore, other: &StateStore) -> Result<bool, StoreError> {
    let views = [one.view(), other.view()];
    let [one, other] = views.each_ref().map(|view| LedgerView::new(view.rows()));
    Ok(!one.includes(other.position()?)? && !other.includes(one.position()?)?)
}

#[test]
fn a_write_that_is_not_applied_yet_shows_a_fork_only_if_the_leader_has_its_id() {
    use super::raft_types::{Proposal, RaftEntry, founding_entry};

    let (data, cluster) = (tempfile::tempdir().unwrap(), super::tests::cluster::identity("test", 3));
    let store = Store::open(data.path(), &cluster, Default::default(), Default::default()).unwrap();
    let [ours, later] = [1, 2].map(|term| LogId::new(Ballot { term, node_id: 1 }, 1));
    let payload = openraft::EntryPayload::Normal(Proposal { incarnation: 7, commands: Default::default() });
    store.log.append(&[founding_entry(3), RaftEntry { log_id: ours, payload }]).unwrap();
    let with = |incarnation, id: LogId| {
        compare(&store, id.leader_id, &Lineage { earlier: Default::default(), incarnation }, &[id]).unwrap()
    };

    assert!(matches!(with(7, ours), Comparison::HasAll));
    assert!(matches!(with(8, later), Comparison::LacksUnsaved));
    assert!(matches!(with(8, ours), Comparison::Forked));
}
