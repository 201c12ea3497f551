//! Reading request ids from the log leaves the node's own logging at work, so a panic in a line still fails the run.

use std::fmt;

use seedbed::discovery::{Command, Event, Identity, identity_of};
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_discv5::{Keyring, Reporter};
use serde::{Deserialize, Serialize};
use tracing::dispatcher::get_default;
use tracing::{Dispatch, Level};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Step {
    ReadIds,
    StartSubscriber,
    StartLogger,
    /// These three show a value that panics. The subscriber and the logger leave out debugging lines.
    Line,
    DebuggingLine,
    Span,
    /// A span whose field is worked out by code that panics, and is never shown.
    SpanThatPanics,
    /// These open a span with an empty field, fill that with the value that panics, and use the span.
    Open,
    Record,
    UseSpan,
    /// Starts a subscriber without making it the logger too.
    StartGlobal,
    /// Gives this thread a subscriber of its own.
    StartScoped,
    /// Panics if the span is enabled, or `tracing` says that there is a subscriber, even after a thread has started.
    SeeNoSubscriber,
    /// Finds the subscriber's registry, as `tracing-error` and `tracing-opentelemetry` find their layers.
    ReachRegistry,
    /// Panics if `enabled!` says yes.
    Guarded,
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
        let mut span = tracing::Span::none();
        for step in steps {
            match step {
                ReadIds => reporter.read_request_ids(seedbed_sigp::REQUEST_LOG),
                StartSubscriber => tracing_subscriber::fmt().init(),
                StartLogger => {
                    log::set_logger(&Logger).map(|()| log::set_max_level(log::LevelFilter::Info)).unwrap()
                }
                Line => tracing::info!(peer = %Panics, "a peer was added"),
                DebuggingLine => tracing::debug!(peer = %Panics, "a peer was added"),
                Span => drop(tracing::info_span!("session", peer = %Panics)),
                SpanThatPanics => drop(tracing::info_span!("session", peer = Panics.to_string())),
                Open => span = tracing::info_span!("session", peer = tracing::field::Empty),
                Record => _ = span.record("peer", tracing::field::display(Panics)),
                UseSpan => {
                    span.clone().in_scope(|| tracing::info!(parent: &span, "inside"));
                    tracing::info_span!(parent: &span, "child").follows_from(&span).in_scope(|| {});
                }
                StartGlobal => {
                    tracing::subscriber::set_global_default(tracing_subscriber::fmt().finish()).unwrap()
                }
                StartScoped => {
                    std::mem::forget(tracing::subscriber::set_default(tracing_subscriber::fmt().finish()))
                }
                SeeNoSubscriber => {
                    std::thread::spawn(|| {}).join().unwrap();
                    assert!(span.is_disabled() && !tracing::dispatcher::has_been_set());
                }
                ReachRegistry => assert!(get_default(Dispatch::is::<tracing_subscriber::Registry>)),
                Guarded => assert!(!tracing::enabled!(Level::INFO) && !tracing::event_enabled!(Level::INFO)),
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
    a_logger_gets_a_later_field: [ReadIds, StartLogger, Open, Record] => "no-panic",
    a_logger_gets_a_later_field_of_an_earlier_span: [ReadIds, Open, StartLogger, Record] => "no-panic",
    the_fields_of_a_span_are_worked_out_with_no_logger: [ReadIds, SpanThatPanics] => "no-panic",
    a_span_from_before_the_subscriber_is_kept_from_it: [ReadIds, StartLogger, Open, StartGlobal, UseSpan, Record],
    such_a_span_is_kept_from_a_scoped_subscriber: [ReadIds, Open, StartScoped, UseSpan],
    a_node_with_no_subscriber_sees_none: [ReadIds, Open, SeeNoSubscriber],
    the_subscribers_parts_can_be_reached: [ReadIds, StartSubscriber, ReachRegistry],
    only_a_subscriber_enables_guarded_code: [ReadIds, StartLogger, Guarded],
    a_subscriber_enables_guarded_code: [ReadIds, StartSubscriber, Guarded] => "no-panic",
}
