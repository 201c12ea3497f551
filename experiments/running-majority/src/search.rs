//! Visiting every state within the bounds, and walking at random beyond them.

use std::collections::HashSet;

use crate::actions::{Action, Fate};
use crate::options::Options;
use crate::world::{Role, Violation, World};

type Counterexample = (Vec<Action>, Violation);

const STEPS_PER_VOTER: usize = 30;

/// Breadth first, so that a counterexample is a shortest one. A state is kept as its fingerprint and its last step.
pub fn exhaust(o: &Options) -> Option<Counterexample> {
    let mut seen = HashSet::<u64, foldhash::fast::FixedState>::default();
    let (mut visits, mut actions, mut beyond) = (vec![(0u32, None)], Vec::new(), 0u64);
    let (mut next, mut steps) = (0, Vec::new());
    while next < visits.len() {
        steps.clear();
        steps.extend(
            std::iter::successors(Some(visits[next]), |it| Some(visits[it.0 as usize])).map_while(|it| it.1),
        );
        steps.reverse();
        if visits.len() > o.millions * 1_000_000 {
            println!("UNFINISHED: holds for {} steps, in {} states", steps.len(), visits.len());
            return None;
        }
        let mut world = World::new(o);
        steps.iter().for_each(|&step| world.apply(step, o).expect("it held before"));
        if let Err(violation) = world.check_progress(o) {
            return Some((steps, violation));
        }
        world.actions(o, &mut actions);
        let mut previous = world;
        for &action in &actions {
            let mut after = world;
            if let Err(violation) = after.apply(action, o) {
                steps.push(action);
                return Some((steps, violation));
            }
            if after == world || after == std::mem::replace(&mut previous, after) {
                continue;
            }
            match seen.insert(after.fingerprint(o)) {
                true if after.is_beyond_the_promise(o) => beyond += 1,
                true => visits.push((next as u32, Some(action))),
                false => {}
            }
        }
        next += 1;
    }
    println!(
        "holds in all {} states, {} steps deep; {beyond} more had lost every copy",
        visits.len(),
        steps.len()
    );
    None
}

/// Each walk draws how likely each sort of step is, so that some walks are calm and others lack whole sorts.
pub fn walk(o: &Options) -> Option<Counterexample> {
    let (mut actions, mut counts) = (Vec::new(), [0u64; 4]);
    for seed in 0..o.walks {
        let (mut rng, mut world, mut steps) = (fastrand::Rng::with_seed(seed), World::new(o), Vec::new());
        let odds: [u32; SORTS] =
            std::array::from_fn(|sort| if sort == 0 { 64 } else { (1 << rng.u32(..6)) / 2 });
        // A machine that is passed over for long is cut off or paused.
        let mut quiet = 0u8;
        for _ in 0..STEPS_PER_VOTER * usize::from(o.voters) {
            if rng.u8(..8) == 0 {
                quiet = rng.u8(..) & rng.u8(..);
            }
            world.actions(o, &mut actions);
            actions.retain(
                |it| !matches!(*it, Action::Call { from, to, .. } if quiet & (1 << from | 1 << to) != 0),
            );
            // An election or a rejoin takes several calls in a row.
            let caller = |action: &Action| match *action {
                Action::Call { from, .. } | Action::Campaign(from, _) | Action::Propose(from, _) => {
                    Some(from)
                }
                _ => None,
            };
            let last = steps.last().and_then(caller);
            if rng.bool() && last.is_some() && actions.iter().any(|it| caller(it) == last) {
                actions.retain(|it| caller(it) == last);
            }
            let mut sizes = [0; SORTS];
            actions.iter().for_each(|action| sizes[sort_of(action)] += 1);
            let weight = |action: &Action| odds[sort_of(action)] * 1000 / sizes[sort_of(action)];
            let mut drawn = rng.u32(..actions.iter().map(weight).sum::<u32>().max(1));
            let chosen = actions
                .iter()
                .find(|action| drawn.checked_sub(weight(action)).map(|rest| drawn = rest).is_none());
            let Some(&action) = chosen else { continue };
            let before = world;
            steps.push(action);
            if let Err(violation) = world.apply(action, o) {
                return Some(shrink(steps, violation, o));
            }
            if world.is_beyond_the_promise(o) {
                (world, _) = (before, steps.pop());
                continue;
            }
            let opened =
                |role| world.slots().any(|it| before.machine(it).role == role && world.machine(it).runs());
            let is_call = !matches!(action, Action::Replace { .. } | Action::Return { .. });
            let events = [
                true,
                is_call && opened(Role::Rejoining),
                is_call && opened(Role::Resuming),
                world.saved != before.saved,
            ];
            counts.iter_mut().zip(events).for_each(|(count, happened)| *count += u64::from(happened));
        }
        if let Err(violation) = world.check_progress(o) {
            return Some(shrink(steps, violation, o));
        }
    }
    let [steps, rejoins, resumptions, saves] = counts;
    println!("holds in {steps} steps, with {rejoins} rejoins, {resumptions} resumptions and {saves} saves");
    None
}

const SORTS: usize = 12;

fn sort_of(action: &Action) -> usize {
    match action {
        Action::Call { fate: Fate::Prompt, .. } => 0,
        Action::Return { .. } => 1,
        Action::Propose(..) | Action::Read(_) | Action::Resume(_) => 2,
        Action::Call { fate: Fate::Torn, .. } => 3,
        Action::Call { fate: Fate::ReplyLost, .. } => 4,
        Action::Call { .. } => 5,
        Action::Deliver { .. } => 6,
        Action::Campaign(..) => 7,
        Action::BackUp(_) | Action::StaleFile(_) => 8,
        Action::Crash(..) => 9,
        Action::Reboot(..) => 10,
        Action::Replace { .. } => 11,
    }
}

/// Leaves out each step without which something is still violated.
fn shrink(mut steps: Vec<Action>, mut violation: Violation, o: &Options) -> Counterexample {
    let play = |steps: &[Action]| {
        let (mut world, mut offered, mut taken) = (World::new(o), Vec::new(), Vec::new());
        for &step in steps {
            world.actions(o, &mut offered);
            if offered.contains(&step) {
                taken.push(step);
                if let Err(violation) = world.apply(step, o) {
                    return Some((taken, violation));
                }
                if world.is_beyond_the_promise(o) {
                    return None;
                }
            }
        }
        world.check_progress(o).err().map(|violation| (taken, violation))
    };
    while let Some(shorter) =
        (0..steps.len()).find_map(|index| play(&[&steps[..index], &steps[index + 1..]].concat()))
    {
        (steps, violation) = shorter;
    }
    (steps, violation)
}
