//! The state of one simulated UDP socket.

use std::collections::VecDeque;

use super::address::Address;

/// Like a kernel's, a socket that nobody reads drops what does not fit.
const UNREAD_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Socket {
    pub(super) is_v6: bool,
    pub(super) only_v6: bool,
    pub(super) blocks: bool,
    pub(super) local: Option<Address>,
    pub(super) peer: Option<Address>,
    unread: VecDeque<(Address, Vec<u8>)>,
    /// The newest datagram, still in the simulator's buffer. Most are read before it must be copied.
    lent: Option<(Address, *const [u8])>,
}

impl Socket {
    pub(super) fn new(is_v6: bool, blocks: bool) -> Self {
        Self { is_v6, blocks, ..Self::default() }
    }

    /// Whether the socket would take this datagram, if none of the datagram's own family does.
    #[inline]
    pub(super) fn accepts(&self, from: Address, to: Address) -> bool {
        self.local.is_some_and(|local| local.port == to.port)
            && (to.is_v6 || !self.only_v6)
            && self.peer.is_none_or(|peer| peer == from.in_family(self.is_v6))
    }

    /// Queues a datagram without copying it.
    ///
    /// # Safety
    /// [`keep_unread`](Self::keep_unread) must be called before `payload` goes away.
    #[inline]
    pub(super) unsafe fn lend(&mut self, from: Address, payload: &[u8]) {
        self.lent = Some((from.in_family(self.is_v6), payload));
    }

    /// Copies the lent datagram, if it is still unread.
    #[inline]
    pub(super) fn keep_unread(&mut self) {
        if self.lent.is_some() {
            self.copy_lent();
        }
    }

    #[cold]
    fn copy_lent(&mut self) {
        if let Some((from, payload)) = self.lent.take().filter(|_| self.unread.len() < UNREAD_MAX) {
            // SAFETY: the promise made to `lend`.
            self.unread.push_back((from, unsafe { &*payload }.to_vec()));
        }
    }

    /// The oldest unread datagram and its sender.
    #[inline]
    pub(super) fn peek(&self) -> Option<(Address, &[u8])> {
        let kept = self.unread.front().map(|(from, payload)| (*from, payload.as_slice()));
        // SAFETY: the promise made to `lend`.
        kept.or_else(|| self.lent.map(|(from, payload)| (from, unsafe { &*payload })))
    }

    /// Discards what [`peek`](Self::peek) shows.
    #[inline]
    pub(super) fn advance(&mut self) {
        if self.unread.pop_front().is_none() {
            self.lent = None;
        }
    }
}
