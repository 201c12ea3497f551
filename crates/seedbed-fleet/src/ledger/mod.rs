//! The ledger: sweeps, verdicts, traces and builds, replicated over the coordinators.
//!
//! A run gets one verdict, and a verdict is *saved* once a quorum has synced it together with its trace. No
//! reader sees it sooner, and every reader sees it afterwards. That holds whatever crashes, pauses or is cut
//! off, and whichever disks are emptied or rolled back, as long as one coordinator's disk still holds it.
//!
//! | Module | Job |
//! | --- | --- |
//! | `machine` | What each [`Command`] does, and what a [`View`] shows. No I/O |
//! | `store` | The log and the state on disk, with checksums |
//! | `stored` | The bytes of rows and commands, in every data format |
//! | `rejoin` | Catching up before voting, so that an empty or old disk is harmless |
//! | `raft` | openraft's storage and network |
//! | `peers`, `serve`, `snapshot` | Calls between coordinators |
//! | `replica`, `upkeep` | Starting, recovering from disk failures, purging and tidying |
//! | `stalls` | Warnings about a slow disk, processor or quorum |
//! | `handle` | [`Ledger`], through which all of it is used |

mod command;
mod handle;
mod machine;
mod peers;
mod raft;
mod record;
mod rejoin;
mod replica;
mod serve;
mod snapshot;
mod stalls;
mod status;
mod store;
mod stored;
#[cfg(test)]
mod tests;
mod upkeep;

pub use command::{
    Answer, Applied, CHUNK_BYTES, Command, FILE_BYTES_MAX, INLINE_BYTES_MAX, Refusal, WRITE_BYTES_MAX,
};
pub use handle::{Ledger, LedgerConfig, LedgerError, LedgerSettings};
pub use machine::rows::StoreError;
pub use machine::{ReadError, View};
pub(crate) use record::is_repeatable;
pub use record::{
    Audit, Finding, PackedVerdict, Pending, Position, RaisedAlarm, SavedVerdict, Sweep, SweepId, SweepSpec,
    SweepState, Totals, Unfinished,
};
pub use status::{Leadership, Phase, Status, Stopped};
