//! A follower's service to workers and clients that cannot reach the leader.
//!
//! The follower has checked the caller's certificate. It opens a connection of its own to the leader, says who is
//! calling, and then copies bytes both ways. The leader serves that connection as it would the caller's own. Saving is
//! create-if-absent, so the route that a message takes cannot affect a verdict.

use anyhow::bail;
use tokio::time::timeout;

use crate::ledger::{Ledger, LedgerPhase};
use crate::wire::{Caller, Connection, Endpoint, QUIET_AFTER, Service};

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

/// Serves a backup if this coordinator leads. A follower joins the caller to the leader, unless the caller hangs up
/// first because it has reached the leader by itself.
pub(super) async fn serve_backup(
    ledger: &Ledger,
    endpoint: &Endpoint,
    caller: Caller,
    mut connection: Connection,
) -> anyhow::Result<()> {
    let phase = ledger.phase().borrow().clone();
    let LedgerPhase::Following { leader } = phase else {
        return ledger.serve_backup(connection).await;
    };
    if let Ok(hung_up) = timeout(QUIET_AFTER, connection.recv::<()>()).await {
        return Ok(hung_up?);
    }
    let onward = endpoint.connect(leader, Service::Backup).await?;
    tracing::info!("forwarding the backup at {} to coordinator {leader}", caller.address);
    Err(connection.splice(onward).await.into())
}
