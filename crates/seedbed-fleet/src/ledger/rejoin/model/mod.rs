//! The rejoin rule, checked by seeded random walks over a model of the cluster.
//!
//! Any change to the rule belongs here first: several that look harmless lose committed entries. For a longer
//! search than the tests make, run `cargo test --release -p seedbed-fleet --lib model -- --ignored`.

mod cluster;

use fastrand::Rng;

use self::cluster::{BrokenPromise, ClusterModel, ModelAction, RestartDisk};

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
fn walk(size: usize, shortcut: Option<Shortcut>, seed: u64) -> Result<ClusterModel, BrokenPromise> {
    let mut random = Rng::with_seed(seed);
    let mut model = ClusterModel::new(size, shortcut);
    model.many_bad = random.bool();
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
        let length = if random.bool() { usize::MAX } else { random.usize(0..model.commits() + 3) };
        let apart = (sides >> id ^ sides >> to) & 1 == 1;
        let action = match menu[random.usize(0..menu.len())] {
            0 => ModelAction::Campaign,
            1 if !apart => ModelAction::Send { to, length },
            2 => ModelAction::SendSlowly { to },
            3 => ModelAction::Deliver,
            4 => ModelAction::Propose,
            5 => ModelAction::ApplyAndPurge { length },
            6 => ModelAction::Rejoin { to, length },
            7 => ModelAction::BackUp,
            8..=10 if random.u32(0..size as u32) > 0 => continue,
            8 => ModelAction::Restart(RestartDisk::Intact),
            9 => ModelAction::Restart(RestartDisk::Empty),
            10 => ModelAction::Restart(RestartDisk::Old),
            _ => continue,
        };
        model.step(id, action)?;
    }
    recover(&mut model, size)?;
    Ok(model)
}

/// With no more faults, everyone must rejoin, and the longest log must be able to lead and commit.
fn recover(model: &mut ClusterModel, size: usize) -> Result<(), BrokenPromise> {
    const ROUNDS: usize = 12;
    let peers = |id| (0..size).filter(move |&to| to != id);
    let commits = model.commits();
    for _ in 0..ROUNDS {
        for id in 0..size {
            peers(id).try_for_each(|to| model.step(id, ModelAction::Rejoin { to, length: usize::MAX }))?;
        }
        let best = (0..size).max_by_key(|&id| model.last(id)).expect("there are coordinators");
        for action in [ModelAction::Campaign, ModelAction::Propose] {
            model.step(best, action)?;
            peers(best).try_for_each(|to| model.step(best, ModelAction::Send { to, length: usize::MAX }))?;
        }
        if model.commits() > commits && (0..size).all(|id| model.is_running(id)) {
            return Ok(());
        }
    }
    if model.is_forked() { Ok(()) } else { Err(BrokenPromise::Stuck) }
}

fn assert_rule_holds(size: usize, walks: u64) {
    let (mut commits, mut snapshots, mut double_faults, mut written_off) = (0, 0, 0, 0);
    for seed in 0..walks {
        let model = walk(size, None, seed).unwrap_or_else(|found| panic!("{found:?} with seed {seed}"));
        commits += model.commits() as u64;
        snapshots += u64::from(model.snapshots_installed);
        double_faults += u64::from(model.double_faults);
        written_off += model.written_off;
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
        let is_unsafe =
            |seed| walk(3, Some(shortcut), seed).is_err_and(|found| found != BrokenPromise::Stuck);
        assert!((0..100_000).any(is_unsafe), "{shortcut:?} went unnoticed");
    }
}

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const E: usize = 4;

fn send(to: usize) -> ModelAction {
    ModelAction::Send { to, length: usize::MAX }
}

fn rejoin(to: usize) -> ModelAction {
    ModelAction::Rejoin { to, length: usize::MAX }
}

/// For shortcuts whose harm takes too many exact steps for a random walk to find.
fn assert_only_the_shortcut_fails(shortcut: Shortcut, size: usize, story: &[(usize, &[ModelAction])]) {
    let tell = |shortcut| {
        let mut model = ClusterModel::new(size, shortcut);
        model.keep_orphans = true;
        for (id, actions) in story {
            actions.iter().try_for_each(|&action| model.step(*id, action))?;
        }
        recover(&mut model, size)
    };
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(shortcut)), Err(BrokenPromise::StaleElectable));
}

#[test]
fn a_source_that_was_rolled_back_must_not_be_copied() {
    use ModelAction::*;
    assert_only_the_shortcut_fails(
        Shortcut::AnySource,
        3,
        &[
            // A's backup holds an entry that is never committed. B commits another, on A and itself.
            (A, &[Campaign, send(B), send(C), Propose, BackUp]),
            (B, &[Campaign, send(C), Propose, send(A)]),
            (A, &[Campaign, send(C), Propose]),
            // B chooses A as its source, and then A's old entry comes back.
            (B, &[Restart(RestartDisk::Intact), rejoin(A), rejoin(C), rejoin(A), rejoin(C), rejoin(A)]),
            (A, &[Restart(RestartDisk::Old)]),
            (B, &[rejoin(A), rejoin(A), Restart(RestartDisk::Intact)]),
        ],
    );
}

#[test]
fn one_round_of_surveys_misses_a_copy_that_moves() {
    use ModelAction::*;
    assert_only_the_shortcut_fails(
        Shortcut::SurveyOnce,
        5,
        &[
            (A, &[Campaign, send(B), send(C), Propose, send(B)]),
            // B forgets its acknowledgement, and hears from all but the leader.
            (B, &[Restart(RestartDisk::Old), rejoin(C), rejoin(D), rejoin(E)]),
            // The entry is committed on reaching C, which then has the only copy.
            (A, &[send(C), Restart(RestartDisk::Old)]),
            (B, &[rejoin(A), rejoin(A), rejoin(A)]),
        ],
    );
}

#[test]
fn a_backup_from_a_lost_history_must_not_overwrite_the_new_one() {
    use ModelAction::*;
    let rejoin_with = |a, b| [a, b, a, b, a, a].map(rejoin);
    assert_only_the_shortcut_fails(
        Shortcut::NoForkCheck,
        3,
        &[
            // A and B commit an entry in term 2, and both lose it.
            (A, &[Campaign, Campaign, send(B), Propose, send(B), BackUp, Restart(RestartDisk::Empty)]),
            (B, &[Restart(RestartDisk::Old)]),
            (B, &rejoin_with(A, C)),
            // B and C commit another in term 1, which A's backup outranks.
            (C, &[Campaign, send(B), Propose, send(B), ApplyAndPurge { length: usize::MAX }]),
            (A, &[Restart(RestartDisk::Old)]),
            (A, &rejoin_with(B, C)),
        ],
    );
}
