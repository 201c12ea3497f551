//! One seed gives one log, whatever the machine does meanwhile.

use std::collections::BTreeSet;

use seedbed_format::{Conclusion, Run};

use crate::fixture::{attempt, lines, run, runner, runner_with};

/// Executes a run several times, some of them with other limits, variables and descriptors, and returns what it printed.
fn repeated(run: &Run) -> Vec<String> {
    const SCRIPT: &str =
        r#"cd / && ulimit -s 3000 && export PADDING="$(seq 999)" && exec "$@" 7</dev/null 2>/dev/null"#;
    let elsewhere = runner_with(|options| {
        options.wrapper = ["sh", "-c", SCRIPT, "sh"].map(Into::into).into();
        options.log_filter = Some("debug".into());
    });
    let attempts =
        [runner(), elsewhere].map(|mut runner| [(); 3].map(|()| attempt(&mut runner, run).unwrap()));
    let (first, printed) = &attempts[0][0];
    assert_eq!(first.conclusion, Conclusion::Passed, "{printed:?}");
    for (ending, other) in attempts.as_flattened() {
        assert_eq!((other, ending.log_hash), (printed, first.log_hash));
    }
    printed.clone()
}

fn assert_echo_repeats(images: &str) {
    let printed = repeated(&run("echo", &[("images", images)]));
    let parts = printed.iter().filter_map(|line| line.strip_prefix("done ")?.split(' ').next()?.parse().ok());
    assert_eq!(parts.filter(|&parts: &u32| parts > 0).count(), 2, "{printed:?}");
}

#[test]
fn cpp_repeats() {
    assert_echo_repeats("c++");
}

#[test]
#[cfg_attr(not(has_go), ignore = "Go is not installed")]
fn go_repeats() {
    assert_echo_repeats("go,c++");
    let printed = repeated(&lines("go", "spin,nil"));
    assert!(printed[2].contains("nil pointer dereference"), "{printed:?}");
}

#[test]
#[cfg_attr(not(has_node), ignore = "Node.js is not installed")]
fn node_repeats() {
    assert_echo_repeats("node,c++");
}

#[test]
fn the_processor_and_its_entropy_are_simulated_even_in_a_stripped_program() {
    for image in ["c", "static-c"] {
        let printed = [1, 2].map(|seed| repeated(&Run { seed, ..lines(image, "machine") }).remove(1));
        assert!(printed[0].starts_with("seedbed's Haswel"), "{printed:?}");
        assert_eq!(BTreeSet::from_iter(printed.iter().map(|line| line.split(' ').nth(3))).len(), 2);
    }
}

#[test]
fn a_spin_is_stopped_at_the_same_place_in_its_cycle_wherever_the_tick_falls() {
    repeated(&lines("c", "spin,spin"));
}

#[test]
fn other_threads_run_while_one_watches_the_cycle_counter() {
    assert_eq!(attempt(&mut runner(), &lines("c", "watch_cycles")).unwrap().1, ["ready", "1", "done"]);
}

#[test]
fn a_long_computation_is_not_taken_for_a_spin() {
    assert_eq!(attempt(&mut runner(), &lines("c", "compute")).unwrap().1, ["ready", "100000000", "done"]);
}

#[test]
#[ignore = "it takes minutes, and says most on a busy machine"]
fn each_language_gives_one_log_in_a_thousand_repeats() {
    let echoes = ["c++", "go", "node"].map(|images| run("echo", &[("images", images)]));
    let runs =
        echoes.into_iter().chain([lines("c", "machine,threads,signals,spin"), lines("go", "spin,nil")]);
    std::thread::scope(|scope| {
        for run in runs {
            scope.spawn(move || {
                let mut runner = runner();
                let hashes = (0..1000).map(|_| attempt(&mut runner, &run).unwrap().0.log_hash.to_string());
                assert_eq!(BTreeSet::from_iter(hashes).len(), 1, "{run:?}");
            });
        }
    });
}
