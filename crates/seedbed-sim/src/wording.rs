//! How a scenario words its nodes' events and commands in logs.

use seedbed_machine::process::Launch;

/// Words events and commands in logs and stories. Set it with [`Sim::wording`](crate::Sim::wording).
///
/// It cannot affect the run or its log hash.
pub trait Wording<L: Launch>: 'static {
    /// The text of an event. A story takes its first word to be the event's kind. The default is its `Debug`.
    fn event_text(&self, event: &L::Event) -> String {
        format!("{event:?}")
    }

    /// The text of a command. The default is its `Debug`.
    fn command_text(&self, command: &L::Command) -> String {
        format!("{command:?}")
    }

    /// Whether the story of a failure should always leave this event out. The full log still has it.
    fn is_routine(&self, _event: &L::Event) -> bool {
        false
    }
}

/// The wording of a scenario that sets none.
pub(crate) struct DebugWording;

impl<L: Launch> Wording<L> for DebugWording {}
