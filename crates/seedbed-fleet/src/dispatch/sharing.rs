//! Getting a sweep past another's long runs.
//!
//! Fair shares take effect only as slots come free, which takes minutes when long runs fill them all. So each long run
//! may share its core with one run of another sweep, in a *spare slot*. The long run is slowed meanwhile, and no work is
//! lost. Only if a new sweep gets no slot of either kind, usually for want of memory, are runs stopped to make way.
//! A sweep whose runs need more memory than one freed slot leaves has workers reserved for it.

use std::time::{Duration, Instant};

use super::holder::HeldLease;
use super::location::WorkerKey;
use super::{Dispatcher, Grant, Placement};
use crate::ledger::SweepId;
use crate::protocol::work::Job;

/// A sweep is small if the whole fleet could do its waiting runs in this time. It may then use every spare slot.
const SMALL_SWEEP_TIME: Duration = Duration::from_secs(30);
/// A larger sweep uses spare slots only while it has this many times less of the fleet than the sweep in its way.
/// That leaves most of them for small sweeps.
const LARGE_SWEEP_DIVISOR: u32 = 4;
/// How long a new sweep waits for its first slot before runs are stopped.
const WAIT_FOR_A_SLOT: Duration = Duration::from_secs(2);

impl Dispatcher {
    /// Fills a worker's spare slots, serving the sweep that occupies least of the fleet first.
    pub(super) fn fill_spare_slots(&mut self, worker: WorkerKey, now: Instant) {
        while self.backlogs.len() > 1 && self.holders[&worker].has_spare_slot(now) {
            let mut sweeps: Vec<SweepId> =
                self.backlogs.keys().copied().filter(|&sweep| self.may_share(worker, sweep, now)).collect();
            sweeps.sort_by_key(|sweep| self.backlogs[sweep].weight);
            let Some(job) = sweeps.into_iter().find_map(|sweep| self.next_to_share(worker, sweep, now))
            else {
                return;
            };
            let cost = self.hold(worker, job, now).expect("only needed jobs are leased");
            self.holders.entry(worker).and_modify(|holder| holder.start_in_spare_slot(job, now));
            self.orders.entry(worker).or_default().lease.push(Grant {
                job,
                memory: cost.memory,
                at_once: true,
            });
        }
    }

    /// Whether a long run on this worker, which shares its core with nothing yet, should share it with `sweep`.
    fn may_share(&self, worker: WorkerKey, sweep: SweepId, now: Instant) -> bool {
        let (holder, backlog) = (&self.holders[&worker], &self.backlogs[&sweep]);
        let is_small = backlog.untouched_time <= SMALL_SWEEP_TIME * self.slots as u32;
        let is_in_the_way = |held: &&HeldLease| {
            let is_ahead = self.backlogs[&held.job.sweep].weight > backlog.weight * LARGE_SWEEP_DIVISOR;
            held.job.sweep != sweep && held.is_long(now) && (is_small || is_ahead)
        };
        holder.running.iter().filter(is_in_the_way).count() > holder.spare_slots_in_use()
    }

    /// The sweep's first job in this worker's queue, or else its next, if that fits in memory beside all that runs.
    fn next_to_share(&mut self, worker: WorkerKey, sweep: SweepId, now: Instant) -> Option<Job> {
        let holder = &self.holders[&worker];
        let room = holder.free_memory();
        if let Some(queued) = holder.queued.iter().find(|held| held.job.sweep == sweep) {
            return (queued.cost.memory <= room).then_some(queued.job);
        }
        let expects_machines = Some(now) < self.expects_machines_until;
        let backlog = self.backlogs.get_mut(&sweep)?;
        let (holders, time_short_of_workers) = (&self.holders, backlog.time_short_of_workers);
        let placement = Placement { holders, holder, sweep, expects_machines, time_short_of_workers, now };
        backlog
            .take_next(&self.costs, |progress, cost| cost.memory <= room && placement.suits(progress, cost))
    }

    /// Keeps workers for each sweep that has less than its share, and whose runs do not fit in their memory. Smaller
    /// runs would otherwise fill each slot as it came free, for ever.
    pub(super) fn reserve_memory(&mut self, now: Instant) {
        self.holders.values_mut().for_each(|holder| holder.reserved_for = None);
        let share = self.fair_share();
        for backlog in self.backlogs.values().filter(|backlog| backlog.weight < share) {
            let wanted = (self.holders.len() / self.backlogs.len()).min(backlog.waiting_jobs()).max(1);
            let sweep = backlog.sweep;
            let blocked: Vec<WorkerKey> = (self.holders.keys())
                .map(|&worker| self.placement(worker, sweep, now))
                .filter(|place| backlog.has_next(&self.costs, |progress, cost| place.is_best(progress, cost)))
                .take(wanted)
                .filter(|place| !backlog.has_next(&self.costs, |progress, cost| place.suits(progress, cost)))
                .map(|place| place.holder.location.worker)
                .collect();
            for worker in blocked {
                self.holders.entry(worker).and_modify(|holder| holder.reserved_for = Some(sweep));
            }
        }
    }

    /// Stops runs for each new sweep that has had no slot, once, and up to its share. The oldest runs go on, so all
    /// finish in the end.
    pub(super) fn make_way(&mut self, now: Instant) {
        for held in self.holders.values().flat_map(|holder| &holder.running) {
            self.backlogs.entry(held.job.sweep).and_modify(|backlog| backlog.waiting_since = None);
        }
        let share = (self.slots / self.backlogs.len()).max(1);
        let overdue = self.backlogs.values_mut().map(|backlog| backlog.take_overdue(WAIT_FOR_A_SLOT, now));
        let wanted: usize = overdue.map(|jobs| share.min(jobs as usize)).sum();
        if wanted == 0 {
            return;
        }
        for (worker, job) in self.least_advanced(now).into_iter().take(wanted) {
            self.cancel(worker, job, now);
            self.requeue(job);
        }
    }

    /// The running leases that are not known to be halfway and have found nothing: youngest first, then shortest.
    fn least_advanced(&self, now: Instant) -> Vec<(WorkerKey, Job)> {
        let mut leases = Vec::new();
        for (&worker, holder) in &self.holders {
            for &HeldLease { job, class, since, .. } in &holder.running {
                let progress = self.backlogs[&job.sweep].progress(job).expect("a leased job has progress");
                let time = self.costs.estimate(class).time.unwrap_or(Duration::MAX);
                if now - since < time / 2 && progress.alarmed.is_empty() && progress.assignee.is_none() {
                    leases.push(((now - since).as_secs(), time, worker, job));
                }
            }
        }
        leases.sort_unstable();
        leases.into_iter().map(|(_, _, worker, job)| (worker, job)).collect()
    }
}
