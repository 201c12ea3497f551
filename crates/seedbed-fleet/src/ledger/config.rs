//! How one coordinator's copy of the ledger is configured.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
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
    // This and `log_kib` trade disk for history.
    // Change them only if the defaults do not suit the disk. The gain was not measured, and no journal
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
    /// Has no effect. Up to 0.6.0 `cluster init` wrote it into every file.
    #[serde(skip_serializing)]
    pub retire_seconds: Option<u32>,
    /// What edits to the file have raised the retention to, since these settings were read. Clones share it.
    #[serde(skip)]
    pub raised: Arc<Mutex<Option<Retention>>>,
}

impl LedgerSettings {
    pub(super) fn retention(&self) -> Retention {
        let read = Retention { max_ended_sweeps: self.max_ended_sweeps, keep_for: DAY * self.keep_days };
        self.raised.lock().unwrap().unwrap_or(read)
    }

    /// Keeps sweeps for longer if `edited` does, and names the settings in which it differs otherwise.
    pub(crate) fn take_edits(&self, edited: &LedgerSettings) -> Vec<&'static str> {
        let (now, wanted) = (self.retention(), edited.retention());
        let raised = Retention {
            max_ended_sweeps: now.max_ended_sweeps.zip(wanted.max_ended_sweeps).map(|(a, b)| a.max(b)),
            keep_for: now.keep_for.max(wanted.keep_for),
        };
        *self.raised.lock().unwrap() = Some(raised);
        let differences = [
            ("keep_days", raised.keep_for != wanted.keep_for),
            ("max_ended_sweeps", raised.max_ended_sweeps != wanted.max_ended_sweeps),
            ("log_kib", self.log_kib != edited.log_kib),
            ("accept_loss", self.accept_loss != edited.accept_loss),
        ];
        differences.into_iter().filter_map(|(name, differs)| differs.then_some(name)).collect()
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
            retire_seconds: None,
            raised: Arc::default(),
        }
    }
}

#[test]
fn an_edit_raises_the_retention_at_once_and_never_lowers_it() {
    let settings = |keep_days, limit| LedgerSettings {
        keep_days,
        max_ended_sweeps: NonZeroUsize::new(limit),
        ..LedgerSettings::default()
    };
    let running = settings(30, 2);
    for (edit, kept, unapplied) in [
        ((30, 100), (30, 100), &[][..]),
        ((90, 50), (90, 100), &["max_ended_sweeps"]),
        ((7, 0), (90, 0), &["keep_days"]),
    ] {
        assert_eq!(running.clone().take_edits(&settings(edit.0, edit.1)), unapplied);
        assert_eq!(running.retention(), settings(kept.0, kept.1).retention());
    }
}
