//! A follower's service to workers and clients that cannot reach the leader.
//!
//! The follower has checked the caller's certificate. It opens a connection of its own to the leader, says who is
//! calling, and then copies bytes both ways. The leader serves that connection as it would the caller's own. Saving is
//! create-if-absent, so the route that a message takes cannot affect a verdict.

use anyhow::bail;

use crate::ledger::{Ledger, LedgerPhase};
use crate::wire::{Caller, Connection, Endpoint, Service};

/// Joins `connection` to the leader that this coordinator follows, until either end hangs up.
pub(super) async fn forward(
    ledger: &Ledger,
    endpoint: &Endpoint,
    caller: Caller,
    connection: Connection,
) -> anyhow::Result<()> {
    let LedgerPhase::Following { leader } = *ledger.phase().borrow() else {
        bail!("there is no leader to forward to")
    };
    let mut onward = endpoint.connect(leader, Service::Forwarded).await?;
    onward.send(&caller).await?;
    tracing::info!("forwarding the {} at {} to coordinator {leader}", caller.role, caller.address);
    Err(connection.splice(onward).await.into())
}
