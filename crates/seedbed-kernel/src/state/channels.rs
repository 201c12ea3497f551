//! One end of a pipe, or of a pair of Unix sockets.

use std::collections::VecDeque;

use seedbed_machine::disk::InodeId;
use syscalls::Errno;

use super::object_id::ObjectId;
use crate::sockets::datagram::memory_for;
use crate::sockets::options::Options;

const PIPE_CAPACITY: usize = 65_536;

/// One end of a pipe, or a Unix socket.
#[derive(Default)]
pub(crate) struct Channel {
    /// A pipe has none.
    pub socket: Option<UnixSocket>,
    /// The capacity that a pipe has been given. Both ends have it.
    pub(crate) pipe_size: Option<usize>,
    pub(crate) peer: Peer,
    /// What the peer has written, one write after another.
    pub(crate) unread: VecDeque<Vec<u8>>,
    /// How much of the peer's capacity that takes up.
    pub(crate) unread_memory: usize,
    pub(crate) reading_shut: bool,
    pub(crate) writing_shut: bool,
    /// The error that the next read will report.
    pub error: Option<Errno>,
}

pub(crate) struct UnixSocket {
    pub options: Options,
    /// The name that it is bound to.
    pub path: Option<Vec<u8>>,
    /// The name of its peer, which it still knows once that has closed.
    pub peer_path: Option<Vec<u8>>,
    /// The file that binding made, unless the name is abstract.
    pub file: Option<InodeId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Peer {
    #[default]
    None,
    Open(ObjectId),
    /// It has left so many bytes unread.
    Closed(usize),
}

impl Channel {
    /// A Unix socket of this type that is not connected.
    pub fn unix(kind: i32) -> Result<Self, Errno> {
        if !matches!(kind, libc::SOCK_STREAM | libc::SOCK_DGRAM | libc::SOCK_SEQPACKET) {
            return Err(Errno::ESOCKTNOSUPPORT);
        }
        Ok(Self {
            socket: Some(UnixSocket {
                options: Options::new(libc::AF_UNIX, kind),
                path: None,
                peer_path: None,
                file: None,
            }),
            ..Self::default()
        })
    }

    pub fn is_connected(&self) -> bool {
        self.peer != Peer::None
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// The other end, while that is open.
    pub fn open_peer(&self) -> Option<ObjectId> {
        if let Peer::Open(peer) = self.peer { Some(peer) } else { None }
    }

    pub(crate) fn options(&self) -> Option<&Options> {
        self.socket.as_ref().map(|socket| &socket.options)
    }

    /// Whether each read takes one whole write.
    pub(crate) fn keeps_boundaries(&self) -> bool {
        self.options().is_some_and(|options| options.kind != libc::SOCK_STREAM)
    }

    /// Whether this end is told when the other shuts down or closes. A datagram socket is not.
    pub(crate) fn follows_peer(&self) -> bool {
        self.options().is_none_or(|options| options.kind != libc::SOCK_DGRAM)
    }

    /// Takes the pending error. A stream reports it only to a reader, once that has `read_everything`.
    pub(crate) fn take_error(&mut self, read_everything: bool) -> Option<Errno> {
        if read_everything || self.keeps_boundaries() { self.error.take() } else { None }
    }

    pub(crate) fn capacity(&self) -> usize {
        self.options().map_or(self.pipe_size.unwrap_or(PIPE_CAPACITY), |options| options.send_buffer)
    }

    pub(crate) fn memory_for(&self, length: usize) -> usize {
        if self.socket.is_some() { memory_for(length) } else { length }
    }

    /// How many bytes a read could take.
    pub(crate) fn readable_bytes(&self) -> usize {
        let writes = if self.follows_peer() { self.unread.len() } else { 1 };
        self.unread.iter().take(writes).map(Vec::len).sum()
    }

    /// Drops so many bytes from the start of a stream.
    pub(crate) fn skip(&mut self, mut rest: usize) {
        while rest > 0 {
            let mut write = self.pop();
            if write.len() > rest {
                let kept = write.split_off(rest);
                self.unread_memory += self.memory_for(kept.len());
                self.unread.push_front(kept);
            }
            rest -= write.len();
        }
    }

    pub(crate) fn pop(&mut self) -> Vec<u8> {
        let write = self.unread.pop_front().unwrap_or_default();
        self.unread_memory -= self.memory_for(write.len());
        write
    }
}
