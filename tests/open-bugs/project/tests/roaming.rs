//! A server that answers only its client's first IP address, and a client that roams.
use std::net::{IpAddr, SocketAddr};

use seedbed::prelude::*;

/// With a server it asks that at each command, and reports each answer.
struct Peer(Option<SocketAddr>, Option<IpAddr>);

impl Node for Peer {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = ();

    fn boot(&server: &Self::Config, _: &mut Context<()>) -> Self {
        Self(server, None)
    }

    fn on_command(&mut self, cx: &mut Context<()>, (): ()) {
        cx.send(self.0.unwrap(), &[0], Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, _: &[u8]) {
        if self.0.is_some() {
            cx.emit(&());
        } else if *self.1.get_or_insert(from.ip()) == from.ip() {
            cx.send(from, &[0], Label::NONE);
        }
    }
}

#[seedbed::scenario(params(is_at_home = true))]
fn pinned_address(sim: &mut Sim<Peer>) -> Outcome {
    let is_at_home = sim.param("is_at_home")?;
    sim.set_place(Place::Internet);
    let server = sim.start("server", None);
    sim.set_place(if is_at_home { Place::Home(0) } else { Place::Internet });
    let client = sim.start("client", Some(sim.view().address(server)));
    sim.command(client, ());
    sim.wait(event!(())).named("an answer").within(secs(1))?;
    sim.roam(client);
    sim.command(client, ());
    sim.wait(event!(())).named("an answer after the roam").within(secs(1)).map(drop)
}
