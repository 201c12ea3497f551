//! Pairs of plainly different bugs. `bug=1` and `bug=2` choose between them.
use seedbed::prelude::*;
use std::net::SocketAddr;
use std::{hint::black_box, pin::pin, task::{self, Waker}};

struct Peer;

async fn evict(entry: Option<u8>) {
    entry.unwrap();
}

async fn compact(table: Option<u8>) {
    table.unwrap();
}

struct Table(Option<u8>);
struct Session(Option<u8>);
impl Table {
    fn get(&self) -> u8 {
        self.0.unwrap()
    }
}
impl Session {
    fn get(&self) -> u8 {
        self.0.unwrap()
    }
}

impl Node for Peer {
    type Config = ();
    type Command = (String, u8);
    type Event = u8;
    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, _: &[u8]) {}
    fn on_command(&mut self, cx: &mut Context<u8>, (kind, bug): (String, u8)) {
        let none = black_box(None);
        let mut task = task::Context::from_waker(Waker::noop());
        match (kind.as_str(), bug) {
            ("emit", _) => cx.emit(&bug),
            ("lower_case", _) => {
                assert_ne!(bug, 1, "the table lost an entry");
                assert_ne!(bug, 2, "two leaders in one term");
            }
            ("capital", _) => {
                assert_ne!(bug, 1, "The table lost an entry");
                assert_ne!(bug, 2, "Two leaders in one term");
            }
            ("colon", 1) => panic!("invariant broken: The table lost an entry"),
            ("colon", 2) => panic!("invariant broken: Two leaders in one term"),
            ("unreachable", 1) => unreachable!("a reply without a request"),
            ("unreachable", 2) => unreachable!("a session without keys"),
            ("async_fn", 1) => _ = pin!(evict(none)).poll(&mut task),
            ("async_fn", 2) => _ = pin!(compact(none)).poll(&mut task),
            ("methods", 1) => _ = black_box(Table(none).get()),
            ("methods", 2) => _ = black_box(Session(none).get()),
            _ => {}
        }
    }
}

#[seedbed::scenario(params(kind = "capital", bug = 1u8))]
fn panics(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, command) = (sim.start("ada", ()), (sim.param("kind")?, sim.param("bug")?));
    sim.command(ada, command);
    sim.run_for(secs(1))
}

/// The first wait is reached only in some seeds. Bug 1 loses the acknowledgement, and bug 2 the commit.
#[seedbed::scenario(params(bug = 1u8))]
fn waits(sim: &mut Sim<Peer>) -> Outcome {
    let (ada, bug): (_, u8) = (sim.start("ada", ()), sim.param("bug")?);
    let (acknowledged, committed) = (10, 20);
    if sim.choose("whether to ask for an acknowledgement", 0..=1) == 1 {
        sim.command(ada, ("emit".into(), if bug == 1 { 0 } else { acknowledged }));
        sim.wait(event!(n if *n == acknowledged)).within(secs(1))?;
    }
    sim.command(ada, ("emit".into(), if bug == 2 { 0 } else { committed }));
    sim.wait(event!(n if *n == committed)).within(secs(1)).map(drop)
}
