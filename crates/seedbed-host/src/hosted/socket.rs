//! The state of one simulated UDP socket.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// Like a kernel's, a socket that nobody reads drops what does not fit.
const UNREAD_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Socket {
    pub(super) is_v6: bool,
    pub(super) only_v6: bool,
    pub(super) blocks: bool,
    pub(super) local: Option<SocketAddr>,
    pub(super) peer: Option<SocketAddr>,
    unread: VecDeque<(SocketAddr, Vec<u8>)>,
    /// The newest datagram, still in the simulator's buffer. Most are read before it must be copied.
    lent: Option<(SocketAddr, *const [u8])>,
}

impl Socket {
    pub(super) fn new(is_v6: bool, blocks: bool) -> Self {
        Self { is_v6, blocks, ..Self::default() }
    }

    /// The address of a socket that was never bound.
    pub(super) fn unspecified(&self) -> SocketAddr {
        SocketAddr::new(
            if self.is_v6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() },
            0,
        )
    }

    /// `address` in this socket's family.
    #[inline]
    pub(super) fn express(&self, address: SocketAddr) -> SocketAddr {
        let ip = match address.ip() {
            IpAddr::V4(ip) if self.is_v6 => ip.to_ipv6_mapped().into(),
            ip if self.is_v6 => ip,
            ip => ip.to_canonical(),
        };
        SocketAddr::new(ip, address.port())
    }

    /// Whether the socket would take this datagram, if none of the datagram's own family does.
    #[inline]
    pub(super) fn accepts(&self, from: SocketAddr, to: SocketAddr) -> bool {
        self.local.is_some_and(|local| local.port() == to.port())
            && !(self.only_v6 && to.is_ipv4())
            && self.peer.is_none_or(|peer| peer == self.express(from))
    }

    /// Queues a datagram without copying it.
    ///
    /// # Safety
    /// [`keep_unread`](Self::keep_unread) must be called before `payload` goes away.
    #[inline]
    pub(super) unsafe fn lend(&mut self, from: SocketAddr, payload: &[u8]) {
        self.lent = Some((self.express(from), payload));
    }

    /// Copies the lent datagram, if it is still unread.
    #[inline]
    pub(super) fn keep_unread(&mut self) {
        if let Some((from, payload)) = self.lent.take().filter(|_| self.unread.len() < UNREAD_MAX) {
            // SAFETY: the promise made to `lend`.
            self.unread.push_back((from, unsafe { &*payload }.to_vec()));
        }
    }

    /// The oldest unread datagram and its sender.
    #[inline]
    pub(super) fn peek(&self) -> Option<(SocketAddr, &[u8])> {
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
