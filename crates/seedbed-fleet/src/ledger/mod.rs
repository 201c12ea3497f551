//! The ledger: sweeps, verdicts, traces and builds, replicated over the coordinators.
//!
//! A run gets one verdict, and a verdict is *saved* once a quorum has synced it together with its trace. No
//! reader sees it sooner, and every reader sees it afterwards. That holds whatever crashes, pauses or is cut
//! off, and whichever disks are emptied or rolled back, as long as one coordinator's disk still holds it.
//!
//! The modules are listed from the lowest layer to the highest.
//!
//! | Module | Job |
//! | --- | --- |
//! | `record`, `command`, `status`, `config` | The types that callers see |
//! | `stored` | The bytes of rows and commands, in every data format |
//! | `machine` | What each [`Command`] does, and what a [`LedgerView`] shows. It does no I/O |
//! | `raft_types`, `roster`, `history`, `survey` | Log entries and votes, who votes, and summaries of what a disk holds |
//! | `ranks` | Which incarnation of each coordinator counts |
//! | `store` | The log and the state on disk, with checksums |
//! | `forks` | Whether a leader or a snapshot has the history that this disk has |
//! | `disk_space`, `fit` | How much room a disk has, and what a follower is sent when that is too little |
//! | `peers`, `snapshot` | Calls to other coordinators |
//! | `stalls` | Warnings about a slow disk, processor or quorum |
//! | `raft` | The storage and network that openraft needs |
//! | `writes` | Writing so that a disk from a lost history cannot undo what is saved |
//! | `incarnation`, `replica` | What a running coordinator keeps in memory |
//! | `rejoin` | Catching up before voting, so that an empty or old disk is harmless |
//! | `roll_call` | Asking the peers how they are, and making way for a better leader |
//! | `inventory`, `copies` | Mending a state that differs from a peer's |
//! | `serve` | Answers to other coordinators |
//! | `upkeep`, `lifecycle` | Periodic maintenance, starting, and recovering from disk failures |
//! | `backup` | Saving the state in a file, and founding a new cluster on it |
//! | `handle` | [`Ledger`], through which all of it is used |

mod backup;
mod backup_offer;
mod command;
pub(crate) mod config;
mod copies;
pub(crate) mod disk_space;
mod distance;
mod echoes;
mod fit;
mod forks;
pub(crate) mod handle;
mod history;
mod incarnation;
mod inventory;
mod lifecycle;
mod machine;
mod peers;
mod raft;
mod raft_types;
mod ranks;
pub(crate) mod record;
mod rejoin;
mod replica;
mod roll_call;
mod roster;
mod serve;
#[cfg(test)]
pub(crate) mod simulated;
mod snapshot;
mod stalls;
mod status;
mod store;
mod store_error;
mod stored;
mod succession;
mod survey;
#[cfg(test)]
pub(crate) mod tests;
mod upkeep;
mod uploads;
mod writes;

pub use backup::{Restored, back_up, back_up_stopped, restore};
pub use command::{
    CHUNK_BYTES, Command, CommandEffect, CommandResult, FILE_BYTES_MAX, INLINE_BYTES_MAX, Refusal,
    WRITE_BYTES_MAX,
};
pub use config::{LedgerConfig, LedgerSettings};
pub use handle::Ledger;
pub use machine::view::{LedgerView, QueryError};
pub use record::{
    Admitted, Audit, AuditFinding, EarlyResult, Expected, OldBuild, PackedVerdict, Pending, Position,
    RaisedAlarm, Retention, RunningJobs, SavedVerdict, Sweep, SweepId, SweepSpec, SweepState, SweepTotals,
    UnfinishedAttempt,
};
pub(crate) use record::{Witnesses, is_repeatable};
pub use replica::LedgerError;
pub use status::{Leadership, LedgerPhase, LedgerStatus, StopReason};
pub use store::opening::is_opening_store;
pub use store_error::StoreError;
pub(crate) use uploads::Upload;
