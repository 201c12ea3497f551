//! The stock scenario finds each ordinary defect by search, through the stock check that should see it.
//!
//! A test stops at its first failing seed, and is green only once that failure has been replayed and shrunk.

use crate::{runner, stock};
use larkspur::{Defect, Larkspur};
use seedbed::discovery::Network;
use seedbed::prelude::*;
use seedbed_format::{Attempt, Choices, Conclusion, Run, Strategy};

macro_rules! caught {
    ($($test:ident: $defect:literal => $check:literal,)*) => {$(
        #[seedbed::test(
            seeds = 2000,
            params(nodes = 20, defect = $defect, checks = $check, ..Network::STOCK.parameters()),
            fails = $check
        )]
        fn $test(sim: &mut Sim<Larkspur>) -> Outcome {
            stock(sim)
        }
    )*};
}

caught! {
    crossed_handshake_keys: "crossed-handshake-keys" => "undisturbed-request-succeeds",
    challenge_not_resent: "challenge-not-resent" => "undisturbed-request-succeeds",
    handshake_state_stuck: "handshake-state-stuck" => "undisturbed-request-succeeds",
    parallel_openers: "parallel-openers" => "undisturbed-request-succeeds",
    zero_total_hang: "zero-total-hang" => "undisturbed-request-succeeds",
    record_refresh_bans_peer: "record-refresh-bans-peer" => "undisturbed-request-succeeds",
    challenge_overwritten: "challenge-overwritten" => "valid-handshake-accepted",
    bad_handshake_burns_challenge: "bad-handshake-burns-challenge" => "valid-handshake-accepted",
    moved_peer_ignored: "moved-peer-ignored" => "valid-handshake-accepted",
    first_part_only: "first-part-only" => "reply-whole",
    duplicate_part_counted: "duplicate-part-counted" => "reply-whole",
    parts_mixed_across_restart: "parts-mixed-across-restart" => "reply-whole",
    part_cap_too_low: "part-cap-too-low" => "reply-whole",
    request_id_reused: "request-id-reused" => "reply-matches-request",
    reply_at_deadline: "reply-at-deadline" => "request-ends-once",
    request_stranded: "request-stranded" => "request-ends-once",
    seq_reset_on_restart: "seq-reset-on-restart" => "record-monotonic",
    hearsay_overwrites_record: "hearsay-overwrites-record" => "record-monotonic",
    challenge_repeated_after_restart: "challenge-repeated-after-restart" => "nonce-unique",
    oversize_reply: "oversize-reply" => "datagram-fits",
    pong_wrong_seq: "pong-wrong-seq" => "recovers",
    dead_peers_handed_on: "dead-peers-handed-on" => "answer-true",
    last_attempt_deaf: "last-attempt-deaf" => "delivery-handled",
    challenge_not_spent: "challenge-not-spent" => "sessions-sound",
    lookup_returns_failed: "lookup-returns-failed" => "lookup-sound",
    lookup_asks_own_distance: "lookup-asks-own-distance" => "lookup-sound",
    evicts_at_first_failure: "evicts-at-first-failure" => "table-kept",
    ping_timer_not_renewed: "ping-timer-not-renewed" => "upkeep-runs",
    old_address_published: "old-address-published" => "record-true",
    ended_lookups_leak: "ended-lookups-leak" => "settles",
    ping_timers_multiply: "ping-timers-multiply" => "no-runaway",
    challenges_restart_request: "challenges-restart-request" => "request-ends-once",
    total_sets_deadline: "total-sets-deadline" => "request-ends-once",
    total_sizes_buffer: "total-sizes-buffer" => "no-panic",
    pong_moves_record: "pong-moves-record" => "record-true",
    ban_hits_named_peer: "ban-hits-named-peer" => "delivery-handled",
    challenge_limit_shared: "challenge-limit-shared" => "delivery-handled",
    subnet_limit_off_by_one: "subnet-limit-off-by-one" => "defences-kept",
}

#[test]
fn every_defect_has_a_test_that_expects_it_to_fail() {
    let tests = [
        include_str!("defects.rs"),
        include_str!("load.rs"),
        include_str!("hard/challenges.rs"),
        include_str!("hard/lookups.rs"),
        include_str!("hard/records.rs"),
        include_str!("hard/requests.rs"),
    ]
    .concat();
    let mut names = Defect::ALL.iter().map(|defect| defect.name());
    assert_eq!(names.find(|name| !tests.contains(&format!("{name:?} =>"))), None);
}

/// The rarest of them, at the size that `seedbed run` has by default.
#[seedbed::test(seeds = 600, params(defect = "fetched-record-overwrites", ..Network::STOCK.parameters()), fails = "record-monotonic")]
fn the_default_runs_race_a_fetch_with_a_newer_record(sim: &mut Sim<Larkspur>) -> Outcome {
    stock(sim)
}

/// At one run in 40, the default 100 runs catch it more than nine times in ten.
#[test]
fn one_default_run_in_forty_races_a_fetch_with_a_newer_record() {
    let mut runner = runner();
    let catches = (0..600).filter(|&seed| {
        let parameters = [("defect".into(), "fetched-record-overwrites".into())].into();
        let run = Run { scenario: "network".into(), parameters, strategy: Strategy::Guided, seed };
        let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop).unwrap();
        matches!(ending.conclusion, Conclusion::Failed(all) if all.iter().any(|it| it.check == "record-monotonic"))
    });
    assert_eq!(catches.take(15).count(), 15);
}
