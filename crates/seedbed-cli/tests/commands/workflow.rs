//! The steps of the manual's GitHub workflow that look at earlier nights, with a stand-in for `gh`.

use std::fs;

use crate::fixture::{Project, Said};

/// Night 2 kept nothing, and nights 1 and 3 kept `night.tar.gz`. The call whose first words are `$BROKEN` fails.
const GH: &str = r#"#!/bin/sh
case "$*" in
"$BROKEN"*) exit 4 ;;
"run list"*) echo "$NIGHTS" ;;
api*/runs/[13]/*) echo 77 ;;
"run download "[13]*) mkdir -p "$7" && cp night.tar.gz "$7"/seedbed-out.tar.gz ;;
"run download"*) exit 1 ;;
esac
"#;

fn workflow() -> String {
    fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/github-workflow.yml")).unwrap()
}

/// A project whose file `step` is the script of the step with this name.
fn project_with_step(name: &str) -> Project {
    let (project, workflow) = (Project::new(), workflow());
    let step = workflow.split_once(&format!("name: {name}")).unwrap().1.split_once("run: |").unwrap().1;
    fs::write(project.path("step"), step.split("\n\n").next().unwrap()).unwrap();
    project
}

fn compare_with_the_last_night(variables: &str) -> Said {
    let project = project_with_step("Compare with the nights before");
    fs::write(project.path("script"), GH).unwrap();
    project.run("lucky --seed 0 --out out").exits(0);
    project.sh("install -D script bin/gh && tar -czf night.tar.gz out/report.json").exits(0);
    project.sh(&format!("{variables} GITHUB_STEP_SUMMARY=summary PATH=$PWD/bin:$PATH bash -eo pipefail step"))
}

#[test]
fn a_failure_of_gh_is_not_taken_for_a_first_night() {
    for call in ["run list", "api", "run download"] {
        compare_with_the_last_night(&format!("NIGHTS='2 1' BROKEN='{call}'")).exits(4);
    }
    let is_first = |nights| {
        let said = compare_with_the_last_night(&format!("NIGHTS='{nights}' BROKEN=nothing")).exits(0);
        said.stdout.contains("no earlier night")
    };
    assert!(is_first("") && is_first("2") && !is_first("2 1") && !is_first("3 2 1"));
}

#[test]
fn until_a_night_is_green_the_oldest_that_compiles_is_the_last_good_build() {
    let project = project_with_step("Compile the last good build");
    let gh = "#!/bin/sh\ncase \"$*\" in *success*) echo $GREEN ;; *) git tag | head -n $RED ;; esac";
    fs::write(project.path("gh"), gh).unwrap();
    fs::write(project.path("seedbed"), "#!/bin/sh\ngrep -qv 1 suite.toml && echo suite.toml").unwrap();
    let commit =
        "echo $n >suite.toml && git add suite.toml && git -c user.name=a -c user.email=a@b commit -m $n";
    let commits = format!("git init && for n in 1 2 3 4; do {commit} && git tag night$n; done");
    project.sh(&format!("install -D -t bin gh seedbed && {commits}")).exits(0);
    let last_good = |variables: &str, status| {
        let step = "SUITE=suite.toml RUNNER_TEMP=. PATH=$PWD/bin:$PATH bash -eo pipefail step";
        project.sh(&format!("rm -f last-good; {variables} {step}")).exits(status);
        fs::read_to_string(project.path("last-good")).unwrap_or_default()
    };
    let found = ["RED=0", "RED=1", "RED=3", "RED=3 GREEN=night3"].map(|variables| last_good(variables, 0));
    assert_eq!(found, ["", "", "2\n", "3\n"]);
    assert_eq!(fs::read_to_string(project.path("suite.toml")).unwrap(), "4\n");
    last_good("RED=3 GOOD=night1", 1);

    // A pull request rests on the first parent of its merge, wherever it was branched off.
    let merge = "git checkout night2 && git -c user.name=a -c user.email=a@b commit --allow-empty -m pull && git tag pull \
                 && git checkout night4 && git -c user.name=a -c user.email=a@b merge --no-ff -m merge pull";
    project.sh(merge).exits(0);
    let workflow = workflow();
    let good = workflow.split_once("GOOD: ${{ github.event_name == 'pull_request' && '").unwrap().1;
    assert_eq!(last_good(&format!("GOOD='{}'", good.split('\'').next().unwrap()), 0), "4\n");
}
