//! A violation just outside an excuse is still caught: one at another node, and one just after the excuse has ended.

use crate::discovery::fixture::*;
use std::time::Duration;

/// Disturbs a node, or its link with Bob, until now.
type Disturbance = fn(&mut Fixture, NodeId);

const STALL: Disturbance = |fixture, node| _ = fixture.stall(node, millis(5));
const MUTE: Disturbance = |fixture, node| _ = fixture.mute(node, true).wait(millis(5)).mute(node, false);
const FORGERY: Disturbance = |fixture, node| _ = fixture.forge(BOB, node);
const PAUSE: Disturbance = |fixture, node| _ = fixture.pause(node, millis(5));
const DELAY: Disturbance = |fixture, node| _ = fixture.delay(BOB, node);
const LOSSES: Disturbance = |fixture, node| _ = fixture.lose(BOB, node).lose(node, BOB);
const CRASH: Disturbance = |fixture, node| _ = fixture.chat(node, BOB).restart(node);

/// Ada's violation is excused for `reach` after each of these has disturbed her, and no longer.
#[track_caller]
fn is_bounded(check: Check, disturbances: &[Disturbance], reach: Duration, violate: impl Fn(&mut Fixture)) {
    for (index, disturb) in disturbances.iter().enumerate() {
        for (node, after, is_caught) in
            [(ADA, reach, false), (ADA, reach + micros(1), true), (CAL, Duration::ZERO, true)]
        {
            let profile = Profile { reports: Reports::TAPPED, keeps_partial_replies: true, ..PROFILE };
            let mut fixture = Fixture::with(check, profile);
            disturb(fixture.wait(secs(60)), node);
            violate(fixture.wait(after));
            let failed = fixture.wake(DEE).wait(secs(1)).failed_checks();
            assert_eq!(
                failed,
                Vec::from_iter(is_caught.then_some(check)),
                "{after:?} after disturbance {index} of {node:?}"
            );
        }
    }
}

fn accept(fixture: &mut Fixture) {
    fixture.emit(ADA, Event::HandshakeAccepted { peer: tag(BOB) });
}

#[test]
fn a_wrong_signature_accepted() {
    is_bounded(Check::SessionsSound, &[STALL], Duration::ZERO, |fixture| {
        accept(fixture.greet_falsely(BOB, ADA))
    });
}

#[test]
fn a_handshakes_request_ignored() {
    is_bounded(Check::DeliveryHandled, &[STALL, BATCH, FORGERY], Duration::ZERO, |fixture| {
        fixture.ask_on_wire(BOB, ADA, Query::Ping);
        let handshake = fixture.handshake(BOB, ADA);
        accept(fixture.deliver(&handshake).wait(millis(10)).wake(ADA));
    });
}

#[test]
fn records_that_no_answer_gave() {
    is_bounded(Check::ReplyMatchesRequest, &[STALL, MUTE], Duration::ZERO, |fixture| {
        let request = fixture.find_nodes(BOB, ADA, &[256]);
        let [first, ..] = fixture.split_reply(ADA, BOB);
        fixture.deliver(&first).end(request, Reply::Partial(records([1])));
    });
}

#[test]
fn a_reply_that_never_came() {
    is_bounded(Check::ReplyMatchesRequest, &[FORGERY], SETTLING, |fixture| {
        _ = fixture.set_profile(BOB, Profile { reports: Reports::NONE, ..PROFILE }).ping(ADA, BOB)
    });
}

#[test]
fn a_request_ignored() {
    is_bounded(Check::DeliveryHandled, &[MUTE], SETTLING, |fixture| {
        let ping = fixture.send(BOB, ADA, kind::Ping, vec![]);
        fixture.deliver(&ping);
    });
}

#[test]
fn a_reply_ignored() {
    is_bounded(Check::DeliveryHandled, &[MUTE], SETTLING, |fixture| {
        let request = fixture.ask(ADA, BOB);
        let pong = fixture.answer(request, []).send(BOB, ADA, kind::Pong, vec![]);
        fixture.deliver(&pong);
    });
}

#[test]
fn a_part_dropped() {
    is_bounded(Check::DeliveryHandled, &[STALL], Duration::ZERO, |fixture| {
        let request = fixture.find_nodes(ADA, BOB, &[256]);
        let [first, ..] = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        fixture.deliver(&first).wait(REPLY_TIMEOUT).end(request, Reply::Missing);
    });
}

#[test]
fn an_early_timeout() {
    for (disturbance, reach) in [(STALL, Duration::ZERO), (MUTE, SETTLING)] {
        is_bounded(Check::DeliveryHandled, &[disturbance], reach, |fixture| {
            let request = fixture.ask(ADA, BOB);
            fixture.wait(millis(1)).wake(ADA).end(request, Reply::Missing);
        });
    }
}

#[test]
fn a_valid_handshake_refused() {
    is_bounded(Check::ValidHandshakeAccepted, &[MUTE], SETTLING, |fixture| {
        let handshake = fixture.handshake(BOB, ADA);
        fixture.deliver(&handshake);
    });
}

#[test]
fn a_failed_request() {
    let disturbances = [STALL, BATCH, MUTE, PAUSE, DELAY, LOSSES, CRASH];
    is_bounded(Check::UndisturbedRequestSucceeds, &disturbances, SETTLING, |fixture| {
        _ = fixture.ping_in_vain(ADA, BOB)
    });
}

/// A datagram has waited for the end of a pause, in the shape `batches`.
const BATCH: Disturbance = |fixture, node| _ = fixture.pause(node, millis(5)).batch(node);

#[test]
fn a_batch_excuses_only_what_may_be_mistaken_at_that_instant() {
    is_bounded(Check::SessionsSound, &[BATCH], Duration::ZERO, |fixture| {
        accept(fixture.greet_falsely(BOB, ADA))
    });
    let tapped = |check| {
        Fixture::with(check, Profile { reports: Reports::TAPPED, keeps_partial_replies: true, ..PROFILE })
    };
    for lag in [Duration::ZERO, micros(1)] {
        let mut fixture = tapped(Check::DeliveryHandled);
        let request = fixture.ask(ADA, BOB);
        BATCH(&mut fixture, ADA);
        fixture.wait(lag).wake(ADA).end(request, Reply::Missing);
        if lag.is_zero() {
            fixture.undecided()
        } else {
            fixture.fails("a request timed out too soon")
        }

        let mut fixture = tapped(Check::DeliveryHandled);
        let ping = fixture.send(CAL, ADA, kind::Ping, vec![]);
        fixture.deliver(&ping).send(ADA, CAL, kind::Pong, vec![]);
        let request = fixture.find_nodes(ADA, BOB, &[256]);
        let [first, ..] = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        BATCH(fixture.wait(REPLY_TIMEOUT), ADA);
        fixture.deliver(&first).wait(lag).end(request, Reply::Missing);
        if lag.is_zero() { fixture.holds() } else { fixture.fails("a partial reply counted as none") }
    }

    let mut fixture = tapped(Check::DeliveryHandled);
    let ping = fixture.send(BOB, ADA, kind::Ping, vec![]);
    BATCH(&mut fixture, ADA);
    fixture.deliver(&ping).wake(DEE).wait(secs(1)).fails("a request arrived and was ignored");

    let mut fixture = tapped(Check::ReplyMatchesRequest);
    let request = fixture.find_nodes(BOB, ADA, &[256]);
    BATCH(&mut fixture, ADA);
    let [first, ..] = fixture.split_reply(ADA, BOB);
    fixture
        .deliver(&first)
        .end(request, Reply::Partial(records([1])))
        .fails("a request took another's reply");
}

#[test]
fn an_open_challenge_excuses_nothing_beyond_its_peer_its_life_and_its_doubt() {
    const OPEN_FOR: Duration = secs(2);
    const KEPT_FOR: Duration = PROFILE.session_lifetime;
    type Step = fn(&mut Fixture) -> &mut Fixture;
    fn challenge(fixture: &mut Fixture, peer: NodeId, kind: seedbed_node::Kind) -> &mut Fixture {
        let cause = fixture.wait(millis(1)).send(peer, ADA, kind, vec![]);
        fixture.deliver(&cause).send(ADA, peer, kind::Challenge, b"open".to_vec());
        fixture
    }
    fn shake(fixture: &mut Fixture) -> &mut Fixture {
        let handshake = fixture.wait(millis(1)).handshake(BOB, ADA);
        accept(fixture.deliver(&handshake));
        fixture.send(ADA, BOB, kind::Pong, vec![]);
        fixture
    }
    // What follows a request that succeeded. Then whether it excuses a node that keeps its session, and one that drops it.
    let rows: [(Step, bool, bool); 11] = [
        (|it| challenge(it, BOB, kind::Opener), false, true),
        (|it| challenge(it, BOB, kind::Ping), true, true),
        (|it| challenge(it, CAL, kind::Ping), false, false),
        (|it| challenge(it, BOB, kind::Ping).wait(OPEN_FOR), true, true),
        (|it| challenge(it, BOB, kind::Ping).wait(OPEN_FOR + micros(1)), false, false),
        (|it| challenge(it, BOB, kind::Ping).restart(ADA), false, false),
        (|it| shake(it), false, false),
        (|it| challenge(shake(it), BOB, kind::Opener), true, true),
        (|it| challenge(it.wait(millis(1)).restart(BOB), BOB, kind::Opener), true, true),
        (|it| challenge(it.wait(KEPT_FOR - millis(2)), BOB, kind::Opener), false, true),
        (|it| challenge(it.wait(KEPT_FOR), BOB, kind::Opener), true, true),
    ];
    for (row, (step, excuses_keeper, excuses_dropper)) in rows.into_iter().enumerate() {
        for (drops, is_reply) in [(false, false), (false, true), (true, false), (true, true)] {
            let profile = Profile {
                drops_session_on_challenging: drops,
                challenge_expires_within: OPEN_FOR,
                ..PROFILE
            };
            let mut fixture = Fixture::with(Check::DeliveryHandled, profile);
            step(fixture.wait(millis(1)).ping(ADA, BOB));
            if is_reply {
                let request = fixture.ask(ADA, BOB);
                fixture.answer(request, []);
            }
            let ignored = fixture.send(BOB, ADA, if is_reply { kind::Pong } else { kind::Ping }, vec![]);
            let failed = fixture.deliver(&ignored).wake(DEE).wait(secs(1)).failed_checks();
            let is_excused = if drops { excuses_dropper } else { excuses_keeper };
            assert_eq!(failed.is_empty(), is_excused, "row {row}, drops: {drops}, a reply: {is_reply}");
        }
    }
}

#[test]
fn a_closer_node_left_out() {
    for (disturbances, reach) in [(&[STALL, BATCH][..], Duration::ZERO), (&[MUTE], SETTLING)] {
        is_bounded(Check::LookupFindsClosest, disturbances, reach, |fixture| {
            let lookup = fixture.look_up(ADA, BOB);
            let distances = Vec::from_iter(tag(DEE).log_distance(tag(BOB)));
            let request = fixture.ask_on_wire(ADA, DEE, Query::FindNodes(distances));
            fixture
                .reply_on_wire(request, &[BOB])
                .emit(ADA, Event::LookupEnded { lookup, found: records_of(&[DEE]) });
        });
    }
}

#[test]
fn a_request_not_sent() {
    is_bounded(Check::RequestEndsOnce, &[MUTE], SETTLING, |fixture| {
        fixture.set_profile(ADA, Profile { sends_within: Some(millis(10)), ..PROFILE });
        fixture.start_unsent(ADA, BOB, Origin::Upkeep, Query::Ping);
    });
}

#[test]
fn a_live_peer_evicted() {
    is_bounded(Check::TableKept, &[STALL, BATCH, MUTE, PAUSE, DELAY, LOSSES, CRASH], SETTLING, |fixture| {
        fixture.store(ADA, BOB, 1).ping(ADA, BOB).evict(ADA, BOB);
    });
}

#[test]
fn a_live_peer_left_out_of_an_answer() {
    is_bounded(Check::AnswerTrue, &[STALL, BATCH, MUTE, PAUSE, DELAY, LOSSES, CRASH], SETTLING, |fixture| {
        let request = fixture.store(ADA, BOB, 1).ping(ADA, BOB).wait(millis(1)).find_nodes(DEE, ADA, &[249]);
        fixture.answer(request, []);
    });
}

#[test]
fn a_lookup_that_stalls() {
    is_bounded(Check::LookupSound, &[MUTE], SETTLING, |fixture| {
        let lookup = fixture.store(ADA, BOB, 1).look_up(ADA, CAL);
        fixture.wait(secs(10)).emit(ADA, Event::LookupEnded { lookup, found: records([]) });
    });
}

#[test]
fn work_excuses_no_ignored_datagram() {
    for (is_stall, time) in [(false, micros(1)), (false, secs(1)), (true, micros(1)), (true, secs(1))] {
        let mut fixture = Fixture::of(Check::DeliveryHandled);
        let ping = fixture.send(BOB, ADA, kind::Ping, vec![]);
        fixture.deliver(&ping).work(ADA, is_stall, time, &[]).wake(DEE).wait(COMMAND_DEADLINE).holds();
        fixture.wait(micros(1)).fails("a request arrived and was ignored");

        let request = fixture.ask(ADA, BOB);
        let pong = fixture.answer(request, []).send(BOB, ADA, kind::Pong, vec![]);
        fixture.deliver(&pong).work(ADA, is_stall, time, &[]).wake(DEE).wait(REPLY_TIMEOUT);
        fixture.fails("a whole reply arrived and was ignored");
    }
    let mut fixture = Fixture::of(Check::DeliveryHandled);
    let ping = fixture.send(BOB, ADA, kind::Ping, vec![]);
    fixture.work(ADA, true, secs(1), &[&ping]).wake(DEE).wait(secs(1));
    fixture.fails("a request arrived and was ignored");
}

#[test]
fn a_timer_may_overtake_a_reply_that_waits_for_a_busy_thread() {
    let mut fixture = Fixture::with(Check::DeliveryHandled, Profile { reports: Reports::TAPPED, ..PROFILE });
    let ping = fixture.send(CAL, ADA, kind::Ping, vec![]);
    fixture.deliver(&ping).send(ADA, CAL, kind::Pong, vec![]);
    let request = fixture.ask(ADA, BOB);
    let pong = fixture.answer(request, []).send(BOB, ADA, kind::Pong, vec![]);
    fixture
        .work(ADA, true, REPLY_TIMEOUT, &[&pong])
        .end(request, Reply::Missing)
        .wake(DEE)
        .wait(secs(1))
        .holds();
}

#[test]
fn only_work_that_matters_to_a_timeout_excuses_a_failed_request() {
    const HEAVY: Disturbance = |fixture, node| _ = fixture.work(node, false, REPLY_TIMEOUT / 10, &[]);
    const STEADY: Disturbance =
        |fixture, node| (0..50).for_each(|_| _ = fixture.wait(millis(1)).work(node, true, millis(1), &[]));
    is_bounded(Check::UndisturbedRequestSucceeds, &[HEAVY, STEADY], SETTLING, |fixture| {
        _ = fixture.ping_in_vain(ADA, BOB)
    });
    let mut fixture = Fixture::of(Check::UndisturbedRequestSucceeds);
    (0..1000).for_each(|_| _ = fixture.wait(millis(10)).work(BOB, false, micros(100), &[]));
    fixture.ping_in_vain(ADA, BOB).fails("a request to a live peer failed");
}

#[test]
fn failed_sends_do_not_settle_during_a_sleep() {
    for (awake, is_caught) in [(millis(1), false), (SETTLING + micros(1), true)] {
        let mut fixture = Fixture::of(Check::DeliveryHandled);
        MUTE(&mut fixture, ADA);
        let ping = fixture.wait(awake).sleep(ADA, secs(30)).send(BOB, ADA, kind::Ping, vec![]);
        assert_eq!(
            fixture.deliver(&ping).wake(DEE).wait(secs(1)).failed_checks().len(),
            usize::from(is_caught)
        );
    }
}
