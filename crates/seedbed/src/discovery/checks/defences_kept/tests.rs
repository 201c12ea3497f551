//! Each defence, from both sides: what it excuses, and what it demands.

use crate::discovery::fixture::*;
use std::net::SocketAddr;

const IGNORED: &str = "a request arrived and was ignored";
const NEVER_STORED: &str = "a record given to learn was never stored";
const THREE_A_SECOND: Option<Quota> = Some(Quota { datagrams: 3, every: secs(1) });
const BANS: Option<Bans> = Some(Bans { at_least: secs(60), at_most: secs(90), for_wrong_distances: true });
const PER_IP: RateLimits = RateLimits { per_ip: THREE_A_SECOND, ..RateLimits::NONE };

fn defended(check: Check, defences: Defences) -> Fixture {
    Fixture::with(check, Profile { defences, bucket_size: 16, reports: Reports::TAPPED, ..DILIGENT })
}

fn limited(check: Check, rate_limits: RateLimits, bans: Option<Bans>) -> Fixture {
    defended(check, Defences { rate_limits, bans, ..Defences::NONE })
}

impl Fixture {
    /// This many pings reach ada at once.
    fn knock(&mut self, from: NodeId, count: usize, is_served: bool) -> &mut Fixture {
        for _ in 0..count {
            let ping = self.send(from, ADA, kind::Ping, Vec::new());
            self.wait(micros(1)).deliver(&ping);
            if is_served {
                self.emit(
                    ADA,
                    Event::Answered { peer: tag(from), wire_id: Digest::of(&[]), records: records([]) },
                );
                self.send(ADA, from, kind::Pong, Vec::new());
            }
        }
        self
    }

    fn settle(&mut self) -> &mut Fixture {
        self.wake(ADA).wait(2 * COMMAND_DEADLINE)
    }

    fn learn(&mut self, record: &Record, is_stored: bool) -> &mut Fixture {
        self.command(ADA, Command::Learn(vec![record.clone()]));
        if is_stored {
            self.emit(ADA, Event::Stored { peer: record.id.tag(), seq: record.seq, content: record.content });
        }
        self.settle()
    }

    /// Bob gives ada's lookup a record that he has just made up, at a distance that it did not ask for.
    fn mislead(&mut self) -> PeerTag {
        self.disown(BOB).look_up(ADA, CAL);
        let distance = tag(BOB).log_distance(tag(CAL)).unwrap();
        let asked = self.ask_on_wire(ADA, BOB, Query::FindNodes(vec![distance]));
        let invented = NodeId(200);
        let reply =
            self.emit(BOB, Event::Invented(record(invented, 1, ""))).send(BOB, ADA, kind::Nodes, Vec::new());
        self.wait(millis(1)).deliver(&reply).reply_on_wire(asked, &[invented]);
        tag(invented)
    }
}

fn at(number: u32, addr: &str) -> Record {
    Record { addr: addr.parse::<SocketAddr>().unwrap(), ..record(NodeId(number), 1, addr) }
}

#[test]
fn each_rate_limit_must_be_kept() {
    for (limits, last, cause) in [
        (PER_IP, BOB, "the rate limit for an address was not kept"),
        (
            RateLimits { per_peer: THREE_A_SECOND, ..RateLimits::NONE },
            BOB,
            "the rate limit for a peer was not kept",
        ),
        (RateLimits { total: THREE_A_SECOND, ..RateLimits::NONE }, CAL, "the total rate limit was not kept"),
    ] {
        let mut fixture = limited(Check::DefencesKept, limits, None);
        fixture.knock(BOB, 3, true).knock(BOB, 5, false).wait(millis(340)).knock(BOB, 1, true).holds();
        fixture.knock(last, 1, true).fails(cause);
    }
}

#[test]
fn a_peer_that_has_been_asked_is_not_limited() {
    let mut fixture = limited(Check::DefencesKept, PER_IP, None);
    fixture.knock(BOB, 1, true).chat(ADA, BOB).knock(BOB, 9, true).holds();
}

#[test]
fn a_limit_excuses_only_what_exceeds_it() {
    let mut fixture = limited(Check::DeliveryHandled, PER_IP, None);
    fixture.knock(BOB, 3, true).knock(BOB, 2, false).settle().holds();
    fixture.knock(CAL, 2, true).knock(CAL, 1, false).settle().fails(IGNORED);
    fixture.wait(secs(1)).knock(BOB, 1, false).settle().fails(IGNORED);
}

#[test]
fn a_ban_excuses_only_while_it_lasts_and_only_if_the_peer_was_over_its_limit() {
    let mut fixture = limited(Check::DeliveryHandled, PER_IP, BANS);
    fixture.knock(BOB, 3, true).knock(BOB, 1, false).wait(secs(80)).knock(BOB, 1, false).settle().holds();
    fixture.wait(secs(20)).knock(BOB, 1, false).settle().fails(IGNORED);
    fixture.knock(CAL, 3, true).wait(secs(5)).knock(CAL, 1, false).settle().fails(IGNORED);
    // The node has shown that it did not count the fourth.
    fixture.knock(DEE, 4, true).wait(secs(5)).knock(DEE, 1, false).settle().fails(IGNORED);
}

#[test]
fn a_dropped_datagram_excuses_the_requests_of_its_pair_alone() {
    let mut fixture = limited(Check::UndisturbedRequestSucceeds, PER_IP, None);
    let (bobs, cals) = (fixture.wait(secs(1)).ask(BOB, ADA), fixture.ask(CAL, ADA));
    fixture.knock(BOB, 4, false).end(bobs, Reply::Missing).undecided();
    fixture.end(cals, Reply::Missing).fails("a request to a live peer failed");
}

#[test]
fn a_ban_must_last() {
    let mut fixture = limited(Check::DefencesKept, PER_IP, BANS);
    fixture.knock(BOB, 3, true).knock(BOB, 1, false).wait(secs(50));
    fixture.knock(BOB, 1, true).fails("a peer was served after it had exceeded its limit");
    fixture.wait(secs(10)).knock(BOB, 1, true).holds();
}

#[test]
fn wrong_distances_must_be_dropped_and_lead_to_a_ban() {
    let mut fixture =
        defended(Check::DefencesKept, Defences { drops_wrong_distances: true, bans: BANS, ..Defences::NONE });
    let peer = fixture.mislead();
    fixture.holds();
    let opener = Event::Wire(WireEvent::OpenerSent { peer });
    fixture.emit(ADA, opener).fails("a lookup took a record at a distance that it had not asked for");
    fixture.wait(secs(5)).knock(BOB, 1, true).fails("a peer was served after it had given wrong distances");
}

#[test]
fn a_ban_for_wrong_distances_is_owed_only_for_a_reply_that_was_read() {
    fn read(fixture: &mut Fixture, peer: NodeId) {
        fixture.emit(ADA, Event::Wire(WireEvent::ReplyRead { from: addr(peer) }));
    }
    let served = |then: fn(&mut Fixture)| {
        let mut fixture = defended(Check::DefencesKept, Defences { bans: BANS, ..Defences::NONE });
        let profile =
            Profile { challenge_expires_within: secs(2), ..Profile::clone(&fixture.history()[ADA].profile) };
        fixture.set_profile(ADA, profile).mislead();
        then(&mut fixture);
        fixture.wait(secs(5)).knock(BOB, 1, true).failed_checks().len()
    };
    assert_eq!(served(|_| {}), 1);
    assert_eq!(served(|fixture| read(fixture, BOB)), 1);
    assert_eq!(served(|fixture| read(fixture, CAL)), 0);
    assert_eq!(served(|fixture| _ = fixture.send(ADA, BOB, kind::Challenge, Vec::new())), 0);
}

#[test]
fn a_filter_excuses_and_forbids_what_it_rejects() {
    let filtered = |check| {
        let mut fixture = defended(check, Defences { filters_table: true, ..Defences::NONE });
        fixture.filter(ADA, |record| record.addr.port() != 1);
        fixture
    };
    let (good, bad) = (at(100, "1.1.1.1:9"), at(101, "1.1.1.1:1"));
    let mut fixture = filtered(Check::CommandTakesEffect);
    fixture.learn(&bad, false).undecided();
    fixture.learn(&good, false).fails(NEVER_STORED);
    let mut fixture = filtered(Check::DefencesKept);
    fixture.learn(&good, true).holds();
    fixture.learn(&bad, true).fails("a table holds a record that its filter rejects");
}

#[test]
fn a_subnet_gets_its_places_and_no_more() {
    let subnet_limit = Some(SubnetLimit { prefix_v4: 24, prefix_v6: None, per_bucket: 1, per_table: 2 });
    let with_one = |check| {
        let mut fixture = defended(check, Defences { subnet_limit, ..Defences::NONE });
        fixture.learn(&at(100, "1.1.1.1:9"), true);
        fixture
    };
    let (same_bucket, other_bucket) = (at(101, "1.1.1.2:9"), at(200, "1.1.1.3:9"));
    with_one(Check::CommandTakesEffect).learn(&same_bucket, false).holds();
    with_one(Check::CommandTakesEffect).learn(&other_bucket, false).fails(NEVER_STORED);
    with_one(Check::CommandTakesEffect).learn(&at(101, "1.1.2.2:9"), false).fails(NEVER_STORED);
    with_one(Check::DefencesKept)
        .learn(&same_bucket, true)
        .fails("a bucket holds too many records of one subnet");
    let mut fixture = with_one(Check::CommandTakesEffect);
    let moved = Record { seq: 2, ..at(100, "2.2.2.2:9") };
    fixture.command(ADA, Command::Learn(vec![same_bucket.clone()])).learn(&moved, true).holds();
    let mut fixture = with_one(Check::DefencesKept);
    fixture.learn(&other_bucket, true).holds();
    fixture.learn(&at(50, "1.1.1.4:9"), true).fails("a table holds too many records of one subnet");
}

#[test]
fn incoming_peers_get_their_places_and_no_more() {
    let dial = |check, stored: &[NodeId]| {
        let mut fixture = defended(check, Defences { incoming_per_bucket: Some(1), ..Defences::NONE });
        for peer in [CAL, DEE] {
            let handshake = fixture.wait(secs(1)).handshake(peer, ADA);
            fixture.deliver(&handshake).emit(ADA, Event::HandshakeAccepted { peer: tag(peer) });
            if stored.contains(&peer) {
                fixture.store(ADA, peer, 1);
            }
        }
        fixture.settle();
        fixture
    };
    dial(Check::TableKept, &[CAL]).holds();
    dial(Check::TableKept, &[]).fails("a peer was not stored after a handshake");
    dial(Check::DefencesKept, &[CAL]).holds();
    dial(Check::DefencesKept, &[CAL, DEE]).fails("a bucket holds too many incoming peers");
}

#[test]
fn a_handshake_from_another_address_stores_nothing() {
    let mut fixture = defended(Check::DefencesKept, Defences { verifies_addresses: true, ..Defences::NONE });
    let (bobs, cals) = (fixture.handshake(BOB, ADA), fixture.handshake(CAL, ADA).with_source(NodeId(99)));
    fixture.wait(millis(1)).deliver(&bobs).store(ADA, BOB, 1).holds();
    fixture.deliver(&cals).store(ADA, CAL, 1).fails("a handshake stored a record of another address");
}

#[test]
fn a_lookup_must_pass_over_a_rejected_record_unless_its_node_has_met_the_owner() {
    let returned = |has_met: bool| {
        let defences = Defences { filters_table: true, filters_lookups: true, ..Defences::NONE };
        let mut fixture = defended(Check::DefencesKept, defences);
        fixture.filter(ADA, |_| false);
        if has_met {
            fixture.emit(ADA, Event::HandshakeAccepted { peer: tag(BOB) });
        }
        let lookup = fixture.look_up(ADA, CAL);
        fixture.emit(ADA, Event::LookupEnded { lookup, found: records_of(&[BOB]) });
        fixture
    };
    returned(true).undecided();
    returned(false).fails("a lookup took a record that the filter rejects");
}

#[test]
fn a_datagram_may_be_awaited_if_a_request_to_its_sender_leaves_as_it_arrives() {
    let mut fixture = limited(Check::DefencesKept, PER_IP, None);
    let ping = fixture.knock(BOB, 3, true).send(BOB, ADA, kind::Ping, Vec::new());
    fixture.deliver(&ping).send(ADA, BOB, kind::Ping, Vec::new());
    fixture
        .emit(ADA, Event::Answered { peer: tag(BOB), wire_id: Digest::of(&[]), records: records([]) })
        .holds();
}

#[test]
fn the_eviction_of_another_peer_does_not_excuse_a_lookups_filter() {
    let defences = Defences { filters_table: true, filters_lookups: true, ..Defences::NONE };
    let mut fixture = defended(Check::DefencesKept, defences);
    fixture.filter(ADA, |record| record.id.tag() != tag(BOB));
    let lookup = fixture.store(ADA, DEE, 1).look_up(ADA, CAL);
    fixture.evict(ADA, DEE).emit(ADA, Event::LookupEnded { lookup, found: records_of(&[BOB]) });
    fixture.fails("a lookup took a record that the filter rejects");
}

#[test]
fn any_datagram_of_a_batch_that_exceeds_a_limit_may_be_dropped() {
    // The first datagram is read in a batch with so many others, and then come so many more.
    let ignored = |kind, batch: Option<usize>, later: usize| {
        let check = if kind == kind::Ping { Check::DeliveryHandled } else { Check::ValidHandshakeAccepted };
        let mut fixture = limited(check, RateLimits { total: THREE_A_SECOND, ..RateLimits::NONE }, None);
        let first = if kind == kind::Ping {
            fixture.send(BOB, ADA, kind, Vec::new())
        } else {
            fixture.handshake(BOB, ADA)
        };
        if batch.is_some() {
            fixture.batch(ADA);
        }
        fixture.deliver(&first);
        for _ in 0..batch.unwrap_or(0) {
            let opener = fixture.send(CAL, ADA, kind::Opener, Vec::new());
            fixture.deliver(&opener).send(ADA, CAL, kind::Challenge, Vec::new());
        }
        fixture.knock(CAL, later, true).wake(ADA).wait(secs(6));
        fixture
    };
    for (kind, cause) in [(kind::Ping, IGNORED), (kind::Handshake, "a valid handshake was refused")] {
        ignored(kind, Some(4), 0).holds();
        ignored(kind, Some(1), 0).fails(cause);
        ignored(kind, Some(0), 4).fails(cause);
        ignored(kind, None, 4).fails(cause);
    }
}

#[test]
fn a_limit_counts_a_batch_when_it_is_read() {
    let ignored = |count: u32| {
        let defences = Defences { rate_limits: PER_IP, ..Defences::NONE };
        let profile = Profile { defences, command_deadline: secs(5), reports: Reports::TAPPED, ..PROFILE };
        let mut fixture = Fixture::with(Check::DeliveryHandled, profile);
        (0..count).for_each(|_| _ = fixture.knock(BOB, 1, false).wait(millis(400) - micros(1)));
        fixture.read_late(ADA, count * millis(400)).wait(secs(6));
        fixture
    };
    ignored(4).holds();
    ignored(3).fails(IGNORED);
}
