//! A node that makes the calls that it is told to. Every flight takes 10 ms, so a script is the same for every seed.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Links};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, SockAddrStorage, Socket, TcpKeepalive, Type};

use Order::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Listen,
    StopListening,
    /// Binds the port without asking to share it.
    Bind,
    Accept,
    Dial(SocketAddr),
    DialFromOwnPort(SocketAddr),
    /// Starts so many dials, and leaves them open.
    Crowd(SocketAddr, usize),
    /// Makes and closes so many connections to its own listener, by two addresses in turn.
    Churn(usize),
    /// One write of each length.
    Send(Vec<usize>),
    Receive,
    ReceiveAll,
    Finish,
    /// Connects to no address.
    Disconnect,
    Close,
    ResetOnClose,
    KeepAlive,
    SwitchKeepAlive(bool),
    GiveUpAfter(Duration),
    SendDatagram(SocketAddr),
    ReceiveDatagram,
    /// Gives its later sockets this time to live.
    LimitHops(u32),
    UseUpDescriptors,
    Sleep(Duration),
}

/// Carries out orders with blocking calls, and reports a count or an error for each.
#[derive(Default)]
pub struct Puppet {
    listener: Option<Socket>,
    stream: Option<Socket>,
    crowd: Vec<Socket>,
    hops: Option<u32>,
}

impl Puppet {
    fn obey(&mut self, order: Order, own: SocketAddr) -> io::Result<usize> {
        let hops = self.hops;
        let of_type = |kind| {
            let socket = Socket::new(Domain::IPV4, kind, None)?;
            hops.map_or(Ok(()), |hops| socket.set_ttl_v4(hops)).map(|()| socket)
        };
        let new = || of_type(Type::STREAM);
        let on_own_port = || {
            let socket = new()?;
            socket.set_reuse_port(true)?;
            socket.bind(&own.into()).map(|()| socket)
        };
        let stream = || self.stream.as_ref().unwrap();
        match order {
            Listen => self.listener.insert(on_own_port()?).listen(8)?,
            StopListening => self.listener = None,
            Bind => new()?.bind(&own.into())?,
            Accept => self.stream = Some(self.listener.as_ref().unwrap().accept()?.0),
            Dial(peer) => self.stream.insert(new()?).connect(&peer.into())?,
            DialFromOwnPort(peer) => self.stream.insert(on_own_port()?).connect(&peer.into())?,
            Crowd(peer, count) => {
                for _ in 0..count {
                    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
                    socket.connect(&peer.into()).expect_err("it is in progress");
                    self.crowd.push(socket);
                }
            }
            Churn(count) => {
                let listener = TcpListener::bind("0.0.0.0:7000")?;
                for address in ["127.0.0.1:7000", "127.0.0.2:7000"].into_iter().cycle().take(count) {
                    drop(TcpStream::connect(address)?);
                    listener.accept()?;
                }
            }
            Send(lengths) => return lengths.iter().map(|&length| stream().write(&vec![7; length])).sum(),
            Receive => return stream().read(&mut [0; 1000]),
            ReceiveAll => return stream().read_to_end(&mut Vec::new()),
            SendDatagram(peer) => {
                let socket = of_type(Type::DGRAM)?;
                socket.bind(&own.into())?;
                return socket.send_to(&[7], &peer.into());
            }
            LimitHops(hops) => self.hops = Some(hops),
            UseUpDescriptors => self.crowd.extend(std::iter::from_fn(|| new().ok())),
            Sleep(time) => std::thread::sleep(time),
            ReceiveDatagram => return UdpSocket::bind(own)?.recv(&mut [0]),
            Finish => stream().shutdown(Shutdown::Write)?,
            // SAFETY: zeros are an address of no family.
            Disconnect => stream().connect(&unsafe { SockAddr::new(SockAddrStorage::zeroed(), 16) })?,
            Close => self.stream = None,
            ResetOnClose => stream().set_linger(Some(Duration::ZERO))?,
            KeepAlive => stream().set_tcp_keepalive(
                &TcpKeepalive::new().with_time(secs(1)).with_interval(secs(1)).with_retries(2),
            )?,
            SwitchKeepAlive(is_on) => stream().set_keepalive(is_on)?,
            GiveUpAfter(time) => stream().set_tcp_user_timeout(Some(time))?,
        }
        Ok(0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Done(pub String);

impl BlockingNode for Puppet {
    type Config = ();
    type Command = Order;
    type Event = Done;

    fn main((): (), link: Link<Blocking<Self>>) {
        let mut puppet = Self::default();
        loop {
            let outcome = puppet.obey(link.blocking_command(), link.address());
            link.emit(&Done(
                outcome.map_or_else(|error| format!("{:?}", error.kind()), |count| count.to_string()),
            ));
        }
    }
}

pub type Stage = Sim<Blocking<Puppet>>;

#[track_caller]
pub fn expect(sim: &mut Stage, node: NodeId, answer: &str, after: Duration) -> Outcome {
    let start = sim.now();
    let Done(said) = sim.wait(event!(Done(_)).on(node)).within(after + secs(1))?.event;
    sim.check_eq("the answer and its time", (said.as_str(), sim.now() - start), (answer, after))
}

#[track_caller]
pub fn ask(sim: &mut Stage, node: NodeId, order: Order, answer: &str, after: Duration) -> Outcome {
    sim.command(node, order);
    expect(sim, node, answer, after)
}

pub const AT_ONCE: Duration = Duration::ZERO;

pub fn start(sim: &mut Stage) -> (NodeId, NodeId, SocketAddr) {
    sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    (ada, bob, sim.view().address(bob))
}

pub fn connect(sim: &mut Stage, ada: NodeId, bob: NodeId) -> Outcome {
    ask(sim, bob, Listen, "0", AT_ONCE)?;
    ask(sim, ada, Dial(sim.view().address(bob)), "0", millis(20))?;
    ask(sim, bob, Accept, "0", millis(10))
}

pub fn connected(sim: &mut Stage) -> Outcome<(NodeId, NodeId)> {
    let (ada, bob, _) = start(sim);
    connect(sim, ada, bob).map(|()| (ada, bob))
}
