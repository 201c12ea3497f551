//! The HELP line of each metric.

use metrics::{describe_counter, describe_gauge, describe_histogram};

/// Registers the descriptions with the installed recorder.
pub(super) fn describe() {
    describe_gauge!("seedbed_leading", "1 if this coordinator leads, and otherwise 0");
    describe_gauge!("seedbed_rejoined", "1 if this coordinator leads or hears a leader, and otherwise 0");
    describe_gauge!(
        "seedbed_disk_low",
        "1 if this coordinator's disk is too full for new sweeps, and otherwise 0"
    );
    describe_gauge!("seedbed_term", "The number of the latest election that this coordinator knows of");
    describe_gauge!(
        "seedbed_log_entries_applied",
        "Entries of the replicated log that this coordinator has applied"
    );
    describe_gauge!("seedbed_disk_bytes", "The space that this coordinator's data directory takes");
    describe_gauge!("seedbed_workers", "Workers that are connected to this leader");
    describe_gauge!("seedbed_workers_benched", "Workers that get no work for now, because they keep failing");
    describe_gauge!("seedbed_slots", "Slots of the connected workers");
    describe_gauge!("seedbed_slots_busy", "Slots that hold a lease");
    describe_gauge!("seedbed_leader_seconds_behind", "How long it has been behind in reading reports");
    describe_gauge!("seedbed_sweeps_open", "Sweeps that have not ended");
    describe_gauge!("seedbed_jobs_open", "Runs and audits of open sweeps that lack a result");
    describe_gauge!("seedbed_second_copies", "Copies of stragglers that this leader has started in its term");
    describe_counter!("seedbed_verdicts_total", "Verdicts that this coordinator saved as leader, by outcome");
    describe_counter!(
        "seedbed_audits_total",
        "Results of audits that this coordinator took in as leader, by finding"
    );
    describe_counter!("seedbed_unfinished_attempts_total", "Attempts that gave no verdict");
    describe_histogram!("seedbed_commit_seconds", "How long a write of results took to reach a quorum");
    describe_histogram!("seedbed_commit_commands", "How many results shared one write");
}
