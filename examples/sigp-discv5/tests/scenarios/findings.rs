//! The schedules behind `docs/findings.md`, as scripts.
//!
//! Each makes two tests. With the trigger, it must fail the named check, so a release that fixes the defect turns that
//! test red. Without, it must pass, which shows that the trigger is the cause.

use seedbed::discovery::kind::{Challenge, FindNodes, Handshake, Nodes, Opener, Ping};
use seedbed::discovery::{Command, Event, Kit, Query, Record, Reply, Ticket};
use seedbed::prelude::*;
use seedbed::{Damage, Forgery, Impairment, Misconduct, Slowness};
use seedbed_discv5::{BadPeer, BadPeerConfig};
use seedbed_sigp::Setup;
use sigp_discv5::PLAIN;

use crate::split::{far_buckets_of, is_in_far_buckets};
use crate::{Discv5, pair};

macro_rules! finding {
    ($script:ident, $fails:ident => $check:literal, $holds:ident) => {
        #[seedbed::test(seeds = 1, fails = $check)]
        fn $fails(sim: &mut Sim<Discv5>) -> Outcome {
            $script(sim, true)
        }

        #[seedbed::test(seeds = 5)]
        fn $holds(sim: &mut Sim<Discv5>) -> Outcome {
            $script(sim, false)
        }
    };
}

fn direct_query(sim: &mut Sim<Discv5>, split: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let records = sim.strangers(if split { 12 } else { 3 });
    sim.command(bob, Command::Learn(records));

    let query = sim.find_nodes(ada, bob);

    sim.wait(query.ok()).within(secs(1)).map(drop)
}

finding!(direct_query, first_part_only => "reply-whole", a_reply_in_one_part_is_whole);

fn second_request(sim: &mut Sim<Discv5>, crossed: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let openers = sim.hold(packet!(Opener));
    let handshakes = sim.hold(packet!(Handshake));
    let callers = if crossed { vec![ada, bob] } else { vec![ada] };

    sim.ping(ada, bob);
    let queued = sim.ping(ada, bob);
    if crossed {
        sim.ping(bob, ada);
    }
    sim.wait(openers.holds_from(callers.clone())).within(secs(1))?;
    let early = sim.hold(packet!(Ping));
    sim.release(openers);
    sim.wait(handshakes.holds_from(callers)).within(secs(1))?;
    sim.release(handshakes);
    sim.release(early);

    sim.wait(queued.ok()).within(secs(60)).map(drop)
}

finding!(second_request, request_stranded => "request-ends-once", a_queued_request_follows_a_lone_handshake);

fn request_after_restart(sim: &mut Sim<Discv5>, bob_calls_too: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let first = sim.ping(ada, bob);
    sim.wait(first.ok()).within(secs(1))?;
    // Long enough on each side of the restart that it excuses nothing.
    sim.run_for(secs(10))?;
    sim.crash(bob);
    sim.restart(bob);
    sim.run_for(secs(10))?;

    let ping = sim.ping(ada, bob);
    if bob_calls_too {
        sim.ping(bob, ada);
    }

    sim.wait(ping.ok()).within(secs(5)).map(drop)
}

finding!(request_after_restart, opener_fails_requests => "undisturbed-request-succeeds",
    a_request_to_a_restarted_peer_succeeds);

fn handshake_with_old_record(sim: &mut Sim<Discv5>, stale: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let old = sim.record(bob);
    sim.command(bob, Command::UpdateRecord(b"new".to_vec()));
    sim.wait(event!(Event::Published(_)).on(bob)).within(secs(1))?;
    let new = sim.record(bob);
    sim.command(ada, Command::Learn(vec![new.clone()]));

    let to = if stale { old } else { new };
    sim.command(ada, Command::Request { ticket: Ticket(0), to, query: Query::Ping });

    sim.wait(event!(Event::RequestEnded { reply, .. } if reply.is_complete()).on(ada))
        .within(secs(1))
        .map(drop)
}

finding!(handshake_with_old_record, old_record_overwrites_new => "record-monotonic",
    a_handshake_with_the_current_record_keeps_it);

/// A lookup's reply raises the record, and a session lowers it again before the adapter's own task has run.
fn old_record_in_a_batch(sim: &mut Sim<Discv5>, stale: bool) -> Outcome {
    let node = Setup::for_run(sim, 3, PLAIN);
    let mut sim = Kit::new(sim);
    let [ada, bob, cal] = ["ada", "bob", "cal"].map(|name| sim.start(name, &node));
    sim.run_for(secs(1))?;
    let old = sim.record(bob);
    sim.command(bob, Command::UpdateRecord(b"new".to_vec()));
    sim.ping(ada, cal);
    sim.run_for(secs(1))?;
    let new = sim.record(bob);
    sim.command(ada, Command::Learn(vec![old.clone()]));
    sim.command(cal, Command::Learn(vec![new.clone()]));

    let (reply, challenge) = (sim.hold(packet!(Nodes).from(cal)), sim.hold(packet!(Challenge).from(bob)));
    let (target, to) = (new.id, if stale { old } else { new });
    sim.command(ada, Command::Request { ticket: Ticket(99), to, query: Query::Ping });
    _ = sim.look_up(ada, target);
    sim.wait(reply.caught(1).and(challenge.caught(1))).within(millis(500))?;
    sim.impair(ada, Impairment::SlowProcessor(Slowness::per_input(millis(200))));
    sim.release(reply);
    sim.run_for(millis(100))?;
    sim.release(challenge);
    sim.run_for(secs(1))
}

finding!(old_record_in_a_batch, old_record_overwrites_one_of_the_same_batch => "record-monotonic",
    a_batch_with_the_current_record_keeps_it);

fn stale_handshake(sim: &mut Sim<Discv5>, arrives: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    // Bob holds Ada's record, so her handshake leaves it out. His next boot does not.
    let adas = sim.record(ada);
    sim.command(bob, Command::Learn(vec![adas]));
    let stale = sim.hold(packet!(Handshake).first(1));
    sim.ping(ada, bob);
    sim.wait(stale.caught(1)).within(secs(1))?;
    sim.crash(bob);
    sim.restart(bob);
    sim.wait(event!(Event::Bootstrapped).on(bob)).within(secs(1))?;

    let ping = sim.ping(ada, bob);
    sim.wait(sent!(Challenge).from(bob)).within(secs(1))?;
    if arrives {
        sim.release(stale);
    }

    sim.wait(ping.ok()).within(secs(1)).map(drop)
}

finding!(stale_handshake, stale_handshake_burns_challenge => "valid-handshake-accepted",
    a_handshake_after_a_restart_is_accepted);

fn damaged_handshake(sim: &mut Sim<Discv5>, is_copied: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    if is_copied {
        // The copy lacks the last byte of its message, and arrives first.
        sim.forge(packet!(Handshake), Forgery::Damaged(Damage::Truncate(u32::MAX)));
    }
    let whole = sim.hold(packet!(Handshake).first(1));

    let ping = sim.ping(ada, bob);
    sim.wait(whole.caught(1)).within(secs(1))?;
    sim.run_for(millis(200))?;
    sim.release(whole);

    sim.wait(ping.ok()).within(secs(2)).map(drop)
}

finding!(damaged_handshake, damaged_handshake_burns_challenge => "valid-handshake-accepted",
    a_handshake_with_no_damaged_copy_is_accepted);

fn lookup_with_late_tail(sim: &mut Sim<Discv5>, duplicate: bool) -> Outcome {
    let node = Setup::for_run(sim, 18, PLAIN);
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", &node), sim.start("bob", &node));
    let others: Vec<_> = (2..18).map(|number| sim.start(&format!("n{number}"), &node)).collect();
    // The lookups with which nodes join must be over, or they would use these records too.
    sim.run_for(secs(1))?;
    let (bobs, others): (_, Vec<_>) =
        (sim.record(bob), others.iter().map(|&other| sim.record(other)).collect());
    let named = others.iter().filter(|other| is_in_far_buckets(other, &bobs)).count();
    sim.command(bob, Command::Learn(others));
    sim.command(ada, Command::Learn(vec![bobs.clone()]));
    if duplicate {
        sim.duplicate(packet!(Nodes { part: 1, .. }).from(bob));
    }
    let tail = sim.hold(packet!(Nodes { part: 2.., .. }).from(bob));

    let lookup = sim.look_up(ada, far_buckets_of(&bobs));
    sim.wait(tail.caught(1)).within(secs(1))?;
    sim.run_for(millis(200))?;
    sim.release(tail);

    let found = sim.wait(lookup).within(secs(30))?;
    // With the copy, it is the stock check that must notice. Without, the lookup returns Bob and those he named, up to 16.
    sim.check("the lookup uses every part", duplicate || found.len() == (named + 1).min(16))
}

finding!(lookup_with_late_tail, duplicate_part_counted => "lookup-finds-closest", a_lookup_waits_for_a_late_part);

/// Bob answers a lookup's request twice, and learns more records in between.
fn lookup_answered_twice(sim: &mut Sim<Discv5>, grows: bool) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let bobs = sim.record(bob);
    let ping = sim.ping(ada, bob);
    sim.wait(ping.ok()).within(secs(1))?;
    // Four of these fill a part.
    let mut records = sim.strangers(600);
    records.retain(|record| record.bytes.len() > 240 && is_in_far_buckets(record, &bobs));
    sim.command(bob, Command::Learn(records[..5].into()));
    sim.run_for(secs(1))?;
    sim.duplicate(packet!(FindNodes).from(ada).first(1));
    let copy = sim.hold(packet!(FindNodes).from(ada).first(1));
    sim.drop(packet!(Nodes { part: 2, .. }).from(bob).first(1));

    let lookup = sim.look_up(ada, far_buckets_of(&bobs));
    sim.wait(delivered!(Nodes).from(bob)).within(secs(1))?;
    if grows {
        sim.command(bob, Command::Learn(records[5..12].into()));
    }
    sim.release(copy);

    sim.wait(lookup).within(secs(100)).map(drop)
}

finding!(lookup_answered_twice, changed_total_hangs_lookup => "request-ends-once",
    a_lookup_ends_after_two_answers_with_one_total);

/// Gives how the second of two requests ended.
fn request_behind_handshake(sim: &mut Sim<Discv5>, overtakes: bool) -> Outcome<Reply> {
    let (mut sim, ada, bob) = pair(sim)?;
    let handshake = overtakes.then(|| sim.hold(packet!(Handshake)));

    sim.ping(ada, bob);
    let second = sim.ping(ada, bob);
    if let Some(handshake) = handshake {
        sim.wait(delivered!(Ping).to(bob)).within(secs(1))?;
        sim.release(handshake);
    }

    sim.wait(second.finished()).within(secs(5))
}

/// The specification allows this and the profile declares it, so the stock checks hold.
#[seedbed::test(seeds = 5)]
fn request_overtakes_handshake(sim: &mut Sim<Discv5>) -> Outcome {
    let reply = request_behind_handshake(sim, true)?;
    sim.check_eq("the request is lost", reply, Reply::Missing)
}

#[seedbed::test(seeds = 5)]
fn a_request_in_order_behind_its_handshake_succeeds(sim: &mut Sim<Discv5>) -> Outcome {
    let reply = request_behind_handshake(sim, false)?;
    sim.check("the request succeeds", reply.is_complete())
}

/// Ada, one of the 16 peers that fill her farthest bucket, and a newcomer to that bucket.
fn full_bucket(sim: &mut Sim<Discv5>) -> Outcome<(Kit<'_, Discv5>, [NodeId; 3])> {
    let node = Setup::for_run(sim, 64, PLAIN);
    let mut sim = Kit::new(sim);
    sim.faults_end_at(sim.now() + secs(30));
    let ada = sim.start("ada", &node);
    let others: Vec<_> = (1..64).map(|number| sim.start(&format!("n{number}"), &node)).collect();
    sim.run_for(secs(1))?;
    let is_far = |other: &NodeId| (sim.record(*other).id.0[0] ^ sim.record(ada).id.0[0]) >= 0x80;
    let far: Vec<_> = others.into_iter().filter(is_far).collect();
    for &peer in &far[..16] {
        let ping = sim.ping(ada, peer);
        sim.wait(ping.ok()).within(secs(1))?;
    }
    sim.run_for(secs(1))?;
    Ok((sim, [ada, far[0], far[16]]))
}

/// Bob may miss a lookup's request. A newcomer then wants a place, so Ada pings him if he did, and he answers.
fn pong_after_failure(sim: &mut Sim<Discv5>, misses: bool) -> Outcome {
    let (mut sim, [ada, bob, newcomer]) = full_bucket(sim)?;
    if misses {
        sim.drop(packet!(FindNodes).from(ada).to(bob).first(1));
    }
    let target = sim.record(bob).id;
    let lookup = sim.look_up(ada, target);
    sim.wait(lookup).within(secs(10))?;
    sim.run_for(secs(10))?;

    sim.ping(newcomer, ada);

    sim.run_for(secs(350))
}

finding!(pong_after_failure, pong_revives_peer_unpinged => "upkeep-runs", a_peer_that_never_failed_is_pinged);

/// Bob may die and fail a lookup, and the newcomer then waits a minute for his place.
fn newcomer_waits(sim: &mut Sim<Discv5>, dies: bool) -> Outcome {
    let (mut sim, [ada, bob, newcomer]) = full_bucket(sim)?;
    if dies {
        sim.crash(bob);
    }
    let target = sim.record(bob).id;
    let lookup = sim.look_up(ada, target);
    sim.wait(lookup).within(secs(10))?;
    sim.run_for(secs(10))?;

    sim.ping(newcomer, ada);

    sim.run_for(secs(420))
}

finding!(newcomer_waits, waiting_peer_never_pinged => "upkeep-runs", a_peer_that_got_no_place_is_owed_no_ping);

/// One of those peers has died and failed a request. The newcomer then calls.
fn newcomer_after_failure(sim: &mut Sim<Discv5>, was_direct: bool) -> Outcome {
    let (mut sim, [ada, dead, newcomer]) = full_bucket(sim)?;
    sim.crash(dead);
    if was_direct {
        sim.ping(ada, dead);
    } else {
        let target = sim.record(dead).id;
        let lookup = sim.look_up(ada, target);
        sim.wait(lookup).within(secs(30))?;
    }
    sim.run_for(secs(10))?;

    let tag = sim.record(dead).id.tag();
    let is_evicted = move || event!(Event::Evicted { peer } if *peer == tag).on(ada);
    let accepted = event!(Event::HandshakeAccepted { .. }).on(ada);
    sim.ping(newcomer, ada);
    sim.wait(accepted).within(secs(1))?;
    match was_direct {
        true => sim.never("the peer is replaced", is_evicted()).during(secs(75)),
        false => sim.wait(is_evicted()).within(secs(75)).map(drop),
    }
}

#[seedbed::test(seeds = 2)]
fn a_peer_that_failed_a_lookup_gives_way_to_a_newcomer(sim: &mut Sim<Discv5>) -> Outcome {
    newcomer_after_failure(sim, false)
}

#[seedbed::test(seeds = 2)]
fn a_peer_that_failed_only_a_direct_request_keeps_its_place(sim: &mut Sim<Discv5>) -> Outcome {
    newcomer_after_failure(sim, true)
}

/// Eve knows nobody near the target, so each part of her replies is empty. Sooner or later she sends fewer than her total.
fn lookups_through_a_bad_peer(sim: &mut Sim<Discv5>, lies: bool) -> Outcome {
    let node = Setup::for_run(sim, 2, PLAIN);
    let mut sim = Kit::new(sim);
    let (ada, eve) = (sim.start("ada", &node), sim.next_node());
    sim.mark_not_ours(eve);
    sim.start_as::<BadPeer>("eve", BadPeerConfig::new);
    if lies {
        sim.impair(eve, Impairment::Misconduct(Misconduct::WrongTotals));
    }
    let eves = sim.record(eve);
    let mut target = eves.id;
    target.0[3] ^= 1;
    sim.command(ada, Command::Learn(vec![eves]));

    for _ in 0..20 {
        let lookup = sim.look_up(ada, target);
        if sim.wait(lookup).at_most(millis(500))?.is_none() {
            break;
        }
    }
    // Any request would wake Ada's service, and only then does it see that a lookup's time is up.
    sim.crash(eve);
    sim.run_for(secs(80))
}

finding!(lookups_through_a_bad_peer, empty_part_hangs_lookup => "request-ends-once",
    a_lookup_ends_on_an_empty_reply_with_the_right_total);

/// Ada knows only Bob, who holds Cal in his farthest bucket. The next may hold enough to fill an answer.
fn lookup_past_full_buckets(sim: &mut Sim<Discv5>, are_full: bool) -> Outcome {
    let node = Setup::for_run(sim, 32, PLAIN);
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", &node), sim.start("bob", &node));
    let others: Vec<_> = (2..32).map(|number| sim.start(&format!("n{number}"), &node)).collect();
    sim.run_for(secs(1))?;
    let bobs = sim.record(bob);
    let distance = |record: &Record| record.id.tag().log_distance(bobs.id.tag());
    let mut records = others.into_iter().map(|other| sim.record(other));
    let cal = records.find(|record| distance(record) == Some(256)).expect("half of all ids are there");
    let nearer = sim.strangers(200).into_iter().filter(|record| distance(record) == Some(255));
    let held = nearer.take(if are_full { 16 } else { 8 }).chain([cal.clone()]).collect();
    sim.command(bob, Command::Learn(held));
    sim.command(ada, Command::Learn(vec![bobs]));

    let lookup = sim.look_up(ada, cal.id);

    let found = sim.wait(lookup).within(secs(60))?;
    sim.check("the lookup finds Cal", found.iter().any(|record| record.peer() == cal.id.tag()))
}

finding!(lookup_past_full_buckets, answer_skips_target_bucket => "the lookup finds Cal",
    an_answer_with_room_has_the_targets_bucket);
