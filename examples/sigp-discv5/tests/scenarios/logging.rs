//! Reading request ids from the log leaves the node's own logging at work, so a panic in a line still fails the run.

use std::fmt;

use seedbed::discovery::{Command, Event, Identity, identity_of};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_discv5::{Keyring, Reporter};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Step {
    ReadIds,
    StartSubscriber,
    StartLogger,
    /// These three show a value that panics. The subscriber and the logger leave out debugging lines.
    Line,
    DebuggingLine,
    Span,
}
use Step::*;

struct Panics;

impl fmt::Display for Panics {
    fn fmt(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
        panic!("this value cannot be shown")
    }
}

struct Logger;

impl log::Log for Logger {
    fn enabled(&self, _: &log::Metadata<'_>) -> bool {
        true
    }

    fn log(&self, record: &log::Record<'_>) {
        eprintln!("{}", record.args());
    }

    fn flush(&self) {}
}

struct Logs;

impl TokioNode for Logs {
    type Config = (Identity, Keyring, Vec<Step>);
    type Command = Command;
    type Event = Event;

    async fn run((identity, keyring, steps): Self::Config, link: Link<Self>) {
        let reporter = Reporter::attach(link, &identity, &keyring);
        for step in steps {
            match step {
                ReadIds => reporter.read_request_ids(sigp_discv5::REQUEST_LOG),
                StartSubscriber => tracing_subscriber::fmt().init(),
                StartLogger => {
                    log::set_logger(&Logger).map(|()| log::set_max_level(log::LevelFilter::Info)).unwrap()
                }
                Line => tracing::info!(peer = %Panics, "a peer was added"),
                DebuggingLine => tracing::debug!(peer = %Panics, "a peer was added"),
                Span => drop(tracing::info_span!("session", peer = %Panics)),
            }
        }
        link.emit(&Event::Bootstrapped);
        std::future::pending().await
    }
}

macro_rules! steps {
    ($($test:ident: [$($step:ident),*] $(=> $check:literal)?,)*) => {$(
        #[seedbed::test(seeds = 1 $(, fails = $check)?)]
        fn $test(sim: &mut Sim<Tokio<Logs>>) -> Outcome {
            let config = (identity_of(sim, NodeId(0)), Keyring::of(sim, 1), vec![$($step),*]);
            sim.start("ada", config);
            sim.wait(event!(Event::Bootstrapped)).within(secs(1)).map(drop)
        }
    )*};
}

steps! {
    a_later_subscriber_gets_its_lines: [ReadIds, StartSubscriber, Line] => "no-panic",
    a_later_subscriber_gets_its_spans: [ReadIds, StartSubscriber, Span] => "no-panic",
    an_earlier_subscriber_gets_its_spans: [StartSubscriber, ReadIds, Span] => "no-panic",
    an_earlier_logger_gets_its_lines: [StartLogger, ReadIds, Line] => "no-panic",
    a_later_logger_gets_its_spans: [ReadIds, StartLogger, Span] => "no-panic",
    a_line_that_nothing_wants_is_not_shown: [ReadIds, Line, StartLogger, DebuggingLine],
    a_line_that_the_subscriber_leaves_out_is_not_shown: [ReadIds, StartSubscriber, DebuggingLine],
}
