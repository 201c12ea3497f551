//! What a node runs, and how a boot starts it.

use std::collections::BTreeMap;
use std::io::{self, PipeWriter};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

use seedbed_host::foreign::{self, Proxy};
use seedbed_image::index::{self, LIBRARIES};
use seedbed_kernel::{HOME, Stream, USER_NAME};
use seedbed_machine::disk;
use serde::{Deserialize, Serialize};

use crate::crashes::Crashes;
use crate::images::Image;
use crate::process::{Process, Reader};
use crate::{loader, threads};

const NOT_LOADED: &str = "could not be loaded";

/// A program in an image, with its arguments and environment.
///
/// In those, each boot replaces `{address}` with the node's address, and `{ip}` and `{port}` with its parts. The arguments
/// and variables of the node's `Setup` come after these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Executable {
    image: String,
    program: String,
    arguments: Vec<String>,
    environment: Vec<(String, String)>,
    meant_statuses: Vec<u8>,
    may_wait_for_good: bool,
}

impl Executable {
    /// The program at this path in the image of this name. Its environment has only `HOME`, `USER` and `LD_LIBRARY_PATH`.
    ///
    /// # Panics
    /// If the build has no such image, or the image no such program.
    #[track_caller]
    pub fn new(image: &str, program: &str) -> Self {
        if let Err(problem) = Image::find(image).and_then(|image| image.check_program(program)) {
            panic!("{problem}");
        }
        let bare = Self {
            image: image.into(),
            program: program.into(),
            arguments: Vec::new(),
            environment: Vec::new(),
            meant_statuses: Vec::new(),
            may_wait_for_good: false,
        };
        bare.env("HOME", HOME).env("USER", USER_NAME).env("LD_LIBRARY_PATH", LIBRARIES)
    }

    /// Adds arguments.
    ///
    /// # Panics
    /// If one contains a zero byte.
    #[must_use]
    #[track_caller]
    pub fn args(mut self, arguments: impl IntoIterator<Item = impl ToString>) -> Self {
        self.arguments.extend(arguments.into_iter().map(|argument| argument.to_string()));
        assert!(!self.arguments.concat().contains('\0'), "an argument cannot contain a zero byte");
        self
    }

    /// Sets a variable.
    ///
    /// # Panics
    /// If the name is empty or contains `=`, or if the name or the value contains a zero byte.
    #[must_use]
    #[track_caller]
    pub fn env(mut self, name: &str, value: impl ToString) -> Self {
        let value = value.to_string();
        let is_valid = !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0');
        assert!(is_valid, "a variable cannot be {name:?} with the value {value:?}");
        self.environment.push((name.into(), value));
        self
    }

    /// Says that the program exits with this status on purpose. The scenario must still let the node exit.
    ///
    /// Runtimes end an uncaught error with all sorts of statuses. So without this call, each fails `no-escape`, apart from 0, and
    /// 128 plus the number of `SIGHUP`, `SIGINT` or `SIGTERM`. With it, a crash that ends so passes for an exit.
    /// A death by a signal that the scenario has not sent counts as 128 plus its number.
    #[must_use]
    pub fn may_exit_with(mut self, status: u8) -> Self {
        self.meant_statuses.push(status);
        self
    }

    /// Says that the program is right to wait where the simulator cannot tell a lock from a condition.
    ///
    /// Without this call, a run that ends in such a wait is inconclusive. With it, a deadlock of unknown locks passes, so wait
    /// for what the program should do. One of known locks still fails `no-deadlock`.
    #[must_use]
    pub fn may_wait_for_good(mut self) -> Self {
        self.may_wait_for_good = true;
        self
    }

    /// Whether an argument or a variable has this placeholder.
    #[cfg(feature = "discv5")]
    pub(crate) fn mentions(&self, name: &str) -> bool {
        let values = self.environment.iter().map(|(_, value)| value);
        self.arguments.iter().chain(values).any(|text| text.contains(name))
    }

    /// Replaces a placeholder in the arguments and variables.
    pub(crate) fn filled(mut self, name: &str, with: impl ToString) -> Self {
        let (with, values) = (with.to_string(), self.environment.iter_mut().map(|(_, value)| value));
        self.arguments.iter_mut().chain(values).for_each(|text| *text = text.replace(name, &with));
        self
    }

    /// Turns the calling node into the program, for an adapter that gives it commands and events of its own.
    ///
    /// Call it from the `main` of a `BlockingNode`, with `link.address()`. `feed` runs on a thread of its own, and writes the
    /// program's standard input. `hear` is given each line that the program prints, without its end, and must not block.
    pub fn run(
        self,
        address: SocketAddr,
        feed: impl FnOnce(&mut PipeWriter) + Send + 'static,
        hear: impl Fn(Stream, &str) + 'static,
    ) -> ! {
        self.run_and_watch(address, feed, Reader { hear: Box::new(hear), emits_lines: false }, || {})
    }

    /// [`run`](Self::run), which calls `on_listening` once the program has bound a UDP socket to the port of `address`.
    pub(crate) fn run_and_watch(
        self,
        address: SocketAddr,
        feed: impl FnOnce(&mut PipeWriter) + Send + 'static,
        reader: Reader,
        on_listening: impl FnOnce() + 'static,
    ) -> ! {
        let proxy = Proxy::begin();
        let image = Image::find(&self.image).expect("`new` has found it");
        let installed = proxy.with_kernel(|kernel, host| {
            kernel.reset_signals();
            let (name, modified) = (image.name, Duration::from_secs(index::time_of(image.name).into()));
            kernel.install_image(
                host,
                disk::Image { name, modified, files: &mut image.entries() },
                &image.real_path("", &self.program),
            )
        });
        match installed {
            None => foreign::give_up(
                "an executable needs Linux 5.11 or later, and leave to trap its system calls",
            ),
            Some(Err(path)) => proxy.refuse(
                NOT_LOADED,
                &format!("{path} is a directory in only one of its image and its disk"),
                None,
            ),
            Some(Ok(())) => {}
        }
        let (input, mut writer) = io::pipe().expect("a new process has descriptors to spare");
        // SAFETY: nothing owns the standard input.
        unsafe { libc::dup2(input.as_raw_fd(), libc::STDIN_FILENO) };
        drop(input);
        proxy.with_kernel(|kernel, _| kernel.number_descriptors_from_zero());
        let now = proxy.with_kernel(|kernel, _| kernel.monotonic());
        let crashes = Crashes::new(self.meant_statuses.clone());
        let process = Process::start(image, address.port(), now, crashes, self.may_wait_for_good, reader);
        foreign::examine_with(process);
        process.on_listening.set(Some(Box::new(on_listening)));
        // Signals are for the program's threads.
        proxy.with_kernel(|kernel, _| kernel.block_signals(u64::MAX));
        threads::spawn("input", process, move |_, _| feed(&mut writer))
            .expect("a new process has threads to spare");
        proxy.with_kernel(|kernel, _| kernel.block_signals(0));

        let (arguments, environment) = self.words(address);
        match loader::load(&proxy, process, &arguments, &environment) {
            Ok(registers) => threads::run_main(proxy, process, registers),
            Err(problem) => proxy.refuse(NOT_LOADED, &problem, None),
        }
    }

    /// The arguments and the environment of one boot.
    fn words(self, address: SocketAddr) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
        let filled =
            self.filled("{address}", address).filled("{ip}", address.ip()).filled("{port}", address.port());
        let mut arguments = vec![filled.program.into_bytes()];
        arguments.extend(filled.arguments.into_iter().map(String::into_bytes));
        arguments.extend(std::env::args_os().skip(1).map(OsStringExt::into_vec));
        let own = filled.environment.into_iter().map(|(name, value)| (name.into_bytes(), value.into_bytes()));
        let of_setup =
            foreign::environment().into_iter().map(|(name, value)| (name.into_vec(), value.into_vec()));
        let variables = BTreeMap::from_iter(own.chain(of_setup));
        (arguments, variables.into_iter().map(|(name, value)| [name, value].join(&b'=')).collect())
    }
}
