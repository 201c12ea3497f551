//! The rejoin rule, checked by seeded random walks over a model of the cluster.
//!
//! Any change to the rule belongs here first: several that look harmless lose committed entries. For a longer
//! search than the tests make, run `cargo test --release -p seedbed-fleet --lib model -- --ignored`.

mod world;

use fastrand::Rng;

use self::world::{Action, Boot, Violation, World};

const STEPS: usize = 600;

/// A departure from the rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    NoVoteRestore,
    NoFloor,
    SkipOnePeer,
    /// Stores copied entries without first storing their source's vote.
    NoSourceVote,
    /// Copies from a peer that has since fallen below the floor.
    AnySource,
    /// Drops whatever follows a copied piece or snapshot, even if nothing conflicts.
    ReplaceLog,
    /// Takes each peer's first answer for its second too.
    SurveyOnce,
    NoForkCheck,
}

/// One walk, with its own mix of actions and its own shifting partitions, and then a calm ending.
fn walk(size: usize, shortcut: Option<Shortcut>, seed: u64) -> Result<World, Violation> {
    let mut random = Rng::with_seed(seed);
    let mut world = World::new(size, shortcut);
    world.many_bad = random.bool();
    let weights = [1, 16, 1, 1, 3, 1, 24, 1, 1, 1, 1].map(|weight| weight << random.u32(0..3));
    let menu: Vec<_> =
        (0..).zip(weights).flat_map(|(kind, weight)| std::iter::repeat_n(kind, weight)).collect();
    let (mut sides, calm) = (0, 10 << random.u32(0..4));
    for _ in 0..STEPS {
        if random.u32(0..calm) == 0 {
            sides = if random.bool() { 0 } else { random.u32(0..1 << size) };
        }
        let id = random.usize(0..size);
        let to = (id + random.usize(1..size)) % size;
        let length = if random.bool() { usize::MAX } else { random.usize(0..world.commits() + 3) };
        let apart = (sides >> id ^ sides >> to) & 1 == 1;
        let action = match menu[random.usize(0..menu.len())] {
            0 => Action::Campaign,
            1 if !apart => Action::Send { to, length },
            2 => Action::SendSlowly { to },
            3 => Action::Deliver,
            4 => Action::Propose,
            5 => Action::ApplyAndPurge { length },
            6 => Action::Rejoin { to, length },
            7 => Action::BackUp,
            8..=10 if random.u32(0..size as u32) > 0 => continue,
            8 => Action::Restart(Boot::Intact),
            9 => Action::Restart(Boot::Empty),
            10 => Action::Restart(Boot::Old),
            _ => continue,
        };
        world.step(id, action)?;
    }
    recover(&mut world, size)?;
    Ok(world)
}

/// With no more faults, everyone must rejoin, and the longest log must be able to lead and commit.
fn recover(world: &mut World, size: usize) -> Result<(), Violation> {
    const ROUNDS: usize = 12;
    let peers = |id| (0..size).filter(move |&to| to != id);
    let commits = world.commits();
    for _ in 0..ROUNDS {
        for id in 0..size {
            peers(id).try_for_each(|to| world.step(id, Action::Rejoin { to, length: usize::MAX }))?;
        }
        let best = (0..size).max_by_key(|&id| world.last(id)).expect("there are coordinators");
        for action in [Action::Campaign, Action::Propose] {
            world.step(best, action)?;
            peers(best).try_for_each(|to| world.step(best, Action::Send { to, length: usize::MAX }))?;
        }
        if world.commits() > commits && (0..size).all(|id| world.is_running(id)) {
            return Ok(());
        }
    }
    if world.is_forked() { Ok(()) } else { Err(Violation::Stuck) }
}

fn assert_rule_holds(size: usize, walks: u64) {
    let (mut commits, mut snapshots, mut double_faults, mut written_off) = (0, 0, 0, 0);
    for seed in 0..walks {
        let world = walk(size, None, seed).unwrap_or_else(|found| panic!("{found:?} with seed {seed}"));
        commits += world.commits() as u64;
        snapshots += u64::from(world.snapshots_installed);
        double_faults += u64::from(world.double_faults);
        written_off += world.written_off;
    }
    println!("{size} coordinators, {walks} walks: {commits} commits, {snapshots} snapshots installed");
    println!("{double_faults} disks went bad while another was, and {written_off} entries lost every copy");
    let reach_enough = commits > 3 * walks && snapshots > walks / 10 && double_faults > walks;
    assert!(reach_enough && written_off > 0, "the walks reach too little to mean much");
}

#[test]
fn the_rule_holds_for_three_coordinators() {
    assert_rule_holds(3, 30_000);
}

#[test]
fn the_rule_holds_for_five_coordinators() {
    assert_rule_holds(5, 20_000);
}

#[test]
#[ignore = "takes several minutes"]
fn the_rule_holds_in_a_long_search() {
    std::thread::scope(|scope| {
        for size in [3, 5] {
            scope.spawn(move || assert_rule_holds(size, 10_000_000));
        }
    });
}

#[test]
fn the_walks_catch_shortcuts() {
    use Shortcut::*;
    for shortcut in [NoVoteRestore, NoFloor, SkipOnePeer, NoSourceVote, ReplaceLog] {
        let is_unsafe = |seed| walk(3, Some(shortcut), seed).is_err_and(|found| found != Violation::Stuck);
        assert!((0..100_000).any(is_unsafe), "{shortcut:?} went unnoticed");
    }
}

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const E: usize = 4;

fn send(to: usize) -> Action {
    Action::Send { to, length: usize::MAX }
}

fn rejoin(to: usize) -> Action {
    Action::Rejoin { to, length: usize::MAX }
}

/// For shortcuts whose harm takes too many exact steps for a random walk to find.
fn assert_only_the_shortcut_fails(shortcut: Shortcut, size: usize, story: &[(usize, &[Action])]) {
    let tell = |shortcut| {
        let mut world = World::new(size, shortcut);
        world.keep_orphans = true;
        for (id, actions) in story {
            actions.iter().try_for_each(|&action| world.step(*id, action))?;
        }
        recover(&mut world, size)
    };
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(shortcut)), Err(Violation::StaleElectable));
}

#[test]
fn a_source_that_was_rolled_back_must_not_be_copied() {
    use Action::*;
    assert_only_the_shortcut_fails(
        Shortcut::AnySource,
        3,
        &[
            // A's backup holds an entry that is never committed. B commits another, on A and itself.
            (A, &[Campaign, send(B), send(C), Propose, BackUp]),
            (B, &[Campaign, send(C), Propose, send(A)]),
            (A, &[Campaign, send(C), Propose]),
            // B chooses A as its source, and then A's old entry comes back.
            (B, &[Restart(Boot::Intact), rejoin(A), rejoin(C), rejoin(A), rejoin(C), rejoin(A)]),
            (A, &[Restart(Boot::Old)]),
            (B, &[rejoin(A), rejoin(A), Restart(Boot::Intact)]),
        ],
    );
}

#[test]
fn one_round_of_surveys_misses_a_copy_that_moves() {
    use Action::*;
    assert_only_the_shortcut_fails(
        Shortcut::SurveyOnce,
        5,
        &[
            (A, &[Campaign, send(B), send(C), Propose, send(B)]),
            // B forgets its acknowledgement, and hears from all but the leader.
            (B, &[Restart(Boot::Old), rejoin(C), rejoin(D), rejoin(E)]),
            // The entry is committed on reaching C, which then has the only copy.
            (A, &[send(C), Restart(Boot::Old)]),
            (B, &[rejoin(A), rejoin(A), rejoin(A)]),
        ],
    );
}

#[test]
fn a_backup_from_a_lost_history_must_not_overwrite_the_new_one() {
    use Action::*;
    let rejoin_with = |a, b| [a, b, a, b, a, a].map(rejoin);
    assert_only_the_shortcut_fails(
        Shortcut::NoForkCheck,
        3,
        &[
            // A and B commit an entry in term 2, and both lose it.
            (A, &[Campaign, Campaign, send(B), Propose, send(B), BackUp, Restart(Boot::Empty)]),
            (B, &[Restart(Boot::Old)]),
            (B, &rejoin_with(A, C)),
            // B and C commit another in term 1, which A's backup outranks.
            (C, &[Campaign, send(B), Propose, send(B), ApplyAndPurge { length: usize::MAX }]),
            (A, &[Restart(Boot::Old)]),
            (A, &rejoin_with(B, C)),
        ],
    );
}
