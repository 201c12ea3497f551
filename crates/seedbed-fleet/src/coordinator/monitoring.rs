//! A coordinator's metrics and health.

use metrics::{counter, describe_counter, describe_histogram};

use crate::ledger::LedgerPhase;
use crate::monitoring::Gauges;
use crate::protocol::sweeps::CoordinatorStatus;

/// A status may name paths and addresses, so its words are not for callers without a key.
pub(super) fn health(CoordinatorStatus { ledger, .. }: &CoordinatorStatus) -> Result<(), String> {
    let why = match ledger.saved_nothing_for {
        _ if !ledger.takes_part() => "it neither leads nor hears a leader",
        Some(_) => "writes are waiting, and none is being saved",
        None => return Ok(()),
    };
    Err(format!("{why}; `seedbed cluster status` says more"))
}

pub(super) fn set_gauges(CoordinatorStatus { ledger, load, .. }: &CoordinatorStatus, gauges: &Gauges) {
    let set = |name, value, help| gauges.set(name, value, help);
    let leads = matches!(ledger.phase, LedgerPhase::Leading { .. });
    set("seedbed_leading", leads.into(), "1 if this coordinator leads, and otherwise 0");
    set("seedbed_rejoined", ledger.takes_part().into(), "1 if it leads or hears a leader, and otherwise 0");
    if ledger.knows_its_disk() {
        set("seedbed_disk_low", ledger.low_disk.is_some().into(), "1 if its disk is too full for new sweeps");
        set("seedbed_disk_bytes", ledger.disk_bytes, "The space that its data directory takes");
    }
    if ledger.knows_its_log() {
        set("seedbed_term", ledger.term, "The number of the latest election that it knows of");
        set("seedbed_log_entries_applied", ledger.applied, "Entries of the log that it has applied");
    }
    if let Some(load) = load {
        let blocked = ledger.large_messages_lost.len() as u64;
        set("seedbed_followers_losing_large_messages", blocked, "Followers whose links lose large packets");
        set("seedbed_workers", load.workers, "Workers that are connected to this leader");
        set(
            "seedbed_workers_benched",
            load.workers_benched,
            "Workers that get no work, as they keep failing",
        );
        set("seedbed_workers_draining", load.workers_draining, "Workers that are finishing their last jobs");
        set("seedbed_workers_evicted", load.workers_evicted, "Further workers, whose machines are evicted");
        set(
            "seedbed_work_left_seconds",
            load.work_left_s,
            "The time of one slot that the open sweeps still need",
        );
        if let Some(time) = load.oldest_submitted_at {
            set("seedbed_oldest_sweep_timestamp_seconds", time, "When the oldest open sweep was submitted");
        }
        let stuck = ledger.saved_nothing_for.is_some().into();
        set("seedbed_writes_stuck", stuck, "1 if writes are waiting and none is being saved");
        set("seedbed_slots", load.slots, "Slots of the connected workers");
        set("seedbed_slots_busy", load.slots_busy, "Slots that hold a lease");
        set("seedbed_leader_seconds_behind", load.seconds_behind, "How long it has been behind with reports");
        set("seedbed_sweeps_open", load.sweeps, "Sweeps that have not ended");
        set("seedbed_jobs_open", load.jobs, "Runs and audits of open sweeps that lack a saved result");
        set(
            "seedbed_second_copies",
            load.second_copies,
            "Copies of stragglers that it has started in its term",
        );
    }
}

pub(super) fn describe_totals() {
    describe_counter!("seedbed_verdicts_total", "Verdicts that this coordinator saved as leader, by outcome");
    describe_counter!(
        "seedbed_audits_total",
        "Results of audits that this coordinator took in as leader, by finding"
    );
    describe_counter!("seedbed_unfinished_attempts_total", "Attempts that gave no verdict");
    // A rate can be taken only of a counter that is there before its first event.
    counter!("seedbed_unfinished_attempts_total").absolute(0);
    counter!("seedbed_audits_total", "finding" => "mismatch").absolute(0);
    describe_histogram!("seedbed_commit_seconds", "How long a write of results took to reach a quorum");
    describe_histogram!("seedbed_commit_commands", "How many results shared one write");
}
