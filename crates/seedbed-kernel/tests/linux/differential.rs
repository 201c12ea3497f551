//! Making the same random calls on the model and on the real kernel.
//!
//! A subject is a list of steps. Each step draws its arguments from a generator, makes its calls, and describes what it
//! saw in words that do not depend on the machine.

use std::sync::{LazyLock, Mutex};

use fastrand::Rng;

use crate::machine::{Machine, Outcome, call};

/// How many descriptors a run has at once. With few, most steps meet one that earlier steps have changed.
const SLOTS: usize = 4;
/// What an empty slot holds. No descriptor has this number.
const CLOSED: usize = usize::MAX;
const STEPS_IN_A_RUN: usize = 150;

/// One of the two machines, and what a run has open on it.
pub struct Side {
    pub machine: Machine,
    pub random: Rng,
    pub slots: [usize; SLOTS],
    /// Where the real machine keeps its files, once it has any.
    pub directory: Option<tempfile::TempDir>,
    /// The calls of the present step.
    notes: Vec<String>,
}

/// A step, and how often it is drawn compared with others.
pub type Step<Context> = (usize, fn(&mut Side, &Context) -> String);

impl Side {
    /// Draws one of the choices, and notes it for the report of a difference.
    pub fn pick<T: Copy + std::fmt::Debug>(&mut self, choices: &[T]) -> T {
        let choice = choices[self.random.usize(..choices.len())];
        self.notes.push(format!("{choice:?}"));
        choice
    }

    pub fn slot(&mut self) -> usize {
        self.pick(&std::array::from_fn::<_, SLOTS, _>(|slot| slot))
    }

    /// Draws a descriptor. It may be closed.
    pub fn descriptor(&mut self) -> usize {
        let slot = self.slot();
        self.slots[slot]
    }

    /// Closes what a slot holds, and puts the outcome of opening something in its place.
    pub fn replace(&mut self, slot: usize, opened: Outcome) -> String {
        let old = std::mem::replace(&mut self.slots[slot], opened.unwrap_or(CLOSED));
        format!("open {:?}, close {:?}", opened.map(drop), call!(self.machine, close, old))
    }
}

impl Drop for Side {
    fn drop(&mut self) {
        for slot in 0..SLOTS {
            self.replace(slot, Ok(CLOSED));
        }
    }
}

/// Runs a subject with each seed below `seeds`, or below `DIFFERENTIAL_SEEDS` if that is set. Each run starts with
/// the first step, once for each slot.
pub fn compare<Context>(seeds: u64, context: impl FnOnce() -> Context, steps: &[Step<Context>]) {
    // Two comparisons at once would change which descriptors the real kernel gives out.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_lock, context) = (ONE_AT_A_TIME.lock(), &context());
    // More seeds find rarer differences from Linux. The default keeps CI short, so raise it after a change to a call.
    // See `journal/modelling-linux.md`.
    let seeds = std::env::var("DIFFERENTIAL_SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap());
    let weighted: Vec<_> = steps.iter().flat_map(|&(weight, step)| vec![step; weight]).collect();
    for seed in 0..seeds {
        let side = |machine| Side {
            machine,
            random: Rng::with_seed(seed),
            slots: [CLOSED; SLOTS],
            directory: None,
            notes: Vec::new(),
        };
        let (mut sides, mut history) = ([side(Machine::Real), side(Machine::model(seed))], String::new());
        for count in 0..STEPS_IN_A_RUN {
            let [real, model] = sides.each_mut().map(|side| {
                let step =
                    if count < SLOTS { weighted[0] } else { weighted[side.random.usize(..weighted.len())] };
                let seen = step(side, context);
                format!("{} -> {seen}\n", std::mem::take(&mut side.notes).join(" "))
            });
            assert!(real == model, "seed {seed}, after\n{history}Linux: {real}model: {model}");
            history += &real;
        }
    }
}

/// Whether the real kernel is from before Linux 7, which the model follows where releases differ.
pub fn is_linux_old() -> bool {
    static IS_OLD: LazyLock<bool> = LazyLock::new(|| {
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
        release.split('.').next().unwrap().parse::<u32>().unwrap() < 7
    });
    *IS_OLD
}

/// A step for any subject: what `poll` and `FIONREAD` say of a descriptor.
pub fn look<Context>(side: &mut Side, _: &Context) -> String {
    let (descriptor, mut unread) = (side.descriptor(), 0i32);
    let events = side.machine.readiness(descriptor);
    let counted = call!(side.machine, ioctl, descriptor, libc::FIONREAD, &raw mut unread);
    format!("poll {events:#x}, FIONREAD {counted:?} {unread}")
}

#[test]
#[should_panic(expected = "model: ")]
fn a_difference_fails_the_comparison() {
    compare(1, || (), &[(1, |side, ()| format!("{:?}", call!(side.machine, getpid)))]);
}
