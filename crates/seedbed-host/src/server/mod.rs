//! The fork server that a build becomes when a runner starts it.
//!
//! Each attempt is a fork of the server, so nothing that it could notice survives from one to the next, and a hang or a
//! crash costs one attempt. The server's own past cannot show through either: it allocates from the
//! C library's heap, which no sealed code uses, and it decodes no attempt and runs none of the user's code.

mod child;
mod clock;
mod greeting;
mod isolation;
mod start;
mod watch;

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::process::ExitStatus;
use std::time::Duration;

use seedbed_format::protocol::{self, Guard, ProtocolError, Reply, Terms, Unfinished};

use crate::seal::{self, hindsight};
use crate::sharing;

/// How often one attempt is executed with [`hindsight`]. Each deadlock that it goes on past can take one more.
const EXECUTIONS_MAX: u32 = 16;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Answers the runner until it closes stdin.
fn serve(mut withheld: Vec<Guard>) -> Result<()> {
    isolation::isolate();
    let (requests, mut replies) =
        (take_descriptor(libc::STDIN_FILENO)?, take_descriptor(libc::STDOUT_FILENO)?);
    // From here on, not even a stray print can reach the runner.
    redirect(libc::STDOUT_FILENO, io::stderr().as_fd());
    withheld.extend(seal::prepare());
    // SAFETY: the only other thread is waiting for this one.
    let shared = unsafe { sharing::placement::place_all() };
    greeting::send(&mut replies, withheld, shared)?;

    let mut reader = BufReader::new(&requests);
    loop {
        let terms = match protocol::receive_body(&mut reader) {
            Err(ProtocolError::Closed) => return Ok(()),
            terms => terms?,
        };
        let attempt = protocol::receive_body(&mut reader)?;
        let terms: Terms = match protocol::read_request(&terms) {
            Ok(terms) => terms,
            Err(refusal) => return Ok(protocol::send(&mut replies, &refusal)?),
        };
        let (mut cpu, mut executions) = (Duration::ZERO, 0);
        let (mut frames, report) = loop {
            let child = child::spawn(&terms, &attempt, [requests.as_fd(), replies.as_fd()])?;
            let (frames, mut report) = watch::watch(child, &terms, &mut replies)?;
            (cpu, executions) = (cpu + report.usage.cpu, executions + 1);
            report.usage.cpu = cpu;
            if hindsight::has_missed() {
                report.unfinished =
                    Some(Unfinished::Died("its threads wait for other locks in each execution".into()));
            }
            if !hindsight::is_another_due(executions < EXECUTIONS_MAX) {
                break (frames, report);
            }
            replies.write_all(&frames)?;
        };
        seal::coverage::save()?;
        protocol::send(&mut frames, &Reply::Report(report))?;
        replies.write_all(&frames)?;
    }
}

/// Runs `code`, which returns an exit code, in a process of its own, and waits for that to end. It ends with the
/// server, since a constructor may never return.
pub(crate) fn in_fork(code: impl FnOnce() -> i32) -> io::Result<ExitStatus> {
    let server = std::process::id();
    // This is `fork`, except that a debugger which is waiting for the attempt's process does not follow it.
    // SAFETY: the only other thread is waiting for this one, and holds no lock.
    match unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_UNTRACED | libc::SIGCHLD, 0, 0, 0, 0) } {
        ..0 => Err(io::Error::last_os_error()),
        0 => {
            end_with(server);
            seal::stop::exit(code())
        }
        pid => Ok(watch::wait(pid as libc::pid_t)?.0),
    }
}

/// Makes this fresh fork end when the process `server` does.
fn end_with(server: u32) {
    // SAFETY: this takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) };
    if std::os::unix::process::parent_id() != server {
        // The attempt has been cancelled, and a message would land in the middle of the user's output.
        seal::stop::exit(1);
    }
}

/// A copy of a standard stream. `io::stdin` and `io::stdout` would leave buffers in the statics
/// that every attempt starts from.
fn take_descriptor(standard: i32) -> io::Result<File> {
    // SAFETY: nothing closes the standard streams.
    Ok(unsafe { BorrowedFd::borrow_raw(standard) }.try_clone_to_owned()?.into())
}

fn redirect(standard: i32, to: BorrowedFd<'_>) {
    // SAFETY: no `File` owns a standard stream.
    unsafe { libc::dup2(to.as_raw_fd(), standard) };
}

#[test]
fn a_fork_that_is_stuck_ends_with_its_server() {
    let (reader, mut writer) = io::pipe().unwrap();
    let stuck = || {
        // SAFETY: these take no pointers. The parent is the fork that stands for the server.
        unsafe {
            libc::kill(libc::getppid(), libc::SIGKILL);
            libc::sleep(20);
        }
        writer.write_all(b"it lives on").is_err().into()
    };

    let server = in_fork(|| in_fork(stuck).is_err().into()).unwrap();

    drop(writer);
    assert_eq!((server.code(), io::read_to_string(reader).unwrap().as_str()), (None, ""));
}
