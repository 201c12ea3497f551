//! Whatever keeps a sweep from being green, alone or beside another reason, every interface says so.

use std::fs;
use std::path::Path;

use seedbed_format::*;
use seedbed_report::ObjectionKind::{self, *};
use seedbed_report::{
    Audits, Comparison, Output, Reporter, Saved, Status, Subject, SweepFolder, SweepRecord, Tally, Trial,
};

use crate::fixture::*;

const KINDS: [(ObjectionKind, Status); 13] = [
    (DivergedRuns, Status::Diverged),
    (Mismatch, Status::Diverged),
    (FailedRuns, Status::Failed),
    (UnmetSometimes, Status::Failed),
    (InconclusiveRuns, Status::Inconclusive),
    (CutShortRuns, Status::Inconclusive),
    (UnreachedEnd, Status::Inconclusive),
    (PendingRuns, Status::Inconclusive),
    (UnfinishedAudits, Status::Inconclusive),
    (TableNotRun, Status::Inconclusive),
    (Stopped, Status::Inconclusive),
    (Unpolished, Status::Inconclusive),
    (CommandError, Status::Inconclusive),
];

fn verdict(evidence: Evidence, extent: Extent) -> Verdict {
    Verdict { extent, ..trace("", 0, evidence).verdict().0 }
}

fn known(extent: Extent) -> Verdict {
    verdict(failed("known", 0), extent)
}

fn list() -> KnownFailures {
    let group = known(Extent::Whole).failures[0].group();
    KnownFailures(vec![KnownFailure::new(group, "later")])
}

fn verdict_for(kind: ObjectionKind) -> Verdict {
    let mut pass = verdict(passed(), Extent::Unknown);
    match kind {
        DivergedRuns => verdict(diverged(), Extent::Unknown),
        FailedRuns => verdict(failed("new", 0), Extent::Whole),
        InconclusiveRuns => verdict(Evidence::Inconclusive(vec!["it hung".into()]), Extent::Unknown),
        CutShortRuns => known(Extent::CutShort("it died".into())),
        UnreachedEnd => known(Extent::EndedByFailure),
        Unpolished => known(Extent::Whole),
        _ => {
            pass.coverage.sometimes.insert("retried".into(), kind != UnmetSometimes);
            pass
        }
    }
}

/// Reports a sweep that has these objections, each in a scenario of its own.
fn report(folder: &Path, kinds: &[ObjectionKind], has_known: bool) -> Status {
    let first = if has_known { known(Extent::Whole) } else { verdict(passed(), Extent::Unknown) };
    let verdicts = Vec::from_iter([first].into_iter().chain(kinds.iter().copied().map(verdict_for)));
    let (done, has) = (verdicts.len() as u64, |kind| u64::from(kinds.contains(&kind)));
    let tables =
        [Table::new(0..done), Table::new(done..done + 1)].into_iter().take(1 + has(TableNotRun) as usize);
    let tally = Tally::new(done + has(PendingRuns) + has(TableNotRun))
        .with_known(list())
        .with_tables(Tables(tables.collect()));
    let subject = Subject {
        date: String::new(),
        build: String::new(),
        provenance: Provenance::default(),
        plan: Plan::new(Vec::new()).unwrap(),
        limits: RaisedLimits::default(),
    };
    let mut reporter =
        Reporter::start(tally, Output { folder: Some(folder.into()), ..Output::default() }).about(subject);
    for (verdict, number) in verdicts.iter().zip(0..) {
        let run = &trace(&format!("scenario {number}"), number, passed()).run;
        reporter.verdict(Saved { number, run, verdict, artifact: None }).unwrap();
    }
    for kind in kinds {
        match kind {
            Mismatch => reporter.mismatch(0, "another log"),
            UnfinishedAudits => reporter.audits(Audits { abandoned: 1, ..Audits::default() }),
            TableNotRun => reporter.not_started(1),
            Stopped => reporter.stopped_by("storage"),
            Unpolished => {
                reporter.left_unpolished(reporter.tally().examples().last().unwrap(), "it was killed")
            }
            CommandError => reporter.fail(&"the disk is full"),
            _ => {}
        }
    }
    reporter.finish().unwrap()
}

fn all_agree(reasons: &[(ObjectionKind, Status)], has_known: bool) {
    let (folder, kinds) =
        (tempfile::tempdir().unwrap(), Vec::from_iter(reasons.iter().map(|(kind, _)| *kind)));
    let status = report(folder.path(), &kinds, has_known);
    // A pending run may yet do what no other has.
    let is_premature =
        |kind| kinds.contains(&PendingRuns) && [UnmetSometimes, UnreachedEnd, TableNotRun].contains(kind);
    // So might one that had no time to start.
    let or_out_of_time = |&reason: &(ObjectionKind, Status)| match reason {
        (UnmetSometimes, _) if kinds.contains(&TableNotRun) => (SometimesOutOfTime, Status::Inconclusive),
        other => other,
    };
    let reasons = Vec::from_iter(reasons.iter().filter(|(kind, _)| !is_premature(kind)).map(or_out_of_time));
    assert_eq!(
        status,
        reasons.iter().map(|(_, status)| *status).max().unwrap_or(Status::Passed),
        "{kinds:?}"
    );

    let text = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    assert!(text("summary.md").starts_with(&format!("## {} ", status.word())), "{kinds:?}");
    assert!(text("report.html").contains(&format!("<title>{} ", status.word())), "{kinds:?}");
    for red in [Status::Inconclusive, Status::Failed, Status::Diverged] {
        let is_shown = text("junit.xml").contains(&format!("type=\"{}\"", red.word()));
        assert_eq!(is_shown, reasons.iter().any(|(_, status)| *status == red), "{kinds:?}");
    }
    let sweep = SweepFolder { path: folder.path().into(), record: SweepRecord::read(folder.path()).unwrap() };
    assert_eq!(sweep.record.status, Some(status.code()));
    let stored = sweep.record.objections.as_ref().unwrap();
    assert!(reasons.iter().all(|(kind, _)| stored.iter().any(|it| it.kind == *kind)), "{kinds:?}");
    // What a night had before is not new. Anything else leaves a doubt.
    let is_old = kinds.iter().all(|kind| [FailedRuns, UnmetSometimes].contains(kind));
    let compared = Comparison::new(&sweep, &sweep, |_, _, _| Trial::Fails).status();
    assert_eq!(compared, if is_old { Status::Passed } else { Status::Inconclusive }, "{kinds:?}");
}

#[test]
fn every_interface_agrees_on_every_pair_of_objections() {
    for has_known in [false, true] {
        all_agree(&[], has_known);
        for (place, &one) in KINDS.iter().enumerate() {
            KINDS[place..].iter().for_each(|&other| all_agree(&[one, other], has_known));
        }
    }
}

#[test]
fn every_counted_failure_is_polished_in_whatever_order_the_verdicts_come() {
    let mut counted = known(Extent::Whole);
    counted.failures[0].shrunk = None;
    let chosen = |numbers: &mut dyn Iterator<Item = u64>| {
        let mut tally = Tally::new(5000).with_known(list());
        for number in numbers {
            let verdict = &Verdict { nodes: 2, datagrams: number * 7919 % 1000, ..counted.clone() };
            tally.record(Saved { number, run: &trace("", number, passed()).run, verdict, artifact: None });
        }
        Vec::from_iter(tally.examples().iter().map(|example| example.number))
    };
    let all = chosen(&mut (0..5000));
    assert!(all.iter().copied().eq(0..5000), "{all:?}");
    assert_eq!(chosen(&mut (0..100)), all[..100]);
    assert_eq!(chosen(&mut (0..5000).map(|step| (step * 2999 + 17) % 5000)), all);
}
