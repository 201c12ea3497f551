//! What each [`Upcoming`] datagram will make the checks read of the history.

use super::state::History;
use super::upcoming::{Role, Stage, Upcoming, prefetch_list};
use super::{Member, Question};
use seedbed_node::discovery::{Origin, PeerTag};
use seedbed_sim::prefetch::prefetch;

impl History {
    #[inline(always)]
    pub fn prefetch(&self, upcoming: Upcoming) {
        let (asker, responder) = upcoming.asker_and_responder();
        self.challenges.prefetch(upcoming);
        self.disturbances.prefetch(upcoming);
        let (Some(asker), Some(responder)) = (self.member(asker), self.member(responder)) else { return };
        if upcoming.stage == Stage::Rows {
            asker.prefetch_presence();
            responder.prefetch_presence();
            if upcoming.role != Role::Part {
                self[upcoming.to].prefetch_work();
            }
            return;
        }
        if !matches!(upcoming.role, Role::Part | Role::Request) || self[upcoming.to].profile.reports.wire {
            self.sessions.prefetch(upcoming);
        }
        if let Some(peer) = responder.tag() {
            asker.requests.prefetch(peer, upcoming.stage);
            if upcoming.is_answered() && upcoming.stage == Stage::Details {
                prefetch_answer(asker, responder, peer);
            } else if upcoming.role == Role::Reply {
                prefetch_end(asker, peer, upcoming.stage);
            }
            if upcoming.role != Role::Part && upcoming.stage == Stage::Lists {
                self[upcoming.to].last_sends.prefetch();
            }
        }
    }
}

fn prefetch_answer(asker: &Member, responder: &Member, peer: PeerTag) {
    if let Some(Question::FindNodes(distances)) = asker.requests.to(peer).next().map(|request| &request.query)
    {
        distances.iter().for_each(|&distance| responder.table.prefetch_at_distance(distance));
    }
}

#[inline(always)]
fn prefetch_end(asker: &Member, peer: PeerTag, stage: Stage) {
    let lookup = || match asker.requests.origin_of_first_to(peer)? {
        Origin::Lookup(id) => asker.lookup(id),
        _ => None,
    };
    match stage {
        Stage::Rows => {}
        Stage::Lists => {
            asker.table.prefetch_bucket(peer);
            asker.lookups.iter().for_each(|lookup| prefetch(&lookup.id));
        }
        Stage::Items => {
            asker.table.get(peer).into_iter().for_each(prefetch);
            lookup().into_iter().for_each(prefetch);
        }
        Stage::Details => {
            if let Some(lookup) = lookup() {
                asker.table.prefetch_bucket(lookup.target);
                lookup.prefetch_lists();
            }
            if let Some(answer) = asker.requests.to(peer).next().and_then(|request| request.answers.first()) {
                prefetch_list(answer.records.as_bytes());
            }
        }
    }
}
