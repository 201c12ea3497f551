//! `boot-publishes`: unless it crashes first, every boot publishes a record within the time that its profile states.
//!
//! The other checks excuse a node that is still starting, so without this one a node that never starts would pass.

use super::checker::Checker;
use super::duties::Duties;
use super::names::Check;
use super::{Findings, History, Observation, Rule};
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Event;

const CHECK: Check = Check::BootPublishes;

pub(super) struct BootPublishes {
    /// When each node that is still starting booted.
    starting: Duties<VirtualTime>,
}

impl Default for BootPublishes {
    fn default() -> Self {
        BootPublishes { starting: Duties::new(CHECK) }
    }
}

impl Checker for BootPublishes {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Booted { node, .. } => {
                self.starting.open(node, history.now, history[node].profile.boot_deadline, history, findings);
            }
            Observation::Emitted { node, event: Event::Published(_) }
                if self.starting.close(node, |_| true, findings) =>
            {
                findings.exercise(Rule::BootPublishes);
            }
            _ => {}
        }
        if let Some((node, booted)) = self.starting.overdue(seen, history, findings) {
            let member = &history[node];
            let cause = if member.boots == 1 { "a node never started" } else { "a node did not come back" };
            let message = format!(
                "{} booted at {booted} and has not published its record; the deadline is {:?}",
                member.name, member.profile.boot_deadline,
            );
            findings.fail(CHECK, cause, [node], message);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn a_boot_may_publish_at_its_deadline_and_no_later() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture
            .crash(ADA, false)
            .boot(ADA)
            .wait(BOOT_DEADLINE)
            .publish(ADA, 1, "first")
            .wait(secs(60))
            .holds();
        fixture.crash(ADA, false).boot(ADA).wait(BOOT_DEADLINE).holds();
        fixture.wait(micros(1)).fails("a node did not come back");
    }

    #[test]
    fn a_pause_stops_the_clock_and_a_crash_ends_the_duty() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.crash(ADA, false).boot(ADA).pause(ADA, secs(60)).wait(BOOT_DEADLINE).holds();
        fixture.crash(ADA, false).wait(secs(60)).holds();
    }

    #[test]
    fn a_first_boot_must_publish_too() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture
            .redeclare(CAL, addr(CAL))
            .boot(CAL)
            .wait(BOOT_DEADLINE + micros(1))
            .fails("a node never started");
    }
}
