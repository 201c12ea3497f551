//! The nodes as the world sees them once it has forked. Every turn is checked here.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use seedbed_format::encoding::tagged;
use seedbed_format::{NodeId, VirtualTime};
use seedbed_machine::boot::BootHost;
use seedbed_machine::effects::{Effect, Effects};
use seedbed_machine::encoding::encode;
use seedbed_machine::messages::{Answer, CodeId, Fate, Hint, Inquiry, Order, Question, Summary};
use seedbed_machine::nodes::Nodes;
use seedbed_machine::prefetch::{Depth, prefetch};
use seedbed_machine::process::Code;
use seedbed_machine::shards::{Key, Shards, start_of};
use seedbed_machine::streams::{StackCall, StackOutput};
use seedbed_machine::turn::Turn;
use serde::de::DeserializeOwned;

use super::huge_pages::HugePages;
use super::link::Link;
use super::messages::{ANY_REQUEST, Call, Reply, Request, Rest, decode, digest};
use crate::seal::board::{Surprise, board, miss};
use crate::seal::memory::heap::{self, Heap};
use crate::seal::memory::shared_statics;
use crate::seal::printing::output::Withheld;
use crate::seal::state::unsealed;
use crate::seal::{children, current};
use crate::sharing;

/// How often a world that waits looks whether the shard is still there.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// It gives up a shard that uses no processor time for so long. That is counted in sleeps, which stop when the world does.
const STALL_MAX: Duration = Duration::from_secs(5);
/// The memory of all processes is added up after so many turns.
const TURNS_PER_SUM: u32 = 1024;

pub(super) struct Shard {
    pub link: Link<Request, Reply>,
    pub pid: libc::pid_t,
    pub nodes: Range<u32>,
}

/// A reply that has been taken from its link.
#[derive(Default)]
struct Received {
    digest: u64,
    summary: Option<Summary>,
    barred_from: Option<VirtualTime>,
    effects: Effects,
    rest: Option<Rest>,
}

/// A node that is in a shard.
struct Remote {
    shard: usize,
    /// How many turns and calls the world has given it since the fork.
    steps: u64,
    /// As of the latest of those.
    summary: Summary,
    /// The offers that have not been posted.
    offers: Vec<Key>,
    replies: VecDeque<Box<Received>>,
}

/// The world's side of the links.
struct Exchange {
    shards: Vec<Shard>,
    /// By node.
    remote: Vec<Remote>,
    #[expect(clippy::vec_box, reason = "they move between here and the nodes")]
    spare: Vec<Box<Received>>,
    /// A bit for each shard that has been sent something, and has not been shown it.
    unpublished: u64,
}

pub(super) struct RemoteNodes {
    /// It runs the nodes that have been added since the fork.
    local: Box<dyn Nodes>,
    exchange: RefCell<Exchange>,
    /// That of the turn which has been posted, unless its node is local.
    posted: Option<Box<Received>>,
    barriers: BinaryHeap<Reverse<(Key, NodeId)>>,
    /// The barriers that shards have set for turns which the world is applying.
    own_barriers: Vec<(Key, NodeId)>,
    turns: u32,
    huge_pages: HugePages,
}

/// Gives up unless the attempt would surely have been within its limit in one process. The peaks of all its processes are added.
pub(crate) fn check_memory() {
    let of_shards: u64 = board().shards().iter().map(|shard| shard.memory.load(Relaxed)).sum();
    if of_shards > heap::least_allowance() as u64 {
        miss(Surprise::Memory);
    }
}

impl Exchange {
    #[inline]
    fn send(&mut self, node: NodeId, request: Request, bytes: &[u8]) {
        let shard = self.remote[node.index()].shard;
        self.shards[shard].link.send(request, &[], [bytes, &[]]);
        self.unpublished |= 1 << shard;
    }

    #[inline]
    fn publish(&mut self) {
        while self.unpublished != 0 {
            self.shards[self.unpublished.trailing_zeros() as usize].link.publish();
            self.unpublished &= self.unpublished - 1;
        }
    }

    /// Numbers the node's next turn or call, which in one process would see what the world has done to the shared statics.
    #[inline]
    fn next_step(&mut self, node: NodeId) -> u64 {
        shared_statics::check();
        let steps = &mut self.remote[node.index()].steps;
        std::mem::replace(steps, *steps + 1)
    }

    /// Calls come from the scenario's lines too, whose heap must not show that there are shards.
    fn send_call(&mut self, node: NodeId, call: &Call<'_>) {
        let (step, clocks) = (self.next_step(node), (current::NOW.get(), current::SKEW.get()));
        Heap::SIMULATOR.during(|| self.send(node, Request::Call { node, step, clocks }, &encode(call)));
    }

    fn call<R: DeserializeOwned>(&mut self, node: NodeId, call: &Call<'_>) -> R {
        self.send_call(node, call);
        Heap::SIMULATOR.during(|| {
            let reply = self.take_reply(node, 0, Surprise::Call);
            decode(&reply.rest.and_then(|rest| rest.answer).expect("a call has an answer"))
        })
    }

    /// Waits for the node's next reply, which must have this digest.
    #[inline]
    fn take_reply(&mut self, node: NodeId, digest: u64, otherwise: Surprise) -> Box<Received> {
        let reply = self.next_reply(node);
        if reply.digest != digest {
            miss(otherwise);
        }
        self.remote[node.index()].summary = reply.summary.expect("it has been received");
        reply.rest.iter().flat_map(|rest| &rest.printed).for_each(Withheld::print);
        reply
    }

    #[inline]
    fn next_reply(&mut self, node: NodeId) -> Box<Received> {
        let (shard, mut watch) = (self.remote[node.index()].shard, None);
        loop {
            if let Some(reply) = self.remote[node.index()].replies.pop_front() {
                return reply;
            }
            if !self.receive(shard) {
                self.wait(node, watch.get_or_insert_default());
            }
        }
    }

    /// Hands the shard's next reply to its node, and says whether one had come.
    #[inline]
    fn receive(&mut self, shard: usize) -> bool {
        let take = |reply: &Reply, list: &[Effect], bytes: &[u8]| {
            let mut received = self.spare.pop().unwrap_or_default();
            let (bytes, rest) = bytes.split_at(bytes.len() - reply.rest_length);
            received.effects.assemble(&reply.brief, list, bytes);
            (received.digest, received.summary, received.barred_from) =
                (reply.digest, Some(reply.summary), reply.barred_from);
            received.rest = (!rest.is_empty()).then(|| decode(rest));
            self.remote[reply.node.index()].replies.push_back(received);
        };
        self.shards[shard].link.receive(take).is_some()
    }

    /// Waits a while for a reply of the node's. `watch` has its shard's latest processor time, and for how long it has had it.
    #[cold]
    fn wait(&mut self, node: NodeId, watch: &mut (Duration, Duration)) {
        board().waits.fetch_add(1, Relaxed);
        self.publish();
        let Shard { link, pid, .. } = &mut self.shards[self.remote[node.index()].shard];
        link.wake(ANY_REQUEST);
        let Some(slept) = (!link.spin()).then(|| link.sleep(node.0, WATCH_INTERVAL)).flatten() else {
            return;
        };
        // A shard that has said farewell is still read to its end.
        if has_ended(*pid) && !link.spin() {
            miss(Surprise::Ended);
        }
        if link.is_other_end_idle() {
            miss(Surprise::Turn);
        }
        let used = children::cpu_time(*pid);
        *watch = (used, if used == watch.0 { watch.1 + slept } else { Duration::ZERO });
        if watch.1 >= STALL_MAX {
            miss(Surprise::Stalled);
        }
    }
}

/// It leaves the process to be waited for.
fn has_ended(pid: libc::pid_t) -> bool {
    // SAFETY: zeros are a valid description, and the call writes nothing else.
    unsealed(|| unsafe {
        let mut ended = std::mem::zeroed::<libc::siginfo_t>();
        libc::waitid(libc::P_PID, pid as _, &mut ended, libc::WEXITED | libc::WNOHANG | libc::WNOWAIT) != 0
            || ended.si_pid() != 0
    })
}

impl RemoteNodes {
    pub(super) fn new(local: Box<dyn Nodes>, shards: Vec<Shard>, summaries: Vec<Summary>) -> Self {
        let owners =
            shards.iter().enumerate().flat_map(|(number, shard)| shard.nodes.clone().map(move |_| number));
        let remote = owners
            .zip(summaries)
            .map(|(shard, summary)| Remote {
                shard,
                steps: 0,
                summary,
                offers: Vec::new(),
                replies: VecDeque::new(),
            })
            .collect();
        let exchange = Exchange { shards, remote, spare: Vec::new(), unpublished: 0 }.into();
        Self {
            local,
            exchange,
            posted: None,
            barriers: BinaryHeap::new(),
            own_barriers: Vec::new(),
            turns: 0,
            huge_pages: HugePages::of_world(),
        }
    }

    /// What is known of the node, unless it is local.
    #[inline]
    fn summary_of(&self, node: NodeId) -> Option<Summary> {
        self.exchange.borrow().remote.get(node.index()).map(|remote| remote.summary)
    }

    #[inline]
    fn is_local(&self, node: NodeId) -> bool {
        node.index() >= self.exchange.borrow().remote.len()
    }
}

/// The scenario's clocks show those of the latest turn.
#[inline]
fn set_clocks(turn: &Turn<'_>) {
    current::NOW.set(turn.now);
    current::SKEW.set(turn.skew);
}

impl Nodes for RemoteNodes {
    fn add_code(&mut self, code: Code) -> CodeId {
        self.local.add_code(code)
    }

    fn post(&mut self, turn: Turn<'_>, host: &mut dyn BootHost) {
        let (node, key) = (turn.node, (turn.now, turn.id));
        if self.is_local(node) {
            return self.local.post(turn, host);
        }
        let exchange = self.exchange.get_mut();
        let (step, offers) = (exchange.next_step(node), &mut exchange.remote[node.index()].offers);
        let is_offered =
            offers.iter().position(|&offer| offer == key).map(|place| offers.swap_remove(place)).is_some();
        // Those were of timers that have been cancelled. Had the node taken one, the digest would show that.
        offers.retain(|offer| offer.0 >= turn.now);
        if !is_offered {
            let (bare, bytes) = turn.swap_bytes(&[]);
            exchange.send(node, Request::Turn(bare, step), bytes);
        }
        let mut reply = exchange.take_reply(node, digest(&turn, step), Surprise::Turn);
        if let Some(whole) = reply.rest.take().and_then(|rest| rest.answer) {
            reply.effects = decode(&whole);
        }
        self.own_barriers.extend(reply.barred_from.map(|time| (start_of(time), node)));
        self.posted = Some(reply);
        set_clocks(&turn);
        self.huge_pages.count_turn();
        self.turns = self.turns.wrapping_add(1);
        if self.turns.is_multiple_of(TURNS_PER_SUM) {
            check_memory();
        }
    }

    fn collect(&mut self, out: &mut Effects) {
        let Some(mut reply) = self.posted.take() else { return self.local.collect(out) };
        std::mem::swap(out, &mut reply.effects);
        self.exchange.get_mut().spare.push(reply);
    }

    fn carry_on(&mut self, turn: Turn<'_>, effects: &mut Effects, host: &mut dyn BootHost) {
        if self.is_local(turn.node) {
            return self.local.carry_on(turn, effects, host);
        }
        *effects = self.exchange.get_mut().call(turn.node, &Call::CarryOn(turn, std::mem::take(effects)));
        set_clocks(&turn);
    }

    fn tell(&mut self, node: NodeId, order: Order) {
        if self.is_local(node) {
            return self.local.tell(node, order);
        }
        // In one process it would keep blocks of the scenario's heap, and free those of what it replaces.
        if matches!(order, Order::SetUp(_) | Order::ReplaceProgram(_)) {
            miss(Surprise::Setup);
        }
        let (exchange, is_crash) = (self.exchange.get_mut(), matches!(order, Order::Crash));
        exchange.send_call(node, &Call::Tell(order));
        if is_crash {
            // The shard drops the offers, but the next boot may yet get some of those inputs.
            let remote = &mut exchange.remote[node.index()];
            remote.summary = Summary::DOWN;
            std::mem::take(&mut remote.offers).into_iter().for_each(|key| self.bar(node, key));
        }
    }

    fn ask(&self, node: NodeId, question: Question<'_>) -> Answer {
        match (self.summary_of(node), question) {
            (None, question) => self.local.ask(node, question),
            (Some(summary), Question::LiveBytes) => Answer::Count(summary.live_bytes),
            (Some(summary), Question::Handles) => Answer::Handles(summary.handles),
            (Some(summary), Question::MayBeDeadlocked) => Answer::Whether(summary.may_be_deadlocked),
            (Some(_), question) => self.exchange.borrow_mut().call(node, &Call::Ask(question)),
        }
    }

    fn summary(&self, node: NodeId) -> Summary {
        self.summary_of(node).unwrap_or_else(|| self.local.summary(node))
    }

    fn inquire(&mut self, node: NodeId, inquiry: Inquiry<'_>, host: &mut dyn BootHost) -> Answer {
        match (self.summary_of(node), inquiry) {
            (None, inquiry) => self.local.inquire(node, inquiry, host),
            (Some(Summary { idles: true, .. }), Inquiry::Fate(..)) => Answer::Fate(Fate::Idles),
            (Some(_), inquiry) => self.exchange.get_mut().call(node, &Call::Inquire(inquiry)),
        }
    }

    fn run_stack(&mut self, node: NodeId, now: VirtualTime, call: StackCall<'_>, out: &mut StackOutput) {
        if self.is_local(node) {
            return self.local.run_stack(node, now, call, out);
        }
        *out = self.exchange.get_mut().call(node, &Call::RunStack(now, call));
    }

    fn prefetch(&self, node: NodeId, hint: Hint) {
        let exchange = self.exchange.borrow();
        let Some(remote) = exchange.remote.get(node.index()) else { return self.local.prefetch(node, hint) };
        match (hint, || remote.replies.front()) {
            (Hint::Turn(Depth::Entry), _) => prefetch(remote),
            (Hint::Turn(Depth::Boot), first) => {
                prefetch(remote.offers.as_slice());
                first().into_iter().for_each(prefetch);
            }
            (Hint::Turn(Depth::Parts), first) => first().into_iter().for_each(|reply| prefetch(&**reply)),
            (Hint::Turn(Depth::Kernel), first) => first().into_iter().for_each(|reply| {
                prefetch(reply.effects.list.as_slice());
                prefetch(reply.effects.bytes.all());
            }),
            _ => {}
        }
    }

    fn shards(&mut self) -> Option<&mut dyn Shards> {
        Some(self)
    }
}

impl Shards for RemoteNodes {
    fn set_notice(&mut self, notice: Duration) {
        let exchange = self.exchange.get_mut();
        for number in 0..exchange.shards.len() {
            exchange.send(NodeId(exchange.shards[number].nodes.start), Request::Notice(notice), &[]);
        }
    }

    fn offer(&mut self, turn: &Turn<'_>, timer: Option<u64>) {
        let exchange = self.exchange.get_mut();
        let Some(remote) = exchange.remote.get_mut(turn.node.index()) else { return };
        remote.offers.push((turn.now, turn.id));
        let (bare, bytes) = turn.swap_bytes(&[]);
        exchange.send(turn.node, Request::Offer(bare, timer), bytes);
    }

    fn bar(&mut self, node: NodeId, key: Key) {
        if !self.is_local(node) {
            self.exchange.get_mut().send(node, Request::Bar(node, key), &[]);
            self.barriers.push(Reverse((key, node)));
        }
    }

    fn reach(&mut self, reached: Key) {
        let exchange = self.exchange.get_mut();
        while let Some((key, node)) = self.own_barriers.pop() {
            exchange.send(node, Request::Lift(node, key), &[]);
        }
        while let Some(&Reverse((key, node))) = self.barriers.peek().filter(|first| first.0.0 < reached) {
            self.barriers.pop();
            exchange.send(node, Request::Lift(node, key), &[]);
        }
        exchange.publish();
    }

    fn stop(&mut self) {
        let exchange = self.exchange.get_mut();
        let firsts = Vec::from_iter(exchange.shards.iter().map(|shard| NodeId(shard.nodes.start)));
        firsts.iter().for_each(|&node| exchange.send(node, Request::Stop(node), &[]));
        exchange.shards.iter_mut().for_each(|shard| shard.link.wake(ANY_REQUEST));
        for node in firsts {
            // The turns that come before it are of no use.
            let farewell =
                std::iter::repeat_with(|| exchange.next_reply(node)).find(|reply| reply.digest == 0);
            let lists = farewell.and_then(|reply| reply.rest?.answer).expect("a farewell has an answer");
            let (uncalled, unkept): (Vec<_>, Vec<_>) =
                tagged::decode(&lists).expect("both ends are of one build");
            sharing::merge_shard(&uncalled, &unkept);
        }
        board().end_shards();
    }
}
