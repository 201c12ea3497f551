//! What waits for a paused or busy node.

use seedbed_format::streams::StreamNews;
use seedbed_format::{EventId, Signal};

use crate::queue::Due;
use crate::world::turns::InterruptedTurn;

/// Something that a node has still to do because it was paused or busy.
pub(crate) enum Waiting {
    RestOfTurn(Box<InterruptedTurn>),
    Datagram(u32),
    Timer(Due, u64),
    Synced {
        id: EventId,
        cause: EventId,
        token: u64,
        has_failed: bool,
    },
    Command {
        id: EventId,
        bytes: Vec<u8>,
    },
    /// The turn of a command that the scheduler keeps, so that a crash does not lose it.
    OverdueCommand(EventId),
    Signal(EventId, Signal),
    PortClosed(EventId),
    EndOfStall(EventId),
    StreamNews(EventId, StreamNews),
    /// The end of the pause itself.
    Resumption(EventId),
}
