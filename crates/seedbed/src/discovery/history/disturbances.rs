//! The table of disturbances: what has disturbed each node and each pair of nodes, of which kind, and when.
//!
//! Every question asks whether a kind has been in force since some time, so the table keeps only the latest time of each.
//! A row has a fixed size, and the table does not grow with the length of a run. It knows nothing of profiles or rules:
//! [`excuses`](crate::discovery::excuses) says what each kind excuses.

use super::by_node::NodeMap;
use super::by_pair::PairMap;
use super::upcoming::{Role, Upcoming};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

macro_rules! kinds {
    ($(#[$doc:meta])* $name:ident { $($(#[$kind_doc:meta])* $kind:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum $name {
            $($(#[$kind_doc])* $kind,)*
        }

        impl $name {
            const ALL: &[$name] = &[$($name::$kind),*];
        }
    };
}

kinds! {
    /// What can disturb one node.
    OfNode {
        /// It is down, or its boot has yet to publish a record.
        Down,
        /// It is paused or stalled. If it crashes meanwhile, that lasts until its next boot.
        Paused,
        /// It is at work on a slow processor.
        Busy,
        /// It is, and has lately worked for long enough to matter to a timeout.
        Overworked,
        /// One of its threads is stalled or at work, while the others go on taking inputs.
        Stalled,
        /// It reads all that has arrived during a pause at once.
        Batched,
        /// Its sends fail, or would.
        Muted,
        /// Its cache had to forget a session. The time is that of the session's last use.
        Crowded,
        /// Peers can have seen it at another address than its first record's: a boot's, or a NAT's. This never ends.
        Moved,
        /// Its address changes while it runs, so the replies that are on their way are lost.
        Roamed,
        /// Its rate limits or bans may drop the datagram that is arriving.
        Limiting,
        /// They may do so among datagrams that it reads in any order, and so may drop any of those.
        LimitingBatch,
        /// It is not ours, and may do anything. This never ends.
        NotOurs,
    }
}

kinds! {
    /// What can disturb the datagrams between two nodes, in either direction.
    OfPair {
        /// The network lost one.
        Lost,
        /// It lost two. The table derives this from `Lost`, and the time is that of the earlier.
        LostTwice,
        /// A damaged or forged one seemed to come this way. It is also entered as lost.
        Forged,
        /// One arrived again.
        Copied,
        /// One was given, or arrived with, more than the base latency.
        Slow,
        /// Such a one is on its way. On a link that keeps order, all others wait behind it.
        Delayed,
        /// One is held back, and how late it will be is not known yet.
        Held,
        /// One reached a node that was down or had yet to publish a record.
        Unreceived,
        /// One overtook a handshake, and one of the nodes does not promise to survive that.
        Overtaken,
        /// One came from another address than its sender's last, which breaks a session.
        Rebound,
        /// One of the nodes crashed soon after it had sent to the other.
        SenderCrashed,
        /// Its receiver's rate limits or bans may have dropped one.
        Limited,
    }
}

/// The latest time at which a disturbance is known to be in force. It is kept plus one, so that zero can mean never.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Latest(u64);

impl Latest {
    /// It has begun and not ended.
    const LASTING: Latest = Latest(u64::MAX);

    fn at(time: VirtualTime) -> Latest {
        Latest(time.0.saturating_add(1))
    }

    fn extend(&mut self, time: VirtualTime) {
        *self = Latest::at(time).max(*self);
    }

    fn end(&mut self, now: VirtualTime) {
        if *self == Latest::LASTING {
            *self = Latest::at(now);
        }
    }
}

/// What has disturbed one node.
#[derive(Default)]
pub(crate) struct NodeRow([Latest; OfNode::ALL.len()]);

impl NodeRow {
    /// Whether this kind has been in force at any time from `start` on.
    #[inline]
    pub fn has(&self, kind: OfNode, start: VirtualTime) -> bool {
        self.0[kind as usize] >= Latest::at(start)
    }
}

/// What has disturbed one pair.
#[derive(Default)]
pub(crate) struct PairRow {
    latest: [Latest; OfPair::ALL.len()],
    /// How many datagrams are being held.
    held: u32,
}

impl PairRow {
    /// Whether this kind has been in force at any time from `start` on.
    #[inline]
    pub fn has(&self, kind: OfPair, start: VirtualTime) -> bool {
        self.latest[kind as usize] >= Latest::at(start)
    }
}

/// A row for each node, and one for each pair that has been disturbed.
#[derive(Default)]
pub(crate) struct Disturbances {
    nodes: NodeMap<NodeRow>,
    pairs: PairMap<PairRow>,
}

impl Disturbances {
    #[inline(always)]
    pub(super) fn prefetch(&self, upcoming: Upcoming) {
        upcoming.row(&self.nodes, upcoming.to);
        if upcoming.role == Role::Reply {
            upcoming.row(&self.nodes, upcoming.from);
            self.pairs.prefetch(upcoming.from, upcoming.to, upcoming.stage);
        }
    }

    /// The row of a node that has been added.
    #[inline]
    pub fn of_node(&self, node: NodeId) -> &NodeRow {
        self.nodes.get(node).expect("each member has a row")
    }

    /// The row of a pair, if anything has ever disturbed it.
    #[inline]
    pub fn of_pair(&self, one: NodeId, other: NodeId) -> Option<&PairRow> {
        self.pairs.get(one, other)
    }

    /// Adds a node that has not booted yet.
    pub fn add_node(&mut self, node: NodeId) {
        *self.nodes.get_mut(node) = NodeRow::default();
        self.begin(node, OfNode::Down);
    }

    /// Enters a disturbance that lasts until it is ended.
    pub fn begin(&mut self, node: NodeId, kind: OfNode) {
        self.nodes.get_mut(node).0[kind as usize] = Latest::LASTING;
    }

    /// Ends a disturbance, if it has begun. It was still in force at this instant.
    pub fn end(&mut self, node: NodeId, kind: OfNode, now: VirtualTime) {
        self.nodes.get_mut(node).0[kind as usize].end(now);
    }

    /// Enters a disturbance of a node that is in force at `time`.
    pub fn note(&mut self, node: NodeId, kind: OfNode, time: VirtualTime) {
        self.nodes.get_mut(node).0[kind as usize].extend(time);
    }

    /// Enters a disturbance of a pair that is in force at `time`. Losses must be entered in order.
    pub fn note_pair(&mut self, one: NodeId, other: NodeId, kind: OfPair, time: VirtualTime) {
        let latest = &mut self.pairs.get_mut(one, other).latest;
        if kind == OfPair::Lost {
            latest[OfPair::LostTwice as usize] = latest[OfPair::Lost as usize];
        }
        latest[kind as usize].extend(time);
    }

    /// What the table has for a pair, so that a later entry can be taken back.
    pub fn latest(&self, one: NodeId, other: NodeId, kind: OfPair) -> Latest {
        self.of_pair(one, other).map(|row| row.latest[kind as usize]).unwrap_or_default()
    }

    pub fn restore(&mut self, one: NodeId, other: NodeId, kind: OfPair, latest: Latest) {
        self.pairs.get_mut(one, other).latest[kind as usize] = latest;
    }

    /// Enters a held datagram. [`OfPair::Held`] lasts until each has been released.
    pub fn hold(&mut self, one: NodeId, other: NodeId) {
        let row = self.pairs.get_mut(one, other);
        row.held += 1;
        row.latest[OfPair::Held as usize] = Latest::LASTING;
    }

    pub fn release(&mut self, one: NodeId, other: NodeId, now: VirtualTime) {
        let row = self.pairs.get_mut(one, other);
        row.held = row.held.saturating_sub(1);
        if row.held == 0 {
            row.latest[OfPair::Held as usize].end(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::sample::select;
    use proptest::test_runner::RngSeed;

    const NODES: u32 = 3;

    #[derive(Clone, Copy, Debug)]
    enum Step {
        Begin(NodeId, OfNode),
        End(NodeId, OfNode),
        /// The number says how long ago.
        Note(NodeId, OfNode, u64),
        NotePair(NodeId, NodeId, OfPair),
        /// The number says for how long.
        Delay(NodeId, NodeId, u64),
        Hold(NodeId, NodeId),
        Release(NodeId, NodeId),
    }

    fn step() -> impl Strategy<Value = Step> {
        let node = || (0..NODES).prop_map(NodeId);
        let is_entered = |kind: &OfPair| ![OfPair::LostTwice, OfPair::Held].contains(kind);
        let of_pair = prop_oneof![Just(OfPair::Lost), select(OfPair::ALL).prop_filter("derived", is_entered)];
        prop_oneof![
            (node(), select(OfNode::ALL)).prop_map(|(node, kind)| Step::Begin(node, kind)),
            (node(), select(OfNode::ALL)).prop_map(|(node, kind)| Step::End(node, kind)),
            (node(), select(OfNode::ALL), 0..4u64).prop_map(|(node, kind, ago)| Step::Note(node, kind, ago)),
            (node(), node(), of_pair).prop_map(|(one, other, kind)| Step::NotePair(one, other, kind)),
            (node(), node(), 0..6u64).prop_map(|(one, other, time)| Step::Delay(one, other, time)),
            (node(), node()).prop_map(|(one, other)| Step::Hold(one, other)),
            (node(), node()).prop_map(|(one, other)| Step::Release(one, other)),
        ]
    }

    /// Keeps the end of every disturbance that there has ever been, with `None` for one that lasts.
    #[derive(Default)]
    struct Model {
        nodes: Vec<(NodeId, OfNode, Option<u64>)>,
        pairs: Vec<([NodeId; 2], OfPair, Option<u64>)>,
    }

    fn is_pair(ends: [NodeId; 2], one: NodeId, other: NodeId) -> bool {
        ends == [one, other] || ends == [other, one]
    }

    impl Model {
        fn take(&mut self, step: Step, now: u64) {
            match step {
                Step::Begin(node, kind) => self.nodes.push((node, kind, None)),
                Step::End(node, kind) => {
                    let lasting = self.nodes.iter_mut().filter(|entry| **entry == (node, kind, None));
                    lasting.for_each(|entry| entry.2 = Some(now));
                }
                Step::Note(node, kind, ago) => self.nodes.push((node, kind, Some(now.saturating_sub(ago)))),
                Step::NotePair(one, other, kind) => self.pairs.push(([one, other], kind, Some(now))),
                Step::Delay(one, other, time) => {
                    self.pairs.push(([one, other], OfPair::Delayed, Some(now + time)))
                }
                Step::Hold(one, other) => self.pairs.push(([one, other], OfPair::Held, None)),
                Step::Release(one, other) => {
                    let held = self
                        .pairs
                        .iter_mut()
                        .find(|(ends, _, end)| is_pair(*ends, one, other) && end.is_none());
                    held.into_iter().for_each(|entry| entry.2 = Some(now));
                }
            }
        }

        fn node_has(&self, node: NodeId, kind: OfNode, start: u64) -> bool {
            self.nodes
                .iter()
                .any(|&(of, its, end)| (of, its) == (node, kind) && end.is_none_or(|end| end >= start))
        }

        fn pair_has(&self, one: NodeId, other: NodeId, kind: OfPair, start: u64) -> bool {
            let (kind, needed) = if kind == OfPair::LostTwice { (OfPair::Lost, 2) } else { (kind, 1) };
            let since = self.pairs.iter().filter(|(_, _, end)| end.is_none_or(|end| end >= start));
            since.filter(|&&(ends, its, _)| is_pair(ends, one, other) && its == kind).count() >= needed
        }
    }

    fn enter(table: &mut Disturbances, step: Step, now: VirtualTime) {
        match step {
            Step::Begin(node, kind) => table.begin(node, kind),
            Step::End(node, kind) => table.end(node, kind, now),
            Step::Note(node, kind, ago) => table.note(node, kind, VirtualTime(now.0.saturating_sub(ago))),
            Step::NotePair(one, other, kind) => table.note_pair(one, other, kind, now),
            Step::Delay(one, other, time) => {
                table.note_pair(one, other, OfPair::Delayed, VirtualTime(now.0 + time))
            }
            Step::Hold(one, other) => table.hold(one, other),
            Step::Release(one, other) => table.release(one, other, now),
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn the_table_agrees_with_a_list_of_every_disturbance(steps in prop::collection::vec((0..3u64, step()), 0..60)) {
            let (mut table, mut model, mut now) = (Disturbances::default(), Model::default(), 0);
            let nodes = || (0..NODES).map(NodeId);
            for node in nodes() {
                table.add_node(node);
                model.take(Step::Begin(node, OfNode::Down), now);
            }
            for (wait, step) in steps {
                now += wait;
                enter(&mut table, step, VirtualTime(now));
                model.take(step, now);
            }
            for (start, node) in (0..now + 7).chain([u64::MAX]).flat_map(|start| nodes().map(move |node| (start, node))) {
                for &kind in OfNode::ALL {
                    let has = table.of_node(node).has(kind, VirtualTime(start));
                    prop_assert_eq!(has, model.node_has(node, kind, start), "{:?}", (node, kind, start));
                }
                for (peer, &kind) in nodes().flat_map(|peer| OfPair::ALL.iter().map(move |kind| (peer, kind))) {
                    let has = table.of_pair(node, peer).is_some_and(|row| row.has(kind, VirtualTime(start)));
                    prop_assert_eq!(has, model.pair_has(node, peer, kind, start), "{:?}", (node, peer, kind, start));
                }
            }
        }
    }
}
