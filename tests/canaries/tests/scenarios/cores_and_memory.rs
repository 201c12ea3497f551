//! Further cores cost an attempt no memory that it would have had on one, and take little that is not counted.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
    TargetArch,
};
use seedbed::prelude::*;
use seedbed::{Links, Monitor, Review, Seen};
use seedbed_format::{Attempt, Choices};
use seedbed_runner::Cores;

use crate::cores::{descendants, end, runner_and_server, runner_on};
use crate::fixture::{run, runner_with};

/// Sends so many datagrams to a peer, and returns each that it gets.
struct Mirror;

impl Node for Mirror {
    type Config = (SocketAddr, u32);
    type Command = ();
    type Event = ();

    fn boot(&(peer, count): &Self::Config, cx: &mut Context<()>) -> Self {
        (0..count).for_each(|_| cx.send(peer, b"ping", Label::NONE));
        Self
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, payload: &[u8]) {
        cx.send(from, payload, Label::NONE);
    }
}

/// Holds so many MiB, and never changes them.
struct Archive(usize, Vec<Vec<u8>>);

impl Monitor<()> for Archive {
    fn observe(&mut self, _: &Seen<'_, ()>, _: &mut Review<'_>) {
        self.1.resize_with(self.0, || vec![1; 1 << 20]);
    }
}

#[seedbed::scenario(params(each = 1000, archive = 0, duration = "200ms"))]
fn mirrors(sim: &mut Sim<Mirror>) -> Outcome {
    let (each, archive, duration) =
        (sim.param("each")?, sim.param("archive")?, sim.duration_param("duration")?);
    sim.set_links(Links { latency: millis(50)..millis(60), ..Links::default() });
    sim.monitor(Archive(archive, Vec::new()));
    for number in 0..200 {
        let peer = sim.view().address(NodeId((number + 1) % 200));
        sim.start(&format!("n{number}"), (peer, each));
    }
    _ = sim.wait(event!(_)).at_most(duration / 2)?;
    sim.run_for(duration / 2)
}

#[test]
fn looking_for_shards_takes_no_memory_from_a_run_that_just_fits() {
    let attempt = Attempt::new(run("mirrors", &[]), Choices::Strategy);
    let (expected, alone) = end(&mut runner_on(1, |_| {}), &attempt);
    assert!(expected.is_ok());
    let limit = (alone.counted_memory + 1).next_multiple_of(1 << 20);
    let borrowing =
        runner_with(|it| (it.cores, it.memory_limit) = (Cores::new(NonZeroUsize::new(3).unwrap()), limit));
    for mut runner in [borrowing, runner_on(2, |it| it.memory_limit = limit)] {
        assert_eq!(end(&mut runner, &attempt).0, expected);
    }
}

/// Makes this thread's later children see a machine whose transparent huge pages are set to `never`.
fn withhold_huge_pages() {
    let advice =
        SeccompCondition::new(2, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::MADV_HUGEPAGE as _);
    let rules = [(libc::SYS_madvise, vec![SeccompRule::new(vec![advice.unwrap()]).unwrap()])].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Errno(0), TargetArch::x86_64);
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

/// The MiB of a process that are in huge pages, if it still runs.
fn huge_mebibytes(pid: &str) -> Option<u64> {
    let sums = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let line = sums.lines().find_map(|line| line.strip_prefix("AnonHugePages:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? >> 10)
}

/// Without huge pages, whatever an attempt has in them is a copy.
#[test]
fn no_process_copies_the_heap_of_the_checks() {
    withhold_huge_pages();
    let (mut runner, server) = runner_and_server(3, |_| {});
    let settings = [("each", "20"), ("archive", "100"), ("duration", "10s")];
    let attempt = Attempt::new(run("mirrors", &settings), Choices::Strategy);
    let (mut most, mut ended) = (0, None);
    std::thread::scope(|scope| {
        let executing = scope.spawn(|| ended = Some(end(&mut runner, &attempt)));
        while !executing.is_finished() {
            let processes = [0, 1].map(|depth| descendants(&server, depth)).concat();
            most = processes.iter().filter_map(|it| huge_mebibytes(it)).fold(most, u64::max);
        }
    });
    let (ending, usage) = ended.unwrap();
    assert!(ending.is_ok() && usage.shards == 2);
    let is_withheld = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
        .is_ok_and(|setting| !setting.contains("[always]"));
    assert!(most < 100 || !is_withheld, "a process has copied {most} MiB");
}
