//! What the kit shares with its monitor, its prompter and its wording of the log.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use seedbed_node::discovery::{Command, DiscoveryConfig, Event, Record};
use seedbed_sim::{Launch, NodeId};

use super::identities::Roster;
use super::judge::Judge;
use super::release::Release;
use super::rules::Rule;
use super::shape::Traits;

/// A type of node that the kit can run. It is implemented for every type that qualifies.
pub trait DiscoveryNode: Launch<Command = Command, Event = Event, Config: DiscoveryConfig> {}

impl<L: Launch<Command = Command, Event = Event, Config: DiscoveryConfig>> DiscoveryNode for L {}

/// What the script, the checks and the prompts all need.
pub(super) struct State {
    pub judge: Judge,
    /// The rules that some run of the test or sweep must exercise, each in a node of one release or of any.
    pub demanded: Vec<(Rule, Option<Release>)>,
    /// The releases that some run must boot.
    pub expected: Vec<Release>,
    /// The rules that no run could hold some node to, each with what to do about it.
    pub blind_spots: Vec<(Rule, &'static str)>,
    /// The shape of a run of the stock scenario, and the nodes that it leaves alone.
    pub traits: Option<Traits>,
    pub alone: FxHashSet<NodeId>,
    pub(super) roster: Roster,
}

pub(super) type Shared = Rc<RefCell<State>>;

impl State {
    /// The node's latest record, or the one that it will start with.
    pub fn record(&mut self, node: NodeId) -> Option<Record> {
        let published = self.judge.history.member(node).and_then(|member| member.record.clone());
        published.or_else(|| self.first_record(node))
    }

    pub fn first_record(&mut self, node: NodeId) -> Option<Record> {
        let record = self.roster.first_record(node)?;
        self.judge.history.declared_tags.insert(record.id.tag(), node);
        self.judge.history.records.note_length(&record);
        Some(record)
    }
}
