//! A log line runs when the node's own subscriber wants it, and printing decides nothing.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, millis};
use seedbed_format::{Run, Which};

use crate::fixture::{HOSTINGS, canary, events, printing_runner, run, runner, runner_with};

/// Installs the logger that its configuration names, at `info`. Emits how many of its log lines were evaluated.
struct Talker;

impl TokioNode for Talker {
    type Config = String;
    type Command = ();
    type Event = u32;

    async fn run(logger: String, link: Link<Self>) {
        static EVALUATED: AtomicU32 = AtomicU32::new(0);
        let count = || EVALUATED.fetch_add(1, Relaxed);
        // Each of these panics if the process has a logger already.
        match logger.as_str() {
            "tracing" => tracing_subscriber::fmt().init(),
            "log" => log::set_logger(&Stdout).map(|()| log::set_max_level(log::LevelFilter::Info)).unwrap(),
            "from-environment" if std::env::var("RUST_LOG").is_ok() => {
                println!("verbose\r::error::x ##[error]x")
            }
            _ => {}
        }
        tracing::info_span!("serving").in_scope(|| tracing::info!("important {}", count()));
        log::info!("from a library {}", count());
        log::trace!("from a library's depths {}", count());
        tracing::debug!(target: "pure", "detail");
        tracing::debug!(target: "impure", "detail {}", count());
        link.emit(&EVALUATED.load(Relaxed));
    }
}

struct Stdout;

impl log::Log for Stdout {
    // Only `tracing` asks this, to pass its events on, and only if another package has switched on its `log` feature.
    fn enabled(&self, _: &log::Metadata<'_>) -> bool {
        false
    }

    fn log(&self, record: &log::Record<'_>) {
        println!("{}", record.args());
    }

    fn flush(&self) {}
}

#[seedbed::scenario(params(logger = "none"))]
fn talker(sim: &mut Sim<Tokio<Talker>>) -> Outcome {
    let logger = sim.param("logger")?;
    let ada = sim.start("ada", logger);
    sim.run_for(millis(10))?;
    sim.restart(ada);
    sim.run_for(millis(10))
}

/// What a replay prints under `filter`. The filter must change neither the trace nor the replay's result.
fn printed(run: &Run, filter: &str) -> String {
    let mut printing = printing_runner(filter);
    let trace = printing.run(run).unwrap().trace;
    assert_eq!(trace, runner().run(run).unwrap().trace);
    let replay = printing.replay(&trace, Which::Original).unwrap();
    assert!(replay.divergence.is_none());
    replay.output
}

#[test]
fn each_boot_evaluates_just_the_lines_that_its_own_logger_wants() {
    for (logger, evaluated) in [("none", "0"), ("log", "1"), ("tracing", "2")] {
        let run = run("talker", &[("logger", logger)]);
        assert_eq!(events(&mut runner(), &run).1, [evaluated; 2], "{logger}");
        assert_eq!(events(&mut printing_runner("trace"), &run).1, [evaluated; 2], "{logger}, with a filter");
    }
}

#[test]
fn a_filter_adds_lines_to_those_of_the_nodes_own_subscriber() {
    let output = printed(&run("talker", &[("logger", "tracing")]), "pure=debug,info");
    for text in ["serving", "important 0", "from a library 1", "DEBUG pure: detail"] {
        assert_eq!(output.matches(text).count(), 2, "{text} in {output}");
    }
    assert!(!output.contains("warning"), "{output}");
}

#[test]
fn printing_that_changes_the_run_says_so_and_changes_no_verdict() {
    let output = printed(&run("talker", &[]), "impure=debug");
    assert!(output.contains("DEBUG impure: detail 0") && output.contains("changed the run"), "{output}");
}

#[test]
fn only_the_printing_replay_finds_the_filter_in_its_environment_and_its_lines_stay_text() {
    let file =
        std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("stderr-{}", std::process::id()));
    let mut runner = runner_with(|options| {
        options.log_filter = Some("pure=debug".into());
        options.wrapper = vec!["sh".into(), "-c".into(), r#"exec "$@" 2>>"$0""#.into(), file.clone().into()];
    });
    let trace = runner.run(&run("talker", &[("logger", "from-environment")])).unwrap().trace;
    runner.print_run(&trace).unwrap();
    let stderr = std::fs::read_to_string(&file).unwrap();
    std::fs::remove_file(file).unwrap();
    assert_eq!(stderr.matches("verbose").count(), 2, "{stderr}");
    assert!(!stderr.contains("\r::") && !stderr.contains("##["), "{stderr}");
}

#[test]
fn log_lines_name_their_node_and_time() {
    if !runner().withheld().is_empty() {
        return;
    }
    for hosting in HOSTINGS {
        let run = canary("logging", hosting);
        let mut quiet = runner();
        let trace = quiet.run(&run).unwrap().trace;
        assert_eq!(quiet.replay(&trace, Which::Original).unwrap().output, "", "without a filter");
        let output = printed(&run, "canaries=debug");
        let line = output.lines().next().unwrap().trim_start();
        assert!(line.starts_with("0.0"), "{line}");
        assert!(line.ends_with("s node 1#1   DEBUG canaries::cases: the canary sings leaked={}"), "{line}");
    }
}
