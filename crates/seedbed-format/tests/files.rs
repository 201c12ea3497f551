//! Trace and artifact files: old ones stay readable, and no damage goes unnoticed.
//!
//! The samples come from real runs. A change that breaks them breaks every stored file, and needs a
//! new format version. `docs/internals/formats.md` says how to write new ones.

use std::time::Duration;

use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use rmpv::Value;
use seedbed_format::bottleneck::{Bottleneck, Direction};
use seedbed_format::encoding::compact;
use seedbed_format::log::{Loss, What};
use seedbed_format::schedule::{
    Action, Decision, Fate, Impairment, MachineChange, NatKind, Slowness, StreamFault,
};
use seedbed_format::streams::StreamNews;
use seedbed_format::{
    DecodeError, Digest, Evidence, NodeId, Plan, RunOutcome, Shrunk, StoredSchedule, Strategy, Suite, Trace,
};

const PASS: &[u8] = include_bytes!("samples/pass.seedbed");
const FAIL: &[u8] = include_bytes!("samples/fail.seedbed");
const DIVERGED: &[u8] = include_bytes!("samples/diverged.seedbed");
const INCONCLUSIVE: &[u8] = include_bytes!("samples/inconclusive.seedbed");
const SAMPLES: [&[u8]; 4] = [PASS, FAIL, DIVERGED, INCONCLUSIVE];
const LONG: &[u8] = include_bytes!("samples/long.seedbed");

/// The same runs in version 2.
const SAMPLES_2: [&[u8]; 4] = [
    include_bytes!("samples/pass-2.seedbed"),
    include_bytes!("samples/fail-2.seedbed"),
    include_bytes!("samples/diverged-2.seedbed"),
    include_bytes!("samples/inconclusive-2.seedbed"),
];
const LONG_2: &[u8] = include_bytes!("samples/long-2.seedbed");

/// The same runs in version 3.
const SAMPLES_3: [&[u8]; 4] = [
    include_bytes!("samples/pass-3.seedbed"),
    include_bytes!("samples/fail-3.seedbed"),
    include_bytes!("samples/diverged-3.seedbed"),
    include_bytes!("samples/inconclusive-3.seedbed"),
];
const LONG_3: &[u8] = include_bytes!("samples/long-3.seedbed");
/// A run of the stock discovery scenario that had two failures.
const STOCK_3: &[u8] = include_bytes!("samples/stock-3.seedbed");

/// A regression that 0.3.0 kept.
const KEPT_3: &[u8] = include_bytes!("samples/kept-3.seedbed");

/// The same runs as in the earlier versions.
const SAMPLES_4: [&[u8]; 4] = [
    include_bytes!("samples/pass-4.seedbed"),
    include_bytes!("samples/fail-4.seedbed"),
    include_bytes!("samples/diverged-4.seedbed"),
    include_bytes!("samples/inconclusive-4.seedbed"),
];
const LONG_4: &[u8] = include_bytes!("samples/long-4.seedbed");
const TCP_4: &[u8] = include_bytes!("samples/tcp-4.seedbed");
const UNHEARD_4: &[u8] = include_bytes!("samples/unheard-4.seedbed");
const EXECUTABLE_4: &[u8] = include_bytes!("samples/executable-4.seedbed");
const COUNTED_4: &[u8] = include_bytes!("samples/counted-4.seedbed");
const POLISHED_4: &[u8] = include_bytes!("samples/polished-4.seedbed");
const KEPT_4: &[u8] = include_bytes!("samples/kept-4.seedbed");
const CONFIRMED_4: &[u8] = include_bytes!("samples/confirmed-4.seedbed");
const UNFINISHED_4: &[u8] = include_bytes!("samples/unfinished-4.seedbed");

const SAMPLES_5: [&[u8]; 4] = [
    include_bytes!("samples/pass-5.seedbed"),
    include_bytes!("samples/fail-5.seedbed"),
    include_bytes!("samples/diverged-5.seedbed"),
    include_bytes!("samples/inconclusive-5.seedbed"),
];
const LONG_5: &[u8] = include_bytes!("samples/long-5.seedbed");
/// Release 0.5.0 wrote these with the reference node: a stock run, a regression, a search, and a run with a known list.
const RELEASED_5: [&[u8]; 4] = [
    include_bytes!("samples/stock-5.seedbed"),
    include_bytes!("samples/kept-5.seedbed"),
    include_bytes!("samples/searched-5.seedbed"),
    include_bytes!("samples/listed-5.seedbed"),
];

const SAMPLES_6: [&[u8]; 4] = [
    include_bytes!("samples/pass-6.seedbed"),
    include_bytes!("samples/fail-6.seedbed"),
    include_bytes!("samples/diverged-6.seedbed"),
    include_bytes!("samples/inconclusive-6.seedbed"),
];
const LONG_6: &[u8] = include_bytes!("samples/long-6.seedbed");
const HAZARDS_6: &[u8] = include_bytes!("samples/hazards-6.seedbed");
const INTERFACE_6: &[u8] = include_bytes!("samples/interface-6.seedbed");
const CROWD_6: &[u8] = include_bytes!("samples/crowd-6.seedbed");
/// A branch of a branch, of which the first left out a step.
const BRANCH_7: &[u8] = include_bytes!("samples/branch-7.seedbed");
const CHANGE_6: &[u8] = include_bytes!("samples/change-6.seedbed");
const LIBRARIES_6: &[u8] = include_bytes!("samples/libraries-6.seedbed");
const LISTED_6: &[u8] = include_bytes!("samples/listed-6.seedbed");

fn every_version() -> Vec<&'static [u8]> {
    [&SAMPLES[..], &SAMPLES_2, &SAMPLES_3, &[BRANCH_7]].concat()
}

/// `file` after `edit`, with its checksum made right again.
fn resealed(file: &[u8], edit: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut file = file[..file.len() - 32].to_vec();
    edit(&mut file);
    file.extend(Digest::of(&file).0);
    file
}

#[test]
fn each_sample_is_written_without_loss_and_supports_only_its_own_verdict() {
    let traces = SAMPLES.map(|file| Trace::decode(file).unwrap());
    let outcomes = [RunOutcome::Pass, RunOutcome::Fail, RunOutcome::Diverged, RunOutcome::Inconclusive];
    for (trace, outcome) in traces.iter().zip(outcomes) {
        let (verdict, written) = trace.verdict();
        assert_eq!((verdict.outcome, verdict.checksum), (outcome, Digest::of(&written)));
        assert_eq!(&Trace::decode(&written).unwrap(), trace);
        assert!(traces.iter().all(|other| other.supports(&verdict) == (other == trace)));
    }
}

/// What version 3 cached in an artifact, so as to confirm its fix in a way that is gone. None of it describes the run.
const RETIRED: [&str; 9] = [
    "luck",
    "scenario_luck",
    "crash_luck",
    "joint_luck",
    "seed_luck",
    "fresh_luck",
    "timing",
    "aims",
    "referents",
];

fn remove_retired_fields(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(remove_retired_fields),
        Value::Map(fields) => {
            fields.retain(|(name, _)| !name.as_str().is_some_and(|name| RETIRED.contains(&name)));
            fields.iter_mut().for_each(|(_, value)| remove_retired_fields(value));
        }
        _ => {}
    }
}

/// The body of `file`, read with no knowledge of its types.
fn body(file: &[u8]) -> Value {
    rmpv::decode::read_value(&mut &unpacked(file)[..]).unwrap()
}

fn unpacked(file: &[u8]) -> Vec<u8> {
    let body = &file[16..file.len() - 32];
    if file[8] < 7 { body.to_vec() } else { zstd::decode_all(body).unwrap() }
}

#[test]
fn each_sample_of_version_2_is_written_back_with_the_same_body() {
    for file in SAMPLES_2.into_iter().chain([LONG_2]) {
        assert_eq!(unpacked(&Trace::decode(file).unwrap().encode()), unpacked(file));
    }
}

#[test]
fn each_sample_of_version_3_is_written_back_whole_but_for_the_retired_fields() {
    for file in SAMPLES_3.into_iter().chain([LONG_3, STOCK_3, KEPT_3]) {
        let mut expected = body(file);
        remove_retired_fields(&mut expected);
        assert_eq!(body(&Trace::decode(file).unwrap().encode()), expected);
    }
}

#[test]
fn each_sample_of_version_4_is_written_back_whole() {
    for file in SAMPLES_4.into_iter().chain([
        LONG_4,
        TCP_4,
        UNHEARD_4,
        EXECUTABLE_4,
        COUNTED_4,
        POLISHED_4,
        KEPT_4,
        CONFIRMED_4,
        UNFINISHED_4,
    ]) {
        assert_eq!((file[8], body(&Trace::decode(file).unwrap().encode())), (4, body(file)));
    }
}

#[test]
fn each_sample_of_version_5_is_written_back_whole() {
    for file in SAMPLES_5.into_iter().chain([LONG_5]).chain(RELEASED_5) {
        assert_eq!((file[8], body(&Trace::decode(file).unwrap().encode())), (5, body(file)));
    }
}

#[test]
fn each_sample_of_version_6_is_written_back_whole() {
    let added = [LONG_6, HAZARDS_6, INTERFACE_6, CROWD_6, CHANGE_6, LIBRARIES_6, LISTED_6];
    for file in SAMPLES_6.into_iter().chain(added) {
        assert_eq!((file[8], body(&Trace::decode(file).unwrap().encode())), (6, body(file)));
    }
}

/// Schedules store them by position, so only their meaning shows if two have changed places.
#[test]
fn the_steps_and_entries_that_version_6_added_still_mean_what_they_meant() {
    let artifact = |file| Trace::decode(file).unwrap().artifact().unwrap().clone();
    let (hazards, [ada, bob]) = (artifact(HAZARDS_6), [0, 1].map(NodeId));
    let actions =
        hazards.shrunk.schedule.whole().unwrap().decisions.stream().map(|decision| match decision {
            Decision::Step(step) => step.action,
            other => panic!("{other:?}"),
        });
    let ms = Duration::from_millis;
    let impair = |node, impairment| Action::Impair { node, impairment, duration: Some(ms(900)) };
    let expected = [
        impair(
            bob,
            Impairment::SlowProcessor(Slowness { per_input: ms(2), per_block: Duration::from_nanos(3) }),
        ),
        impair(ada, Impairment::Uplink(Bottleneck { rate: 32_000, queue: 4000 })),
        impair(bob, Impairment::Downlink(Bottleneck { rate: 64_000, queue: 3000 })),
        impair(ada, Impairment::InterfaceMtu(1300)),
        impair(ada, Impairment::FaultPoint(seedbed_node::FaultPoint::named("table is full"))),
        Action::Suspend { node: bob, duration: ms(700) },
        Action::Roam(bob),
    ];
    assert_eq!(Vec::from_iter(actions), expected);

    let events = [hazards.events(), artifact(INTERFACE_6).events()].concat();
    let has = |is_wanted: &dyn Fn(&What) -> bool| events.iter().any(|entry| is_wanted(&entry.what));
    for loss in [Loss::Overflow, Loss::UplinkFull, Loss::DownlinkFull, Loss::Asleep] {
        assert!(has(&|what| matches!(what, What::Drop(_, it) if *it == loss)), "{loss:?}");
    }
    for direction in [Direction::Up, Direction::Down] {
        assert!(has(&|what| matches!(what, What::Queue(_, it, stay) if *it == direction && stay.ahead > 0)));
    }
    assert!(has(&|what| matches!(what, What::Busy(time, None) if *time >= ms(2))));
    assert!(has(&|what| matches!(what, What::Machine(MachineChange::Roamed(_)))));
    assert!(has(&|what| matches!(what, What::Machine(MachineChange::Suspended))));
    assert!(has(&|what| matches!(what, What::StreamNews(StreamNews::Interface))));
}

#[test]
fn the_records_that_version_6_added_still_mean_what_they_meant() {
    let [crowd, change, linked, listed] =
        [CROWD_6, CHANGE_6, LIBRARIES_6, LISTED_6].map(|file| Trace::decode(file).unwrap());

    let large = crowd.artifact().unwrap();
    assert!(large.crowd.is_some_and(|crowd| !crowd.needs_fault) && large.shrunk.log.nodes == 9);
    assert_eq!(large.shrunk.witness.as_ref().unwrap().cause, "it was not alone");
    assert_eq!(large.explanation.as_ref().unwrap().shrunk.log.nodes, 2);

    let example = change.change.unwrap();
    assert_eq!(example.difference.more, [("datagram Ping".into(), true)].into());
    assert!(example.against != change.build && !example.schedule.decisions.is_empty());

    assert!(crowd.has_dial && linked.libraries.keys().eq(["libz.so.1"]));
    assert!(listed.known.0.iter().map(|symptom| symptom.wide).eq([true]));
}

#[test]
fn what_version_7_added_still_means_what_it_meant() {
    let branch = Trace::decode(BRANCH_7).unwrap();
    assert_eq!((BRANCH_7[8], body(&branch.encode())), (7, body(BRANCH_7)));
    let origin = |stored: &StoredSchedule| match stored {
        StoredSchedule::Branched { origin, .. } => origin.clone(),
        other => panic!("{other:?}"),
    };
    let second = origin(&branch.artifact().unwrap().original.schedule);
    let first = origin(&second.stem);
    assert_eq!([first.after, first.seed, second.after, second.seed], [0, 3, 100, 5]);
    assert!(first.edit.removed == [0] && matches!(first.edit.added, Some((0, Decision::Step(_)))));
    assert!(matches!(first.stem, StoredSchedule::Digested { decisions: 3000, .. }));
}

#[test]
fn what_version_5_added_still_means_what_it_meant() {
    let [stock, kept, searched, listed] = RELEASED_5.map(|file| Trace::decode(file).unwrap());
    assert!(stock.flags.knows_dependencies() && stock.flags.profile() == Some("test"));
    assert!(kept.recipe.is_some());
    assert_eq!(kept.artifact().unwrap().rate.as_ref().unwrap().runs_due(), Some(18));
    assert!(searched.searched_schedule(&searched.artifact().unwrap().original).is_some());
    assert_eq!((listed.known.0.len(), listed.artifacts().len()), (1, 2));
}

#[test]
fn what_version_4_added_still_means_what_it_meant() {
    let artifact = |file| Trace::decode(file).unwrap().artifact().unwrap().clone();

    let is_split = |what: &What| matches!(what, What::StreamFault(segment, StreamFault::Split(_)) if segment.tcp.is_some());
    assert!(artifact(TCP_4).events().iter().any(|entry| is_split(&entry.what)));
    assert!(artifact(UNHEARD_4).shrunk.unheard.iter().any(|unheard| unheard.to == "seed.example"));
    assert_eq!([KEPT_3, TCP_4].map(|file| Trace::decode(file).unwrap().has_places), [false, true]);
    assert!(artifact(KEPT_4).rate.unwrap().runs_due().is_some());
    assert!(artifact(CONFIRMED_4).acceptance.is_some());
    assert!(artifact(UNFINISHED_4).unfinished_attempt.unwrap().contains("64 MiB"));

    let counted = Trace::decode(COUNTED_4).unwrap();
    assert_eq!(counted.verdict().0.failures[0].shrunk, None);
    assert_eq!(counted.known.ids(), [artifact(POLISHED_4).group()].into());
    assert!(!artifact(POLISHED_4).is_unpolished());
}

/// Schedules store them by position.
#[test]
fn the_decisions_that_version_4_added_keep_their_bytes() {
    use seedbed_node::Misconduct::*;
    let faults = [StreamFault::Split(9), StreamFault::Reset, StreamFault::SmallBuffers];
    assert_eq!(compact::encode(&faults.map(Fate::Stream)), [5, 0, 9, 5, 1, 5, 2]);
    assert_eq!(compact::encode(&NatKind::PortPreserving), [4]);
    let habits = [
        Silence,
        EndlessChallenges,
        FalseAddress,
        WrongDistances,
        WrongTotals,
        OneSubnet,
        Flood,
        WrongSignatures,
    ];
    for (habit, position) in habits.into_iter().zip(0..) {
        assert_eq!(compact::encode(&Impairment::Misconduct(habit)), [4, position]);
    }
}

#[test]
fn the_samples_still_mean_what_they_meant() {
    assert_meaning(SAMPLES);
    assert_meaning(SAMPLES_2);
    assert_meaning(SAMPLES_3);
    assert_meaning(SAMPLES_4);
    assert_meaning(SAMPLES_5);
    assert_meaning(SAMPLES_6);
}

fn assert_meaning(samples: [&[u8]; 4]) {
    let [pass, fail, diverged, inconclusive] = samples.map(|file| Trace::decode(file).unwrap());

    let (run, log) = (&pass.run, pass.log().unwrap());
    assert_eq!((&*run.scenario, run.seed, run.strategy), ("duplicate", 7, Strategy::Guided));
    assert_eq!((log.nodes, log.time.elapsed()), (6, Duration::from_secs(5)));
    assert!((2..log.events).contains(&log.datagrams));

    let summary = fail.verdict().0.failures[0].clone();
    assert_eq!(
        (&*summary.check, summary.shrunk.unwrap()),
        ("answered-once", Shrunk { nodes: 2, decisions: 1 })
    );
    let artifact = fail.artifact().unwrap();
    let shrunk = artifact.shrunk.schedule.whole().unwrap();
    assert_eq!(shrunk.absent, [2, 3, 4, 5].map(NodeId));
    assert!(matches!(shrunk.decisions[0], Decision::Datagram { fate: Fate::Duplicate(_), .. }));
    assert_eq!(artifact.last_events.last().unwrap().what, What::CheckFailed("answered-once".into()));

    assert!(
        matches!(diverged.evidence, Evidence::Diverged(found) if found.at.is_some() && found.first.description == "the run")
    );
    assert!(matches!(inconclusive.evidence, Evidence::Inconclusive(reasons) if reasons.len() == 3));
}

#[test]
fn the_sample_of_a_long_failure_holds_the_digest_of_its_original_schedule() {
    for file in [LONG, LONG_2, LONG_3, LONG_4, LONG_5, LONG_6] {
        let trace = Trace::decode(file).unwrap();
        let artifact = trace.artifact().unwrap();
        assert_eq!(
            (artifact.original.schedule.whole(), artifact.original.schedule.decisions()),
            (None, 20_000)
        );
        assert!(artifact.shrunk.schedule.whole().is_some());
    }
}

/// Ledgers store plans in this encoding.
#[test]
fn a_stored_plan_still_lists_the_same_runs() {
    let stored = b"\x01\x07network\x00\xcf\x0f\x02\x02\x08duration\x00\x0360s\x05nodes\x01\x32\x28\x00";
    let suite = r#"runs = [{ scenario = "network", seeds = 2000, strategy = "pct", set = { nodes = "50..91", duration = "60s" } }]"#;
    assert_eq!(&compact::decode::<Plan>(stored).unwrap(), Suite::parse("sample", suite).unwrap().plan());
}

#[test]
fn a_file_cut_short_anywhere_is_truncated() {
    for file in every_version() {
        for found in 0..file.len() {
            assert_eq!(Trace::decode(&file[..found]), Err(DecodeError::Truncated { found }));
        }
    }
}

#[test]
fn every_flipped_bit_is_noticed() {
    for file in every_version() {
        for bit in 0..file.len() * 8 {
            let mut damaged = file.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Trace::decode(&damaged).is_err(), "bit {bit}");
        }
    }
}

#[test]
fn a_newer_an_extended_and_an_oversized_file_are_told_apart() {
    assert_eq!(Trace::decode(&resealed(PASS, |file| file[8] = 8)), Err(DecodeError::Version(8)));
    assert_eq!(Trace::decode(&[PASS, b"\n"].concat()), Err(DecodeError::Damaged));
    let mut huge = vec![0; Trace::BYTES_MAX + 1];
    huge[..PASS.len()].copy_from_slice(PASS);
    assert_eq!(Trace::decode(&huge), Err(DecodeError::Oversized));
}

#[test]
fn a_scenario_cannot_choose_where_its_file_goes() {
    let directory = tempfile::tempdir().unwrap();
    let mut trace = Trace::decode(PASS).unwrap();
    trace.run.scenario = format!("../$(x)/{}", "é".repeat(500));
    let path = trace.save_in(directory.path()).unwrap();
    assert_eq!((path.parent().unwrap(), Trace::read(&path).unwrap()), (directory.path(), trace));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 50_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    /// Anyone can compute a checksum, so the decoder behind it must stand any body too.
    #[test]
    fn a_forged_body_is_refused_or_is_a_trace_like_any_other(
        file in select(every_version()),
        edits in prop::collection::vec((any::<Index>(), 0..4usize, prop::collection::vec(prop_oneof![Just(0xff), any::<u8>()], 0..10)), 1..4),
    ) {
        let forged = resealed(file, |file| {
            for (at, removed, inserted) in edits {
                let at = 16 + at.index(file.len() - 16);
                file.splice(at..file.len().min(at + removed), inserted);
            }
            let length = file.len() as u32 - 16;
            file[12..16].copy_from_slice(&length.to_le_bytes());
        });
        match Trace::decode(&forged) {
            Ok(trace) => prop_assert_eq!(Trace::decode(&trace.verdict().1), Ok(trace)),
            Err(error) => prop_assert!(matches!(error, DecodeError::Malformed(_)) || (error == DecodeError::Oversized && forged[8] == 7)),
        }
    }
}

#[test]
fn runs_whose_checksums_begin_alike_have_files_of_their_own() {
    let (trace, mut other) = (Trace::decode(PASS).unwrap(), Digest::default());
    other.0[7] = 1;
    assert_ne!(trace.file_name(Digest::default()), trace.file_name(other));
}

#[test]
fn a_later_failure_keeps_all_of_the_name_that_the_user_chose() {
    let second = |name: &str| Trace::failure_path(name.as_ref(), 1).into_os_string();
    assert_eq!(
        ["run.0", "run.1", "run.seedbed"].map(second),
        ["run.0.failure2.seedbed", "run.1.failure2.seedbed", "run.failure2.seedbed"]
    );
}

#[test]
fn a_file_that_could_not_be_read_is_not_saved() {
    let folder = tempfile::tempdir().unwrap();
    let (small, path) = (Trace::decode(PASS).unwrap(), folder.path().join("own.seedbed"));
    small.save_as(&path).unwrap();
    let large = small.with_evidence(Evidence::Inconclusive(vec!["x".repeat(Trace::BYTES_MAX)]));
    for error in [large.save_in(folder.path()).unwrap_err(), large.save_as(&path).unwrap_err()] {
        assert!(error.to_string().contains("would have 65 MiB"), "{error}");
    }
    assert_eq!((folder.path().read_dir().unwrap().count(), Trace::read(&path).unwrap()), (1, small));
}

#[test]
fn a_small_file_that_unpacks_beyond_the_limit_is_refused() {
    let reasons = vec!["x".repeat(Trace::BYTES_MAX)];
    let file = Trace::decode(PASS).unwrap().with_evidence(Evidence::Inconclusive(reasons)).encode();
    assert!(file.len() < 1 << 20);
    assert_eq!(Trace::decode(&file), Err(DecodeError::Oversized));
}

/// The sample is what 0.6.0 stored for a run of 60 reference nodes with two defects. The mean of such runs was 607 KB.
#[test]
fn the_files_of_a_red_night_of_40_000_runs_fit_in_8_gib() {
    let stored = include_bytes!("samples/red-night-6.seedbed");
    let trace = Trace::decode(stored).unwrap();
    let file = trace.encode();
    let mean = 607_000 * file.len() / stored.len();
    assert!(40_000 * mean < 8 << 30, "{mean} bytes");
    assert_eq!(Trace::decode(&file), Ok(trace));
}
