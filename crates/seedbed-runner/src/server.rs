//! One running copy of a build, which forks a process for each attempt.

use std::ffi::OsString;
use std::io::BufReader;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use seedbed_format::Attempt;
use seedbed_format::log::Entry;
use seedbed_format::protocol::{self, AttemptResult, Hello, ProtocolError, Terms, Version};

use crate::{Build, Error};

/// Stops, from any thread, every runner whose [`Options`](crate::Options) hold a clone of it.
///
/// Cancelling cannot be undone: those runners answer [`Error::Cancelled`] from then on.
#[derive(Clone, Debug, Default)]
pub struct Cancel(Arc<Mutex<CancelState>>);

#[derive(Debug, Default)]
struct CancelState {
    cancelled: bool,
    processes: Vec<Weak<Mutex<Child>>>,
}

impl Cancel {
    /// Ends the attempts in progress at once.
    pub fn cancel(&self) {
        let mut watched = lock(&self.0);
        watched.cancelled = true;
        watched.processes.drain(..).filter_map(|process| process.upgrade()).for_each(|process| end(&process));
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        if lock(&self.0).cancelled { Err(Error::Cancelled) } else { Ok(()) }
    }

    fn watch(&self, process: &Arc<Mutex<Child>>) {
        let mut watched = lock(&self.0);
        watched.processes.retain(|process| process.strong_count() > 0);
        watched.processes.push(Arc::downgrade(process));
    }
}

/// A build that is serving. Dropping it ends its processes.
#[derive(Debug)]
pub(crate) struct Server {
    process: Arc<Mutex<Child>>,
    requests: ChildStdin,
    replies: BufReader<ChildStdout>,
    version: Version,
}

impl Server {
    pub(crate) fn start(
        build: &Build,
        wrapper: &[OsString],
        cancel: &Cancel,
    ) -> Result<(Self, Hello), Error> {
        let mut words = wrapper.iter().map(AsRef::as_ref).chain([build.path().as_os_str()]);
        let mut process = Command::new(words.next().expect("the build is always there"))
            .args(words)
            // A build ignores this. Any other test executable lists its tests instead of running them.
            .arg("--list")
            .env(protocol::SERVE, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .map_err(|error| Error::Unstartable(build.path().into(), error))?;
        let mut server = Self {
            requests: process.stdin.take().expect("stdin is piped"),
            replies: BufReader::with_capacity(1 << 16, process.stdout.take().expect("stdout is piped")),
            process: Arc::new(Mutex::new(process)),
            version: Version::Current,
        };
        cancel.watch(&server.process);
        cancel.check()?;
        let hello = protocol::receive_hello(&mut server.replies);
        cancel.check()?;
        build.check_unchanged()?;
        match hello {
            Ok((hello, version)) => {
                server.version = version;
                Ok((server, hello))
            }
            Err(ProtocolError::Closed) => Err(Error::Protocol(build.path().into(), ProtocolError::NotABuild)),
            Err(error) => Err(Error::Protocol(build.path().into(), error)),
        }
    }

    pub(crate) fn version(&self) -> Version {
        self.version
    }

    /// After an error the server is in an unknown state, and must be dropped.
    pub(crate) fn execute(
        &mut self,
        terms: &Terms,
        attempt: &Attempt,
        on_entry: &mut dyn FnMut(Entry),
    ) -> Result<AttemptResult, ProtocolError> {
        protocol::send_attempt(&mut self.requests, self.version, terms, attempt)?;
        protocol::receive_result(&mut self.replies, on_entry)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        end(&self.process);
        // Waiting leaves no zombie, and lets tools such as `time` count the attempts' processor time.
        let _ = lock(&self.process).wait();
    }
}

fn end(process: &Mutex<Child>) {
    // This fails only if the process has gone already.
    let _ = lock(process).kill();
}

/// Locks `mutex` even if it is poisoned, since a panic cannot leave these values half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
