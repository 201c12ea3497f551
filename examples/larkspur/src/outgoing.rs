//! Builds the datagrams that the node sends, and reports each encryption.

use seedbed_discv5::cipher::Nonce;
use seedbed_discv5::id::Id;
use seedbed_discv5::message::{Body, Message};
use seedbed_discv5::packet::{Auth, Header, Packet};
use seedbed_node::Label;
use seedbed_node::discovery::{Digest, Event, RequestId, kind};

use crate::node::Context;
use crate::session::{Keys, Peer};

/// The packet that carries `message` under the next nonce of `keys`.
pub fn encrypt(cx: &mut Context, keys: &mut Keys, auth: Auth, message: &Message) -> Packet {
    let nonce = keys.next_nonce();
    let packet = Packet::encrypt(Header { iv: cx.random(), nonce, auth }, &keys.write, message);
    let [a, b, c, d, ..] = packet.tag().expect("an encrypted message ends in its tag");
    cx.emit(&Event::Encrypted { key: Digest::of(&keys.write), nonce, tag: [a, b, c, d] });
    packet
}

/// Sends a packet. The same packet always makes the same datagram.
pub fn send(cx: &mut Context, to: &Peer, packet: &Packet, label: impl Into<Label>) {
    cx.send(to.addr, &packet.encode(&to.id), label);
}

/// Sends an opener: random bytes in place of a message, which the peer cannot decrypt and so must challenge.
/// Returns the nonce that the challenge will echo.
pub fn send_opener(cx: &mut Context, source: Id, to: &Peer, request: RequestId) -> Nonce {
    let nonce = cx.random();
    let header = Header { iv: cx.random(), nonce, auth: Auth::Message { source } };
    let packet = Packet::new(header, cx.random::<20>().to_vec());
    send(cx, to, &packet, Label::new(kind::Opener).request(request.0));
    nonce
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
