//! What the host answers by itself is what Linux answers.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::fixture::{attempt, lines, runner};

fn assert_same_as_on_linux(cases: &[String]) {
    for image in ["c", "static-c"] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new(format!("{}/{image}", env!("OUT_DIR")));
        let mut real =
            command.current_dir(&directory).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(real.stdin.take().unwrap(), "{}", cases.join("\n")).unwrap();
        let real = String::from_utf8(real.wait_with_output().unwrap().stdout).unwrap();

        let (_, simulated) = attempt(&mut runner(), &lines(image, &cases.join(","))).unwrap();

        assert_eq!(real.matches("done").count(), cases.len());
        assert_eq!(simulated, Vec::from_iter(real.lines()), "{image}");
    }
}

#[test]
fn memory_threads_and_signals() {
    assert_same_as_on_linux(
        &["memory", "threads", "signals", "watch_clock", "close_all", "threads"].map(String::from),
    );
}

#[test]
fn what_a_daemon_does_at_its_start() {
    assert_same_as_on_linux(&["start_up", "threads"].map(String::from));
}

#[test]
fn random_changes_to_the_address_space() {
    assert_same_as_on_linux(&Vec::from_iter((1..=8).map(|seed| format!("mappings {seed}"))));
}

#[test]
fn a_line_that_is_written_through_several_descriptors() {
    assert_same_as_on_linux(&["copies_of_output".into()]);
}

#[test]
fn the_map_of_its_own_memory() {
    assert_same_as_on_linux(&["own_map".into()]);
}

#[test]
fn a_mapping_that_is_longer_than_its_file() {
    assert_same_as_on_linux(&["past_the_end".into()]);
}
