//! `command-takes-effect`: unless its node crashes first, a command is carried out within the time that the profile states.
//!
//! A request or a lookup must start, and `request-ends-once` then sees to its end. An update must publish a record.
//! A record given to learn must be stored, unless the table has one as new or its bucket is full.

use super::checker::Checker;
use super::duties::Duties;
use super::names::Check;
use super::{Findings, History, Observation, Rule};
use crate::discovery::history::Member;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Command, Event, Origin, PeerTag, Record, Ticket};

const CHECK: Check = Check::CommandTakesEffect;

/// What a command obliges its node to do.
#[derive(PartialEq)]
enum Expected {
    Request { ticket: Ticket, peer: PeerTag },
    Lookup { ticket: Ticket, target: PeerTag },
    Publish { payload: Vec<u8> },
    Store { peer: PeerTag, seq: u64, since: VirtualTime },
}

pub(super) struct CommandTakesEffect {
    awaited: Duties<Expected>,
}

impl Default for CommandTakesEffect {
    fn default() -> Self {
        CommandTakesEffect { awaited: Duties::new(CHECK) }
    }
}

impl Checker for CommandTakesEffect {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Commanded { node, command } => self.commanded(node, command, history, findings),
            Observation::Emitted { node, event } => self.emitted(node, event, &history[node], findings),
            _ => {}
        }
        match self.awaited.overdue(seen, history, findings) {
            // A command can come before the node has told its id, on which the buckets depend.
            Some((node, Expected::Store { peer, seq, since }))
                if !must_store(&history[node], peer, seq)
                    || history.may_have_declined(node, peer, seq, since) => {}
            Some((node, effect)) => report(node, &effect, history, findings),
            None => {}
        }
    }
}

impl CommandTakesEffect {
    /// Whether any command has yet to take effect.
    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    fn commanded(&mut self, node: NodeId, command: &Command, history: &History, findings: &mut Findings) {
        let member = &history[node];
        let mut within = member.profile.command_deadline;
        if !member.is_ready() {
            within += member.profile.boot_deadline;
        }
        let mut expect = |effect| self.awaited.open(node, effect, within, history, findings);
        match *command {
            Command::Request { ticket, ref to, .. } => {
                expect(Expected::Request { ticket, peer: to.id.tag() })
            }
            Command::Lookup { ticket, target } => expect(Expected::Lookup { ticket, target: target.tag() }),
            Command::UpdateRecord(ref payload) => {
                let unchanged = member.record.as_ref().is_some_and(|record| carries(record, payload));
                if !(member.is_ready() && unchanged) {
                    expect(Expected::Publish { payload: payload.clone() });
                }
            }
            Command::Learn(ref records) if member.profile.reports.table => {
                let records = records.iter().map(|record| (record.id.tag(), record.seq));
                let news = records.filter(|&(peer, seq)| must_store(member, peer, seq));
                news.for_each(|(peer, seq)| expect(Expected::Store { peer, seq, since: history.now }));
            }
            Command::Learn(_) => {}
        }
    }

    #[inline(always)]
    fn emitted(&mut self, node: NodeId, event: &Event, member: &Member, findings: &mut Findings) {
        let awaited = &mut self.awaited;
        let (rule, done) = match *event {
            Event::RequestStarted { origin: Origin::Command(ticket), peer, .. } => {
                let started = Expected::Request { ticket, peer };
                (Rule::RequestStarts, awaited.close(node, |effect| *effect == started, findings))
            }
            Event::LookupStarted { ticket: Some(ticket), target, .. } => {
                let started = Expected::Lookup { ticket, target };
                (Rule::LookupStarts, awaited.close(node, |effect| *effect == started, findings))
            }
            Event::Published(ref record) => {
                // One record may stand for several updates. A boot's first record is published anyway.
                let is_done = |effect: &Expected| matches!(effect, Expected::Publish { payload } if member.is_ready() || carries(record, payload));
                (Rule::UpdateIsPublished, awaited.close_all(node, is_done, findings))
            }
            Event::Stored { peer: stored, seq: stored_seq, .. } => {
                let is_done = |effect: &Expected| matches!(*effect, Expected::Store { peer, seq, .. } if peer == stored && seq <= stored_seq);
                let done = awaited.close_all(node, is_done, findings);
                // The event has yet to be counted in the table, so it may take the last place in a bucket.
                let has_lost_its_place = |effect: &Expected| {
                    matches!(*effect, Expected::Store { peer, .. }
                        if member.same_bucket(peer, stored) && member.room_for(stored) <= 1)
                };
                awaited.close_all(node, has_lost_its_place, findings);
                (Rule::LearntRecordIsStored, done)
            }
            _ => return,
        };
        if done {
            findings.exercise(rule);
        }
    }
}

/// Whether the payload appears in the record. The kit does not know its encoding.
pub(super) fn carries(record: &Record, payload: &[u8]) -> bool {
    payload.is_empty() || record.bytes.windows(payload.len()).any(|window| window == payload)
}

fn must_store(member: &Member, peer: PeerTag, seq: u64) -> bool {
    match member.table.get(peer) {
        Some(held) => held.seq < seq,
        None => member.tag() != Some(peer) && member.room_for(peer) > 0,
    }
}

fn report(node: NodeId, effect: &Expected, history: &History, findings: &mut Findings) {
    let (cause, order, peer) = match *effect {
        Expected::Request { peer, .. } => {
            ("a commanded request never started", format!("ask {}", history.name_of(peer)), Some(peer))
        }
        Expected::Lookup { target, .. } => {
            ("a commanded lookup never started", format!("look up {}", history.name_of(target)), None)
        }
        Expected::Publish { .. } => {
            ("an updated record was never published", "update its record".into(), None)
        }
        Expected::Store { peer, seq, .. } => {
            let order = format!("learn {}'s record with sequence number {seq}", history.name_of(peer));
            ("a record given to learn was never stored", order, None)
        }
    };
    let Member { name, profile, .. } = &history[node];
    let message =
        format!("{name} was told to {order}, and has not; the deadline is {:?}", profile.command_deadline);
    findings.fail(
        CHECK,
        cause,
        [node].into_iter().chain(peer.and_then(|peer| history.node_of(peer))),
        message,
    );
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    const TICKET: Ticket = Ticket(7);
    const NOT_STORED: &str = "a record given to learn was never stored";

    fn ping(peer: NodeId) -> Command {
        Command::Request { ticket: TICKET, to: record(peer, 1, "first"), query: Query::Ping }
    }

    #[test]
    fn each_commanded_request_must_start_and_go_to_the_peer_named() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.command(ADA, ping(BOB)).wait(COMMAND_DEADLINE).ask_with(TICKET, ADA, BOB);
        fixture.wait(secs(60)).holds();
        fixture.command(ADA, ping(BOB)).command(ADA, ping(BOB)).ask_with(TICKET, ADA, BOB);
        fixture.ask_with(TICKET, ADA, CAL);
        fixture.wait(COMMAND_DEADLINE + micros(1)).fails("a commanded request never started");
    }

    #[test]
    fn a_lookup_that_the_node_began_by_itself_is_not_the_commanded_one() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture
            .command(ADA, Command::Lookup { ticket: TICKET, target: record(BOB, 1, "").id })
            .look_up(ADA, BOB);
        fixture.wait(secs(60)).fails("a commanded lookup never started");
    }

    #[test]
    fn an_update_during_a_boot_gets_longer_but_the_first_record_does_not_count() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.crash(ADA, false).boot(ADA).command(ADA, Command::UpdateRecord(vec![1]));
        fixture.wait(BOOT_DEADLINE).publish(ADA, 1, "first").wait(COMMAND_DEADLINE).undecided();
        fixture.wait(micros(1)).fails("an updated record was never published");
    }

    #[test]
    fn one_record_may_stand_for_two_updates() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.command(ADA, Command::UpdateRecord(vec![1])).command(ADA, Command::UpdateRecord(vec![2]));
        fixture.publish(ADA, 2, "both").wait(secs(60)).holds();
    }

    #[test]
    fn a_learnt_record_must_be_stored_if_it_is_newer() {
        let learn = |seq| Command::Learn(vec![record(ADA, 1, ""), record(BOB, seq, "")]);
        let mut fixture = Fixture::of(super::CHECK);
        fixture.command(ADA, learn(2)).store(ADA, BOB, 2).command(ADA, learn(1)).wait(secs(60)).holds();
        fixture.command(ADA, learn(3)).wait(secs(60)).fails(NOT_STORED);
    }

    #[test]
    fn only_a_full_bucket_excuses_a_new_peer() {
        // Ada's buckets take one record. Cal and Dee share a bucket, and Bob is in another.
        let learn =
            |peers: &[NodeId]| Command::Learn(peers.iter().map(|&peer| record(peer, 1, "")).collect());
        let mut fixture = Fixture::of(super::CHECK);
        fixture.command(ADA, learn(&[CAL, DEE])).store(ADA, CAL, 1).command(ADA, learn(&[DEE]));
        fixture.wait(secs(60)).holds();
        fixture.command(ADA, learn(&[BOB])).wait(secs(60)).fails(NOT_STORED);
    }
}
