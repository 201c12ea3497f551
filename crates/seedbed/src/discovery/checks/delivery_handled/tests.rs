use crate::discovery::fixture::*;

#[test]
fn a_request_that_arrives_is_answered_or_challenged_whatever_the_faults() {
    let ping = |response| {
        let mut fixture = Fixture::of(super::CHECK);
        let ping = fixture.lose(ADA, BOB).lose(BOB, ADA).send(ADA, BOB, kind::Ping, vec![]);
        fixture.deliver(&ping).send(BOB, ADA, response, vec![]);
        fixture.wake(CAL).wait(secs(1));
        fixture
    };
    ping(kind::Pong).holds();
    ping(kind::Challenge).holds();
    ping(kind::Ping).fails("a request arrived and was ignored");
}

#[test]
fn a_reply_must_end_its_request_once_every_part_has_arrived() {
    let reply = |arriving: &[usize], ends: bool| {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        let parts = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        arriving.iter().for_each(|&part| _ = fixture.deliver(&parts[part]));
        fixture.wait(REPLY_TIMEOUT).end(request, if ends { complete([1, 2, 3]) } else { Reply::Missing });
        fixture.wake(CAL).wait(secs(1));
        fixture
    };
    reply(&[2, 0, 1], true).holds();
    reply(&[2, 0, 0], false).holds();
    reply(&[2, 0, 1], false).fails("a whole reply arrived and was ignored");
}

#[test]
fn a_reply_from_an_address_that_has_changed_hands_may_be_challenged_unseen() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(ADA, BOB);
    let parts = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
    parts.iter().for_each(|part| _ = fixture.deliver_astray(part));
    fixture.wait(REPLY_TIMEOUT).end(request, Reply::Missing).wake(CAL).wait(secs(1));
    assert!(fixture.failed_checks().is_empty());
}

#[test]
fn nor_need_a_part_from_such_an_address_be_kept() {
    let ended = |is_astray| {
        let mut fixture = Fixture::with(super::CHECK, Profile { keeps_partial_replies: true, ..PROFILE });
        let request = fixture.ask(ADA, BOB);
        let parts = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        _ = if is_astray { fixture.deliver_astray(&parts[0]) } else { fixture.deliver(&parts[0]) };
        fixture.wait(REPLY_TIMEOUT).end(request, Reply::Missing);
        fixture
    };
    assert!(ended(true).failed_checks().is_empty());
    ended(false).fails("a partial reply counted as none");
}

#[test]
fn a_request_may_not_time_out_early() {
    let mut fixture = Fixture::of(super::CHECK);
    let patient = fixture.ask(ADA, BOB);
    let hasty = fixture.wait(micros(1)).ask(ADA, CAL);
    fixture.wait(REPLY_TIMEOUT - micros(1)).wake(ADA).end(patient, Reply::Missing).holds();
    fixture.end(hasty, Reply::Missing).fails("a request timed out too soon");
}

#[test]
fn a_request_that_is_refused_at_once_was_not_ended_by_a_timer_that_came_before_it() {
    for origin in [Origin::Command(Ticket(1)), Origin::Upkeep] {
        let refused = |wakes_after| {
            let mut fixture = Fixture::of(super::CHECK);
            let request = fixture.wake(ADA).start_unsent(ADA, BOB, origin, Query::Ping);
            if wakes_after {
                fixture.wake(ADA);
            }
            fixture.end(request, Reply::Missing);
            fixture
        };
        refused(false).undecided();
        refused(true).fails("a request timed out too soon");
    }
    // The timer may still end an earlier request too soon.
    let mut fixture = Fixture::of(super::CHECK);
    let hasty = fixture.ask(ADA, BOB);
    let refused = fixture.wait(millis(1)).wake(ADA).ask(ADA, CAL);
    fixture.end(refused, Reply::Missing).end(hasty, Reply::Missing).fails("a request timed out too soon");
}

#[test]
fn a_request_that_has_left_may_not_be_given_up_in_the_turn_that_began_it() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.wake(ADA).start_unsent(ADA, BOB, Origin::Liveness, Query::Ping);
    fixture.send(ADA, BOB, kind::Ping, vec![]);
    fixture.end(request, Reply::Missing).fails("a request timed out too soon");
}

#[test]
fn a_stall_excuses_the_reply_that_it_holds_up_and_an_early_end() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(ADA, BOB);
    let parts = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
    parts.iter().for_each(|part| _ = fixture.deliver(part));
    fixture.stall(ADA, millis(1)).end(request, Reply::Missing);
    fixture.wake(CAL).wait(secs(1)).holds();
}

#[test]
fn the_calm_tail_is_judged_too() {
    let mut fixture = Fixture::of(super::CHECK);
    let ping = fixture.calm().send(ADA, BOB, kind::Ping, vec![]);
    fixture.deliver(&ping).wake(CAL).wait(secs(1)).fails("a request arrived and was ignored");
    let hasty = fixture.ask(ADA, CAL);
    fixture.wait(millis(1)).wake(ADA).end(hasty, Reply::Missing).fails("a request timed out too soon");
}

#[test]
fn a_pause_does_not_excuse_an_early_end() {
    let mut fixture = Fixture::of(super::CHECK);
    let hasty = fixture.ask(ADA, CAL);
    fixture.pause(ADA, millis(1)).wake(ADA).end(hasty, Reply::Missing).fails("a request timed out too soon");
}

#[test]
fn a_node_whose_sends_fail_owes_no_answer_until_it_has_settled() {
    let mut fixture = Fixture::of(super::CHECK);
    let ping = fixture.mute(BOB, true).send(ADA, BOB, kind::Ping, vec![]);
    fixture.deliver(&ping).wake(CAL).wait(secs(1)).mute(BOB, false).wait(SETTLING + micros(1)).undecided();
    fixture.deliver(&ping).wake(CAL).wait(secs(1)).fails("a request arrived and was ignored");
}

#[test]
fn a_node_may_promise_to_keep_the_parts_that_arrive() {
    let ended = |reply| {
        let mut fixture = Fixture::with(super::CHECK, Profile { keeps_partial_replies: true, ..PROFILE });
        let request = fixture.ask(ADA, BOB);
        let [first, ..] = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        fixture.deliver(&first).wait(REPLY_TIMEOUT).end(request, reply);
        fixture
    };
    ended(Reply::Partial(records([1]))).holds();
    ended(Reply::Missing).fails("a partial reply counted as none");
}

/// Ada has promised to keep parts, and these arrive of an answer that Bob gives so many times.
fn kept(answer: &[NodeId], times: usize, arriving: &[usize], kept: &[NodeId]) -> Fixture {
    let mut fixture = Fixture::with(super::CHECK, Profile { keeps_partial_replies: true, ..PROFILE });
    let request = fixture.ask(ADA, BOB);
    for _ in 0..times {
        let parts = fixture.wait(millis(1)).answer_with(request, records_of(answer)).split_reply(BOB, ADA);
        arriving.iter().for_each(|&part| _ = fixture.deliver(&parts[part]));
    }
    fixture.wait(REPLY_TIMEOUT).end(request, Reply::Partial(records_of(kept)));
    fixture
}

#[test]
fn a_partial_reply_holds_the_records_of_its_parts() {
    const LACKS: &str = "a partial reply lacks records that arrived";
    let answer @ [a, b, c, d, e] = [101, 102, 103, 104, 105].map(NodeId);
    kept(&answer, 1, &[0, 2], &[a, b, e]).holds();
    kept(&answer, 1, &[1, 1], &[c]).holds();
    kept(&answer, 1, &[1], &[]).fails(LACKS);
    kept(&answer, 1, &[0, 1], &[a]).fails(LACKS);
    kept(&answer, 1, &[0, 1], &[c, d]).fails(LACKS);
    kept(&answer, 1, &[1, 2], &[c, d]).fails(LACKS);
    // A node may drop its own record, and may start again with each answer.
    kept(&[ADA, b, c], 1, &[0], &[]).holds();
    kept(&answer, 2, &[0, 1], &[a, c]).holds();
    kept(&answer, 2, &[0, 1], &[c]).fails(LACKS);
    kept(&answer, 2, &[0, 1], &[]).fails(LACKS);
}

#[test]
fn a_prompt_answer_to_a_retry_does_not_make_up_for_an_ignored_request() {
    let retried = |lag| {
        let mut fixture = Fixture::of(super::CHECK);
        let ping = fixture.send(ADA, BOB, kind::Ping, vec![]);
        let retry = fixture.deliver(&ping).wait(millis(10)).send(ADA, BOB, kind::Ping, vec![]);
        fixture.deliver(&retry).wait(lag).send(BOB, ADA, kind::Pong, vec![]);
        fixture.wake(CAL).wait(secs(1));
        fixture
    };
    retried(millis(0)).fails("a request arrived and was ignored");
    // A slow node may answer both at once.
    retried(millis(1)).holds();
}

#[test]
fn nor_does_taking_a_second_reply_make_up_for_ignoring_the_first() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(ADA, BOB);
    for _ in 0..2 {
        let pong = fixture.wait(millis(10)).answer(request, []).send(BOB, ADA, kind::Pong, vec![]);
        fixture.deliver(&pong);
    }
    fixture.end(request, complete([])).wait(secs(1)).fails("a whole reply arrived and was ignored");
}

#[test]
fn a_timer_may_overtake_a_reply_that_waited_unread() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(ADA, BOB);
    let pong = fixture.answer(request, []).send(BOB, ADA, kind::Pong, vec![]);
    fixture.wait(REPLY_TIMEOUT - millis(1)).deliver(&pong).block(ADA, millis(5));
    fixture.end(request, Reply::Missing).wait(secs(1)).holds();
}

#[test]
fn a_damaged_datagram_may_end_a_request_at_the_instant_of_a_timer() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(ADA, BOB);
    fixture.wait(millis(1)).wake(ADA).forge(BOB, ADA).end(request, Reply::Missing).undecided();
    let request = fixture.ask(ADA, BOB);
    fixture.wait(millis(1)).wake(ADA).end(request, Reply::Missing).fails("a request timed out too soon");
}

const DEAF: &str = "the request in a handshake was ignored";

fn accept(fixture: &mut Fixture) -> &mut Fixture {
    fixture.emit(BOB, Event::HandshakeAccepted { peer: tag(ADA) })
}

/// A handshake with a request of Ada's has just reached Bob.
fn shaken(reports: Reports) -> (Fixture, Asked) {
    let mut fixture = Fixture::with(super::CHECK, Profile { reports, ..PROFILE });
    let request = fixture.ask(ADA, BOB);
    let handshake = fixture.send_on_wire(request, Query::Ping).handshake(ADA, BOB);
    fixture.wait(millis(1)).deliver(&handshake);
    (fixture, request)
}

#[test]
fn the_request_in_an_accepted_handshake_is_answered() {
    let (mut fixture, _) = shaken(Reports::ALL);
    accept(&mut fixture).send(BOB, ADA, kind::Pong, vec![]);
    fixture.wake(CAL).wait(secs(1)).holds();
    accept(&mut shaken(Reports::ALL).0).wake(CAL).wait(secs(1)).fails(DEAF);
    // Whether it may refuse the handshake is for another check to say.
    shaken(Reports::ALL).0.wake(CAL).wait(secs(1)).undecided();
}

#[test]
fn the_answer_to_a_retry_shows_that_a_handshake_was_accepted_and_its_request_ignored() {
    for reports in [Reports::TAPPED, Reports { handshakes: false, ..Reports::ALL }] {
        let (mut fixture, request) = shaken(reports);
        let retry = fixture.wait(millis(10)).send(ADA, BOB, kind::Ping, vec![]);
        fixture.deliver(&retry);
        if reports.handshakes {
            accept(&mut fixture);
        }
        let answered = Event::Answered { peer: tag(ADA), wire_id: request.wire_id(), records: records([]) };
        fixture.emit(BOB, answered).send(BOB, ADA, kind::Pong, vec![]);
        fixture.wake(CAL).wait(secs(1)).fails(DEAF);
    }
    let (mut slow, _) = shaken(Reports::TAPPED);
    accept(slow.wait(millis(10)).wake(BOB)).send(BOB, ADA, kind::Pong, vec![]);
    slow.wake(CAL).wait(secs(1)).holds();
}

#[test]
fn a_handshake_that_carries_a_reply_needs_no_answer() {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(BOB, ADA);
    let answered = Event::Answered { peer: tag(BOB), wire_id: request.wire_id(), records: records([]) };
    let handshake = fixture.emit(ADA, answered).handshake(ADA, BOB);
    accept(fixture.deliver(&handshake)).wake(CAL).wait(secs(1)).undecided();
}

#[test]
fn a_challenge_excuses_nothing_once_the_request_in_its_handshake_is_answered() {
    let (mut fixture, request) = shaken(Reports { handshakes: false, ..Reports::ALL });
    let answered = Event::Answered { peer: tag(ADA), wire_id: request.wire_id(), records: records([]) };
    fixture.emit(BOB, answered).send(BOB, ADA, kind::Pong, vec![]);
    let ping = fixture.wait(millis(10)).send(ADA, BOB, kind::Ping, vec![]);
    fixture.deliver(&ping).wake(CAL).wait(secs(1)).fails("a request arrived and was ignored");
}

#[test]
fn a_prompt_answer_to_a_copy_does_not_make_up_for_an_ignored_request() {
    let mut fixture = Fixture::of(super::CHECK);
    let ping = fixture.send(ADA, BOB, kind::Ping, vec![]);
    fixture.deliver(&ping).wait(millis(10)).duplicate(&ping).send(BOB, ADA, kind::Pong, vec![]);
    fixture.wake(CAL).wait(secs(1)).fails("a request arrived and was ignored");
}

const IGNORED: &str = "a whole reply arrived and was ignored";

/// Bob answers twice, the second time with this key and this last record. His parts are numbered from 0 to 5, and
/// Ada ignores those that arrive.
fn answered_twice(key: u8, last: u32, arriving: &[usize]) -> Fixture {
    let mut fixture = Fixture::of(super::CHECK);
    let request = fixture.ask(ADA, BOB);
    let parts = [(0, 3), (key, last)].map(|(key, last)| {
        let encrypted = Event::Encrypted { key: Digest([key; 8]), nonce: [0; 12], tag: [0; 4] };
        fixture.wait(millis(1)).answer(request, [1, 2, last]).emit(BOB, encrypted).split_reply(BOB, ADA)
    });
    arriving.iter().for_each(|&part| _ = fixture.deliver(&parts.as_flattened()[part]));
    fixture.wake(CAL).wait(secs(1));
    fixture
}

#[test]
fn a_whole_answer_to_a_retry_completes_its_request() {
    for (key, last) in [(0, 3), (1, 3), (0, 4)] {
        answered_twice(key, last, &[0, 3, 4, 5]).fails(IGNORED);
        answered_twice(key, last, &[0, 1, 2]).fails(IGNORED);
        answered_twice(key, last, &[0, 4, 5]).holds();
    }
}

#[test]
fn only_a_part_of_an_unlike_answer_lets_a_node_start_again() {
    for arriving in [[3, 0, 4, 5], [3, 0, 1, 2]] {
        answered_twice(0, 3, &arriving).fails(IGNORED);
        answered_twice(1, 3, &arriving).holds();
        answered_twice(0, 4, &arriving).holds();
    }
}

#[test]
fn a_forged_part_lets_a_node_start_again_only_if_there_is_another_answer() {
    let forged_between = |answers| {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        let parts = Vec::from_iter((0..answers).map(|key| {
            let encrypted = Event::Encrypted { key: Digest([key; 8]), nonce: [0; 12], tag: [0; 4] };
            fixture.wait(millis(1)).answer(request, [1, 2, 3]).emit(BOB, encrypted).split_reply(BOB, ADA)
        }));
        fixture.deliver(&parts[0][0]).forge_part(BOB, ADA).deliver(&parts[0][1]).deliver(&parts[0][2]);
        fixture.wake(CAL).wait(secs(1));
        fixture
    };
    forged_between(1).fails(IGNORED);
    forged_between(2).holds();
}

#[test]
fn two_answers_of_one_instant_are_each_judged() {
    for (arriving, ending) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut fixture = Fixture::of(super::CHECK);
        let requests = [(); 2].map(|()| fixture.ask(ADA, BOB));
        let pongs = requests.map(|request| {
            fixture.answer(request, []).send(BOB, ADA, kind::Pong, request.wire_id().0.into())
        });
        fixture.deliver(&pongs[arriving]).end(requests[ending], complete([])).wake(CAL).wait(secs(1));
        if arriving == ending { fixture.holds() } else { fixture.fails(IGNORED) }
    }
}

/// Bob answers with three parts of three records, to each of which he adds so many bytes. Ada gets some parts.
fn kept_of_nine(overhead: usize, times: usize, arriving: &[usize], kept: &[u32]) -> Fixture {
    packed_nine(false, overhead, times, arriving, kept)
}

fn packed_nine(is_told: bool, overhead: usize, times: usize, arriving: &[usize], kept: &[u32]) -> Fixture {
    let mut fixture = Fixture::with(super::CHECK, Profile { keeps_partial_replies: true, ..PROFILE });
    let sized =
        |n: u32| Record { bytes: vec![0; 120 + n as usize * 77 % 180], ..record(NodeId(100 + n), 1, "") };
    let all = Vec::from_iter((0..9).map(sized));
    let request = fixture.command(BOB, Command::Learn(all.clone())).ask(ADA, BOB);
    for _ in 0..times {
        fixture.wait(millis(1)).answer_with(request, all.iter().map(Record::tag).collect());
        let parts = Vec::from_iter((1..).zip(all.chunks(3)).map(|(part, records)| {
            let bytes = overhead + records.iter().map(|record| record.bytes.len()).sum::<usize>();
            if is_told {
                fixture.emit(BOB, Event::Packed(3));
            }
            fixture.send(BOB, ADA, seedbed_node::Label::new(kind::Nodes).part(part, 3), vec![0; bytes])
        }));
        arriving.iter().for_each(|&part| _ = fixture.deliver(&parts[part]));
    }
    fixture.wait(REPLY_TIMEOUT).end(request, Reply::Partial(kept.iter().map(|&n| sized(n).tag()).collect()));
    fixture
}

#[test]
fn a_partial_reply_may_lose_no_record_of_any_part() {
    for (arriving, times) in
        [&[0][..], &[1], &[2], &[0, 1], &[0, 2], &[2, 1]].into_iter().zip([1, 2].repeat(3))
    {
        let brought = Vec::from_iter((0..9).filter(|&n| arriving.contains(&(n as usize / 3))));
        // Padding hides where a part ends, and must not get the node blamed.
        for overhead in [0, 105, 200, 700] {
            kept_of_nine(overhead, times, arriving, &brought).holds();
        }
        for lost in &brought {
            let kept = Vec::from_iter(brought.iter().copied().filter(|n| n != lost));
            kept_of_nine(105, times, arriving, &kept).fails("a partial reply lacks records that arrived");
        }
    }
}

#[test]
fn a_peer_that_is_not_ours_excuses_an_early_end_only_by_sending_parts() {
    let gave_up = |kind| {
        let mut fixture = Fixture::of(super::CHECK);
        let datagram = fixture.disown(BOB).send(BOB, ADA, kind, vec![]);
        let hasty = fixture.deliver_astray(&datagram).ask(ADA, BOB);
        fixture.wait(millis(1)).wake(ADA).end(hasty, Reply::Missing);
        fixture
    };
    gave_up(kind::Nodes).undecided();
    gave_up(kind::Pong).fails("a request timed out too soon");
}

#[test]
fn a_copy_of_an_old_handshake_is_not_made_valid_by_a_newer_challenge() {
    let (reports, mut sent) = (Reports { handshakes: false, ..Reports::ALL }, 0);
    let mut fixture = Fixture::with(super::CHECK, Profile { reports, ..PROFILE });
    let mut pong = |fixture: &mut Fixture| {
        sent += 1;
        let answered = Event::Answered { peer: tag(ADA), wire_id: Digest([sent; 8]), records: records([]) };
        fixture.emit(BOB, answered).send(BOB, ADA, kind::Pong, vec![]);
    };
    let old = fixture.handshake(ADA, BOB);
    pong(fixture.deliver(&old));
    fixture.wait(millis(1)).send(BOB, ADA, kind::Challenge, b"newer".to_vec());
    let ping = fixture.duplicate(&old).wait(millis(10)).send(ADA, BOB, kind::Ping, vec![]);
    pong(fixture.deliver(&ping));
    fixture.wake(CAL).wait(secs(1)).holds();
}

/// Bob sends a part of three, with room for a record or two.
fn filled(fixture: &mut Fixture, part: u8) -> Packet {
    fixture.send(BOB, ADA, seedbed_node::Label::new(kind::Nodes).part(part, 3), vec![0; 400])
}

#[test]
fn an_answer_whose_parts_left_one_by_one_may_be_the_one_that_is_kept() {
    let mut fixture = Fixture::with(super::CHECK, Profile { keeps_partial_replies: true, ..PROFILE });
    let request = fixture.ask(ADA, BOB);
    for arriving in [0, 1] {
        let first = filled(fixture.wait(millis(1)).answer(request, [1, 2, 3]), 1);
        let parts = [first, filled(fixture.wait(millis(1)), 2), filled(fixture.wait(millis(1)), 3)];
        fixture.deliver(&parts[arriving]);
    }
    fixture.wait(REPLY_TIMEOUT).end(request, Reply::Partial(records([2]))).holds();
}

#[test]
fn records_are_in_the_order_sent_whatever_the_numbers_of_the_parts() {
    let mut fixture = Fixture::with(super::CHECK, Profile { keeps_partial_replies: true, ..PROFILE });
    let request = fixture.ask(ADA, BOB);
    fixture.answer(request, [1, 2, 3]);
    let [sent_first, ..] = [3, 2, 1].map(|part| filled(&mut fixture, part));
    fixture.deliver(&sent_first).wait(REPLY_TIMEOUT).end(request, Reply::Partial(records([1]))).holds();
}

#[test]
fn an_answer_is_not_paired_with_a_reply_that_was_waiting_to_be_sent() {
    let mut fixture = Fixture::of(super::CHECK);
    let [first, second] = [(); 2].map(|()| fixture.ask(ADA, BOB));
    fixture.answer(first, []).pause(BOB, millis(10)).answer(second, []);
    let pong = fixture.send(BOB, ADA, kind::Pong, vec![]);
    fixture.wait(millis(1)).send(BOB, ADA, kind::Pong, vec![]);
    fixture.deliver(&pong).end(first, complete([])).wake(CAL).wait(secs(1)).holds();
}

#[test]
fn a_timer_may_overtake_a_reply_in_a_node_that_acts_late() {
    let overtaken = |lag| {
        let profile = Profile { reports: Reports::TAPPED, command_deadline: millis(100), ..PROFILE };
        let mut fixture = Fixture::with(super::CHECK, profile);
        let ping = fixture.send(CAL, ADA, kind::Ping, vec![]);
        fixture.deliver(&ping).wait(lag).send(ADA, CAL, kind::Pong, vec![]);
        let request = fixture.ask(ADA, BOB);
        let pong = fixture.answer(request, []).send(BOB, ADA, kind::Pong, vec![]);
        fixture.wait(REPLY_TIMEOUT - millis(1)).deliver(&pong).wait(millis(1)).wake(ADA);
        fixture.end(request, Reply::Missing).wait(secs(1));
        fixture
    };
    overtaken(millis(2)).holds();
    overtaken(millis(0)).fails(IGNORED);
}

/// Ada sends a request, in a datagram that is labelled with it.
fn labelled(fixture: &mut Fixture, is_tapped: bool, kind: seedbed_node::Kind) -> (Asked, Packet) {
    let request = if is_tapped { fixture.ask_on_wire(ADA, BOB, Query::Ping) } else { fixture.ask(ADA, BOB) };
    let number = if is_tapped { RequestId::of_wire_id(request.wire_id()) } else { request.id };
    (request, fixture.send(ADA, BOB, seedbed_node::Label::new(kind).request(number.0), vec![]))
}

fn pong_for(fixture: &mut Fixture, wire_id: Digest) -> Packet {
    let answered = Event::Answered { peer: tag(ADA), wire_id, records: records([]) };
    fixture.emit(BOB, answered).send(BOB, ADA, kind::Pong, vec![])
}

#[test]
fn only_an_answer_with_the_requests_own_id_counts() {
    for reports in [Reports::ALL, Reports::TAPPED] {
        for (kind, cause) in [(kind::Ping, "a request arrived and was ignored"), (kind::Handshake, DEAF)] {
            for (lag, id) in [0, 5].into_iter().flat_map(|lag| [0, 1, 2].map(|id| (millis(lag), id))) {
                let mut fixture = Fixture::with(super::CHECK, Profile { reports, ..PROFILE });
                let (earlier, ping) = labelled(&mut fixture, reports.wire, kind::Ping);
                pong_for(fixture.deliver(&ping), earlier.wire_id());
                let (request, datagram) = labelled(fixture.wait(millis(1)), reports.wire, kind);
                accept(fixture.deliver(&datagram)).wait(lag);
                pong_for(&mut fixture, [request.wire_id(), earlier.wire_id(), Digest([7; 8])][id]);
                fixture.wake(CAL).wait(secs(1));
                if id == 0 { fixture.holds() } else { fixture.fails(cause) }
            }
        }
    }
}

#[test]
fn labels_may_number_requests_in_another_way_than_events_do() {
    let mut fixture = Fixture::of(super::CHECK);
    let requests = [(); 3].map(|()| fixture.ask(ADA, BOB));
    for request in requests {
        let ping =
            fixture.send(ADA, BOB, seedbed_node::Label::new(kind::Ping).request(request.id.0 + 1), vec![]);
        pong_for(fixture.wait(millis(1)).deliver(&ping), request.wire_id());
    }
    fixture.wake(CAL).wait(secs(1)).holds();
}

#[test]
fn only_an_answer_of_which_every_part_leaves_counts() {
    let answered = |answers: &[&[u8]], gap| {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        for &parts in answers {
            fixture.wait(millis(10)).answer(request, [1, 2, 3]);
            for &part in parts {
                filled(&mut fixture, part);
                fixture.wait(gap);
            }
        }
        fixture.wake(CAL).wait(secs(1));
        fixture
    };
    answered(&[&[1, 2, 3], &[3, 1, 2]], millis(0)).holds();
    answered(&[&[1, 2, 3], &[3, 1, 2]], COMMAND_DEADLINE).holds();
    for some in [&[1][..], &[3], &[1, 2], &[1, 3]] {
        answered(&[some], millis(0)).fails("a request arrived and was ignored");
        answered(&[some], millis(5)).fails("a request arrived and was ignored");
        answered(&[some, &[1, 2, 3]], millis(0)).fails("a request arrived and was ignored");
    }
}

#[test]
fn the_answer_to_a_handshake_may_not_be_under_keys_that_it_replaced() {
    let challenged = |second_key, has_restarted| {
        let mut fixture = Fixture::of(super::CHECK);
        let [_, pong] = [1, second_key].map(|key| {
            let request = fixture.wait(millis(10)).ask(ADA, BOB);
            let handshake = fixture.handshake(ADA, BOB);
            let encrypted = Event::Encrypted { key: Digest([key; 8]), nonce: [0; 12], tag: [0; 4] };
            pong_for(accept(fixture.deliver(&handshake)).emit(BOB, encrypted), request.wire_id())
        });
        if has_restarted {
            fixture.wait(millis(1)).restart(ADA);
        }
        fixture.deliver(&pong).send(ADA, BOB, kind::Challenge, vec![]);
        fixture
    };
    challenged(2, false).holds();
    challenged(1, true).holds();
    challenged(1, false).fails("the request in a handshake was answered under old keys");
}

#[test]
fn an_open_challenge_excuses_only_what_the_node_may_be_unable_to_read() {
    let ignored = |profile, challenged, is_reply| {
        let mut fixture = Fixture::with(super::CHECK, profile);
        let request = fixture.wait(millis(1)).ping(ADA, BOB).ask(ADA, BOB);
        let unreadable = fixture.wait(millis(1)).send(BOB, ADA, challenged, vec![]);
        fixture.deliver(&unreadable).send(ADA, BOB, kind::Challenge, vec![]);
        let datagram = match is_reply {
            true => fixture.wait(millis(1)).answer(request, []).send(BOB, ADA, kind::Pong, vec![]),
            false => fixture.wait(millis(1)).send(BOB, ADA, kind::Ping, vec![]),
        };
        fixture.deliver(&datagram).wake(CAL).wait(secs(1));
        fixture
    };
    for (is_reply, cause) in [(true, IGNORED), (false, "a request arrived and was ignored")] {
        ignored(PROFILE, kind::Opener, is_reply).fails(cause);
        ignored(PROFILE, kind::Ping, is_reply).holds();
        ignored(Profile { drops_session_on_challenging: true, ..PROFILE }, kind::Opener, is_reply).holds();
    }
}

#[test]
fn padded_parts_hide_no_record_if_their_sender_says_what_each_holds() {
    for arriving in [&[0][..], &[1], &[2], &[0, 1], &[0, 2], &[2, 1]] {
        let brought = Vec::from_iter((0..9).filter(|&n| arriving.contains(&(n as usize / 3))));
        packed_nine(true, 700, 1, arriving, &brought).holds();
        for lost in &brought {
            let kept = Vec::from_iter(brought.iter().copied().filter(|n| n != lost));
            packed_nine(true, 700, 1, arriving, &kept).fails("a partial reply lacks records that arrived");
        }
    }
}

#[test]
fn a_partial_reply_whose_records_cannot_be_placed_is_a_blind_spot() {
    for (is_told, overhead, is_blind) in [(false, 700, true), (true, 700, false), (false, 105, false)] {
        assert_eq!(packed_nine(is_told, overhead, 1, &[1], &[3, 4, 5]).is_blind(), is_blind);
    }
}

const UNANSWERED: &str = "a request arrived and was ignored";

#[test]
fn a_part_that_leaves_twice_does_not_stand_for_another() {
    let wire_only = Reports { wire: true, ..Reports::ALL };
    for (reports, gap) in [Reports::ALL, wire_only].into_iter().flat_map(|it| [(it, 0), (it, 5)]) {
        let answered = |parts: &[u8]| {
            let mut fixture = Fixture::with(super::CHECK, Profile { reports, ..PROFILE });
            let request = fixture.ask(ADA, BOB);
            fixture.answer(request, [1, 2, 3]);
            for &part in parts {
                filled(&mut fixture, part);
                fixture.wait(millis(gap));
            }
            fixture.wake(CAL).wait(secs(1));
            fixture
        };
        for whole in [&[3, 2, 1][..], &[1, 1, 2, 3], &[1, 2, 3, 3], &[0, 1, 2], &[0, 0, 0]] {
            answered(whole).holds();
        }
        for some in [&[1, 1, 1][..], &[3, 3, 3], &[1, 2, 2], &[1, 3, 3, 1], &[3], &[0, 0]] {
            answered(some).fails(UNANSWERED);
        }
    }
}

#[test]
fn parts_that_state_no_place_are_followed_to_the_asker_or_are_a_blind_spot() {
    let sent = |(part, parts), datagrams: u8, gap| {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture.answer(request, [1, 2, 3]);
        let label = seedbed_node::Label::new(kind::Nodes).part(part, parts);
        let packets = Vec::from_iter(
            (0..datagrams).map(|n| fixture.wait(millis(gap)).send(BOB, ADA, label, vec![n; 400])),
        );
        packets.iter().for_each(|packet| _ = fixture.deliver(packet));
        (fixture, request)
    };
    for (numbers, datagrams, gap, is_blind) in [
        ((0, 3), 3, 0, false),
        ((0, 3), 3, 5, true),
        ((0, 3), 6, 0, true),
        ((0, 0), 3, 0, true),
        ((0, 0), 3, 5, true),
        ((0, 0), 1, 0, false),
        ((0, 0), 1, 5, false),
        ((1, 1), 2, 5, false),
    ] {
        let (mut fixture, request) = sent(numbers, datagrams, gap);
        fixture.end(request, complete([1, 2, 3])).wait(secs(1)).holds();
        assert_eq!(fixture.is_blind(), is_blind, "{datagrams} of {numbers:?}, {gap} ms apart");
    }
    sent((0, 3), 3, 0).0.wake(CAL).wait(secs(1)).fails("a whole reply arrived and was ignored");
}

#[test]
fn each_answer_that_a_slow_node_reports_needs_parts_of_its_own() {
    let sent = |parts: &[u8]| {
        let mut fixture = Fixture::of(super::CHECK);
        for request in [(); 2].map(|()| fixture.ask(ADA, BOB)) {
            fixture.wait(millis(1)).answer(request, [1, 2, 3]);
        }
        parts.iter().for_each(|&part| _ = filled(fixture.wait(millis(1)).wake(BOB), part));
        fixture.wake(CAL).wait(secs(1));
        fixture
    };
    for both in [[1, 2, 3, 1, 2, 3], [1, 1, 2, 2, 3, 3], [3, 1, 2, 1, 3, 2]] {
        sent(&both).holds();
    }
    for one in [&[1, 2, 3][..], &[1, 1, 2, 3], &[1, 1, 1, 1, 2, 3], &[1, 2, 3, 1, 2, 2]] {
        sent(one).fails(UNANSWERED);
    }
}

/// Ada starts a request, and sends it in a handshake or in a datagram of this kind. Her labels give no number.
fn unnumbered(fixture: &mut Fixture, query: Query, kind: seedbed_node::Kind) -> (Asked, Packet) {
    let request = fixture.wait(millis(1)).start_unsent(ADA, BOB, Origin::Command(Ticket(1)), query);
    if kind != kind::Handshake {
        return (request, fixture.send(ADA, BOB, kind, vec![1]));
    }
    let opener = fixture.send(ADA, BOB, kind::Opener, vec![2]);
    (request, fixture.wait(millis(1)).deliver(&opener).handshake(ADA, BOB))
}

fn reply_with(fixture: &mut Fixture, kind: seedbed_node::Kind, wire_id: Digest, named: &[NodeId]) {
    fixture.emit(BOB, Event::Answered { peer: tag(ADA), wire_id, records: records_of(named) });
    fixture.send(BOB, ADA, kind, vec![]);
    fixture.wake(CAL).wait(secs(1));
}

#[test]
fn a_request_that_no_label_numbers_needs_an_answer_with_its_id() {
    for (query, asking, replying) in [
        (Query::Ping, kind::Ping, kind::Pong),
        (Query::Talk, kind::TalkRequest, kind::TalkReply),
        (Query::FindNodes(vec![256]), kind::FindNodes, kind::Nodes),
    ] {
        for (kind, cause) in [(asking, UNANSWERED), (kind::Handshake, DEAF)] {
            for (lag, is_right) in [(0, true), (5, true), (0, false), (5, false)] {
                let mut fixture = Fixture::of(super::CHECK);
                let (request, datagram) = unnumbered(fixture.ping(ADA, CAL), query.clone(), kind);
                accept(fixture.wait(millis(1)).deliver(&datagram)).wait(millis(lag));
                reply_with(
                    &mut fixture,
                    replying,
                    if is_right { request.wire_id() } else { Digest([7; 8]) },
                    &[],
                );
                if is_right { fixture.holds() } else { fixture.fails(cause) }
            }
        }
    }
}

#[test]
fn a_node_may_send_a_request_that_it_does_not_report_ahead_of_one_that_it_does() {
    let other = Digest([7; 8]);
    // It first pings a new peer, or fetches its record.
    for (query, kind, named) in [
        (Query::Ping, kind::Pong, &[][..]),
        (Query::Talk, kind::Pong, &[]),
        (Query::FindNodes(vec![256]), kind::Nodes, &[BOB]),
    ] {
        let mut fixture = Fixture::of(super::CHECK);
        let (_, handshake) = unnumbered(&mut fixture, query, kind::Handshake);
        reply_with(accept(fixture.deliver(&handshake)), kind, other, named);
        fixture.holds();
    }

    // It sends both at once.
    let mut fixture = Fixture::of(super::CHECK);
    let (_, first) = unnumbered(&mut fixture, Query::Ping, kind::Ping);
    fixture.send(ADA, BOB, kind::Ping, vec![3]);
    reply_with(fixture.deliver(&first), kind::Pong, other, &[]);
    fixture.holds();

    // The handshake is for an earlier opener.
    let mut fixture = Fixture::of(super::CHECK);
    let earlier = fixture.send(ADA, BOB, kind::Opener, vec![3]);
    unnumbered(&mut fixture, Query::Talk, kind::TalkRequest);
    let handshake = fixture.deliver(&earlier).handshake(ADA, BOB);
    reply_with(accept(fixture.deliver(&handshake)), kind::TalkReply, other, &[]);
    fixture.holds();
}

#[test]
fn a_timer_may_overtake_a_part_in_a_node_that_acts_late() {
    let overtaken = |lag, ahead| {
        let profile = Profile { reports: Reports::TAPPED, keeps_partial_replies: true, ..PROFILE };
        let mut fixture = Fixture::with(super::CHECK, profile);
        let ping = fixture.send(CAL, ADA, kind::Ping, vec![]);
        fixture.deliver(&ping).wait(lag).send(ADA, CAL, kind::Pong, vec![]);
        let request = fixture.ask(ADA, BOB);
        let [first, ..] = fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        fixture
            .wait(REPLY_TIMEOUT - ahead)
            .deliver(&first)
            .wait(ahead)
            .wake(ADA)
            .end(request, Reply::Missing);
        fixture
    };
    overtaken(millis(2), COMMAND_DEADLINE).holds();
    overtaken(millis(2), COMMAND_DEADLINE + micros(1)).fails("a partial reply counted as none");
    overtaken(millis(0), millis(1)).fails("a partial reply counted as none");
}

#[test]
fn a_late_acceptance_may_be_of_the_handshake_before_a_challenge() {
    let answered = |gap| {
        let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
        let [(first, valid), (_, stale)] = [(); 2].map(|()| labelled(&mut fixture, true, kind::Handshake));
        let opener = fixture.send(ADA, BOB, kind::Opener, vec![]);
        fixture.deliver(&valid).deliver(&opener).send(BOB, ADA, kind::Challenge, vec![]);
        pong_for(accept(fixture.wait(gap).deliver(&stale).wait(millis(1)).wake(BOB)), first.wire_id());
        fixture.wait(secs(1));
        fixture
    };
    answered(millis(1)).holds();
    answered(COMMAND_DEADLINE + millis(1)).fails(DEAF);
}

#[test]
fn a_late_acceptance_binds_only_the_handshake_that_it_names() {
    fn accept<'a>(fixture: &'a mut Fixture, handshake: &Packet) -> &'a mut Fixture {
        fixture
            .wait(millis(10))
            .wake(ADA)
            .emit(ADA, Event::Wire(WireEvent::Accepting { handshake: handshake.digest() }));
        fixture.emit(ADA, Event::HandshakeAccepted { peer: tag(BOB) }).wait(secs(1))
    }
    // Ada answers the request in the second handshake under older keys. Then a copy arrives, which she ignores.
    let copied = |copy: usize, accepted: usize| {
        let mut fixture =
            Fixture::with(Check::DeliveryHandled, Profile { reports: Reports::TAPPED, ..PROFILE });
        let request = fixture.ask_on_wire(BOB, ADA, Query::Ping);
        let handshakes = [(); 2].map(|()| fixture.handshake(BOB, ADA));
        let answer = Event::Answered { peer: tag(BOB), wire_id: request.wire_id(), records: records([]) };
        fixture.deliver(&handshakes[1]).emit(ADA, answer).send(ADA, BOB, kind::Pong, Vec::new());
        accept(fixture.wait(millis(10)).duplicate(&handshakes[copy]), &handshakes[accepted]);
        fixture
    };
    copied(0, 1).undecided();
    copied(1, 1).undecided();
    copied(0, 0).fails("the request in a handshake was ignored");
}
