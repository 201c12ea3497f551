//! Builds the datagrams that the node sends, and reports each encryption.

use seedbed_node::Label;
use seedbed_node::discovery::{Digest, Event, kind};

use crate::cipher::{Nonce, TAG_LEN};
use crate::id::Id;
use crate::node::Context;
use crate::session::{Keys, Peer};
use crate::wire::message::{Body, Message};
use crate::wire::packet::{self, Auth, ChallengeData, DATAGRAM_MAX, Header};

/// A datagram for `to` that carries `message` under `keys`, and its nonce.
pub fn seal(cx: &mut Context, to: &Id, keys: &mut Keys, auth: Auth, message: &Message) -> (Vec<u8>, Nonce) {
    let nonce = keys.next_nonce();
    let mut datagram = Vec::with_capacity(DATAGRAM_MAX);
    Header { iv: cx.random(), nonce, auth }.write(&mut datagram);
    packet::seal(&mut datagram, &keys.write, &nonce, message);
    let tag = std::array::from_fn(|index| datagram[datagram.len() - TAG_LEN + index]);
    cx.emit(&Event::Encrypted { key: Digest::of(&keys.write), nonce, tag });
    packet::mask(&mut datagram, to);
    (datagram, nonce)
}

/// Sends random bytes in place of a message, to draw a challenge. Returns the nonce that it will echo.
pub fn send_opener(cx: &mut Context, source: Id, to: &Peer, request: u32) -> Nonce {
    let nonce = cx.random();
    let mut datagram = Vec::with_capacity(DATAGRAM_MAX);
    Header { iv: cx.random(), nonce, auth: Auth::Message { source } }.write(&mut datagram);
    datagram.extend_from_slice(&cx.random::<20>());
    packet::mask(&mut datagram, &to.id);
    cx.send(to.addr, &datagram, Label::new(kind::Opener).request(request));
    nonce
}

/// Sends a challenge. The same data always makes the same datagram.
pub fn send_challenge(cx: &mut Context, to: &Peer, mut data: ChallengeData) {
    packet::mask(&mut data, &to.id);
    cx.send(to.addr, &data, kind::Challenge);
}

/// The label of a datagram that carries `body`.
pub fn label(body: &Body) -> Label {
    Label::new(match body {
        Body::Ping { .. } => kind::Ping,
        Body::Pong { .. } => kind::Pong,
        Body::FindNode(_) => kind::FindNodes,
        Body::Nodes { .. } => kind::Nodes,
        Body::TalkRequest { .. } => kind::TalkRequest,
        Body::TalkResponse(_) => kind::TalkReply,
    })
}
