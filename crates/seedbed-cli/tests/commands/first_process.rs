//! The command as the first process of a container.

use crate::fixture::Project;

#[test]
fn an_orphan_that_has_ended_is_waited_for() {
    /// It stands for cargo. Its orphan outlives the shell that started it, and can be signalled for as long as it is a zombie.
    const SCRIPT: &str = r#"#!/bin/sh
        orphan=$(sh -c '(while kill -0 $$; do :; done) >/dev/null 2>&1 & echo $!')
        timeout 20 sh -c "while kill -0 $orphan; do :; done" && touch reaped"#;
    let project = Project::new();
    std::fs::write(project.path("cargo"), SCRIPT).unwrap();
    let said = project.sh("chmod +x cargo && CARGO=$PWD/cargo PATH=$PWD:$PATH unshare -rpf seedbed build");
    assert!(project.path("reaped").exists(), "{said:?}");
}
