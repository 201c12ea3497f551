//! `datagram-fits`: no datagram exceeds 1,280 bytes.

use super::{Check, Checker, Findings, Observation, Rule, World};
use seedbed_node::discovery::DATAGRAM_LIMIT;

const CHECK: Check = Check::DatagramFits;

#[derive(Default)]
pub(super) struct DatagramFits;

impl Checker for DatagramFits {
    fn see(&mut self, seen: Observation<'_>, world: &World, findings: &mut Findings) {
        let Observation::Transmitted { node, bytes } = seen else { return };
        findings.exercise(Rule::DatagramFits);
        if bytes > DATAGRAM_LIMIT {
            let asker = world.handled_by(node).map(|handling| handling.from);
            let message = format!("{} sent {bytes} bytes; the limit is {DATAGRAM_LIMIT}", world[node].name);
            findings.fail(CHECK, "a datagram is too long", [node].into_iter().chain(asker), message);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::story::*;

    #[test]
    fn one_byte_over_the_limit_fails() {
        let mut story = Story::of(super::CHECK);
        story.send(ADA, BOB, kind::Nodes, vec![0; 1280]);
        story.holds();
        story.send(ADA, BOB, kind::Nodes, vec![0; 1281]);
        story.fails("a datagram is too long");
    }
}
