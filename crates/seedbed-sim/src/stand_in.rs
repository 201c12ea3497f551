//! How a scenario helps the shrinker to remove the nodes that only set a failure up.

use seedbed_format::NodeId;
use seedbed_format::schedule::Prompt;

use crate::view::View;
use seedbed_machine::process::Launch;

/// Tells the shrinker which prompt has the same effect as an event. Set it with
/// [`Sim::stand_ins`](crate::Sim::stand_ins).
///
/// A node may contact a peer only because a third node told it of that peer. With a prompt that makes it contact the
/// peer directly, the shrinker can remove the third node. The scenario's [`Prompter`](crate::Prompter) must
/// understand the prompts.
pub trait StandIns<L: Launch>: 'static {
    /// The prompt that would lead `node` directly to what this event reports, if there is one.
    fn stand_in(&self, node: NodeId, event: &L::Event, view: View<'_>) -> Option<StandIn>;
}

/// A prompt that can replace the history behind an event.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum StandIn {
    /// Makes the same request. It takes the moment and the id of the event's cause.
    Request(Prompt),
    /// Gives the node state that the event relied on. It comes just before the event's cause.
    Setup(Prompt),
}
