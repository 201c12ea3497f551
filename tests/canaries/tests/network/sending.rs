//! The simulator takes a node's output without allocating on the nodes' heap.

use std::hint::black_box;
use std::net::SocketAddr;

use seedbed::{Context, Label, Node, Outcome, Sim, event, secs};
use serde::{Deserialize, Serialize};

/// Answers each datagram with two longer ones, so that flights are both added and reused.
/// It reports whether the heap's next free blocks were the same afterwards.
struct Doubler;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Heap {
    Unknown,
    Same,
    Changed,
}

const LENGTH_MAX: usize = 400;

fn next_blocks() -> [usize; LENGTH_MAX] {
    std::array::from_fn(|size| {
        let block = black_box(Vec::<u8>::with_capacity(size + 1));
        block.as_ptr().addr()
    })
}

impl Node for Doubler {
    type Config = ();
    type Command = ();
    type Event = Heap;

    fn boot((): &(), cx: &mut Context<Heap>) -> Self {
        Self.on_datagram(cx, cx.address(), &[]);
        Self
    }

    fn on_datagram(&mut self, cx: &mut Context<Heap>, from: SocketAddr, payload: &[u8]) {
        let Some(answer) = [0; LENGTH_MAX].get(..payload.len() + 50) else { return };
        let before = next_blocks();
        for _ in 0..2 {
            cx.send(from, answer, Label::NONE);
            cx.set_timer(secs(1), 0);
            cx.emit(&Heap::Unknown);
        }
        cx.emit(&if next_blocks() == before { Heap::Same } else { Heap::Changed });
    }
}

#[seedbed::test(seeds = 2)]
fn sending_leaves_the_nodes_heap_alone(sim: &mut Sim<Doubler>) -> Outcome {
    sim.start("ada", ());
    sim.never("the heap changed", event!(Heap::Changed)).witnessed_by(event!(Heap::Same)).during(secs(2))
}
