//! The log lines that say what the crate's API does not. They are the same in every release.

use std::fmt::Debug;
use std::net::SocketAddr;

use seedbed::discovery::Query;
use seedbed_discv5::{LoggedRequest, RequestLog};
use tracing::field::Field;
use tracing::{Event, Metadata};

/// Reads lines like `request=Request: id: 1f2e: PING: enr_seq: 1 node=Node: 0x12..34, addr: 127.0.0.2:9000`.
pub const REQUEST_LOG: RequestLog = RequestLog { fields: &["message", "request", "node"], parse };

/// The other lines that the adapter listens to.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Line {
    /// A peer's entry could not be updated. The table has then dropped it, and no event says so.
    FailedUpdate,
    /// The crate is answering from its table.
    Answering,
    /// It has read the reply to a FINDNODE of its own.
    ReplyRead,
    /// A lookup takes that reply, whose records the table has been offered.
    ReplyTaken,
    /// The lookup has ended, so it takes none.
    LookupOver,
    /// A session has begun, whose record is about to replace the one in the table.
    SessionBegun,
}

impl Line {
    pub fn of(line: &Metadata<'_>) -> Option<Line> {
        let has = |names: &[&str]| line.fields().iter().map(|field| field.name()).eq(names.iter().copied());
        let lines: [(&[&str], Line); 7] = [
            (&["message", "node", "reason"], Line::FailedUpdate),
            (&["message", "to", "response"], Line::Answering),
            (&["message", "len", "total", "from"], Line::ReplyRead),
            (&["message", "peer_count", "query_id"], Line::ReplyTaken),
            (&["message", "query_id"], Line::LookupOver),
            (&["message", "node", "direction"], Line::SessionBegun),
            (&["message", "node", "direction", "socket"], Line::SessionBegun),
        ];
        lines.into_iter().find(|(names, _)| has(names)).map(|(_, line)| line)
    }
}

/// The address in a [`Line::ReplyRead`].
pub(crate) fn sender(line: &Event<'_>) -> Option<SocketAddr> {
    address(&value(line, "from"))
}

/// The first bytes of the id in a [`Line::SessionBegun`], which reads like `node=0x12ab..34cd`.
pub(crate) fn start_of_id(line: &Event<'_>) -> Option<Vec<u8>> {
    hex::decode(value(line, "node").strip_prefix("0x")?.split_once("..")?.0).ok()
}

fn value(line: &Event<'_>, name: &str) -> String {
    let mut text = String::new();
    line.record(&mut |field: &Field, value: &dyn Debug| {
        if field.name() == name {
            text = format!("{value:?}");
        }
    });
    text
}

fn address(contact: &str) -> Option<SocketAddr> {
    contact.split_once("addr: ")?.1.parse().ok()
}

fn parse(values: &[String]) -> Option<LoggedRequest> {
    let [_, request, node] = values else { return None };
    let (id, body) = request.strip_prefix("Request: id: ")?.split_once(": ")?;
    let query = match body.split_once(": ")?.0 {
        "PING" => Query::Ping,
        "TALK" => Query::Talk,
        _ => {
            let distances = body.split_once('[')?.1.strip_suffix(']')?.split_terminator(',');
            Query::FindNodes(distances.map(|distance| distance.trim().parse().ok()).collect::<Option<_>>()?)
        }
    };
    Some(LoggedRequest { to: address(node)?, query, id: hex::decode(id).ok()? })
}
