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

#[test]
fn random_changes_to_a_mapped_file() {
    assert_same_as_on_linux(&Vec::from_iter((1..=4).map(|seed| format!("changing_file {seed}"))));
}

#[test]
fn signals_that_come_while_they_are_blocked() {
    assert_same_as_on_linux(&["blocked_signals".into()]);
}

#[test]
fn a_mapping_of_zeros_that_grows_in_place() {
    assert_same_as_on_linux(&["growth".into()]);
}

#[test]
fn a_stack_whose_limit_is_raised() {
    assert_same_as_on_linux(&["deep_stack 64".into()]);
}

#[test]
fn a_file_that_is_sent_to_the_output() {
    assert_same_as_on_linux(&["send_file".into()]);
}

#[test]
fn the_adapters_descriptors_are_not_open() {
    assert_same_as_on_linux(&["high_descriptors".into()]);
}

#[test]
fn advice_that_cannot_be_followed() {
    assert_same_as_on_linux(&["advice".into()]);
}

#[test]
fn a_store_that_changes_nothing() {
    assert_same_as_on_linux(&["equal_store".into()]);
}

#[test]
fn growing_a_page_of_the_stack_in_place() {
    assert_same_as_on_linux(&["probe_stack".into()]);
}

#[test]
fn advice_about_locked_pages() {
    assert_same_as_on_linux(&["advice_when_locked".into()]);
}

#[test]
fn a_poll_that_does_not_wait_lets_a_signal_through() {
    assert_same_as_on_linux(&["poll_for_signals".into()]);
}

#[test]
fn the_output_is_a_pipe() {
    assert_same_as_on_linux(&["output_as_pipe".into()]);
}

#[test]
fn paths_that_name_descriptors() {
    assert_same_as_on_linux(&["through_descriptors".into()]);
}

#[test]
fn a_pipe_of_another_size() {
    assert_same_as_on_linux(&["pipe_sizes".into()]);
}

#[test]
fn odd_ranges_of_locked_pages() {
    assert_same_as_on_linux(&["odd_locks".into()]);
}

#[test]
fn a_limit_on_the_size_of_files() {
    assert_same_as_on_linux(&["file_size_limit".into()]);
}

#[test]
fn a_priority_and_an_affinity_are_read_back() {
    assert_same_as_on_linux(&["scheduling".into()]);
}

#[test]
fn the_uptime_moves_on() {
    assert_same_as_on_linux(&["uptime".into()]);
}

#[test]
fn an_endless_timeout_is_none() {
    assert_same_as_on_linux(&["endless_timeout".into()]);
}

#[test]
fn a_thread_that_ends_by_unwinding() {
    assert_same_as_on_linux(&["thread_exit".into()]);
}

#[test]
fn a_signal_for_a_thread_that_has_not_run_yet() {
    assert_same_as_on_linux(&["signal_at_birth".into()]);
}
