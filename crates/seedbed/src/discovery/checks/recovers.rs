//! `recovers`: in the calm tail, live nodes reach each other again.
//!
//! - A request to a live node's address succeeds.
//! - A lookup finds someone, or has at least asked in vain, if the table held a live peer.
//! - A node that promises to rejoin does not stay with an empty table while one of its bootnodes is live.
//! - A node that promises to refresh records stores a peer's current one soon after checking that the peer is alive.
//!
//! Each clause asks only what the node has the means to do, so none depends on the network being connected.

use super::checker::Checker;
use super::duties::Duties;
use super::names::Check;
use super::undisturbed_request_succeeds::must_succeed;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::history::{Lookup, Member};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Event, Origin, PeerTag, Record, RecordTags};

const CHECK: Check = Check::Recovers;

/// A record that a node has reason to fetch.
struct Refresh {
    peer: NodeId,
    seq: u64,
    pinged_at: VirtualTime,
}

enum Recovery {
    /// Have an entry in the table again.
    Rejoin,
    Refresh(Refresh),
}

pub(super) struct Recovers {
    duties: Duties<Recovery>,
}

impl Default for Recovers {
    fn default() -> Self {
        Recovers { duties: Duties::new(CHECK) }
    }
}

impl Checker for Recovers {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::RequestOver(ended) if ended.request.started >= history.calm() => {
                must_succeed(Rule::CalmRequestSucceeds, ended, history, findings);
                if ended.request.origin == Origin::Liveness && ended.reply.is_complete() {
                    self.pinged(ended, history, findings);
                }
            }
            Observation::LookupOver { node, lookup, found } if lookup.calm => {
                must_find_someone(node, lookup, found, history, findings);
            }
            Observation::Booted { node, .. } => self.emptied(node, history, findings),
            Observation::Emitted { node, event: Event::Evicted { .. } } if history[node].table.len() == 1 => {
                self.emptied(node, history, findings);
            }
            Observation::Emitted { node, event: &Event::Stored { peer, seq, .. } } => {
                self.stored(node, history.node_of(peer), seq, findings);
            }
            _ => {}
        }
        match self.duties.overdue(seen, history, findings) {
            Some((node, Recovery::Rejoin)) => still_alone(node, history, findings),
            Some((node, Recovery::Refresh(refresh))) => refresh_is_due(node, &refresh, history, findings),
            None => {}
        }
    }
}

impl Recovers {
    fn emptied(&mut self, node: NodeId, history: &History, findings: &mut Findings) {
        let Member { profile, bootnodes, .. } = &history[node];
        if let Some(wait) = profile
            .rejoins_within
            .filter(|_| profile.reports.table && !bootnodes.is_empty() && history.calm() < VirtualTime::NEVER)
        {
            let until_calm = history.now.max(history.calm()) - history.now;
            // An attempt under way may have to fail first, and the bootnode may be pinged before it is stored.
            let within =
                until_calm.saturating_add(wait).saturating_add(profile.request_deadline.saturating_mul(3));
            self.duties.open(node, Recovery::Rejoin, within, history, findings);
        }
    }

    fn pinged(&mut self, ended: &EndedRequest<'_>, history: &History, findings: &mut Findings) {
        let &EndedRequest { node, request, .. } = ended;
        let Member { profile, table, .. } = &history[node];
        let Some(peer) =
            ended.undisturbed_peer(Rule::RefreshesRecords, history).filter(|_| profile.refreshes_records)
        else {
            return;
        };
        let Some(&Record { seq, .. }) = history[peer].record.as_ref() else { return };
        if history[peer].published_at < request.started
            && table.get(request.peer).is_some_and(|held| held.seq < seq)
        {
            let refresh = Recovery::Refresh(Refresh { peer, seq, pinged_at: request.started });
            self.duties.open(node, refresh, profile.request_deadline.saturating_mul(2), history, findings);
        }
    }

    fn stored(&mut self, node: NodeId, peer: Option<NodeId>, seq: u64, findings: &mut Findings) {
        if self.duties.close_all(node, |duty| matches!(duty, Recovery::Rejoin), findings) {
            findings.exercise(Rule::Rejoins);
        }
        let is_fetched = |duty: &Recovery| matches!(duty, Recovery::Refresh(refresh) if Some(refresh.peer) == peer && refresh.seq <= seq);
        if self.duties.close_all(node, is_fetched, findings) {
            findings.exercise(Rule::RefreshesRecords);
        }
    }
}

fn must_find_someone(
    node: NodeId,
    lookup: &Lookup,
    found: &RecordTags,
    history: &History,
    findings: &mut Findings,
) {
    let member = &history[node];
    if !Rule::LookupFindsSomeone.judges(&member.profile)
        || history.is_excused(Rule::LookupFindsSomeone, node, None, lookup.started)
    {
        return;
    }
    let held_before = member
        .table
        .iter()
        .filter(|&(peer, entry)| entry.since < lookup.started && !history.is_foreign(peer));
    let mut live = held_before.filter_map(|(peer, _)| history.live(peer, lookup.started));
    let is_usable =
        |&peer: &NodeId| history[peer].tag().is_some_and(|tag| !history.may_pass_over(node, lookup, tag));
    if !found.is_empty() {
        if live.next().is_some() {
            findings.exercise(Rule::LookupFindsSomeone);
        }
    } else if let Some(peer) = live.filter(is_usable).min().filter(|_| lookup.unanswered.is_empty()) {
        let (name, peer_name) = (&member.name, &history[peer].name);
        let message = format!(
            "{name}'s lookup {} found nobody, though {peer_name} is live and in its table",
            lookup.id.0
        );
        findings.fail(CHECK, "a lookup found nobody", [node, peer], message);
    }
}

fn still_alone(node: NodeId, history: &History, findings: &mut Findings) {
    let calm = history.calm();
    let reachable = |record: &Record| {
        let bootnode = history.node_of(record.id.tag())?;
        let version = history.records.read(record);
        (version.leads(&history[node], &history[bootnode])
            && !history[node].filters_out(&version)
            && !history.is_excused(Rule::Rejoins, node, bootnode, calm))
        .then_some(bootnode)
    };
    if let Some(bootnode) = history[node].bootnodes.iter().find_map(reachable) {
        let (name, bootnode_name) = (&history[node].name, &history[bootnode].name);
        let message = format!("{name}'s table is still empty, though its bootnode {bootnode_name} is live");
        findings.fail(CHECK, "a node did not rejoin", [node, bootnode], message);
    }
}

fn refresh_is_due(node: NodeId, refresh: &Refresh, history: &History, findings: &mut Findings) {
    let &Refresh { peer, seq, pinged_at } = refresh;
    let held = history[peer].tag().and_then(|tag: PeerTag| history[node].table.get(tag));
    if let Some(held) = held.filter(|held| held.seq < seq && held.since <= pinged_at)
        && !history.is_excused(Rule::RefreshesRecords, node, peer, pinged_at)
    {
        let message = format!(
            "{} pinged {} at {pinged_at} and still holds its record {}, though {seq} is out",
            history[node].name, history[peer].name, held.seq,
        );
        findings.fail(CHECK, "a newer record was not fetched", [node, peer], message);
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn a_request_must_succeed_once_the_calm_has_come() {
        let mut fixture = Fixture::of(super::CHECK);
        let early = fixture.ask(ADA, BOB);
        let late = fixture.end(early, Reply::Missing).calm().ask(ADA, BOB);
        fixture.undecided();
        fixture.end(late, Reply::Missing).fails("a request to a live peer failed");
    }

    #[test]
    fn a_lookup_may_find_nobody_only_if_the_table_held_nobody_live() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.store(ADA, BOB, 1).store(CAL, DEE, 1).crash(BOB, false).calm();
        let lookup = fixture.look_up(ADA, ADA);
        fixture.emit(ADA, Event::LookupEnded { lookup, found: records([]) }).undecided();
        let lookup = fixture.look_up(CAL, CAL);
        fixture.emit(CAL, Event::LookupEnded { lookup, found: records([]) }).fails("a lookup found nobody");
    }

    #[test]
    fn an_empty_table_fails_only_while_the_bootnode_is_live() {
        let lonely = |bootnode_dies: bool| {
            let mut fixture = Fixture::of(super::CHECK);
            fixture.calm().store(ADA, CAL, 1).evict(ADA, CAL).wait(REJOINS_WITHIN).undecided();
            if bootnode_dies {
                fixture.crash(ADAS_BOOTNODE, false);
            }
            fixture.wait(secs(60));
            fixture
        };
        lonely(true).undecided();
        lonely(false).fails("a node did not rejoin");
    }

    #[test]
    fn a_ping_obliges_a_node_to_fetch_a_newer_record() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture
            .store(ADA, BOB, 1)
            .publish(BOB, 2, "new")
            .calm()
            .ping(ADA, BOB)
            .store(ADA, BOB, 2)
            .wait(secs(60))
            .holds();
        fixture.publish(BOB, 3, "newer").wait(secs(60)).holds();
        fixture.ping(ADA, BOB).wait(secs(60)).fails("a newer record was not fetched");
    }
}
