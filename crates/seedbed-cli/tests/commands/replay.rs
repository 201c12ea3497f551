//! What can be done with an artifact.

use std::fs;

use seedbed_format::{Digest, Trace};

use crate::fixture::Project;

#[test]
fn the_printed_command_replays_a_failure_after_its_build_is_gone() {
    let project = Project::new();
    let (said, _) = project.catch("--out \"it's here\"");
    fs::remove_file(project.path("build")).unwrap();
    project.sh(said.offered("replay")).exits(100).says("Reproduced: the shrunk schedule fails again");
}

#[test]
fn the_original_schedule_replays_to_the_hash_of_the_verdict() {
    let project = Project::new();
    let (said, artifact) = project.catch("");
    let replay = project.sh(&format!("seedbed replay {artifact} --json")).exits(100).last("replay");
    assert_eq!(replay["log_hash"], said.last("verdict")["log_hash"]);
    assert_eq!((&replay["check"], &replay["reproduced"]), (&"answered-once".into(), &true.into()));
}

#[test]
fn a_file_with_another_hash_is_never_reproduced() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    let artifact = trace.artifact_mut().unwrap();
    artifact.original.log.hash = Digest::of(b"another log");
    fs::write(project.path("doctored"), trace.encode()).unwrap();

    let replay = project.sh("seedbed replay doctored --build ./build --json").exits(107).last("replay");
    assert_eq!(replay["reproduced"], false);
    project.sh("seedbed log doctored --build ./build").exits(107).says("the trace says");
}

#[test]
fn adapting_tells_a_fix_from_a_race_that_no_longer_forms() {
    let project = Project::new();
    let (_, artifact) = project.catch("");
    let adapt = |set: &str| {
        project.sh(&format!("seedbed replay {artifact} --adapt --shrunk --build ./build --json {set}"))
    };
    assert_eq!(adapt("").exits(100).last("replay")["outcome"], "fail");
    assert_eq!(adapt("--set fixed=true").exits(0).last("replay")["outcome"], "pass");
    assert_eq!(adapt("--set asks=false").exits(106).last("replay")["outcome"], "stale");
}

#[test]
fn a_damaged_file_or_the_wrong_build_says_so() {
    let project = Project::new();
    let (_, artifact) = project.catch("");
    let mut bytes = fs::read(project.path(&artifact)).unwrap();
    fs::write(project.path("short"), &bytes[..bytes.len() / 2]).unwrap();
    bytes[40] ^= 1;
    fs::write(project.path("flipped"), &bytes).unwrap();

    project.sh("seedbed replay short").exits(2).says("truncated");
    project.sh("seedbed replay flipped").exits(2).says("damaged");
    project.sh("seedbed replay Cargo.toml").exits(2).says("not a seedbed trace");
    project.sh("seedbed replay nowhere").exits(2).says("cannot read nowhere");
    let other = format!("cp build other && echo >> other && seedbed replay {artifact} --build other");
    project.sh(&other).exits(2).says("wrong build");
    project.sh(&format!("cp {artifact} alone && seedbed replay alone")).exits(2).says("is not in `builds/`");
}

#[test]
fn a_quiet_replay_does_not_clear_a_run_that_was_seen_to_fail() {
    use seedbed_format::{Evidence, Trace};

    let project = Project::new();
    let passed = project.run("duplicate --seed 7 --set fixed=true --traces").exits(0).last("verdict");
    let file = project.path(passed["artifact"].as_str().unwrap());
    let trace = Trace::read(&file).unwrap();
    for (reason, status) in
        [("it hung", 0), ("the check `answered-once` failed, but this was never confirmed", 106)]
    {
        std::fs::write(&file, trace.with_evidence(Evidence::Inconclusive(vec![reason.into()])).encode())
            .unwrap();
        project.sh(&format!("seedbed replay {}", passed["artifact"])).exits(status);
    }
}

#[test]
fn a_shared_library_that_cargo_compiled_is_part_of_its_build() {
    use seedbed_runner::Build;

    // The script stands for an executable that cannot start without that version of its library.
    let project = Project::new();
    let script = "#!/bin/sh\ngrep -qs old \"${LD_LIBRARY_PATH%%:*}/libtally.so\" && exec ./build \"$@\"\n";
    project.sh("mkdir -p debug/deps debug/build/out && touch debug/build/out/libunused.so").exits(0);
    std::fs::write(project.path("debug/deps/tests"), script).unwrap();
    let compile = |version: &str| {
        project
            .sh(&format!("chmod +x debug/deps/tests && echo {version} >debug/build/out/libtally.so"))
            .exits(0);
        Build::open_compiled(&project.path("debug/deps/tests"), [project.path("debug/build/out")])
            .unwrap()
            .digest()
    };
    let old = compile("old");
    let said = project.sh("seedbed run wordy --seed 0 --build debug/deps/tests").exits(100);
    assert_ne!(compile("new"), old);
    project.sh(said.offered("replay")).exits(100);

    assert_eq!(compile("old"), old);
    std::fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'wordy'\nseeds = 1").unwrap();
    project.sh("seedbed sweep suite.toml --build debug/deps/tests").exits(2).says("link it statically");
}

#[test]
fn only_a_build_that_this_user_kept_in_place_starts_outside_the_sandbox() {
    let project = Project::new();
    let file = project.catch("--out own").1;
    let name = file.strip_prefix("own/").unwrap();
    // The loader of every process that sees these variables writes a file that names its program.
    let runs_freely = |command: &str, status| {
        project
            .sh(&format!("rm -f loaded.*; LD_DEBUG=files LD_DEBUG_OUTPUT=$PWD/loaded {command}"))
            .exits(status);
        project.sh("grep -q /builds/ loaded.*").status == 0
    };
    let replay = |folder: &str| format!("seedbed replay {folder}/{name}");
    project.sh("mv own moved && cp -a moved theirs").exits(0);
    assert!(runs_freely(&replay("moved"), 100));
    assert!(!runs_freely(&replay("theirs"), 100));
    assert!(!runs_freely(&format!("seedbed log theirs/{name} >/dev/null"), 0));
    assert!(!runs_freely(
        &format!("{} --adapt --shrunk --build ./build --set fixed=true", replay("theirs")),
        0
    ));
    project.sh(&format!("seedbed debug theirs/{name}")).exits(2).says("SEEDBED_TRUST_BUILDS=1");

    // Saving it elsewhere is no way out, and neither is a link to one that is trusted.
    assert!(!runs_freely(&format!("seedbed shrink theirs/{name} --out saved/{name}"), 0));
    project.sh("cp -as $PWD/moved linked").exits(0);
    assert!(!runs_freely(&replay("saved"), 100) && !runs_freely(&replay("linked"), 100));

    assert!(runs_freely(&format!("SEEDBED_TRUST_BUILDS=1 {}", replay("theirs")), 100));
    project.catch("--out theirs");
    assert!(runs_freely(&replay("theirs"), 100));
}

#[test]
fn the_libraries_of_a_build_that_is_not_trusted_are_never_loaded() {
    let project = Project::new();
    project.sh("mkdir build.libraries && echo code >build.libraries/libnode.so").exits(0);
    let file = project.catch("--out own").1;
    project.sh(&format!("seedbed replay {file}")).exits(100);
    let named = format!("named/{}", &file[4..]);
    project.sh(&format!("cp -a own named && seedbed diff {named} {named} --build ./build")).exits(0);
    project.sh(&format!("seedbed keep {named} --build ./build")).exits(0);
    project
        .sh(&format!("cp -a own theirs && seedbed replay theirs/{}", &file[4..]))
        .exits(2)
        .says("If you trust it");
}
