//! What the seal neutralises, refuses, survives and detects.

use std::collections::BTreeSet;

use canaries::canary::Canary;
use canaries::cases::{self, LEAKS};
use seedbed::{NodeId, Outcome, Sim, millis};
use seedbed_format::protocol::Guard;
use seedbed_format::{Attempt, Choices, Conclusion, Evidence, Run, Schedule};
use seedbed_runner::{Error, Runner};

use crate::fixture::{HOSTINGS, attempt, canary, events, run, runner, runner_elsewhere, runner_with};

/// Runs `code` on a thread whose children are denied the guards, as in a strict container.
pub fn without_guards<R: Send>(code: impl FnOnce() -> R + Send) -> R {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};
    let denied = [libc::SYS_personality, libc::SYS_prctl].map(|call| (call, Vec::new())).into();
    let refusal = SeccompAction::Errno(libc::EPERM as u32);
    let filter = SeccompFilter::new(denied, SeccompAction::Allow, refusal, TargetArch::x86_64).unwrap();
    let filtered = || {
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        code()
    };
    std::thread::scope(|scope| scope.spawn(filtered).join().unwrap())
}

/// Whether this kernel lets the seal do what `case` needs. Where it does not, runs are repeated.
fn is_guarded(runner: &Runner, case: &str) -> bool {
    let needs = match case {
        "heap-address" | "map-order" | "logging" => Guard::FixedAddresses,
        "raw-system-call" | "other-clocks" => Guard::SystemCalls,
        "cycle-counter" => Guard::CycleCounter,
        _ => return true,
    };
    !runner.withheld().contains(&needs)
}

#[test]
fn each_leak_has_one_hash_wherever_and_however_often_it_runs() {
    let (mut here, mut elsewhere) = (runner(), runner_elsewhere());
    for (case, _) in LEAKS {
        for hosting in HOSTINGS {
            let run = canary(case, hosting);
            let first = attempt(&mut here, &run);
            assert_eq!(first.conclusion, Conclusion::Passed, "{case} as {hosting}");
            assert_eq!(attempt(&mut here, &run), first, "{case} as {hosting}, again");
            assert_eq!(
                events(&mut here, &run).0.log_hash,
                first.log_hash,
                "{case} as {hosting}, with its log"
            );
            if is_guarded(&here, case) {
                assert_eq!(attempt(&mut elsewhere, &run), first, "{case} as {hosting}, elsewhere");
            }
        }
    }
}

/// The scenario is the first to use each hasher, and so decides where its global seed comes from.
#[seedbed::scenario]
fn scenario_that_makes_maps(sim: &mut Sim<Canary>) -> Outcome {
    cases::find("map-order").unwrap()();
    let (ada, bob) = (sim.start("ada", "map-order".into()), sim.start("bob", "map-order".into()));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(millis(100))
}

#[test]
fn a_recorded_schedule_shifts_neither_map_order_nor_addresses() {
    let mut runner = runner();
    // Nobody has these numbers, so they only give the simulator more to hold in memory.
    let schedule = Schedule { absent: vec![NodeId(7), NodeId(8)], ..Schedule::default() };
    for run in [run("scenario_that_makes_maps", &[]), canary("heap-address", "native")] {
        let replayed = runner.attempt(&Attempt::new(run.clone(), Choices::Recorded(schedule.clone())), drop);
        assert_eq!(replayed.unwrap().log_hash, attempt(&mut runner, &run).log_hash, "{}", run.scenario);
    }
}

#[test]
fn the_leaks_are_real_outside_the_seal() {
    for case in [
        "map-order",
        "wall-clock",
        "other-clocks",
        "os-random",
        "other-random",
        "process-global",
        "cycle-counter",
        "logging",
    ] {
        let leak = cases::find(case).unwrap();
        assert_ne!(leak(), leak(), "{case}");
    }
}

#[test]
fn map_order_and_entropy_still_vary_with_the_seed() {
    let mut runner = runner();
    for case in ["map-order", "os-random", "other-random"] {
        for hosting in HOSTINGS {
            let first_event = |seed| events(&mut runner, &Run { seed, ..canary(case, hosting) }).1.remove(0);
            assert_eq!((0..8).map(first_event).collect::<BTreeSet<_>>().len(), 8, "{case} as {hosting}");
        }
    }
}

#[test]
fn floating_point_functions_give_pinned_bits() {
    assert_eq!(events(&mut runner(), &canary("float-math", "native")).1[0], r#""15053456351326389489""#);
    let fused = events(&mut runner(), &canary("multiply-add", "native")).1.remove(0);
    assert_eq!(fused, r#""[10001, 7fc00000] 7ff8000000000000""#);
}

#[test]
fn every_calendar_reads_virtual_time() {
    let seconds = events(&mut runner(), &canary("other-clocks", "tokio")).1.remove(0);
    assert!(seconds.starts_with("\"([1767225600, 1767225600, 1767225600], "), "{seconds}");
}

#[test]
fn each_escape_fails_at_its_line_and_replays() {
    let escapes = [
        ("thread", "started a thread", "thread::spawn"),
        ("process", "started a thread or a process", "Command::new"),
        ("real-socket", "opened a real socket", "UdpSocket::bind"),
        ("real-tcp", "opened a real socket", "TcpListener::bind"),
        ("forged-reply", "made a system call that is not simulated", "libc::write"),
        ("sleep", "slept in real time", "thread::sleep"),
        ("deadlock", "blocked on a lock, channel or thread", ".lock()"),
        ("abort", "aborted the process", "process::abort"),
        ("exit-zero", "exited the process", "process::exit"),
        ("stack-overflow", "overflowed its stack [in `recurse`]", ""),
        ("bad-pointer", "touched invalid memory [in `bad_pointer`]", "read_volatile"),
        ("bad-call", "touched invalid memory [in `bad_call`]", "wild()"),
    ];
    let mut runner = runner();
    for (case, deed, code) in escapes {
        // A tokio node's sockets and waits are simulated, the standard library's included.
        for hosting in HOSTINGS {
            if matches!(
                (case, hosting),
                ("thread" | "real-socket" | "real-tcp" | "sleep" | "deadlock", "tokio")
            ) || !is_guarded(&runner, case)
            {
                continue;
            }
            let trace = runner.run(&canary(case, hosting)).unwrap().trace;
            let failure = &trace.artifact().expect(case).shrunk.failure;
            assert_eq!((&*failure.check, &failure.cause), ("no-escape", &format!("a node {deed}")));
            let at = failure.location.as_ref().expect(case);
            let line = include_str!("../../src/cases.rs").lines().nth(at.line as usize - 1).unwrap();
            assert!(at.file.ends_with("src/cases.rs") && line.contains(code), "{case} as {hosting}: {at}");
        }
    }
}

/// The test above skips these cases for a tokio node.
#[test]
fn a_tokio_node_may_start_a_thread_open_a_socket_and_sleep_but_not_wait_for_its_own_lock() {
    let mut runner = runner();
    for case in ["thread", "real-socket", "real-tcp", "sleep"] {
        let (ending, seen) = events(&mut runner, &canary(case, "tokio"));
        assert_eq!(ending.conclusion, Conclusion::Passed, "{case}");
        assert!(!seen.is_empty() && !seen[0].contains("Err("), "{case}: {seen:?}");
    }
    let ending = attempt(&mut runner, &canary("deadlock", "tokio"));
    assert_eq!(ending.conclusion.failure().unwrap().check, "no-deadlock");
}

#[test]
fn a_panic_fails_the_run_even_in_a_task() {
    for hosting in HOSTINGS {
        let failure = runner().run(&canary("panic", hosting)).unwrap().verdict.failures[0].clone();
        assert_eq!((&*failure.check, &*failure.message), ("no-panic", "the canary panicked"));
    }
}

#[test]
fn a_node_that_never_finishes_is_no_pass_and_spoils_no_other_run() {
    let mut roomless = runner_with(|options| options.memory_limit = 32 << 20);
    let mut hurried = runner_with(|options| options.wall_limit = Some(millis(200)));
    let healthy = canary("heap-address", "native");
    let spoil = |runner: &mut Runner, case, hosting, reason| {
        let before = attempt(runner, &healthy);
        let result = runner.try_run(&canary(case, hosting));
        assert!(
            matches!(&result, Err(Error::Unfinished(text)) if text.contains(reason)),
            "{case}: {result:?}"
        );
        assert_eq!(attempt(runner, &healthy), before);
    };
    for hosting in ["native", "tokio"] {
        spoil(&mut hurried, "spin", hosting, "200ms of processor time");
        spoil(&mut roomless, "memory", hosting, "32 MiB");
        spoil(&mut roomless, "flood", hosting, "32 MiB");
    }
    let mut used = runner();
    assert_eq!(used.run(&canary("livelock", "native")).unwrap().verdict.failures[0].check, "no-runaway");
    assert_eq!(attempt(&mut used, &healthy).log_hash, attempt(&mut runner(), &healthy).log_hash);
    spoil(&mut used, "livelock", "tokio", "bob may have been stopped in a busy loop");
}

/// Only the standard library's and tokio's frames are on the stack when this one escapes.
struct Unattended;

impl seedbed::TokioNode for Unattended {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), _: seedbed::Link<Self>) {
        let _listener = tokio::net::UnixListener::bind("\0own").unwrap();
        _ = tokio::spawn(tokio::net::UnixStream::connect("\0own")).await;
    }
}

#[seedbed::scenario]
fn escape_in_a_library_task(sim: &mut Sim<seedbed::Tokio<Unattended>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(millis(10))
}

#[test]
fn an_escape_with_none_of_the_users_frames_is_still_a_failure() {
    let trace = runner().run(&run("escape_in_a_library_task", &[])).unwrap().trace;
    assert_eq!(
        trace.artifact().unwrap().shrunk.failure.cause,
        "a node connected to a Unix socket of its own, which is not simulated"
    );
}

#[seedbed::scenario]
fn scenario_that_reads_a_file(_: &mut Sim<Canary>) -> Outcome {
    std::fs::read("Cargo.toml").unwrap();
    Ok(())
}

#[test]
fn the_scenarios_own_code_is_sealed_too() {
    let error = runner().try_run(&run("scenario_that_reads_a_file", &[])).unwrap_err().to_string();
    assert!(
        error.contains("the scenario used a real file (Cargo.toml) at ") && error.contains("seal.rs"),
        "{error}"
    );
}

#[test]
fn a_leak_that_the_seal_cannot_stop_is_caught_by_a_replay_or_an_audit() {
    let mut runner = runner();
    let failing = runner.run(&canary("hardware-random-failure", "native")).unwrap();
    assert!(matches!(failing.trace.evidence, Evidence::Diverged(_)));

    let passing = runner.run(&canary("hardware-random", "native")).unwrap().trace;
    let Evidence::Diverged(divergence) = passing.evidence else { panic!("{}", passing.outcome()) };
    assert!(divergence.at.is_some());
}

#[test]
fn withheld_guards_are_named_and_what_they_let_through_diverges() {
    without_guards(|| {
        let mut runner = runner();
        assert!(
            [Guard::SystemCalls, Guard::CycleCounter].iter().all(|guard| runner.withheld().contains(guard))
        );
        let mut outcome = |case| runner.run(&canary(case, "native")).unwrap().verdict.outcome.to_string();
        assert_eq!(outcome("cycle-counter"), "diverged");
        assert_eq!(["wall-clock", "os-random"].map(&mut outcome), ["pass"; 2]);
        assert_eq!(["thread", "real-socket", "real-file", "deadlock"].map(&mut outcome), ["fail"; 4]);
    });
}
