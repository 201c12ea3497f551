//! A run's log as short lines that a test can spell out.

use crate::fixture::*;
use seedbed_format::log::{Datagram, Entry, What};
use seedbed_format::{Choices, Conclusion, Strategy};
use seedbed_node::millis;
use seedbed_sim::{Links, NodeId, Sim};

/// Starts `ada` and `bob` on links that take exactly 10 ms.
pub fn steady_pair(sim: &mut Sim<Puppet>) -> (NodeId, NodeId) {
    sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
    pair(sim)
}

/// The log of a run that passes.
#[track_caller]
pub fn log_of(seed: u64, strategy: Strategy, script: Script) -> Vec<Entry> {
    let (ending, log) = play_attempt(&attempt(seed, strategy, Choices::Strategy), script);
    assert_eq!(ending.conclusion, Conclusion::Passed);
    log
}

/// What happened to the parts of answers, and to nodes' lives after their first boots, each with its millisecond.
#[track_caller]
pub fn story(script: Script) -> String {
    let part = |verb: &str, datagram: &Datagram| {
        (datagram.label.kind == Answer).then(|| format!("{verb} {}", datagram.label.part))
    };
    let line = |entry: &Entry| {
        let what = match &entry.what {
            What::Send(datagram, _) => part("send", datagram)?,
            What::Deliver(datagram) => part("deliver", datagram)?,
            What::Drop(datagram, _) => part("lose", datagram)?,
            What::Duplicate(datagram) => part("copy", datagram)?,
            What::Boot(_) if entry.boot > 1 => "boot".into(),
            What::Crash => "crash".into(),
            What::Pause => "pause".into(),
            What::Resume => "resume".into(),
            _ => return None,
        };
        Some(format!("{what} at {}", entry.time.elapsed().as_millis()))
    };
    log_of(1, Strategy::Guided, script).iter().filter_map(line).collect::<Vec<_>>().join(", ")
}
