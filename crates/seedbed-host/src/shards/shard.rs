//! A shard's process. It takes the turns that it is offered, earliest first, and sends back their effects.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use seedbed_format::encoding::tagged;
use seedbed_format::{Failure, NodeId, VirtualTime};
use seedbed_machine::boot::BootHost;
use seedbed_machine::effects::{Effect, Effects};
use seedbed_machine::encoding::encode;
use seedbed_machine::messages::{Hint, Order};
use seedbed_machine::nodes::Nodes;
use seedbed_machine::prefetch::{Depth, prefetch};
use seedbed_machine::shards::{Key, start_of};
use seedbed_machine::streams::StackOutput;
use seedbed_machine::turn::Turn;

use super::huge_pages::HugePages;
use super::link::Link;
use super::messages::{ANY_REQUEST, Call, Reply, Request, Rest, decode, digest};
use crate::hosted::waits::DOUBT;
use crate::seal::board::{Surprise, board, miss};
use crate::seal::memory::shared_statics;
use crate::seal::printing::output::WITHHELD;
use crate::seal::traps::processor::HAS_LEAKED;
use crate::seal::{current, stop};
use crate::sharing;

/// The world needs what it offers only milliseconds later. So it wakes nobody for that, and a shard takes naps, which grow
/// while nothing is offered.
const NAPS: Range<Duration> = Duration::from_micros(50)..Duration::from_millis(50);

struct Offer {
    turn: Turn<'static>,
    timer: Option<u64>,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Inbox {
    /// In the order of the world's queue.
    offers: VecDeque<(Key, Box<Offer>)>,
    barriers: Vec<Key>,
    /// The timers that the node has lately cancelled, which the world may have offered, and when it did.
    cancelled: VecDeque<(VirtualTime, u64)>,
    /// How many turns and calls it has had since the fork.
    steps: u64,
}

impl Inbox {
    fn first_key(&self) -> Option<Key> {
        self.offers.front().map(|offer| offer.0)
    }

    fn take_next(&mut self) -> Option<Box<Offer>> {
        let (_, offer) =
            self.offers.pop_front_if(|(key, _)| self.barriers.iter().all(|barrier| barrier >= key))?;
        Some(offer)
    }

    fn forget_cancelled_before(&mut self, now: VirtualTime, notice: Duration) {
        while self.cancelled.pop_front_if(|(time, _)| *time + notice < now).is_some() {}
    }
}

pub(super) struct ShardProcess<'a> {
    link: Link<Reply, Request>,
    nodes: &'a mut dyn Nodes,
    host: &'a mut dyn BootHost,
    /// By node.
    inboxes: Vec<Inbox>,
    /// Each first offer that may be unbarred is here, among others that have been taken.
    ready: BinaryHeap<Reverse<(Key, NodeId)>>,
    #[expect(clippy::vec_box, reason = "they move between here and the inboxes")]
    spare: Vec<Box<Offer>>,
    effects: Effects,
    notice: Duration,
    nap: Duration,
    /// How often the world had waited when this shard last had nothing to do.
    waits: u64,
    /// Whether a barrier has been lifted since it chose a node. The world may need that other node at once.
    has_lifted: bool,
    /// What [`doubts`] gave at the fork.
    doubts: [bool; 2],
    huge_pages: HugePages,
    note_memory: &'a dyn Fn(),
}

/// What a turn can add to the attempt's ending, besides its effects.
fn doubts() -> [bool; 2] {
    [DOUBT.get().is_some(), HAS_LEAKED.get()]
}

impl<'a> ShardProcess<'a> {
    pub(super) fn new(
        link: Link<Reply, Request>,
        nodes: &'a mut dyn Nodes,
        host: &'a mut dyn BootHost,
        own: Range<u32>,
        note_memory: &'a dyn Fn(),
    ) -> Self {
        let (ready, spare, effects, notice, waits, has_lifted) = Default::default();
        let (inboxes, nap) = ((0..own.end).map(|_| Inbox::default()).collect(), NAPS.start);
        Self {
            link,
            nodes,
            host,
            inboxes,
            ready,
            spare,
            effects,
            notice,
            nap,
            waits,
            has_lifted,
            doubts: doubts(),
            huge_pages: HugePages::of_shard(own),
            note_memory,
        }
    }

    pub(super) fn serve(mut self) -> ! {
        loop {
            self.take_requests();
            if let Some(node) = self.next_ready() {
                self.prefetch_next();
                // A node's state is in the cache for its next turns too.
                while let Some(offer) = self.inboxes[node.index()].take_next() {
                    self.take_offer(offer);
                    self.take_requests();
                    if std::mem::take(&mut self.has_lifted) {
                        self.ready
                            .extend(self.inboxes[node.index()].first_key().map(|key| Reverse((key, node))));
                        break;
                    }
                }
            } else if !(self.is_world_waiting() && self.link.spin()) {
                self.link.sleep(ANY_REQUEST, self.nap);
                self.nap = (self.nap * 2).min(NAPS.end);
            }
        }
    }

    /// While the world is what takes the time, a nap costs it nothing.
    fn is_world_waiting(&mut self) -> bool {
        let waits = board().waits.load(Relaxed);
        std::mem::replace(&mut self.waits, waits) != waits
    }

    fn next_ready(&mut self) -> Option<NodeId> {
        self.has_lifted = false;
        self.drop_taken();
        self.ready.pop().map(|Reverse((_, node))| node)
    }

    fn drop_taken(&mut self) {
        while self
            .ready
            .peek()
            .is_some_and(|&Reverse((key, node))| self.inboxes[node.index()].first_key() != Some(key))
        {
            self.ready.pop();
        }
    }

    fn prefetch_next(&mut self) {
        if let Some(&Reverse((_, node))) = self.ready.peek() {
            self.nodes.prefetch(node, Hint::Turn(Depth::Entry));
            self.inboxes[node.index()].offers.front().into_iter().for_each(|(_, offer)| prefetch(&**offer));
        }
    }

    fn take_requests(&mut self) {
        loop {
            let mut offer = None;
            let copy = |&request: &Request, _: &[Effect], bytes: &[u8]| match request {
                Request::Offer(turn, _) | Request::Turn(turn, _) => {
                    let mut copy = self
                        .spare
                        .pop()
                        .unwrap_or_else(|| Offer { turn, timer: None, bytes: Vec::new() }.into());
                    copy.turn = turn;
                    bytes.clone_into(&mut copy.bytes);
                    offer = Some(copy);
                    (request, Vec::new())
                }
                _ => (request, bytes.to_vec()),
            };
            let Some((request, bytes)) = self.link.receive(copy) else { return };
            match (request, offer) {
                (Request::Offer(_, timer), Some(mut offer)) => {
                    offer.timer = timer;
                    self.file(offer);
                }
                (Request::Turn(turn, step), Some(offer)) => {
                    self.expect_step(turn.node, step, Surprise::Turn);
                    self.take_turn(offer);
                }
                (Request::Offer(..) | Request::Turn(..), None) => unreachable!("it has been copied"),
                (Request::Call { node, step, clocks }, _) => {
                    self.expect_step(node, step, Surprise::Call);
                    current::NOW.set(clocks.0);
                    current::SKEW.set(clocks.1);
                    self.answer(node, decode(&bytes));
                }
                (Request::Bar(node, key), _) => self.inboxes[node.index()].barriers.push(key),
                (Request::Lift(node, key), _) => {
                    let inbox = &mut self.inboxes[node.index()];
                    let place = inbox.barriers.iter().position(|&barrier| barrier == key);
                    inbox.barriers.swap_remove(place.expect("a barrier is lifted once"));
                    self.has_lifted |= inbox.first_key().is_some_and(|first| first > key);
                    self.ready.extend(inbox.first_key().map(|key| Reverse((key, node))));
                }
                (Request::Notice(notice), _) => self.notice = notice,
                (Request::Stop(node), _) => {
                    self.reply(
                        node,
                        0,
                        None,
                        Some(tagged::encode(&(sharing::uncalled(), Vec::from_iter(sharing::unkept())))),
                    );
                    // The world reads on until it has had all of that.
                    while !self.link.is_sent() {
                        self.link.sleep(ANY_REQUEST, NAPS.end);
                    }
                    stop::exit(stop::FINISHED)
                }
            }
        }
    }

    fn file(&mut self, offer: Box<Offer>) {
        let (node, key) = (offer.turn.node, (offer.turn.now, offer.turn.id));
        let offers = &mut self.inboxes[node.index()].offers;
        let place = offers.iter().rposition(|other| other.0 <= key).map_or(0, |place| place + 1);
        offers.insert(place, (key, offer));
        self.ready.extend((place == 0).then_some(Reverse((key, node))));
        self.nap = NAPS.start;
    }

    /// Gives up unless the node is where the world has it.
    fn expect_step(&mut self, node: NodeId, step: u64, otherwise: Surprise) {
        if self.inboxes[node.index()].steps != step {
            miss(otherwise);
        }
    }

    fn take_offer(&mut self, offer: Box<Offer>) {
        let inbox = &mut self.inboxes[offer.turn.node.index()];
        if offer.timer.is_some_and(|number| inbox.cancelled.iter().any(|cancelled| cancelled.1 == number)) {
            self.spare.push(offer);
        } else {
            self.take_turn(offer);
        }
    }

    fn take_turn(&mut self, offer: Box<Offer>) {
        let (turn @ Turn { node, now, .. }, _) = offer.turn.swap_bytes(&offer.bytes);
        let inbox = &mut self.inboxes[node.index()];
        let digest = digest(&turn, inbox.steps);
        inbox.steps += 1;
        self.nodes.post(turn, self.host);
        self.nodes.collect(&mut self.effects);
        self.spare.push(offer);
        self.huge_pages.count_turn();
        check_for_escape(&self.effects);
        inbox.forget_cancelled_before(now, self.notice);
        for effect in &self.effects.list {
            if let Effect::CancelTimer(number) = *effect {
                inbox.cancelled.push_back((now, number));
            }
        }
        let barred_from = self.effects.unforeseen_from(now, self.notice);
        inbox.barriers.extend(barred_from.map(start_of));
        let whole = self.effects.brief().is_none().then(|| encode(&self.effects));
        self.reply(node, digest, barred_from, whole);
    }

    fn answer(&mut self, node: NodeId, call: Call<'_>) {
        let inbox = &mut self.inboxes[node.index()];
        inbox.steps += 1;
        let answer = match call {
            Call::Tell(order) => {
                if matches!(order, Order::Crash) {
                    inbox.offers.clear();
                    inbox.cancelled.clear();
                }
                return self.nodes.tell(node, order);
            }
            Call::Ask(question) => encode(&self.nodes.ask(node, question)),
            Call::Inquire(inquiry) => encode(&self.nodes.inquire(node, inquiry, self.host)),
            Call::RunStack(now, call) => {
                let mut output = StackOutput::default();
                self.nodes.run_stack(node, now, call, &mut output);
                encode(&output)
            }
            Call::CarryOn(turn, mut effects) => {
                self.nodes.carry_on(turn, &mut effects, self.host);
                check_for_escape(&effects);
                encode(&effects)
            }
        };
        self.reply(node, 0, None, Some(answer));
    }

    /// Without an `answer`, it sends the effects of the latest turn.
    fn reply(
        &mut self,
        node: NodeId,
        digest: u64,
        barred_from: Option<VirtualTime>,
        answer: Option<Vec<u8>>,
    ) {
        if doubts() != self.doubts {
            miss(Surprise::Doubt);
        }
        shared_statics::check();
        if answer.is_some() {
            self.effects.clear();
        }
        let rest = Rest { printed: WITHHELD.take(), answer };
        let rest = if rest.printed.is_empty() && rest.answer.is_none() { Vec::new() } else { encode(&rest) };
        let (summary, brief) = (self.nodes.summary(node), self.effects.brief().unwrap_or_default());
        let reply = Reply { node, digest, summary, barred_from, brief, rest_length: rest.len() };
        self.link.send(reply, &self.effects.list, [self.effects.bytes.all(), &rest]);
        (self.note_memory)();
        self.link.wake(node.0);
    }
}

/// An escape may leave the C library half way through a call, and earlier turns of other nodes may be still to come.
fn check_for_escape(effects: &Effects) {
    if effects.failure.as_ref().is_some_and(|failure| failure.check == Failure::NO_ESCAPE) {
        miss(Surprise::Escape);
    }
}
