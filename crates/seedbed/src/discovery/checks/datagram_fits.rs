//! `datagram-fits`: no datagram exceeds 1,280 bytes.

use super::checker::Checker;
use super::names::Check;
use super::{Findings, History, Observation, Rule};
use seedbed_node::discovery::DATAGRAM_LIMIT;

const CHECK: Check = Check::DatagramFits;

#[derive(Default)]
pub(super) struct DatagramFits;

impl Checker for DatagramFits {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        let Observation::Transmitted { node, bytes, .. } = seen else { return };
        findings.exercise(Rule::DatagramFits);
        if bytes > DATAGRAM_LIMIT {
            let asker = history.handled_by(node).map(|handling| handling.from);
            let message = format!("{} sent {bytes} bytes; the limit is {DATAGRAM_LIMIT}", history[node].name);
            findings.fail(CHECK, "a datagram is too long", [node].into_iter().chain(asker), message);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn one_byte_over_the_limit_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.send(ADA, BOB, kind::Nodes, vec![0; 1280]);
        fixture.holds();
        fixture.send(ADA, BOB, kind::Nodes, vec![0; 1281]);
        fixture.fails("a datagram is too long");
    }
}
