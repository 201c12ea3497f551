//! `seedbed cluster up`, as a script sees it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use serde_json::Value;

fn up(directory: &Path, options: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seedbed"));
    command.args(["--json", "cluster", "up"]).arg(directory).args(options);
    command
}

/// A launcher that has said that it is ready, and the processes that it named.
struct Cluster {
    launcher: Child,
    processes: Vec<Value>,
}

impl Cluster {
    fn start(directory: &Path, options: &[&str]) -> Self {
        let mut launcher =
            up(directory, options).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut processes = Vec::new();
        for line in BufReader::new(launcher.stdout.take().unwrap()).lines() {
            match serde_json::from_str::<Value>(&line.unwrap()).unwrap() {
                line if line["type"] == "ready" => return Self { launcher, processes },
                line => processes.push(line),
            }
        }
        panic!("the launcher ended before it was ready: {:?}", launcher.wait());
    }

    fn pids(&self) -> Vec<Pid> {
        self.processes
            .iter()
            .map(|line| Pid::from_raw(line["pid"].as_i64().unwrap() as i32).unwrap())
            .collect()
    }

    /// Signals the launcher, and waits until every one of its processes has ended.
    fn stop(mut self, signal: Signal) {
        let processes: Vec<_> =
            self.pids().iter().map(|&pid| pidfd_open(pid, PidfdFlags::empty()).unwrap()).collect();
        kill_process(Pid::from_child(&self.launcher), signal).unwrap();
        self.launcher.wait().unwrap();
        for process in processes {
            let ended =
                poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&Timespec { tv_sec: 60, tv_nsec: 0 }));
            assert_eq!(ended, Ok(1), "a process outlived its launcher");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.launcher.kill().and_then(|()| self.launcher.wait());
    }
}

#[test]
fn every_process_is_named_and_even_a_paused_one_dies_with_a_killed_launcher() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(directory.path(), &["--workers=3"]);
    let roles: Vec<_> = cluster.processes.iter().map(|line| line["role"].as_str().unwrap()).collect();
    assert_eq!(roles, [["coordinator"; 3], ["worker"; 3]].concat());
    for line in &cluster.processes {
        let running = std::fs::read_to_string(format!("/proc/{}/cmdline", line["pid"])).unwrap();
        assert_eq!(line["argv"], Value::from_iter(running.split_terminator('\0')));
        assert!(line["type"] == "process" && Path::new(line["data"].as_str().unwrap()).is_dir(), "{line}");
    }

    kill_process(cluster.pids()[0], Signal::STOP).unwrap();
    cluster.stop(Signal::KILL);
}

#[test]
fn a_stopped_cluster_comes_back_but_not_in_another_shape() {
    let directory = tempfile::tempdir().unwrap();
    let client = || std::fs::read(directory.path().join("client.toml")).unwrap();
    Cluster::start(directory.path(), &[]).stop(Signal::TERM);
    let first = client();
    Cluster::start(directory.path(), &[]).stop(Signal::INT);
    assert!(client() == first);

    let refused = up(directory.path(), &["--coordinators=5"]).output().unwrap();
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("has 3 coordinators"), "{refused:?}");
}

#[test]
fn a_coordinator_outlives_a_hang_up() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(directory.path(), &["--coordinators=1"]);

    kill_process(cluster.pids()[0], Signal::HUP).unwrap();

    let mut status = Command::new(env!("CARGO_BIN_EXE_seedbed"));
    let status = status.args(["cluster", "status", "--cluster", "client.toml"]).current_dir(&directory);
    let output = status.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_second_launcher_in_one_directory_fails_and_says_why() {
    let directory = tempfile::tempdir().unwrap();
    let _running = Cluster::start(directory.path(), &[]);
    let refused = up(directory.path(), &[]).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("is already running"), "{refused:?}");
}

#[test]
fn a_cluster_comes_back_after_its_first_key_was_revoked() {
    let directory = tempfile::tempdir().unwrap();
    Cluster::start(directory.path(), &[]).stop(Signal::TERM);
    let mut revoke = Command::new(env!("CARGO_BIN_EXE_seedbed"));
    revoke.args(["cluster", "revoke", ".", "client.toml"]).current_dir(&directory);
    assert!(revoke.output().unwrap().status.success());
    Cluster::start(directory.path(), &[]).stop(Signal::TERM);
}

#[test]
fn a_key_can_be_issued_without_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let _running = Cluster::start(directory.path(), &[]);
    let mut issue = Command::new("timeout");
    issue.args([
        "60",
        env!("CARGO_BIN_EXE_seedbed"),
        "cluster",
        "issue",
        ".",
        "submitter",
        "--out=team.toml",
    ]);
    let issued = issue.current_dir(&directory).output().unwrap();
    assert!(issued.status.success(), "{issued:?}");
}

#[test]
fn a_coordinators_file_gets_the_status_even_if_it_does_not_reach_the_leader() {
    let directory = tempfile::tempdir().unwrap();
    let _running = Cluster::start(directory.path(), &[]);
    let status = |file: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_seedbed"));
        let output = command
            .args(["cluster", "status", "--json", "--cluster", file])
            .current_dir(&directory)
            .output()
            .unwrap();
        assert_ne!(output.status.code(), Some(2), "{output:?}");
        let lines =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().map(Result::unwrap);
        (Vec::from_iter(lines), String::from_utf8(output.stderr).unwrap())
    };
    let text = std::fs::read_to_string(directory.path().join("coordinator-1.toml")).unwrap();
    // An election may come between the two commands.
    let is_told = (0..100).any(|_| {
        let (lines, _) = status("coordinator-1.toml");
        let address = |leading: bool| {
            Some(lines.iter().find(|line| line["leading"] == leading)?["address"].to_string())
        };
        let Some((leader, follower)) = address(true).zip(address(false)) else { return false };
        std::fs::write(directory.path().join("cut.toml"), text.replace(&leader, &follower)).unwrap();
        status("cut.toml").1.contains("others have just heard it lead")
    });
    assert!(is_told);
}
