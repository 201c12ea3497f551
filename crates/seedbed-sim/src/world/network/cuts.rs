//! Partitions: every cut that there has been, and which of them are open.

use seedbed_format::{EventId, NodeId};
use seedbed_machine::address::NODES_MAX;

pub(crate) struct Cut {
    pub id: EventId,
    /// Both sides are sorted.
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    pub one_way: bool,
    /// Whether the schedule made it, and not the scenario.
    decided: bool,
}

impl Cut {
    pub fn blocks(&self, from: NodeId, to: NodeId) -> bool {
        let crosses = |from, to| self.from.binary_search(&from).is_ok() && self.to.binary_search(&to).is_ok();
        crosses(from, to) || !self.one_way && crosses(to, from)
    }

    /// Every datagram that the cut blocks comes from or goes to one of these nodes.
    fn smaller_side(&self) -> &[NodeId] {
        if self.from.len() < self.to.len() { &self.from } else { &self.to }
    }
}

#[derive(Default)]
pub(crate) struct Cuts {
    /// Records refer to these by index.
    all: Vec<Cut>,
    /// Oldest first.
    open: Vec<usize>,
    /// For each node, the open cuts that have it on their smaller side.
    by_node: Vec<Vec<usize>>,
}

impl Cuts {
    pub fn get(&self, index: usize) -> &Cut {
        &self.all[index]
    }

    /// Opens a cut and returns its index.
    pub fn open(&mut self, id: EventId, sides: [&[NodeId]; 2], one_way: bool, decided: bool) -> usize {
        let [from, to] = sides.map(|side| {
            let mut side = side.to_vec();
            side.sort_unstable();
            side
        });
        let (cut, index) = (Cut { id, from, to, one_way, decided }, self.all.len());
        // A side may name nodes that no run has room for.
        for node in cut.smaller_side().iter().filter(|node| node.index() < NODES_MAX) {
            self.by_node.resize_with(self.by_node.len().max(node.index() + 1), Vec::new);
            self.by_node[node.index()].push(index);
        }
        self.all.push(cut);
        self.open.push(index);
        index
    }

    /// Closes the oldest open cut with this id, if there is one, and returns its index.
    pub fn close(&mut self, id: EventId) -> Option<usize> {
        let index = self.open.remove(self.open.iter().position(|&cut| self.all[cut].id == id)?);
        for node in self.all[index].smaller_side() {
            if let Some(cuts) = self.by_node.get_mut(node.index()) {
                cuts.retain(|&cut| cut != index);
            }
        }
        Some(index)
    }

    pub fn oldest_open(&self) -> Option<EventId> {
        self.open.first().map(|&cut| self.all[cut].id)
    }

    pub fn count_blocking(&self, from: NodeId, to: NodeId) -> usize {
        self.open.iter().filter(|&&cut| self.all[cut].blocks(from, to)).count()
    }

    /// Whether one of the scenario's own cuts blocks the link.
    pub fn block_by_script(&self, from: NodeId, to: NodeId) -> bool {
        self.open.iter().map(|&cut| &self.all[cut]).any(|cut| !cut.decided && cut.blocks(from, to))
    }

    #[inline]
    pub fn block(&self, from: NodeId, to: NodeId) -> bool {
        let near = |node: NodeId| {
            self.by_node
                .get(node.index())
                .is_some_and(|cuts| cuts.iter().any(|&cut| self.all[cut].blocks(from, to)))
        };
        !self.open.is_empty() && (near(from) || near(to))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Dice;

    #[test]
    fn blocks_exactly_what_some_open_cut_blocks() {
        let (mut dice, mut cuts, mut blocked) = (Dice::new(1, "cuts"), Cuts::default(), 0);
        for _ in 0..500 {
            let id = EventId(dice.below(4));
            if dice.chance(1, 3) {
                let [from, to] = [(); 2]
                    .map(|()| Vec::from_iter((0..dice.below(6)).map(|_| NodeId(dice.below(10) as u32))));
                cuts.open(id, [&from, &to], dice.chance(1, 2), true);
            } else {
                cuts.close(id);
            }
            for (from, to) in (0..100).map(|pair| (NodeId(pair / 10), NodeId(pair % 10))) {
                let expected = cuts.open.iter().any(|&cut| cuts.all[cut].blocks(from, to));
                assert_eq!(cuts.block(from, to), expected);
                blocked += u32::from(expected);
            }
        }
        assert!((1000..49_000).contains(&blocked), "{blocked}");
    }
}
