//! A sweep's totals add up, and decide whether it is green.

use crate::fixture::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use seedbed_format::{
    Digest, Evidence, Extent, FailureSummary, KnownFailure, KnownFailures, RunOutcome, Shrunk, Verdict,
};
use seedbed_report::json::{ReplayLine, SummaryLine, VerdictLine};
use seedbed_report::{Audits, Output, Reporter, Saved, Status, Tally};
use serde_json::{json, to_value};
use std::path::Path;

fn verdict(outcome: RunOutcome) -> Verdict {
    Verdict { outcome, ..trace("", 0, passed()).verdict().0 }
}

fn failure(cause: &str, nodes: u32) -> Verdict {
    let shrunk = Some(Shrunk { nodes, decisions: 1 });
    let failure = FailureSummary {
        is_follower: false,
        possible_needs: None,
        former: None,
        check: "check".into(),
        cause: cause.into(),
        circumstances: Vec::new(),
        message: "so".into(),
        shrunk,
    };
    Verdict { failures: vec![failure], extent: Extent::Whole, ..verdict(RunOutcome::Fail) }
}

fn sometimes(held: bool) -> Verdict {
    let mut verdict = verdict(RunOutcome::Pass);
    verdict.coverage.sometimes.insert("retried".into(), held);
    verdict
}

fn record(tally: &mut Tally, number: u64, scenario: &str, verdict: &Verdict) -> bool {
    tally.record(Saved { number, run: &trace(scenario, number, passed()).run, verdict, artifact: None })
}

fn tally_of(planned: u64, verdicts: &[Verdict]) -> Tally {
    let mut tally = Tally::new(planned);
    verdicts
        .iter()
        .zip(0..)
        .for_each(|(verdict, number)| assert!(record(&mut tally, number, "network", verdict)));
    tally
}

#[test]
fn a_group_that_can_stand_alone_leads_although_it_has_only_come_after_another() {
    let [common, rare] = ["common", "rare"].map(|cause| failure(cause, 2));
    let both = |is_follower| Verdict {
        failures: vec![
            common.failures[0].clone(),
            FailureSummary { is_follower, ..rare.failures[0].clone() },
        ],
        ..rare.clone()
    };
    // Two bugs that need the same circumstances come in the same few runs.
    for (passes, is_follower, text) in [
        (0, false, "2 groups of failures."),
        (20, false, "2 groups of failures."),
        (500, false, "2 groups of failures."),
        (20, true, "1 group of failures, and 1 more that may be only damage."),
    ] {
        let mut verdicts = vec![trace("", 0, passed()).verdict().0; passes];
        verdicts.extend([common.clone(), both(is_follower), both(is_follower), both(is_follower)]);
        let tally = tally_of(verdicts.len() as u64, &verdicts);
        assert!(tally.status() == Status::Failed && tally.to_string().contains(text), "{tally}");
    }
}

#[test]
fn the_worst_verdict_sets_the_exit_status() {
    let worsening =
        [RunOutcome::Pass, RunOutcome::Inconclusive, RunOutcome::Fail, RunOutcome::Diverged].map(verdict);
    let codes = [1, 2, 3, 4].map(|count| tally_of(count as u64, &worsening[..count]).status().code());
    assert_eq!(codes, [0, 106, 100, 107]);
}

#[test]
fn traffic_that_went_nowhere_is_summed_and_a_run_that_missed_some_says_why() {
    let mut pass = verdict(RunOutcome::Pass);
    pass.coverage.unheard.insert("tcp dials".into(), 3);
    let extent = Extent::CutShort("TCP traffic would have reached a node".into());
    let missed = Verdict { outcome: RunOutcome::Inconclusive, extent, ..pass.clone() };

    let tally = tally_of(2, &[pass, missed]);

    assert_eq!(to_value(SummaryLine::new(None, &tally)).unwrap()["unheard"], json!({"tcp dials": 6}));
    let said = tally.to_string();
    assert!(said.contains("Went nowhere\n  tcp dials") && said.contains("1 × TCP traffic would"), "{said}");
}

#[test]
fn passes_are_not_green_until_every_run_and_audit_agrees() {
    let mut tally = tally_of(2, &[verdict(RunOutcome::Pass)]);
    assert_eq!(tally.status(), Status::Inconclusive);

    record(&mut tally, 1, "network", &verdict(RunOutcome::Pass));
    tally.unfinished(1, "the worker was lost");
    assert_eq!(tally.status(), Status::Passed);

    tally.audits(Audits { pending: 1, ..Audits::default() });
    assert_eq!(tally.status(), Status::Inconclusive);

    tally.audits(Audits { abandoned: 1, ..Audits::default() });
    assert_eq!(tally.status(), Status::Inconclusive);

    tally.audits(Audits { done: 1, ..Audits::default() });
    tally.mismatch(1, "event 7 differs");
    assert!(tally.headline().contains(", 1 diverged (1 in audits), "), "{}", tally.headline());
    assert_eq!(tally.status(), Status::Diverged);
}

#[test]
fn a_sometimes_must_hold_in_one_run_of_its_own_scenario() {
    assert_eq!(tally_of(2, &[sometimes(true), sometimes(false)]).status(), Status::Passed);
    assert_eq!(tally_of(2, &[sometimes(false)]).unmet(), []);

    let mut tally = tally_of(2, &[sometimes(false)]);
    record(&mut tally, 1, "storm", &sometimes(true));
    assert_eq!((tally.status(), tally.unmet()), (Status::Failed, vec![("network", "retried")]));
    assert_eq!(tally.excusing_sometimes().status(), Status::Passed);
}

#[test]
fn the_closing_report_names_each_cause_and_what_was_never_exercised() {
    let mut pass = verdict(RunOutcome::Pass);
    pass.coverage.reached.insert("crossed handshakes".into(), 1200);
    pass.coverage.exercised.extend([("idle".into(), 0), ("busy".into(), 5)]);
    pass.coverage.faults.extend([("prompt".into(), false), ("restart".into(), true)]);
    let report =
        tally_of(5, &[failure("late", 9), failure("late", 2), failure("early", 4), pass]).to_string();

    for expected in [
        "1,200 in 1 run\n",
        "Never exercised: idle in network\nAllowed but never occurred: prompt in network\n",
        "FAIL check: late (2 runs)\n  so\n  smallest: run 1: network, seed 1, shrunk to 2 nodes and 1 decision\n",
        "FAIL check: early (1 run)\n",
        "FAIL 5 runs: 1 passed, 3 failed, 0 diverged, 0 inconclusive, 1 pending\n",
    ] {
        assert!(report.contains(expected), "no {expected:?} in:\n{report}");
    }
    assert!(!report.contains("busy"));
}

#[test]
fn failures_beyond_the_limit_on_groups_are_still_counted() {
    let failures: Vec<_> = (0..1500).map(|cause| failure(&cause.to_string(), 2)).collect();
    let report = tally_of(1500, &failures).to_string();
    assert!(
        report.contains("… and 980 more") && report.contains("500 runs with yet other causes"),
        "{report}"
    );
    assert!(report.contains("1,500 failed") && report.len() < 10_000);
}

#[test]
fn json_lines_keep_the_names_that_scripts_rely_on() {
    let line = |evidence| {
        let trace = trace("network", u64::MAX, evidence);
        let (verdict, file) = trace.verdict();
        let artifact = verdict.failure().map(|_| Path::new("out/a.seedbed"));
        let line =
            to_value(VerdictLine::from(Saved { number: 17, run: &trace.run, verdict: &verdict, artifact }));
        assert_eq!(line.as_ref().unwrap()["checksum"], Digest::of(&file).to_string());
        line.unwrap()
    };
    let has = |line: serde_json::Value, fields: serde_json::Value| {
        fields
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(name, value)| assert_eq!(line.get(name), Some(value), "{name}"));
    };
    has(
        line(failed("reply-whole", 0)),
        json!({"type": "verdict", "run": 17, "scenario": "network", "seed": "18446744073709551615", "outcome": "fail",
            "check": "reply-whole", "nodes": 500, "datagrams": 9, "cpu_s": 0.0, "wall_s": 0.0, "cores": 1, "attempts": 1,
            "artifact": "out/a.seedbed", "shrunk": {"nodes": 2, "decisions": 2}}),
    );
    has(line(Evidence::Inconclusive(vec![])), json!({"outcome": "inconclusive", "log_hash": null}));
    assert!(["check", "shrunk", "artifact"].iter().all(|name| line(passed()).get(name).is_none()));
    has(
        to_value(SummaryLine::new(Some("s"), &tally_of(1, &[sometimes(false)]))).unwrap(),
        json!({"type": "summary", "sweep": "s", "planned": 1, "pass": 1, "fail": 0, "diverged": 0, "inconclusive": 0,
            "pending": 0, "audits_pending": 0, "audit_mismatches": 0, "unmet": ["retried"]}),
    );
    let replay =
        ReplayLine { outcome: "fail", check: Some("c"), log_hash: Some(Digest([0; 32])), reproduced: true };
    has(
        to_value(replay).unwrap(),
        json!({"type": "replay", "outcome": "fail", "check": "c", "log_hash": "0".repeat(64), "reproduced": true}),
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn neither_order_nor_repeats_change_the_report(
        sizes in prop::collection::vec(0..4u32, 100),
        arrivals in Just((0..200u64).collect::<Vec<_>>()).prop_shuffle(),
    ) {
        let of_size = |&size: &u32| if size == 0 { verdict(RunOutcome::Pass) } else { failure(&(size % 2).to_string(), size) };
        let verdicts: Vec<_> = sizes.iter().map(of_size).collect();
        let mut tally = Tally::new(100);
        let arrive = |&arrival: &u64| record(&mut tally, arrival / 2, "network", &verdicts[arrival as usize / 2]);

        prop_assert_eq!(arrivals.iter().map(arrive).filter(|&counted| counted).count(), 100);
        prop_assert_eq!(tally.to_string(), tally_of(100, &verdicts).to_string());
    }
}

#[test]
fn a_sometimes_that_a_missing_run_might_have_met_is_neither_a_failure_nor_green() {
    let unfinished = tally_of(2, &[sometimes(false), verdict(RunOutcome::Inconclusive)]);
    assert_eq!(unfinished.status(), Status::Inconclusive);
    for (held, status) in [(false, Status::Inconclusive), (true, Status::Passed)] {
        let mut out_of_time = tally_of(2, &[sometimes(held)]);
        out_of_time.not_started(1);
        assert_eq!((out_of_time.status(), out_of_time.to_string().contains("retried")), (status, !held));
    }
}

#[test]
fn known_groups_leave_room_for_a_new_one() {
    let verdicts = Vec::from_iter((0..1100).map(|index| failure(&format!("cause {index}"), 2)));
    let listed = verdicts[..1099].iter().map(|it| KnownFailure::new(it.failures[0].group(), "later"));
    let mut tally = Tally::new(1100).with_known(KnownFailures(listed.collect()));
    verdicts.iter().zip(0..).for_each(|(verdict, number)| _ = record(&mut tally, number, "network", verdict));
    assert!(tally.to_string().contains(&verdicts[1099].failures[0].group().to_string()));
}

#[test]
fn a_failure_whose_file_is_elsewhere_is_not_offered_to_another_build() {
    let said = tally_of(1, &[failure("cause", 2)]).to_string();
    assert!(said.contains("seedbed fetch SWEEP 0 ") && !said.contains("seedbed run"), "{said}");
}

#[test]
fn the_page_claims_nothing_for_runs_that_did_not_start_or_finish() {
    let folder = tempfile::tempdir().unwrap();
    let output = Output { folder: Some(folder.path().into()), ..Output::default() };
    let mut reporter = Reporter::start(tally_of(2000, &[verdict(RunOutcome::Inconclusive)]), output);
    reporter.not_started(1999);
    reporter.finish().unwrap();
    let page = std::fs::read_to_string(folder.path().join("report.html")).unwrap();
    assert!(page.contains(" 1 run</h1>") && page.contains("<dt>not started</dt><dd>1,999</dd>"), "{page}");
    assert_eq!(page.matches("No run was judged.").count(), 2);
}

#[test]
fn groups_whose_large_examples_shrink_to_one_failure_are_shown_together_in_any_order() {
    let small = trace("s", 0, failed("small", 0));
    let verdicts = [failure("one", 300), failure("two", 300), failure("apart", 300)];
    let moved = [0, 1].map(|at| verdicts[at].failures[0].group());
    let [first, second] = [[0, 1], [1, 0]].map(|order| {
        let mut tally = tally_of(3, &verdicts);
        let examples = tally.examples();
        for group in order.map(|at| moved[at]) {
            tally.polished(examples.iter().find(|it| it.group == group).unwrap(), &small, None);
        }
        tally.to_string()
    });
    assert_eq!(first, second);
    assert!(first.contains("2 groups of failures, and 1 more whose examples shrink to the same."), "{first}");
    assert!(
        first.contains(&format!("shrinks to a failure like that of {}", moved[0].min(moved[1]))),
        "{first}"
    );
}
