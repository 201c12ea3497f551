//! The `exhaustive` strategy: a search through every order, choice and placing of faults, by running the scenario again.
//!
//! The search visits each [`Prefix`] of the run once. At each it asks, for every pending event, whether the links allow
//! that event to come next ([`times`]). If so, it takes the resulting transition from those that are [`known`], or else
//! makes an attempt to learn it. Every possible run is a chain of such prefixes, so none is left out. The transition
//! that ends a run is known only after its own prefix, so every distinct run is really executed and judged. An order is
//! ruled out only if no guess about what a deadline counts from would allow it ([`doubts`]). Last, it tries
//! orders again at [`other_times`], for what it does not order.
//!
//! Dynamic partial-order reduction (Flanagan and Godefroid, 2005) would reverse the races of each attempt instead. That
//! assumes that independent events can always be swapped, which bounded latencies make false. `journal/every-order.md`
//! has more on this.
//!
//! [`Search`] does no I/O. It asks for attempts in batches whose size does not depend on the machine, and reads their
//! endings in order, so its result is the same on any number of cores.

mod attempt_log;
mod doubts;
mod judge;
mod known;
mod other_times;
mod prefix;
mod size;
mod times;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::convert::Infallible;
use std::rc::Rc;

use seedbed_format::schedule::Decision;
use seedbed_format::search::{
    Choice, Footprint, Path, Pending, SearchLimits, SearchSummary, Timing, Transition,
};
use seedbed_format::{Attempt, Conclusion, Ending, EventId, Run};

use doubts::Doubts;
use known::Known;
use other_times::OtherTimes;
use prefix::{Name, Prefix, faults_among, name_of, outcome};
use times::{Corrections, Inquiry, Lessons, NANOS_MAX, Tie, Timetable, nanos, tie};

/// A batch grows with the search, since its attempts cannot learn from each other.
const BATCH_SIZES: (u64, u64) = (4, 256);
const BATCH_DIVISOR: u64 = 8;
/// How often the search tries to bring about one order.
const TRIES: u32 = 3;
/// How often it tries to show a hidden timer before one event.
const EXPOSURES: u32 = 2;
/// The search is cut short once it has visited this many prefixes for each attempt that it may make, and this many more.
const PREFIXES_PER_ATTEMPT: u64 = 30;
const PREFIXES_MIN: u64 = 100_000;

/// Attempts at other times have a limit of their own: two for each order that the search may try, and this many more.
const RETIMED_SPARE: u64 = 10_000;

const HIDDEN_TIMER: &str = "it cannot vary the order of two timers of a node that shows only the earlier one";

/// What an attempt is to find out.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    /// The transition of its branch.
    Transition,
    /// What the deadlines of its prefix count from.
    Anchors,
    /// Whether a hidden timer can come before its input.
    HiddenTimer,
}

/// A transition that the search has yet to take.
struct Branch {
    prefix: Rc<Prefix>,
    input: EventId,
    /// The options that it takes at its first choices.
    options: Vec<usize>,
    /// The decisions and ties that select them.
    decisions: Vec<Decision>,
    ties: Vec<Tie>,
    /// How many faults the prefix, the input and those options have.
    faults: u32,
    tries: u32,
    corrections: Corrections,
    aim: Aim,
    /// How many of its attempts were to show a hidden timer, and taught nothing.
    exposures: u32,
    /// What [`Doubts::changes`] was when its attempt was made.
    changes: u64,
}

impl Branch {
    fn new(prefix: &Rc<Prefix>, input: EventId, choices: &[Choice]) -> Self {
        Self {
            prefix: prefix.clone(),
            input,
            options: choices.iter().map(|choice| choice.taken).collect(),
            decisions: decisions_of(choices).collect(),
            ties: choices.iter().filter_map(|choice| tie(choice, choice.taken)).collect(),
            faults: prefix.faults + u32::from(prefix.event(input).is_fault()) + faults_among(choices),
            tries: 0,
            corrections: Corrections::new(),
            aim: Aim::Transition,
            exposures: 0,
            changes: 0,
        }
    }

    fn name(&self) -> Name {
        name_of((self.prefix.name, self.input.0, &self.options))
    }

    fn lessons<'a>(&'a self, doubts: &'a Doubts) -> Lessons<'a> {
        Lessons { doubts, corrections: &self.corrections, ties: &self.ties }
    }

    /// The earliest times at which it can be taken.
    fn timetable<'a>(&'a self, doubts: &'a Doubts) -> Option<Timetable<'a>> {
        Timetable::new(&self.prefix, self.input, self.lessons(doubts))
    }

    /// Adds the decisions of its choices to those of its times. Of two decisions about one datagram the first counts.
    fn with_options(&self, mut times: Vec<Decision>) -> Vec<Decision> {
        times.extend(self.prefix.transitions.iter().flat_map(|(each, _)| decisions_of(&each.choices)));
        times.extend(self.decisions.iter().cloned());
        times
    }

    /// About how many bytes it takes, with its share of its prefix.
    fn bytes(&self) -> usize {
        2 * size_of::<Self>()
            + self.prefix.bytes_per_branch()
            + self.options.len() * size_of::<usize>()
            + self.decisions.len() * size_of::<Decision>()
    }
}

/// What the search does with a branch.
enum Plan {
    /// No times allow it.
    RuleOut,
    /// It cannot tell whether any do, for this reason.
    GiveUp(&'static str),
    /// It leaves something out, for this reason, and plans the branch again.
    GoOnDespite(&'static str),
    Take(Rc<Transition>),
    /// One attempt answers every branch that has the same question.
    Attempt {
        question: Name,
        decisions: Vec<Decision>,
        aim: Aim,
    },
    /// It needs an attempt that this batch does not have.
    Postpone,
}

fn decisions_of(choices: &[Choice]) -> impl Iterator<Item = Decision> {
    choices.iter().filter_map(|choice| choice.options[choice.taken].clone())
}

/// The exhaustive search of one run. Call [`next_batch`](Self::next_batch) and [`learn`](Self::learn) in turn until a
/// batch is empty.
pub struct Search {
    run: Run,
    is_reduced: bool,
    limits: SearchLimits,
    known: Known,
    doubts: Doubts,
    visited: HashSet<Name>,
    /// The branches to take, by their number of faults.
    open: BTreeMap<u32, Vec<Branch>>,
    /// About how many bytes those take, and the most that the whole search may.
    open_bytes: usize,
    memory_limit: u64,
    /// The branches of the latest batch.
    running: Vec<Branch>,
    other_times: Option<OtherTimes>,
    /// How many orders no attempt could bring about.
    unreached: u64,
    /// Whether it has followed any order to the end of the run.
    has_reached_an_end: bool,
    is_cut_short: bool,
    summary: SearchSummary,
}

impl Search {
    /// A search that leaves out the orders that cannot differ.
    pub fn new(run: Run) -> Self {
        let start = Branch::new(&Rc::new(Prefix::empty()), Pending::START.id, &[]);
        Self {
            other_times: Some(OtherTimes::new(run.seed)),
            run,
            is_reduced: true,
            limits: SearchLimits::default(),
            known: Known::default(),
            doubts: Doubts::default(),
            visited: HashSet::new(),
            open_bytes: start.bytes(),
            memory_limit: u64::MAX,
            open: BTreeMap::from([(0, vec![start])]),
            running: Vec::new(),
            unreached: 0,
            has_reached_an_end: false,
            is_cut_short: false,
            summary: SearchSummary::default(),
        }
    }

    /// A search that takes no two events to be independent. It serves to test the other.
    pub fn unreduced(run: Run) -> Self {
        Self { is_reduced: false, ..Self::new(run) }
    }

    /// The same search, which tries each order at one set of times. Samples then cannot cover up for an order that it
    /// has missed, so it serves to test the search.
    pub fn without_other_times(self) -> Self {
        Self { other_times: None, ..self }
    }

    /// The same search, which is cut short once it keeps about this many bytes.
    pub fn with_memory_limit(self, memory_limit: u64) -> Self {
        Self { memory_limit, ..self }
    }

    /// The attempts to make next, which all have the fewest faults that remain to be tried.
    pub fn next_batch(&mut self) -> Vec<Attempt> {
        let Ok(batch) = self.try_next_batch(|| Ok::<_, Infallible>(()));
        batch
    }

    /// The same, but it can take long to find them, so it stops as soon as `go_on` gives an error.
    fn try_next_batch<E>(&mut self, mut go_on: impl FnMut() -> Result<(), E>) -> Result<Vec<Attempt>, E> {
        let size = (self.summary.attempts / BATCH_DIVISOR).clamp(BATCH_SIZES.0, BATCH_SIZES.1);
        let (mut attempts, mut asked, mut postponed) = (Vec::new(), HashSet::new(), Vec::new());
        while let Some(mut branch) = self.pop_branch() {
            go_on()?;
            let is_spent = self.summary.attempts + attempts.len() as u64 >= self.limits.attempts.max(1);
            let is_wanted = |question| !is_spent && !asked.contains(&question);
            match self.plan(&branch, is_wanted) {
                Plan::RuleOut => continue,
                Plan::GiveUp(gap) => _ = self.summary.gaps.insert(gap.into()),
                Plan::GoOnDespite(gap) => {
                    self.summary.gaps.insert(gap.into());
                    branch.exposures += u32::from(branch.exposures == EXPOSURES);
                    self.push_branch(branch);
                }
                Plan::Take(transition) => self.take(&branch.prefix, transition, branch.options.len()),
                Plan::Postpone if is_spent && attempts.is_empty() => {
                    let limit = self.limits.attempts;
                    self.cut_short(format!("it reached its limit of {limit} attempts"), branch.faults);
                }
                Plan::Postpone => postponed.push(branch),
                Plan::Attempt { question, decisions, aim } => {
                    asked.insert(question);
                    attempts.push(Attempt::of_search(self.run.clone(), branch.with_options(decisions)));
                    (branch.aim, branch.changes) = (aim, self.doubts.changes);
                    self.running.push(branch);
                }
            }
            if attempts.len() as u64 == size || postponed.len() as u64 == size {
                break;
            }
        }
        postponed.into_iter().rev().for_each(|branch| self.push_branch(branch));
        // A search that is not complete claims nothing that other times could refute.
        if attempts.is_empty()
            && self.summary.is_complete()
            && self.unreached == 0
            && let Some(other_times) = &mut self.other_times
        {
            let batch = other_times.next_batch(BATCH_SIZES.1 as usize, &self.doubts);
            let limit = self.limits.attempts.saturating_mul(2).saturating_add(RETIMED_SPARE);
            if self.summary.retimed + batch.len() as u64 > limit {
                self.summary.gaps.insert(format!("it reached its limit of {limit} attempts at other times"));
            } else {
                attempts.extend(batch.into_iter().map(|each| Attempt::of_search(self.run.clone(), each)));
            }
        }
        Ok(attempts)
    }

    /// Decides what to do with a branch. `is_wanted` says whether this batch has room for an attempt with some question.
    fn plan(&self, branch: &Branch, is_wanted: impl Fn(Name) -> bool) -> Plan {
        let (Branch { prefix, input, options, .. }, lessons) = (branch, branch.lessons(&self.doubts));
        let ask = |question, times: Timetable<'_>, aim| match is_wanted(question) {
            true => Plan::Attempt { question, decisions: times.into_decisions(prefix), aim },
            false => Plan::Postpone,
        };
        let rule_out = || match Timetable::hangs_on_rounding(prefix, *input, lessons) {
            true => Plan::GiveUp("an order depends on how a runtime rounds a timer to milliseconds"),
            false => Plan::RuleOut,
        };
        let hides_a_race = !prefix.hides_no_race.get() && Timetable::might_hide_a_race(prefix, lessons);
        prefix.hides_no_race.set(!hides_a_race);
        if !hides_a_race {
            if let Some(mut times) = branch.timetable(&self.doubts) {
                return match self.known.get(prefix, *input, options) {
                    Ok(_)
                        if branch.exposures <= EXPOSURES
                            && times.expose_hidden_timer(prefix, *input, &self.doubts) =>
                    {
                        match branch.exposures {
                            EXPOSURES => Plan::GoOnDespite(HIDDEN_TIMER),
                            _ => ask(name_of((prefix.name, input.0)), times, Aim::HiddenTimer),
                        }
                    }
                    Ok(transition) => Plan::Take(transition),
                    Err(question) => ask(question, times, Aim::Transition),
                };
            }
            if prefix.is_settled.get() || !Timetable::might_allow(prefix, *input, lessons) {
                return rule_out();
            }
        }
        match Timetable::inquire(prefix, lessons) {
            Inquiry::Probe(times) => ask(prefix.name, *times, Aim::Anchors),
            _ if hides_a_race => {
                prefix.hides_no_race.set(true);
                Plan::GoOnDespite(HIDDEN_TIMER)
            }
            Inquiry::Erratic => Plan::GiveUp("a deadline keeps no fixed distance from any earlier event"),
            Inquiry::Settled => {
                prefix.is_settled.set(true);
                rule_out()
            }
        }
    }

    /// The latest of the branches with the fewest faults, unless those have more than the batch that is being made.
    fn pop_branch(&mut self) -> Option<Branch> {
        let mut fewest = self.open.first_entry()?;
        let faults = *fewest.key();
        if self.running.first().is_some_and(|running| running.faults < faults) {
            return None;
        }
        if self.visited.len() as u64
            > self.limits.attempts.saturating_mul(PREFIXES_PER_ATTEMPT).max(PREFIXES_MIN)
        {
            self.cut_short(
                "it reached its limit of partial orders, which grows with that of attempts".into(),
                faults,
            );
            return None;
        }
        let orders = self.other_times.as_ref().map_or(0, |other_times| other_times.bytes);
        let kept = self.open_bytes
            + orders
            + self.known.bytes()
            + self.doubts.bytes
            + self.visited.len() * size::ENTRY;
        if kept as u64 > self.memory_limit {
            self.cut_short(format!("it reached its memory limit of {} MiB", self.memory_limit >> 20), faults);
            return None;
        }
        let branch = fewest.get_mut().pop();
        self.open_bytes -= branch.as_ref().map_or(0, Branch::bytes);
        if fewest.get().is_empty() {
            fewest.remove();
        }
        branch
    }

    fn push_branch(&mut self, branch: Branch) {
        if branch.faults <= self.limits.faults && !self.is_cut_short {
            self.open_bytes += branch.bytes();
            self.open.entry(branch.faults).or_default().push(branch);
        }
    }

    /// Gives up the open branches, of which the first has this many faults.
    fn cut_short(&mut self, why: String, faults: u32) {
        let stage = match faults {
            0 => "no fault".into(),
            1 => "one fault".into(),
            _ => format!("{faults} faults"),
        };
        if !std::mem::replace(&mut self.is_cut_short, true) {
            self.summary.gaps.insert(format!("{why} while it was trying orders with {stage}"));
        }
        self.open.clear();
    }

    /// Steps from `prefix` through a transition, and opens the branches that lead on from there. The transition's first
    /// `settled` choices have had their other options opened already.
    fn take(&mut self, prefix: &Rc<Prefix>, transition: Rc<Transition>, settled: usize) {
        for (place, choice) in transition.choices.iter().enumerate().skip(settled) {
            for option in (0..choice.options.len()).rev().filter(|&option| option != choice.taken) {
                let mut branch = Branch::new(prefix, transition.input, &transition.choices[..place]);
                branch.options.push(option);
                branch.decisions.extend(choice.options[option].clone());
                branch.ties.extend(tie(choice, option));
                branch.faults += u32::from(choice.is_fault && option > 0);
                self.push_branch(branch);
            }
        }
        self.has_reached_an_end |= transition.is_last;
        let mut longer = Prefix::clone(prefix);
        longer.push(transition.clone());
        if self.visited.insert(longer.name) {
            if let Some(other_times) = self.other_times.as_mut().filter(|_| transition.is_last) {
                other_times.add(Branch::new(prefix, transition.input, &transition.choices));
            }
            let longer = Rc::new(longer);
            longer.pending().for_each(|event| self.push_branch(Branch::new(&longer, event.id, &[])));
        }
    }

    /// Reads how the attempts of the latest batch ended. An error says why an attempt could not finish.
    pub fn learn(&mut self, endings: impl IntoIterator<Item = Result<Ending, String>>) {
        if self.other_times.as_ref().is_some_and(OtherTimes::is_running) {
            let names: Vec<_> = endings.into_iter().map(|ending| self.learn_retimed(ending)).collect();
            return self.other_times.as_mut().expect("it is running").learn(names);
        }
        for (branch, ending) in std::mem::take(&mut self.running).into_iter().zip(endings) {
            self.summary.attempts += 1;
            match self.path_of(ending) {
                Ok(path) => self.learn_path(branch, path),
                Err(gap) => self.cut_short(gap, branch.faults),
            }
        }
    }

    /// Adds an attempt to the summary, and returns its path, or else a gap.
    fn path_of(&mut self, ending: Result<Ending, String>) -> Result<Path, String> {
        let path = ending.and_then(|ending| {
            self.summary.failed += u64::from(ending.conclusion.failure().is_some());
            match ending.conclusion {
                Conclusion::Unfinished(why) | Conclusion::Rejected(why) => Err(why),
                _ => ending.path.ok_or("the build is too old to be searched".into()),
            }
        });
        let mut path = path.map_err(|why| format!("an attempt did not finish ({why})"))?;
        self.summary.kinds.append(&mut path.faults);
        self.summary.gaps.append(&mut path.gaps);
        self.summary.until = self.summary.until.max(path.searched_until);
        if nanos(path.searched_until.elapsed()) == NANOS_MAX {
            return Err("it reached its limit of 146 years of virtual time".into());
        }
        Ok(path)
    }

    /// Reads an attempt at other times, and returns a name for its events.
    fn learn_retimed(&mut self, ending: Result<Ending, String>) -> Name {
        self.summary.retimed += 1;
        let path = self.path_of(ending).unwrap_or_else(|gap| {
            self.summary.gaps.insert(gap);
            Path::default()
        });
        name_of((self.remember(path.transitions, true).name, path.later_order))
    }

    /// Remembers the transitions of an attempt, searches on from those that come as a surprise, and returns them all.
    fn remember(&mut self, transitions: Vec<Transition>, is_retimed: bool) -> Prefix {
        let (mut prefix, mut times) = (Prefix::empty(), HashMap::new());
        let has_runtime = transitions.iter().flat_map(|each| &each.created).any(|event| event.is_rounded);
        let mut is_unfollowed = false;
        for mut transition in transitions {
            if !self.is_reduced {
                transition.footprint = Footprint::World;
            }
            let transition = Rc::new(transition);
            let is_surprise = if is_retimed {
                // Other times are expected to change what is not searched, and the idle wakes of a runtime.
                let is_new = !transition.is_last && !self.visited.contains(&prefix.name_after(&transition));
                is_unfollowed |= is_new && has_runtime;
                is_new && !has_runtime
            } else {
                // The same history had another result at another time, so both are searched.
                let options: Vec<_> = transition.choices.iter().map(|choice| choice.taken).collect();
                let expected = self.known.get(&prefix, transition.input, &options);
                expected.is_ok_and(|expected| outcome(&expected) != outcome(&transition))
            };
            if is_surprise {
                let mut from = prefix.clone();
                if is_retimed {
                    let seen = prefix.transitions.iter().map(|(each, _)| each).chain([&transition]);
                    from.seen_at = seen.map(|each| (each.input, nanos(each.time.elapsed()))).collect();
                }
                self.take(&Rc::new(from), transition.clone(), 0);
            }
            self.known.insert(&prefix, &transition);
            times.insert(transition.input, nanos(transition.time.elapsed()));
            let name = prefix.push(transition.clone());
            self.doubts.observe(name, &transition, &times);
        }
        if let Some(other_times) = &mut self.other_times {
            other_times.sampling.unfollowed += u64::from(is_unfollowed);
        }
        prefix
    }

    fn learn_path(&mut self, mut branch: Branch, path: Path) {
        if self.summary.attempts == 1 {
            self.limits = path.limits;
            self.summary.faults = path.limits.faults;
        }
        if path.is_lost && branch.faults == 0 {
            return self.cut_short("it found the run too large, and needs `search_within`".into(), 0);
        }

        let prefix = self.remember(path.transitions, false);
        branch.exposures +=
            u32::from(branch.aim == Aim::HiddenTimer && self.doubts.changes == branch.changes);
        let is_unanswered = branch.aim == Aim::Anchors
            || self.known.get(&branch.prefix, branch.input, &branch.options).is_err();
        if is_unanswered && self.doubts.changes == branch.changes {
            // Some timer did not move with the turn that set it. The next try goes by where it fell this time.
            let created = prefix.transitions.iter().flat_map(|(transition, _)| &transition.created);
            let fixed = created.filter(|event| event.timing == Timing::Fixed);
            branch.corrections.extend(fixed.map(|event| (event.id, event.clone())));
            branch.tries += 1;
            if branch.tries == TRIES {
                self.unreached += 1;
                return;
            }
        }
        self.push_branch(branch);
    }

    /// Whether it has given up orders that it knew of, as it does at its limit of attempts.
    pub(crate) fn is_cut_short(&self) -> bool {
        self.is_cut_short
    }

    /// What the search has covered, once it has ended.
    pub fn summary(mut self) -> SearchSummary {
        self.summary.sampling = self.other_times.map(|it| it.sampling).filter(|_| self.summary.retimed > 0);
        if self.unreached > 0 {
            let count = self.unreached;
            self.summary.gaps.insert(format!(
                "it could not bring about {count} of its orders, because the nodes or the scenario depend on exact times, or only some choices lead to `search_within`"
            ));
        }
        if self.summary.is_complete() && !self.has_reached_an_end {
            self.summary
                .gaps
                .insert("it found no times at which any order reaches the end of the run".into());
        }
        self.summary
    }
}
