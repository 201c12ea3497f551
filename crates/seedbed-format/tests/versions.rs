//! Records and messages that are older or newer than their reader.
//!
//! The `-1.frames` samples are all that a version 1 runner and its build said to each other while they confirmed a
//! failure: a replay of the recorded schedule, and then one of the shrunk schedule with its log. Those of version 2 are
//! what 0.3.0's runner and build said while they found a panic and replayed it, and those of version 3 what 0.5.0's said
//! while they made `listed-5.seedbed`. Those of version 4 are what 0.6.0's said while they found a panic.

mod every_kind;

use std::time::Duration;

use seedbed_format::encoding::{compact, tagged};
use seedbed_format::log::{Filter, What};
use seedbed_format::protocol::{self, Hello, ProtocolError, Terms, Version};
use seedbed_format::schedule::Decision;
use seedbed_format::{
    Attempt, Choices, Coverage, Ending, EventId, Evidence, Horizon, RunOutcome, Schedule, Seeds, Series,
    Strategy, Trace, Verdict,
};
use serde::Serialize;

const REQUESTS: &[u8] = include_bytes!("samples/requests-1.frames");
const ANSWERS: &[u8] = include_bytes!("samples/answers-1.frames");
const FAIL: &[u8] = include_bytes!("samples/fail.seedbed");

fn attempt(choices: Choices) -> Attempt {
    let series = Series { strategy: Strategy::Dense, ..Series::new("duplicate", Seeds::only(0)) };
    Attempt::new(series.run(0), choices)
}

/// The two endings of the sample, and the last entry of its log.
fn answers() -> ([Ending; 2], Option<What>) {
    let (mut from, mut last) = (ANSWERS, None);
    protocol::receive_hello(&mut from).unwrap();
    let mut next = || {
        protocol::receive_result(&mut from, |entry| last = Some(entry.what), drop).unwrap().ending.unwrap()
    };
    ([next(), next()], last)
}

/// A record as a later release might write it.
#[derive(Serialize)]
struct WithNewField<T> {
    #[serde(flatten)]
    record: T,
    novelty: u32,
}

/// The greeting and the endings of a recorded conversation, whose requests must be sent again in the same bytes.
fn replayed(recorded: &[u8], mut answers: &[u8]) -> (Hello, Vec<Ending>) {
    let (hello, version) = protocol::receive_hello(&mut answers).unwrap();
    let (mut requests, mut sent, mut endings) = (recorded, Vec::new(), Vec::new());
    while !answers.is_empty() {
        let [terms, attempt] = [(); 2].map(|()| protocol::receive_body(&mut requests).unwrap());
        let (terms, attempt) = (tagged::decode(&terms).unwrap(), tagged::decode(&attempt).unwrap());
        protocol::send_attempt(&mut sent, version, &terms, &attempt).unwrap();
        endings.push(protocol::receive_result(&mut answers, drop, drop).unwrap().ending.unwrap());
    }
    assert_eq!(sent, recorded);
    (hello, endings)
}

#[test]
fn a_build_of_0_3_0_is_asked_in_the_bytes_that_it_expects_and_is_understood() {
    let (hello, endings) =
        replayed(include_bytes!("samples/requests-2.frames"), include_bytes!("samples/answers-2.frames"));
    assert!(!hello.has_places && hello.scenarios.iter().any(|listing| listing.name == "canary"));
    for ending in endings {
        assert_eq!((&*ending.conclusion.failure().unwrap().check, ending.nodes), ("no-panic", 2));
    }
}

#[test]
fn a_build_of_0_5_0_is_asked_in_the_bytes_that_it_expects_and_is_understood() {
    let (hello, endings) =
        replayed(include_bytes!("samples/requests-3.frames"), include_bytes!("samples/answers-3.frames"));
    assert!(
        hello.has_places && hello.scenarios.iter().all(|listing| listing.origin.flags.knows_dependencies())
    );
    let listed = Trace::decode(include_bytes!("samples/listed-5.seedbed")).unwrap();
    let sighted = endings[0].sightings.iter().map(|sighting| &sighting.log);
    assert!(sighted.eq(listed.artifacts().iter().map(|artifact| &artifact.original.log)));
    assert!(endings.iter().all(|ending| ending.rules == 3));
}

#[test]
fn a_build_of_0_6_0_is_asked_in_the_bytes_that_it_expects_and_is_understood() {
    let (hello, endings) =
        replayed(include_bytes!("samples/requests-4.frames"), include_bytes!("samples/answers-4.frames"));
    assert!(hello.has_dial && hello.can_prove && hello.has_shards);
    assert!(endings.iter().all(|ending| ending.rules == 4));
    assert!(
        endings.iter().any(|ending| ending.conclusion.failure().is_some_and(|it| it.check == "no-panic"))
    );
}

#[test]
fn a_version_1_build_is_understood() {
    let (hello, version) = protocol::receive_hello(&mut &*ANSWERS).unwrap();
    assert_eq!(version, Version::First);
    assert!(
        hello.scenarios.iter().any(|listing| listing.name == "duplicate" && listing.parameters.len() == 3)
    );

    let ([original, shrunk], last_entry) = answers();
    assert_eq!(original.conclusion.failure().unwrap().check, "answered-once");
    assert_eq!((original.nodes, shrunk.nodes), (6, 2));
    assert_eq!(format!("{:.8} {:.8}", original.log_hash, shrunk.log_hash), "872527df ba08cc8c");
    assert_eq!(last_entry, Some(What::CheckFailed("answered-once".into())));
}

#[test]
fn a_version_1_build_is_asked_in_the_bytes_that_it_expects() {
    let [original, shrunk] = answers().0.map(|ending| attempt(Choices::Recorded(ending.schedule.unwrap())));
    let logged = Attempt { log: Some(Filter { last: Some(1000), ..Filter::default() }), ..shrunk };
    let mut sent = Vec::new();
    for attempt in [original, logged] {
        protocol::send_attempt(&mut sent, Version::First, &Terms::default(), &attempt).unwrap();
    }
    assert_eq!(sent, REQUESTS);
}

#[test]
fn a_version_1_build_gets_numbers_as_its_own_release_wrote_them() {
    let sent = |value: &str| {
        let (mut attempt, mut sent) = (attempt(Choices::Strategy), Vec::new());
        attempt.run.parameters.insert("size".into(), value.into());
        protocol::send_attempt(&mut sent, Version::First, &Terms::default(), &attempt).unwrap();
        sent
    };
    assert_eq!(sent(" 1_000"), sent("1000"));
    assert_ne!(sent("a_b"), sent("ab"));
}

#[test]
fn what_version_1_cannot_express_is_refused_before_anything_is_sent() {
    let order = Decision::Order { oldest: EventId(1), first: Vec::new() };
    let new_decision =
        attempt(Choices::Recorded(Schedule { decisions: vec![order].into(), ..Schedule::default() }));
    let new_field = Attempt { horizon: Some(Horizon::default()), ..attempt(Choices::Strategy) };
    for (attempt, cause) in [(new_decision, "newer kind of decision"), (new_field, "`horizon`")] {
        let mut sent = Vec::new();
        let error =
            protocol::send_attempt(&mut sent, Version::First, &Terms::default(), &attempt).unwrap_err();
        assert!(matches!(&error, ProtocolError::Refused(why) if why.contains(cause)), "{error}");
        assert!(sent.is_empty());
    }
}

#[test]
fn a_build_refuses_a_request_with_a_field_that_it_does_not_know() {
    let terms = tagged::encode(&WithNewField { record: Terms::default(), novelty: 4 });
    let attempt = tagged::encode(&WithNewField { record: attempt(Choices::Strategy), novelty: 4 });
    let refusals = [
        protocol::read_request::<Terms>(&terms).unwrap_err(),
        protocol::read_request::<Attempt>(&attempt).unwrap_err(),
    ];
    for refusal in refusals {
        let mut frame = Vec::new();
        protocol::send(&mut frame, &refusal).unwrap();
        let error = protocol::receive_result(&mut frame.as_slice(), drop, drop).unwrap_err();
        assert!(matches!(&error, ProtocolError::Refused(why) if why.contains("`novelty`")), "{error}");
    }
}

#[test]
fn a_stored_record_may_gain_a_field_but_an_unknown_variant_is_an_error() {
    let (verdict, _) = Trace::decode(FAIL).unwrap().verdict();
    assert_eq!(Verdict::decode(&tagged::encode(&WithNewField { record: &verdict, novelty: 4 })), Ok(verdict));

    assert_eq!(tagged::decode(&tagged::encode(&"pct")), Ok(Strategy::Pct));
    let error = tagged::decode::<Strategy>(&tagged::encode(&"annealing")).unwrap_err();
    assert!(error.to_string().contains("`annealing`"), "{error}");
}

#[test]
fn bytes_after_a_value_are_an_error() {
    assert!(tagged::decode::<u8>(&[1, 2]).is_err());
    assert!(compact::decode::<u8>(&[1, 2]).is_err());
}

#[test]
fn a_version_1_verdict_is_read_with_a_list_of_one_failure() {
    let (mut expected, _) = Trace::decode(FAIL).unwrap().verdict();
    expected.cpu = Duration::from_millis(3);
    expected.coverage = Coverage { reached: [("crashes".into(), 2)].into(), ..Coverage::default() };
    let Verdict { log_hash, checksum, nodes, datagrams, cpu, shrink_cpu, memory, attempts, .. } = expected;
    let failure = expected.failure().map(|one| (&one.check, &one.cause, &one.message, one.shrunk.unwrap()));
    let coverage = (&expected.coverage.reached, 0u8, 0u8);
    let stored = (
        RunOutcome::Fail,
        log_hash,
        checksum,
        nodes,
        datagrams,
        cpu,
        shrink_cpu,
        memory,
        attempts,
        failure,
        coverage,
    );
    assert_eq!(Verdict::decode(&compact::encode(&stored)).as_ref(), Ok(&expected));
}

#[test]
fn a_verdict_lists_every_failure_of_its_trace() {
    let mut trace = Trace::decode(FAIL).unwrap();
    let (first_only, _) = trace.verdict();
    let mut second = trace.artifact().unwrap().clone();
    second.shrunk.failure.check = "another".into();
    let Evidence::Failed(artifacts) = &mut trace.evidence else { panic!("{trace:?}") };
    artifacts.push(second);

    let (verdict, file) = trace.verdict();
    assert_eq!(Vec::from_iter(verdict.failures.iter().map(|one| &*one.check)), ["answered-once", "another"]);
    assert_eq!(Trace::decode(&file).as_ref(), Ok(&trace));
    assert!(!trace.supports(&first_only));
}

/// Release 0.6.0's own code encoded the sample. It noted which numbers are drawn in a way that is no longer read.
#[test]
fn a_twin_of_0_6_0_keeps_its_differences_and_is_not_whole() {
    let verdict = Verdict::decode(include_bytes!("samples/twin-6.verdict")).unwrap();
    let Some(seedbed_format::Twin::Compared(twins)) = verdict.twin else { panic!("{verdict:?}") };
    assert_eq!(twins.differences[0].0.to_string(), "on a timer, more `event Asked: the number after nonce`");
    assert!(!twins.is_whole && twins.excused.is_empty());
}
