//! A leader and its ledger, one event at a time.

mod findings;
mod missing_machine;
mod outages;
mod twins;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seedbed_format::{Checkpoint, Digest, Evidence, LogSummary, Plan, Suite, Trace, VirtualTime};

use super::effects::{Context, LeaderEffect};
use super::state::Leader;
use super::{LeaderEvent, SessionId, Ticket};
use crate::ledger::simulated::State;
use crate::ledger::{Command, INLINE_BYTES_MAX, SweepId, SweepSpec};
use crate::protocol::work::{Job, JobReport, JobResult, Join, Lease, ToWorker};
use crate::wire::encoded_size;

const SESSION: SessionId = SessionId(1);

struct Fixture {
    leader: Leader,
    ledger: State,
    now: Instant,
    /// The commands that no quorum has answered yet.
    writes: VecDeque<(Ticket, Command)>,
    sent: Vec<ToWorker>,
    /// The session that the leader must not close.
    stays: SessionId,
}

impl Fixture {
    /// A leader with one worker, and no sweep.
    fn new(slots: u32) -> Fixture {
        let (ledger, now) = (State::default(), Instant::now());
        let leader =
            Leader::new(fastrand::Rng::with_seed(1), Context { ledger: &ledger.view(), now }).unwrap();
        let mut it =
            Fixture { leader, ledger, now, writes: VecDeque::new(), sent: Vec::new(), stays: SESSION };
        it.join(SESSION, "a", slots);
        it
    }

    fn join(&mut self, session: SessionId, machine: &str, slots: u32) {
        let join = Join {
            machine: machine.into(),
            process: session.0 as u32,
            port: 0,
            slots,
            memory: u64::MAX,
            glibc: None,
            held: vec![],
            ages: Vec::new(),
            not_started: 0,
        };
        self.handle(LeaderEvent::Joined(session, join));
    }

    fn handle(&mut self, event: LeaderEvent) {
        self.now += Duration::from_millis(1);
        let context = Context { ledger: &self.ledger.view(), now: self.now };
        self.leader.handle(event, context).unwrap();
        for effect in self.leader.take_effects(context).unwrap() {
            match effect {
                LeaderEffect::Send(_, message) => self.sent.push(message),
                LeaderEffect::Commit(ticket, command) => self.writes.push_back((ticket, command)),
                LeaderEffect::Close(session) => assert_ne!(session, self.stays),
            }
        }
    }

    /// Lets a quorum answer the oldest command, and returns that.
    fn commit(&mut self) -> Option<Command> {
        let (ticket, command) = self.writes.pop_front()?;
        let answer = self.ledger.execute(command.clone());
        self.handle(LeaderEvent::Committed(ticket, answer));
        Some(command)
    }

    fn commit_all(&mut self) {
        while self.commit().is_some() {}
    }

    /// Submits a sweep, and returns the leases that follow.
    fn submit(&mut self, id: u64, runs: &str) -> Vec<Lease> {
        self.submit_with(id, runs, SweepSpec::default())
    }

    fn submit_with(&mut self, id: u64, runs: &str, spec: SweepSpec) -> Vec<Lease> {
        let plan: Plan =
            Suite::parse("suite", &format!("[[runs]]\nscenario = 's'\n{runs}")).unwrap().plan().clone();
        let spec = SweepSpec { build_file: Digest::of(b"build"), ..spec };
        for command in
            Command::upload(Bytes::from("build")).chain([Command::Submit { sweep: SweepId(id), spec, plan }])
        {
            self.ledger.execute(command).unwrap();
        }
        self.sent.clear();
        self.handle(LeaderEvent::SweepChanged(SweepId(id)));
        let leases = self
            .sent
            .iter()
            .flat_map(|message| if let ToWorker::Leases(leases) = message { &leases[..] } else { &[] });
        leases.cloned().collect()
    }

    fn report(&mut self, job: Job, result: JobResult) {
        self.handle(LeaderEvent::Reports(SESSION, vec![JobReport { job, result }.into()], Arc::new(())));
    }

    fn cancel(&mut self, sweep: SweepId) {
        self.ledger.execute(Command::Cancel(sweep)).unwrap();
        self.handle(LeaderEvent::SweepChanged(sweep));
    }

    fn has_confirmed(&self) -> bool {
        self.sent.iter().any(|message| matches!(message, ToWorker::Confirmed(_)))
    }
}

#[test]
fn only_a_quorum_can_say_that_a_reports_sweep_does_not_exist() {
    let mut it = Fixture::new(1);
    it.report(Job::audit(SweepId(1), 0), JobResult::matched());
    assert!(!it.has_confirmed(), "a deposed leader would have made the worker forget the report");
    it.commit_all();
    assert!(it.has_confirmed());
}

#[test]
fn a_change_to_one_sweep_reads_no_other_and_the_rest_follow_within_a_second() {
    let mut it = Fixture::new(1);
    for id in 1..=2 {
        it.submit(id, "seeds = 1");
        it.ledger.execute(Command::Cancel(SweepId(id))).unwrap();
    }
    assert_eq!(it.leader.load(it.now).sweeps, 2);
    it.handle(LeaderEvent::SweepChanged(SweepId(2)));
    assert_eq!(it.leader.load(it.now).sweeps, 1);
    it.now += Duration::from_secs(1);
    it.handle(LeaderEvent::Tick);
    assert_eq!(it.leader.load(it.now).sweeps, 0);
}

#[test]
fn leases_with_long_parameters_are_sent_in_messages_that_fit() {
    let mut it = Fixture::new(100);
    let leases = it.submit(1, &format!("seeds = 100\nset = {{ text = '{}' }}", "x".repeat(200_000)));
    assert_eq!(leases.len(), 100);
    assert!(it.sent.iter().all(|message| encoded_size(message) < 2 << 20));
}

#[test]
fn an_upload_begins_again_if_a_deleted_sweep_takes_its_file_along() {
    let mut it = Fixture::new(1);
    let log = large_log();
    for id in [1, 2] {
        let lease = it.submit(id, "seeds = 1").remove(0);
        let (verdict, file) = Trace::new(lease.build, lease.run, Evidence::Passed(log.clone())).verdict();
        it.report(lease.job, JobResult::verdict(verdict, file));
        if id == 2 {
            while !matches!(it.commit().unwrap(), Command::PutChunk { .. }) {}
            it.ledger.execute(Command::Delete(SweepId(1))).unwrap();
            let collect = Command::CollectGarbage {
                elapsed: Duration::from_secs(1),
                keep_for: Duration::MAX,
                keep_sweeps: 9,
            };
            (0..3).for_each(|_| drop(it.ledger.execute(collect.clone())));
        }
        it.commit_all();
        assert!(it.ledger.view().trace(SweepId(id), 0).is_ok());
    }
}

/// Its trace is too large to travel with its verdict.
fn large_log() -> LogSummary {
    let mut random = fastrand::Rng::with_seed(0);
    let checkpoints = (1..).map(|events| Checkpoint { events, hash: random.u64(..).to_le_bytes() });
    let checkpoints = checkpoints.take(INLINE_BYTES_MAX / 4).collect();
    LogSummary {
        hash: Digest::default(),
        checkpoints,
        events: 1,
        datagrams: 1,
        nodes: 1,
        time: VirtualTime::ZERO,
    }
}

#[test]
fn a_run_whose_file_was_refused_is_repeated_only_once_there_is_room() {
    let mut it = Fixture::new(1);
    let lease = it.submit(1, "seeds = 1").remove(0);
    it.commit_all();
    let (verdict, file) = Trace::new(lease.build, lease.run, Evidence::Passed(large_log())).verdict();
    it.report(lease.job, JobResult::verdict(verdict, file));
    let chunk = it.writes.iter().position(|(_, command)| matches!(command, Command::PutChunk { .. }));
    let (ticket, _) = it.writes.remove(chunk.unwrap()).unwrap();
    it.handle(LeaderEvent::Committed(ticket, Err(crate::ledger::Refusal::NoRoom { free_bytes: 0 })));
    it.commit_all();
    it.sent.clear();

    for (event, is_repeated) in [(LeaderEvent::Tick, false), (LeaderEvent::Room, true)] {
        it.handle(event);
        it.now += Duration::from_secs(2);
        it.handle(LeaderEvent::Tick);
        assert_eq!(it.sent.iter().any(|message| matches!(message, ToWorker::Leases(_))), is_repeated);
        assert_eq!(it.leader.load(it.now).jobs, 1);
        assert_eq!(it.leader.load(it.now).cannot_save, !is_repeated);
    }
}
