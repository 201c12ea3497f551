//! What the world and a shard say to each other. Turns and their usual effects are copied as they are, and the rest is encoded.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use seedbed_format::{NodeId, VirtualTime};
use seedbed_machine::effects::{Brief, Effects};
use seedbed_machine::messages::{Inquiry, Order, Question, Summary};
use seedbed_machine::shards::Key;
use seedbed_machine::streams::StackCall;
use seedbed_machine::turn::Turn;
use serde::{Deserialize, Serialize};

use crate::seal::printing::output::Withheld;

/// What a shard sleeps for.
pub(super) const ANY_REQUEST: u32 = 0;

/// The head of a message to a shard.
#[derive(Clone, Copy)]
pub(super) enum Request {
    /// A turn that will probably come, and the number of its timer. The bytes are its input's.
    Offer(Turn<'static>, Option<u64>),
    /// The same for a turn that the world has posted without an offer, as the node's step with this number.
    Turn(Turn<'static>, u64),
    /// The bytes are a [`Call`], which is the node's step with this number. The clocks are those of the run's latest turn.
    Call {
        node: NodeId,
        step: u64,
        clocks: (VirtualTime, i64),
    },
    Bar(NodeId, Key),
    Lift(NodeId, Key),
    Notice(Duration),
    /// The shard is to end. It answers in the name of this node, with what its hooks have to report.
    Stop(NodeId),
}

/// Any other use of a node. All but `Tell` have an answer.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it is encoded as soon as it is made")]
pub(super) enum Call<'a> {
    Tell(Order),
    Ask(#[serde(borrow)] Question<'a>),
    Inquire(#[serde(borrow)] Inquiry<'a>),
    RunStack(VirtualTime, #[serde(borrow)] StackCall<'a>),
    CarryOn(#[serde(borrow)] Turn<'a>, Effects),
}

/// The head of a message from a shard. Its bytes are those of the effects, and then any [`Rest`].
#[derive(Clone, Copy)]
pub(super) struct Reply {
    pub node: NodeId,
    /// The [`digest`] of the turn that the node took, or zero for an answer.
    pub digest: u64,
    pub summary: Summary,
    /// From when on the shard has barred the node, until the world has applied this turn.
    pub barred_from: Option<VirtualTime>,
    pub brief: Brief,
    pub rest_length: usize,
}

/// The parts of a reply that few have.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rest {
    pub printed: Vec<Withheld>,
    /// The encoded answer to a call, or effects that have no [`Brief`].
    pub answer: Option<Vec<u8>>,
}

/// It covers all of a turn, with its bytes, and how many turns and calls the node has had before.
#[inline]
pub(super) fn digest(turn: &Turn<'_>, step: u64) -> u64 {
    FixedState::with_seed(0).hash_one((step, turn)) | 1
}

pub(super) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("both ends are of one build")
}
