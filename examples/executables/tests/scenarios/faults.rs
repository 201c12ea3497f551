//! An executable meets the faults that a Rust node does.

use seedbed::prelude::*;
use seedbed::{Exit, Impairment, Setup, Signal, exited};
use seedbed_exec::{Lines, printed};
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{Attempt, Choices, Location, Run};

use crate::fixture::{attempt, run, runner};
use crate::{program, tell};

/// The line with which a node answers.
pub fn ask(sim: &mut Sim<Lines>, node: NodeId, line: &str) -> Outcome<String> {
    let answer = sim.watch(event!(line if line != "ready").on(node));
    tell(sim, node, line)?;
    Ok(sim.wait(answer).within(secs(1))?.event)
}

#[seedbed::test(seeds = 12)]
fn a_crash_can_lose_what_is_not_synced_and_a_kill_cannot(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    ["append synced", "sync", "append ,unsynced"].into_iter().try_for_each(|line| tell(sim, ada, line))?;
    sim.kill(ada);
    sim.restart(ada);
    let notes = ask(sim, ada, "show /var/lib/notes")?;
    sim.check_eq("a kill keeps all", notes.as_str(), "[synced,unsynced]")?;

    sim.crash(ada);
    sim.restart(ada);
    let notes = ask(sim, ada, "show /var/lib/notes")?;
    sim.sometimes("a crash loses a write", notes == "[synced]");
    sim.check("a crash keeps what is synced", notes.starts_with("[synced"))?;
    sim.check_eq("the image's files are not listed", sim.files(ada), vec!["/var/lib/notes".to_owned()])?;

    sim.crash(ada);
    sim.wipe(ada);
    sim.restart(ada);
    let notes = ask(sim, ada, "show /var/lib/notes")?;
    sim.check_eq("a new disk has only the image", notes.as_str(), "[absent]")
}

fn uptime(sim: &mut Sim<Lines>, node: NodeId) -> Outcome<u64> {
    let all = Vec::from_iter(ask(sim, node, "uptimes")?.split(' ').map(|it| it.parse::<u64>().unwrap()));
    sim.check("all show one uptime", all.iter().all(|it| it.abs_diff(all[0]) <= 1))?;
    Ok(all[0])
}

#[seedbed::test(seeds = 6)]
fn the_uptime_starts_again_after_a_crash_and_runs_on_after_a_kill(sim: &mut Sim<Lines>) -> Outcome {
    for image in ["c", "static-c"] {
        let node = sim.start(image, program(image));
        let mut before = uptime(sim, node)?;
        for crashes in [false, true, false, true, true] {
            (if crashes { Sim::crash } else { Sim::kill })(sim, node);
            sim.run_for(secs(100))?;
            sim.restart(node);
            let expected = if crashes { 5..=60 } else { before + 100..=before + 101 };
            before = uptime(sim, node)?;
            sim.check("the uptime follows the power", expected.contains(&before))?;
        }
    }
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_signal_waits_for_the_end_of_a_pause(sim: &mut Sim<Lines>) -> Outcome {
    let (ada, bob) = (sim.start("ada", program("c")), sim.start("bob", program("static-c")));
    tell(sim, ada, "graceful")?;
    sim.pause(ada);
    sim.signal(ada, Signal::Terminate);
    sim.signal(bob, Signal::Terminate);
    sim.run_for(secs(5))?;
    assert_eq!((sim.view().is_up(ada), sim.view().exit(bob)), (true, Some(Exit::Signal(15))));

    let goodbye = sim.watch(printed("goodbye"));
    sim.resume(ada);
    sim.wait(goodbye).within(millis(1))?;
    assert_eq!(sim.wait(exited(ada)).within(millis(1))?, Exit::Status(0));
    Ok(())
}

#[seedbed::test(seeds = 2)]
fn a_resumption_raises_sigcont(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, "count_resumptions")?;
    sim.pause(ada);
    sim.run_for(secs(1))?;
    sim.resume(ada);
    assert_eq!([ask(sim, ada, "show_counter")?, ask(sim, ada, "show_counter")?], ["1", "1"]);
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn it_sees_its_path_its_skew_and_its_setup(sim: &mut Sim<Lines>) -> Outcome {
    let setup = Setup::new().env("RUST_LOG", "own").file("/etc/node", "given");
    let ada = sim.start_with("ada", program("c").env("LISTEN", "{address}"), setup);
    assert_eq!(ask(sim, ada, "own_path")?, "/bin/program");
    let before: u64 = ask(sim, ada, "date")?.parse().unwrap();
    sim.impair(ada, Impairment::Skew(3_600_000_000_000));
    assert_eq!(ask(sim, ada, "date")?, (before + 3600).to_string());
    assert_eq!(ask(sim, ada, "variable LISTEN")?, sim.view().address(ada).to_string());
    assert_eq!([ask(sim, ada, "variable RUST_LOG")?, ask(sim, ada, "show /etc/node")?], ["own", "[given]"]);
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn an_upgrade_replaces_the_image_and_keeps_the_nodes_files(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c++"));
    sim.wait(printed("ready")).within(secs(1))?;
    assert!(sim.read_file(ada, "/lib/libstdc++.so.6").is_some());
    sim.crash(ada);
    sim.write_file(ada, "/var/lib/notes", "kept");
    sim.offer_upgrade(ada, program("c"));
    sim.upgrade(ada);
    sim.restart(ada);
    assert_eq!(ask(sim, ada, "show /var/lib/notes")?, "[kept]");
    assert_eq!(ask(sim, ada, "show /lib/libstdc++.so.6")?, "[absent]");
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn it_cannot_allocate_more_than_a_rust_node(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    assert_eq!([ask(sim, ada, "allocate 11")?, ask(sim, ada, "allocate 13")?], ["granted", "denied"]);
    Ok(())
}

#[seedbed::test(seeds = 50, faults = [preempt], fails = "no-escape")]
fn a_stall_finds_a_race_between_its_threads(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    (0..30).try_for_each(|_| tell(sim, ada, "race"))
}

#[seedbed::test(seeds = 50, faults = [preempt], fails = "no-escape")]
fn a_stall_finds_a_race_around_a_reading_of_the_clock(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    ["race clock", "race time"].repeat(15).into_iter().try_for_each(|line| tell(sim, ada, line))
}

fn places_of_stalls() -> Vec<Option<Location>> {
    let run = run("a_stall_finds_a_race_between_its_threads", &[]);
    let (mut runner, mut places) = (runner(), Vec::new());
    for seed in 0..10 {
        let attempt = Attempt::new(Run { seed, ..run.clone() }, Choices::Strategy);
        let note = |entry: Entry| {
            if let What::Stall { location, .. } = entry.what {
                places.push(location);
            }
        };
        runner.attempt(&Attempt { log: Some(Filter::default()), ..attempt }, note).unwrap();
    }
    assert!(!places.is_empty());
    places
}

#[test]
fn a_stall_is_placed_at_no_line() {
    assert_eq!(places_of_stalls().into_iter().flatten().next(), None, "a stall has a line");
}

#[test]
fn a_stall_is_placed_at_no_line_of_seedbed() {
    let places = places_of_stalls();
    assert!(places.contains(&None));
    assert_eq!(places.iter().flatten().find(|at| at.file.contains("crates/seedbed")), None);
}

/// Returns every datagram as four parts, as the programs do.
struct RustEcho;

impl seedbed::BlockingNode for RustEcho {
    type Config = ();
    type Command = String;
    type Event = String;

    fn main((): (), link: seedbed::Link<seedbed::Blocking<Self>>) {
        let (socket, mut buffer) = (std::net::UdpSocket::bind(link.address()).unwrap(), [0; 100]);
        while let Ok((_, from)) = socket.recv_from(&mut buffer) {
            (1..=4).for_each(|part| _ = socket.send_to(&[part, buffer[1]], from).unwrap());
        }
    }
}

#[seedbed::test(seeds = 2)]
fn it_talks_to_a_rust_node_unless_they_are_cut_off(sim: &mut Sim<Lines>) -> Outcome {
    let (ada, bob) =
        (sim.start("ada", program("c++")), sim.start_as::<seedbed::Blocking<RustEcho>>("bob", ()));
    let line = format!("ask {} 1", sim.view().address(bob).ip());
    sim.partition(&[ada], &[bob]);
    assert!(ask(sim, ada, &line)?.starts_with("done 0 "));
    sim.heal();
    assert!(ask(sim, ada, &line)?.starts_with("done 16 "));
    Ok(())
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn watching_the_clock_for_ever_fails_a_short_scenario(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    sim.command(ada, "stare".into());
    sim.run_for(millis(300))
}

/// The node is given a line, and may exit, even with the `status`.
#[seedbed::scenario(params(line = "", status = 3))]
fn supervised(sim: &mut Sim<Lines>) -> Outcome {
    let (line, status) = (sim.param("line")?, sim.param("status")?);
    sim.allow_exits(Some(secs(1)));
    let ada = sim.start("ada", program("c").may_exit_with(status));
    sim.command(ada, line);
    sim.run_for(secs(2))
}

#[test]
fn a_crash_is_no_allowed_exit() {
    let mut runner = runner();
    for (line, status, message) in [
        ("reported_crash -", "3", Some("touched invalid memory (address 0x8")),
        ("reported_crash 0", "3", Some("touched invalid memory (address 0x8")),
        ("reported_crash 3", "3", Some("touched invalid memory (address 0x8")),
        ("raise_own 11", "3", Some("was ended by a signal of its own")),
        ("reported_crash k9", "3", Some("touched invalid memory (address 0x8")),
        ("reported_crash k15", "3", Some("touched invalid memory (address 0x8")),
        ("raise_own 3", "3", Some("was ended by a signal of its own")),
        ("raise_own 9", "3", Some("was ended by a signal of its own")),
        ("raise_own 13", "3", Some("was ended by a signal of its own")),
        ("raise_own 25", "3", Some("was ended by a signal of its own")),
        ("raise_own 13", "141", None),
        ("quit 1", "3", Some("may_exit_with(1)")),
        ("quit 2", "3", Some("may_exit_with(2)")),
        ("quit 101", "3", Some("may_exit_with(101)")),
        ("quit 139", "3", Some("may_exit_with(139)")),
        ("quit 7", "3", Some("may_exit_with(7)")),
        ("quit 255", "3", Some("may_exit_with(255)")),
        ("probe_and_quit 0", "3", None),
        ("probe_and_quit 1", "3", None),
        ("probe_and_quit deep", "3", None),
        ("quit 1", "1", None),
        ("quit 0", "3", None),
        ("quit 143", "3", None),
        ("raise_own 15", "3", None),
    ] {
        let failures =
            runner.run(&run("supervised", &[("line", line), ("status", status)])).unwrap().verdict.failures;
        assert_eq!(failures.len(), usize::from(message.is_some()), "{line}: {failures:?}");
        assert!(message.is_none_or(|message| failures[0].message.contains(message)), "{line}: {failures:?}");
    }
}

#[seedbed::test(seeds = 1)]
fn a_program_may_die_of_a_signal_that_it_was_sent(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, "pass_signal_on -")?;
    sim.signal(ada, seedbed::Signal::Quit);
    sim.wait(exited(ada)).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 1, fails = "no-escape")]
fn a_signal_that_it_was_sent_excuses_no_crash(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, "hear_hangup")?;
    sim.signal(ada, seedbed::Signal::Hangup);
    sim.command(ada, "reported_crash k1".into());
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 1)]
fn a_program_that_has_recovered_from_a_fault_may_exit(sim: &mut Sim<Lines>) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, "signals")?;
    sim.command(ada, "quit 0".into());
    sim.wait(exited(ada)).within(secs(1)).map(drop)
}

/// The program is told the line `before`, and sent a signal. The line `after` follows.
#[seedbed::scenario(params(before = "", signal = "", after = ""))]
fn is_signalled(sim: &mut Sim<Lines>) -> Outcome {
    let (before, signal, after): (String, String, String) =
        (sim.param("before")?, sim.param("signal")?, sim.param("after")?);
    sim.allow_exits(None);
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, &before)?;
    sim.signal(ada, if signal == "hangup" { seedbed::Signal::Hangup } else { seedbed::Signal::Terminate });
    sim.command(ada, after);
    sim.run_for(secs(1))
}

#[test]
fn any_end_in_the_handler_of_a_fault_is_that_fault_and_no_other_end_is() {
    let mut runner = runner();
    for case @ (before, signal, after, is_crash) in [
        ("hear_hangup", "hangup", "crash_in_thread k1", true),
        ("hear_hangup", "hangup", "reported_crash 129", true),
        ("hear_hangup", "hangup", "reported_crash k15", true),
        ("hear_hangup", "hangup", "raise_own 1", false),
        ("hear_hangup", "hangup", "probe_and_quit 1", false),
        ("signals", "terminate", "date", false),
    ] {
        let run = run("is_signalled", &[("before", before), ("signal", signal), ("after", after)]);
        let (ending, _) = attempt(&mut runner, &run).unwrap();
        let failure = ending.conclusion.failure().map(|it| it.message.contains("invalid memory"));
        assert_eq!(failure, is_crash.then_some(true), "{case:?}: {:?}", ending.conclusion);
    }
}

/// The program reads a clock just after the line at which its calendar is skewed.
#[seedbed::scenario(params(clock = ""))]
fn is_skewed_at_a_line(sim: &mut Sim<Lines>) -> Outcome {
    let clock: String = sim.param("clock")?;
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, "date")?;
    sim.command(ada, format!("read_after_line {clock}"));
    sim.wait(printed("reading")).within(secs(1))?;
    sim.impair(ada, Impairment::Skew(1_000_000_000_000));
    sim.wait(printed("skewed")).within(secs(1)).map(drop)
}

#[test]
fn a_skew_at_a_line_shows_in_the_next_reading_of_the_calendar() {
    let mut runner = runner();
    for clock in ["monotonic", "cycles", "time", "realtime"] {
        let (ending, _) = attempt(&mut runner, &run("is_skewed_at_a_line", &[("clock", clock)])).unwrap();
        assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed, "{clock}");
    }
}

#[seedbed::test(seeds = 2)]
fn a_pause_at_a_line_shows_on_the_clock(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    for (seconds, answer) in [(0, "held"), (5, "expired")] {
        sim.command_within(ada, "lease".into(), secs(1)..secs(1));
        sim.wait(printed("leased")).within(secs(2))?;
        sim.pause(ada);
        sim.run_for(secs(seconds))?;
        sim.resume(ada);
        sim.wait(printed(answer)).within(secs(1))?;
    }
    Ok(())
}

#[test]
fn a_program_that_is_stopped_in_the_handler_of_a_fault_passes_only_if_it_recovers() {
    let mut runner = runner();
    for (before, signal, expected) in [
        ("crash_and_wait", "terminate", "was stopped in the handler of a fault"),
        ("crash_slowly x", "terminate", "was stopped while it was crashing"),
        ("crash_slowly recovers", "terminate", "Passed"),
        ("signals", "terminate", "Passed"),
    ] {
        let run = run("is_signalled", &[("before", before), ("signal", signal), ("after", "date")]);
        let found = format!("{:?}", attempt(&mut runner, &run).map(|(ending, _)| ending.conclusion));
        assert!(found.contains(expected), "{before}: {found}");
    }
}
