//! What a runner and a build say to each other.
//!
//! A build started with [`SERVE`] in its environment does not run its tests. It writes a [`Hello`] to
//! stdout and then serves attempts, one at a time, until stdin closes:
//!
//! ```text
//! runner → build   Terms, Attempt                                                          (send_attempt)
//! build → runner   (Entries | Deeds | Sighted | Progress)…, Uncalled?, Unshared…, Ending?, Report  (receive_result)
//! meanwhile        WantsShards, and a number in answer                                     (send_loan)
//! ```
//!
//! Each message is a frame: the bytes `seed`, [`VERSION`] and the body's length as little-endian
//! `u32`s, and a body in the [`tagged`] encoding. The fork server passes on the attempt and its process's whole
//! frames undecoded, and adds the report. Node output never reaches the build's stdout.
//!
//! A build is often older or newer than its runner. The runner speaks the [`Version`] of the build's [`Hello`], and
//! skips fields of an answer that it does not know. A build never ignores part of a request: it answers
//! [`Reply::Refused`].

mod output;

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Read, Write};
use std::time::Duration;

use seedbed_node::VirtualTime;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::attempt::Attempt;
use crate::digest::Digest;
use crate::encoding::{Malformed, tagged};
use crate::ending::Ending;
use crate::failure::Failure;
use crate::log::Entry;
use crate::provenance::CompilerFlags;
use crate::run::{Parameter, Strategy};
use crate::suggest;
use crate::v1::protocol as v1;

pub use crate::ending::Sighting;
pub use output::without_ci_commands;

/// The environment variable that turns a build into a fork server. Its value is ignored.
pub const SERVE: &str = "SEEDBED_SERVE";

/// The version that this release's builds speak. Raise it when an answer gains a variant, or a field that a runner must not
/// skip. An older runner then refuses the build at once, and not in the middle of some runs.
pub const VERSION: u32 = 5;

/// A version of the protocol that a runner can speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u32)]
pub enum Version {
    /// Version 1, whose messages are in postcard.
    First = 1,
    /// Version 2, which releases 0.2.0 to 0.4.0 speak. Its messages are some of today's.
    Second = 2,
    /// Version 3, which release 0.5.0 speaks. So are its messages.
    Third = 3,
    /// Version 4, which release 0.6.0 speaks. So are its messages.
    Fourth = 4,
    /// [`VERSION`].
    Current = VERSION,
}

/// The longest body that a frame may have.
pub const MAX_BODY: usize = 1 << 31;

/// How an attempt that has shared a wrong result begins to say so.
pub const WRONG_SHARED_RESULT: &str = "sharing gave a result that";

const MAGIC: [u8; 4] = *b"seed";

/// A build's first message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The registered scenarios, sorted by name.
    pub scenarios: Vec<ScenarioListing>,
    /// The guards that this kernel withholds. If there are any, say so and repeat every run.
    pub withheld: Vec<Guard>,
    /// The functions whose results its nodes are to share. It is `None` if the build does not know [`Terms::unshared`].
    #[serde(default)]
    pub shared: Option<Vec<SharedFunction>>,
    /// Whether it has no symbol table, and so cannot tell a lock from any other wait.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stripped: bool,
    /// Whether it knows [`Parameter::DEFAULT_PLACE`]. Otherwise all its nodes are on loopback.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_places: bool,
    /// Whether it knows [`Parameter::FAULT_DIAL`]. Otherwise the dial is always full.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_dial: bool,
    /// Whether it knows [`Terms::proves`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub can_prove: bool,
    /// Whether it knows [`Terms::sharding`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_shards: bool,
    /// As in [`Trace::libraries`](crate::Trace::libraries).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub libraries: BTreeMap<String, Digest>,
}

/// A function that a build has declared to be pure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedFunction {
    /// Its path, as the declaration has it.
    pub name: String,
    /// Why it is not shared, if it is not.
    pub problem: Option<String>,
    /// The symbol at which its hook was placed, if it was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub symbol: Option<String>,
}

/// One scenario of a build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScenarioListing {
    /// The name by which runs select it.
    pub name: String,
    /// Its parameters, in the order declared.
    pub parameters: Vec<Parameter>,
    /// The names of the strategies that it can run under, besides the built-in ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub strategies: Vec<String>,
    /// The processor time that it asks for in place of the default [`Limits::cpu`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wall_limit: Option<Duration>,
    /// Where cargo compiled it.
    pub origin: BuildOrigin,
}

impl ScenarioListing {
    /// Whether the scenario declares a parameter of this name.
    pub fn declares(&self, name: &str) -> bool {
        self.parameters.iter().any(|parameter| parameter.name == name)
    }

    /// Checks that a run of the scenario can set this parameter.
    ///
    /// # Errors
    /// A hint that names the parameters that the user may have meant.
    pub fn check_parameter(&self, name: &str) -> Result<(), String> {
        if self.declares(name)
            || [Parameter::SHARING, Parameter::PROCESSOR, Parameter::DEFAULT_PLACE, Parameter::FAULT_DIAL]
                .contains(&name)
        {
            Ok(())
        } else {
            Err(suggest(name, self.parameters.iter().map(|parameter| parameter.name.as_str())))
        }
    }

    /// Checks that the scenario can run under this strategy.
    ///
    /// # Errors
    /// A hint that names the strategies that the user may have meant.
    pub fn check_strategy(&self, strategy: Strategy) -> Result<(), String> {
        let known = || {
            Strategy::BUILT_IN.iter().map(Strategy::name).chain(self.strategies.iter().map(String::as_str))
        };
        if known().any(|name| name == strategy.name()) {
            Ok(())
        } else {
            Err(suggest(strategy.name(), known()))
        }
    }
}

/// Where a scenario was compiled, so that commands can compile it again without being told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildOrigin {
    /// The package, unless it was compiled without cargo.
    pub package: Option<String>,
    /// The name of the test target's crate.
    pub target: String,
    /// Whether plain `cargo test` compiled it, with debug assertions.
    pub debug: bool,
    /// Whether `cargo test` compiled it without them, as `--release` does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub release: bool,
    /// Cargo's flags that chose its features, if one of seedbed's commands compiled it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub features: Option<Vec<String>>,
    /// What the compiler was told.
    #[serde(default, skip_serializing_if = "CompilerFlags::is_unknown")]
    pub flags: CompilerFlags,
}

/// A part of the seal that needs the kernel's consent. It displays as a sentence for the user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Guard {
    /// Switching address randomisation off. A build linked without PIE does not need it.
    FixedAddresses,
    /// Trapping system calls that bypass the C library's entry points.
    SystemCalls,
    /// Trapping reads of the processor's cycle counter.
    CycleCounter,
}

impl fmt::Display for Guard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::FixedAddresses => {
                "this kernel will not switch address randomisation off, so code addresses vary; \
                 to fix them, have a build script print `cargo:rustc-link-arg-tests=-no-pie`, as `seedbed init` \
                 does, or compile with `-C relocation-model=static`"
            }
            Self::SystemCalls => {
                "this kernel withholds syscall user dispatch, so only common C library calls are refused"
            }
            Self::CycleCounter => {
                "this kernel will not trap `rdtsc`, so a node can read the real cycle counter"
            }
        })
    }
}

/// The conditions under which one attempt executes. None of them can change its event log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// When to give up.
    pub limits: Limits,
    /// Which `tracing` events to print, written like `RUST_LOG`. When set, the attempt's output is
    /// also copied to the build's stderr as it appears.
    pub log_filter: Option<String>,
    /// Whether each node must compute everything itself, sharing no result with another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unshared: bool,
    /// Whether each distinct shared result is compared with the real function's, and not only a sample. A difference ends
    /// the attempt, for a reason that has [`WRONG_SHARED_RESULT`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proves: bool,
    /// Whether it may use further cores.
    #[serde(default, skip_serializing_if = "Sharding::is_none")]
    pub sharding: Sharding,
}

/// How many shards an attempt may fork, which are processes that execute some of its nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sharding {
    /// None.
    #[default]
    None,
    /// As many as its runner lends it, if it is long enough to [ask](Reply::WantsShards).
    Borrowed,
    /// This many, as soon as any node can run ahead.
    Fixed(u16),
}

impl Sharding {
    /// The most that an attempt can have.
    pub const SHARDS_MAX: u16 = 63;

    fn is_none(&self) -> bool {
        *self == Self::None
    }
}

/// What an attempt may use before it is ended as unfinished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// Processor time. Time spent frozen, stopped or waiting for a core does not count.
    pub cpu: Duration,
    /// Time without any use of the processor, while the build itself is running.
    pub stuck: Duration,
    /// Bytes allocated at once by the simulator and its nodes.
    pub memory: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { cpu: Duration::from_secs(90), stuck: Duration::from_secs(90), memory: 2 << 30 }
    }
}

/// One message of a build's answer to an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The next entries of the event log, if the attempt asked for them.
    Entries(Vec<Entry>),
    /// The ending. It counts only if the report says that the process finished.
    Ending(Box<Ending>),
    /// The last message.
    Report(ProcessReport),
    /// The build cannot read the request, for this reason, and has executed nothing.
    Refused(String),
    /// A failure that has just happened, unless the attempt stops at its first.
    Sighted(Box<SentFailure>),
    /// What version 2 sends in its place, and only if the attempt goes on until [`Until::End`](crate::Until::End).
    Failure(Box<Failure>),
    /// The virtual time that the attempt has reached. A long one says so about once a second.
    Progress(VirtualTime),
    /// The shared functions whose hooks the attempt never called, if there are any.
    Uncalled(Vec<String>),
    /// A function of which the attempt could not share some results.
    Unshared(SharedFunction),
    /// The machine cannot be the processor that the run asks for, as the text explains. Nothing has been executed.
    Unfit(String),
    /// The attempt expects to need this much more processor time, and could use shards. The runner must [answer](send_loan).
    WantsShards(Duration),
    /// The attempt is executed again from its start. Nothing is sent twice, except its progress.
    Again,
    /// The next [deeds](crate::deed), encoded, if the attempt asked for them.
    Deeds(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// A failure that is sent as it happens, so that it is known even if its attempt never ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentFailure {
    /// The failure.
    pub failure: Failure,
    /// The hash of an attempt that stops at it. Version 2 does not say.
    pub log_hash: Option<Digest>,
}

/// What an attempt tells while it executes.
#[derive(Clone, Debug)]
pub enum News {
    /// As in [`Reply::Progress`].
    Progress(VirtualTime),
    /// As in [`Reply::Sighted`].
    Failure(Box<SentFailure>),
    /// As in [`Reply::Deeds`].
    Deeds(Vec<u8>),
    /// As in [`Reply::WantsShards`].
    WantsShards(Duration),
    /// As in [`Reply::Again`].
    Again,
}

/// How an attempt's process ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessReport {
    /// What it used.
    pub usage: Usage,
    /// Why there is no ending, if there is none.
    pub unfinished: Option<Unfinished>,
    /// The end of what it printed, each line tagged with node and virtual time.
    pub output: String,
}

/// What an attempt's process used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    /// Peak resident bytes.
    pub peak_memory: u64,
    /// The most bytes that counted against [`Limits::memory`], touched or not. It is 0 unless the attempt finished.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub counted_memory: u64,
    /// The time that passed meanwhile. The runner measures it.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub wall: Duration,
    /// The most shards that it had at once.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub shards: u16,
    /// How often it gave them up, and was executed again on one core.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub fallbacks: u16,
}

pub(crate) fn is_zero<T: Default + PartialEq>(count: &T) -> bool {
    *count == T::default()
}

impl Usage {
    /// Counts another attempt.
    pub fn add(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.wall += other.wall;
        self.fallbacks = self.fallbacks.saturating_add(other.fallbacks);
        self.shards = self.shards.max(other.shards);
        self.counted_memory = self.counted_memory.max(other.counted_memory);
        self.peak_memory = self.peak_memory.max(other.peak_memory);
    }
}

/// Why an attempt has no ending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unfinished {
    /// It reached [`Limits::cpu`].
    #[error("still running after {0:?} of processor time")]
    Cpu(Duration),
    /// It reached [`Limits::stuck`].
    #[error("made no progress for {0:?}")]
    Stuck(Duration),
    /// It reached [`Limits::memory`].
    #[error("needed more than {} MiB of memory", .0 >> 20)]
    Memory(u64),
    /// Its process died, as the text describes.
    #[error("{0}")]
    Died(String),
    /// Its process was ended from outside with this signal, as when the machine runs out of memory.
    #[error("its process was killed with signal {0}")]
    Killed(i32),
}

/// All that a runner learns from one attempt.
#[derive(Clone, Debug)]
pub struct AttemptResult {
    /// The ending, or why there is none.
    pub ending: Result<Ending, Unfinished>,
    /// As in [`Reply::Uncalled`].
    pub uncalled: Vec<String>,
    /// As in [`Reply::Unshared`].
    pub unshared: Vec<SharedFunction>,
    /// What the process used.
    pub usage: Usage,
    /// As in [`ProcessReport::output`].
    pub output: String,
}

/// Why a message could not be sent or received.
#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    /// The other side closed its end.
    #[error("the other process closed the connection")]
    Closed,
    /// The bytes are not a frame.
    #[error("the program did not answer as a seedbed build; does it contain a `#[seedbed::test]`?")]
    NotABuild,
    /// The two sides come from different releases.
    #[error("the other process speaks protocol {0} and this one {VERSION}; use one seedbed release for both")]
    Version(u32),
    /// The body exceeds [`MAX_BODY`].
    #[error("a message of {0} bytes exceeds the limit of {MAX_BODY}")]
    TooLong(usize),
    /// The body is not the expected message.
    #[error("malformed message: {0}")]
    Malformed(#[from] Malformed),
    /// The request uses something that the build does not know.
    #[error(
        "it was made with an older seedbed, which cannot do what was asked ({0}); compile it with this release"
    )]
    Refused(String),
    /// As in [`Reply::Unfit`].
    #[error("{0}")]
    Unfit(String),
    /// The pipe failed.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for ProtocolError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::BrokenPipe => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

/// Waits for a build's first message, which also shows the version that it speaks.
pub fn receive_hello(from: &mut impl Read) -> Result<(Hello, Version), ProtocolError> {
    let (version, body) = receive_frame(from)?;
    let hello = match version {
        Version::First => v1::hello(&body)?,
        _ => tagged::decode(&body)?,
    };
    Ok((hello, version))
}

/// Asks a build that speaks `version` to execute `attempt`.
pub fn send_attempt(
    to: &mut impl Write,
    version: Version,
    terms: &Terms,
    attempt: &Attempt,
) -> Result<(), ProtocolError> {
    let bodies = match version {
        Version::First => {
            v1::request(terms, attempt).map_err(|why| ProtocolError::Refused(why.to_string()))?
        }
        _ => [tagged::encode(terms), tagged::encode(attempt)],
    };
    // One write wakes the build once.
    let mut frames = Vec::new();
    for body in bodies {
        send_frame(&mut frames, version, &body)?;
    }
    to.write_all(&frames)?;
    Ok(to.flush()?)
}

/// Waits for the answer to [`send_attempt`], passing on log entries and news as they arrive.
pub fn receive_result(
    from: &mut impl Read,
    mut on_entry: impl FnMut(Entry),
    mut on_news: impl FnMut(News),
) -> Result<AttemptResult, ProtocolError> {
    let mut ending = Err(Unfinished::Died("its process exited without an ending".into()));
    let (mut uncalled, mut unshared) = (Vec::new(), Vec::new());
    loop {
        let reply = match receive_frame(from)? {
            (Version::First, body) => v1::reply(&body)?,
            (_, body) => tagged::decode(&body)?,
        };
        match reply {
            Reply::Entries(entries) => entries.into_iter().for_each(&mut on_entry),
            Reply::Sighted(sent) => on_news(News::Failure(sent)),
            Reply::Failure(failure) => {
                on_news(News::Failure(SentFailure { failure: *failure, log_hash: None }.into()))
            }
            Reply::Deeds(deeds) => on_news(News::Deeds(deeds)),
            Reply::Progress(time) => on_news(News::Progress(time)),
            Reply::WantsShards(remaining) => on_news(News::WantsShards(remaining)),
            Reply::Again => on_news(News::Again),
            Reply::Uncalled(names) => uncalled = names,
            Reply::Unshared(function) => unshared.push(function),
            Reply::Ending(sent) => ending = Ok(*sent),
            Reply::Report(ProcessReport { usage, unfinished, output }) => {
                let ending = unfinished.map_or(ending, Err);
                return Ok(AttemptResult { ending, uncalled, unshared, usage, output });
            }
            Reply::Unfit(why) => return Err(ProtocolError::Unfit(why)),
            Reply::Refused(why) => return Err(ProtocolError::Refused(why)),
        }
    }
}

/// Answers [`Reply::WantsShards`] with the number that the attempt may fork. If that is none, it may ask again.
pub fn send_loan(to: &mut impl Write, shards: u16) -> Result<(), ProtocolError> {
    let mut frame = Vec::new();
    send(&mut frame, &shards)?;
    Ok(to.write_all(&frame)?)
}

/// Waits for that answer.
pub fn receive_loan(from: &mut impl Read) -> Result<u16, ProtocolError> {
    Ok(tagged::decode::<u16>(&receive_body(from)?)?.min(Sharding::SHARDS_MAX))
}

/// Writes one of a build's messages as a frame, without flushing.
pub fn send(to: &mut impl Write, message: &impl Serialize) -> Result<(), ProtocolError> {
    send_frame(to, Version::Current, &tagged::encode(message))
}

/// Reads one frame that was sent to a build, and leaves its body for [`read_request`].
pub fn receive_body(from: &mut impl Read) -> Result<Vec<u8>, ProtocolError> {
    match receive_frame(from)? {
        (Version::First, _) => Err(ProtocolError::Version(1)),
        (_, body) => Ok(body),
    }
}

/// Decodes a [`Terms`] or an [`Attempt`]. The error is the reply with which the build must refuse it.
pub fn read_request<T: DeserializeOwned>(body: &[u8]) -> Result<T, Reply> {
    tagged::decode(body).map_err(|why| Reply::Refused(why.to_string()))
}

/// The length of the frame at the start of `bytes`, if all of it is there.
pub fn whole_frame(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    let (_, body) = receive_header(&mut rest).ok()?;
    (body <= rest.len()).then(|| bytes.len() - rest.len() + body)
}

fn send_frame(to: &mut impl Write, version: Version, body: &[u8]) -> Result<(), ProtocolError> {
    if body.len() > MAX_BODY {
        return Err(ProtocolError::TooLong(body.len()));
    }
    to.write_all([MAGIC, (version as u32).to_le_bytes(), (body.len() as u32).to_le_bytes()].as_flattened())?;
    Ok(to.write_all(body)?)
}

fn receive_frame(from: &mut impl Read) -> Result<(Version, Vec<u8>), ProtocolError> {
    let (version, length) = receive_header(from)?;
    let mut body = vec![0; length];
    from.read_exact(&mut body)?;
    Ok((version, body))
}

/// Returns the version and the length of the body that follows.
fn receive_header(from: &mut impl Read) -> Result<(Version, usize), ProtocolError> {
    let mut word = || {
        let mut bytes = [0; 4];
        from.read_exact(&mut bytes).map(|()| bytes)
    };
    if word()? != MAGIC {
        return Err(ProtocolError::NotABuild);
    }
    let version = match u32::from_le_bytes(word()?) {
        1 => Version::First,
        2 => Version::Second,
        3 => Version::Third,
        4 => Version::Fourth,
        VERSION => Version::Current,
        other => return Err(ProtocolError::Version(other)),
    };
    match u32::from_le_bytes(word()?) as usize {
        length @ ..=MAX_BODY => Ok((version, length)),
        length => Err(ProtocolError::TooLong(length)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(message: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        send(&mut bytes, message).unwrap();
        bytes
    }

    fn report(unfinished: Option<Unfinished>) -> Vec<u8> {
        frame(&Reply::Report(ProcessReport { usage: Usage::default(), unfinished, output: String::new() }))
    }

    #[test]
    fn a_clean_exit_without_an_ending_is_unfinished() {
        let result = receive_result(&mut report(None).as_slice(), drop, drop).unwrap();
        assert!(matches!(result.ending, Err(Unfinished::Died(_))));
    }

    #[test]
    fn a_version_1_ending_may_lack_its_last_field_but_not_have_a_damaged_one() {
        // An ending, a pass, the hash, no checkpoints, 7 events, and zero or none of everything else.
        let body = [&[1, 0][..], &[9; 32], &[0, 7], &[0; 10]].concat();
        let read = |last_field: &[u8]| v1::reply(&[&body, last_field].concat());
        assert!(matches!(read(&[]), Ok(Reply::Ending(ending)) if ending.events == 7));
        assert_eq!(read(&[0]), read(&[]));
        assert!(read(&[1, 2, 3]).is_err());
    }

    #[test]
    fn a_frame_cut_short_anywhere_is_no_frame() {
        let whole = report(Some(Unfinished::Memory(1)));
        for length in 0..whole.len() {
            assert_eq!(whole_frame(&whole[..length]), None);
            assert!(matches!(receive_result(&mut &whole[..length], drop, drop), Err(ProtocolError::Closed)));
        }
        assert_eq!(whole_frame(&whole.repeat(2)), Some(whole.len()));
    }

    #[test]
    fn a_runner_of_0_5_0_refuses_the_first_frame_of_a_build() {
        let version = u32::from_le_bytes(frame(&0u8)[4..8].try_into().unwrap());
        assert!(![1, 2, 3].contains(&version));
    }

    #[test]
    fn other_programs_and_other_releases_are_named() {
        assert!(matches!(receive_hello(&mut &b"\nrunning 3 tests\n"[..]), Err(ProtocolError::NotABuild)));
        let mut newer = frame(&0u8);
        newer[4..8].copy_from_slice(&99u32.to_le_bytes());
        assert!(matches!(receive_hello(&mut newer.as_slice()), Err(ProtocolError::Version(99))));
    }
}
