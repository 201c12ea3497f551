//! Seeded random walks over the model.

use fastrand::Rng;

use super::Shortcut;
use super::cluster::{BrokenPromise, ClusterModel, ModelAction, RestartDisk, Tally};
use super::script::ALL;

const STEPS_PER_COORDINATOR: usize = 400;

/// One walk, with its own mix of actions and its own shifting partitions. Returns the model as the walk left it.
fn walk(size: usize, shortcut: Option<Shortcut>, seed: u64) -> Result<ClusterModel, BrokenPromise> {
    walk_from(ClusterModel::new(size, shortcut), seed)
}

/// A walk that also has wrong addresses, two replaced processes and pre-votes, but only one bad disk at a time.
fn misled_walk(size: usize, shortcut: Option<Shortcut>, seed: u64) -> Result<ClusterModel, BrokenPromise> {
    let mut model = ClusterModel::new(size, shortcut);
    model.has_wrong_addresses = true;
    walk_from(model, seed)
}

fn walk_from(mut model: ClusterModel, seed: u64) -> Result<ClusterModel, BrokenPromise> {
    let (mut random, size, is_misled) = (Rng::with_seed(seed), model.size, model.has_wrong_addresses);
    model.many_bad = random.bool() && !is_misled;
    let weights = [1, 16, 1, 1, 3, 3, 2, 32, 2, 4, 1, 4, 3, 1, 3, 1, 1, 1, 1];
    let weights = weights.iter().chain(if is_misled { &[2, 4][..] } else { &[] });
    let weights = weights.map(|weight| weight << random.u32(0..3));
    let menu: Vec<_> =
        (0..).zip(weights).flat_map(|(kind, weight)| std::iter::repeat_n(kind, weight)).collect();
    let (mut sides, calm) = (0, 10 << random.u32(0..4));
    let restart_rarity = size << random.u32(0..3);
    for _ in 0..STEPS_PER_COORDINATOR * size {
        if random.u32(0..calm) == 0 {
            sides = [0, 1 << random.usize(0..size), random.u32(0..2 << (size + usize::from(is_misled)))]
                [random.usize(0..3)];
        }
        let slots = model.processes.len();
        let slot = random.usize(0..slots);
        let to = (slot + random.usize(1..slots)) % slots;
        let length = if random.bool() { ALL } else { random.usize(0..model.committed.len() + 3) };
        let reaches = |to: &usize| (sides >> slot ^ sides >> to) & 1 == 0;
        let side = || Vec::from_iter((0..if is_misled { slots } else { size }).filter(reaches));
        let kind = menu[random.usize(0..menu.len())];
        let action = match kind {
            0 => ModelAction::Campaign,
            1 if reaches(&to) => ModelAction::Send { to, length },
            2 => ModelAction::SendSlowly { to },
            3 => ModelAction::Deliver,
            4 => ModelAction::Propose,
            5 => ModelAction::Apply { length },
            6 => ModelAction::Purge,
            7 => ModelAction::Rejoin { to, length },
            8 => ModelAction::BackUp,
            9 if reaches(&to) => ModelAction::CallRoll { to },
            10 => ModelAction::ChangeVoters { may_retire: random.bool() },
            // Single actions alone seldom get through a whole retirement and promotion.
            11..=14 => {
                match kind {
                    11 => model.change_with(slot, &side())?,
                    12 => model.rejoin_among(&[slot], &side())?,
                    13 => model.elect(slot, &side())?,
                    _ => model.save(slot, &side())?,
                }
                continue;
            }
            15..=18 if random.usize(0..restart_rarity) > 0 => continue,
            15 => ModelAction::Restart(RestartDisk::Intact),
            16 => ModelAction::Restart(RestartDisk::Empty),
            17 => ModelAction::Restart(RestartDisk::Old),
            18 => ModelAction::Replace,
            19 if reaches(&to) => ModelAction::PreVote { to },
            20 => ModelAction::Readdress { to },
            _ => continue,
        };
        model.step(slot, action)?;
    }
    Ok(model)
}

fn assert_rule_holds(size: usize, walks: u64) {
    let (mut commits, mut total) = (0, Tally::default());
    for seed in 0..walks {
        let checked = walk(size, None, seed).and_then(|mut model| {
            commits += model.committed.len() as u64;
            total.double_faults += model.tally.double_faults;
            total.written_off += model.tally.written_off;
            total.snapshots_installed += model.tally.snapshots_installed;
            total.promotions += model.tally.promotions;
            total.partial_surveys += model.tally.partial_surveys;
            total.lapses += model.tally.lapses;
            model.check_progress()
        });
        assert_eq!(checked, Ok(()), "with seed {seed}");
    }
    println!("{size} coordinators, {walks} walks: {commits} commits, {total:?}");
    let of_five = [total.partial_surveys, total.lapses].into_iter().filter(|_| size == 5);
    let rare = Vec::from_iter(of_five.chain([total.snapshots_installed, total.promotions]));
    let reach_enough = commits > 3 * walks && total.double_faults > walks && total.written_off > 0;
    assert!(
        reach_enough && rare.iter().all(|&count| count > walks / 10),
        "the walks reach too little to mean much"
    );
}

#[test]
fn the_rule_holds_for_three_coordinators() {
    assert_rule_holds(3, 15_000);
}

#[test]
fn the_rule_holds_for_five_coordinators() {
    assert_rule_holds(5, 6_000);
}

fn assert_rule_holds_when_misled(size: usize, walks: u64) {
    let (mut commits, mut outranked, mut twice_replaced) = (0, 0, 0);
    for seed in 0..walks {
        let checked = misled_walk(size, None, seed).and_then(|mut model| {
            commits += model.committed.len() as u64;
            outranked += model.tally.outranked;
            twice_replaced += u64::from(model.processes.len() == size + 2);
            model.check_progress()
        });
        assert_eq!(checked, Ok(()), "with {size} coordinators and seed {seed}");
    }
    println!(
        "{size} coordinators, {walks} walks: {commits} commits, {outranked} outranked, {twice_replaced} twice replaced"
    );
    assert!(
        commits > 3 * walks && outranked > walks / 10 && twice_replaced > walks / 50,
        "the walks reach too little to mean much"
    );
}

#[test]
fn the_rule_holds_when_files_lead_to_replaced_processes() {
    assert_rule_holds_when_misled(3, 3000);
    assert_rule_holds_when_misled(5, 1000);
}

#[test]
fn the_walks_catch_shortcuts_in_whom_to_trust() {
    for shortcut in [Shortcut::NoGossip, Shortcut::NoFencing] {
        let breaks = |&seed: &u64| misled_walk(3, Some(shortcut), seed).is_err();
        println!("{shortcut:?} is caught by seed {}", (0..100_000).find(breaks).expect("it went unnoticed"));
    }
}

/// It would keep a bare majority of five serving in NG10, but a peer that refuses a running one could never tell it so.
#[test]
fn hearing_of_ranks_only_from_running_peers_leaves_a_cluster_stuck() {
    for size in [3, 5] {
        let end = |seed| misled_walk(size, Some(Shortcut::GossipOnlyIfRunning), seed)?.check_progress();
        let broken = (0..20_000).find_map(|seed| Some((seed, end(seed).err()?)));
        println!("{size} coordinators: {broken:?}");
        assert!(matches!(broken, Some((_, BrokenPromise::Stuck))));
    }
}

// This reaches rarer orders. It is off for its length, so run it after a change to the rule. See
// `journal/rejoin-rule.md`.
#[test]
#[ignore = "takes a quarter of an hour"]
fn the_rule_holds_in_a_long_search() {
    std::thread::scope(|scope| {
        for size in [3, 5] {
            scope.spawn(move || assert_rule_holds(size, 1_000_000));
            scope.spawn(move || assert_rule_holds_when_misled(size, 1_000_000));
        }
    });
}

#[test]
fn the_walks_catch_shortcuts() {
    use Shortcut::*;
    let of_three = [NoVoteRestore, NoFloor, Timeout, NoSourceVote].map(|it| (3, it));
    let of_five = [NoGossip, KeepPromises, NoFencing, TwoPeers, AnyPeers].map(|it| (5, it));
    for (size, shortcut) in of_three.into_iter().chain(of_five) {
        let caught = (0..100_000).find(|&seed| walk(size, Some(shortcut), seed).is_err());
        println!(
            "{shortcut:?} is caught by seed {}",
            caught.unwrap_or_else(|| panic!("{shortcut:?} went unnoticed"))
        );
    }
}
