//! What the leader is given with each event, and what it asks of its driver.

use std::sync::Arc;
use std::time::Instant;

use crate::ledger::{Command, LedgerView, QueryError, StoreError};
use crate::protocol::work::ToWorker;

/// Names one connection of a worker. The driver chooses it, and never uses it twice in a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SessionId(pub u64);

/// Matches a command with its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(pub(super) u64);

/// Something that the driver must do.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "there is a command for each verdict, and none is kept")]
pub(crate) enum LeaderEffect {
    /// Send this to a worker.
    Send(SessionId, ToWorker),
    /// Hang up on a worker.
    Close(SessionId),
    /// Write this to the ledger, and answer once a quorum has synced it.
    Commit(Ticket, Command),
}

/// Memory that the driver has set aside for some reports. The leader drops this when it has saved them all.
pub(crate) type Reservation = Arc<dyn Send + Sync>;

/// The circumstances of an event.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    /// This coordinator's copy. It must show every write of earlier terms, and every write that has been answered.
    pub ledger: &'a LedgerView<'a>,
    pub now: Instant,
}

/// The answer to a query, or `None` if the thing asked about does not exist, as when its sweep was deleted.
pub(super) fn found<T>(answer: Result<T, QueryError>) -> Result<Option<T>, StoreError> {
    match answer {
        Ok(answer) => Ok(Some(answer)),
        Err(QueryError::Refused(_)) => Ok(None),
        Err(QueryError::Store(error)) => Err(error),
    }
}

/// How many of a run's attempts an inconclusive trace gives reasons for.
pub(super) const REASONS_MAX: usize = 1000;
