//! Which incarnation of each coordinator counts, without I/O.
//!
//! A coordinator takes a higher [`Rank`] whenever it rejoins. Every request and reply carries the highest rank that its
//! sender knows of each coordinator, so the news of a rejoin reaches even a peer that was skipped: with the first answer
//! of anyone who was not. From then on that peer refuses the earlier incarnation, and stops counting what it promised.
//!
//! A rank can thus end an incarnation, but it makes none count, since disks forget ranks and clocks are wrong. Two that
//! run count each other only if one has *met* the other: the peers from which it rejoined all knew the other's rank.
//!
//! `journal/running-majority.md` and `journal/replaced-processes.md` show that each of these steps is needed.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::stored::storable::Storable;
use crate::wire::CoordinatorId;

/// Tells an incarnation from the others of its coordinator. The default is below all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub number: u64,
    /// Drawn at random by each process.
    pub process: u64,
    pub place: Place,
}

/// A digest of a coordinator's id, its machine and the path of its data. A process that starts in another place than its
/// predecessor leaves that one's disk behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place(u64);

impl Place {
    pub fn of(id: CoordinatorId, data: &Path) -> Place {
        let machine = std::fs::read_to_string("/etc/machine-id").unwrap_or_default();
        let (system, data) = (rustix::system::uname(), std::path::absolute(data).unwrap_or(data.into()));
        let data = data.components().collect::<std::path::PathBuf>();
        Place(XxHash3_64::oneshot(format!("{id} {machine} {:?} {data:?}", system.nodename()).as_bytes()))
    }
}

/// The highest rank that somebody knows of each coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known(pub BTreeMap<CoordinatorId, Rank>);

impl Known {
    pub fn of(&self, id: CoordinatorId) -> Rank {
        self.0.get(&id).copied().unwrap_or_default()
    }

    /// Whether `other` has no news for whoever knows this.
    pub fn covers(&self, other: &Known) -> bool {
        other.0.iter().all(|(&id, &rank)| self.of(id) >= rank)
    }
}

/// What a process says of incarnations, in each of its messages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Credentials {
    pub known: Known,
    /// Once it has rejoined: the coordinators of which it has met the incarnation in `known`.
    pub met: Option<Vec<CoordinatorId>>,
}

/// Whether two coordinators both run, and neither has met the other. One of them may then have been replaced for a time,
/// and lack what was saved meanwhile.
pub fn are_strangers(one: (CoordinatorId, &Credentials), other: (CoordinatorId, &Credentials)) -> bool {
    let has_met = |(_, own): (_, &Credentials), (id, theirs): (_, &Credentials)| {
        Some(own.met.as_ref()?.contains(&id) && own.known.of(id) == theirs.known.of(id))
    };
    has_met(one, other) == Some(false) && has_met(other, one) == Some(false)
}

/// What a disk keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    pub known: Known,
    /// The rank with which a coordinator last ran on it, unless it has been used in another place since.
    pub ran_as: Option<Rank>,
}

impl Storable for Remembered {}

/// What one process knows.
#[derive(Clone, Debug)]
pub struct Ranks {
    own_id: CoordinatorId,
    /// Its own entry is its own rank, even if it has heard of a higher one.
    known: Known,
    /// The highest rank of its own coordinator that it has had or heard of.
    highest: Rank,
    ran_as: Option<Rank>,
    /// While it runs, the ranks that its peers knew when it rejoined.
    met: Option<Known>,
}

impl Ranks {
    /// A rank whose number is 0 only names the process, until it [takes one](Self::renew).
    pub fn new(own_id: CoordinatorId, own: Rank) -> Ranks {
        let highest = if own.number == 0 { Rank::default() } else { own };
        Ranks { own_id, known: Known([(own_id, own)].into()), highest, ran_as: None, met: None }
    }

    pub fn known(&self) -> &Known {
        &self.known
    }

    pub fn own(&self) -> Rank {
        self.known.of(self.own_id)
    }

    pub fn credentials(&self) -> Credentials {
        let is_current = |(&id, &rank): (&_, &Rank)| (self.known.of(id) == rank).then_some(id);
        let met = self.met.as_ref().map(|met| met.0.iter().filter_map(is_current).collect());
        Credentials { known: self.known.clone(), met }
    }

    /// Whether it has no rank, or knows of a later incarnation of its coordinator. It must then do nothing until it has taken one.
    pub fn is_outranked(&self) -> bool {
        self.highest != self.own()
    }

    /// Whether its disk last ran in this place, and its coordinator has been started in another since. That one's disk may have
    /// the only copy of a verdict, which nobody would ask for once this process had taken its address.
    pub fn is_left_behind(&self) -> bool {
        let here = self.own().place;
        self.ran_as.is_some_and(|ran| ran.place == here && self.highest > ran && self.highest.place != here)
    }

    /// What to store.
    pub fn to_remember(&self) -> Remembered {
        let mut known = self.known.clone();
        known.0.insert(self.own_id, self.highest);
        Remembered { known, ran_as: self.ran_as }
    }

    /// Takes in what an earlier incarnation had stored.
    pub fn remember(&mut self, stored: &Remembered) {
        self.learn(&stored.known);
        self.ran_as = stored.ran_as;
    }

    /// Takes in what a message says, once its sender is known to count.
    pub fn learn(&mut self, theirs: &Known) {
        for (&id, &rank) in &theirs.0 {
            if id == self.own_id {
                self.highest = self.highest.max(rank);
            } else if rank > self.known.of(id) {
                self.known.0.insert(id, rank);
            }
        }
    }

    /// Begins an incarnation. The `clock` only makes it likely that the number is above any that every disk has forgotten.
    pub fn renew(&mut self, clock: u64) {
        let own = Rank { number: clock.max(self.highest.number + 1), ..self.own() };
        self.known.0.insert(self.own_id, own);
        (self.highest, self.met) = (own, None);
        self.ran_as.take_if(|ran| ran.place != own.place);
    }

    /// Notes that it has rejoined, from peers that all knew `met`.
    pub fn settle(&mut self, met: Known) {
        (self.ran_as, self.met) = (Some(self.own()), Some(met));
    }

    pub fn unsettle(&mut self) {
        self.met = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(number: u64, place: u64) -> Rank {
        Rank { number, process: 7, place: Place(place) }
    }

    #[test]
    fn a_clock_that_has_gone_back_lowers_no_rank() {
        let at = |number| at(number, 0);
        let mut ranks = Ranks::new(1, at(0));
        assert!(ranks.is_outranked());
        ranks.learn(&Known([(1, at(500)), (2, at(40))].into()));
        ranks.renew(11);
        assert_eq!((ranks.own(), ranks.is_outranked()), (at(501), false));

        ranks.learn(&Known([(1, at(900)), (2, at(30)), (3, at(5))].into()));
        assert_eq!((ranks.own(), ranks.is_outranked()), (at(501), true));

        ranks.renew(12);
        assert_eq!(*ranks.known(), Known([(1, at(901)), (2, at(40)), (3, at(5))].into()));
        assert!(!ranks.is_outranked());
    }

    #[test]
    fn only_a_disk_that_stayed_where_its_coordinator_has_left_is_left_behind() {
        // The rank with which the disk ran, and the one that the peers know. It starts in place 1.
        for (ran_as, heard, is_left_behind) in [
            (Some(at(5, 1)), at(6, 2), true),
            (Some(at(5, 1)), at(6, 1), false),
            (Some(at(5, 1)), at(4, 2), false),
            (Some(at(5, 2)), at(6, 2), false),
            (None, at(6, 2), false),
        ] {
            let mut ranks = Ranks::new(1, at(0, 1));
            ranks.remember(&Remembered { ran_as, ..Remembered::default() });
            ranks.learn(&Known([(1, heard)].into()));
            let mut restarted = Ranks::new(1, at(0, 1));
            restarted.remember(&ranks.to_remember());

            assert_eq!([ranks, restarted].map(|it| it.is_left_behind()), [is_left_behind; 2], "{ran_as:?}");
        }
    }

    #[test]
    fn a_disk_that_was_started_elsewhere_may_come_back() {
        let mut elsewhere = Ranks::new(1, at(0, 2));
        elsewhere.remember(&Remembered { ran_as: Some(at(5, 1)), ..Remembered::default() });
        elsewhere.renew(6);

        let mut back = Ranks::new(1, at(0, 1));
        back.remember(&elsewhere.to_remember());

        assert!(!back.is_left_behind());
    }
}
