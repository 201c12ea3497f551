//! Finds links that carry heartbeats and lose every large packet, as when a path's MTU is wrong.
//!
//! Stalled entries show that only of what a leader sends, and only while it has something large to send. So a leader
//! also has each follower echo a large message.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_all;
use tokio::time::sleep;

use super::peers::{PeerCall, PeerError, PeerRequest, Peers};
use crate::wire::{CoordinatorId, WireError};

/// It fills a jumbo frame.
static MESSAGE: [u8; 10 << 10] = [0; _];
const INTERVAL: Duration = Duration::from_secs(2);
/// Fewer may be a follower's pause, or a spell of ordinary loss.
const LOSSES_IN_A_ROW: u32 = 3;

/// How many echoes in a row have got nowhere, of each peer that went on answering heartbeats.
#[derive(Default)]
pub struct Echoes(Mutex<BTreeMap<CoordinatorId, u32>>);

impl Echoes {
    /// The followers with which large messages cannot be exchanged.
    pub fn lost(&self) -> Vec<CoordinatorId> {
        let losses = self.0.lock().unwrap();
        losses.iter().filter(|&(_, &count)| count >= LOSSES_IN_A_ROW).map(|(&id, _)| id).collect()
    }

    /// Tries the link to each of the `peers`, of which there must be one, whenever it follows this coordinator.
    pub async fn call(&self, peers: &Peers) -> Infallible {
        select_all(peers.ids().map(|id| Box::pin(self.call_one(peers, id)))).await.0
    }

    async fn call_one(&self, peers: &Peers, id: CoordinatorId) -> Infallible {
        // A heartbeat must not wait for a new connection because an echo has taken the idle one.
        let mut kept = None;
        loop {
            let has_stalled = peers.is_following(id)
                && matches!(echo(peers, id, &mut kept).await, Err(PeerError::Wire(WireError::Silent(_))));
            if has_stalled && peers.is_following(id) {
                *self.0.lock().unwrap().entry(id).or_default() += 1;
            } else {
                self.0.lock().unwrap().remove(&id);
                sleep(INTERVAL).await;
            }
        }
    }
}

/// However slowly the message travels, it is waited for while it moves.
async fn echo<'a>(
    peers: &'a Peers,
    id: CoordinatorId,
    kept: &mut Option<PeerCall<'a>>,
) -> Result<(), PeerError> {
    let mut exchange = match kept.take() {
        Some(exchange) => exchange,
        None => peers.open_anew(id).await?,
    };
    exchange.ask(PeerRequest::Echo(Bytes::from_static(&MESSAGE))).await?;
    *kept = Some(exchange);
    Ok(())
}
