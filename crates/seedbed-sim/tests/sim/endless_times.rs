//! A time that never comes is honoured or refused.

use crate::fixture::*;
use seedbed_format::Conclusion;
use seedbed_node::secs;
use seedbed_sim::{LinkQuality, Links, Sim, event};
use std::time::Duration;

#[test]
fn a_run_goes_on_after_a_wait_without_end() {
    fn script<const IS_WAIT: bool>(sim: &mut Sim<Puppet>) -> seedbed_sim::Outcome {
        let (ada, bob) = pair(sim);
        sim.never("an answer", event!(Event::Got(_))).over(..);
        if IS_WAIT {
            sim.wait(event!(Event::Synced)).at_most(Duration::MAX)?;
        } else {
            sim.run_for(Duration::MAX)?;
        }
        ask(sim, ada, bob);
        sim.run_for(secs(5))
    }
    assert_eq!(fails(script::<false>).cause, "it happened");
    assert_eq!(fails(script::<true>).cause, "it happened");
}

#[test]
fn what_cannot_be_endless_is_refused() {
    let scripts: [Script; 5] = [
        |sim| {
            sim.set_links(Links { sync: Duration::MAX, ..Links::default() });
            Ok(())
        },
        |sim| {
            sim.set_links(Links { latency: secs(1)..Duration::MAX, ..Links::default() });
            Ok(())
        },
        |sim| {
            let (ada, bob) = pair(sim);
            sim.set_link(&[ada], &[bob], LinkQuality { latency: Duration::MAX..secs(0), loss: 0.0 });
            Ok(())
        },
        |sim| sim.run_for(Duration::from_nanos(u64::MAX - 1)),
        |sim| {
            let (ada, _) = pair(sim);
            sim.keep_restarting(&[ada], secs(1)..secs(2), Duration::MAX);
            Ok(())
        },
    ];
    for (index, script) in scripts.into_iter().enumerate() {
        assert!(matches!(play(script).conclusion, Conclusion::Rejected(_)), "{index}");
    }
}

#[test]
fn a_span_without_an_end_is_rejected() {
    let ending = play(|sim| {
        let ada = sim.start("ada", ());
        sim.command_within(ada, Command::Show(Vec::new()), Duration::ZERO..Duration::MAX);
        Ok(())
    });
    assert!(format!("{:?}", ending.conclusion).contains("needs an end"), "{:?}", ending.conclusion);
}
