//! Running the stock scenario.
//!
//! Every node is a background node and everything that happens to them is declared, so the shrinker may remove any of
//! it. The scenario itself waits for nothing: only the stock checks can fail, and they hold for any subset.

use super::kit::{DiscoveryNode, Kit, NodeType};
use super::parameters::Network;
use super::workload::Workload;
use seedbed_node::{VirtualTime, secs};
use seedbed_sim::{Dice, Outcome, Sim};
use std::time::Duration;

/// No fault that a strategy causes lasts longer.
const LONGEST_FAULT: Duration = secs(2);

impl Network {
    /// Runs the scenario. Nodes take the given types in turn.
    ///
    /// # Errors
    /// If a stock check fails, or a value makes no sense.
    ///
    /// # Panics
    /// If `types` is empty.
    pub fn run<L: DiscoveryNode>(&self, sim: &mut Sim<L>, types: &[NodeType<L>]) -> Outcome {
        assert!(!types.is_empty(), "a network needs at least one type of node");
        if let Some(objection) = self.objection() {
            return Err(sim.reject(objection));
        }
        let begin = sim.now();
        let last_fault = begin + self.duration / 100 * (100 - self.calm);
        let mut kit = Kit::with_checks(sim, self.checks);
        kit.set_sharing(self.sharing);
        kit.set_longest_fault(LONGEST_FAULT);
        kit.allow(self.faults);
        kit.faults_end_at(last_fault + LONGEST_FAULT);

        let (dice, mut bootnodes, mut nodes) = (kit.dice("joins"), Vec::new(), Vec::new());
        for (index, node_type) in (0..self.nodes).zip(types.iter().cycle()) {
            let is_bootnode = index < self.bootnodes;
            let wait = if is_bootnode {
                Duration::ZERO
            } else {
                self.wait_to_join(dice.fork(index.into()), last_fault - begin)
            };
            if let Some(node) = node_type.declare(&mut kit, &bootnodes, begin + wait) {
                bootnodes.extend(is_bootnode.then(|| kit.record(node)));
                nodes.push((node, begin + wait));
            }
        }
        if kit.wants_workload() {
            Workload { network: self, nodes: &nodes, begin, last_fault, dice: kit.dice("workload") }
                .declare(&mut |at, action| kit.declare(at, action));
        }

        kit.run_until(last_fault)?;
        kit.calm();
        kit.run_until(begin + self.duration)?;
        wait_for_rejoins(&mut kit)
    }

    /// A quarter of the churn is nodes that join late.
    fn wait_to_join(&self, mut dice: Dice, rough: Duration) -> Duration {
        let latest =
            if dice.chance(self.churn.into(), 400) { rough } else { self.joining.min(self.duration) };
        dice.duration(Duration::ZERO..latest)
    }
}

/// Runs on while a node that is alone at the end may still rejoin, so that a short tail cannot hide one that never does.
fn wait_for_rejoins<L: DiscoveryNode>(kit: &mut Kit<'_, L>) -> Outcome {
    let undecided_until = |kit: &Kit<'_, L>| kit.shared.borrow().judge.undecided_until();
    let limit: VirtualTime = undecided_until(kit);
    while kit.now() < limit.min(undecided_until(kit)) {
        kit.run_for(secs(1))?;
    }
    Ok(())
}
