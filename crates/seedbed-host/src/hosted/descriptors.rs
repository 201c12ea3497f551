//! A tokio node's descriptors: one poller, its wakers, and UDP sockets.
//!
//! Readiness is edge-triggered, as mio asks for. A socket is always writable.

use std::ffi::c_int;
use std::mem::MaybeUninit;

use libc::{EPOLLIN, EPOLLOUT};

use super::address::Address;
use super::socket::Socket;
use crate::seal::system::Answer;

/// No real descriptor is this high, so a call that slips past the seal touches no real file.
pub(super) const FIRST: c_int = 1 << 24;
const FIRST_EPHEMERAL_PORT: u16 = 49152;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Target {
    /// The poller, or a pipe of tokio's signal driver, on which nothing ever happens.
    Inert,
    Waker,
    /// An index into [`Descriptors::sockets`].
    Socket(usize),
}

#[derive(Clone, Copy)]
pub(super) struct Descriptor {
    pub(super) target: Target,
    /// What the poller calls it, if it is registered.
    token: Option<u64>,
    /// Edges that the poller has not reported yet.
    ready: c_int,
}

#[derive(Default)]
pub(super) struct Descriptors {
    open: Vec<Option<Descriptor>>,
    sockets: Vec<Option<Socket>>,
    /// While this is false, the poller has nothing to report.
    may_have_edges: bool,
}

/// Stores `value` in the first vacant place, and returns its index.
fn occupy<T>(places: &mut Vec<Option<T>>, value: T) -> usize {
    let index = places.iter().position(Option::is_none).unwrap_or(places.len());
    places.resize_with(places.len().max(index + 1), || None);
    places[index] = Some(value);
    index
}

impl Descriptors {
    pub(super) fn open(&mut self, target: Target) -> usize {
        FIRST as usize + occupy(&mut self.open, Descriptor { target, token: None, ready: 0 })
    }

    pub(super) fn open_socket(&mut self, socket: Socket) -> usize {
        let index = occupy(&mut self.sockets, socket);
        self.open(Target::Socket(index))
    }

    #[inline]
    pub(super) fn get(&mut self, number: usize) -> Result<&mut Descriptor, c_int> {
        let index = (number as c_int).wrapping_sub(FIRST) as usize;
        self.open.get_mut(index).and_then(Option::as_mut).ok_or(libc::EBADF)
    }

    #[inline]
    pub(super) fn socket(&mut self, number: usize) -> Result<&mut Socket, c_int> {
        match self.get(number)?.target {
            Target::Socket(index) => self.sockets[index].as_mut().ok_or(libc::EBADF),
            _ => Err(libc::ENOTSOCK),
        }
    }

    pub(super) fn close(&mut self, number: usize) -> Answer {
        let target = self.get(number)?.target;
        self.open[(number as c_int - FIRST) as usize] = None;
        if let Target::Socket(index) = target
            && self.open.iter().flatten().all(|other| other.target != target)
        {
            self.sockets[index] = None;
        }
        Ok(0)
    }

    /// Binds to a port. A node has one IP address, so the one asked for does not matter.
    pub(super) fn bind(&mut self, number: usize, mut local: Address) -> Result<Address, c_int> {
        let is_free = |port| {
            let mut bound = self.sockets.iter().flatten().filter_map(|socket| socket.local);
            bound.all(|other| other.port != port || other.is_v6 != local.is_v6)
        };
        let choices = if local.port == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { local.port..=local.port };
        local.port = choices.into_iter().find(|&port| is_free(port)).ok_or(libc::EADDRINUSE)?;
        self.socket(number)?.local = Some(local);
        Ok(local)
    }

    #[inline]
    pub(super) fn bind_if_unbound(&mut self, number: usize) -> Result<Address, c_int> {
        let socket = self.socket(number)?;
        let (local, unspecified) = (socket.local, Address::unspecified(socket.is_v6));
        local.map_or_else(|| self.bind(number, unspecified), Ok)
    }

    /// Offers a datagram to the sockets, and says whether one took it.
    ///
    /// # Safety
    /// [`keep_unread`](Self::keep_unread) must be called before `payload` goes away.
    #[inline]
    pub(super) unsafe fn deliver(&mut self, from: Address, to: Address, payload: &[u8]) -> bool {
        let mut taker = None;
        for (index, socket) in self.sockets.iter_mut().enumerate() {
            let Some(socket) = socket.as_mut().filter(|socket| socket.accepts(from, to)) else { continue };
            if taker.is_none() || socket.is_v6 == to.is_v6 {
                taker = Some((index, socket));
            }
        }
        let Some((index, socket)) = taker else { return false };
        // SAFETY: the caller's promise.
        unsafe { socket.lend(from, payload) };
        for descriptor in self.open.iter_mut().flatten().filter(|each| each.target == Target::Socket(index)) {
            descriptor.ready |= EPOLLIN | EPOLLOUT;
        }
        self.may_have_edges = true;
        true
    }

    /// Gives a descriptor edges for the poller to report.
    pub(super) fn signal(&mut self, number: usize, edges: c_int) -> Result<(), c_int> {
        self.get(number)?.ready |= edges;
        self.may_have_edges = true;
        Ok(())
    }

    /// Copies the datagram just delivered, if the node has not read it.
    #[inline]
    pub(super) fn keep_unread(&mut self) {
        self.sockets.iter_mut().flatten().for_each(Socket::keep_unread);
    }

    pub(super) fn register(&mut self, number: usize, token: Option<u64>) -> Answer {
        let ready = self.socket(number).map_or(0, |socket| EPOLLOUT | socket.peek().map_or(0, |_| EPOLLIN));
        self.get(number)?.token = token;
        self.signal(number, ready).map(|()| 0)
    }

    #[inline]
    pub(super) fn take_edges(&mut self, events: &mut [MaybeUninit<libc::epoll_event>]) -> usize {
        if !self.may_have_edges {
            return 0;
        }
        let edges = self.open.iter_mut().flatten().filter(|each| each.ready != 0).filter_map(|descriptor| {
            let token = descriptor.token?;
            Some(libc::epoll_event { events: std::mem::take(&mut descriptor.ready) as u32, u64: token })
        });
        let count = events.iter_mut().zip(edges).map(|(place, edge)| _ = place.write(edge)).count();
        self.may_have_edges = count == events.len();
        count
    }
}
