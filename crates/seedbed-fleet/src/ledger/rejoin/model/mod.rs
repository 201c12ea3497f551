//! The rejoin rule, checked by seeded random walks over a model of the cluster.
//!
//! Any change to the rule belongs here first: several that look harmless lose committed entries. For a longer
//! search than the tests make, run `cargo test --release -p seedbed-fleet --lib model -- --ignored`.

mod world;

use fastrand::Rng;

use self::world::{Action, Boot, Violation, World};

const STEPS: usize = 600;

/// A departure from the rule, or from its assumptions.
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
    /// Leaders send entries before they have synced them.
    BackgroundSync,
    TwoBadDisks,
}

/// One walk, with its own mix of actions and its own shifting partitions, and then a calm ending.
fn walk(size: usize, shortcut: Option<Shortcut>, seed: u64) -> Result<World, Violation> {
    let mut random = Rng::with_seed(seed);
    let mut world = World::new(size, shortcut);
    let weights = [1, 16, 1, 1, 3, 1, 1, 16, 1, 1, 1, 1].map(|weight| weight << random.u32(0..3));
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
            5 => Action::Sync,
            6 => Action::ApplyAndPurge { length },
            7 => Action::Rejoin { to, length },
            8 => Action::BackUp,
            9..=11 if random.u32(0..size as u32) > 0 => continue,
            9 => Action::Restart(Boot::Intact),
            10 => Action::Restart(Boot::Empty),
            11 => Action::Restart(Boot::Old),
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
    Err(Violation::Stuck)
}

fn assert_rule_holds(size: usize, walks: u64) {
    let (mut commits, mut snapshots) = (0, 0);
    for seed in 0..walks {
        let world = walk(size, None, seed).unwrap_or_else(|found| panic!("{found:?} with seed {seed}"));
        commits += world.commits() as u64;
        snapshots += u64::from(world.snapshots_installed);
    }
    println!("{size} coordinators, {walks} walks: {commits} commits, {snapshots} snapshots installed");
    assert!(commits > 3 * walks && snapshots > walks / 10, "the walks reach too little to mean much");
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
    for shortcut in [NoVoteRestore, NoFloor, SkipOnePeer, NoSourceVote, ReplaceLog, TwoBadDisks] {
        let is_unsafe = |seed| walk(3, Some(shortcut), seed).is_err_and(|found| found != Violation::Stuck);
        assert!((0..100_000).any(is_unsafe), "{shortcut:?} went unnoticed");
    }
}

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

fn send(to: usize) -> Action {
    Action::Send { to, length: usize::MAX }
}

fn rejoin(to: usize) -> Action {
    Action::Rejoin { to, length: usize::MAX }
}

/// For shortcuts whose harm takes too many exact steps for a random walk to find.
fn assert_only_the_shortcut_fails(shortcut: Shortcut, story: &[(usize, &[Action])]) {
    let tell = |shortcut| {
        let mut world = World::new(3, shortcut);
        for (id, actions) in story {
            actions.iter().try_for_each(|&action| world.step(*id, action))?;
        }
        recover(&mut world, 3)
    };
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(shortcut)), Err(Violation::StaleElectable));
}

#[test]
fn a_source_that_was_rolled_back_must_not_be_copied() {
    use Action::*;
    assert_only_the_shortcut_fails(
        Shortcut::AnySource,
        &[
            // A's backup holds an entry that is never committed. B commits another, on A and itself.
            (A, &[Campaign, send(B), send(C), Propose, BackUp]),
            (B, &[Campaign, send(C), Propose, send(A)]),
            (A, &[Campaign, send(C), Propose]),
            // B chooses A as its source, and then A's old entry comes back.
            (B, &[Restart(Boot::Intact), rejoin(A), rejoin(C), rejoin(A)]),
            (A, &[Restart(Boot::Old)]),
            (B, &[rejoin(A), rejoin(A), Restart(Boot::Intact)]),
        ],
    );
}

#[test]
fn a_leader_must_sync_an_entry_before_sending_it() {
    use Action::*;
    assert_only_the_shortcut_fails(
        Shortcut::BackgroundSync,
        &[
            (A, &[Campaign, send(B), Propose, send(B)]),
            // A commits on C's acknowledgement and B's forgotten one, and then loses its own copy.
            (B, &[Restart(Boot::Empty), rejoin(C)]),
            (A, &[send(C), Restart(Boot::Intact)]),
            // B has caught up with all that it was shown, so C's disk may now fail.
            (B, &[rejoin(A), rejoin(A), Rejoin { to: C, length: 1 }, rejoin(A), rejoin(A)]),
            (C, &[Restart(Boot::Empty)]),
        ],
    );
}
