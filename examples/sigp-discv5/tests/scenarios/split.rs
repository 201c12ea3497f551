//! The fixture for a lookup whose result hangs on one split reply.

use larkspur::id::Id;
use seedbed::Watch;
use seedbed::discovery::{Command, DiscoveryNode, Event, Identity, Kit, PeerId, Record, RecordTags};
use seedbed::prelude::*;

use crate::Discv5;

/// How many nodes it starts: enough that some `NAMED` lie at the distances asked for.
pub const NODES: u32 = 30;
/// More than fit in one part, and fewer than a lookup returns.
const NAMED: usize = 12;

/// Ada knows only Bob, and Bob alone knows the others.
pub struct Split {
    pub ada: NodeId,
    pub bob: NodeId,
    /// A lookup for this asks Bob for his three farthest buckets.
    pub target: PeerId,
    named: Vec<Record>,
}

impl Split {
    /// Ada is the crate, and the rest are of type `M`.
    pub fn start<M: DiscoveryNode>(
        sim: &mut Kit<'_, Discv5>,
        ada: impl Fn(Identity, Vec<Record>) -> sigp_discv5::Config,
        rest: impl Fn(Identity, Vec<Record>) -> M::Config,
    ) -> Outcome<Split> {
        let (ada, bob) = (sim.start("ada", ada), sim.start_as::<M>("bob", &rest));
        let others: Vec<_> = (2..NODES).map(|number| sim.start_as::<M>(&format!("n{number}"), &rest)).collect();
        let bobs = sim.record(bob);
        let is_far = |record: &Record| Id(record.id.0).log_distance(&Id(bobs.id.0)) >= 254;
        let named: Vec<_> = others.iter().map(|&node| sim.record(node)).filter(is_far).take(NAMED).collect();
        let mut target = bobs.id;
        target.0[0] ^= 0x40;

        // Ada's first lookup must be over, or it would ask Bob too.
        sim.wait(event!(Event::Bootstrapped).on(ada)).within(secs(1))?;
        sim.command(bob, Command::Learn(named.clone()));
        sim.command(ada, Command::Learn(vec![bobs]));
        Ok(Split { ada, bob, target, named })
    }

    pub fn finds_everyone(&self, sim: &mut Kit<'_, Discv5>, lookup: Watch<Event, RecordTags>) -> Outcome {
        let found = sim.wait(lookup).within(secs(5))?;
        let missed = self.named.iter().filter(|record| !found.contains(record.tag())).count();
        sim.check_eq("the lookup misses no node in the reply", missed, 0)
    }
}
