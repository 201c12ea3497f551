//! The checker accepts a real history, and rejects each way of doctoring it, for the right reason.
//!
//! `history.jsonl` was written by `fleet-faults load`: two sweeps of five passes and a failure.

use std::collections::BTreeMap;
use std::path::Path;

use fleet_faults::check::{ViolationKind, check};
use fleet_faults::history::{Answer, Exchange, History, Operation, Outcome, Read, Totals, Verdict};

struct Doctor(History);

impl Doctor {
    fn new() -> Self {
        Self(History::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/history.jsonl")).unwrap())
    }

    fn exchanges(&mut self) -> impl DoubleEndedIterator<Item = &mut Exchange> {
        self.0.operations.iter_mut().map(|operation| &mut operation.exchange)
    }

    fn reads(&mut self) -> impl DoubleEndedIterator<Item = &mut Read> {
        self.exchanges()
            .filter_map(|exchange| if let Exchange::Read(read) = exchange { Some(read) } else { None })
    }

    /// The files of the last fetch of a whole sweep.
    fn files(&mut self) -> &mut Vec<(u64, Option<String>)> {
        let whole = self.exchanges().rev().find_map(|exchange| match exchange {
            Exchange::Fetch { files, .. } if files.len() > 1 => Some(files),
            _ => None,
        });
        whole.unwrap()
    }

    /// The last list of sweeps.
    fn list(&mut self) -> &mut BTreeMap<String, Totals> {
        let list =
            |exchange| if let &mut Exchange::List(ref mut list) = exchange { Some(list) } else { None };
        self.exchanges().rev().find_map(list).unwrap()
    }

    /// Adds a command after all the others.
    fn append(&mut self, exit: Option<i32>, exchange: Exchange) {
        let start = self.0.operations.last().unwrap().end + 1;
        self.0.operations.push(Operation { start, end: start + 1, exit, error: None, exchange });
    }

    /// Repeats the last read with a change, and with a summary that agrees, as a convincing liar would.
    fn read_again(&mut self, change: impl FnOnce(&mut Vec<Verdict>)) {
        let mut read = self.reads().next_back().unwrap().clone();
        let mut verdicts = read.seen.iter().map(|&(index, _)| self.0.verdicts[index].clone()).collect();
        change(&mut verdicts);
        let time = self.0.operations.last().unwrap().end + 1;
        read.seen = (self.0.verdicts.len()..).zip(vec![time; verdicts.len()]).collect();
        self.0.verdicts.extend(verdicts);
        recount(&mut read, &self.0.verdicts);
        self.append(None, Exchange::Read(read));
    }

    fn a_sweep(&mut self) -> String {
        self.reads().next_back().unwrap().sweep.clone()
    }

    #[track_caller]
    fn is_caught_as(&self, kinds: &[ViolationKind]) {
        let violations = check(&self.0);
        assert!(violations.keys().eq(kinds), "expected {kinds:?}, and found {violations:#?}");
    }
}

fn recount(read: &mut Read, verdicts: &[Verdict]) {
    if let Some(summary) = &mut read.summary {
        summary.totals = read.seen.iter().map(|&(index, _)| &verdicts[index]).collect();
        summary.pending = summary.planned.saturating_sub(read.seen.len() as u64);
    }
}

fn failure(verdicts: &mut [Verdict]) -> &mut Verdict {
    verdicts.iter_mut().find(|verdict| verdict.answer.outcome == Outcome::Fail).unwrap()
}

#[test]
fn a_true_history_is_accepted_even_with_one_more_read() {
    let mut doctor = Doctor::new();
    doctor.is_caught_as(&[]);
    doctor.read_again(|verdicts| verdicts.reverse());
    doctor.is_caught_as(&[]);
}

#[test]
fn a_verdict_dropped_from_every_read_is_caught() {
    let mut doctor = Doctor::new();
    let verdicts = doctor.0.verdicts.clone();
    for read in doctor.reads() {
        read.seen.retain(|&(index, _)| verdicts[index].run != 2);
        recount(read, &verdicts);
    }
    assert_eq!(check(&doctor.0)[&ViolationKind::Dropped].len(), 2);
}

#[test]
fn a_verdict_missing_from_one_read_is_caught_although_it_comes_back() {
    let mut doctor = Doctor::new();
    let mut missing = None;
    doctor.read_again(|verdicts| missing = verdicts.pop());
    doctor.read_again(|verdicts| verdicts.extend(missing));
    doctor.is_caught_as(&[ViolationKind::Missing]);
}

#[test]
fn a_read_that_began_before_a_verdict_was_seen_need_not_have_it() {
    let mut doctor = Doctor::new();
    let mut missing = None;
    doctor.read_again(|verdicts| missing = verdicts.pop());
    doctor.0.operations.last_mut().unwrap().start = 0;
    doctor.read_again(|verdicts| verdicts.extend(missing));
    doctor.is_caught_as(&[]);
}

#[test]
fn a_doubled_verdict_is_caught() {
    let mut doctor = Doctor::new();
    doctor.read_again(|verdicts| verdicts.push(verdicts[0].clone()));
    doctor.is_caught_as(&[ViolationKind::Doubled, ViolationKind::Miscounted]);
}

#[test]
fn a_verdict_that_only_the_cluster_counts_twice_or_not_at_all_is_caught() {
    for pass in [4, 6] {
        let mut doctor = Doctor::new();
        doctor.list().first_entry().unwrap().get_mut().pass = pass;
        doctor.is_caught_as(&[ViolationKind::Miscounted]);
    }
}

#[test]
fn a_sweep_whose_audits_never_end_is_caught() {
    let mut doctor = Doctor::new();
    doctor.reads().next_back().unwrap().summary.as_mut().unwrap().audits_pending = 1;
    doctor.is_caught_as(&[ViolationKind::Unaudited]);
}

#[test]
fn an_abandoned_audit_is_caught_although_a_failure_decides_the_exit_status() {
    let mut doctor = Doctor::new();
    doctor.reads().next_back().unwrap().summary.as_mut().unwrap().audits_abandoned = 1;
    doctor.is_caught_as(&[ViolationKind::Unaudited]);
}

#[test]
fn a_verdict_flipped_in_one_read_is_caught() {
    let mut doctor = Doctor::new();
    doctor.read_again(|verdicts| failure(verdicts).answer.outcome = Outcome::Pass);
    doctor.is_caught_as(&[ViolationKind::Changed]);
}

#[test]
fn a_verdict_overwritten_by_another_attempts_equal_result_is_caught() {
    let mut doctor = Doctor::new();
    doctor.read_again(|verdicts| verdicts[0].line = "with another processor time".into());
    doctor.is_caught_as(&[ViolationKind::Changed]);
}

#[test]
fn a_hash_that_is_wrong_in_every_read_is_caught_by_the_replay_and_the_local_run() {
    let mut doctor = Doctor::new();
    doctor.0.verdicts.iter_mut().for_each(|verdict| verdict.answer.log_hash = Some("0".repeat(64)));
    doctor.is_caught_as(&[ViolationKind::NotReproduced, ViolationKind::Disagrees]);
}

#[test]
fn a_verdict_for_a_run_that_was_never_planned_is_caught() {
    let mut doctor = Doctor::new();
    doctor.read_again(|verdicts| verdicts.push(Verdict { run: 6, ..verdicts[0].clone() }));
    doctor.is_caught_as(&[ViolationKind::Invented, ViolationKind::Miscounted, ViolationKind::TraceLost]);
}

#[test]
fn a_verdict_of_the_wrong_seed_is_caught() {
    let mut doctor = Doctor::new();
    doctor.0.verdicts[0].seed = "4".into();
    doctor.is_caught_as(&[ViolationKind::Invented]);
}

#[test]
fn a_trace_cut_short_is_caught() {
    let mut doctor = Doctor::new();
    doctor.files()[0].1 = Some(blake3::hash(b"seedbed").to_string());
    doctor.is_caught_as(&[ViolationKind::TraceWrong]);
}

#[test]
fn swapped_traces_are_caught() {
    let mut doctor = Doctor::new();
    let [first, second, ..] = &mut doctor.files()[..] else { panic!("a sweep has six runs") };
    std::mem::swap(&mut first.1, &mut second.1);
    doctor.is_caught_as(&[ViolationKind::TraceWrong]);
}

#[test]
fn a_trace_that_never_came_or_was_once_denied_is_caught() {
    let mut doctor = Doctor::new();
    doctor.files().iter_mut().for_each(|file| file.1 = None);
    doctor.is_caught_as(&[ViolationKind::TraceLost]);

    let mut doctor = Doctor::new();
    let fetch = Exchange::Fetch { sweep: doctor.a_sweep(), files: vec![(0, None)] };
    doctor.append(Some(1), fetch.clone());
    doctor.is_caught_as(&[]);
    doctor.append(Some(106), fetch);
    doctor.is_caught_as(&[ViolationKind::TraceLost]);
}

#[test]
fn a_shrunk_schedule_that_passes_is_caught() {
    let mut doctor = Doctor::new();
    let answer = Some(Answer { outcome: Outcome::Pass, check: None, log_hash: None });
    let sweep = doctor.a_sweep();
    doctor.append(Some(0), Exchange::Replay { sweep, run: 5, shrunk: true, answer });
    doctor.is_caught_as(&[ViolationKind::NotReproduced]);
}

#[test]
fn a_green_exit_after_a_failure_is_caught() {
    let mut doctor = Doctor::new();
    doctor.read_again(|_| {});
    doctor.0.operations.last_mut().unwrap().exit = Some(0);
    doctor.is_caught_as(&[ViolationKind::Miscounted]);
}

#[test]
fn a_retry_that_makes_a_second_sweep_is_caught_even_if_nobody_hears_of_it() {
    let mut doctor = Doctor::new();
    for exchange in doctor.exchanges() {
        if let Exchange::Submit { key, .. } = exchange {
            key.clear();
        }
    }
    doctor.is_caught_as(&[ViolationKind::SweepDoubled]);

    let mut doctor = Doctor::new();
    doctor.list().insert("an orphan".into(), Totals::default());
    doctor.is_caught_as(&[ViolationKind::SweepDoubled]);
}

#[test]
fn a_forgotten_sweep_is_caught() {
    let mut doctor = Doctor::new();
    doctor.list().pop_first();
    doctor.is_caught_as(&[ViolationKind::SweepLost]);

    let mut doctor = Doctor::new();
    let read = Read { seen: vec![], summary: None, ..doctor.reads().next().unwrap().clone() };
    doctor.append(Some(2), Exchange::Read(read));
    doctor.is_caught_as(&[ViolationKind::SweepLost]);
}

#[test]
fn a_client_that_panics_is_caught() {
    let mut doctor = Doctor::new();
    doctor.append(Some(101), Exchange::List(BTreeMap::new()));
    doctor.is_caught_as(&[ViolationKind::ClientCrashed]);
}

#[test]
fn an_empty_history_proves_nothing() {
    Doctor(History::default()).is_caught_as(&[ViolationKind::NoEvidence]);
}

#[test]
fn a_client_that_dies_of_a_signal_is_caught() {
    let mut doctor = Doctor::new();
    doctor.append(Some(128 + 11), Exchange::List(BTreeMap::new()));
    doctor.is_caught_as(&[ViolationKind::ClientCrashed]);
}

#[test]
fn a_sweep_without_any_audit_is_caught() {
    let mut doctor = Doctor::new();
    doctor.reads().next_back().unwrap().summary.as_mut().unwrap().audits = Some(0);
    doctor.is_caught_as(&[ViolationKind::Unaudited]);
}

#[test]
fn a_search_or_a_measurement_that_changes_is_caught() {
    let mut doctor = Doctor::new();
    doctor.read_again(|_| {});
    doctor.reads().next_back().unwrap().findings = Some("other".into());
    doctor.is_caught_as(&[ViolationKind::Changed]);
}

#[test]
fn a_later_failure_that_does_not_replay_is_caught() {
    let mut doctor = Doctor::new();
    let sweep = doctor.a_sweep();
    doctor.append(Some(0), Exchange::ReplayLater { sweep, run: 0, failure: 2, answer: None });
    doctor.is_caught_as(&[ViolationKind::NotReproduced]);
}
