//! `guided`: many small experiments at once, each aimed by what its nodes are doing.
//!
//! Races involve few nodes, so the nodes are divided into groups of two to four. Each group has an *episode*: for a
//! few seconds its members are prompted to talk to each other, under a [`FaultMix`] of their own. Each episode is
//! drawn independently, so one run tries hundreds of mixes but joins the network only once. Afterwards the members
//! rest and are then prompted once more, which lets a liveness check see lasting damage long before the run ends.
//!
//! An episode's faults are tied to its datagrams and writes. To reach the moments between those, every node also has
//! random [`Outages`]. They are rare while an episode is disturbing the node, and frequent otherwise.
//!
//! A node that is stuck looks idle, and a restart cures it. Without prompts nothing shows the damage before that, so
//! three such runs in four leave it to the episodes to restart the nodes that have sent anything.
//!
//! | Disturbance | What it reaches |
//! | --- | --- |
//! | Drop, delay or copy a datagram, sometimes with one lateness for the whole episode | Retries, duplicates, and whole conversations replayed |
//! | Hold a datagram or its copy until a later event of the pair | Stale packets in a new state |
//! | Hold it while one end restarts and they start talking again | Packets from an earlier boot |
//! | Deliver it, or prompt a request, 20 µs to 5 ms from a timer's deadline | Narrow races with timeouts |
//! | Prompt a request while it is in flight, from either end or a third node | Crossed and parallel handshakes |
//! | Restart a node just after a send or delivery, or while it has unsynced writes | Restarts inside handshakes, replies and syncs |
//! | Fill a node's disk, or fail its syncs, while it has unsynced writes | Errors in the middle of a save |
//! | Pause a node, often until just past a timer | Inputs that pile up at one instant |
//! | Cut a link or isolate a node, in one or both directions | Bursts of loss |
//!
//! About one episode in eight is gentle: it loses at most one datagram. A node whose episodes have seen no datagram of
//! its own for 2 s is restarted about every 3 s, and any other about once a minute. Pauses come half as often, and cuts
//! a quarter as often.
//!
//! If the longest fault is over 2 s, half of all runs also have long outages, about 5 s apart, during which no other
//! node is restarted. A command from `command_within` is mostly moved to 1 ns before or after another input of its
//! node.
//!
//! Without a prompter, episodes form around whatever traffic and unsynced writes the scenario makes. An attempt is one
//! schedule from boot to end: no strategy branches from a snapshot.

mod commands;
mod fault_mix;
mod long_outages;
mod odds;
mod planner;

use super::holds::Holds;
use super::interface::{Move, Strategy};
use super::outages::{Gaps, Outages};
use super::ticks::Ticks;
use super::view::{HandledEvent, HandledInput, Outgoing, RunView};
use crate::dice::Dice;
use crate::faults::Faults;
use commands::CommandAimer;
use fault_mix::{FaultMix, share};
use long_outages::LongOutages;
use planner::Planner;
use seedbed_format::schedule::Fate;
use seedbed_format::{Kind, NodeId, VirtualTime};
use seedbed_node::{millis, secs};
use std::collections::VecDeque;
use std::time::Duration;

/// How often free nodes are assigned to episodes.
const TICK: Duration = millis(50);

/// A node is idle once no episode of its own has seen a datagram to or from it for this long.
const IDLE_AFTER: Duration = secs(2);
const IDLE_GAPS: Gaps =
    Gaps { restart: secs(3), pause: Some(secs(6)), partition: Some(secs(12)), length: millis(1)..secs(2) };
const BUSY_GAPS: Gaps = Gaps {
    restart: secs(60),
    pause: Some(secs(120)),
    partition: Some(secs(240)),
    length: millis(1)..secs(2),
};
const SPARED_GAPS: Gaps = Gaps { restart: secs(3600), ..BUSY_GAPS };

/// A few seconds in which a group of nodes is disturbed by one mix of faults.
struct Episode {
    group: Vec<NodeId>,
    mix: FaultMix,
    end: VirtualTime,
}

/// What the strategy remembers about a node.
#[derive(Clone, Copy, Default)]
struct NodeHistory {
    /// The number of its latest episode, which may be over.
    episode: Option<usize>,
    /// When it may join another episode.
    free_at: VirtualTime,
    /// The node that it last sent a datagram to.
    last_peer: Option<NodeId>,
    /// When it counts as idle, unless its episode sees more of its traffic.
    idle_at: VirtualTime,
}

impl NodeHistory {
    /// How often the node has random outages just now.
    fn gaps(&self, spares_senders: bool, view: &dyn RunView) -> &'static Gaps {
        if spares_senders && self.last_peer.is_some() && !view.can_prompt() {
            &SPARED_GAPS
        } else if self.idle_at <= view.now() {
            &IDLE_GAPS
        } else {
            &BUSY_GAPS
        }
    }
}

pub(super) struct Guided {
    dice: Dice,
    ticks: Ticks,
    outages: Outages,
    /// Whether a node that has sent a datagram gets [`SPARED_GAPS`], if this run has no prompts.
    spares_senders: bool,
    long_outages: LongOutages,
    commands: CommandAimer,
    holds: Holds,
    /// The episodes in the order in which they began. Those at the front are removed once they are over.
    episodes: VecDeque<Episode>,
    /// The number of the episode at the front.
    first_episode: usize,
    nodes: Vec<NodeHistory>,
    /// The kinds of packet seen so far.
    kinds: Vec<Kind>,
}

impl Guided {
    pub fn new(dice: Dice) -> Self {
        Self {
            ticks: Ticks::every(TICK),
            outages: Outages::new(dice.fork(0)),
            spares_senders: Dice::new(dice.fork(1).bits(), "spares senders").chance(3, 4),
            long_outages: LongOutages::new(Dice::new(dice.fork(1).bits(), "long outages")),
            commands: CommandAimer::new(Dice::new(dice.fork(1).bits(), "commands")),
            dice,
            holds: Holds::default(),
            episodes: VecDeque::new(),
            first_episode: 0,
            nodes: Vec::new(),
            kinds: Vec::new(),
        }
    }

    /// Makes sure that this many nodes have a [`NodeHistory`].
    fn make_room(&mut self, nodes: usize) {
        self.nodes.resize(self.nodes.len().max(nodes), NodeHistory::default());
    }

    /// The index in `episodes` of the episode that the node is in.
    fn episode_of(&self, node: NodeId, now: VirtualTime) -> Option<usize> {
        self.nodes[node.index()]
            .episode?
            .checked_sub(self.first_episode)
            .filter(|&episode| now < self.episodes[episode].end)
    }

    fn planner<'a>(
        &'a mut self,
        episode: usize,
        view: &'a dyn RunView,
        moves: &'a mut Vec<Move>,
    ) -> Planner<'a> {
        let Episode { group, mix, .. } = &mut self.episodes[episode];
        Planner { view, moves, group, mix, dice: &mut self.dice, holds: &mut self.holds, kinds: &self.kinds }
    }

    fn start_episode(&mut self, group: Vec<NodeId>, view: &dyn RunView, moves: &mut Vec<Move>) -> usize {
        let longest = view.longest_fault();
        // Without prompts an episode has only the scenario's own traffic, so it disturbs all of it and needs no rest.
        let mix = FaultMix::draw(&mut self.dice, longest, !view.can_prompt());
        let typical_rest = share(longest, odds::REST);
        let rest = if view.can_prompt() {
            self.dice.spread(typical_rest / 4..typical_rest * 4)
        } else {
            Duration::ZERO
        };
        while self.episodes.pop_front_if(|oldest| oldest.end <= view.now()).is_some() {
            self.first_episode += 1;
        }
        let (episode, end) = (self.episodes.len(), view.now() + mix.length);
        for node in &group {
            let history = &mut self.nodes[node.index()];
            (history.episode, history.free_at) = (Some(self.first_episode + episode), end + rest);
        }
        self.episodes.push_back(Episode { group, mix, end });
        if view.can_prompt() {
            self.planner(episode, view, moves).plan_prompts();
        }
        episode
    }

    /// Divides the free nodes into groups, and starts an episode for each. A node is often grouped with its last peer.
    fn assign_free_nodes(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        let nodes = (0..view.declared() as u32).map(NodeId);
        let mut free: Vec<_> = nodes
            .clone()
            .filter(|&node| self.nodes[node.index()].free_at <= view.now() && view.is_running(node))
            .collect();
        self.dice.shuffle(&mut free);
        // A single free node waits for another to become free, unless it is the only node that is up.
        let group_min = if nodes.filter(|&node| view.is_up(node)).count() == 1 { 1 } else { 2 };
        while free.len() >= group_min
            && let Some(lead) = free.pop()
        {
            let recent_peer =
                self.nodes[lead.index()].last_peer.filter(|_| self.dice.chance(odds::RECENT_PEER, 1000));
            if let Some(place) = free.iter().position(|&node| Some(node) == recent_peer) {
                let last = free.len() - 1;
                free.swap(place, last);
            }
            let others = if self.dice.chance(odds::LARGE_GROUP, 1000) {
                2 + usize::from(self.dice.chance(1, 3))
            } else {
                1
            };
            let mut group = free.split_off(free.len().saturating_sub(others));
            group.push(lead);
            self.start_episode(group, view, moves);
        }
    }
}

impl Strategy for Guided {
    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.commands.on_send(datagram, view, moves);
        if view.allowed().is_empty() {
            return;
        }
        let Outgoing { from, to, label, .. } = *datagram;
        self.make_room(view.declared().max(to.index() + 1));
        self.nodes[from.index()].last_peer = Some(to);
        let kind = self.kinds.iter().position(|&seen| seen == label.kind).unwrap_or_else(|| {
            self.kinds.push(label.kind);
            self.kinds.len() - 1
        });
        let episode = match [from, to].map(|node| self.episode_of(node, view.now())) {
            [Some(one), Some(other)] if one == other => Some(one),
            [None, None] if !view.can_prompt() => Some(self.start_episode(vec![from, to], view, moves)),
            [Some(episode), _] if self.episodes[episode].mix.drops_outside_traffic => {
                return moves.push(Move::Fate(Fate::Drop));
            }
            episodes => episodes
                .into_iter()
                .flatten()
                .find(|&episode| self.episodes[episode].mix.disturbs_outside_traffic),
        };
        if let Some(episode) = episode {
            for node in [from, to].into_iter().filter(|node| self.episodes[episode].group.contains(node)) {
                self.nodes[node.index()].idle_at = view.now() + IDLE_AFTER;
            }
            self.planner(episode, view, moves).on_send(datagram, kind);
        }
    }

    fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.holds.after_event(event, view, moves);
        self.commands.after_event(event, view, moves);
        let unsynced = view.has_unsynced_writes(event.node);
        if unsynced {
            self.outages.disk_faults.aim(event, view, moves);
        }
        if !unsynced && matches!(event.input, HandledInput::Datagram { .. }) {
            return;
        }
        self.make_room(view.declared());
        let mut episode = self.episode_of(event.node, view.now());
        // A node that writes is worth restarting, even if it has nobody to talk to.
        if episode.is_none() && unsynced && !view.can_prompt() && view.allowed().contains(Faults::RESTART) {
            episode = Some(self.start_episode(vec![event.node], view, moves));
        }
        if let Some(episode) = episode {
            self.planner(episode, view, moves).after_event(event, unsynced);
        }
    }

    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        let until = self.ticks.next(view, moves);
        self.make_room(view.declared());
        let gaps_of = |node: NodeId| self.nodes[node.index()].gaps(self.spares_senders, view);
        // A restart would clear the very timers that a long outage is meant to outlast.
        if !view.has_long_outage() {
            self.outages.draw(view, until, gaps_of, moves);
        }
        self.long_outages.draw(view, until, moves);
        if view.can_prompt() {
            self.assign_free_nodes(view, moves);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Links;
    use crate::strategy::{PendingCommand, PendingTimer};
    use seedbed_format::EventId;

    /// A run at this time, which has no prompter. Starting an episode in it needs nothing but the time.
    struct At(VirtualTime);

    impl RunView for At {
        fn now(&self) -> VirtualTime {
            self.0
        }
        fn allowed(&self) -> Faults {
            Faults::all()
        }
        fn longest_fault(&self) -> Duration {
            secs(2)
        }
        fn allows_long_outage(&self) -> bool {
            unreachable!()
        }
        fn has_long_outage(&self) -> bool {
            unreachable!()
        }
        fn commands(&self, _: NodeId) -> &[PendingCommand] {
            unreachable!()
        }
        fn can_prompt(&self) -> bool {
            false
        }
        fn links(&self) -> &Links {
            unreachable!()
        }
        fn base_latency(&self, _: EventId) -> Duration {
            unreachable!()
        }
        fn declared(&self) -> usize {
            unreachable!()
        }
        fn is_present(&self, _: NodeId) -> bool {
            unreachable!()
        }
        fn is_up(&self, _: NodeId) -> bool {
            unreachable!()
        }
        fn is_running(&self, _: NodeId) -> bool {
            unreachable!()
        }
        fn has_unsynced_writes(&self, _: NodeId) -> bool {
            unreachable!()
        }
        fn timers(&self, _: NodeId) -> Box<dyn Iterator<Item = PendingTimer>> {
            unreachable!()
        }
    }

    #[test]
    fn an_episode_is_forgotten_once_it_is_over_and_no_sooner() {
        let mut guided = Guided::new(Dice::new(1, "episodes"));
        let mut ends = Vec::new();
        guided.nodes.resize(1000, NodeHistory::default());
        for node in (0..1000).map(NodeId) {
            let view = At(VirtualTime::ZERO + millis(200) * (node.0 + 1));
            let episode = guided.start_episode(vec![node], &view, &mut Vec::new());
            ends.push((node, guided.episodes[episode].end));
            for &(node, end) in &ends {
                let group =
                    guided.episode_of(node, view.now()).map(|episode| guided.episodes[episode].group.clone());
                assert_eq!(group, (view.now() < end).then(|| vec![node]));
            }
        }
        assert!(guided.episodes.len() < 100);
    }

    #[test]
    fn most_runs_spare_a_node_that_has_fallen_silent_and_none_spares_one_that_never_sent() {
        let runs_that_restart_it_often = |last_peer| {
            let node = NodeHistory { last_peer, ..NodeHistory::default() };
            let runs = (0..100).map(|seed| Guided::new(Dice::new(seed, "outages")));
            runs.filter(|run| node.gaps(run.spares_senders, &At(VirtualTime::ZERO)).restart <= secs(3))
                .count()
        };
        assert_eq!(runs_that_restart_it_often(None), 100);
        assert!((10..40).contains(&runs_that_restart_it_often(Some(NodeId(1)))));
    }
}
