//! An image follows its files, whatever their times.

use std::fs;

use crate::fixture::Project;

#[test]
fn a_file_that_is_replaced_with_an_older_one_is_packed_again() {
    const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let project = Project::new();
    let sh = |line: &str| project.sh(line).exits(0);
    sh(&format!(
        "echo '[build-dependencies]\nseedbed-image.path = \"{ROOT}/crates/seedbed-image\"' >> Cargo.toml"
    ));
    let script = r#"fn main() { seedbed_image::pack([seedbed_image::Image::new("p").file("/app", "app")]) }"#;
    fs::write(project.path("build.rs"), script).unwrap();
    fs::copy(format!("{ROOT}/Cargo.lock"), project.path("Cargo.lock")).unwrap();
    let change = |line: &str| sh(&format!("{line} && touch -hd 2020-01-01 app app/. app/*"));
    let build =
        || project.sh("CARGO_NET_OFFLINE=true seedbed build").exits(2).says("found no `#[seedbed::test]`");
    change("mkdir v1 v2 && ln -s v1 app && echo first > app/p");
    build();
    // This is what cargo gives to a test.
    let test = || {
        project.test_at(
            "env $(sed -n 's/^cargo::rustc-env=//p' $(grep -rlI ^cargo::rustc-env=_SEEDBED target))",
            "images::trivial",
        )
    };

    for (line, text) in [
        ("echo other > app/p", "other"),
        ("echo added > app/q", "added"),
        ("cp app/* v2 && echo moved > v2/p && ln -sfn v2 app", "moved"),
    ] {
        change(line);
        build();
        sh(&format!("grep -q {text} $(find target -name seedbed-images)"));
    }
    assert!(!build().stderr.contains("Compiling"));
    assert!(test().exits(0).stdout.contains("1 passed"));

    change("echo again > app/p");
    test().exits(101).says("app/p has changed since it was packed");
    project.run("trivial --seed 0").exits(0);
    build();
    assert!(test().exits(0).stdout.contains("1 passed"));

    sh("touch added.c");
    test().exits(101).says("added.c has changed since it was packed, or is new");
    sh("chmod 700 app/q");
    test().exits(101).says("app/q has changed since it was packed");
}

#[seedbed::test(seeds = 1)]
fn trivial(sim: &mut seedbed::Sim<crate::planted::Asker>) -> seedbed::Outcome {
    sim.check("it runs", true)
}
