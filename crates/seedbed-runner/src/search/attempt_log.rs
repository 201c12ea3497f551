//! One digest of all the attempts of a search, so that another machine can compare them all.

use seedbed_format::log::Executed;
use seedbed_format::{Checkpoint, Digest, Ending, LogSummary, VirtualTime};

use crate::later_failures::digest_of;

/// The release that this search belongs to.
pub(super) const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// A log in which each attempt is one entry.
pub(super) struct AttemptLog(pub LogSummary);

impl AttemptLog {
    pub fn new() -> Self {
        let (hash, time) = (Digest::default(), VirtualTime::ZERO);
        Self(LogSummary { hash, checkpoints: Vec::new(), events: 0, datagrams: 0, nodes: 0, time })
    }

    /// Adds an attempt. Why one did not finish is left out, since the words may depend on the machine.
    pub fn add(&mut self, ending: Option<&Ending>) {
        let Self(log) = self;
        log.hash = Digest::of([log.hash.0, ending.map(digest_of).unwrap_or_default().0].as_flattened());
        log.events += 1;
        if log.events.is_power_of_two() {
            let hash = *log.hash.0.first_chunk().expect("a digest is longer");
            log.checkpoints.push(Checkpoint { events: log.events, hash });
        }
    }
}

impl From<AttemptLog> for Executed {
    fn from(AttemptLog(attempts): AttemptLog) -> Self {
        Self::Searched { attempts, release: RELEASE.into() }
    }
}
