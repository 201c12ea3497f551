//! A story explains its failure, however long the run and whatever the node.

use crate::fixture::Project;

#[test]
fn a_missed_deadline_shows_its_decision_and_the_state_that_it_failed_on() {
    let (said, _) = Project::new().fail("lost_leader");
    let said = said.says("*  1.500000s  bob").says("bob#2").says("<- fails here");
    let said = said.says("note: bob last published role = Lost\n");
    assert!(
        said.stderr.lines().count() < 60 && said.stderr.matches("timer 0").count() <= 2,
        "{}",
        said.stderr
    );
}

#[test]
fn every_decision_is_told_even_if_they_fill_more_than_a_screen() {
    let (said, _) = Project::new().fail("lost_leader --set restarts=50 --set needed=45");
    assert_eq!(said.last("verdict")["shrunk"]["decisions"], 45);
    assert_eq!(said.stderr.lines().filter(|line| line.starts_with("  * ")).count(), 45, "{}", said.stderr);
}

#[test]
fn idle_timers_fold_into_a_line_and_the_failing_send_is_shown() {
    let (said, _) = Project::new().fail("late_heartbeat");
    let said = said.says(" idle timers").says("asked: 10.0.1.1:9000").says("ada -> bob  Heartbeat sent");
    assert_eq!(said.stderr.matches("timer 0").count(), 2, "only each node's last: {}", said.stderr);
}

#[test]
fn the_log_shows_published_values() {
    let project = Project::new();
    let (_, file) = project.fail("lost_leader");
    let log = project.sh(&format!("seedbed log {file} --to 1s")).exits(0).stdout;
    assert!(log.contains("published role = Leader { term: 1 }\n"), "{log}");
}

#[test]
fn a_swap_of_addresses_is_told() {
    Project::new()
        .run("swapped --seeds 0..50 --fail-fast")
        .exits(100)
        .says("swapped addresses while they were down");
}
