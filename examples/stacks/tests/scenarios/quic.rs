//! quinn: clients that keep asking a server for echoes, and connect again when they must.

use std::net::SocketAddr;
use std::sync::Arc;

use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{ClientConfig, Connection, Endpoint, ServerConfig};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use serde::{Deserialize, Serialize};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const LENGTH: usize = 4000;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Role {
    Server { certificate: Vec<u8>, key: Vec<u8> },
    Client { certificate: Vec<u8>, server: SocketAddr },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Echoed { intact: bool },
    Failed(String),
}

struct Quic;

impl TokioNode for Quic {
    type Config = Role;
    type Command = ();
    type Event = Event;

    async fn run(role: Role, link: Link<Self>) {
        link.classify_with(seedbed_quic::classify);
        match role {
            Role::Server { certificate, key } => serve(certificate, key, link).await.unwrap(),
            Role::Client { certificate, server } => keep_asking(certificate, server, link).await.unwrap(),
        }
    }
}

async fn serve(certificate: Vec<u8>, key: Vec<u8>, link: Link<Quic>) -> Result<()> {
    let config =
        ServerConfig::with_single_cert(vec![certificate.into()], PrivatePkcs8KeyDer::from(key).into())?;
    let endpoint = Endpoint::server(config, link.address())?;
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(async { answer(incoming.await?).await });
    }
    Ok(())
}

async fn answer(connection: Connection) -> Result<()> {
    loop {
        let (mut reply, mut request) = connection.accept_bi().await?;
        reply.write_all(&request.read_to_end(LENGTH).await?).await?;
    }
}

async fn keep_asking(certificate: Vec<u8>, server: SocketAddr, link: Link<Quic>) -> Result<()> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.into())?;
    let config = ClientConfig::with_root_certificates(Arc::new(roots))?;
    let endpoint = Endpoint::client(link.address())?;
    loop {
        let connecting = endpoint.connect_with(config.clone(), server, "localhost")?;
        if let Err(error) = async { ask(connecting.await?, link).await }.await {
            link.emit(&Event::Failed(error.to_string()));
        }
    }
}

async fn ask(connection: Connection, link: Link<Quic>) -> Result<()> {
    for filler in 0..=u8::MAX {
        let (mut request, mut reply) = connection.open_bi().await?;
        request.write_all(&[filler; LENGTH]).await?;
        request.finish()?;
        link.emit(&Event::Echoed { intact: reply.read_to_end(LENGTH).await? == [filler; LENGTH] });
        tokio::time::sleep(millis(500)).await;
    }
    Ok(())
}

#[seedbed::test(seeds = 20, faults = [drop, duplicate, reorder, delay, restart, pause, partition], params(clients = 1))]
fn echo(sim: &mut Sim<Tokio<Quic>>) -> Outcome {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (certificate, key) = (made.cert.der().to_vec(), made.signing_key.serialize_der());
    let server = sim.start("server", Role::Server { certificate: certificate.clone(), key });
    let server = sim.view().address(server);
    let count = sim.param("clients")?;
    let clients = sim.start_many(count, Role::Client { certificate, server });
    sim.never("a damaged echo", event!(Event::Echoed { intact: false })).over(secs(0)..secs(12));
    sim.run_for(secs(10))?;

    sim.calm();
    sim.run_for(secs(2))?;
    // A client whose server has restarted first waits out QUIC's idle timeout of 30 s, or three backed-off probes.
    sim.wait(clients.each(event!(Event::Echoed { .. }))).within(secs(90))?;
    Ok(())
}
