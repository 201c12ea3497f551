//! A node is not blamed for what expires while it is in a blocking call, and is judged on the rest.

use std::net::SocketAddr;
use std::time::Duration;

use discv5::{ConfigBuilder, Discv5, Enr};
use seedbed::discovery::kind::Handshake;
use seedbed::discovery::{Command, DiscoveryConfig, Event, Identity, Kit, Profile, Record, Reports};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_discv5::{Keyring, Reporter};
use serde::{Deserialize, Serialize};

const SLEEP: Duration = millis(200);

#[derive(PartialEq, Serialize, Deserialize)]
struct Config {
    identity: Identity,
    keyring: Keyring,
    /// When its only thread goes to sleep.
    sleeps_at: Duration,
    /// What it claims. The crate's challenges last a second.
    challenge_lifetime: Duration,
}

impl DiscoveryConfig for Config {
    fn profile(&self) -> Profile {
        let reports = Reports { table: false, ..Reports::TAPPED };
        Profile {
            challenge_lifetime: self.challenge_lifetime,
            drops_session_on_challenging: true,
            reports,
            ..Profile::DEFAULT
        }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        seedbed_discv5::first_record(identity, addr)
    }
}

/// The crate, in an application that only pings.
struct Sleeper;

impl TokioNode for Sleeper {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    async fn run(Config { mut identity, keyring, sleeps_at, .. }: Config, link: Link<Self>) {
        tokio::spawn(async move {
            tokio::time::sleep(sleeps_at).await;
            std::thread::sleep(SLEEP);
        });
        let decode = |record: &[u8]| alloy_rlp::decode_exact::<Enr>(record).unwrap();
        let reporter = Reporter::attach(link, &identity, &keyring);
        reporter.read_request_ids(seedbed_sigp::REQUEST_LOG);
        let record = decode(&reporter.publish_record(None).await);
        let key = enr::CombinedKey::secp256k1_from_bytes(&mut identity.secret).unwrap();
        let mut service =
            Discv5::new(record, key, ConfigBuilder::new(link.address().into()).build()).unwrap();
        service.start().await.unwrap();
        while let Command::Request { ticket, to, query } = link.command().await {
            let (request, _) = reporter.start_request(ticket, &to, query);
            let pong = service.send_ping(decode(&to.bytes)).await;
            reporter.end_request(request, pong.ok().map(|_| Vec::new()));
        }
    }
}

/// Ada challenges Bob at about one second. His answer reaches her just after she has gone to sleep.
fn handshake_arrives_during_sleep(
    sim: &mut Sim<Tokio<Sleeper>>,
    sleeps_at: Duration,
    challenge_lifetime: Duration,
) -> Outcome {
    let keyring = Keyring::of(sim, 2);
    let mut sim = Kit::new(sim);
    let [ada, bob] = [("ada", sleeps_at), ("bob", secs(60))].map(|(name, sleeps_at)| {
        sim.start(name, |identity, _| Config {
            identity,
            keyring: keyring.clone(),
            sleeps_at,
            challenge_lifetime,
        })
    });
    sim.run_for(secs(1))?;
    let handshake = sim.hold(packet!(Handshake));
    sim.ping(bob, ada);
    sim.run_until(VirtualTime::ZERO + sleeps_at + millis(10))?;
    sim.release(handshake);
    sim.run_for(secs(3))
}

#[seedbed::test(seeds = 10)]
fn a_challenge_may_expire_while_its_answer_waits_unread(sim: &mut Sim<Tokio<Sleeper>>) -> Outcome {
    handshake_arrives_during_sleep(sim, millis(1900), secs(1))
}

#[seedbed::test(seeds = 1, fails = "valid-handshake-accepted")]
fn an_answer_that_is_read_late_but_in_time_is_owed(sim: &mut Sim<Tokio<Sleeper>>) -> Outcome {
    handshake_arrives_during_sleep(sim, millis(2200), secs(2))
}
