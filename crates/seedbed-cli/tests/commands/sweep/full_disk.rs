//! A verdict counts even if its file cannot be written.

use std::fs;

use super::{FIXED, Fleet};
use crate::fixture::{Project, Said};

const RUNS: usize = 60;
const RED: &str = "scenario = 'lost_leader'\nseeds = '0..60'";

/// Gives `command` a disk of this many KiB as `disk`, and then moves what is on it to `kept`.
fn on_a_disk_of(kib: u64, project: &Project, command: &str) -> Said {
    let inside = format!(
        "mount -t tmpfs -o size={kib}k tmpfs disk && {command}; s=$?; cp -r --sparse=never disk kept; exit $s"
    );
    project.sh(&format!("rm -rf kept && mkdir -p disk && unshare -rm sh -c '{inside}'"))
}

fn kib_of(project: &Project, paths: &str) -> u64 {
    project.sh(&format!("du -ck {paths} | tail -1 | cut -f1")).stdout.trim().parse().unwrap()
}

#[test]
fn every_failure_is_counted_however_little_room_the_client_has() {
    let fleet = Fleet::start(1);
    let (project, id) = (&fleet.project, fleet.submit(RED, "--audit 0"));
    let wait = format!("seedbed wait {id} --cluster cluster/client.toml --json --out disk");
    let roomy = on_a_disk_of(1 << 20, project, &wait).exits(100);
    assert_eq!(roomy.last("summary")["fail"], RUNS);
    let [all, build, files] = ["kept", "kept/builds", "kept/*.seedbed"].map(|paths| kib_of(project, paths));

    // Room for half of the files, for no build, and for no report.
    for (kib, has_reports) in [(all - files / 2, true), (all - build, true), (4, false)] {
        let said = on_a_disk_of(kib, project, &wait).exits(if has_reports { 100 } else { 1 });

        let (verdicts, summary) = (said.all("verdict"), said.last("summary"));
        assert_eq!((verdicts.len(), &summary["fail"]), (RUNS, &RUNS.into()), "{kib} KiB");
        if has_reports {
            let report = fs::read_to_string(project.path("kept/junit.xml")).unwrap();
            assert!(report.contains(&format!("seedbed fetch {id} RUN")), "{report}");
            let examples = said.all("group");
            assert!(examples.iter().all(|group| group["artifact"].is_string()), "{examples:?}");
            for file in verdicts.iter().chain(&examples).filter_map(|line| line["artifact"].as_str()) {
                assert!(project.path(file.replacen("disk", "kept", 1)).is_file(), "{file}");
            }
        }
    }
}

#[test]
fn lines_that_cannot_be_printed_cost_the_reports_no_verdict() {
    let fleet = Fleet::start(1);
    let id = fleet.submit(RED, "--audit 0");
    let wait = format!("seedbed wait {id} --cluster cluster/client.toml --json --out out >/dev/full");
    fleet.project.sh(&wait).exits(1).says(&format!("{RUNS} failed"));
}

#[test]
fn a_sweep_whose_build_cannot_be_kept_is_counted_and_is_not_green() {
    let fleet = Fleet::start(1);
    let id = fleet.submit(FIXED, "--audit 0");
    let wait = format!("seedbed wait {id} --cluster cluster/client.toml --json --out disk");
    let said = on_a_disk_of(1024, &fleet.project, &wait).exits(1).says("the build could not be saved");
    assert_eq!(said.last("summary")["pass"], RUNS);
}

#[test]
fn a_local_failure_is_counted_although_its_file_cannot_be_written() {
    let run = "seedbed run lost_leader --seed 0 --build ./build --json --out disk";
    // The build stays from the first command.
    let twice =
        format!("{run} >/dev/null; rm disk/*.* disk/.seedbed-files; cat /dev/zero >disk/zeros; {run}");
    let project = Project::new();
    let kib = fs::metadata(project.path("build")).unwrap().len() / 1024 + 4096;
    assert_eq!(on_a_disk_of(kib, &project, &twice).exits(1).last("summary")["fail"], 1);
}
