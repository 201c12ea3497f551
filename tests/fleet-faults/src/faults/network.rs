//! A network that can be partitioned without privileges: a loopback proxy for each caller and coordinator.
//!
//! A cut holds bytes back and closes nothing, as a real partition does, so only a timeout can reveal it. Healing
//! delivers them late, unless the connections are reset first. Workers reach each other directly.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::link::Link;

/// One end of a link.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum Party {
    /// Numbered from 1, as in the configuration.
    Coordinator(usize),
    /// Numbered from 1.
    Worker(usize),
    /// All the clients.
    Clients,
}

impl fmt::Debug for Party {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Coordinator(id) => write!(formatter, "coordinator-{id}"),
            Self::Worker(id) => write!(formatter, "worker-{id}"),
            Self::Clients => write!(formatter, "clients"),
        }
    }
}

/// What a partition between a first side and a second holds back.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Cut {
    /// Everything.
    Both,
    /// What the first side sends. It still hears.
    Sends,
    /// What the first side would hear. It is still heard.
    Hears,
    /// The connections that the first side opens, as a firewall does.
    Calls,
    /// The connections that are opened to the first side.
    Answers,
}

#[derive(Default)]
struct Rules {
    addresses: BTreeMap<Party, SocketAddr>,
    cuts: BTreeSet<(Party, Party, Cut)>,
    /// How many more bytes one coordinator may get from the others.
    ration: Option<(Party, usize)>,
    resets: u64,
    between_coordinators: Link,
}

/// One direction of one connection.
#[derive(Clone, Copy)]
struct Flow {
    from: Party,
    to: Party,
    from_caller: bool,
}

impl Rules {
    fn holds(&self, flow: Flow) -> bool {
        let Flow { from, to, from_caller } = flow;
        let (by_sender, by_receiver) =
            if from_caller { (Cut::Calls, Cut::Answers) } else { (Cut::Answers, Cut::Calls) };
        [Cut::Both, Cut::Sends, by_sender].iter().any(|&cut| self.cuts.contains(&(from, to, cut)))
            || [Cut::Both, Cut::Hears, by_receiver].iter().any(|&cut| self.cuts.contains(&(to, from, cut)))
            || (matches!(from, Party::Coordinator(_)) && self.ration == Some((to, 0)))
    }

    /// Charges the ration, and tells whether that used it up.
    fn charge(&mut self, flow: Flow, bytes: usize) -> bool {
        match (flow.from, &mut self.ration) {
            (Party::Coordinator(_), Some((party, left))) if *party == flow.to => {
                *left = left.saturating_sub(bytes);
                *left == 0
            }
            _ => false,
        }
    }
}

/// The proxies, which stop when this is dropped.
#[derive(Default)]
pub struct Network {
    rules: watch::Sender<Rules>,
    proxies: JoinSet<()>,
}

impl Network {
    /// Says where new connections to a coordinator go.
    pub fn place(&self, coordinator: Party, address: SocketAddr) {
        self.rules.send_modify(|rules| _ = rules.addresses.insert(coordinator, address));
    }

    /// Puts `link` into every new connection between coordinators.
    pub fn separate_coordinators(&self, link: Link) {
        self.rules.send_modify(|rules| rules.between_coordinators = link);
    }

    /// Starts a proxy, and gives the address at which `caller` finds `coordinator`.
    pub async fn link(&mut self, caller: Party, coordinator: Party) -> Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (address, rules) = (listener.local_addr()?, self.rules.clone());
        self.proxies.spawn(async move {
            loop {
                let (stream, _) = listener.accept().await.expect("a proxy can accept connections");
                tokio::spawn(connect(stream, caller, coordinator, rules.clone()));
            }
        });
        Ok(address)
    }

    /// Adds a partition.
    pub fn cut(&self, first: &[Party], second: &[Party], cut: Cut) {
        let pairs = first.iter().flat_map(|&a| second.iter().map(move |&b| (a, b, cut)));
        self.rules.send_modify(|rules| rules.cuts.extend(pairs.filter(|(a, b, _)| a != b)));
    }

    /// Ends the partitions that have any of these on their first side, and their ration.
    pub fn heal(&self, first: &[Party]) {
        self.rules.send_modify(|rules| {
            rules.cuts.retain(|(party, ..)| !first.contains(party));
            rules.ration.take_if(|(party, _)| first.contains(party));
        });
    }

    /// Closes every connection, losing what was held back.
    pub fn reset(&self) {
        self.rules.send_modify(|rules| rules.resets += 1);
    }

    /// Lets a coordinator get about this many more bytes from the others, and holds back the rest.
    pub fn ration(&self, coordinator: Party, bytes: usize) {
        self.rules.send_modify(|rules| rules.ration = Some((coordinator, bytes)));
    }

    /// Waits until the ration is used up.
    pub async fn ration_used(&self) -> Result<()> {
        self.rules.subscribe().wait_for(|rules| matches!(rules.ration, Some((_, 0)))).await?;
        Ok(())
    }
}

async fn connect(
    mut near: TcpStream,
    caller: Party,
    callee: Party,
    rules: watch::Sender<Rules>,
) -> Result<()> {
    let mut watcher = rules.subscribe();
    let resets = watcher.borrow().resets;
    let call = Flow { from: caller, to: callee, from_caller: true };
    let answer = Flow { from: callee, to: caller, from_caller: false };
    let carry = async {
        let address = rules.subscribe().wait_for(|rules| !rules.holds(call)).await?.addresses[&callee];
        let mut far = TcpStream::connect(address).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        tokio::try_join!(cross(near_in, far_out, call, &rules), cross(far_in, near_out, answer, &rules))
            .map(drop)
    };
    tokio::select! {
        biased;
        _ = watcher.wait_for(|rules| rules.resets != resets) => Ok(()),
        result = carry => result,
    }
}

async fn cross(
    from: ReadHalf<'_>,
    to: WriteHalf<'_>,
    flow: Flow,
    rules: &watch::Sender<Rules>,
) -> Result<()> {
    let link = rules.borrow().between_coordinators;
    if link == Link::default()
        || !matches!((flow.from, flow.to), (Party::Coordinator(_), Party::Coordinator(_)))
    {
        return pump(from, to, flow, rules).await;
    }
    let (near, far) = tokio::io::duplex(1 << 16);
    tokio::try_join!(async { Ok(link.carry(from, near).await?) }, pump(far, to, flow, rules)).map(drop)
}

async fn pump(
    mut from: impl AsyncRead + Unpin,
    mut to: WriteHalf<'_>,
    flow: Flow,
    rules: &watch::Sender<Rules>,
) -> Result<()> {
    let (mut watcher, mut buffer) = (rules.subscribe(), vec![0; 1 << 16]);
    loop {
        // News of a closed connection has to cross the partition too.
        let read = from.read(&mut buffer).await;
        watcher.wait_for(|rules| !rules.holds(flow)).await?;
        match read? {
            0 => return Ok(to.shutdown().await?),
            bytes => {
                rules.send_if_modified(|rules| rules.charge(flow, bytes));
                to.write_all(&buffer[..bytes]).await?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_cut_holds_back_its_own_flows_until_it_is_healed() {
        let [a, b, other] = [1, 2, 3].map(Party::Coordinator);
        let flows = [(a, b, true), (a, b, false), (b, a, true), (b, a, false), (a, other, true)];
        for (cut, expected) in [
            (Cut::Both, [true, true, true, true, false]),
            (Cut::Sends, [true, true, false, false, false]),
            (Cut::Hears, [false, false, true, true, false]),
            (Cut::Calls, [true, false, false, true, false]),
            (Cut::Answers, [false, true, true, false, false]),
        ] {
            let network = Network::default();
            let held = || {
                flows.map(|(from, to, from_caller)| {
                    network.rules.borrow().holds(Flow { from, to, from_caller })
                })
            };
            network.cut(&[a], &[b], cut);
            assert_eq!(held(), expected, "{cut:?}");
            network.heal(&[a]);
            assert_eq!(held(), [false; 5], "{cut:?}");
        }
    }

    #[tokio::test]
    async fn a_one_way_cut_lets_replies_through_and_a_reset_loses_what_it_held() -> Result<()> {
        let mut network = Network::default();
        let coordinator = Party::Coordinator(1);
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        network.place(coordinator, listener.local_addr()?);
        let mut caller = TcpStream::connect(network.link(Party::Clients, coordinator).await?).await?;
        let (mut callee, _) = listener.accept().await?;

        network.cut(&[Party::Clients], &[coordinator], Cut::Sends);
        caller.write_u8(1).await?;
        callee.write_u8(2).await?;
        assert_eq!(caller.read_u8().await?, 2);
        network.reset();
        assert!(callee.read_u8().await.is_err());
        Ok(())
    }
}
