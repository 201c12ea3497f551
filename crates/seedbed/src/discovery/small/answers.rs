//! `live-node-found`, `node-rejoins`, `dead-node-dropped` and `answer-true`: an answer in a settled network agrees with the truth.

use super::checks::{Check, Judgement};
use super::promises::{Answers, Promises};
use super::truth::{Machine, Truth};
use rustc_hash::FxHashSet;
use seedbed_format::NodeId;
use seedbed_sim::View;
use std::net::SocketAddr;

/// An answer, beside what is true as it is given.
pub(super) struct GivenAnswer<'a> {
    pub node: NodeId,
    pub target: NodeId,
    pub addresses: &'a [SocketAddr],
    pub truth: &'a Truth,
    pub view: View<'a>,
}

impl GivenAnswer<'_> {
    /// How many live nodes it should hold, and how many of them it does.
    pub fn recall(&self, answers: Answers) -> (u64, u64) {
        self.wanted(answers)
            .fold((0, 0), |(wanted, found), (_, _, is_found)| (wanted + 1, found + u64::from(is_found)))
    }

    /// Judges it, as one whose lookup began after the network had had its time to settle.
    pub fn judge(&self, promises: &Promises, judgement: &mut Judgement) {
        if self.truth.is_joinable() {
            for (peer, machine, is_found) in self.wanted(promises.answers) {
                self.must_hold(peer, machine, is_found, judgement);
            }
        }
        match promises.answers {
            _ if !promises.drops_dead => {}
            Answers::Target => self.must_not_find_dead(judgement),
            Answers::Members => self.must_list_only_live(judgement),
        }
        judgement.exercise(Check::AnswerTrue);
        match promises.answers {
            Answers::Target => self.must_be_of_target(judgement),
            Answers::Members => self.must_be_of_nodes(judgement),
        }
    }

    /// The live nodes that it should hold, and whether it has a present address of each.
    fn wanted(&self, answers: Answers) -> impl Iterator<Item = (NodeId, &Machine, bool)> {
        let given = FxHashSet::from_iter(self.addresses.iter().copied());
        let asked_for = match answers {
            Answers::Target => self.truth.machines.range(self.target..=self.target),
            Answers::Members => self.truth.machines.range(..),
        };
        let live =
            asked_for.filter(|&(&peer, its)| its.is_up && peer != self.node && self.truth.is_member(peer));
        live.map(move |(&peer, its)| (peer, its, its.addresses().any(|it| given.contains(&it))))
    }

    fn asked(&self) -> &Machine {
        &self.truth.machines[&self.node]
    }

    fn must_hold(&self, peer: NodeId, its: &Machine, is_found: bool, judgement: &mut Judgement) {
        let (check, cause) = if its.has_moved() {
            (Check::NodeRejoins, "a node that had moved was not found at its present address")
        } else if its.has_restarted {
            (Check::NodeRejoins, "a node that had restarted was not found")
        } else if self.asked().has_restarted {
            (Check::NodeRejoins, "a node that had restarted did not find another")
        } else {
            (Check::LiveNodeFound, "a live node was not found")
        };
        judgement.exercise(check);
        if !is_found {
            judgement.fail(check, cause, &[self.node, peer], || {
                let (asked, Machine { name, address, .. }) = (&self.asked().name, its);
                let is_former =
                    |at: &&SocketAddr| self.truth.owner(**at).is_some_and(|(node, _)| node == peer);
                match self.addresses.iter().find(is_former) {
                    Some(former) => format!("{asked} has {name} at {former}, but it is now at {address}"),
                    None => format!("{asked}'s answer lacks {name}, which is up at {address}"),
                }
            });
        }
    }

    fn must_not_find_dead(&self, judgement: &mut Judgement) {
        let target = self.truth.machines.get(&self.target).filter(|_| self.truth.is_member(self.target));
        if let Some(dead) = target.filter(|target| !target.is_up) {
            judgement.exercise(Check::DeadNodeDropped);
            if let Some(&address) = self.addresses.first() {
                self.holds_dead(self.target, dead, address, judgement);
            }
        }
    }

    fn must_list_only_live(&self, judgement: &mut Judgement) {
        if self.truth.booted().any(|(_, machine)| !machine.is_up || machine.has_moved()) {
            judgement.exercise(Check::DeadNodeDropped);
        }
        let asked = &self.asked().name;
        for &address in self.addresses {
            match self.truth.owner(address) {
                Some((peer, dead)) if !dead.is_up => self.holds_dead(peer, dead, address, judgement),
                Some((peer, moved)) if moved.addresses().all(|it| it != address) => {
                    let cause = "an answer holds an address that its node has left";
                    judgement.fail(Check::DeadNodeDropped, cause, &[self.node, peer], || {
                        format!("{asked} still lists {address}, which {} has left", moved.name)
                    });
                }
                _ => {}
            }
        }
    }

    fn must_be_of_nodes(&self, judgement: &mut Judgement) {
        if let Some(address) = self.addresses.iter().find(|&&it| self.truth.owner(it).is_none()) {
            let cause = "an answer holds an address that no node has had";
            judgement.fail(Check::AnswerTrue, cause, &[self.node], || {
                format!("{} lists {address}, where no node has ever been", self.asked().name)
            });
        }
    }

    /// A directory may keep a node's former addresses, its other ports, and those from which its NAT has sent.
    fn must_be_of_target(&self, judgement: &mut Judgement) {
        let (target, view) = (self.target, self.view);
        let is_its = |address: SocketAddr| {
            self.truth.machines.get(&target).is_some_and(|its| its.ips.contains(&address.ip()))
                || [view.node_at_udp(address), view.node_at_tcp(address)].contains(&Some(target))
        };
        if let Some(address) = self.addresses.iter().find(|&&it| !is_its(it)) {
            let cause = "an answer holds an address that its target has never had";
            judgement.fail(Check::AnswerTrue, cause, &[self.node, target], || {
                format!(
                    "{} has {} at {address}, where that has never been",
                    self.asked().name,
                    view.name(target)
                )
            });
        }
    }

    fn holds_dead(&self, peer: NodeId, dead: &Machine, address: SocketAddr, judgement: &mut Judgement) {
        judgement.fail(Check::DeadNodeDropped, "an answer holds a dead node", &[self.node, peer], || {
            format!("{} still has {} at {address}, although that is down", self.asked().name, dead.name)
        });
    }
}
