//! Making the same random calls on the model and on the real kernel.
//!
//! A subject is a list of steps. Each step draws its arguments from a generator, makes its calls, and describes what it
//! saw in words that do not depend on the machine. A subject runs on one host, or on several with a [`Wire`] between them.

use std::mem::replace;
use std::sync::LazyLock;

use fastrand::Rng;

use crate::hosts::{HOSTS, Wire};
use crate::machine::{DESCRIPTORS, Machine, Outcome, call};

/// How many descriptors a host has at once. With few, most steps meet one that earlier steps have changed.
pub const SLOTS: usize = 4;
/// What an empty slot holds. No descriptor has this number.
pub const CLOSED: usize = usize::MAX;
const STEPS_IN_A_RUN: usize = 150;

/// Linux or the model, and what a run has open on it.
pub struct Side {
    /// The machine of the present host. It and the slots are what most steps use.
    pub machine: Machine,
    pub random: Rng,
    pub slots: [usize; SLOTS],
    /// Where the real machine keeps its files, once it has any.
    pub directory: Option<tempfile::TempDir>,
    pub host: usize,
    /// The machine and the slots of each host but the present one.
    absent: Vec<Option<(Machine, [usize; SLOTS])>>,
    pub wire: Wire,
    /// The calls of the present step.
    notes: Vec<String>,
}

/// A step, and how often it is drawn compared with others.
pub type Step<Context> = (usize, Action<Context>);
type Action<Context> = fn(&mut Side, &Context) -> String;

impl Side {
    fn new(seed: u64, wire: Wire, machines: impl IntoIterator<Item = Machine>) -> Self {
        let mut absent = Vec::from_iter(machines.into_iter().map(|machine| Some((machine, [CLOSED; SLOTS]))));
        let (machine, slots) = absent[0].take().unwrap();
        let (random, notes) = (Rng::with_seed(seed), Vec::new());
        wire.enter(0);
        Self { machine, random, slots, directory: None, host: 0, absent, wire, notes }
    }

    /// Makes another host the present one.
    pub fn visit(&mut self, host: usize) {
        let Some((machine, slots)) = self.absent[host].take() else { return };
        self.absent[self.host] = Some((replace(&mut self.machine, machine), replace(&mut self.slots, slots)));
        self.host = host;
        self.wire.enter(host);
    }

    /// Takes a step, and describes its arguments, what it saw and what it sent to other hosts.
    fn take<Context>(&mut self, step: Action<Context>, context: &Context) -> String {
        self.wire.begin_step();
        let (seen, sent) = (step(self, context), self.collect());
        format!("{}: {} -> {seen}{sent}\n", self.host, std::mem::take(&mut self.notes).join(" "))
    }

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
        let old = replace(&mut self.slots[slot], opened.unwrap_or(CLOSED));
        format!("open {:?}, close {:?}", opened.map(drop), call!(self.machine, close, old))
    }
}

impl Drop for Side {
    fn drop(&mut self) {
        for host in 0..self.absent.len() {
            self.visit(host);
            (0..SLOTS).for_each(|slot| _ = self.replace(slot, Ok(CLOSED)));
        }
    }
}

/// Runs a subject on one host, which is this machine. Its steps must send nothing over the network.
pub fn compare<Context>(seeds: u64, context: impl FnOnce() -> Context, steps: &[Step<Context>]) {
    let (_lock, context) = (DESCRIPTORS.lock(), &context());
    for seed in chosen(seeds) {
        let sides = [Machine::Real, Machine::model(seed)].map(|it| Side::new(seed, Wire::default(), [it]));
        run(seed, sides, context, steps);
    }
}

/// Runs a subject on the [`HOSTS`]. The test must be [isolated](crate::hosts::isolated).
pub fn compare_across_hosts<Context>(seeds: u64, context: &Context, steps: &[Step<Context>]) {
    let namespaces = Wire::between_namespaces();
    for seed in chosen(seeds) {
        let real = Side::new(seed, namespaces.emptied(), HOSTS.map(|_| Machine::Real));
        run(seed, [real, model_of_hosts(seed)], context, steps);
    }
}

/// The same for TCP, whose connections outlast a run. So each run has ports of its own, until the hosts are replaced.
pub fn compare_connections<Context: Sync>(seeds: u64, context: &Context, steps: &[Step<Context>]) {
    compare_connections_in(chosen(seeds), context, steps);
}

/// The same with these very seeds.
pub fn compare_connections_in<Context: Sync>(
    seeds: std::ops::Range<u64>,
    context: &Context,
    steps: &[Step<Context>],
) {
    const RUNS_ON_THE_SAME_HOSTS: usize = 15;
    // A step that dials several times takes the ports of several steps.
    const STEPS_MAX: u16 = (2 * STEPS_IN_A_RUN * HOSTS.len()) as u16;
    for seeds in Vec::from_iter(seeds).chunks(RUNS_ON_THE_SAME_HOSTS) {
        let compare = || {
            let namespaces = Wire::between_tamed_namespaces();
            for (number, &seed) in (0..).zip(seeds) {
                let wire = |base: &Wire| base.with_fresh_ports(number, STEPS_MAX);
                let real = Side::new(seed, wire(&namespaces), HOSTS.map(|_| Machine::Real));
                let model = Side::new(seed, wire(&Wire::default()), HOSTS.map(|host| host.model()));
                run(seed, [real, model], context, steps);
            }
        };
        // A new thread starts in the test's own namespace, with its privileges.
        std::thread::scope(|scope| _ = scope.spawn(compare));
    }
}

/// Takes the same steps as [`compare_across_hosts`], on the model alone.
pub fn rehearse<Context>(seeds: u64, context: &Context, steps: &[Step<Context>]) {
    (0..seeds).for_each(|seed| run(seed, [model_of_hosts(seed)], context, steps));
}

fn model_of_hosts(seed: u64) -> Side {
    Side::new(seed, Wire::default(), HOSTS.map(|host| host.model()))
}

/// The seeds below `count`, unless `DIFFERENTIAL_SEEDS` gives another count, or a range such as `17..18`.
///
/// More seeds find rarer differences from Linux. The default keeps CI short, so raise it after a change to a call. See
/// `journal/modelling-linux.md`.
fn chosen(count: u64) -> std::ops::Range<u64> {
    let Ok(text) = std::env::var("DIFFERENTIAL_SEEDS") else { return 0..count };
    let (first, end) = text.split_once("..").unwrap_or(("0", &text));
    first.parse().unwrap()..end.parse().unwrap()
}

/// One run, which starts with the first step, once for each slot of each host. Linux's side comes first.
fn run<Context, const N: usize>(seed: u64, mut sides: [Side; N], context: &Context, steps: &[Step<Context>]) {
    let weighted: Vec<_> = steps.iter().flat_map(|&(weight, step)| vec![step; weight]).collect();
    let (hosts, mut history) = (sides[0].absent.len(), String::new());
    for count in 0..STEPS_IN_A_RUN * hosts {
        let seen = sides.each_mut().map(|side| {
            if count < SLOTS * hosts {
                side.visit(count / SLOTS);
                return side.take(weighted[0], context);
            }
            let step = weighted[side.random.usize(..weighted.len())];
            side.take(step, context)
        });
        let (real, model) = (&seen[0], &seen[N - 1]);
        let release =
            if is_linux_old() { "This release is older than the one that the model follows.\n" } else { "" };
        assert!(real == model, "seed {seed}, after\n{history}Linux: {real}model: {model}{release}");
        history += real;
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
