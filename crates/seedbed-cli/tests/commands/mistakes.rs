//! Each mistake gets its exit status, and a message that says what to do.

use std::fs;

use crate::fixture::Project;

#[test]
fn a_misspelt_name_is_answered_with_the_right_one() {
    let project = Project::new();
    project.run("duplicat").exits(4).says("did you mean `duplicate`?");
    project.run("duplicate --set fixd=true").exits(2).says("did you mean `fixed`?");
    project.run("duplicate --strategy dence").exits(2).says("did you mean `dense`?");
    project.run("duplicate --sead 3").exits(2).says("similar argument exists: '--seed'");
    project.sh("seedbed list --package sedbed-cli").exits(2).says("did you mean `seedbed-cli`?");
    project.run("elsewhere").exits(4).says("for a test target other than `commands`, add --test");
}

#[test]
fn a_bad_value_is_bad_input_and_not_a_verdict() {
    let project = Project::new();
    assert!(
        project.run("duplicate --set size=big").exits(2).says("`size` cannot be `big`").stdout.is_empty()
    );
    project.run("duplicate --set size").exits(2).says("KEY=VALUE");
    project.run("duplicate --seed 0..9").exits(2).says("--seeds");
    project.run("duplicate --seeds 9..3").exits(2).says("is empty");
    project.run("duplicate --seeds 0..99999999999").exits(2).says("at most");
    project.run("duplicate --jobs 18446744073709551615").exits(2).says("too large");
}

#[test]
fn a_suite_that_names_no_package_keeps_its_test_target_beside_any() {
    let project = Project::new();
    fs::write(project.path("suite.toml"), "test = 'absent'\n[[runs]]\nscenario = 'any'\nseeds = 1").unwrap();
    project.sh("seedbed sweep suite.toml --package seedbed-cli").exits(2).says("`absent`");
}

#[test]
fn a_file_that_is_not_a_build_says_so() {
    let project = Project::new();
    project.sh("seedbed list --build /bin/true").exits(2).says("did not answer as a seedbed build");
    project.sh("seedbed list --build Cargo.toml").exits(2).says("a build is an executable");
    project.sh("seedbed list").exits(2).says("`seedbed init` adds one");
}

#[test]
fn code_that_does_not_compile_exits_101() {
    let project = Project::new();
    fs::write(project.path("lib.rs"), "not rust").unwrap();
    project.sh("seedbed build").exits(101).says("lib.rs:1");
    project.sh("env --ignore-signal=CHLD seedbed build").exits(101).says("lib.rs:1");
}

#[test]
fn init_overwrites_nothing() {
    let project = Project::new();
    let manifest = fs::read(project.path("Cargo.toml")).unwrap();
    project
        .sh("mkdir suites && echo mine > suites/smoke.toml && seedbed init")
        .exits(2)
        .says("exists already");
    assert_eq!(fs::read_to_string(project.path("suites/smoke.toml")).unwrap(), "mine\n");
    assert_eq!(fs::read(project.path("Cargo.toml")).unwrap(), manifest);
}

#[test]
fn a_limit_on_address_space_is_named_with_its_remedy() {
    for limit in ["-v", "-d"] {
        let line = format!("ulimit {limit} 32000000; seedbed run duplicate --build ./build");
        Project::new().sh(&line).exits(2).says(&format!("`ulimit {limit} unlimited`"));
    }
}

#[test]
fn a_build_that_never_answers_is_given_up() {
    let project = Project::new();
    project.sh("printf '#!/bin/sh\\nread line\\n' >silent && chmod +x silent").exits(0);
    project.sh("seedbed run any --build ./silent --wall-limit 1s").exits(2).says("it was silent for 10s");
}

#[test]
fn a_program_that_is_no_build_ends_with_a_command_that_is_killed() {
    let project = Project::new();
    fs::write(
        project.path("deaf"),
        "#!/bin/sh\nkill -9 $PPID\nwhile [ $((i += 1)) -lt 9000000 ]; do :; done\necho it lived on >&2",
    )
    .unwrap();
    let said = project.sh("chmod +x deaf; seedbed run any --build ./deaf; echo $?");
    assert_eq!((said.stdout.trim(), said.stderr.contains("it lived on")), ("137", false));
}

#[test]
fn a_build_whose_end_is_missing_is_refused_as_damaged() {
    let project = Project::new();
    project.sh("head -c -100 build > cut && chmod +x cut").exits(0);
    project.sh("seedbed run duplicate --seeds 1 --build cut").exits(2).says("it is damaged");
}
