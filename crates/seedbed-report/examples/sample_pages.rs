//! Writes the pages that the browser tests open, into the folder given: once with ordinary names
//! (`plain/`) and once with hostile text wherever a user's text can be (`hostile/`).

#[path = "../tests/report/fixture.rs"]
mod fixture;

use fixture::{ADA, BOB, Log};
use seedbed_format::log::{Datagram, Loss, What};
use seedbed_format::schedule::{Impairment, MachineChange};
use seedbed_format::{Artifact, Evidence, NodeId, Odds, OddsAfter, Reproduction, Tally, VirtualTime};
use seedbed_report::view::{Excerpt, Timeline, page, page_of_report};
use seedbed_report::{Capture, Names, ToldOdds};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

fn main() -> std::io::Result<()> {
    let root = PathBuf::from(std::env::args_os().nth(1).expect("the first argument is a folder"));
    for (name, word) in [("plain", "reply-whole"), ("hostile", fixture::HOSTILE)] {
        let folder = root.join(name);
        fixture::report_eventful_sweep(&folder, word);

        let [shrunk, original] = [("shrunk", 0), ("original", 498)]
            .map(|(name, bystanders)| timeline(name, fixture::race(bystanders, word), &[], 0));
        let timelines = [shrunk.with_odds(Some(Ok(odds(fixture::race(0, word))))), original];
        let trace = fixture::trace(word, 137, fixture::failed(word, 0));
        fs::write(folder.join("failure.html"), page(&trace, Path::new(word), &[], &timelines))?;

        let (reproduction, log) = fixture::race(0, word);
        let file = File::create(folder.join("failure.pcapng"))?;
        let mut capture = Capture::new(file, Names::new(&reproduction.participants))?;
        log.entries.iter().try_for_each(|entry| capture.push(entry))?;
        capture.finish()?;
    }
    // These are as `seedbed view` writes them for a long log, and with `--from`.
    let trace = fixture::trace("deadline", 1, fixture::failed("deadline", 0));
    for (name, nodes, from) in [
        ("deadline", &[ADA, BOB][..], 0),
        ("from-32ms", &[], 32),
        ("from-45ms", &[], 45),
        ("from-1500ms", &[], 1500),
        ("chosen-pair", &[ADA, NodeId(2)], 45),
    ] {
        let shrunk = timeline("shrunk", fixture::missed_deadline(0), &[], from);
        let timelines = [shrunk, timeline("original", fixture::missed_deadline(498), nodes, from)];
        fs::write(
            root.join(format!("plain/{name}.html")),
            page(&trace, Path::new("a b.seedbed"), &[], &timelines),
        )?;
    }
    write_follower(&root)?;
    for (name, from) in [("disturbed", 0), ("disturbed-late", 60)] {
        let timelines = [timeline("shrunk", disturbed(), &[], from)];
        fs::write(root.join(format!("plain/{name}.html")), page(&trace, Path::new("a"), &[], &timelines))?;
    }
    let timelines = [timeline("shrunk", quiet_node_isolated(), &[], 0)];
    fs::write(root.join("plain/isolated.html"), page(&trace, Path::new("a"), &[], &timelines))?;
    let timelines = [timeline("shrunk", two_requests(), &[], 0)];
    let build = ["--build=my build".to_owned()];
    fs::write(root.join("plain/two-requests.html"), page(&trace, Path::new("a"), &build, &timelines))?;
    // Shrinking has left out the node that Ada writes to, and she starts the failure's subject while dealing with it.
    let (mut of, mut log) = fixture::missed_deadline(1);
    of.participants.truncate(2);
    of.failure.subject = log
        .entries
        .iter()
        .rfind(|entry| entry.node == Some(ADA) && matches!(entry.what, What::Event(_)))
        .map(|entry| entry.index);
    of.failure.message = "one line\nand another".into();
    for entry in &mut log.entries {
        if let What::Timer(_, peer) = &mut entry.what {
            *peer = Some(NodeId(2));
        }
    }
    fs::write(
        root.join("plain/absent.html"),
        page(&trace, Path::new("a"), &[], &[timeline("shrunk", (of, log), &[], 0)]),
    )
}

/// The odds of a race, which rise at its copy and at the event that it emits last.
fn odds((of, log): (Reproduction, Log)) -> ToldOdds {
    let last = log.entries.len() as u64 - 1;
    let points = log.entries.into_iter().map(|entry| {
        let seen = [(last - 1, 50), (11, 30)].into_iter().find(|it| entry.index >= it.0).map_or(2, |it| it.1);
        OddsAfter { index: entry.index, entry, tally: Tally { seen, avoided: 50 - seen, unknown: 0 } }
    });
    ToldOdds::new(&Odds { tries: 50, by: of.log.time, points: points.collect() }, &of.participants)
}

/// Ada joins a part from Bob's first boot to a delayed one from his second, and writes to a node that was removed.
fn disturbed() -> (Reproduction, Log) {
    let (mut of, mut log) = (fixture::race(0, "mixed").0, Log::default());
    [ADA, BOB].into_iter().for_each(|node| log.at(0).boot(node));
    for (node, seconds) in [(ADA, 1), (ADA, 2), (BOB, 3)] {
        log.at(1)
            .add(node, What::Machine(MachineChange::Impaired(Impairment::Skew(seconds * 1_000_000_000))));
    }
    log.add(BOB, What::Machine(MachineChange::Restored(Impairment::Skew(3_000_000_000))));
    of.failure.subject = Some(log.at(5).add(ADA, What::Output("asking".into())) as u64);
    let part = |part| fixture::label("Nodes").request(7).part(part, 2);
    let first = log.at(10).send(BOB, ADA, part(1));
    log.at(20).then(first, What::Deliver);
    let ping = log.send(ADA, NodeId(2), fixture::label("Ping"));
    log.at(25).then(ping, |datagram| What::Drop(datagram, Loss::Down));
    log.at(30).add(BOB, What::Crash);
    log.at(35).add(None, What::Partition { from: vec![ADA], to: vec![BOB], one_way: true });
    log.at(40).boot(BOB);
    let second = log.at(50).send(BOB, ADA, part(2));
    log.then(second, |datagram| What::Delay(datagram, Duration::from_millis(20)));
    log.decided();
    log.at(70).then(second, What::Deliver);
    log.add(None, What::CheckFailed("mixed".into()));
    (of.log.time, of.failure.nodes) = (VirtualTime(70_000_000), Vec::new());
    (of, log)
}

/// Bob answers two of Ada's requests in parts that name no request. One is lost, so she asks again, and mixes the two answers.
/// Before that, she loses datagrams to far lanes and to nobody, and a node is killed and wiped.
fn two_requests() -> (Reproduction, Log) {
    let (mut of, mut log) = (fixture::race(2, "mixed").0, Log::default());
    (0..4).for_each(|node| log.at(0).boot(NodeId(node)));
    for to in [Some(NodeId(3)), None] {
        let ping = log.at(1).send(ADA, NodeId(3), fixture::label("Ping"));
        let lost = log.then(ping, |datagram| What::Drop(Datagram { to, ..datagram }, Loss::Unreachable));
        log.entries[lost].node = to;
    }
    // A restart that wipes is never a kill, so this kill is no decision.
    for (what, is_decided) in [(What::Crash, true), (What::Killed(0), false), (What::Wipe, true)] {
        log.at(2).add(NodeId(2), what);
        if is_decided {
            log.decided();
        }
    }
    of.failure.subject = Some(log.at(5).add(ADA, What::Output("asking".into())) as u64);
    for (time, request, parts) in [(10, 1, 2), (20, 2, 3), (30, 1, 2)] {
        let ask = log.at(time).send(ADA, BOB, fixture::label("FindNodes").request(request));
        log.at(time + 1).then(ask, What::Deliver);
        let sends = Vec::from_iter(
            (1..=parts).map(|part| log.send(BOB, ADA, fixture::label("Nodes").part(part, parts))),
        );
        log.at(time + 2).then(sends[0], What::Deliver);
        if time == 10 {
            log.then(sends[1], |datagram| What::Drop(datagram, Loss::Dropped));
            log.decided();
        } else if time == 20 {
            sends[1..].iter().for_each(|&send| _ = log.then(send, What::Deliver));
        }
    }
    log.add(None, What::CheckFailed("mixed".into()));
    of.log.time = VirtualTime(32_000_000);
    (of, log)
}

/// A partition cuts off one of the nodes that share the last lane.
fn quiet_node_isolated() -> (Reproduction, Log) {
    let mut log = Log::default();
    (0..12).for_each(|node| log.at(0).boot(NodeId(node)));
    log.at(1).add(
        None,
        What::Partition { from: vec![NodeId(11)], to: (0..11).map(NodeId).collect(), one_way: false },
    );
    (fixture::race(10, "isolated").0, log)
}

/// A report's page of a known follower of three nodes, from whose schedule nothing was removed. It names only Ada.
fn write_follower(root: &Path) -> std::io::Result<()> {
    let (mut of, log) = fixture::race(1, "follower");
    of.failure.nodes = vec![ADA];
    let artifact = Artifact { is_follower: true, ..Artifact::of_one(of, log.entries) };
    let trace = fixture::trace("follower", 1, Evidence::failed(artifact));
    fs::write(root.join("plain/follower.html"), page_of_report(&trace, Path::new("a"), true))
}

/// The timeline of the entries that involve `nodes`, or any node if that is empty, from a time in milliseconds.
fn timeline(name: &'static str, (of, log): (Reproduction, Log), nodes: &[NodeId], from: u64) -> Timeline {
    let mut excerpt = Excerpt::new(Some(&of.failure.check), nodes);
    if from > 0 {
        excerpt = excerpt.chosen(VirtualTime(from * 1_000_000)..VirtualTime::NEVER);
    }
    for entry in log.entries {
        let ends =
            entry.what.datagram().map_or([entry.node; 2], |datagram| [Some(datagram.from), datagram.to]);
        if nodes.is_empty() || ends.iter().any(|end| end.is_none_or(|node| nodes.contains(&node))) {
            excerpt.push(entry);
        }
    }
    Timeline::of_failure(name, &of, excerpt)
}
