//! Where the nodes of two builds first act differently.
//!
//! A node is compared for as long as it has been given the same in both logs, and has had outputs of the same kinds. From
//! there it has *parted*, and so has any node that hears from it. All that follows is noise. Other nodes go on being
//! compared, so one difference does not hide those elsewhere in the network. A [leaf](super::leaves) parts nobody.
//!
//! Every input and output is thus equal, in a listed difference, or behind one. If the first node to part was given other
//! inputs, a node caused that in a way that is no output, such as by closing a socket, and those inputs are the difference.
//! So is the end of a run, if nothing explains why it comes at another time.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use seedbed_format::deed::{Input, Output};
use seedbed_format::{Difference, NodeId, VirtualTime};

use super::instants::{Instant, Moments};
use super::leaves::{Leaf, Way, digest};
use super::likeness::{Likeness, identity};
use super::naming::{family, joined, kind, noun};
use crate::error::Error;

/// For how long an output may be put off in favour of another, and lean no way.
const SOON: Duration = Duration::from_secs(3);
/// The kind in which two instants differ if they are [reordered](Likeness::is_reordered).
const ORDER: &str = "datagrams: their order to one address";
/// The occasion of a difference that is in what a node was given.
const OTHER_INPUTS: &str = "other inputs";

/// Where a difference shows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sighting {
    pub time: VirtualTime,
    pub node: NodeId,
    /// A node that it dealt with then.
    pub peer: Option<NodeId>,
    /// The position of that instant in the new log, or else in the old.
    pub index: u64,
}

/// The leaves in which an instant differs.
pub(super) struct Differing<'a> {
    pub time: VirtualTime,
    pub node: NodeId,
    pub leaves: &'a [Leaf<'a>],
    /// The outputs of the old build, and those of the new.
    pub outputs: [&'a [Output]; 2],
    /// Whether the node has drawn other random words by then, or has had another payload from one that had.
    pub has_other_draws: bool,
}

/// What two logs have in common, and what not.
#[derive(Debug, Default)]
pub(super) struct Parting {
    /// The distinct differences, each where it first shows.
    pub sightings: HashMap<Difference, Sighting>,
    /// The same, as they were found.
    found: Vec<Difference>,
    /// Whether there was no room for one.
    pub is_full: bool,
    pub is_shuffled: bool,
    /// When each node that has parted did.
    pub parted_at: HashMap<NodeId, VirtualTime>,
    /// The outputs of both logs, and those of them that were compared.
    pub outputs: u64,
    pub compared: u64,
    /// For each sort of output and first word, whether one was compared.
    families: BTreeMap<&'static str, BTreeMap<String, bool>>,
    /// How many differences it may list.
    room: usize,
    /// The leaves that are listed, each with its occasion.
    leaves: HashSet<(String, String, Way)>,
    /// Since when each node [has other draws](Differing::has_other_draws).
    redrawn_at: HashMap<NodeId, VirtualTime>,
    surpluses: BTreeMap<NodeId, Surplus>,
    names: HashSet<String>,
}

/// The outputs at which a node has parted.
#[derive(Debug)]
struct Surplus {
    sighting: Sighting,
    occasion: String,
    kinds: BTreeMap<String, i64>,
    is_interrupted: bool,
    /// How many of each identity the old build has had that the new one has not made up for since, and the reverse.
    owed: [HashMap<u64, u64>; 2],
}

impl Parting {
    /// Reads both logs to their ends. It lists as many differences as there is `room` for.
    pub fn of(
        mut moments: Moments,
        room: usize,
        on_leaves: &mut dyn FnMut(Differing<'_>),
    ) -> Result<Self, Error> {
        let (mut parting, mut last) = (Self { room, ..Self::default() }, (NodeId(0), 0));
        while let Some(time) = moments.advance()? {
            let is_in_both = moments.ends().iter().all(|&end| time <= end);
            for (node, instants) in &moments.instants {
                let is_compared = is_in_both && parting.compare(time, *node, instants, on_leaves);
                parting.count(instants, is_compared);
                if is_in_both {
                    last = (*node, instants[1].index);
                }
            }
        }
        let [old, new] = moments.ends();
        if old != new && parting.parted_at.is_empty() {
            let sighting = Sighting { time: old.min(new), node: last.0, peer: None, index: last.1 };
            parting.note(sighting, "its end", [("the run: its length".into(), Way::of(new.cmp(&old)))]);
        }
        for Surplus { sighting, occasion, kinds, is_interrupted, owed } in
            std::mem::take(&mut parting.surpluses).into_values()
        {
            // If a turn was cut short, or each build puts off what the other does first, that may be a swap, and so shows
            // neither more nor less.
            let is_swap = is_interrupted || owed.iter().all(|owed| owed.values().max() == Some(&0));
            let way = |net: i64| if is_swap { Way::Other } else { Way::of(net.cmp(&0)) };
            parting.note(sighting, &occasion, kinds.into_iter().map(|(kind, net)| (kind, way(net))));
        }
        Ok(parting)
    }

    /// See [`Twins::differences`](seedbed_format::Twins::differences). The first votes, so those of one instant keep the order of
    /// their leaves. Any order by their ways would make a list of random numbers lean.
    pub fn differences(&self) -> Vec<(Difference, u64)> {
        let mut found = Vec::from_iter(self.found.iter().map(|it| (it, self.sightings[it])));
        found.sort_by_key(|(_, at)| (at.time, at.index));
        found.into_iter().map(|(difference, at)| (difference.clone(), at.index)).collect()
    }

    /// See [`Twins::families`](seedbed_format::Twins::families).
    pub fn families(&self) -> BTreeMap<String, bool> {
        let all = self.families.iter().flat_map(|(sort, names)| names.iter().map(move |it| (sort, it)));
        all.map(|(sort, (name, &is_compared))| (joined((sort, name)), is_compared)).collect()
    }

    fn count(&mut self, instants: &[Instant; 2], is_compared: bool) {
        for (sort, name) in instants.iter().flat_map(|instant| &instant.outputs).map(family) {
            self.outputs += 1;
            self.compared += u64::from(is_compared);
            let names = self.families.entry(sort).or_default();
            if let Some(was_compared) = names.get_mut(name) {
                *was_compared |= is_compared;
            } else if names.len() < self.room {
                names.insert(name.into(), is_compared);
            }
        }
    }

    /// Says whether the outputs could be compared.
    fn compare(
        &mut self,
        time: VirtualTime,
        node: NodeId,
        instants @ [old, new]: &[Instant; 2],
        on_leaves: &mut dyn FnMut(Differing<'_>),
    ) -> bool {
        self.names.extend(instants.iter().filter_map(|instant| instant.name.clone()));
        if self.parted_at.contains_key(&node) {
            self.surpluses.get_mut(&node).into_iter().for_each(|surplus| surplus.make_up(time, instants));
            return false;
        }
        let sighting = || {
            let index = if new.draws.is_some() { new.index } else { old.index };
            Sighting { time, node, peer: new.peers().chain(old.peers()).next(), index }
        };
        if !old.has_inputs_of(new) || new.inputs.iter().any(|input| is_from(&self.parted_at, input)) {
            if self.parted_at.is_empty() {
                self.note(sighting(), OTHER_INPUTS, other_inputs(old, new));
            }
            self.parted_at.insert(node, time);
            return false;
        }
        let is_told = |(old, new)| old != new && is_from(&self.redrawn_at, new);
        if old.draws != new.draws || old.inputs.iter().zip(&new.inputs).any(is_told) {
            self.redrawn_at.entry(node).or_insert(time);
        }

        let likeness = Likeness::of([&old.outputs, &new.outputs]);
        self.is_shuffled |= likeness.is_shuffled;
        // Each is a difference by itself, so that a random number does not disguise one that means something.
        for Leaf { subject, way, .. } in &likeness.leaves {
            let occasion = new.occasion();
            if !self.is_full && self.leaves.insert((occasion.clone(), subject.clone(), way.clone())) {
                self.note(sighting(), &occasion, [(subject.clone(), way.clone())]);
            }
        }
        if !likeness.leaves.is_empty() {
            let has_other_draws = self.redrawn_at.contains_key(&node);
            let outputs = [&old.outputs[..], &new.outputs];
            on_leaves(Differing { time, node, leaves: &likeness.leaves, outputs, has_other_draws });
        }
        if likeness.is_reordered {
            self.note(sighting(), &new.occasion(), [(ORDER.into(), Way::Other)]);
        }
        if likeness.has_surplus() {
            let (mut kinds, mut owed) = (BTreeMap::new(), [HashMap::new(), HashMap::new()]);
            for (side, sign) in [(0, -1), (1, 1)] {
                for output in &likeness.surplus[side] {
                    *kinds.entry(kind(output, &self.names)).or_default() += sign;
                    *owed[side].entry(digest(identity(output))).or_default() += 1;
                }
            }
            let (occasion, is_interrupted) = (new.occasion(), old.is_interrupted || new.is_interrupted);
            self.surpluses
                .insert(node, Surplus { sighting: sighting(), occasion, kinds, is_interrupted, owed });
        }
        if likeness.is_reordered || likeness.has_surplus() {
            self.parted_at.insert(node, time);
        }
        true
    }

    /// Lists a difference. Kinds that it has no room for make further ones.
    pub fn note(
        &mut self,
        sighting: Sighting,
        occasion: &str,
        kinds: impl IntoIterator<Item = (String, Way)>,
    ) {
        for kinds in Vec::from_iter(kinds).chunks(Difference::KINDS_MAX) {
            let mut difference = Difference { occasion: occasion.into(), more: [].into(), other: [].into() };
            kinds.iter().cloned().for_each(|(kind, way)| way.add_to(&mut difference, kind));
            let has_room = self.sightings.len() < self.room;
            match self.sightings.get_mut(&difference) {
                Some(first) if sighting.index < first.index => *first = sighting,
                Some(_) => {}
                None if has_room => {
                    self.found.push(difference.clone());
                    self.sightings.insert(difference, sighting);
                }
                None => self.is_full = true,
            }
        }
    }
}

impl Surplus {
    /// Takes in a later instant of its node.
    fn make_up(&mut self, time: VirtualTime, [old, new]: &[Instant; 2]) {
        if time <= self.sighting.time + SOON {
            for (owed, other) in self.owed.iter_mut().zip([new, old]) {
                for output in &other.outputs {
                    owed.entry(digest(identity(output))).and_modify(|count| *count = count.saturating_sub(1));
                }
            }
        }
    }
}

/// Whether it is a datagram that one of these nodes has sent since its time.
fn is_from(nodes: &HashMap<NodeId, VirtualTime>, input: &Input) -> bool {
    matches!(input, Input::Datagram { from, sent, .. } if nodes.get(from).is_some_and(|since| since <= sent))
}

/// How each kind of input differs. If there are as many of each, all count as other.
fn other_inputs(old: &Instant, new: &Instant) -> impl Iterator<Item = (String, Way)> + use<> {
    let mut net = BTreeMap::<_, i64>::new();
    for (sign, instant) in [(-1, old), (1, new)] {
        for input in &instant.inputs {
            *net.entry(format!("inputs: {}", noun(input))).or_default() += sign;
        }
    }
    if net.values().any(|&count| count != 0) {
        net.retain(|_, count| *count != 0);
    }
    if net.is_empty() {
        // Only what its own exit left on the disk differs.
        net.insert("inputs: a fault".into(), 0);
    }
    net.into_iter().map(|(kind, count)| (kind, Way::of(count.cmp(&0))))
}
