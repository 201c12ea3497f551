//! A restarted node asks five peers, and needs three answers by the time that its leader says "go". Bug: it counts only two.
use seedbed::prelude::*;
use std::net::SocketAddr;

struct N {
    bug: bool,
    panics: bool,
    is_recovering: bool,
    replies: u8,
}
fn address(node: u8) -> SocketAddr {
    ([127, 1, 0, node], 9000).into()
}
impl Node for N {
    /// The bug, whether it panics, and whether it is ada.
    type Config = (bool, bool, bool);
    type Command = ();
    type Event = ();
    fn boot(&(bug, panics, is_ada): &Self::Config, cx: &mut Context<()>) -> Self {
        let is_recovering = is_ada && cx.read("booted").is_some();
        cx.write("booted", b"1");
        cx.sync(0);
        if is_recovering {
            cx.set_timer(millis(1), 0);
        }
        N { bug, panics, is_recovering, replies: 0 }
    }
    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        (2..7).for_each(|peer| cx.send(address(peer), b"q", Label::NONE));
        if self.replies == 0 {
            cx.set_timer(secs(1), 0);
        }
    }
    fn on_command(&mut self, cx: &mut Context<()>, _: ()) {
        cx.send(address(0), b"go", Label::NONE);
    }
    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, payload: &[u8]) {
        match payload {
            b"q" => cx.send(from, b"r", Label::NONE),
            b"r" if !self.bug || self.replies < 2 => self.replies += 1,
            b"go" if self.is_recovering && self.replies < 3 => {
                assert!(!self.panics, "no quorum");
                cx.emit(&())
            }
            _ => {}
        }
    }
}

/// `removable=false` is the control: the peers come from `start`.
#[seedbed::scenario(faults = [restart], params(bug = true, panics = true, removable = true))]
fn t(sim: &mut Sim<N>) -> Outcome {
    let (bug, panics) = (sim.param("bug")?, sim.param("panics")?);
    sim.start("ada", (bug, panics, true));
    let leader = sim.start("leader", (bug, panics, false));
    if sim.param("removable")? {
        sim.start_many(5, (bug, panics, false));
    } else {
        (0..5).for_each(|n| _ = sim.start(&format!("peer{n}"), (bug, panics, false)));
    }
    sim.run_for(secs(5))?;
    sim.calm();
    sim.run_for(secs(5))?;
    sim.command(leader, ());
    sim.never("no quorum", event!(())).during(secs(1))
}
