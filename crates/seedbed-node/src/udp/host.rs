//! The real world as a [`Driver`](crate::Driver), and the loop that feeds a node from it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant, UNIX_EPOCH};

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token, Waker};

use super::disk::FileDisk;
use super::file_systems::FileSystems;
use super::{Options, Order, Published};
use crate::{
    Clock, Context, Disk, Entropy, Label, Node, Observer, TimerId, Transport, ValueType, VirtualTime,
};

pub struct Host {
    pub address: SocketAddr,
    pub published: Published,
    socket: UdpSocket,
    is_ipv4: bool,
    poll: Poll,
    booted: (Instant, VirtualTime),
    turn_began: VirtualTime,
    /// The deadline and token of each timer, by id.
    timers: BTreeMap<u64, (VirtualTime, u64)>,
    deadlines: BTreeSet<(VirtualTime, u64)>,
    timers_set: u64,
    disk: FileDisk,
    /// The first write that has failed. It stops the node, and nothing that the node did after it is seen.
    disk_error: Option<io::Error>,
    syncs: Vec<u64>,
    /// Where the node's own files may be, if a sync covers those.
    file_systems: Option<FileSystems>,
    events: Vec<Vec<u8>>,
}

impl Host {
    /// The host, and a way to interrupt its wait.
    pub fn open(options: &Options) -> io::Result<(Host, Waker)> {
        if options.public.unwrap_or(options.listen).ip().is_unspecified() {
            return Err(io::Error::new(
                ErrorKind::InvalidInput,
                "peers cannot reach a wildcard: set `public`",
            ));
        }
        let mut socket = UdpSocket::bind(options.listen)?;
        socket.set_broadcast(true)?;
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), Token(1))?;
        let host = Host {
            address: options.public.unwrap_or(socket.local_addr()?),
            published: Published::default(),
            socket,
            is_ipv4: options.listen.is_ipv4(),
            poll,
            turn_began: VirtualTime::ZERO,
            booted: (Instant::now(), VirtualTime::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default()),
            timers: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            timers_set: 0,
            disk: FileDisk::open(&options.disk)?,
            disk_error: None,
            syncs: Vec::new(),
            file_systems: options.syncs_files.then(|| FileSystems::open(&options.disk)).transpose()?,
            events: Vec::new(),
        };
        Ok((host, waker))
    }

    /// Boots a node and feeds it until it is told to stop. Each turn takes one input of each sort, so that a
    /// flood of datagrams starves nothing.
    pub fn run<N: Node>(
        mut self,
        config: &N::Config,
        orders: &Receiver<Order>,
        mut on_event: impl FnMut(N::Event),
    ) -> io::Result<()> {
        let (mut scratch, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
        let mut readiness = Events::with_capacity(2);
        let mut node = N::boot(config, &mut self.begin_turn(&mut scratch));
        let mut is_stopping = false;
        loop {
            for event in self.events.drain(..) {
                on_event(postcard::from_bytes(&event).map_err(io::Error::other)?);
            }
            if is_stopping || self.disk_error.is_some() {
                return self.disk_error.map_or(Ok(()), Err);
            }
            let synced = self.finish_syncs()?;
            let (timer, datagram, order) =
                (self.due_timer(), self.receive(&mut buffer)?, orders.try_recv().ok());
            if synced.is_empty() && timer.is_none() && datagram.is_none() && order.is_none() {
                self.wait(&mut readiness)?;
            }
            // The timer goes first: any other input could cancel it.
            if let Some(token) = timer {
                node.on_timer(&mut self.begin_turn(&mut scratch), token);
            }
            synced.into_iter().for_each(|token| node.on_synced(&mut self.begin_turn(&mut scratch), token));
            if let Some((len, from)) = datagram {
                node.on_datagram(&mut self.begin_turn(&mut scratch), from, &buffer[..len]);
            }
            match order {
                Some(Order::Command(bytes)) => {
                    node.on_command(
                        &mut self.begin_turn(&mut scratch),
                        postcard::from_bytes(&bytes).map_err(io::Error::other)?,
                    );
                }
                Some(Order::Stop) => is_stopping = true,
                None => {}
            }
        }
    }

    fn read_clock(&self) -> VirtualTime {
        self.booted.1 + self.booted.0.elapsed()
    }

    /// The context for one input. As in the simulator its clock stands, even if the process is stopped meanwhile.
    fn begin_turn<'a, E: serde::Serialize>(&'a mut self, scratch: &'a mut Vec<u8>) -> Context<'a, E> {
        self.turn_began = self.read_clock();
        Context::new(self, scratch)
    }

    fn finish_syncs(&mut self) -> io::Result<Vec<u64>> {
        if !self.syncs.is_empty() {
            self.file_systems.as_mut().map_or(Ok(()), FileSystems::sync)?;
            self.disk.sync()?;
        }
        Ok(std::mem::take(&mut self.syncs))
    }

    fn due_timer(&mut self) -> Option<u64> {
        let &(_, id) = self.deadlines.first().filter(|(deadline, _)| *deadline <= self.read_clock())?;
        self.deadlines.pop_first();
        self.timers.remove(&id).map(|(_, token)| token)
    }

    fn receive(&self, buffer: &mut [u8]) -> io::Result<Option<(usize, SocketAddr)>> {
        loop {
            match self.socket.recv_from(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                // Some systems report here that an earlier datagram found nobody listening.
                Err(error) if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::Interrupted) => {
                }
                received => return received.map(Some),
            }
        }
    }

    fn wait(&mut self, readiness: &mut Events) -> io::Result<()> {
        let timeout: Option<Duration> =
            self.deadlines.first().map(|&(deadline, _)| deadline - self.read_clock());
        match self.poll.poll(readiness, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            waited => waited,
        }
    }
}

impl Transport for Host {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn send(&mut self, to: SocketAddr, payload: &[u8], _: Label) {
        // A peer with a dual-stack socket reports the mapped form of an address, which an IPv4 socket refuses.
        let to = if self.is_ipv4 { (to.ip().to_canonical(), to.port()).into() } else { to };
        if self.disk_error.is_none() {
            // A datagram that cannot be sent is lost, as any datagram may be.
            self.socket.send_to(payload, to).ok();
        }
    }
}

impl Clock for Host {
    fn now(&self) -> VirtualTime {
        self.turn_began
    }

    fn set_timer(&mut self, deadline: VirtualTime, token: u64, _: Option<SocketAddr>) -> TimerId {
        self.timers_set += 1;
        self.timers.insert(self.timers_set, (deadline, token));
        self.deadlines.insert((deadline, self.timers_set));
        TimerId(self.timers_set)
    }

    fn cancel_timer(&mut self, TimerId(id): TimerId) {
        if let Some((deadline, _)) = self.timers.remove(&id) {
            self.deadlines.remove(&(deadline, id));
        }
    }
}

impl Entropy for Host {
    fn fill_random(&mut self, bytes: &mut [u8]) {
        getrandom::fill(bytes).expect("the operating system must supply entropy");
    }
}

impl Disk for Host {
    fn read(&mut self, name: &str) -> Option<&[u8]> {
        self.disk.read(name)
    }

    fn write(&mut self, name: &str, value: &[u8]) {
        if let Err(error) = self.disk.write(name, value) {
            self.disk_error.get_or_insert(error);
        }
    }

    fn sync(&mut self, token: u64) {
        self.syncs.push(token);
    }
}

impl Observer for Host {
    fn emit(&mut self, event: &[u8]) {
        self.events.extend(self.disk_error.is_none().then(|| event.into()));
    }

    fn publish(&mut self, name: &str, value: &[u8]) {
        self.publish_typed(name, value, ValueType::UNKNOWN, &"");
    }

    fn publish_typed(&mut self, name: &str, value: &[u8], value_type: ValueType<'static>, _: &dyn Display) {
        self.published.lock().expect("readers do not panic").insert(name.into(), (value.into(), value_type));
    }
}
