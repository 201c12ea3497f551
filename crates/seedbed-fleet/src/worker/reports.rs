//! A worker's unconfirmed reports, and the pace at which they are sent.
//!
//! After a failover every worker has reports to send again. Sent all at once, they would fill the new leader's link
//! and could cause another election. So only a *window* of bytes may be sent and unconfirmed. It starts small in each
//! session, grows while confirmations are prompt, and shrinks when they are late.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::protocol::work::{Job, JobReport, JobResult};
use crate::wire::{FRAME_BYTES_MAX, encoded_size};

pub(super) const WINDOW_BYTES_MIN: usize = 32 << 10;
const WINDOW_BYTES_MAX: usize = 4 << 20;
/// A confirmation that takes longer than this shrinks the window.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(500);
/// Reports share a message until it has this size.
const BATCH_BYTES: usize = 1 << 20;
/// The largest report that still fits a frame together with the rest of its batch.
const REPORT_BYTES_MAX: usize = FRAME_BYTES_MAX - 2 * BATCH_BYTES;
/// Reports are never discarded to save memory. Instead nothing starts while they take more than this.
pub(super) const HELD_BYTES_MAX: usize = 64 << 20;

pub(super) struct Reports {
    held: BTreeMap<Job, HeldReport>,
    held_bytes: usize,
    /// The reports that this session has not carried yet, oldest first.
    unsent: VecDeque<Job>,
    sent_bytes: usize,
    window: usize,
}

struct HeldReport {
    report: JobReport,
    bytes: usize,
    sent_at: Option<Instant>,
}

impl Reports {
    pub fn new() -> Self {
        Self {
            held: BTreeMap::new(),
            held_bytes: 0,
            unsent: VecDeque::new(),
            sent_bytes: 0,
            window: WINDOW_BYTES_MIN,
        }
    }

    /// Keeps the report of a job that has none. One that could never be sent becomes an unfinished attempt.
    pub fn keep(&mut self, report: JobReport) {
        let (job, bytes) = (report.job, encoded_size(&report));
        if bytes > REPORT_BYTES_MAX {
            let reason = format!("its report has {bytes} bytes and the limit is {REPORT_BYTES_MAX}");
            return self.keep(JobReport { job, result: JobResult::unfinished(reason, true) });
        }
        let held = HeldReport { report, bytes, sent_at: None };
        self.held_bytes += held.bytes;
        self.held.insert(job, held);
        self.unsent.push_back(job);
    }

    /// Begins a session, in which every report must be sent again.
    pub fn begin_session(&mut self) {
        self.held.values_mut().for_each(|held| held.sent_at = None);
        self.unsent = self.held.keys().copied().collect();
        self.sent_bytes = 0;
        self.window = WINDOW_BYTES_MIN;
    }

    /// Whether a report waits to be sent, and the window has room.
    pub fn can_send(&self) -> bool {
        !self.unsent.is_empty() && self.sent_bytes < self.window
    }

    /// The reports for one message. The last may overshoot the window, so that a large one is not held back for ever.
    pub fn next_batch(&mut self, now: Instant) -> Vec<JobReport> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES && self.can_send() {
            let job = self.unsent.pop_front().expect("there is one to send");
            let held = self.held.get_mut(&job).expect("only a sent report is forgotten");
            held.sent_at = Some(now);
            self.sent_bytes += held.bytes;
            bytes += held.bytes;
            batch.push(held.report.clone());
        }
        batch
    }

    /// Forgets a job's report, if this session has carried it.
    pub fn confirm(&mut self, job: Job, now: Instant) {
        let Some(held @ HeldReport { sent_at: Some(sent_at), .. }) = self.held.get(&job) else {
            return;
        };
        let bytes = held.bytes;
        let window = if now - *sent_at <= LATE_AFTER {
            self.window + bytes
        } else {
            self.window.saturating_sub(bytes / 2)
        };
        self.window = window.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        self.sent_bytes -= bytes;
        self.held_bytes -= bytes;
        self.held.remove(&job);
    }

    pub fn get(&self, job: Job) -> Option<&JobResult> {
        self.held.get(&job).map(|held| &held.report.result)
    }

    pub fn jobs(&self) -> impl Iterator<Item = Job> {
        self.held.keys().copied()
    }

    pub fn is_over_memory_limit(&self) -> bool {
        self.held_bytes > HELD_BYTES_MAX
    }

    pub fn are_confirmed(&self) -> bool {
        self.held.is_empty()
    }
}
