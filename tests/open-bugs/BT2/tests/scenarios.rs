use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use std::net::SocketAddr;

struct Server;

impl TokioNode for Server {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = ();

    async fn run(peer: Option<SocketAddr>, link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        if let Some(peer) = peer {
            tokio::time::sleep(millis(20)).await;
            socket.send_to(&[1], peer).await.unwrap();
            return link.command().await;
        }
        // The bug: `run` returns.
        tokio::task::spawn_blocking(move || {
            _ = { let (_sender, receiver) = std::sync::mpsc::channel::<()>(); receiver.recv_timeout(millis(100)) };
            tokio::spawn(async move {
                loop {
                    link.emit(&());
                    _ = socket.recv_from(&mut [0; 9]).await;
                }
            });
        });
    }
}

#[seedbed::scenario(params(peer = false))]
fn case(sim: &mut Sim<Tokio<Server>>) -> Outcome {
    let ada = sim.start("ada", None);
    if sim.param("peer")? {
        let address = sim.view().address(ada);
        sim.start("bob", Some(address));
    }
    sim.never("the server speaks", event!(())).during(secs(20))
}
