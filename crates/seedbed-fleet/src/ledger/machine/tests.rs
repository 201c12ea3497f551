//! The state machine on rows in memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seedbed_format::{Digest, RunOutcome};

use super::StateMachine;
use super::rows::{Rows, Scan};
use super::schema::tag;
use crate::ledger::CommandEffect::{Listed, New, Repeat};
use crate::ledger::tests::{BUILD, SWEEP, begin, noise, pass, save, spec, submit, trace_of, verdict};
use crate::ledger::*;

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, PartialEq)]
struct Memory {
    rows: BTreeMap<Vec<u8>, Bytes>,
    writes: u64,
}

impl Rows for Memory {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.rows.get(key).cloned())
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        Box::new(self.rows.range(keys).map(|(key, value)| Ok((key.clone().into(), value.clone()))))
    }
}

impl Memory {
    fn with_sweep(spec: SweepSpec, runs: u64) -> Memory {
        let mut memory = Memory::default();
        memory.apply_all(Command::upload(BUILD.into()).chain([submit(SWEEP, spec, runs)]));
        memory
    }

    /// Applies each command as a write of its own, and stores them all as one batch.
    fn apply_all(&mut self, commands: impl IntoIterator<Item = Command>) -> Vec<CommandResult> {
        let mut machine = StateMachine::new(self).unwrap();
        let answers: Vec<_> = (self.writes + 1..)
            .zip(commands)
            .flat_map(|(index, command)| {
                machine.apply(Position { index, incarnation: 1 }, vec![command]).unwrap()
            })
            .collect();
        for (key, value) in machine.finish() {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
        self.writes += answers.len() as u64;
        answers
    }

    /// Also checks that anything but a change leaves the sweeps as they were.
    fn apply(&mut self, command: Command) -> CommandResult {
        let before = self.rows.clone().split_off(&vec![tag::SWEEP]);
        let answer = self.apply_all([command]).remove(0);
        assert!(answer.is_ok() || before == self.rows.clone().split_off(&vec![tag::SWEEP]), "{answer:?}");
        answer
    }

    fn view(&self) -> LedgerView<'_> {
        LedgerView::new(self)
    }

    fn sweep(&self) -> Sweep {
        self.view().sweep(SWEEP).unwrap()
    }

    /// Collects garbage until nothing is left, and returns how many writes that took.
    fn collect_garbage(&mut self, elapsed: Duration) -> usize {
        let spans = [elapsed].into_iter().chain(std::iter::repeat(Duration::ZERO));
        1 + spans.take_while(|&elapsed| self.apply(collect_garbage(elapsed)) == Ok(New)).count()
    }
}

fn collect_garbage(elapsed: Duration) -> Command {
    Command::CollectGarbage { elapsed, keep_for: 24 * HOUR, keep_sweeps: 2 }
}

fn unfinished(run: u64, id: u64, uses_try: bool) -> Command {
    let attempt = UnfinishedAttempt {
        cpu: Duration::from_secs(100),
        run,
        id,
        worker: "w".into(),
        reason: format!("reason {id}"),
        uses_try,
        by_audit: false,
        of_twin: false,
        blames_sharing: false,
    };
    Command::Unfinished { sweep: SWEEP, attempt }
}

fn audit(run: u64, finding: AuditFinding) -> Command {
    Command::Audit { sweep: SWEEP, audit: Audit { run, worker: "auditor".into(), finding } }
}

fn mismatch() -> AuditFinding {
    AuditFinding::Mismatch {
        log_hash: Digest::of(b"other"),
        difference: "event 3".into(),
        provisional: false,
    }
}

fn dispute(provisional: bool) -> AuditFinding {
    AuditFinding::Mismatch { log_hash: Digest::of(b"other"), difference: "events 0 to 9".into(), provisional }
}

fn save_as_file(run: u64, trace: &[u8]) -> Command {
    Command::Save {
        sweep: SWEEP,
        run,
        verdict: verdict(RunOutcome::Fail, trace),
        worker: "w".into(),
        trace: None,
    }
}

#[test]
fn a_retried_submission_is_one_sweep() {
    let mut ledger = Memory::default();
    assert_eq!(ledger.apply(submit(SWEEP, spec(), 10)), Err(Refusal::NoSuchFile(spec().build_file)));
    assert_eq!(ledger.apply_all(begin(10)), [Ok(New), Ok(New), Ok(New)]);
    ledger.apply(pass(3)).unwrap();

    assert_eq!(ledger.apply_all(begin(10)), [Ok(Repeat), Ok(Repeat), Ok(Repeat)]);
    assert_eq!(ledger.apply(submit(SWEEP, spec(), 11)), Err(Refusal::IdTaken(SWEEP)));
    assert_eq!(ledger.view().sweeps().unwrap().len(), 1);
    assert_eq!(ledger.sweep().totals.pass, 1);
}

#[test]
fn the_first_verdict_stands_and_a_different_second_is_kept_as_a_mismatch() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    assert_eq!(ledger.apply_all([pass(3), pass(3)]), [Ok(New), Ok(Repeat)]);
    assert_eq!(ledger.sweep().totals.audit_mismatches, 0);

    assert_eq!(ledger.apply(save(SWEEP, 3, RunOutcome::Fail, noise(99, 50))), Ok(Repeat));

    let saved = ledger.view().verdict(SWEEP, 3).unwrap().unwrap().verdict.unpack().unwrap();
    assert_eq!((saved.outcome, saved.checksum), (RunOutcome::Pass, Digest::of(&trace_of(3))));
    assert_eq!(ledger.view().trace(SWEEP, 3).unwrap(), trace_of(3));
    let SweepTotals { pass, fail, audit_mismatches, .. } = ledger.sweep().totals;
    assert_eq!((pass, fail, audit_mismatches), (1, 0, 1));
}

#[test]
fn a_verdict_is_refused_without_its_own_trace() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    let with_trace = |trace| Command::Save {
        sweep: SWEEP,
        run: 1,
        verdict: verdict(RunOutcome::Pass, &trace_of(1)),
        worker: "w".into(),
        trace,
    };
    assert_eq!(ledger.apply(with_trace(None)), Err(Refusal::NoSuchFile(Digest::of(&trace_of(1)))));
    assert_eq!(ledger.apply(with_trace(Some(trace_of(2)))), Err(Refusal::WrongChecksum(1)));
    assert_eq!(ledger.apply(with_trace(Some(trace_of(1).slice(..699)))), Err(Refusal::WrongChecksum(1)));
    assert_eq!(ledger.apply(pass(10)), Err(Refusal::NoSuchRun(10)));
    assert_eq!(ledger.sweep().totals.saved(), 0);
}

#[test]
fn a_large_trace_counts_only_once_every_chunk_is_right() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    let trace = noise(1, 2 * CHUNK_BYTES + 5);
    let file = Digest::of(&trace);
    let [first, second, third, seal] = Vec::from_iter(Command::upload(trace.clone())).try_into().unwrap();

    ledger.apply_all([third, first]);
    assert_eq!(ledger.apply(seal.clone()), Err(Refusal::MissingChunk { file, index: 1 }));
    let wrong = Command::PutChunk { file, index: 1, bytes: noise(2, CHUNK_BYTES) };
    ledger.apply(wrong.clone()).unwrap();
    assert_eq!(ledger.apply(seal.clone()), Err(Refusal::WrongContents(file)));
    assert_eq!(ledger.apply(save_as_file(0, &trace)), Err(Refusal::NoSuchFile(file)));

    assert_eq!(ledger.apply_all([second, seal, save_as_file(0, &trace)]), [Ok(New), Ok(New), Ok(New)]);
    assert_eq!(ledger.apply(wrong), Ok(Repeat));
    assert_eq!(ledger.view().trace(SWEEP, 0).unwrap(), trace);
}

#[test]
fn only_a_runs_own_failures_use_its_tries_and_each_counts_once() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    let answers = ledger.apply_all([unfinished(4, 9, false), unfinished(4, 2, true), unfinished(4, 2, true)]);
    assert_eq!(answers, [0, 1, 1].map(|tries| Ok(Listed { tries })));
    let tries = |run| ledger.view().run(SWEEP, run).unwrap().1.tries;
    assert_eq!(Vec::from_iter((0..10).map(tries)), [0, 0, 0, 0, 1, 0, 0, 0, 0, 0]);

    assert_eq!(ledger.apply_all([pass(4), unfinished(4, 3, true)]), [Ok(New), Ok(Repeat)]);

    let listed = ledger.view().unfinished(SWEEP, 0..10, 10).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|attempt| &attempt.reason)), ["reason 9", "reason 2"]);
    assert_eq!(ledger.view().verdict(SWEEP, 4).unwrap().unwrap().unfinished_attempts, 2);
}

#[test]
fn a_reader_resumes_from_its_cursor_without_gaps_or_repeats() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    let page = |ledger: &Memory, cursor| {
        Vec::from_iter(ledger.view().verdicts(SWEEP, cursor, 2).unwrap().iter().map(|saved| saved.run))
    };
    ledger.apply_all([pass(7), pass(2), pass(5)]);
    assert_eq!(page(&ledger, 0), [7, 2]);
    ledger.apply_all([pass(2), pass(0)]);
    assert_eq!(page(&ledger, 2), [5, 0]);
    assert!(page(&ledger, 4).is_empty());
    assert_eq!(ledger.view().pending(SWEEP).unwrap().runs, [1..2, 3..5, 6..7, 8..10]);
}

#[test]
fn a_sweep_finishes_only_after_its_audits_and_a_mismatch_is_never_hidden() {
    let mut ledger = Memory::with_sweep(SweepSpec { audits_per_thousand: 1000, ..spec() }, 3);
    assert_eq!(ledger.apply(audit(0, AuditFinding::Match)), Err(Refusal::NoVerdict(0)));
    ledger.apply_all([pass(0), pass(1), save(SWEEP, 2, RunOutcome::Inconclusive, trace_of(2))]);
    assert_eq!(ledger.view().pending(SWEEP).unwrap().audits, [0, 1]);

    let answers =
        ledger.apply_all([AuditFinding::Match, mismatch(), AuditFinding::Match].map(|found| audit(0, found)));
    assert_eq!(answers, [Ok(New), Ok(New), Ok(Repeat)]);
    assert_eq!(ledger.sweep().state, SweepState::Open);
    ledger.apply(audit(1, AuditFinding::Match)).unwrap();

    let Sweep { state, totals, .. } = ledger.sweep();
    assert_eq!((state, totals.pass), (SweepState::Finished, 2));
    assert_eq!((totals.audit_matches, totals.audit_mismatches), (1, 1));
    assert_eq!(ledger.view().mismatches(SWEEP, 10).unwrap()[0].finding, mismatch());
}

#[test]
fn a_provisional_mismatch_counts_at_once_and_keeps_its_sweep_open_until_the_search_ends() {
    let abandoned = AuditFinding::Abandoned { reason: "died".into() };
    for (end, kept) in
        [(mismatch(), mismatch()), (AuditFinding::Match, dispute(false)), (abandoned, dispute(false))]
    {
        let mut ledger = Memory::with_sweep(SweepSpec { audits_per_thousand: 1000, ..spec() }, 1);
        ledger.apply_all([pass(0), audit(0, dispute(true)), audit(0, dispute(true))]);
        assert_eq!((ledger.sweep().state, ledger.sweep().totals.audit_mismatches), (SweepState::Open, 1));

        ledger.apply(audit(0, end)).unwrap();
        assert_eq!((ledger.sweep().state, ledger.sweep().totals.audit_mismatches), (SweepState::Finished, 1));
        assert_eq!(ledger.view().mismatches(SWEEP, 10).unwrap()[0].finding, kept);
    }
}

#[test]
fn the_share_of_audits_is_the_one_asked_for() {
    for (summary, expected) in [(0, 0..=0), (50, 98..=102), (1000, 2000..=2000)] {
        let sweep = Memory::with_sweep(SweepSpec { audits_per_thousand: summary, ..spec() }, 2000).sweep();
        assert!(expected.contains(&(0..2000).filter(|&run| sweep.audits(run)).count()));
    }
}

#[test]
fn a_sweep_that_is_cut_short_takes_nothing_more() {
    let fail = |run| save(SWEEP, run, RunOutcome::Fail, trace_of(run));
    for (last, state) in [(fail(2), SweepState::Stopped), (Command::Cancel(SWEEP), SweepState::Cancelled)] {
        let mut ledger = Memory::with_sweep(SweepSpec { stop_after_failures: Some(2), ..spec() }, 10);
        assert_eq!(ledger.apply_all([pass(0), fail(1), last]), [Ok(New), Ok(New), Ok(New)]);

        assert_eq!(ledger.apply(pass(3)), Err(Refusal::Ended(SWEEP)));
        assert_eq!(ledger.apply(unfinished(3, 1, true)), Err(Refusal::Ended(SWEEP)));
        assert_eq!(ledger.apply(pass(0)), Ok(Repeat));
        assert_eq!(ledger.sweep().state, state);
    }
}

#[test]
fn a_deleted_sweep_leaves_only_its_tombstone() {
    let mut ledger = Memory::with_sweep(SweepSpec { audits_per_thousand: 1000, ..spec() }, 5000);
    let artifact = noise(1, 3 * CHUNK_BYTES);
    ledger.apply_all((2..5000).map(pass).chain(Command::upload(artifact.clone())));
    ledger.apply_all([unfinished(1, 1, true), save_as_file(0, &artifact), audit(2, AuditFinding::Match)]);

    assert_eq!(ledger.apply_all([Command::Delete(SWEEP), Command::Delete(SWEEP)]), [Ok(New), Ok(Repeat)]);
    assert_eq!(ledger.apply(pass(1)), Err(Refusal::Deleted(SWEEP)));
    assert_eq!(ledger.apply(submit(SWEEP, spec(), 5000)), Err(Refusal::Deleted(SWEEP)));
    assert!(ledger.collect_garbage(Duration::ZERO) > 1, "so many rows must go in slices");
    assert_eq!(ledger.view().file_len(Digest::of(&artifact)).unwrap(), None);
    ledger.collect_garbage(HOUR);

    assert_eq!(
        Vec::from_iter(ledger.rows.keys().map(|key| key[0])),
        [tag::GLOBALS, tag::INCARNATION, tag::TOMBSTONE]
    );
}

#[test]
fn retention_spares_open_sweeps_and_the_builds_that_they_hold() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    let ids =
        |ledger: &Memory| Vec::from_iter(ledger.view().sweeps().unwrap().iter().map(|sweep| sweep.id.0));
    for id in [3, 2, 1].map(SweepId) {
        ledger.apply_all([submit(id, spec(), 1), Command::Cancel(id)]);
    }
    ledger.apply_all(Command::upload(noise(1, 10)));

    ledger.collect_garbage(HOUR);
    assert_eq!(ids(&ledger), [SWEEP.0, 2, 1]);
    assert_eq!(ledger.view().file_len(Digest::of(&noise(1, 10))).unwrap(), None);

    ledger.collect_garbage(24 * HOUR);
    ledger.collect_garbage(24 * HOUR);
    assert_eq!(ids(&ledger), [SWEEP.0]);
    assert_eq!(ledger.view().file(Digest::of(BUILD)).unwrap(), BUILD);
}

#[test]
fn a_build_goes_with_the_last_sweep_that_has_it() {
    let mut ledger = Memory::with_sweep(spec(), 1);
    ledger.apply(submit(SweepId(8), spec(), 1)).unwrap();
    for (id, length) in [(SWEEP, Some(BUILD.len() as u64)), (SweepId(8), None)] {
        ledger.apply(Command::Delete(id)).unwrap();
        ledger.collect_garbage(Duration::ZERO);
        assert_eq!(ledger.view().file_len(Digest::of(BUILD)).unwrap(), length);
    }
}

#[test]
fn a_paused_sweep_takes_no_verdict_and_never_expires_until_it_is_resumed_or_cancelled() {
    let mut ledger = Memory::with_sweep(spec(), 10);
    ledger.apply(Command::Pause(SWEEP)).unwrap();
    ledger.collect_garbage(1000 * HOUR);
    assert_eq!(ledger.apply(pass(0)), Err(Refusal::Ended(SWEEP)));

    let resume = || Command::Resume(SWEEP);
    assert_eq!(ledger.apply_all([resume(), resume(), pass(0)]), [Ok(New), Ok(Repeat), Ok(New)]);

    let answers = ledger.apply_all([Command::Pause(SWEEP), Command::Cancel(SWEEP), resume()]);
    assert_eq!(answers, [Ok(New), Ok(New), Err(Refusal::Ended(SWEEP))]);
}

/// It is about one of 21 runs, which are `spacing` apart.
fn random_command(random: &mut fastrand::Rng, spacing: u64) -> Command {
    let (run, variant) = (random.u64(0..21) * spacing, random.u64(0..3));
    let outcome = random
        .choice([RunOutcome::Pass, RunOutcome::Fail, RunOutcome::Diverged, RunOutcome::Inconclusive])
        .unwrap();
    match random.u32(0..200) {
        0 => Command::Cancel(SWEEP),
        1 => Command::Delete(SWEEP),
        2..10 => collect_garbage(HOUR / 2),
        10..30 => Command::upload(noise(variant, 10)).nth(random.usize(0..2)).unwrap(),
        30..40 => save_as_file(run, &noise(variant, 10)),
        40..80 => unfinished(run, variant, random.bool()),
        80..120 => audit(run, if variant == 0 { dispute(random.bool()) } else { AuditFinding::Match }),
        _ => save(SWEEP, run, outcome, noise(variant, 20)),
    }
}

#[test]
fn verdicts_only_accumulate_and_batching_changes_nothing() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let commands: Vec<_> = (0..150).map(|_| random_command(&mut random, 1)).collect();
        let mut singly = Memory::with_sweep(SweepSpec { audits_per_thousand: 500, ..spec() }, 20);
        let mut batched = singly.clone();
        let (mut answers, mut earlier) = (Vec::new(), Vec::new());
        for command in &commands {
            answers.push(singly.apply(command.clone()));
            let Ok(verdicts) = singly.view().verdicts(SWEEP, 0, 100) else { continue };
            assert!(verdicts.starts_with(&earlier), "seed {seed}");
            let (totals, pending) = (singly.sweep().totals, singly.view().pending(SWEEP).unwrap());
            let mut runs: Vec<_> = pending.runs.into_iter().flatten().collect();
            runs.extend(verdicts.iter().map(|saved| saved.run));
            runs.sort_unstable();
            assert_eq!(runs, Vec::from_iter(0..20), "seed {seed}");
            assert_eq!(
                (totals.saved(), totals.audits_pending),
                (verdicts.len() as u64, pending.audits.len() as u64)
            );
            assert!(
                verdicts.iter().all(|saved| singly.view().trace(SWEEP, saved.run).is_ok()),
                "seed {seed}"
            );
            earlier = verdicts;
        }
        let batches = commands.chunks(random.usize(2..150));
        assert_eq!(Vec::from_iter(batches.flat_map(|batch| batched.apply_all(batch.to_vec()))), answers);
        assert_eq!(batched, singly, "seed {seed}");
    }
}

#[test]
fn what_is_pending_is_found_without_the_rows_of_runs_and_is_what_they_say() {
    for seed in 0..100 {
        let mut random = fastrand::Rng::with_seed(seed);
        let spacing = random.choice([1, 341, 512, 2047]).unwrap();
        let [mut old, mut new] = [3, 4].map(|format| {
            let submit = submit(SWEEP, SweepSpec { audits_per_thousand: 500, ..spec() }, 20 * spacing + 1);
            let mut ledger = Memory::default();
            ledger.apply_all(Command::upload(BUILD.into()).chain([of_format(format, submit)]));
            ledger
        });
        for _ in 0..20 {
            let batch = Vec::from_iter((0..random.u8(1..8)).map(|_| random_command(&mut random, spacing)));
            assert_eq!(old.apply_all(batch.clone()), new.apply_all(batch), "seed {seed}");
            let mut without_runs = new.clone();
            without_runs.rows.retain(|key, _| key[0] != tag::RUN);
            assert_eq!(
                without_runs.view().pending(SWEEP).ok(),
                old.view().pending(SWEEP).ok(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn an_audits_alarm_makes_a_later_pass_a_mismatch() {
    let mut memory = Memory::with_sweep(SweepSpec { audits_per_thousand: 1000, ..spec() }, 1);
    let alarm =
        seedbed_runner::FailureAlarm { check: Some("a-check".into()), log_hash: Digest::of(b"other") };
    let raised = RaisedAlarm { alarm, worker: "auditor".into(), by_audit: true, later: vec![] };
    let audit = Audit { run: 0, worker: "another".into(), finding: AuditFinding::Match };

    memory.apply_all([
        Command::Alarm { sweep: SWEEP, run: 0, raised },
        pass(0),
        Command::Audit { sweep: SWEEP, audit },
    ]);

    let sweep = LedgerView::new(&memory).sweep(SWEEP).unwrap();
    assert_eq!((sweep.state, sweep.totals.pass, sweep.totals.audit_mismatches), (SweepState::Finished, 1, 1));
}

#[test]
fn a_late_mismatch_is_kept_unless_its_command_is_of_format_1() {
    let mut memory = Memory::with_sweep(spec(), 2);
    memory.apply_all([pass(0), Command::Cancel(SWEEP)]);
    let other = || save(SWEEP, 0, RunOutcome::Pass, trace_of(1));
    let mut apply = |command| {
        memory.apply_all([command]);
        let sweep = LedgerView::new(&memory).sweep(SWEEP).unwrap();
        (sweep.state, sweep.totals.audit_mismatches, sweep.totals.audits_pending)
    };
    assert_eq!(apply(Command::WhileOpen(SWEEP, other().into())), (SweepState::Cancelled, 0, 0));
    assert_eq!(apply(other()), (SweepState::Cancelled, 1, 0));
}

fn of_format(format: u32, command: Command) -> Command {
    Command::OfFormat(format, command.into())
}

fn alarm(check: Option<&str>, log: &[u8], by_audit: bool) -> Command {
    let alarm = seedbed_runner::FailureAlarm { check: check.map(Into::into), log_hash: Digest::of(log) };
    Command::Alarm {
        sweep: SWEEP,
        run: 0,
        raised: RaisedAlarm { alarm, worker: "w".into(), by_audit, later: vec![] },
    }
}

/// Checks that `commands` leave run 0 with this mismatch or none, in every order and if each is sent twice.
fn assert_mismatch_in_any_order(ledger: &Memory, mut commands: Vec<Command>, expected: Option<&str>) {
    let mut random = fastrand::Rng::with_seed(1);
    commands.extend(commands.clone());
    for _ in 0..100 {
        random.shuffle(&mut commands);
        let mut ledger = ledger.clone();
        ledger.apply_all(commands.clone());
        let found = ledger.view().audit(SWEEP, 0).unwrap().map(|audit| format!("{:?}", audit.finding));
        assert_eq!(found.is_some(), expected.is_some(), "{commands:#?}");
        assert!(found.unwrap_or_default().contains(expected.unwrap_or_default()));
        assert_eq!(ledger.sweep().state, SweepState::Finished);
    }
}

#[test]
fn a_failure_gets_a_mismatch_from_any_alarm_that_had_another_log() {
    let ledger = Memory::with_sweep(spec(), 1);
    let fail = || save(SWEEP, 0, RunOutcome::Fail, trace_of(0));
    let own = |by_audit| alarm(Some("old-bug"), &trace_of(0)[1..], by_audit);
    assert_mismatch_in_any_order(&ledger, vec![fail(), own(false), own(true)], None);
    for by_audit in [false, true] {
        for (check, named) in [(Some("new-bug"), "new-bug"), (None, "diverged")] {
            let commands = vec![fail(), own(false), own(true), alarm(check, b"another log", by_audit)];
            assert_mismatch_in_any_order(&ledger, commands, Some(named));
        }
    }
}

#[test]
fn a_failure_gets_a_mismatch_from_a_later_failure_that_it_does_not_list() {
    use seedbed_format::{Extent, Trace};
    use seedbed_runner::{FailureAlarm, LaterFailure};

    let sample =
        Trace::decode(include_bytes!("../../../../seedbed-format/tests/samples/fail.seedbed")).unwrap();
    let (first, log_hash) = (sample.verdict().0.failures.remove(0), sample.log().unwrap().hash);
    let fail = |extent| {
        let (verdict, trace) = Trace { extent, ..sample.clone() }.verdict();
        Command::Save {
            sweep: SWEEP,
            run: 0,
            verdict: verdict.into(),
            worker: "w".into(),
            trace: Some(trace.into()),
        }
    };
    let ledger = Memory::with_sweep(spec(), 1);
    for by_audit in [false, true] {
        let seen = |later: &[(&str, &str)]| {
            let alarm = FailureAlarm { check: Some(first.check.clone()), log_hash };
            let later = LaterFailure::each(later.iter().copied());
            Command::Alarm {
                sweep: SWEEP,
                run: 0,
                raised: RaisedAlarm { alarm, worker: "w".into(), by_audit, later },
            }
        };
        let listed = (&*first.check, &*first.cause);
        let with = |extent, later| vec![fail(extent), seen(&[]), seen(&[listed]), seen(&[listed, later])];
        assert_mismatch_in_any_order(
            &ledger,
            vec![fail(Extent::Whole), seen(&[]), seen(&[listed]), seen(&[listed])],
            None,
        );
        // This attempt failed in that way under two circumstances.
        assert_mismatch_in_any_order(&ledger, with(Extent::Whole, listed), Some(listed.0));
        assert_mismatch_in_any_order(&ledger, with(Extent::Whole, ("new-bug", listed.1)), Some("new-bug"));
        assert_mismatch_in_any_order(&ledger, with(Extent::Whole, (listed.0, "new cause")), Some(listed.0));
        // Such a verdict is never green, and does not claim to list every failure.
        assert_mismatch_in_any_order(
            &ledger,
            with(Extent::CutShort("it hung".into()), ("new-bug", "")),
            None,
        );
    }
}

#[test]
fn a_searchs_alarm_is_compared_with_its_checks_and_its_other_alarms() {
    use seedbed_format::{Plan, Series, Strategy, Trace};

    let file = include_bytes!("../../../../seedbed-format/tests/samples/fail.seedbed");
    let (verdict, trace) = Trace::decode(file).unwrap().verdict();
    let check = verdict.failures[0].check.clone();
    let (verdict, trace) = (verdict.into(), Some(trace.into()));
    let fail = Command::Save { sweep: SWEEP, run: 0, verdict, worker: "w".into(), trace };
    let series = Series { strategy: Strategy::Exhaustive, ..Series::new("race", "0..1".parse().unwrap()) };
    let submit = Command::Submit { sweep: SWEEP, spec: spec(), plan: Plan::new(vec![series]).unwrap() };
    let mut ledger = Memory::default();
    ledger.apply_all(Command::upload(BUILD.into()).chain([submit]));

    let first = alarm(Some(&check), b"the first example", false);
    assert_mismatch_in_any_order(&ledger, vec![fail.clone(), first.clone()], None);
    assert_mismatch_in_any_order(&ledger, vec![fail.clone(), alarm(Some("new"), b"", false)], Some("new"));
    assert_mismatch_in_any_order(&ledger, vec![fail, first, alarm(Some(&check), b"", false)], Some(&check));
}

#[test]
fn a_paused_sweep_keeps_an_alarm() {
    let mut ledger = Memory::with_sweep(spec(), 1);
    ledger.apply_all([Command::Pause(SWEEP), alarm(Some("a-check"), b"", false), Command::Resume(SWEEP)]);
    assert_eq!(ledger.apply(pass(0)), Err(Refusal::PassAfterAlarm(0)));
}

#[test]
fn a_second_verdict_is_compared_although_its_file_never_arrived() {
    let mut ledger = Memory::with_sweep(spec(), 2);
    assert_eq!(ledger.apply_all([pass(0), save_as_file(0, &noise(1, 10))]), [Ok(New), Ok(Repeat)]);
    assert_eq!(ledger.sweep().totals.audit_mismatches, 1);
}

#[test]
fn a_retried_submission_may_have_another_time_limit_but_no_other_tables() {
    use seedbed_format::{Table, Tables};

    let timed = |time, first| SweepSpec {
        tables: Tables(vec![Table { first, ..Table::new(0..5) }]),
        time_limit: Some(time),
        ..spec()
    };
    let mut ledger = Memory::with_sweep(timed(HOUR, false), 5);

    let retries = [timed(HOUR / 2, false), spec(), timed(HOUR, true)].map(|spec| submit(SWEEP, spec, 5));
    assert_eq!(ledger.apply_all(retries), [Ok(Repeat), Ok(Repeat), Err(Refusal::IdTaken(SWEEP))]);
    assert_eq!(ledger.sweep().spec.time_limit, Some(HOUR));
}

#[test]
fn a_submission_with_other_known_failures_is_no_repeat() {
    let group = "0123456789".parse().unwrap();
    let known = vec![seedbed_format::KnownFailure::new(group, "old")];
    let listing = SweepSpec { known: seedbed_format::KnownFailures(known).into(), ..spec() };
    let mut ledger = Memory::with_sweep(listing.clone(), 1);

    assert_eq!(ledger.apply(submit(SWEEP, listing, 1)), Ok(Repeat));
    assert_eq!(ledger.apply(submit(SWEEP, spec(), 1)), Err(Refusal::IdTaken(SWEEP)));
}

#[test]
fn each_run_that_fails_or_diverges_in_an_audit_counts_once_towards_the_limit() {
    let mut ledger = Memory::with_sweep(SweepSpec { stop_after_failures: Some(3), ..spec() }, 10);
    ledger.apply_all([save(SWEEP, 0, RunOutcome::Fail, trace_of(0)), audit(0, mismatch())]);
    ledger.apply_all([pass(1), audit(1, dispute(true)), audit(1, mismatch()), pass(2)]);
    assert_eq!(ledger.sweep().state, SweepState::Open);

    ledger.apply(audit(2, dispute(true))).unwrap();

    assert_eq!(ledger.sweep().state, SweepState::Stopped);
}

#[test]
fn commands_of_format_2_keep_their_meaning() {
    let mut ledger = Memory::with_sweep(SweepSpec { stop_after_failures: Some(2), ..spec() }, 10);
    let other = || alarm(Some("new-bug"), b"another log", false);
    let fail = save(SWEEP, 0, RunOutcome::Fail, trace_of(0));

    ledger.apply_all([other(), fail, other(), pass(1), audit(1, mismatch())].map(|it| of_format(2, it)));

    assert_eq!((ledger.sweep().state, ledger.sweep().totals.audit_mismatches), (SweepState::Open, 1));
}

#[test]
fn retention_keeps_the_sweeps_that_ended_last() {
    let mut ledger = Memory::with_sweep(spec(), 1);
    for id in [1, 2].map(SweepId) {
        ledger.apply_all([submit(id, spec(), 1), Command::Cancel(id)]);
    }
    ledger.apply(pass(0)).unwrap();

    ledger.collect_garbage(Duration::ZERO);

    assert_eq!(Vec::from_iter(ledger.view().sweeps().unwrap().iter().map(|it| it.id.0)), [SWEEP.0, 2]);
}

/// Two copies of a ledger whose large sweep has been deleted. One applied its entries in format 1, and one later.
fn deleted_in_two_formats(submitted_in: u32) -> [Memory; 2] {
    use seedbed_format::encoding::compact;

    use crate::ledger::stored::Storable;

    let mut new = Memory::default();
    new.apply_all(begin(20_000).into_iter().map(|command| of_format(submitted_in, command)));
    new.apply_all((0..20_000).map(pass).chain([Command::Delete(SWEEP)]));
    let mut old = new.clone();
    for (_, value) in old.rows.range_mut(vec![tag::VERDICT]..vec![tag::VERDICT + 1]) {
        *value = compact::encode(&SavedVerdict::decode(value).unwrap()).into();
    }
    [old, new]
}

#[test]
fn rows_of_any_format_are_freed_at_the_same_pace() {
    for format in [1, 3] {
        let [mut old, mut new] = deleted_in_two_formats(format);
        let mut slices = 0;
        while old.view().file_len(Digest::of(BUILD)).unwrap().is_some() {
            for ledger in [&mut old, &mut new] {
                ledger.apply_all([of_format(format, collect_garbage(Duration::ZERO))]);
            }
            slices += 1;
            assert!(old.rows.keys().eq(new.rows.keys()), "after {slices} slices of format {format}");
        }
        assert!(slices > 10);
    }
}

#[test]
fn copies_that_format_2_has_freed_unevenly_are_levelled() {
    let mut ledgers = deleted_in_two_formats(2);
    let mut collect = |format, slices| {
        let [old, new] = ledgers.each_mut().map(|ledger| {
            ledger.apply_all(vec![of_format(format, collect_garbage(Duration::ZERO)); slices]);
            ledger.rows.len()
        });
        old == new
    };
    assert!(!collect(2, 5));
    assert!(collect(3, 1));
}

#[test]
fn a_page_reads_only_the_verdicts_that_are_taken() {
    let mut ledger = Memory::with_sweep(spec(), 2);
    ledger.apply_all([pass(0), pass(1)]);
    ledger.rows.insert(super::schema::verdicts(SWEEP).at(1).bytes, "unreadable".into());
    assert_eq!(ledger.view().verdicts_from(SWEEP, 0).unwrap().next().unwrap().unwrap().run, 0);
}

#[test]
fn an_older_backup_lifts_each_default_that_it_has_outgrown() {
    let mut ledger = Memory::with_sweep(spec(), 1);
    let mut settings_after = |commands: Vec<Command>| {
        ledger.apply_all(commands.into_iter().map(|command| of_format(2, command)));
        let settings = crate::ledger::backup::settings_for(&ledger.view()).unwrap();
        (settings.max_ended_sweeps, settings.keep_days)
    };
    let end = |id| [submit(SweepId(id), spec(), 1), Command::Cancel(SweepId(id))];
    let wait = Command::CollectGarbage { elapsed: 800 * HOUR, keep_for: 9000 * HOUR, keep_sweeps: 2000 };

    assert_eq!(settings_after((100..1100).flat_map(end).collect()), (None, 30));
    assert_eq!(settings_after(end(1100).into()), (None, 30));
    assert_eq!(settings_after(vec![wait]), (None, 36_500));
}

#[test]
fn the_index_finds_what_reading_every_sweep_would_across_an_upgrade() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let [mut indexed, mut scanned] = [Memory::default(), Memory::default()];
        let upgrade_at = random.usize(..40);
        for step in 0..80 {
            let id = SweepId(random.u64(..12));
            let (elapsed, keep_sweeps) = (random.u32(..3) * HOUR, [2, 5, usize::MAX][random.usize(..3)]);
            let commands = match random.u8(..9) {
                0..3 => Command::upload(BUILD.into()).chain([submit(id, spec(), 1)]).collect(),
                3 => vec![save(id, 0, RunOutcome::Inconclusive, trace_of(0))],
                4 => vec![Command::Cancel(id)],
                5 => vec![Command::Pause(id)],
                6 => vec![Command::Resume(id)],
                7 if random.bool() => vec![Command::Delete(id)],
                _ => vec![Command::CollectGarbage { elapsed, keep_for: 4 * HOUR, keep_sweeps }],
            };
            let format = if step < upgrade_at { 3 } else { 4 };
            indexed.apply_all(commands.iter().map(|command| of_format(format, command.clone())));
            scanned.apply_all(commands.into_iter().map(|command| of_format(3, command)));

            assert_eq!(indexed.view().sweeps().unwrap(), scanned.view().sweeps().unwrap(), "seed {seed}");
            assert_eq!(
                indexed.view().open_sweeps().unwrap(),
                scanned.view().open_sweeps().unwrap(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn the_runs_that_were_admitted_when_the_time_was_up_are_all_that_a_sweep_needs() {
    use seedbed_format::{Table, Tables};

    let spec = SweepSpec {
        tables: Tables(vec![Table::new(0..5), Table::new(5..10)]),
        time_limit: Some(HOUR),
        ..spec()
    };
    let admit = |runs, elapsed| Command::Admit(SWEEP, crate::ledger::Admitted { runs, elapsed });
    let mut ledger = Memory::with_sweep(spec, 10);
    assert_eq!(ledger.apply(pass(0)), Err(Refusal::NoSuchRun(0)));
    assert_eq!(
        ledger.apply_all([admit(6, HOUR / 2), admit(2, HOUR / 3), pass(5)]),
        [Ok(New), Ok(Repeat), Ok(New)]
    );

    assert_eq!(
        ledger.apply_all([admit(3, HOUR), admit(9, HOUR / 2), admit(1, HOUR)]),
        [Ok(New), Ok(Repeat), Ok(Repeat)]
    );
    assert_eq!((ledger.sweep().totals.pending(), ledger.sweep().totals.not_started), (2, 7));
    assert_eq!(ledger.apply(pass(6)), Err(Refusal::NoSuchRun(6)));
    ledger.apply_all([pass(0), pass(1)]);
    assert_eq!(ledger.sweep().state, SweepState::Finished);
}

#[test]
fn a_verdict_has_the_cost_of_each_unfinished_attempt_once() {
    let mut ledger = Memory::with_sweep(spec(), 2);
    ledger.apply_all([
        unfinished(0, 1, true),
        unfinished(0, 1, true),
        unfinished(0, 2, false),
        unfinished(1, 3, true),
        pass(0),
    ]);
    assert_eq!(ledger.view().verdict(SWEEP, 0).unwrap().unwrap().unfinished_cpu, Duration::from_secs(200));
}

#[test]
fn joined_files_share_their_parts_until_the_last_of_them_goes() {
    let [shared, one, other] = [(1, CHUNK_BYTES + 7), (2, 100), (3, 5000)]
        .map(|(seed, length)| crate::ledger::tests::noise(seed, length));
    let mut ledger = Memory::default();
    let stored = |ledger: &Memory| ledger.rows.range(vec![tag::CHUNK]..).count();
    let builds = [(1, [&one, &shared, &one]), (2, [&shared, &other, &shared])].map(|(id, pieces)| {
        let (whole, parts) = (pieces.map(|it| &it[..]).concat(), pieces.map(|it| Digest::of(it)).to_vec());
        let file = Digest::of(&whole);
        let join = |parts: &[Digest]| Command::JoinFile { file, parts: parts.into() };
        assert!(matches!(ledger.apply(join(&parts)), Err(Refusal::NoSuchFile(_))));
        ledger.apply_all(pieces.into_iter().cloned().flat_map(Command::upload));
        assert_eq!(ledger.apply(join(&parts[1..])), Err(Refusal::WrongContents(file)));
        let submit = submit(SweepId(id), SweepSpec { build_file: file, ..spec() }, 1);
        assert_eq!(ledger.apply_all([join(&parts), join(&parts), submit]), [Ok(New), Ok(Repeat), Ok(New)]);
        (file, whole)
    });
    ledger.collect_garbage(2 * HOUR);
    assert_eq!(stored(&ledger), 4);

    ledger.apply(Command::Delete(SweepId(1))).unwrap();
    ledger.collect_garbage(Duration::ZERO);
    assert_eq!(stored(&ledger), 3);
    let ((file, whole), mut random) = (&builds[1], fastrand::Rng::with_seed(1));
    assert!(ledger.view().file(*file).unwrap() == whole);
    for _ in 0..100 {
        let start = random.usize(..whole.len());
        let end = random.usize(start..=whole.len());
        assert!(ledger.view().file_part(*file, start as u64..end as u64).unwrap() == whole[start..end]);
    }

    ledger.apply(Command::Delete(SweepId(2))).unwrap();
    ledger.collect_garbage(Duration::ZERO);
    assert_eq!(ledger.rows.range(vec![tag::FILE]..).count(), 0);
}

#[test]
fn an_audits_cost_counts_once_even_if_it_ends_its_sweep() {
    let mut ledger = Memory::with_sweep(SweepSpec { audits_per_thousand: 1000, ..spec() }, 1);
    let matched = || Command::Costing(SWEEP, HOUR, audit(0, AuditFinding::Match).into());
    assert_eq!(ledger.apply_all([pass(0), matched(), matched()]), [Ok(New), Ok(New), Ok(Repeat)]);
    assert_eq!((ledger.sweep().state, ledger.sweep().totals.audit_cpu), (SweepState::Finished, HOUR));
}
