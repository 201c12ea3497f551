use std::collections::BTreeMap;

use fastrand::Rng;
use seedbed_format::{AcceptedChange, Against, Difference, Digest, GroupId, Seeds, Series, Twin, Twins};

use super::{OldBuild, TwinTally};

fn difference(occasion: &str, kind: &str, more: bool) -> Difference {
    Difference { occasion: occasion.into(), more: [(kind.into(), more)].into(), other: [].into() }
}

fn twins(differences: impl IntoIterator<Item = Difference>) -> Twins {
    let differences = differences.into_iter().map(|it| (it, 0)).collect();
    Twins { differences, is_whole: true, outputs: 100, compared: 50, ..Twins::default() }
}

/// The tally of so many runs, which accepts these changes.
fn night(runs: u64, accepted: &[&Difference], twin: impl FnMut(u64) -> Twins) -> TwinTally {
    night_of(0..runs, &Vec::from_iter(accepted.iter().map(|it| it.id())), twin)
}

/// The tally of these runs, in this order, which accepts these ids.
fn night_of(
    runs: impl IntoIterator<Item = u64>,
    accepted: &[GroupId],
    mut twin: impl FnMut(u64) -> Twins,
) -> TwinTally {
    let entry = |&change| AcceptedChange { change, reason: "meant".into(), hides_rest: false };
    let mut tally =
        TwinTally::new(Against { build: Digest::of(b""), accepted: accepted.iter().map(entry).collect() });
    let run = |seed| Series::new("network", Seeds::only(seed)).run(seed);
    for number in runs {
        assert!(tally.add(number, &run(number), &Twin::Compared(twin(number).into()), false));
    }
    tally.settle();
    tally
}

fn is_green(tally: &TwinTally) -> bool {
    unaccepted(tally).is_empty() && tally.gaps(0).is_empty()
}

/// The ids that its report offers to accept.
fn offered(tally: &TwinTally) -> Vec<GroupId> {
    let changes = tally.unaccepted().map(|change| tally.id(change));
    changes.chain(tally.undecided().iter().map(|it| it.id)).collect()
}

fn unaccepted(tally: &TwinTally) -> Vec<&Difference> {
    tally.unaccepted().map(|change| tally.difference(change)).collect()
}

#[test]
fn a_change_takes_fourteen_runs_and_fewer_are_not_green() {
    let more = difference("a timer", "datagram Ping", true);
    let of = |count| night(100, &[], |number| twins((number < count).then(|| more.clone())));
    assert_eq!((unaccepted(&of(14)), of(14).gaps(100).len()), (vec![&more], 0));
    assert!(
        unaccepted(&of(13)).is_empty() && of(13).gaps(100)[0].1.contains("more `datagram Ping` in 13 runs")
    );
    assert!(of(1).gaps(100)[0].1.contains("Run more seeds"));
    assert!(is_green(&of(0)));
}

/// Looking after every run, at 14 votes to none as for one kind, gives a false alarm in most of these nights.
#[test]
fn neither_many_kinds_nor_many_runs_nor_a_slight_bias_give_a_false_alarm() {
    let mut rng = Rng::with_seed(1);
    for (nights, runs, kinds, per_hundred) in
        [(20, 40_000, 2000, 50), (20, 40_000, 20, 58), (300, 300, 1, 50)]
    {
        let alarms = (0..nights).filter(|_| {
            let mut toss = || {
                difference("a timer", &format!("event {}", rng.u32(..kinds)), rng.u32(..100) < per_hundred)
            };
            !night(runs, &[], |_| twins([toss()])).changes.is_empty()
        });
        assert_eq!(alarms.count(), 0, "{kinds} kinds");
    }
}

/// A handler that yields once more always gave more replies in a race, and a smaller channel leant five to one on timers.
#[test]
fn builds_that_are_shuffled_may_lean_without_a_change() {
    let mut rng = Rng::with_seed(1);
    let shuffled = |difference| Twins { is_shuffled: true, ..twins([difference]) };
    let race = difference(Difference::RACES[0], "datagram Pong", true);
    assert_eq!(unaccepted(&night(20, &[], |_| twins([race.clone()]))), [&race]);
    assert!(night(5000, &[], |_| shuffled(race.clone())).changes.is_empty());
    for _ in 0..100 {
        let tally = night_of(0..1000, &[Difference::id_of_subject("datagram Ping")], |_| {
            shuffled(difference("a timer", "datagram Ping", rng.u32(..6) == 0))
        });
        assert!(is_green(&tally));
    }
    let more = difference("a timer", "datagram Ping", true);
    assert!(night(30, &[], |_| shuffled(more.clone())).gaps(30)[0].1.contains("too few to tell"));
    assert_eq!(unaccepted(&night(50, &[], |_| shuffled(more.clone()))), [&more]);
}

#[test]
fn a_run_has_one_vote_on_a_kind_however_many_of_its_nodes_differ() {
    let many = || (0..30).map(|node| difference(&format!("input {node}"), "datagram Ping", true));
    assert!(night(5, &[], |_| twins(many())).changes.is_empty());
}

#[test]
fn an_accepted_change_hides_no_other_of_the_same_kind_in_either_direction() {
    let meant = difference("a boot", "datagram Ping", true);
    for rare in [difference("a timer", "datagram Ping", true), difference("a timer", "datagram Ping", false)]
    {
        let tally = night(2000, &[&meant], |number| {
            twins([meant.clone()].into_iter().chain((number % 100 == 0).then(|| rare.clone())))
        });
        assert_eq!((unaccepted(&tally), tally.changes.len()), (vec![&rare], 2));
    }
}

#[test]
fn an_accepted_change_does_not_excuse_its_reversal_however_rare() {
    let meant = difference("a timer", "datagram Ping", true);
    let reversed =
        night(2000, &[&meant], |number| twins([if number == 0 { meant.clone() } else { meant.mirrored() }]));
    assert_eq!(unaccepted(&reversed), [&meant.mirrored()]);
    let late = night(2000, &[&meant], |number| {
        twins([if number % 20 == 19 { meant.mirrored() } else { meant.clone() }])
    });
    assert_eq!(unaccepted(&late), [&meant.mirrored()]);
}

#[test]
fn accepting_all_that_was_reported_makes_the_same_runs_green() {
    for seed in 0..50 {
        let mut rng = Rng::with_seed(seed);
        let variant = |rng: &mut Rng| {
            difference(&format!("input {}", rng.u32(1..).leading_zeros()), "datagram Ping", true)
        };
        let mut runs = Vec::from_iter((0..500).map(|_| variant(&mut rng)));
        let first = night(500, &[], |number| twins([runs[number as usize].clone()]));
        rng.shuffle(&mut runs);
        let second = night_of(0..500, &offered(&first), |number| twins([runs[number as usize].clone()]));
        assert!(
            !first.changes.is_empty() && unaccepted(&second).is_empty() && second.gaps(500).is_empty(),
            "{seed}"
        );
    }
}

#[test]
fn what_was_hardly_compared_is_a_gap() {
    let meant = difference("a boot", "datagram Ping", true);
    let gap = |twins: Twins| night(100, &[&meant], |_| twins.clone()).gaps(100).pop().map(|(_, gap)| gap);
    assert_eq!(gap(twins([meant.clone()])), None);
    assert!(gap(Twins { compared: 49, ..twins([meant.clone()]) }).unwrap().contains("hides_rest"));
    assert!(gap(Twins { is_whole: false, ..twins([]) }).unwrap().contains("0.6.0 compared only a part"));
    let families = BTreeMap::from([("event Evicted".into(), false), ("event Stored".into(), true)]);
    assert!(
        gap(Twins { families, ..twins([meant.clone()]) }).unwrap().contains(", `event Evicted` was hardly")
    );
    let hidden = Twins { families: [("event Evicted".into(), false)].into(), ..twins([meant.clone()]) };
    let equal = Twins { compared: 100, ..twins([]) };
    let halves = night(100, &[&meant], |number| if number < 50 { hidden.clone() } else { equal.clone() });
    assert!(halves.gaps(100)[0].1.contains("`event Evicted` was hardly"));
    assert_eq!(night(100, &[], |_| twins([])).gaps(101)[0].1, "1 run had no twin");
}

/// Some distinct differences, and runs that have them at rates of their own.
fn generated(rng: &mut Rng) -> Vec<Twins> {
    let kinds = ["datagram Ping", "datagram Pong", "event Stored: the number", "event Found: its order"];
    let occasions = ["a timer", "a boot", Difference::RACES[0]];
    let sources = Vec::from_iter((0..rng.u8(1..6)).map(|_| {
        let (occasion, kind) = (occasions[rng.usize(..3)], kinds[rng.usize(..4)]);
        let leaning = difference(occasion, kind, rng.bool());
        let level = Difference { more: [].into(), other: [kind.into()].into(), ..leaning.clone() };
        (if rng.u8(..4) == 0 { level } else { leaning }, 1 << rng.u32(..8))
    }));
    let shuffled_one_in = [1, 50, u32::MAX][rng.usize(..3)];
    Vec::from_iter((0..200).map(|_| {
        let mut own = Vec::from_iter(sources.iter().filter(|(_, one_in)| rng.u32(..*one_in) == 0));
        rng.shuffle(&mut own);
        Twins {
            is_shuffled: rng.u32(..shuffled_one_in) == 0,
            ..twins(own.into_iter().map(|it| it.0.clone()))
        }
    }))
}

#[test]
fn generated_nights_are_green_only_if_each_difference_is_accepted() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let runs = generated(&mut rng);
        let of = |accepted: &[GroupId]| night_of(0..200, accepted, |number| runs[number as usize].clone());
        let all = offered(&of(&[]));
        assert!(unaccepted(&of(&all)).is_empty() && of(&all).undecided().is_empty(), "{seed}");
        let some = Vec::from_iter(all.into_iter().filter(|_| rng.bool()));
        let is_accepted = |it: &Difference| {
            some.contains(&it.id())
                || it.subjects().into_iter().all(|subject| some.contains(&Difference::id_of_subject(subject)))
        };
        let mut differences = runs.iter().flat_map(|run| &run.differences);
        assert!(differences.all(|(it, _)| is_accepted(it)) || !is_green(&of(&some)), "{seed}");
    }
}

#[test]
fn generated_nights_have_one_result_in_whatever_order_their_runs_end() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let runs = generated(&mut rng);
        let of = |order: &[u64]| {
            let tally = night_of(order.iter().copied(), &[], |number| runs[number as usize].clone());
            (offered(&tally), tally.gaps(200))
        };
        let mut order = Vec::from_iter(0..200);
        let expected = of(&order);
        rng.shuffle(&mut order);
        assert_eq!(of(&order), expected, "{seed}");
        order.sort_by_key(|&number| &runs[number as usize].differences);
        assert_eq!(of(&order), expected, "{seed}");
    }
}

#[test]
fn a_change_that_later_runs_cancel_is_withdrawn() {
    let [less, more] = [false, true].map(|more| difference("a timer", "datagram Ping", more));
    let mut tally = night(20, &[], |_| twins([less.clone()]));
    tally.set_example(less.id(), Err("none".into()));
    for seed in 20..40 {
        let run = Series::new("network", Seeds::only(seed)).run(seed);
        tally.add(seed, &run, &Twin::Compared(twins([more.clone()]).into()), false);
    }
    tally.settle();
    assert!(tally.changes.is_empty() && !is_green(&tally));
    assert_eq!(tally.withdrawn, [less.id()]);
}

#[test]
fn an_accepted_subject_hides_no_change_of_it() {
    let (more, subject) =
        (difference("a timer", "datagram Ping", true), Difference::id_of_subject("datagram Ping"));
    assert_eq!(unaccepted(&night_of(0..20, &[subject], |_| twins([more.clone()]))), [&more]);
}

#[test]
fn a_number_may_go_both_ways_only_if_every_run_has_seen_it_to_be_drawn() {
    let kind = "event Asked: the number";
    let of = |is_excused: fn(u64) -> bool| {
        is_green(&night(300, &[], |number| Twins {
            excused: is_excused(number).then(|| kind.into()).into_iter().collect(),
            ..twins([difference("a timer", kind, number & 1 == 0)])
        }))
    };
    assert!(of(|_| true) && !of(|number| number != 7));
}

#[test]
fn a_planted_defect_is_no_failure_of_the_old_build() {
    let (id, run) = (difference("", "", true).id(), Series::new("network", Seeds::only(0)).run(0));
    for (is_planted, expected) in [(true, OldBuild::DoesNot), (false, OldBuild::FailsAlike(1))] {
        let mut tally = night(0, &[], |_| twins([]));
        tally.add(
            0,
            &run,
            &Twin::Compared(Twins { old_failures: [id].into(), ..twins([]) }.into()),
            is_planted,
        );
        tally.set_old_build(id, id, Ok(false));
        assert_eq!(tally.old_build[&id], expected);
        assert_eq!(expected.has_it(), is_planted.then_some(false), "a like failure may be another bug");
    }
}

#[test]
fn a_seed_has_one_vote_however_many_tables_and_scenarios_run_it() {
    let mut tally = night(0, &[], |_| twins([]));
    let twin = Twin::Compared(twins([difference("a timer", "datagram Ping", true)]).into());
    for number in 0..32 {
        let run = Series::new(&format!("case_{}", number / 2), Seeds::only(0)).run(0);
        assert!(tally.add(number, &run, &twin, false));
    }
    tally.settle();
    assert!(tally.changes.is_empty() && tally.gaps(32)[0].1.contains("in 32 runs"));
}
