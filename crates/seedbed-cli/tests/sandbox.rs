//! Each guard of the workers' sandbox, with a shell in the place of a build.
//!
//! Every forbidden act is first done without the sandbox, to show that it would work. Run by root, the
//! tests cover both a root worker and an ordinary one.

use std::fs::{self, File};
use std::net::{TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Output, Stdio};

const ORDINARY_USER: u32 = 54_321;

/// A user, with a private directory that holds a key, and an idle process that stands for the worker.
struct Worker {
    user: u32,
    directory: tempfile::TempDir,
    process: Child,
}

fn workers() -> Vec<Worker> {
    let own = fs::metadata("/proc/self").unwrap().uid();
    let users = if own == 0 { vec![0, ORDINARY_USER] } else { vec![own] };
    users.into_iter().map(Worker::new).collect()
}

impl Worker {
    fn new(user: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let key = directory.path().join("key");
        fs::write(&key, "secret\n").unwrap();
        for path in [directory.path(), &key] {
            chown(path, Some(user), None).unwrap();
        }
        let process =
            Command::new("cat").uid(user).current_dir(&directory).stdin(Stdio::piped()).spawn().unwrap();
        Self { user, directory, process }
    }

    fn run(&self, words: &[&str]) -> Output {
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).uid(self.user).current_dir(&self.directory).env("TOKEN", "secret");
        command.output().unwrap()
    }

    fn run_confined(&self, hidden: &str, words: &[&str]) -> Output {
        // By descriptor, because an ordinary user may be unable to reach root's target directory.
        let seedbed = File::open(env!("CARGO_BIN_EXE_seedbed")).unwrap();
        let path = format!("/proc/self/fd/{}", seedbed.as_raw_fd());
        self.run(&[&[&path, "sandbox", "--hide", hidden, "--"], words].concat())
    }

    #[track_caller]
    fn assert_forbids(&self, words: &[&str]) {
        let (confined, free) = (self.run_confined("key", words), self.run(words));
        assert!(free.status.success(), "{words:?} fails even without the sandbox: {free:?}");
        assert!(!confined.status.success(), "user {} can run {words:?} in the sandbox", self.user);
        assert!(!confined.stderr.starts_with(b"error:"), "{words:?} never started: {confined:?}");
    }

    #[track_caller]
    fn assert_forbids_script(&self, script: &str) {
        self.assert_forbids(&["/bin/bash", "-c", script]);
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it.
        self.process.wait().unwrap();
    }
}

#[test]
fn a_build_can_fork_and_print_and_has_no_privileges() {
    for worker in workers() {
        let script = "echo $(echo user $EUID); while read -r name value; do echo $name $value; done < /proc/self/status";
        let output = worker.run_confined("key", &["/bin/bash", "-c", script]);
        assert!(output.status.success(), "{output:?}");
        let user = format!("user {}", if worker.user == 0 { 65_534 } else { worker.user });
        let printed = String::from_utf8(output.stdout).unwrap();
        for expected in [&user, "NoNewPrivs: 1", "CapPrm: 0000000000000000", "Seccomp: 2"] {
            assert!(printed.lines().any(|line| line == expected), "no `{expected}` in {printed}");
        }
    }
}

#[test]
fn a_build_cannot_read_the_workers_key_or_environment() {
    for worker in workers() {
        let pid = worker.process.id();
        worker.assert_forbids_script("read -r < key");
        worker.assert_forbids_script(&format!("read -r < /proc/{pid}/cwd/key"));
        worker.assert_forbids_script(&format!("read -r -n 1 < /proc/{pid}/environ"));
        worker.assert_forbids_script("test -n \"$TOKEN\"");
    }
}

#[test]
fn a_build_cannot_change_files() {
    for worker in workers() {
        worker.assert_forbids_script("echo > new");
        worker.assert_forbids_script("echo > key");
        worker.assert_forbids(&["/bin/chmod", "666", "key"]);
        worker.assert_forbids_script("echo > key");
        worker.assert_forbids(&["/bin/rm", "key"]);
    }
}

#[test]
fn a_build_cannot_use_the_network() {
    let (tcp, udp) = (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (tcp_port, udp_port) = (tcp.local_addr().unwrap().port(), udp.local_addr().unwrap().port());
    for worker in workers() {
        worker.assert_forbids_script(&format!("echo > /dev/tcp/127.0.0.1/{tcp_port}"));
        worker.assert_forbids_script(&format!("echo > /dev/udp/127.0.0.1/{udp_port}"));
    }
}

#[test]
fn a_build_cannot_signal_the_worker() {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version: Vec<u32> = release.split(['.', '-']).take(2).flat_map(str::parse).collect();
    // Older kernels' Landlock knows nothing of signals, as the sandbox's documentation admits.
    for worker in workers().iter().filter(|worker| worker.user == 0 || version >= vec![6, 12]) {
        worker.assert_forbids_script(&format!("kill -0 {}", worker.process.id()));
    }
}

#[test]
fn a_key_that_the_sandbox_cannot_hide_stops_the_build_from_starting() {
    for worker in workers() {
        let output = worker.run_confined("/proc/self/status", &["/bin/echo", "started"]);
        assert!(String::from_utf8_lossy(&output.stderr).contains("runs could read"), "{output:?}");
        assert!(output.stdout.is_empty());
    }
}

#[test]
fn root_that_cannot_switch_users_is_confined_as_an_ordinary_user_is() {
    for worker in workers().iter().filter(|worker| worker.user == 0) {
        let confined = |script| {
            let without_switching =
                ["setpriv", "--bounding-set=-setuid,-setgid", env!("CARGO_BIN_EXE_seedbed")];
            let sandbox = ["sandbox", "--hide", "key", "--", "/bin/bash", "-c", script];
            worker.run(&[&without_switching[..], &sandbox].concat())
        };
        let status = confined("echo $EUID $(< /proc/self/status)");
        let printed = String::from_utf8_lossy(&status.stdout);
        assert!(printed.starts_with("0 ") && printed.contains("CapPrm: 0000000000000000"), "{status:?}");
        assert!(printed.contains("CapBnd: 0000000000000000"), "a build could not turn off randomisation");
        let environment = format!("read -r -n 1 < /proc/{}/environ", worker.process.id());
        for forbidden in ["read -r < key", "echo > key", &environment] {
            assert!(!confined(forbidden).status.success(), "root can run `{forbidden}` in the sandbox");
        }
    }
}

#[test]
fn a_build_cannot_read_the_command_lines_of_other_processes() {
    for worker in workers() {
        worker.assert_forbids_script(&format!("read -r -n 1 < /proc/{}/cmdline", worker.process.id()));
    }
}

#[test]
fn a_build_has_none_of_the_files_that_its_worker_had_open() {
    for worker in workers().iter().filter(|worker| worker.user == fs::metadata("/proc/self").unwrap().uid()) {
        let sandbox = format!("{} sandbox --hide key --", env!("CARGO_BIN_EXE_seedbed"));
        for (confined, read, logged) in [("", "secret\n", "mine\n"), (&sandbox, "\n", "")] {
            let build = "/bin/bash -c 'read -r -u 17 line; echo $line; echo mine >&2'";
            let output = worker.run(&["/bin/bash", "-c", &format!("{confined} {build} 17< key 2> log")]);
            assert_eq!(String::from_utf8_lossy(&output.stdout), read);
            assert_eq!(fs::read_to_string(worker.directory.path().join("log")).unwrap(), logged);
        }
    }
}

#[test]
fn nothing_is_confined_without_landlock() {
    // A filter binds only this thread, and the processes that it starts.
    let rules = [(libc::SYS_landlock_create_ruleset, Vec::new())].into();
    let missing = seccompiler::SeccompAction::Errno(libc::ENOSYS as u32);
    let filter = seccompiler::SeccompFilter::new(
        rules,
        seccompiler::SeccompAction::Allow,
        missing,
        seccompiler::TargetArch::x86_64,
    );
    let filter: seccompiler::BpfProgram = filter.unwrap().try_into().unwrap();
    let without_landlock = move || {
        seccompiler::apply_filter(&filter).unwrap();
        for worker in workers() {
            let output = worker.run_confined("key", &["/bin/echo", "started"]);
            assert!(String::from_utf8_lossy(&output.stderr).contains("lacks Landlock"), "{output:?}");
        }
    };
    std::thread::spawn(without_landlock).join().unwrap();
}

#[test]
fn a_build_that_only_its_owner_may_read_starts() {
    for worker in workers() {
        assert!(worker.run(&["install", "-m700", "/bin/sh", "build"]).status.success());
        let output = worker.run_confined("key", &["./build", "-c", "echo started"]);
        assert_eq!(output.stdout, b"started\n", "{output:?}");
    }
}

#[test]
fn a_build_signals_no_process_outside_before_linux_6_12() {
    const OLDER_LANDLOCK: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <sys/syscall.h>
        long syscall(long number, long a, long b, long c, long d, long e, long f) {
            long (*real)(long, ...) = dlsym(RTLD_NEXT, "syscall");
            return number == SYS_landlock_create_ruleset && (int)c == 1 ? 5 : real(number, a, b, c, d, e, f);
        }"#;
    for worker in workers() {
        if !worker.run(&["unshare", if worker.user == 0 { "-p" } else { "-Up" }, "true"]).status.success() {
            eprintln!("left out, since user {} cannot make a namespace", worker.user);
            continue;
        }
        fs::write(worker.directory.path().join("older.c"), OLDER_LANDLOCK).unwrap();
        assert!(
            worker
                .run(&["env", "TMPDIR=.", "cc", "-shared", "-fPIC", "-oolder.so", "older.c"])
                .status
                .success()
        );
        // Under root it stands for another run.
        let neighbour = Worker::new(if worker.user == 0 { 65_534 } else { worker.user });
        let seedbed = File::open(env!("CARGO_BIN_EXE_seedbed")).unwrap();
        let script = format!("kill -0 $$ && echo started; kill -0 {}", neighbour.process.id());

        let mut command = Command::new(format!("/proc/self/fd/{}", seedbed.as_raw_fd()));
        command.args(["sandbox", "--hide", "key", "--", "/bin/sh", "-c", &script]);
        let output = command
            .uid(worker.user)
            .current_dir(&worker.directory)
            .env("LD_PRELOAD", "./older.so")
            .output()
            .unwrap();

        assert!(output.stdout == b"started\n" && !output.status.success(), "{output:?}");
    }
}
