//! Learns the ids of requests from an implementation's `tracing` events.

use std::fmt::Debug;
use std::net::SocketAddr;

use seedbed::discovery::Query;
use tracing::field::Field;
use tracing::{Event, Metadata};

/// Describes the `tracing` event in which an implementation gives a new request's id, before it sends anything for it.
#[derive(Clone, Copy, Debug)]
pub struct RequestLog {
    /// The names of the event's fields, in order. Events with other fields stay switched off.
    pub fields: &'static [&'static str],
    /// Reads the values of those fields, each formatted with `Debug`. It returns `None` for any other event.
    pub parse: fn(&[String]) -> Option<LoggedRequest>,
}

/// A request, as an implementation logged it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedRequest {
    /// Where it will be sent.
    pub to: SocketAddr,
    /// What it asks.
    pub query: Query,
    /// Its id on the wire.
    pub id: Vec<u8>,
}

impl RequestLog {
    pub(super) fn matches(&self, metadata: &Metadata<'_>) -> bool {
        metadata.fields().iter().map(|field| field.name()).eq(self.fields.iter().copied())
    }

    /// The request in an event that matches.
    pub(super) fn read(&self, event: &Event<'_>) -> Option<LoggedRequest> {
        let mut values = Vec::new();
        event.record(&mut |_: &Field, value: &dyn Debug| values.push(format!("{value:?}")));
        (self.parse)(&values)
    }
}
