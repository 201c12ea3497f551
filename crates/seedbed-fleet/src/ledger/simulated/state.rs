//! The ledger's state machine, on rows in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use openraft::EntryPayload;

use crate::ledger::machine::StateMachine;
use crate::ledger::machine::rows::{Rows, Scan};
use crate::ledger::raft_types::{RaftEntry, position_of};
use crate::ledger::stored::Storable;
use crate::ledger::{Command, CommandResult, LedgerView, Position, StoreError};

/// An entry of the replicated log.
#[derive(Clone, Debug)]
pub struct Entry(pub(super) RaftEntry);

impl Entry {
    pub fn index(&self) -> usize {
        self.0.log_id.index as usize
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Entry) -> bool {
        self.0.log_id == other.0.log_id && position_of(&self.0) == position_of(&other.0)
    }
}

/// The effects of the first entries of a log.
#[derive(Default)]
pub struct State {
    rows: BTreeMap<Vec<u8>, Bytes>,
    pub(super) applied: usize,
}

impl State {
    /// Applies the next entry, and answers each of its commands.
    pub fn apply(&mut self, Entry(entry): &Entry) -> Vec<CommandResult> {
        self.applied += 1;
        let (EntryPayload::Normal(proposal), Some(position)) = (&entry.payload, position_of(entry)) else {
            return Vec::new();
        };
        self.write(position, Vec::<Command>::decode(&proposal.commands).unwrap())
    }

    /// Carries out one command, with no log.
    pub fn execute(&mut self, command: Command) -> CommandResult {
        self.write(Position::default(), vec![command]).remove(0)
    }

    fn write(&mut self, position: Position, commands: Vec<Command>) -> Vec<CommandResult> {
        let mut machine = StateMachine::new(self).unwrap();
        let answers = machine.apply(position, commands).unwrap();
        for (key, value) in machine.finish() {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
        answers
    }

    pub fn view(&self) -> LedgerView<'_> {
        LedgerView::new(self)
    }
}

impl Rows for State {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.rows.get(key).cloned())
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        Box::new(self.rows.range(keys).map(|(key, value)| Ok((key.clone().into(), value.clone()))))
    }
}
