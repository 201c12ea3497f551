//! A verdict counts even if its file cannot be written.

use std::fs;

use super::{FIXED, Fleet, until};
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
        let said = on_a_disk_of(kib, project, &wait).exits(100);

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
fn the_room_that_is_held_back_costs_no_line() {
    let fleet = Fleet::start(1);
    let (project, id) = (&fleet.project, fleet.submit(RED, "--audit 0"));
    let wait = format!("seedbed wait {id} --cluster cluster/client.toml --json --out disk/out >disk/lines");
    on_a_disk_of(1 << 20, project, &wait).exits(100);
    let [all, files] = ["kept", "kept/out/*.seedbed"].map(|paths| kib_of(project, paths));

    for (kib, has_every_file) in [(all - files / 2, false), (all + (10 << 10), true)] {
        let said = on_a_disk_of(kib, project, &wait).exits(100);

        let said = Said { stdout: fs::read_to_string(project.path("kept/lines")).unwrap(), ..said };
        let verdicts = said.all("verdict");
        assert_eq!((verdicts.len(), &said.last("summary")["fail"]), (RUNS, &RUNS.into()), "{kib} KiB");
        assert_eq!(verdicts.iter().all(|line| line["artifact"].is_string()), has_every_file, "{kib} KiB");
    }
}

#[test]
fn a_disk_that_fills_while_the_night_is_green_still_gets_the_reports_and_the_examples() {
    let fleet = Fleet::start(0);
    let (project, id) = (&fleet.project, fleet.submit(RED, "--audit 0"));
    let wait = format!("seedbed wait {id} --cluster cluster/client.toml --json --out disk");
    // The command says that it waits for a worker, and only then does the disk fill and a worker come.
    let fill =
        "while read line; do case $line in waiting*) cat /dev/zero >disk/zeros; touch full;; esac; done";
    let both = format!("{{ {wait} 2>&1 >&3; echo $? >status; }} 3>disk/lines | {fill}; rm disk/zeros");
    let kib = fs::metadata(project.path("build")).unwrap().len() / 1024 + (40 << 10);

    let said = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| on_a_disk_of(kib, project, &both));
        until(|| project.path("full").exists().then_some(()));
        let _worker = fleet.add_worker();
        waiting.join().unwrap()
    });

    let said = Said { stdout: fs::read_to_string(project.path("kept/lines")).unwrap(), ..said };
    assert_eq!(fs::read_to_string(project.path("status")).unwrap(), "100\n");
    assert!(
        ["junit.xml", "report.json", "report.html"].iter().all(|it| project.path("kept").join(it).exists())
    );
    assert!(said.last("group")["artifact"].is_string(), "{said:?}");
}

#[test]
fn lines_that_cannot_be_printed_cost_the_reports_no_verdict() {
    let fleet = Fleet::start(1);
    let id = fleet.submit(RED, "--audit 0");
    let wait = format!("seedbed wait {id} --cluster cluster/client.toml --json --out out >/dev/full");
    fleet.project.sh(&wait).exits(100).says(&format!("{RUNS} failed")).says("No space left");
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
    assert_eq!(on_a_disk_of(kib, &project, &twice).exits(100).last("summary")["fail"], 1);
}
