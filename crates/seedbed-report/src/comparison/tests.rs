use super::*;
use crate::record::name_of_run;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use seedbed_format::{KnownFailure, Plan, Seeds, Series};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

/// A sweep whose one group is known, and has twenty examples that are named by their numbers.
fn sweep(build: &str) -> SweepFolder {
    let examples = Vec::from_iter((0..20).map(|number| number.to_string()));
    let group = json!({
        "id": "0123456789", "check": "check", "cause": "", "circumstances": [], "runs": {"network": 20},
        "known": "later", "artifact": "0", "examples": examples,
    });
    let subject = Subject {
        limits: Default::default(),
        date: String::new(),
        build: build.into(),
        provenance: Default::default(),
        plan: Plan::new(Vec::new()).unwrap(),
    };
    let (runs, groups) = ([("network".into(), 20)].into(), vec![serde_json::from_value(group).unwrap()]);
    SweepFolder {
        path: build.into(),
        record: SweepRecord {
            version: 2,
            status: None,
            objections: Some(Vec::new()),
            cut_short: Default::default(),
            unfinished: 0,
            not_started: 0,
            tables_not_run: Vec::new(),
            unreached_ends: Some(Vec::new()),
            unfinished_audits: 0,
            ungrouped: 0,
            unmet: Vec::new(),
            subject,
            runs,
            runs_by_series: Vec::new(),
            series_that_must_fail: None,
            groups,
            known: Default::default(),
            by_seed: Default::default(),
            measurements: Vec::new(),
        },
    }
}

/// The group's JSON line, if the last examples of each sweep have these results on the other build.
fn compared(of_old: &[Trial], of_new: &[Trial]) -> Value {
    let comparison = Comparison::new(&sweep("old"), &sweep("new"), |file, other, search| {
        assert!(search == Search::Close && !file.starts_with(&other.path));
        let number: usize = file.file_name().unwrap().to_str().unwrap().parse().unwrap();
        let results = if file.starts_with("old") { of_old } else { of_new };
        results.get(19 - number).cloned().unwrap_or(Trial::Fails)
    });
    serde_json::to_value(&comparison.groups[0]).unwrap()
}

#[test]
fn a_known_group_is_new_if_many_of_its_examples_fail_only_on_the_new_build() {
    let line = compared(&[], &vec![Trial::Passes; 8]);
    assert_eq!((&line["status"], &line["artifact"]), (&json!("new"), &json!("new/12")));
    assert_eq!(line["hidden_bug"]["only_on_new"], json!({"count": 8, "total": 20}));
}

#[test]
fn examples_that_miss_both_ways_or_seldom_or_were_not_tried_show_no_new_bug() {
    let (misses, untried) = (vec![Trial::Passes; 8], vec![Trial::Untried("no build".into()); 20]);
    let none = &[][..];
    for (of_old, of_new) in [
        (&misses[..6], &misses[..]),
        (&misses, none),
        (none, &misses[..2]),
        (none, &untried),
        (&untried, &misses),
    ] {
        assert_eq!(compared(of_old, of_new)["status"], "still", "{of_old:?}, {of_new:?}");
    }
}

#[test]
fn examples_that_were_not_tried_are_told_and_are_no_pass_if_they_could_show_a_new_bug() {
    for (count, status) in [(0, Status::Passed), (2, Status::Passed), (20, Status::Inconclusive)] {
        let comparison = Comparison::new(&sweep("old"), &sweep("new"), |file, _, _| {
            let number: usize = file.file_name().unwrap().to_str().unwrap().parse().unwrap();
            if file.starts_with("new") && number < count {
                Trial::Untried("no build".into())
            } else {
                Trial::Fails
            }
        });
        assert_eq!((comparison.status(), comparison.to_string().contains("no build")), (status, count > 0));
    }
}

#[test]
fn many_misses_both_ways_are_no_pass_since_a_new_bug_may_have_replaced_an_old_one() {
    for (misses, status) in [(6, Status::Passed), (7, Status::Inconclusive), (20, Status::Inconclusive)] {
        let comparison = Comparison::new(&sweep("old"), &sweep("new"), |file, _, _| {
            let number: usize = file.file_name().unwrap().to_str().unwrap().parse().unwrap();
            if number < misses { Trial::Passes } else { Trial::Fails }
        });
        assert_eq!(comparison.status(), status, "{comparison}");
        assert_eq!(comparison.to_string().contains("an old one's place"), status != Status::Passed);
    }
}

#[test]
fn one_example_that_fails_only_on_the_new_build_is_no_pass() {
    let trial = |file: PathBuf, _, _| if file.ends_with("new/7") { Trial::Passes } else { Trial::Fails };
    assert_eq!(Comparison::new(&sweep("old"), &sweep("new"), trial).status(), Status::Inconclusive);
}

#[test]
fn the_seeds_that_have_begun_to_fail_are_tried_however_large_their_group_is() {
    let night = |build, runs: u64| {
        let mut night = sweep(build);
        let group = &mut night.record.groups[0];
        group.example_runs = (0..runs).map(|run| run.to_string()).collect();
        group.examples = group.example_runs.iter().map(PathBuf::from).collect();
        night
    };
    for (added, status) in [(0, Status::Passed), (1, Status::Inconclusive), (38, Status::Failed)] {
        let comparison = Comparison::new(&night("old", 500), &night("new", 500 + added), |file, _, _| {
            let run: u64 = file.file_name().unwrap().to_str().unwrap().parse().unwrap();
            if run < 500 { Trial::Fails } else { Trial::Passes }
        });
        assert_eq!(comparison.status(), status, "{comparison}");
    }
}

/// A night of these seeds, whose group has the runs of the `failing` ones. Their files are named by their seeds.
fn night(build: &str, seeds: Range<u64>, failing: impl IntoIterator<Item = u64>) -> SweepFolder {
    let (mut night, series) = (sweep(build), Series::new("network", Seeds::new(seeds.clone()).unwrap()));
    let sample = BTreeMap::from_iter(failing.into_iter().map(|seed| (name_of_run(&series.run(seed)), seed)));
    let group = &mut night.record.groups[0];
    group.runs = [("network".into(), sample.len() as u64)].into();
    (group.example_runs, group.examples) =
        sample.into_iter().map(|(run, seed)| (run, seed.to_string().into())).unzip();
    night.record.runs = [("network".into(), seeds.end - seeds.start)].into();
    night.record.subject.plan = Plan::new(vec![series]).unwrap();
    night
}

fn seed_of(file: &Path) -> u64 {
    file.file_name().unwrap().to_str().unwrap().parse().unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    /// An edit moves the old bug to other seeds, and some of the old night's examples miss.
    #[test]
    fn on_shared_seeds_one_that_has_begun_to_fail_and_is_not_the_old_bug_is_no_pass(
        size in 20..1500u64, moved in 1..400u64, odd_one: Index, old_misses in 0..5u64, kind in 0..3usize,
    ) {
        let (old, new) = (night("old", 0..4000, 0..size), night("new", 0..4000, moved..size + moved));
        let begun = size.max(moved)..size + moved;
        let odd_one = begun.start + odd_one.index(begun.count()) as u64;
        let comparison = Comparison::new(&old, &new, |file, _, _| match seed_of(&file) {
            seed if file.starts_with("old") && seed % 20 < old_misses => Trial::Passes,
            seed if file.starts_with("new") && seed == odd_one => {
                [Trial::Fails, Trial::Passes, Trial::Untried("no build".into())][kind].clone()
            }
            _ => Trial::Fails,
        });
        let expected = if kind == 0 { Status::Passed } else { Status::Inconclusive };
        prop_assert_eq!(comparison.status(), expected, "{}", comparison);
    }
}

#[test]
fn the_examples_of_a_group_that_the_old_night_lacked_are_tried_too() {
    for (first, is_listed) in [(0, false), (0, true), (4000, false), (4000, true)] {
        let (mut old, new) = (night("old", 0..4000, []), night("new", first..first + 4000, first..first + 3));
        let group = old.record.groups.remove(0).id;
        old.record.known.0.extend(is_listed.then(|| KnownFailure::new(group, "later")));
        assert_eq!(compare(&old, &new).status(), Status::Passed);
        for last in [Trial::Passes, Trial::Prevented("no build".into())] {
            let trial =
                |file: PathBuf, _, _| if seed_of(&file) == first + 2 { last.clone() } else { Trial::Fails };
            let comparison = Comparison::new(&old, &new, trial);
            assert_eq!(comparison.status(), Status::Inconclusive, "{comparison}");
            assert_eq!(comparison.to_string().contains("could hide in 34%"), first > 0, "{comparison}");
        }
    }
}

#[test]
fn a_list_of_examples_that_was_cut_is_no_pass_on_shared_seeds() {
    for (seeds, status) in [(0..4000, Status::Inconclusive), (4000..8000, Status::Passed)] {
        let mut new = night("new", seeds.clone(), seeds.take(1000));
        new.record.groups[0].runs.insert("network".into(), 1001);
        assert_eq!(compare(&night("old", 0..4000, 0..1000), &new).status(), status);
    }
}

#[test]
fn on_fresh_seeds_it_says_what_share_could_hide() {
    let said = |size: u64, first: u64| {
        let new = night("new", first..first + 4000, first..first + size);
        let comparison = compare(&night("old", 0..4000, 0..size), &new);
        assert_eq!(comparison.status(), Status::Passed);
        comparison.to_string()
    };
    assert!(said(400, 4000).contains("a new bug could hide in 6.3% of this group"), "{}", said(400, 4000));
    assert!(said(50, 4000).contains("each of its examples fails on the old build too"));
    assert!(!said(400, 0).contains("could hide"));
}

#[test]
fn a_group_is_new_unless_the_old_list_had_it_for_its_scenario() {
    for (scenario, status) in [("network", Status::Passed), ("another", Status::Failed)] {
        let mut old = sweep("old");
        let group = old.record.groups.remove(0).id;
        old.record
            .known
            .0
            .push(KnownFailure { scenario: Some(scenario.into()), ..KnownFailure::new(group, "later") });
        let new = sized(&[("network", 2, 20)]);
        let trial = |_, _, search| if search == Search::Wide { Trial::Passes } else { Trial::Fails };
        assert_eq!(Comparison::new(&old, &new, trial).status(), status);
    }
}

fn compare(old: &SweepFolder, new: &SweepFolder) -> Comparison {
    Comparison::new(old, new, |_, _, _| Trial::Fails)
}

/// A sweep whose group has this many of so many runs in each scenario.
fn sized(sizes: &[(&str, u64, u64)]) -> SweepFolder {
    let mut sweep = sweep("same");
    sweep.record.groups[0].runs = sizes.iter().map(|&(name, count, _)| (name.into(), count)).collect();
    sweep.record.runs = sizes.iter().map(|&(name, _, total)| (name.into(), total)).collect();
    sweep
}

#[test]
fn a_group_that_grows_beyond_chance_is_no_pass_even_in_one_small_scenario() {
    let old = sized(&[("large", 5000, 10_000), ("small", 10, 100)]);
    for (small, status) in [(0, Status::Passed), (16, Status::Passed), (60, Status::Inconclusive)] {
        let comparison = compare(&old, &sized(&[("large", 5000, 10_000), ("small", small, 100)]));
        assert_eq!(comparison.status(), status, "{comparison}");
        assert_eq!(comparison.to_string().contains("MORE"), status != Status::Passed);
    }
    let added = sized(&[("large", 5000, 10_000), ("small", 10, 100), ("added", 9000, 9000)]);
    assert_eq!(compare(&old, &added).status(), Status::Passed);
}

#[test]
fn it_says_how_small_a_share_it_could_have_noticed() {
    let said = |count| {
        let sweep = sized(&[("network", count, 400)]);
        compare(&sweep, &sweep).to_string()
    };
    assert!(said(281).contains("0.25% of the runs in a group of its own, and 11% inside"), "{}", said(281));
    assert!(said(400).contains("and no share inside"), "{}", said(400));
}

#[test]
fn a_sweep_that_lacks_evidence_is_no_pass() {
    let gaps: [fn(&mut SweepRecord); _] = [
        |record| record.status = Some(106),
        |record| record.status = Some(107),
        |record| (record.status, record.objections) = (Some(100), None),
        |record| record.unfinished_audits = 1,
        |record| record.ungrouped = 1,
        |record| record.unreached_ends = Some(vec!["network".into()]),
        |record| (record.objections, record.unreached_ends) = (None, None),
        |record| record.unmet = vec![("network".into(), "a retry".into())],
    ];
    assert_eq!(compare(&sweep("old"), &sweep("new")).status(), Status::Passed);
    for (number, make_gap) in gaps.into_iter().enumerate() {
        let mut new = sweep("new");
        make_gap(&mut new.record);
        assert_eq!(compare(&sweep("old"), &new).status(), Status::Inconclusive, "{number}");
    }
}

#[test]
fn a_red_sweep_that_was_cut_is_no_pass_on_either_side() {
    type Cut = fn(&mut SweepRecord);
    let cuts: [(Cut, u64, _); _] = [
        (|record| record.not_started = 9000, 600, Status::Passed),
        (|_| {}, 400, Status::Passed),
        (|record| record.not_started = 9000, 400, Status::Inconclusive),
        (|record| record.tables_not_run = vec![2], 1000, Status::Inconclusive),
        (|record| record.unfinished = 9000, 1000, Status::Inconclusive),
    ];
    for (number, (cut, runs, status)) in cuts.into_iter().enumerate() {
        let [whole, mut part] = [1000, runs].map(|runs| sized(&[("network", runs / 10, runs)]));
        part.record.status = Some(100);
        cut(&mut part.record);
        assert_eq!(
            [compare(&whole, &part).status(), compare(&part, &whole).status()],
            [status; 2],
            "{number}"
        );
    }
}

#[test]
fn a_sweep_that_dropped_a_scenario_is_no_pass() {
    let (both, one) = (sized(&[("network", 5, 20), ("storm", 0, 2)]), sized(&[("network", 5, 20)]));
    let comparison = compare(&both, &one);
    assert_eq!(comparison.status(), Status::Inconclusive);
    assert!(comparison.to_string().contains("judged no run of storm"), "{comparison}");
    assert_eq!(compare(&one, &both).status(), Status::Passed);
}

#[test]
fn a_like_panic_at_another_site_is_not_taken_for_the_old_one() {
    let at = |site: &str| {
        let mut sweep = sized(&[("network", 1, 400)]);
        let group = &mut sweep.record.groups[0];
        group.signature.circumstances = vec![format!("at site {site}")];
        group.id = group.signature.group();
        sweep
    };
    assert_eq!(compare(&at("one"), &at("one")).status(), Status::Passed);
    assert_eq!(compare(&at("one"), &at("other")).status(), Status::Inconclusive);
}

#[test]
fn an_old_sweep_that_diverged_vouches_for_no_group() {
    let (mut old, mut new) = (sweep("old"), sweep("new"));
    old.record.status = Some(107);
    assert_eq!(compare(&old, &new).status(), Status::Inconclusive);
    new.record.groups.clear();
    assert_eq!(
        Comparison::new(&old, &new, |_, _, _| Trial::RuledOut(String::new())).status(),
        Status::Passed
    );
}
