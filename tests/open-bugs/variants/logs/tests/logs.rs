//! A node's own logging beside `read_request_ids`.
use seedbed::discovery::{Command, Event, Identity, identity_of};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_discv5::{Keyring, Reporter};
use std::fmt;
use tracing_subscriber::{EnvFilter, filter::LevelFilter, prelude::*};

struct Panics;
impl fmt::Display for Panics {
    fn fmt(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
        panic!("this value cannot be shown")
    }
}

struct Logs;
impl TokioNode for Logs {
    type Config = (Identity, Keyring, String);
    type Command = Command;
    type Event = Event;

    async fn run((identity, keyring, steps): Self::Config, link: Link<Self>) {
        let reporter = Reporter::attach(link, &identity, &keyring);
        let mut span = tracing::Span::none();
        let layer = || tracing_subscriber::fmt::layer();
        for step in steps.split(',') {
            match step {
                "ids" => reporter.read_request_ids(sigp_discv5::REQUEST_LOG),
                "fmt" => tracing_subscriber::fmt().init(),
                "global" => tracing::subscriber::set_global_default(tracing_subscriber::fmt().finish()).unwrap(),
                "env" => tracing_subscriber::fmt().with_env_filter(EnvFilter::new("warn,[session]=debug")).init(),
                "layers" => tracing_subscriber::registry()
                    .with(layer().with_filter(LevelFilter::INFO))
                    .with(tracing_subscriber::fmt::layer().with_filter(LevelFilter::WARN))
                    .init(),
                "scoped" => std::mem::forget(tracing::subscriber::set_default(tracing_subscriber::fmt().finish())),
                "logger" => env_logger::Builder::new().parse_filters("info").init(),
                "open" => span = tracing::info_span!("session", peer = tracing::field::Empty),
                "enter" => span.clone().in_scope(|| tracing::info!("inside")),
                "inside" => span.in_scope(|| tracing::debug!(peer = %Panics, "inside")),
                "record" => _ = span.record("peer", tracing::field::display(Panics)),
                "line" => tracing::info!(peer = %Panics, "a peer was added"),
                "debug" => tracing::debug!(peer = %Panics, "a peer was added"),
                "good" => tracing::info!("fine"),
                "thread" => std::thread::spawn(|| tracing::info!(peer = %Panics, "added")).join().unwrap(),
                "reach" => {
                    let is_there = tracing::dispatcher::get_default(|d| d.is::<tracing_subscriber::Registry>());
                    assert!(is_there, "the node's registry cannot be reached");
                }
                "guarded" => {
                    if tracing::enabled!(tracing::Level::INFO) {
                        panic!("enabled")
                    }
                }
                _ => unreachable!(),
            }
        }
        link.emit(&Event::Bootstrapped);
        std::future::pending().await
    }
}

#[seedbed::scenario(params(steps = "ids"))]
fn t(sim: &mut Sim<Tokio<Logs>>) -> Outcome {
    let config = (identity_of(sim, NodeId(0)), Keyring::of(sim, 1), sim.param("steps")?);
    sim.start("ada", config);
    sim.wait(event!(Event::Bootstrapped)).within(secs(1)).map(drop)
}
