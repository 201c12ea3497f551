//! Following one attempt's process to its end, and ending it at its limits.

use std::io::{self, PipeReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs::File, mem};

use seedbed_format::protocol::{self, Limits, ProcessReport, ProtocolError, Reply, Terms, Unfinished, Usage};

use super::child::Child;
use super::clock::{cpu_time, cpu_time_of_shards, memory_of_children, virtual_time};
use crate::seal::board::board;
use crate::seal::stop;

const TICK: Duration = Duration::from_millis(20);
/// How often the runner is told how far a long attempt has got.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// How much of the output a report keeps.
const OUTPUT_TAIL: usize = 16 << 10;
const CHUNK: usize = 64 << 10;

/// The server's connections to its runner, during one attempt.
pub(super) struct Runner<'a> {
    pub(super) requests: &'a mut dyn Read,
    pub(super) replies: &'a File,
    /// How many of the attempt's own replies it has been sent.
    pub(super) sent: usize,
}

impl Runner<'_> {
    /// Passes on the attempt's wish for shards, if it has one, and brings it the answer.
    fn ask_for_shards(&mut self) -> Result<(), ProtocolError> {
        if let millis @ 1.. = board().wish.swap(0, Relaxed)
            && board().lent.load(Relaxed) == 0
        {
            protocol::send(&mut self.replies, &Reply::WantsShards(Duration::from_millis(millis)))?;
            board().lent.store(protocol::receive_loan(&mut self.requests)?, Relaxed);
        }
        Ok(())
    }
}

/// Passes the child's whole frames on to the runner, and returns the report.
pub(super) fn watch(mut child: Child, terms: &Terms, runner: &mut Runner<'_>) -> io::Result<ProcessReport> {
    let replies = &mut { runner.replies };
    let (mut frames, mut output, mut unshown) = (Vec::new(), Vec::new(), Vec::<u8>::new());
    let (mut meter, mut sampled, mut over_limit) = (Meter::default(), Instant::now(), None);
    let (mut reported, mut childrens_peak, mut most_cpu) = (Instant::now(), 0, Duration::ZERO);
    // A pipe's closed end shows as a hang-up whatever is asked for, so `replies` asks for nothing.
    let mut waits = [
        (child.frames.as_raw_fd(), libc::POLLIN),
        (child.output.as_raw_fd(), libc::POLLIN),
        (replies.as_raw_fd(), 0),
    ]
    .map(|(fd, events)| libc::pollfd { fd, events, revents: 0 });

    while waits[..2].iter().any(|wait| wait.fd >= 0) {
        // SAFETY: the pointer and length come from one array.
        if unsafe { libc::poll(waits.as_mut_ptr(), waits.len() as _, TICK.as_millis() as _) } < 0 {
            continue;
        }
        let [frame_wait, output_wait, runner_wait] = &mut waits;
        if runner_wait.revents != 0 {
            // The child dies with this process.
            return Err(io::Error::other("the runner has gone"));
        }
        read_ready(frame_wait, &mut child.frames, &mut frames)?;
        // None may wait for more, since it may be a failure, and this process may not live to the attempt's end.
        let (count, length) = whole_frames(&frames);
        replies.write_all(frames.drain(..length).as_slice())?;
        runner.sent += count;
        let printed = read_ready(output_wait, &mut child.output, &mut output)?;
        if terms.log_filter.is_some() {
            unshown.extend(printed);
            let is_last = output_wait.fd < 0 || unshown.len() > CHUNK;
            let lines = unshown.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            show(unshown.drain(..if is_last { unshown.len() } else { lines }).as_slice())?;
        }
        output.drain(..output.len().saturating_sub(OUTPUT_TAIL));

        if reported.elapsed() >= PROGRESS_INTERVAL {
            reported = Instant::now();
            if let Some(time) = virtual_time(child.pid) {
                protocol::send(replies, &Reply::Progress(time)).map_err(io::Error::other)?;
            }
        }
        if over_limit.is_none() && sampled.elapsed() >= TICK {
            sampled = Instant::now();
            childrens_peak = memory_of_children(child.pid).max(childrens_peak);
            runner.ask_for_shards().map_err(io::Error::other)?;
            // Waiting for a shard is no work of the run's.
            let (own, waited) = (cpu_time(child.pid), Duration::from_nanos(board().waited.load(Relaxed)));
            most_cpu = most_cpu.max(own + cpu_time_of_shards());
            let processes = 1 + board().shards().len() as u32;
            over_limit = meter.tick(own, most_cpu.saturating_sub(waited), processes, &terms.limits);
            if over_limit.is_some() {
                board().kill_shards();
                // SAFETY: the child has not been waited for, so the id is still its own.
                unsafe { libc::kill(child.pid, libc::SIGKILL) };
            }
        }
    }

    let (status, mut usage) = wait(child.pid)?;
    // An attempt that was killed has not waited for its nodes' processes.
    usage.cpu = usage.cpu.max(most_cpu);
    // Linux reports only the largest of the processes.
    usage.peak_memory +=
        childrens_peak + board().shards().iter().map(|it| it.memory.load(Relaxed)).sum::<u64>();
    usage.counted_memory = board().counted.swap(0, Relaxed);
    let mut output = String::from_utf8_lossy(&output).into_owned();
    let unfinished = match status.code() {
        Some(stop::FINISHED) => None,
        Some(stop::OUT_OF_MEMORY) => Some(Unfinished::Memory(terms.limits.memory)),
        Some(stop::UNREADABLE) => Some(Unfinished::Killed(libc::SIGBUS)),
        Some(stop::EXPLAINED) => {
            Some(Unfinished::Died(output.split_off(output.rfind('\n').map_or(0, |end| end + 1))))
        }
        _ => over_limit.or(Some(match status.signal() {
            Some(signal @ (libc::SIGKILL | libc::SIGTERM | libc::SIGINT | libc::SIGHUP)) => {
                Unfinished::Killed(signal)
            }
            _ => Unfinished::Died(format!("its process ended with {status}")),
        })),
    };
    Ok(ProcessReport { usage, unfinished, output })
}

/// Copies whole lines of the child's output to stderr.
fn show(lines: &[u8]) -> io::Result<()> {
    io::stderr().write_all(protocol::without_ci_commands(&String::from_utf8_lossy(lines)).as_bytes())
}

/// Appends what the pipe has ready to `bytes` and returns it. Stops waiting for a closed pipe.
fn read_ready<'a>(
    wait: &mut libc::pollfd,
    pipe: &mut PipeReader,
    bytes: &'a mut Vec<u8>,
) -> io::Result<&'a [u8]> {
    let start = bytes.len();
    if wait.revents & libc::POLLIN != 0 {
        // A page at first, because each one that the server writes after a fork is copied.
        bytes.resize(start + start.clamp(4096, CHUNK), 0);
        let length = pipe.read(&mut bytes[start..])?;
        bytes.truncate(start + length);
    } else if wait.revents != 0 {
        wait.fd = -1;
    }
    Ok(&bytes[start..])
}

/// How many there are, and where the last ends.
fn whole_frames(bytes: &[u8]) -> (usize, usize) {
    let (mut count, mut end) = (0, 0);
    while let Some(length) = protocol::whole_frame(&bytes[end..]) {
        (count, end) = (count + 1, end + length);
    }
    (count, end)
}

/// Counts time in ticks of the server, which stop when the machine does. A paused virtual machine
/// charges the pause to whichever process was running, so no single tick may cost much.
#[derive(Default)]
struct Meter {
    own: Duration,
    reading: Duration,
    cpu: Duration,
    stuck: Duration,
}

impl Meter {
    /// Takes the time of the attempt's `own` process, and the `reading` of all its processes. Only the first shows progress,
    /// since idle shards wake now and then, and the first process looks in on those for which it waits.
    fn tick(
        &mut self,
        own: Duration,
        reading: Duration,
        processes: u32,
        limits: &Limits,
    ) -> Option<Unfinished> {
        let used = reading.saturating_sub(self.reading);
        self.reading += used;
        self.cpu += used.min(2 * TICK * processes);
        self.stuck = if own <= self.own { self.stuck + TICK } else { Duration::ZERO };
        self.own = self.own.max(own);
        let cpu = (self.cpu > limits.cpu).then_some(Unfinished::Cpu(limits.cpu));
        cpu.or((self.stuck > limits.stuck).then_some(Unfinished::Stuck(limits.stuck)))
    }
}

/// Waits for a child to end.
pub(super) fn wait(pid: libc::pid_t) -> io::Result<(ExitStatus, Usage)> {
    // SAFETY: zeroes are a valid `rusage`.
    let (mut status, mut used) = (0, unsafe { mem::zeroed::<libc::rusage>() });
    // SAFETY: the call only writes to those two.
    if unsafe { libc::wait4(pid, &mut status, 0, &mut used) } < 0 {
        return Err(io::Error::last_os_error());
    }
    let duration = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    let cpu = duration(used.ru_utime) + duration(used.ru_stime);
    Ok((
        ExitStatus::from_raw(status),
        Usage { cpu, peak_memory: (used.ru_maxrss as u64) << 10, ..Usage::default() },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const LIMITS: Limits = Limits { cpu: SECOND, stuck: SECOND, memory: 0 };

    /// Feeds a meter these amounts of processor time, one for each tick.
    fn outcome(ticks: impl IntoIterator<Item = Duration>) -> Option<Unfinished> {
        let (mut meter, mut reading) = (Meter::default(), Duration::ZERO);
        ticks.into_iter().find_map(|used| {
            reading += used;
            meter.tick(reading, reading, 1, &LIMITS)
        })
    }

    #[test]
    fn an_hour_in_a_frozen_machine_is_not_held_against_an_attempt() {
        assert_eq!(outcome([TICK, 3600 * SECOND, TICK]), None);
    }

    #[test]
    fn an_attempt_that_gets_a_sliver_of_a_busy_core_is_not_stuck() {
        assert_eq!(outcome([Duration::ZERO, TICK / 100].repeat(1000)), None);
    }

    #[test]
    fn spinning_and_blocking_each_reach_their_limit() {
        assert_eq!(outcome([TICK; 51]), Some(Unfinished::Cpu(SECOND)));
        assert_eq!(outcome([Duration::ZERO; 51]), Some(Unfinished::Stuck(SECOND)));
    }
}
