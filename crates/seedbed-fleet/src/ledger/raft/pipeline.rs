//! Several calls under way on one connection, which the peer answers in order.
//!
//! With one at a time, a distant peer gets one message in each round trip, however fast the link is. A near peer still gets
//! one at a time, since the entries that wait meanwhile then share a sync.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ledger::peers::{PeerCall, PeerError, PeerReply, PeerRequest, Peers, Stamped};
use crate::wire::CoordinatorId;

/// One more call may be under way for each such part of the round trip.
const TRAVEL_PER_CALL: Duration = Duration::from_millis(15);

type Arrival = Result<Stamped<PeerReply>, PeerError>;

/// After an error it must be dropped.
pub struct Pipeline<'a> {
    peers: &'a Peers,
    to: CoordinatorId,
    /// It is held only while a call is under way.
    exchange: Option<PeerCall<'a>>,
    /// How long the peer may be silent in each call under way, once those before it have been answered.
    limits: VecDeque<Duration>,
}

impl<'a> Pipeline<'a> {
    pub fn new(peers: &'a Peers, to: CoordinatorId) -> Self {
        Self { peers, to, exchange: None, limits: VecDeque::new() }
    }

    /// Whether another request should be sent before the next reply. Each costs a sync, so not while a disk is slow.
    pub fn has_room(&self) -> bool {
        self.limits.is_empty()
            || TRAVEL_PER_CALL * self.limits.len() as u32 <= self.peers.round_trip()
                && self.peers.slack().is_zero()
    }

    pub async fn send(&mut self, request: PeerRequest) -> Result<(), PeerError> {
        self.try_send(request).await.inspect_err(|error| self.peers.note_failed_append(self.to, error))
    }

    async fn try_send(&mut self, request: PeerRequest) -> Result<(), PeerError> {
        let exchange = match &mut self.exchange {
            Some(exchange) => exchange,
            idle => idle.insert(self.peers.open(self.to).await?),
        };
        self.limits.push_back(exchange.limit_for(&request));
        let request = self.peers.stamp(request);
        match exchange.connection.send_unless_stalled(&request, self.limits.iter().sum()).await {
            Ok(()) => Ok(()),
            Err(error) => exchange.check(Err(error.into())).await.map(drop),
        }
    }

    /// Waits for the next reply, unless no call is under way. Dropping the future loses nothing.
    pub async fn arrival(&mut self) -> Option<Arrival> {
        let (exchange, &limit) = self.exchange.as_mut().zip(self.limits.front())?;
        Some(exchange.connection.receiver.recv_unless_silent(limit).await.map_err(PeerError::from))
    }

    /// Checks what has arrived, and ends its call.
    pub async fn take(&mut self, arrival: Arrival) -> Result<PeerReply, PeerError> {
        let reply = self.exchange.as_mut().expect("a call is under way").check(arrival).await;
        let reply = reply.inspect_err(|error| self.peers.note_failed_append(self.to, error))?;
        self.limits.pop_front();
        if let Some(exchange) = self.exchange.take_if(|_| self.limits.is_empty()) {
            exchange.finish();
        }
        Ok(reply)
    }
}
