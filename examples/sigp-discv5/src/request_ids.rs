//! The id that the crate gives a request on the wire, by which the kit pairs it with its answer.
//!
//! The API does not tell. The crate does log it, just before it sends anything, so this listens to its `tracing`
//! events. If a release words that event otherwise, requests end without having started, and `request-ends-once` fails.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use seedbed::discovery::{Digest, Query};
use tracing::field::Field;
use tracing::subscriber::Interest;
use tracing::{Dispatch, Event, Metadata, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

struct Expected {
    /// How the crate prints the peer's address, and the start of the request.
    node: String,
    body: String,
    report: Box<dyn FnOnce(Digest) + Send>,
}

/// The requests that have been given to the crate, and have no id yet.
#[derive(Clone, Default)]
pub struct RequestIds(Arc<Mutex<Vec<Expected>>>);

impl RequestIds {
    /// Starts listening, for the rest of this boot. Events still reach the subscriber that prints them.
    pub fn listen() -> RequestIds {
        let (ids, printer) = (RequestIds::default(), tracing::dispatcher::get_default(Dispatch::clone));
        let subscriber = tracing_subscriber::registry().with(Listener { ids: ids.clone(), printer });
        std::mem::forget(tracing::subscriber::set_default(subscriber));
        ids
    }

    /// A query with the same meaning that no lookup makes, since one may ask the same peer at the same instant.
    /// Its last distance is given twice.
    pub fn distinctive(mut query: Query) -> Query {
        if let Query::FindNodes(distances) = &mut query {
            distances.extend(distances.last().copied());
        }
        query
    }

    /// Calls `report` with a digest of the id of the next such request.
    pub fn expect(&self, to: SocketAddr, query: &Query, report: impl FnOnce(Digest) + Send + 'static) {
        let body = match query {
            Query::Ping => "PING".into(),
            Query::FindNodes(distances) => format!("FINDNODE Request: distance: {distances:?}"),
            Query::Talk => "TALK".into(),
        };
        let expected = Expected { node: format!("addr: {to}"), body, report: Box::new(report) };
        self.0.lock().expect("a panic ends the run").push(expected);
    }

    fn hear(&self, event: &Event<'_>) -> Option<()> {
        let mut expected = self.0.lock().expect("a panic ends the run");
        if expected.is_empty() || !announces_request(event.metadata()) {
            return None;
        }
        let mut texts = Vec::new();
        event.record(&mut |_: &Field, value: &dyn Debug| texts.push(format!("{value:?}")));
        let [_, request, node] = &texts[..] else { return None };
        let (id, body) = request.strip_prefix("Request: id: ")?.split_once(": ")?;
        let place =
            expected.iter().position(|one| node.ends_with(&one.node) && body.starts_with(&one.body))?;
        (expected.remove(place).report)(Digest::of(&hex::decode(id).ok()?));
        Some(())
    }
}

/// Whether this may be the event that names a request's id. The crate's other log lines stay switched off.
fn announces_request(metadata: &Metadata<'_>) -> bool {
    metadata.fields().iter().map(|field| field.name()).eq(["message", "request", "node"])
}

struct Listener {
    ids: RequestIds,
    printer: Dispatch,
}

impl<S: Subscriber> Layer<S> for Listener {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        if announces_request(metadata) {
            Interest::always()
        } else {
            self.printer.register_callsite(metadata)
        }
    }

    fn enabled(&self, metadata: &Metadata<'_>, _: Context<'_, S>) -> bool {
        announces_request(metadata) || self.printer.enabled(metadata)
    }

    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if self.printer.enabled(event.metadata()) {
            self.printer.event(event);
        }
        self.ids.hear(event);
    }
}
