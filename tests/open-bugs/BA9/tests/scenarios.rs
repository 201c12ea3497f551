//! Two members of a home use one port number: Bob for TCP, and Cy for UDP.
use seedbed::prelude::*;
use seedbed::{Link, Place, Tokio, TokioNode};
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpSocket, UdpSocket};

struct Peer;

impl TokioNode for Peer {
    type Config = ();
    type Command = (String, SocketAddr);
    type Event = SocketAddr;

    async fn run(_: (), link: Link<Self>) {
        let (job, server) = link.command().await;
        match &*job {
            "listen" => link.emit(&TcpListener::bind(server).await.unwrap().accept().await.unwrap().1),
            "send" => _ = UdpSocket::bind(link.address()).await.unwrap().send_to(b"hello", server).await,
            _ => {
                let socket = TcpSocket::new_v4().unwrap();
                socket.bind(link.address()).unwrap();
                std::mem::forget(socket.connect(server).await);
            }
        }
        std::future::pending().await
    }
}

#[seedbed::scenario(params(udp = true))]
fn who_dialled(sim: &mut Sim<Tokio<Peer>>) -> Outcome {
    sim.set_place(Place::Internet);
    let ada = sim.start("ada", ());
    sim.set_place(Place::Home(0));
    let (cy, bob, server) = (sim.start("cy", ()), sim.start("bob", ()), sim.view().address(ada));
    sim.command(ada, ("listen".into(), server));
    if sim.param("udp")? {
        sim.command(cy, ("send".into(), server));
    }
    sim.command(bob, ("dial".into(), server));
    let peer = sim.wait(event!(_).on(ada)).within(secs(1))?.event;
    sim.check_eq("bob dialled", sim.view().node_at(peer), Some(bob))
}
