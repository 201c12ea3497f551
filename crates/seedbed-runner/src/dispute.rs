//! Audits, and the search for the first event at which two machines disagree.
//!
//! An audit is one attempt, so that a mismatch is known at once. Its first differing event takes longer:
//! each machine may give its own log every time, and then neither can find it alone. A [`Dispute`] goes back
//! and forth between them instead, in three small messages however long the logs are.
//!
//! 1. The dissenter hashes the window that the checkpoints chose, in blocks.
//! 2. The author finds the first block that differs in its own log, and keeps its entries.
//! 3. The dissenter compares those with its own.
//!
//! A machine that does not repeat its own log ends the exchange, and looks for the difference by itself.

use std::ops::Range;

use seedbed_format::encoding::compact;
use seedbed_format::log::{Entry, Filter};
use seedbed_format::{Attempt, Choices, Digest, Divergence, Run, Trace};
use serde::{Deserialize, Serialize};

use crate::divergence::{Pinpoint, Seen};
use crate::runner::On;
use crate::{Error, Runner};

/// The window of a 15-million-event run then takes 250 KB to describe, and a block about 100 KB.
const BLOCK_ENTRIES: u64 = 256;

/// Two different logs of one run, and how far the search for their first difference has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispute {
    /// What is known so far. The author's side is the first.
    pub divergence: Divergence,
    next: Option<Step>,
}

/// One of the two machines of a dispute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// The one that gave the verdict.
    Author,
    /// The one that gave another log.
    Dissenter,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    HashBlocks,
    FindBlock { dissenters: Vec<Digest> },
    FindEntry,
}

impl Dispute {
    /// Who should [`pursue`](Runner::pursue) it next, unless the search has ended.
    pub fn turn(&self) -> Option<Party> {
        self.next.as_ref().map(|step| match step {
            Step::FindBlock { .. } => Party::Author,
            Step::HashBlocks | Step::FindEntry => Party::Dissenter,
        })
    }
}

impl Runner {
    /// Repeats a trace's run from its seed. If the event log differs, this machine is the dissenter.
    pub fn audit(&mut self, trace: &Trace) -> Result<Option<Dispute>, Error> {
        self.check_build(trace)?;
        let log =
            trace.log().ok_or_else(|| Error::Input("an inconclusive run has no log to audit".into()))?;
        let attempt = Attempt::new(trace.run.clone(), Choices::Strategy);
        let audit = Seen::new("its audit", &attempt, &self.attempt(&attempt, drop)?);
        let divergence = Seen::new("the run", &attempt, log.clone()).divergence_from(&audit);
        Ok(divergence.map(|divergence| Dispute { divergence, next: Some(Step::HashBlocks) }))
    }

    /// Takes the next step in a dispute about `run`. It ends after three at most, whoever takes them.
    pub fn pursue(&mut self, run: &Run, dispute: Dispute) -> Result<Dispute, Error> {
        let Dispute { mut divergence, next: Some(step) } = dispute else { return Ok(dispute) };
        let attempt = Attempt::new(run.clone(), Choices::Strategy);
        let next = match self.step(&attempt, &mut divergence, step) {
            Err(Error::LogMismatch { .. }) => self.locate(&mut divergence, &attempt, &attempt).map(|()| None),
            other => other,
        }?;
        Ok(Dispute { divergence, next })
    }

    fn step(&mut self, attempt: &Attempt, found: &mut Divergence, step: Step) -> Result<Option<Step>, Error> {
        match step {
            Step::HashBlocks => {
                let dissenters = self.hash_blocks(attempt, found.second.log.hash, &found.window)?;
                Ok(Some(Step::FindBlock { dissenters }))
            }
            Step::FindBlock { dissenters } => {
                let authors = self.hash_blocks(attempt, found.first.log.hash, &found.window)?;
                let agreed = authors.iter().zip(&dissenters).take_while(|(one, other)| one == other).count();
                let start = found.window.end.min(found.window.start + agreed as u64 * BLOCK_ENTRIES);
                let block = start..found.window.end.min(start + BLOCK_ENTRIES);
                let (ending, entries) = self.log_window(On::First, attempt, &block)?;
                expect_log(found.first.log.hash, ending.log_hash)?;
                (found.window, found.first.entries, found.participants) =
                    (block, entries, ending.participants);
                Ok(Some(Step::FindEntry))
            }
            Step::FindEntry => {
                let (ending, entries) = self.log_window(On::First, attempt, &found.window)?;
                expect_log(found.second.log.hash, ending.log_hash)?;
                found.pinpoint(&found.first.entries.clone(), &entries);
                Ok(None)
            }
        }
    }

    /// A digest of each block of `window`, from an attempt that must give the log hash `expected`.
    fn hash_blocks(
        &mut self,
        attempt: &Attempt,
        expected: Digest,
        window: &Range<u64>,
    ) -> Result<Vec<Digest>, Error> {
        let log = Some(Filter { indices: window.clone(), payloads: true, ..Filter::default() });
        let (mut blocks, mut block, mut entries) = (Vec::new(), Vec::new(), 0u64);
        let ending = self.attempt(&Attempt { log, ..attempt.clone() }, |entry| {
            // Whether an entry came from the schedule is not part of the log's hash either.
            block.extend(compact::encode(&Entry { decided: false, ..entry }));
            entries += 1;
            if entries.is_multiple_of(BLOCK_ENTRIES) {
                blocks.push(Digest::of(&block));
                block.clear();
            }
        })?;
        blocks.push(Digest::of(&block));
        expect_log(expected, ending.log_hash).map(|()| blocks)
    }
}

pub(crate) fn expect_log(expected: Digest, found: Digest) -> Result<(), Error> {
    if expected == found { Ok(()) } else { Err(Error::LogMismatch { expected, found }) }
}
