//! Confining an exhaustive search, and telling its recorder what the scenario and the monitors do.

use super::handle::Sim;
use super::stepping::TimeLimit;
use crate::Launch;
use crate::world::{Basis, Source};
use seedbed_format::VirtualTime;
use seedbed_format::search::{Footprint, Precedence, SearchLimits};

impl<L: Launch> Sim<L> {
    // The `exhaustive` strategy proves that no order fails, where sampling only makes it unlikely. It is not the
    // default, and places only one fault, because its attempts multiply. Use it, and raise these limits, for a few
    // nodes and datagrams. See `journal/every-order.md`.
    /// Sets how many faults the `exhaustive` strategy places at once, and how many attempts it may make. Call it first.
    /// Other strategies ignore it.
    pub fn limit_search(&mut self, limits: SearchLimits) {
        note!(self, "limit_search({limits:?})");
        if let Some(recorder) = &mut self.world.recorder {
            recorder.set_limits(limits);
        }
    }

    // This saves the attempts that would vary the rest of the run. It is off because those orders then go untried, so
    // use it when the whole search is too large. See `journal/every-order.md`.
    /// Runs `part`, and confines the `exhaustive` strategy to it. Outside the parts that are named like this, a search
    /// places no fault, and every datagram takes the least latency and keeps its place on its link, even one that may
    /// reorder. It still tries every option of a [choice](Self::choose) there.
    ///
    /// Only datagrams that are sent inside the part are varied, so give the commands that start a race inside it. They
    /// and the faults that begin in it are varied to their ends, even after the part. What they cause is ordered for
    /// up to ten steps of 2 s each, and beyond that its times are only sampled. Under other strategies this only runs `part`.
    pub fn search_within<T>(&mut self, part: impl FnOnce(&mut Self) -> T) -> T {
        let is_nested = self.begin_searched_part();
        let result = part(self);
        if !is_nested {
            self.end_searched_part();
        }
        result
    }

    /// The start of [`search_within`](Self::search_within), for code that cannot be put in a closure. Says whether a part
    /// had begun already.
    pub fn begin_searched_part(&mut self) -> bool {
        note!(self, "begin_searched_part()");
        self.inside(|sim| sim.world.scheduler.set_in_searched_part(true) | sim.world.begin_searched_part())
    }

    /// Ends the part that [`begin_searched_part`](Self::begin_searched_part) began.
    pub fn end_searched_part(&mut self) {
        note!(self, "end_searched_part()");
        self.inside(|sim| {
            sim.world.scheduler.set_in_searched_part(false);
            sim.world.end_searched_part();
        });
    }

    /// Tells the recorder that the scenario is about to let time pass.
    pub(super) fn record_limit(&mut self, until: TimeLimit) {
        let now = self.now();
        let Some(recorder) = &mut self.world.recorder else { return };
        let (end, precedence, basis) = match until {
            TimeLimit::Time(end) => (end, Precedence::Limit, Basis::Length),
            TimeLimit::FixedTime(end) => (end, Precedence::Limit, Basis::Time),
            TimeLimit::ActionCanHappen(end, basis) => (end, Precedence::Limit, basis),
            TimeLimit::Deadline(end) => (end, Precedence::Deadline, Basis::Length),
        };
        recorder.set_limit(end, precedence, basis, now);
    }

    /// Tells the recorder of an action whose time has come already. If it could have had to wait, it starts a transition
    /// all the same, so that every attempt has the same ones.
    pub(super) fn record_prompt_action(&mut self, time: VirtualTime, basis: Basis) {
        let could_wait =
            self.world.recorder.as_ref().is_some_and(|recorder| recorder.could_have_to_wait(basis));
        if could_wait && self.proceed().is_ok() {
            let until = TimeLimit::ActionCanHappen(time, basis);
            self.record_limit(until);
            self.continue_transition(until);
            self.record_clock(false);
        }
    }

    /// Carries on with the unfinished turn and says so, or else completes the recorder's present transition.
    pub(super) fn continue_transition(&mut self, until: TimeLimit) -> bool {
        if self.world.continue_turn() {
            return true;
        }
        let Some(recorder) = &mut self.world.recorder else { return false };
        recorder.widen(std::mem::replace(&mut self.monitors.footprint, Footprint::Node));
        // A prompter sees every event, and so does the wait that follows an action.
        if self.prompting.prompter.is_some() || matches!(until, TimeLimit::ActionCanHappen(..)) {
            recorder.widen(Footprint::Observed);
        }
        recorder.set_alarms(&self.monitors.alarms.pending().collect::<Vec<_>>());
        self.world.update_path();
        false
    }

    /// Tells the recorder that the clock has reached the next alarm, or else the scenario's limit.
    pub(super) fn record_clock(&mut self, is_alarm: bool) {
        let now = self.now();
        if let Some(recorder) = &mut self.world.recorder {
            let alarm = self.monitors.alarms.pending().next().filter(|_| is_alarm);
            recorder.begin(alarm.map_or(Source::Limit, |(alarm, serial)| Source::Alarm(alarm, serial)), now);
        }
    }
}
