use crate::fixture::*;
use seedbed_format::{End, Location};
use seedbed_report::{shell_word, story};
use std::path::Path;
use std::process::Command;

#[test]
fn a_failure_reads_as_a_short_story() {
    let told = story(&trace("replies", 137, failed("reply-whole", 0)), Some(Path::new("out/a b.seedbed")));
    assert_eq!(told, include_str!("failure.txt"), "the story is now:\n{told}");
}

#[test]
fn a_divergence_shows_the_first_differing_event_from_both_sides() {
    let told = story(&trace("replies", 137, diverged()), None);
    assert_eq!(told, include_str!("divergence.txt"), "the story is now:\n{told}");
}

#[test]
fn bystanders_stay_out_of_the_story() {
    let told = story(&trace("replies", 1, failed("reply-whole", 100)), None);
    assert!(!told.contains("Ping delivered"), "{told}");
    assert!(told.contains("duplicated") && told.contains("<- fails here"), "{told}");
}

#[test]
fn routine_events_give_way_to_rare_ones() {
    let told = story(&trace("replies", 1, failed("reply-whole", 100)), None);
    assert!(told.contains("emitted Evicted") && told.contains("emitted Finished"), "{told}");
    assert!(!told.contains("Sealed") && !told.contains("Stored") && !told.contains("Noted"), "{told}");
}

#[test]
fn the_story_quotes_the_line_of_the_check() {
    let mut end = failed("reply-whole", 0);
    let End::Failed(artifact) = &mut end else { unreachable!() };
    let here = std::panic::Location::caller();
    artifact.shrunk.failure.location = Some(Location::from(here));

    let told = story(&trace("replies", 1, end), None);
    assert!(told.contains("   | let here = std::panic::Location::caller();\n   |            ^\n"), "{told}");
}

#[test]
fn hostile_text_cannot_drive_the_terminal() {
    let told = story(&trace(HOSTILE, 1, failed(HOSTILE, 0)), Some(Path::new(HOSTILE)));
    assert!(!told.contains(['\x1b', '\0', '\u{202e}']), "{told:?}");
    assert!(told.contains("\\u{1b}[2J"));
}

#[test]
fn a_shell_reads_a_quoted_word_back_unchanged() {
    let word = "it's $(echo no) `echo no` \"a b\" *;\\";
    let printed =
        Command::new("sh").arg("-c").arg(format!("printf %s {}", shell_word(word))).output().unwrap();
    assert_eq!(printed.stdout, word.as_bytes());
}
