//! Asking every peer how it is, and carrying out the [`RollCall`]'s decisions on a real network.

mod rule;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{EntryPayload, LogIdOptionExt, ServerState};
use tokio::time::sleep;

pub use self::rule::RollCall;
use super::fit::CopyRoom;
use super::incarnation::Incarnation;
use super::peers::{PeerReply, PeerRequest, Peers};
use super::raft::Raft;
use super::raft_types::Ballot;
use super::replica::{Replica, while_leading};
use super::roster::{Roster, Voters};
use super::store::Store;
use super::succession::{Candidate, Succession};
use super::survey::{Attendance, Withheld};
use crate::wire::CoordinatorId;

/// Roll calls spread revocations, and find a disk with room to lead.
const INTERVAL: Duration = Duration::from_millis(500);

/// Calls the roll for as long as this coordinator runs Raft, and changes the voters if it leads. Followers call it
/// too, so that they can tell the leader whom they hear. A leader whose disk is low or slow [makes way](super::succession),
/// and a follower whose disk is [outgrown](super::fit) hears when the ledger has shrunk.
///
/// Returns once this coordinator leads and [should step down](RollCall::is_out_of_touch), since too few can call it.
pub async fn call_the_roll(replica: &Replica, incarnation: &Incarnation, raft: &Raft) {
    let peers = &replica.peers;
    loop {
        sleep(INTERVAL).await;
        let leading = LeaderState::of(raft);
        let mut answers = ask_everyone(peers).await;
        if answers.values().any(|answer| answer.is_copying) {
            // The peer may be copying from another coordinator, but it will ask a leader for what follows.
            incarnation.store.note_copy();
        }
        if answers.len() == peers.ids().count()
            && let Some(withheld) = answers.values().find_map(|answer| answer.withheld.as_ref())
            && withheld.from.contains(&peers.own_id)
            && has_shrunk_enough(replica, incarnation, withheld.clone()).await
        {
            tracing::info!(
                "the ledger has shrunk; rejoining, to catch up within the room that this disk has"
            );
            peers.doubt();
        }
        let Some(LeaderState { ballot, roster, log_ends, applied_end }) = leading else { continue };
        let candidates = answers.iter().filter(|&(&id, it)| it.could_lead && roster.voters.includes(id));
        let candidates = candidates.map(|(&id, _)| Candidate {
            id,
            log_end: log_ends.get(&id).copied().unwrap_or_default(),
            is_withheld: peers.withheld().contains(&id),
            is_slow: peers.is_slow(id),
        });
        let (coordinators, candidates) = (peers.ids().count() + 1, Vec::from_iter(candidates));
        let space = incarnation.store.ask_for_space().await;
        let succession =
            Succession { coordinators, applied_end, is_slow: peers.pace.is_mostly_slow(), space, candidates };
        if let Some((to, why)) = succession.successor() {
            tracing::warn!("this disk {why} to lead; making way for coordinator {to}");
            // This fails only when Raft has stopped, which ends this task too.
            let _ = raft.trigger().transfer_leader(to).await;
            continue;
        }
        answers.insert(peers.own_id, replica.attendance().await);
        let call = RollCall { coordinators, voters: roster.voters, answers };
        if call.is_out_of_touch(peers.own_id) {
            return;
        }
        let Some(voters) = call.next_voters() else { continue };
        // The decision holds only for the term and the roster in which the roll call began.
        let unchanged = [
            Precondition::CommittedLeaderId { committed_leader_id: ballot },
            Precondition::LastMembershipLogId { last_membership_log_id: roster.entry },
        ];
        let changed = while_leading(replica, incarnation, async |raft| {
            raft.append_membership(voters.to_membership(coordinators), EntryPayload::Blank, unchanged)
                .await
                .ok()
        });
        if changed.await.is_ok() && voters == Voters::Everyone {
            tracing::info!("every coordinator votes again");
        }
    }
}

/// Whether this follower should give up its vote to catch up. One whose disk is merely low must not do so for every write.
async fn has_shrunk_enough(replica: &Replica, incarnation: &Incarnation, leader: Withheld) -> bool {
    let tried = *replica.latest_copy.lock().unwrap();
    let judge = move |store: &Store| {
        let last = store.applied()?;
        let fits = |bytes| CopyRoom { bytes, last, tried }.fits_state(leader.state);
        let has_missed_a_deletion = leader.state.freed_at >= last.next_index();
        Ok(leader.state_bytes < store.state().disk_bytes()
            || has_missed_a_deletion && store.room_for_a_copy().is_some_and(fits))
    };
    incarnation.store.run(judge).await == Ok(true)
}

/// What a leader's Raft knows at one instant.
struct LeaderState {
    ballot: Ballot,
    roster: Roster,
    /// The index after the last entry that each is known to hold, and after the last that the leader has applied.
    log_ends: BTreeMap<CoordinatorId, u64>,
    applied_end: u64,
}

impl LeaderState {
    fn of(raft: &Raft) -> Option<LeaderState> {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let matched = metrics.replication.as_ref().filter(|_| metrics.state == ServerState::Leader)?;
        let roster = Roster::of_stored(&metrics.membership_config);
        Some(LeaderState {
            log_ends: matched.iter().map(|(&id, last)| (id, last.next_index())).collect(),
            applied_end: metrics.last_applied.next_index(),
            ballot: metrics.vote.leader_id,
            roster,
        })
    }
}

async fn ask_everyone(peers: &Peers) -> BTreeMap<CoordinatorId, Attendance> {
    let ask = async |peer| {
        let reply = peers.call(peer, PeerRequest::RollCall).await;
        peers.note_roll_call(peer, reply.is_ok());
        let Ok(PeerReply::Present(answer)) = reply else { return None };
        peers.endpoint.hear_revoked(&answer.revoked);
        peers.endpoint.hear_revocations(answer.revocations.clone());
        Some((peer, answer))
    };
    join_all(peers.ids().map(ask)).await.into_iter().flatten().collect()
}
