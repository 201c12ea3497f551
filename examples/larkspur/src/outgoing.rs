//! Builds the datagrams that the node sends, and reports each encryption.

use seedbed_node::Label;
use seedbed_node::discovery::{Digest, Event, kind};

use crate::cipher::{Cipher, Masking, Nonce, TAG_LEN};
use crate::id::Id;
use crate::node::Context;
use crate::scratch::{Purpose, Scratch};
use crate::session::{Keys, Peer};
use crate::wire::message::{Body, Message};
use crate::wire::packet::{self, Auth, ChallengeData, Header};

/// Makes datagrams for one peer under one handshake's keys. Setting up the ciphers costs as much as using them
/// once, so the parts of an answer share a writer.
pub struct Writer<'a> {
    keys: &'a mut Keys,
    cipher: Cipher,
    masking: Masking,
    datagram: Scratch,
}

impl<'a> Writer<'a> {
    #[inline(always)]
    pub fn new(to: &Id, keys: &'a mut Keys) -> Self {
        let datagram = Scratch::take(Purpose::Datagram);
        Writer { cipher: Cipher::new(&keys.write), masking: Masking::new(to), keys, datagram }
    }

    /// The datagram that carries `message`, under the keys' next nonce.
    #[inline]
    pub fn seal(&mut self, cx: &mut Context, auth: Auth, message: &Message) -> &[u8] {
        self.seal_with(cx, auth, |out| message.encode(out))
    }

    /// [`seal`](Self::seal), for the message that `encode` appends.
    #[inline]
    pub fn seal_with(&mut self, cx: &mut Context, auth: Auth, encode: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        let (nonce, datagram) = (self.keys.next_nonce(), &mut *self.datagram);
        Header { iv: cx.random(), nonce, auth }.write(datagram);
        packet::seal_with(datagram, &self.cipher, &nonce, encode);
        let tag = std::array::from_fn(|index| datagram[datagram.len() - TAG_LEN + index]);
        cx.emit(&Event::Encrypted { key: Digest::of(&self.keys.write), nonce, tag });
        packet::mask(datagram, &self.masking);
        datagram
    }

    /// The nonce of the latest datagram.
    pub fn last_nonce(&self) -> Nonce {
        self.keys.nonce
    }
}

/// Sends random bytes in place of a message, to draw a challenge. Returns the nonce that it will echo.
pub fn send_opener(cx: &mut Context, source: Id, to: &Peer, request: u32) -> Nonce {
    let nonce = cx.random();
    let mut datagram = Scratch::take(Purpose::Datagram);
    Header { iv: cx.random(), nonce, auth: Auth::Message { source } }.write(&mut datagram);
    datagram.extend_from_slice(&cx.random::<20>());
    packet::mask(&mut datagram, &Masking::new(&to.id));
    cx.send(to.addr, &datagram, Label::new(kind::Opener).request(request));
    nonce
}

/// Sends a challenge. The same data always makes the same datagram.
pub fn send_challenge(cx: &mut Context, to: &Peer, mut data: ChallengeData) {
    packet::mask(&mut data, &Masking::new(&to.id));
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
