//! What the stock checks still get wrong. Each test is expected to fail, and `tests/open-bugs/kit` runs it.

use super::checks::CheckSet;
use super::fixture::*;
use super::growth::{Allowance, COUNT_GROWTH, Growth, Holding};

const TAPPED: Profile = Profile { reports: Reports::TAPPED, ..PROFILE };

#[test]
#[ignore = "AA18 is open"]
fn a_slow_node_may_not_ignore_the_first_of_two_requests() {
    let mut fixture = Fixture::of(Check::DeliveryHandled);
    let ping = fixture.send(ADA, BOB, kind::Ping, vec![]);
    let retry = fixture.deliver(&ping).wait(millis(90)).send(ADA, BOB, kind::Ping, vec![]);
    fixture.deliver(&retry).wait(millis(1)).send(BOB, ADA, kind::Pong, vec![]);
    fixture.wake(CAL).wait(secs(1)).fails("a request arrived and was ignored");
}

#[test]
#[ignore = "AB3 is open"]
fn the_request_in_a_handshake_may_not_be_sent_again_at_once() {
    let mut fixture = Fixture::watched_by(CheckSet::ALL, TAPPED);
    let request = fixture.ask_on_wire(ADA, BOB, Query::Talk);
    fixture.handshake(ADA, BOB);
    fixture.send_on_wire(request, Query::Talk).send(ADA, BOB, kind::TalkRequest, vec![]);
    assert_ne!(fixture.reply_on_wire(request, &[]).wait(secs(2)).failed_checks(), []);
}

#[test]
#[ignore = "TH1 is a limit"]
fn a_lookup_may_not_spend_anothers_requests_on_a_dead_node() {
    let mut fixture = Fixture::with(Check::LookupFindsClosest, TAPPED);
    let lookup = fixture.calm().look_up(ADA, BOB);
    let distances = Vec::from_iter(tag(DEE).log_distance(tag(BOB)));
    let request = fixture.ask_on_wire(ADA, DEE, Query::FindNodes(distances));
    fixture.reply_on_wire(request, &[BOB, CAL]).look_up(ADA, BOB);
    for _ in 0..12 {
        fixture.emit(ADA, Event::Wire(WireEvent::OpenerSent { peer: tag(BOB) })).wait(REQUEST_DEADLINE);
    }
    fixture.wait(secs(1)).emit(ADA, Event::LookupEnded { lookup, found: records_of(&[DEE]) });
    fixture.fails("a lookup left out a closer node");
}

#[test]
#[ignore = "AA33 is a limit"]
fn a_nodes_own_ping_does_not_split_the_group_of_a_commanded_one_that_stays_unsent() {
    let mut fixture = Fixture::with(Check::RequestEndsOnce, TAPPED);
    fixture.handshake(ADA, BOB);
    let (request, origin, peer) = (RequestId(901), Origin::Command(Ticket(1)), tag(BOB));
    let (to, query) = (addr(BOB), Query::Ping);
    fixture.emit(ADA, Event::RequestStarted { request, origin, peer, to, query, wire_id: None });
    fixture.emit(ADA, Event::HandshakeAccepted { peer }).ask_on_wire(ADA, BOB, Query::Ping);
    assert_eq!(fixture.wait(2 * REQUEST_DEADLINE).circumstance(), super::circumstances::UNSENT_ON_RENEWAL);
}

#[test]
#[ignore = "DA7 is open"]
fn a_microsecond_of_a_threads_work_does_not_excuse_an_early_timeout() {
    let mut fixture = Fixture::with(Check::DeliveryHandled, TAPPED);
    let request = fixture.ask(ADA, BOB);
    fixture.work(ADA, true, micros(1), &[]).wait(millis(1)).wake(ADA).end(request, Reply::Missing);
    fixture.fails("a request timed out too soon");
}

const ALLOWED: Allowance = Allowance { bytes: 256 << 10, count: COUNT_GROWTH, new_peers: 500 };

#[test]
#[ignore = "DH6 is open"]
fn no_step_of_a_steady_leak_is_forgiven() {
    let after = |minutes: usize| Holding { bytes: 1_000_000 + minutes * 120_000, ..Holding::default() };
    let mut growth = Growth::from(after(0));
    assert!((1..=3).any(|minutes| growth.judge("ada", after(minutes), ALLOWED).is_some()));
}

#[test]
#[ignore = "OB3 is open"]
fn a_node_among_500_may_not_use_up_its_descriptors() {
    let full = Holding { files: 1024, ..Holding::default() };
    assert!(full.piled_up("ada", Holding::default(), ALLOWED).is_some());
}
