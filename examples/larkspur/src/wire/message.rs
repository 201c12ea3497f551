//! The six messages that travel encrypted inside packets. Topic messages are not supported.

use std::iter::once;
use std::net::{IpAddr, SocketAddr};

use alloy_rlp::Encodable;

use super::rlp::{Items, write_list, write_nested, write_number};
use super::{Malformed, packet, require};

/// The most bytes of records that fit in one NODES message, after its type, id, total and list headers.
pub const PART_RECORD_BYTES_MAX: usize = packet::MESSAGE_MAX - (1 + 3 + 9 + 1 + 3);

/// A request or a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// Chosen by the requester and echoed exactly: up to 8 bytes.
    pub request_id: &'a [u8],
    /// The type and its fields.
    pub body: Body<'a>,
}

/// A message's type and fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    /// Are you there?
    Ping {
        /// The sender's sequence number.
        seq: u64,
    },
    /// Answers a PING.
    Pong {
        /// The sender's sequence number.
        seq: u64,
        /// Where the PING came from.
        observed: SocketAddr,
    },
    /// Asks for the records at these distances from the recipient.
    FindNode(Distances<'a>),
    /// One part of the answer to a FINDNODE.
    Nodes {
        /// How many parts the answer has.
        total: u64,
        /// This part's records.
        records: Records<'a>,
    },
    /// An application's request.
    TalkRequest {
        /// Names the application.
        protocol: &'a [u8],
        /// Its request.
        request: &'a [u8],
    },
    /// Answers a TALKREQ.
    TalkResponse(&'a [u8]),
}

/// RLP-encoded distances, end to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Distances<'a>(pub &'a [u8]);

/// RLP-encoded records, end to end and not yet verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Records<'a>(pub &'a [u8]);

impl<'a> Distances<'a> {
    /// Encodes `distances` into `scratch`.
    pub fn encode(distances: &[u16], scratch: &'a mut Vec<u8>) -> Self {
        scratch.clear();
        distances.iter().for_each(|&distance| write_number(scratch, distance.into()));
        Distances(scratch)
    }

    /// The distances, up to the first item that is not a number.
    pub fn iter(self) -> impl Iterator<Item = u64> + Clone + 'a {
        let mut items = Items(self.0);
        std::iter::from_fn(move || items.value().ok())
    }
}

impl<'a> Records<'a> {
    /// Each record's bytes, up to the first item that is not RLP.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        let mut items = Items(self.0);
        std::iter::from_fn(move || if items.is_empty() { None } else { items.raw().ok() })
    }
}

impl<'a> Message<'a> {
    /// Decodes a decrypted message. Fields after the known ones are ignored, for later versions' sake.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (kind, list) = bytes.split_first().ok_or(Malformed("an empty message"))?;
        let mut items = Items::of(list)?;
        let request_id = items.string()?;
        require(request_id.len() <= 8, "a request id over 8 bytes")?;
        let body = match kind {
            1 => Body::Ping { seq: items.value()? },
            2 => Body::Pong {
                seq: items.value()?,
                observed: SocketAddr::new(items.value::<IpAddr>()?, items.value()?),
            },
            3 => Body::FindNode(Distances(items.list()?.0)),
            4 => Body::Nodes { total: items.value()?, records: Records(items.list()?.0) },
            5 => Body::TalkRequest { protocol: items.string()?, request: items.string()? },
            6 => Body::TalkResponse(items.string()?),
            _ => return Err(Malformed("an unknown message type")),
        };
        Ok(Message { request_id, body })
    }

    /// Appends this message to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut write = |kind: u8, fields: &[&dyn Encodable]| {
            out.push(kind);
            write_list(out, fields);
        };
        let id = &self.request_id;
        match &self.body {
            Body::Ping { seq } => write(1, &[id, seq]),
            Body::Pong { seq, observed } => write(2, &[id, seq, &observed.ip(), &observed.port()]),
            Body::FindNode(distances) => {
                out.push(3);
                write_nested(out, id, None, once(distances.0));
            }
            Body::Nodes { total, records } => encode_nodes(out, id, *total, once(records.0)),
            Body::TalkRequest { protocol, request } => write(5, &[id, protocol, request]),
            Body::TalkResponse(response) => write(6, &[id, response]),
        }
    }
}

/// Appends a NODES message, taking each of its records from where it lies.
#[inline]
pub(crate) fn encode_nodes<'a>(
    out: &mut Vec<u8>,
    request_id: &[u8],
    total: u64,
    records: impl Iterator<Item = &'a [u8]> + Clone,
) {
    out.push(4);
    write_nested(out, request_id, Some(total), records);
}
