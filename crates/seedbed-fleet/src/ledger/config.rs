//! How one coordinator's copy of the ledger is configured.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::record::Retention;
use crate::wire::CoordinatorId;

pub(super) const DAY: Duration = Duration::from_secs(24 * 3600);

/// Which coordinator this is, and where its copy lives.
#[derive(Clone, Debug)]
pub struct LedgerConfig {
    /// The cluster's identity.
    pub cluster: String,
    /// This coordinator.
    pub id: CoordinatorId,
    /// Its data directory.
    pub data: PathBuf,
    /// What the operator chose.
    pub settings: LedgerSettings,
}

/// The `[ledger]` table of a coordinator's configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerSettings {
    // This, `log_kib` and `retire_seconds` trade disk for history, and patience for a quicker restart.
    // Change them only if the defaults do not suit the disk or the network. The gain was not measured, and no journal
    // entry has it.
    /// How long to keep an ended sweep, counting only time in which the cluster was up.
    pub keep_days: u32,
    // This bounds the disk of a cluster whose sweeps are all alike. It is off because a burst of small sweeps then
    // deletes a night that has just ended, so turn it on only if no ended sweep is worth more than another. See
    // `journal/retention.md`.
    /// Keeps only this many ended sweeps, however young the others are.
    pub max_ended_sweeps: Option<NonZeroUsize>,
    /// Has no effect. Up to 0.3.0 `cluster init` wrote it into every file, so it is nobody's request.
    #[serde(skip_serializing)]
    pub keep_sweeps: Option<usize>,
    /// The most log to keep. A coordinator that is further behind is sent the whole state instead.
    pub log_kib: u64,
    // This ends the stall of a cluster that has lost a majority of its disks. It is off because saved verdicts may be
    // lost, so turn it on only when those disks are gone for good. The gain was not measured. See
    // `journal/rejoin-rule.md`.
    /// Lets a blank disk catch up although another is blank too. Saved verdicts may then be lost.
    pub accept_loss: bool,
    /// How long a coordinator must be silent before it is retired, so that the others can restart without it.
    pub retire_seconds: NonZeroU32,
}

impl LedgerSettings {
    pub(super) fn retention(&self) -> Retention {
        Retention { max_ended_sweeps: self.max_ended_sweeps, keep_for: DAY * self.keep_days }
    }

    pub(super) fn retire_after(&self) -> Duration {
        Duration::from_secs(self.retire_seconds.get().into())
    }
}

impl Default for LedgerSettings {
    fn default() -> LedgerSettings {
        LedgerSettings {
            keep_days: 30,
            max_ended_sweeps: None,
            keep_sweeps: None,
            log_kib: 128 << 10,
            accept_loss: false,
            retire_seconds: NonZeroU32::new(20).expect("it is not zero"),
        }
    }
}
