//! What a user learns from a refusal, what it costs, and what is shown of a run that does not end.

use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, millis, secs};

use seedbed_runner::Cancel;

use crate::fixture::{canary, run, runner, runner_with};

/// As it boots, it has a dependency make a system call that is not simulated.
struct Refused;

impl TokioNode for Refused {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), _: Link<Self>) {
        _ = rustix::process::setpgid(None, None);
    }
}

#[seedbed::scenario(faults = all)]
fn refused_at_boot(sim: &mut Sim<Tokio<Refused>>) -> Outcome {
    sim.start_many(50, ());
    sim.run_for(secs(10))
}

#[test]
fn a_refusal_at_boot_names_the_dependency_and_is_shrunk() {
    let mut runner = runner();
    let judged = runner.run(&run("refused_at_boot", &[])).unwrap();
    let failure = &judged.trace.artifact().unwrap().shrunk.failure;
    assert!(failure.message.contains("(setpgid) in the dependency rustix-1."), "{}", failure.message);
    assert!(failure.message.contains("\nTurn off the feature"), "{}", failure.message);
    assert!(failure.location.as_ref().unwrap().file.ends_with("refusals.rs"));
    assert_eq!(judged.verdict.failures[0].shrunk.unwrap().nodes, 1);
}

#[test]
fn a_long_run_tells_its_virtual_time() {
    let (cancel, (sender, progress)) = (Cancel::default(), std::sync::mpsc::channel());
    let mut runner =
        runner_with(|options| (options.cancel, options.progress) = (cancel.clone(), Some(sender)));
    let spinning = std::thread::spawn(move || runner.try_run(&canary("spin", "native")).is_err());
    let (seed, time) = progress.recv().unwrap();
    cancel.cancel();
    assert!(spinning.join().unwrap());
    // The node began to spin when the first datagram reached it.
    assert!(seed == 1 && (millis(10)..millis(60)).contains(&time.elapsed()), "{time}");
}
