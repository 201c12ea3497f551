//! The log lines that say what the crate's API does not. They are the same in every release.

use seedbed::discovery::Query;
use seedbed_discv5::{LoggedRequest, RequestLog};

/// Reads lines like `request=Request: id: 1f2e: PING: enr_seq: 1 node=Node: 0x12..34, addr: 127.0.0.2:9000`.
pub const REQUEST_LOG: RequestLog = RequestLog { fields: &["message", "request", "node"], parse };

/// Whether a line says that a peer's entry could not be updated. The table has then dropped it, and no event says so.
pub(crate) fn is_failed_update(line: &tracing::Metadata<'_>) -> bool {
    has_fields(line, ["message", "node", "reason"])
}

/// Whether a line says that, or that the crate has taken in a lookup's reply, or is answering from its table.
///
/// The crate announces a record that it has heard of before it stores that. So another thread may look too early.
pub(crate) fn may_follow_update(line: &tracing::Metadata<'_>) -> bool {
    is_failed_update(line)
        || has_fields(line, ["message", "peer_count", "query_id"])
        || has_fields(line, ["message", "to", "response"])
}

fn has_fields(line: &tracing::Metadata<'_>, names: [&str; 3]) -> bool {
    line.fields().iter().map(|field| field.name()).eq(names)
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
    Some(LoggedRequest { to: node.split_once("addr: ")?.1.parse().ok()?, query, id: hex::decode(id).ok()? })
}
