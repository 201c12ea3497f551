//! TM9. A span from before the node's subscriber is shown to subscribers, if the node is overheard.

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use tracing_subscriber::{Layer, layer::Context as Cx, prelude::*, registry::LookupSpan};
struct Strict;
impl<S: tracing::Subscriber + for<'a> LookupSpan<'a>> Layer<S> for Strict {
    fn on_event(&self, event: &tracing::Event<'_>, cx: Cx<'_, S>) {
        if let Some(id) = event.parent() {
            cx.span(id).expect("a parent exists");
        }
    }
}
struct Logs;
impl BlockingNode for Logs {
    type Config = String;
    type Command = ();
    type Event = ();
    fn main(steps: String, link: Link<Blocking<Self>>) {
        let mut span = tracing::Span::none();
        for step in steps.split(',') {
            match step {
                "ids" => link.overhear(|_| false, |_| {}),
                "strict" => tracing_subscriber::registry().with(Strict).init(),
                "scoped" => {
                    std::mem::forget(tracing::subscriber::set_default(tracing_subscriber::fmt().finish()))
                }
                "open" => span = tracing::info_span!("session"),
                "line" => tracing::info!(parent: &span, "fine"),
                "child" => tracing::info_span!(parent: &span, "child").in_scope(|| tracing::info!("fine")),
                _ => unreachable!(),
            }
        }
        link.emit(&());
        link.blocking_command();
    }
}
#[seedbed::scenario(params(steps = "ids"))]
fn logs(sim: &mut Sim<Blocking<Logs>>) -> Outcome {
    let steps = sim.param("steps")?;
    sim.start("ada", steps);
    sim.wait(event!(())).within(secs(1)).map(drop)
}
