//! `record-true`: a node's record gives the address where it really is, and the data that it was last told to carry.
//!
//! Data that has been published must survive a restart that keeps the disk.

use super::address_votes::Ballots;
use super::checker::Checker;
use super::command_takes_effect::carries;
use super::duties::Duties;
use super::names::Check;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::history::{Member, NodeMap, Question};
use crate::discovery::observation::canonical;
use seedbed_format::NodeId;
use seedbed_node::discovery::{Command, Event, Record};
use std::net::SocketAddr;

const CHECK: Check = Check::RecordTrue;

/// The kit finds a payload by searching the record's bytes, where a shorter one than this can turn up by chance.
const DISTINCT_LENGTH: usize = 6;

/// What a record must come to give.
#[derive(PartialEq)]
enum Content {
    Address,
    /// Its true address of one family, for which enough peers have voted.
    VotedAddress {
        is_ipv6: bool,
    },
    Payload(Vec<u8>),
}

#[derive(Default)]
struct Payloads {
    /// The last payload that the node is known to have published.
    published: Option<Vec<u8>>,
    /// Those that it has been given since, oldest first.
    later: Vec<Vec<u8>>,
    /// Whether it has lost its disk since its last record. The next has its first payload, which may contain a later one.
    starts_afresh: bool,
}

pub(super) struct RecordTrue {
    awaited: Duties<Content>,
    payloads: NodeMap<Payloads>,
    ballots: NodeMap<Ballots>,
}

impl Default for RecordTrue {
    fn default() -> Self {
        RecordTrue { awaited: Duties::new(CHECK), payloads: NodeMap::default(), ballots: NodeMap::default() }
    }
}

impl Checker for RecordTrue {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Commanded { node, command: Command::UpdateRecord(payload) } => {
                let member = &history[node];
                self.payloads.get_mut(node).later.push(payload.clone());
                self.awaited.close_all(node, |content| matches!(content, Content::Payload(_)), findings);
                let within = member.profile.command_deadline + member.profile.boot_deadline;
                if !member.record.as_ref().is_some_and(|record| carries(record, payload)) {
                    self.awaited.open(node, Content::Payload(payload.clone()), within, history, findings);
                }
            }
            Observation::Emitted { node, event: Event::Published(record) } => {
                self.published(node, record, history, findings);
                self.must_keep_payload(node, record, history, findings);
            }
            Observation::Booted { node, .. } => *self.ballots.get_mut(node) = Ballots::default(),
            Observation::Delivered { datagram, .. } if counts_votes(datagram.to, history) => {
                self.ballots.get_mut(datagram.to).arrived(datagram, history);
            }
            Observation::RequestOver(ended) if counts_votes(ended.node, history) => {
                self.replied(ended, history, findings)
            }
            Observation::Wiped { node } => {
                *self.payloads.get_mut(node) = Payloads { starts_afresh: true, ..Payloads::default() };
            }
            _ => {}
        }
        if let Some((node, content)) = self.awaited.overdue(seen, history, findings)
            && let (member, Some(record)) = (&history[node], &history[node].record)
        {
            let (cause, flaw) = match content {
                Content::Address => {
                    ("a record gives the wrong address", format!("still gives {}", record.addr))
                }
                Content::VotedAddress { .. } => (
                    "an address was not learnt from votes",
                    "lacks the address that enough pongs have named".into(),
                ),
                Content::Payload(_) => {
                    ("a record lacks its last update", "lacks the last update's data".into())
                }
            };
            findings.fail(CHECK, cause, [node], format!("{}'s record {} {flaw}", member.name, record.seq));
        }
    }
}

#[inline(always)]
fn counts_votes(node: NodeId, history: &History) -> bool {
    history.has_defences && Rule::VotesCounted.judges(&history[node].profile)
}

fn is_true(member: &Member, addr: SocketAddr) -> bool {
    member.has_address(addr) || member.public_addrs.contains(&addr)
}

fn present_addresses(member: &Member, history: &History) -> Vec<SocketAddr> {
    member.record.iter().flat_map(|record| history.records.read(record).addresses()).collect()
}

impl RecordTrue {
    fn published(&mut self, node: NodeId, record: &Record, history: &History, findings: &mut Findings) {
        let member = &history[node];
        let addresses: Vec<_> = history.records.read(record).addresses().collect();
        for &addr in addresses.iter().filter(|&&addr| member.is_ready() || is_true(member, addr)) {
            let is_new = !member.is_ready() || !present_addresses(member, history).contains(&addr);
            self.ballots.get_mut(node).of(addr).is_closed |= is_new;
        }
        let is_voted = self.judge_votes(node, &addresses, history, findings);
        let is_given = |content: &Content| match content {
            Content::Address => {
                member.profile.learns_address
                    || is_voted
                    // It is only the last record that an earlier boot sent.
                    || (member.profile.tap_alone && !member.is_ready())
                    || (!addresses.is_empty() && addresses.iter().all(|&addr| is_true(member, addr)))
            }
            &Content::VotedAddress { is_ipv6 } => {
                addresses.iter().any(|&addr| addr.is_ipv6() == is_ipv6 && is_true(member, addr))
            }
            Content::Payload(payload) => carries(record, payload),
        };
        findings.exercise(Rule::RecordHasAddress);
        self.awaited.close_all(node, is_given, findings);
        if !is_given(&Content::Address) {
            self.awaited.open(node, Content::Address, member.profile.address_deadline, history, findings);
        }
    }

    /// Judges the addresses that a new record adds, and says whether votes have had a say in this boot's records.
    fn judge_votes(
        &mut self,
        node: NodeId,
        addresses: &[SocketAddr],
        history: &History,
        findings: &mut Findings,
    ) -> bool {
        let (member, ballots) = (&history[node], self.ballots.get_mut(node));
        let Some(votes) = member.profile.defences.address_votes.filter(|_| member.is_ready()) else {
            return false;
        };
        let former = present_addresses(member, history);
        for &addr in addresses.iter().filter(|addr| !former.contains(addr)) {
            // Any other node may know its own address without being told.
            if member.has_address(addr) && !member.profile.learns_address {
                // If peers have seen it elsewhere, their votes may be what told it.
                ballots.have_decided |= !member.public_addrs.is_empty();
                continue;
            }
            findings.exercise(Rule::VotesCounted);
            ballots.have_decided = true;
            let tally = ballots.of(addr).tally(node, votes, history);
            if let Some(cause) = tally.flaw(votes, is_true(member, addr)) {
                let message = format!(
                    "{} took the address {addr} after pongs from {} of our peers and {} others; its quorum is {}",
                    member.name, tally.ours, tally.foreign, votes.quorum,
                );
                findings.fail(CHECK, cause, [node], message);
            }
        }
        ballots.have_decided
    }

    /// Counts a pong, after which the node may have to know its address.
    fn replied(&mut self, ended: &EndedRequest<'_>, history: &History, findings: &mut Findings) {
        let (&EndedRequest { node, request, reply, .. }, member) = (ended, &history[ended.node]);
        let Some(votes) = member.profile.defences.address_votes else { return };
        if request.query != Question::Ping || !reply.is_complete() {
            return;
        }
        let (ballots, is_ipv6) = (self.ballots.get_mut(node), canonical(request.to).is_ipv6());
        ballots.answered(ended, history);
        let ballot = ballots.of(request.to);
        // A node may withdraw an address at which nobody dials it, so each boot owes this once, and only before it has had one.
        if member.profile.learns_address
            && !ballot.is_closed
            && ballot.tally(node, votes, history).is_decisive(votes)
        {
            ballot.is_closed = true;
            findings.exercise(Rule::VotesCounted);
            let within = member.profile.address_deadline.max(member.profile.command_deadline);
            self.awaited.open(node, Content::VotedAddress { is_ipv6 }, within, history, findings);
        }
    }

    fn must_keep_payload(
        &mut self,
        node: NodeId,
        record: &Record,
        history: &History,
        findings: &mut Findings,
    ) {
        let (member, Payloads { published, later, starts_afresh }) =
            (&history[node], self.payloads.get_mut(node));
        if std::mem::take(starts_afresh) {
            return;
        }
        let is_new = |payload: &Vec<u8>| {
            payload.len() >= DISTINCT_LENGTH
                && carries(record, payload)
                && member.record.as_ref().is_some_and(|before| !carries(before, payload))
        };
        if let Some(place) = later.iter().position(is_new) {
            findings.exercise(Rule::RecordHasPayload);
            *published = later.drain(..=place).next_back();
        } else if published.is_some()
            && !published.iter().chain(&*later).any(|payload| carries(record, payload))
        {
            let cause = match member.is_ready() {
                true => "a record lacks its last update",
                false => "a restart lost the data in a record",
            };
            let message =
                format!("{}'s record {} lacks the data that it had published", member.name, record.seq);
            findings.fail(CHECK, cause, [node], message);
            *published = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    fn publish<'a>(fixture: &'a mut Fixture, seq: u64, payload: &str) -> &'a mut Fixture {
        fixture.emit(ADA, Event::Published(Record { bytes: payload.into(), ..record(ADA, seq, payload) }))
    }

    fn update<'a>(fixture: &'a mut Fixture, payload: &str) -> &'a mut Fixture {
        fixture.command(ADA, Command::UpdateRecord(payload.into()))
    }

    #[test]
    fn a_node_that_has_moved_must_say_so() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.restart(ADA).relocate(BOB).wait(PROFILE.address_deadline).holds();
        fixture.wait(micros(1)).fails("a record gives the wrong address");
    }

    #[test]
    fn the_last_of_two_updates_is_the_one_that_stays() {
        let mut fixture = Fixture::of(super::CHECK);
        publish(update(update(&mut fixture, "earlier"), "the later"), 2, "the later").wait(secs(9)).holds();
        publish(update(update(&mut fixture, "the third"), "the fourth"), 3, "the third").wait(secs(9));
        fixture.fails("a record lacks its last update");
    }

    #[test]
    fn a_first_payload_that_contains_an_update_is_not_taken_for_it() {
        let mut fixture = Fixture::of(super::CHECK);
        update(update(fixture.crash(ADA, true).boot(ADA), "earlier"), "000000");
        publish(publish(publish(&mut fixture, 2, "00000000"), 3, "earlier"), 4, "000000").holds();
        publish(&mut fixture, 5, "earlier").fails("a record lacks its last update");
    }

    #[test]
    fn published_data_survives_unless_the_disk_is_lost() {
        let restarted = |wiped, payload| {
            let mut fixture = Fixture::of(super::CHECK);
            update(publish(update(&mut fixture, "published"), 2, "published"), "unsynced");
            publish(fixture.crash(ADA, wiped).boot(ADA), 3, payload);
            fixture
        };
        restarted(false, "published").holds();
        restarted(false, "unsynced").holds();
        restarted(true, "").holds();
        restarted(false, "").fails("a restart lost the data in a record");
    }

    #[test]
    fn an_address_that_votes_can_have_given_after_a_roam_may_be_withdrawn() {
        let withdrawn = |has_roamed| {
            let address_votes = Some(Votes { quorum: 2, lifetime: secs(60) });
            let profile = Profile { defences: Defences { address_votes, ..Defences::NONE }, ..PROFILE };
            let (mut fixture, new) = (Fixture::with(super::CHECK, profile), addr(NodeId(99)));
            if has_roamed {
                fixture
                    .roam(ADA, new)
                    .emit(ADA, Event::Published(Record { addr: new, ..record(ADA, 2, "roamed") }));
            }
            let without = Record { addr: ([0; 4], 0).into(), ..record(ADA, 3, "withdrawn") };
            fixture.emit(ADA, Event::Published(without)).wait(2 * PROFILE.address_deadline);
            fixture
        };
        withdrawn(true).holds();
        withdrawn(false).fails("a record gives the wrong address");
    }
}
