//! A client and its servers, with a choice of protocols and of bugs.
//!
//! Without a bug, the client finishes its job under any faults, provided that they end and that it has the servers
//! and prompts that the scenario gave it. With fewer of either it may not.

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

kinds! { Request, Reply, Chat }

pub const RETRY: Duration = millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Protocol {
    /// Asks every server, until this many have replied.
    Quorum(usize),
    /// Asks the servers in turn, until one replies.
    Failover,
    /// Is prompted to store a value, and later to find it.
    Store,
    /// Asks the first server whenever it is prompted, and has finished after this many replies.
    Prompted(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bug {
    NeverSends,
    NeverRetries,
    WaitsForAll,
    StaysWithFirstServer,
    DuplicateWedges,
    CountsDuplicates,
    ReportsEarly,
    RestartWedges,
    NeverSyncs,
    ReadsWrongName,
    TrustsWritesTogether,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Client(Job),
    Server,
    /// Chats with this address, and plays no part in the job.
    Bystander(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub protocol: Protocol,
    pub bug: Option<Bug>,
    pub servers: Vec<SocketAddr>,
    /// When the client says that it has given up, if it has not finished.
    pub deadline: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Put,
    Get,
    Ask,
    /// Asks for nothing that matters.
    Idle,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Done,
    GaveUp,
    /// The client has acted on something that is not so.
    Wrong,
}

const TICK: u64 = 0;
const DEADLINE: u64 = 1;

pub struct Member {
    role: Role,
    replied: BTreeSet<(SocketAddr, u8)>,
    replies: usize,
    /// How many times it has been prompted to ask.
    asked: u8,
    rounds: usize,
    done: bool,
    wedged: bool,
}

impl Member {
    fn job(&self) -> Option<Job> {
        match &self.role {
            Role::Client(job) => Some(job.clone()),
            _ => None,
        }
    }

    fn finish(&mut self, cx: &mut Context<Event>) {
        if !self.done && !self.wedged {
            self.done = true;
            cx.publish("done", &true);
            cx.emit(&Event::Done);
        }
    }

    fn send_requests(&mut self, cx: &mut Context<Event>, job: &Job) {
        let silent =
            job.bug == Some(Bug::NeverSends) || job.bug == Some(Bug::NeverRetries) && self.rounds > 0;
        if self.done || silent || job.servers.is_empty() {
            return;
        }
        let turn =
            if job.bug == Some(Bug::StaysWithFirstServer) { 0 } else { self.rounds % job.servers.len() };
        let requests: Vec<_> = match job.protocol {
            Protocol::Quorum(_) => job.servers.iter().map(|&server| (server, 1)).collect(),
            Protocol::Failover => vec![(job.servers[turn], 1)],
            Protocol::Prompted(_) => (1..=self.asked).map(|number| (job.servers[0], number)).collect(),
            Protocol::Store => Vec::new(),
        };
        self.rounds += usize::from(!requests.is_empty());
        for (server, number) in requests.into_iter().filter(|request| !self.replied.contains(request)) {
            cx.send(server, &[number], Request);
        }
    }

    fn on_reply(&mut self, cx: &mut Context<Event>, job: &Job, reply: (SocketAddr, u8)) {
        let is_new = self.replied.insert(reply);
        self.wedged |= !is_new && job.bug == Some(Bug::DuplicateWedges);
        self.replies += usize::from(is_new || job.bug == Some(Bug::CountsDuplicates));
        let needed = match job.protocol {
            Protocol::Quorum(needed) | Protocol::Prompted(needed) => needed,
            Protocol::Failover | Protocol::Store => 1,
        };
        let awaited = match job.bug {
            Some(Bug::WaitsForAll) => job.servers.len(),
            Some(Bug::ReportsEarly) => needed - 1,
            _ => needed,
        };
        if self.replies >= awaited {
            if self.replied.len() < needed {
                cx.emit(&Event::Wrong);
            }
            self.finish(cx);
        }
    }
}

impl Node for Member {
    type Config = Role;
    type Command = Command;
    type Event = Event;

    fn boot(role: &Role, cx: &mut Context<Event>) -> Self {
        let (replied, replies, asked, rounds, done, wedged) = Default::default();
        let mut member = Self { role: role.clone(), replied, replies, asked, rounds, done, wedged };
        cx.set_timer(millis(20), TICK);
        if let Role::Client(job) = role {
            cx.publish("done", &false);
            cx.set_timer(job.deadline.saturating_sub(cx.now().elapsed()), DEADLINE);
            member.wedged = job.bug == Some(Bug::RestartWedges) && cx.now() > VirtualTime::ZERO;
            if job.bug == Some(Bug::TrustsWritesTogether)
                && cx.read("left").map(<[u8]>::to_vec).as_deref() != cx.read("right")
            {
                cx.emit(&Event::Wrong);
            }
        }
        member
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        match (self.role.clone(), token) {
            (Role::Client(_), DEADLINE) if !self.done => return cx.emit(&Event::GaveUp),
            (Role::Client(job), TICK) => {
                self.send_requests(cx, &job);
                if job.protocol == Protocol::Store {
                    let time = cx.now().0.to_le_bytes();
                    cx.write("left", &time);
                    cx.write("right", &time);
                    if job.bug != Some(Bug::NeverSyncs) {
                        cx.sync(0);
                    }
                }
            }
            (Role::Bystander(peer), _) => cx.send(peer, &[], Chat),
            _ => return,
        }
        cx.set_timer(RETRY, TICK);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match (self.job(), payload) {
            (Some(job), &[number]) => self.on_reply(cx, &job, (from, number)),
            (None, [_]) => cx.send(from, payload, Reply),
            _ => {}
        }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        let Some(job) = self.job() else { return };
        let name = if job.bug == Some(Bug::ReadsWrongName) { "valeu" } else { "value" };
        match command {
            Command::Put => cx.write("value", b"kept"),
            Command::Get if cx.read(name).is_some() => self.finish(cx),
            Command::Get => cx.emit(&Event::Wrong),
            Command::Ask => self.asked += 1,
            Command::Idle => {}
        }
    }
}
