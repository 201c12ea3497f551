//! Finding that this coordinator's state lacks sweeps which a peer's has, and taking that peer's.
//!
//! Under 0.2.0 one log entry could be refused by some coordinators and accepted by others. No later release does that, but
//! nothing in the log mends it. So each process compares its sweeps with each peer's, once, before it answers a read.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;

use super::inventory::{Comparisons, Inventory};
use super::machine::view::LedgerView;
use super::peers::{PeerError, PeerReply, PeerRequest};
use super::record::Position;
use super::replica::Replica;
use super::snapshot;
use super::status::LedgerPhase;
use super::store::{StateStore, Store};
use super::store_error::StoreError;
use crate::wire::CoordinatorId;

const APPLY_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Completes with a peer's state that has all that this one has and more, for [`install`].
pub async fn until_one_is_fuller(replica: &Replica, store: &Arc<Store>) -> Arc<StateStore> {
    let Comparisons { done, tried } = &replica.comparisons;
    // Enough peers to ask are running then.
    let is_led = |it: &LedgerPhase| matches!(it, LedgerPhase::Leading { .. } | LedgerPhase::Following { .. });
    let _met = replica.phase.subscribe().wait_for(is_led).await.map(drop);
    loop {
        let due = Vec::from_iter(replica.peers.ids().filter(|id| !done.lock().unwrap().contains(id)));
        for (&id, lacks) in due.iter().zip(join_all(due.iter().map(|&id| lacks(replica, store, id))).await) {
            let fuller = match lacks {
                Ok(true) => fetch(replica, store, id).await,
                lacks => lacks.map(|_| None),
            };
            match fuller {
                Ok(Some(state)) => return state,
                Ok(None) => drop(done.lock().unwrap().insert(id)),
                Err(error) => tracing::debug!("cannot compare sweeps with coordinator {id}: {error}"),
            }
        }
        let _it_may_be_set = tried.set(());
        sleep(RETRY_INTERVAL).await;
    }
}

async fn lacks(replica: &Replica, store: &Arc<Store>, id: CoordinatorId) -> Result<bool, PeerError> {
    let PeerReply::Inventory(theirs) = replica.peers.call(id, PeerRequest::Inventory).await? else {
        return Err(PeerError::Unexpected);
    };
    until_applied(store, theirs.position).await?;
    Ok(!store.run(move |store| theirs.is_within(&store.state())).await?)
}

/// Gives the peer's state, unless that lacks something too.
async fn fetch(
    replica: &Replica,
    store: &Arc<Store>,
    id: CoordinatorId,
) -> Result<Option<Arc<StateStore>>, PeerError> {
    tracing::warn!("coordinator {id} has sweeps or verdicts that this one refused under 0.2.0; copying them");
    let own = store.run(|store| Inventory::of(&store.state())).await?;
    let mut exchange = replica.peers.open(id).await?;
    let PeerReply::Ready = exchange.ask(PeerRequest::State { from: own.position }).await? else {
        return Err(PeerError::Unexpected);
    };
    let connection = &mut exchange.connection;
    let receive = snapshot::receive(&mut connection.receiver, store, drop);
    let state = snapshot::to_the_end(&mut connection.sender, store, receive).await?;
    let judge = move |_: &Store| {
        let position = LedgerView::new(state.view().rows()).position()?;
        Ok(own.is_within(&state)?.then_some((state, position)))
    };
    let Some((state, position)) = store.run(judge).await? else {
        tracing::error!(
            "this coordinator and coordinator {id} each have verdicts that the other lacks, so answers depend on which leads; \
             stop one, save its data with `seedbed cluster backup --data`, and start it on an empty directory"
        );
        return Ok(None);
    };
    until_applied(store, position).await?;
    Ok(Some(state))
}

pub async fn until_applied(store: &Arc<Store>, position: Position) -> Result<(), StoreError> {
    while store.run(Store::applied).await?.map_or(0, |id| id.index) < position.index {
        sleep(APPLY_INTERVAL).await;
    }
    Ok(())
}

/// Puts `state` in place while Raft is stopped, unless the log cannot continue it. The comparison is then made again.
pub fn install(store: &Store, state: Arc<StateStore>) -> Result<(), StoreError> {
    if store.log.view()?.holds(state.view().meta()?.last_log_id)? { store.install(state) } else { Ok(()) }
}
