//! Summing up an attempt.

use super::Sim;
use crate::Launch;
use crate::fact::{COUNTED, SEND_TAG};
use seedbed_format::{Conclusion, Ending, Participant, Schedule};

impl<L: Launch> Sim<L> {
    pub(crate) fn ending(&mut self) -> Ending {
        self.finish_log();
        let mut coverage = std::mem::take(&mut self.coverage);
        self.monitors.report(&mut coverage);
        for (tag, name) in COUNTED {
            if self.world.counts[tag] > 0 {
                coverage.reached.insert(name.into(), self.world.counts[tag]);
            }
        }
        let conclusion = self.world.conclusion.take().unwrap_or(Conclusion::Passed);
        let failed = matches!(conclusion, Conclusion::Failed(_));
        let participants = self.view().nodes().filter(|_| failed || self.entries.is_some()).map(|id| {
            let node = &self.world.nodes[id.index()];
            Participant { id, name: node.name.clone(), removable: node.removable }
        });
        let participants = participants.collect();
        let world = &mut self.world;
        let (log_hash, checkpoints) = world.hash.finish();
        let applied = std::mem::take(&mut world.applied);
        let count = applied.len();
        let decisions = if failed || self.surveyor.is_some() { applied.into_list() } else { Vec::new() };
        let survey = self.surveyor.take().map(|surveyor| surveyor.finish(&decisions));
        Ending {
            conclusion,
            log_hash,
            checkpoints,
            events: world.hash.entries(),
            datagrams: world.counts[SEND_TAG],
            time: world.now,
            nodes: world.nodes.iter().filter(|node| node.boots > 0).count() as u32,
            participants,
            unmatched: self
                .recorded
                .map_or(0, |recorded| (recorded.saturating_sub(count) + world.network.unmet_holds) as u32),
            schedule: failed.then(|| Schedule {
                latency: world.network.constant_latency,
                absent: std::mem::take(&mut self.absent),
                decisions,
            }),
            coverage,
            survey,
            excesses: world.excesses.drain(..).filter(|_| failed).collect(),
        }
    }
}
