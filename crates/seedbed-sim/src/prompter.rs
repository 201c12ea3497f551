//! How a scenario lets schedules, strategies and the shrinker ask things of its nodes.

use crate::message::encode;
use crate::world::{Prompts, World};
use crate::{Launch, Seen, View};
use rustc_hash::FxHashSet;
use seedbed_format::schedule::Prompt;
use seedbed_format::{EventId, NodeId};

/// Gives meaning to the prompts of a schedule. Set it with [`Sim::prompter`](crate::Sim::prompter).
pub trait Prompter<L: Launch>: 'static {
    /// Sees every event, as a monitor does, to learn what commands need (such as peers' records).
    fn observe(&mut self, _seen: &Seen<'_, L::Event>, _view: View<'_>) {}

    /// The command for a prompt whose moment has come, or `None` if it makes no sense now.
    /// The prompt's node is running; its peer may be down, or left out of the run.
    fn command(&self, prompt: &Prompt, view: View<'_>) -> Option<L::Command>;

    /// A request for a strategy that wants `node` to contact `peer` or, without a peer, to do
    /// something of its own. It must depend only on `draw`, which is 64 random bits, and on what
    /// this prompter has observed.
    fn invent(&self, node: NodeId, peer: Option<NodeId>, draw: u64, view: View<'_>) -> Option<Vec<u8>>;

    /// The prompt that would lead `node` directly to what this event reports, if there is one.
    /// The shrinker uses these to keep a conversation while it removes the nodes that started it.
    fn stand_in(&self, _node: NodeId, _event: &L::Event, _view: View<'_>) -> Option<StandIn> {
        None
    }

    /// How an event reads in logs, which it cannot otherwise affect. A text in parentheses marks
    /// bookkeeping, which the story of a failure leaves out.
    fn event_text(&self, event: &L::Event) -> String {
        format!("{event:?}")
    }

    /// How a command reads in logs.
    fn command_text(&self, command: &L::Command) -> String {
        format!("{command:?}")
    }
}

/// A prompt that can replace the history behind an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StandIn {
    /// Makes the same request. It takes the moment and the id of the event's cause.
    Request(Prompt),
    /// Gives the node state that the event relied on. It comes just before the event's cause.
    Setup(Prompt),
}

pub(crate) struct Prompting<L: Launch> {
    pub prompter: Option<Box<dyn Prompter<L>>>,
    /// The requests that events led to by themselves. Kept only if the schedule has stand-ins.
    pub natural: Option<FxHashSet<(EventId, Option<NodeId>)>>,
}

impl<L: Launch> Prompts for Prompting<L> {
    fn invent(&self, world: &World, prompt: &Prompt, draw: u64) -> Option<Vec<u8>> {
        world.host.run_outside(|| self.prompter.as_ref()?.invent(prompt.node, prompt.peer, draw, View(world)))
    }

    fn command(&self, world: &World, prompt: &Prompt) -> Option<Vec<u8>> {
        world.host.run_outside(|| self.prompter.as_ref()?.command(prompt, View(world)).as_ref().map(encode))
    }

    fn happened(&self, event: EventId, peer: Option<NodeId>) -> bool {
        self.natural.as_ref().is_some_and(|natural| natural.contains(&(event, peer)))
    }
}
