//! Several calls under way on one connection, which the peer answers in order.
//!
//! With one at a time, a distant peer gets one message in each round trip, however fast the link is. A near peer still gets
//! one at a time, since the entries that wait meanwhile then share a sync.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::ledger::peers::{PeerCall, PeerError, PeerReply, PeerRequest, Peers, Stamped, within};
use crate::wire::{CoordinatorId, WireError};

/// One more call may be under way for each such part of the round trip.
const TRAVEL_PER_CALL: Duration = Duration::from_millis(15);

type Arrival = Result<Stamped<PeerReply>, PeerError>;

/// After an error it must be dropped.
pub struct Pipeline<'a> {
    peers: &'a Peers,
    to: CoordinatorId,
    /// It is held only while a call is under way.
    exchange: Option<PeerCall<'a>>,
    /// How long each call under way may take, once those before it have been answered.
    limits: VecDeque<Duration>,
    /// When that was so for the first.
    awaited_since: Instant,
}

impl<'a> Pipeline<'a> {
    pub fn new(peers: &'a Peers, to: CoordinatorId) -> Self {
        Self { peers, to, exchange: None, limits: VecDeque::new(), awaited_since: Instant::now() }
    }

    /// Whether another request should be sent before the next reply. Each costs a sync, so not while a disk is slow.
    pub fn has_room(&self) -> bool {
        self.limits.is_empty()
            || TRAVEL_PER_CALL * self.limits.len() as u32 <= self.peers.round_trip()
                && self.peers.slack().is_zero()
    }

    pub async fn send(&mut self, request: PeerRequest) -> Result<(), PeerError> {
        let exchange = match &mut self.exchange {
            Some(exchange) => exchange,
            idle => {
                let exchange = self.peers.open(self.to).await?;
                self.awaited_since = Instant::now();
                idle.insert(exchange)
            }
        };
        self.limits.push_back(exchange.limit_for(&request));
        let request = self.peers.stamp(request);
        match within(self.limits.iter().sum(), exchange.connection.send(&request)).await {
            Ok(()) => Ok(()),
            Err(error) => exchange.check(Err(error)).await.map(drop),
        }
    }

    /// Waits for the next reply, unless no call is under way. Dropping the future loses nothing.
    pub async fn arrival(&mut self) -> Option<Arrival> {
        let (exchange, &limit) = self.exchange.as_mut().zip(self.limits.front())?;
        let reply = timeout_at(self.awaited_since + limit, exchange.connection.recv()).await;
        Some(reply.unwrap_or(Err(WireError::Silent(limit))).map_err(PeerError::from))
    }

    /// Checks what has arrived, and ends its call.
    pub async fn take(&mut self, arrival: Arrival) -> Result<PeerReply, PeerError> {
        let reply = self.exchange.as_mut().expect("a call is under way").check(arrival).await?;
        self.limits.pop_front();
        self.awaited_since = Instant::now();
        if let Some(exchange) = self.exchange.take_if(|_| self.limits.is_empty()) {
            exchange.finish();
        }
        Ok(reply)
    }
}
