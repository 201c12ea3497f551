//! Getting work away from the workers on which it would be late.

use std::time::{Duration, Instant};

use super::Dispatcher;
use super::holder::{HeldLease, LeaseHolder, QUEUE_TIME_MAX};
use super::location::WorkerKey;

impl Dispatcher {
    /// Idle workers take over queued leases, and then start second copies.
    pub(super) fn use_idle_slots(&mut self, mut idle: Vec<WorkerKey>, now: Instant) {
        idle.retain(|worker| self.holders[worker].has_free_slot(now));
        if idle.is_empty() {
            return;
        }
        idle.sort_by(|one, other| self.holders[one].slowness.total_cmp(&self.holders[other].slowness));
        // The lease at the back of a queue has the longest to wait.
        let queued = self.holders.iter().flat_map(|(&from, holder)| {
            holder.queued.iter().rev().take(holder.slots).map(move |&held| (from, held, true))
        });
        let running = self.running_leases().map(|(from, held)| (from, held, false));
        for (from, held, is_queued) in queued.chain(running).collect::<Vec<_>>() {
            let Some(fastest) = idle.first() else { return };
            let handicap = self.holders[&from].slowness / self.holders[fastest].slowness;
            if !is_queued && !self.straggles(held, handicap, now) {
                continue;
            }
            let Some(index) = idle.iter().position(|&to| self.may_take_over(to, from, held, now)) else {
                continue;
            };
            if is_queued {
                self.cancel(from, held.job, now)
            } else {
                self.second_copies += 1
            }
            self.lease(idle[index], held.job, now);
            if !self.holders[&idle[index]].has_free_slot(now) {
                idle.remove(index);
            }
        }
    }

    /// Queues second copies for each sweep that has less than its share, and only stragglers to wait for. Beside a
    /// large sweep no slot is ever idle.
    pub(super) fn copy_for_small_sweeps(&mut self, now: Instant) {
        let share = self.fair_share();
        let is_small = |held: &HeldLease| {
            let backlog = &self.backlogs[&held.job.sweep];
            backlog.weight < share && backlog.untouched_time.is_zero()
        };
        for (from, held) in Vec::from_iter(self.running_leases().filter(|(_, held)| is_small(held))) {
            if !self.straggles(held, 1.0, now) {
                continue;
            }
            let others = self.holders.iter().filter(|&(&to, _)| self.may_take_over(to, from, held, now));
            let rank = |holder: &LeaseHolder| {
                let late = holder.running.iter().filter(|&&its| self.straggles(its, 1.0, now)).count();
                (late, holder.jobs().filter(|job| job.sweep == held.job.sweep).count())
            };
            if let Some((&to, _)) = others.min_by_key(|(_, holder)| rank(holder)) {
                self.second_copies += 1;
                self.lease(to, held.job, now);
            }
        }
    }

    /// Takes back the queued leases that have turned out to be more than [`QUEUE_TIME_MAX`] of work, as when a new
    /// build is slower than the last. Other sweeps would wait behind them all.
    pub(super) fn shorten_queues(&mut self, now: Instant) {
        let mut surplus = Vec::new();
        for (&worker, holder) in &self.holders {
            let weight =
                |held: &HeldLease| HeldLease { cost: self.costs.estimate(held.class), ..*held }.weight();
            if holder.queued.front().is_some_and(|next| weight(next) > next.weight() * 2) {
                let mut room = QUEUE_TIME_MAX * holder.slots as u32;
                let fits =
                    |held: &&HeldLease| room.checked_sub(weight(held)).inspect(|&left| room = left).is_some();
                let kept = holder.queued.iter().take_while(fits).count();
                surplus.extend(holder.queued.range(kept..).rev().map(|held| (worker, held.job)));
            }
        }
        for (worker, job) in surplus {
            self.cancel(worker, job, now);
            self.requeue(job);
        }
    }

    /// The mean of the sweeps' weights.
    pub(super) fn fair_share(&self) -> Duration {
        self.backlogs.values().map(|backlog| backlog.weight).sum::<Duration>() / self.backlogs.len() as u32
    }

    fn running_leases(&self) -> impl Iterator<Item = (WorkerKey, HeldLease)> {
        self.holders
            .iter()
            .flat_map(|(&worker, holder)| holder.running.iter().map(move |&held| (worker, held)))
    }

    fn straggles(&self, held: HeldLease, handicap: f64, now: Instant) -> bool {
        let progress = self.backlogs[&held.job.sweep].progress(held.job).expect("a leased job has progress");
        !progress.pass_discarded && held.straggles(progress, handicap, &self.costs, now)
    }

    /// Whether the worker `to` suits a job that `from` holds.
    fn may_take_over(&self, to: WorkerKey, from: WorkerKey, held: HeldLease, now: Instant) -> bool {
        let (backlog, placement) = (&self.backlogs[&held.job.sweep], self.placement(to, held.job.sweep, now));
        let progress = backlog.progress(held.job).expect("a leased job has progress");
        // An audit that is late on another machine may be hanging there, and a match beside its author would hide that.
        // So it is left to reach its limit, unless it never does.
        let would_hide_a_hang = progress.author.is_some_and(|author| {
            author.shares_machine_with(placement.holder.location)
                && !author.shares_machine_with(self.holders[&from].location)
                && now - held.since < backlog.wall_limit.saturating_mul(2)
        });
        !progress.holders.contains(&to) && !would_hide_a_hang && placement.suits(progress, held.cost)
    }
}
