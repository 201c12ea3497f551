//! All that the leader holds in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::effects::{LeaderEffect, SessionId, Ticket};
use super::machines::Machines;
use super::mismatches::Mismatches;
use super::pending::Write;
use super::running_records::RunningRecords;
use super::submission::Submission;
use super::workers::Sessions;
use crate::dispatch::Dispatcher;
use crate::ledger::{Expected, SweepId};
use crate::protocol::work::Job;

/// Everything that a leader keeps in memory. After a method has failed, the term must end.
pub(crate) struct Leader {
    pub(super) dispatcher: Dispatcher,
    /// The open sweeps.
    pub(super) sweeps: BTreeMap<SweepId, Arc<Submission>>,
    pub(super) refresh_at: Instant,
    /// Whether a client's sweep has been opened since the last effects. Those that open together share one tick.
    pub(super) has_opened: bool,
    /// The sweeps of which a file has been refused since there was last room. Their runs are not repeated until there is.
    pub(super) awaiting_room: BTreeSet<SweepId>,
    /// The runs whose files were refused, with the time that each took. The dispatcher lacks them until their sweep is opened again.
    pub(super) refused_runs: BTreeMap<SweepId, BTreeMap<u64, Duration>>,
    pub(super) sessions: Sessions,
    /// The host names of the machines that get no work.
    pub(super) evicted: BTreeSet<String>,
    /// See [`Dispatcher::work_left`]. It takes a look at every lease, so it is not worked out at each tick.
    pub(super) work_left: Duration,
    pub(super) writes: BTreeMap<Ticket, Write>,
    pub(super) last_ticket: Ticket,
    pub(super) running: RunningRecords,
    /// The machines that each open sweep has had.
    pub(super) machines: BTreeMap<SweepId, Machines>,
    pub(super) mismatches: Mismatches,
    /// What the ledger says that the next leader should wait for. It is `None` while that is being changed.
    pub(super) stored_expected: Option<Expected>,
    /// The reports to confirm with the next effects.
    pub(super) confirmations: BTreeMap<SessionId, Vec<Job>>,
    pub(super) effects: Vec<LeaderEffect>,
    /// Draws the ids of unfinished attempts.
    pub(super) random: Rng,
}
