//! The section "Commands in a span" of `docs/internals/order.md`.

use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::Decision;
use seedbed_format::{EventId, NodeId};

use super::log::Predicted;
use super::nodes::Pauser;
use super::time::{Due, Limit, Pending};
use super::turns::Input;
use super::{Model, Outcome};
use crate::puppet::Act;
use crate::script::{Nanos, Node};

#[derive(Default)]
pub struct Commands {
    /// Those whose moment has come, oldest first.
    overdue: Vec<Moment>,
    /// When the last span ends.
    end: Nanos,
}

/// The moment of a command.
#[derive(Clone, Debug)]
pub struct Moment {
    line: usize,
    node: Node,
    acts: Vec<Act>,
    time: Nanos,
    /// The id of its decision, unless it comes at the start of its span.
    decision: Option<EventId>,
}

impl Moment {
    /// Whether a real entry is the first that this moment would log.
    pub fn is_logged_by(&self, real: &Entry) -> bool {
        match self.decision {
            Some(id) => real.id == id && matches!(real.what, What::Choice(_)),
            None => self.is_given_by(real),
        }
    }

    fn is_given_by(&self, real: &Entry) -> bool {
        real.node == Some(NodeId(self.node)) && real.what == What::Command(format!("{:?}", self.acts))
    }

    /// Whether the two came in one nanosecond, and no entries show which was first.
    fn ties_unseen_with(&self, other: &Self) -> bool {
        self.time == other.time && (self.decision.is_none() || other.decision.is_none())
    }
}

impl Model<'_> {
    pub(super) fn command_within(&mut self, node: Node, acts: &[Act], (from, to): (Nanos, Nanos)) -> Outcome {
        if !self.node(node).present {
            return Ok(());
        }
        let (earliest, latest) = (self.now + from, self.now + from.max(to.saturating_sub(1)));
        self.commands.end = self.commands.end.max(latest + 1);
        let recorded = self.decisions().find_map(|(index, decision)| match *decision {
            Decision::Moment { node: of, id, delay } if of.0 == node => Some((index, id, delay)),
            _ => None,
        });
        self.faults.used.extend(recorded.map(|(index, ..)| index));
        let time = earliest + recorded.map_or(0, |(.., delay)| delay.as_nanos() as Nanos);
        self.require(time <= latest, "a command's moment should lie in its span")?;
        let decision = recorded.map(|(_, id, _)| id);
        self.queue
            .add_at(time, Due::Moment(Moment { line: self.line, node, acts: acts.to_vec(), time, decision }));
        Ok(())
    }

    /// Lets the spans end, and waits for the nodes that are owed a command and will run again.
    pub(super) fn await_commands(&mut self) -> Outcome {
        if self.now < self.commands.end {
            self.run_until(self.commands.end)?;
        }
        while self
            .commands
            .overdue
            .iter()
            .map(|moment| moment.node)
            .chain(self.nodes_with_orders())
            .any(|node| self.will_run(node))
        {
            self.step(Limit::Before(Nanos::MAX / 2))?;
        }
        self.finish_turn()
    }

    /// The paused nodes for which a command or a signal waits.
    fn nodes_with_orders(&self) -> impl Iterator<Item = Node> {
        self.queue.pending.iter().filter_map(|pending| match pending.due {
            Due::Input(node, Input::Command { .. } | Input::Signal) => Some(node),
            _ => None,
        })
    }

    pub(super) fn check_commands_given(&mut self) -> Outcome {
        let is_kept = |node| self.is_down_by_script(node) || self.node(node).paused == Some(Pauser::Scenario);
        if let Some(moment) = self.commands.overdue.iter().find(|moment| is_kept(moment.node)) {
            return self.fail(self.incomplete(moment.line));
        }
        let kept = self.nodes_with_orders().find(|node| is_kept(*node));
        if let Some(node) = kept {
            return self.fail(self.incomplete(self.node(node).latest_command));
        }
        let waiting = Vec::from_iter(self.commands.overdue.iter().map(|moment| moment.node));
        waiting.into_iter().try_for_each(|node| self.log(Predicted::at(node, What::CommandLost)).map(drop))
    }

    fn will_run(&self, node: Node) -> bool {
        let is_its_boot =
            |pending: &Pending| matches!(pending.due, Due::Input(of, Input::Boot) if of == node);
        self.node(node).paused != Some(Pauser::Scenario)
            && (self.node(node).is_up() || self.queue.pending.iter().any(is_its_boot))
    }

    fn is_running(&self, node: Node) -> bool {
        self.node(node).is_up() && self.node(node).paused.is_none()
    }

    /// Whether the moment would leave no entry if it came now.
    pub(super) fn passes_unlogged(&self, moment: &Moment) -> bool {
        moment.decision.is_none() && !self.is_running(moment.node)
    }

    pub(super) fn reach_moment(&mut self, moment: Moment) -> Outcome {
        if let Some(id) = moment.decision {
            let text = match self.peek().map(|real| &real.what) {
                Some(What::Choice(text)) => text.clone(),
                _ => "a command's moment".into(),
            };
            self.log(Predicted::nowhere(What::Choice(text)).with_id(id).decided(true))?;
        }
        self.commands.overdue.push(moment);
        self.give_overdue_command().map(drop)
    }

    /// Gives the oldest command whose moment has come and whose node is running, and says whether there was one.
    /// If several may be the oldest, it takes the one that the real log names.
    pub(super) fn give_overdue_command(&mut self) -> Outcome<bool> {
        let ready = || self.commands.overdue.iter().enumerate().filter(|(_, one)| self.is_running(one.node));
        let named = ready().find(|&(place, moment)| {
            self.peek().is_some_and(|real| moment.is_given_by(real))
                && ready().all(|(earlier, other)| earlier >= place || other.ties_unseen_with(moment))
        });
        let Some((place, _)) = named.or_else(|| ready().next()) else { return Ok(false) };
        let Moment { node, acts, .. } = self.commands.overdue.remove(place);
        self.handle(node, Input::Command { acts, prompt: None }).map(|()| true)
    }
}
