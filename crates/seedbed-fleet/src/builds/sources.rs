//! The leader's choice of where each worker fetches a build. No I/O: time is an argument.
//!
//! Workers take places in a tree in the order in which they ask, two beneath each coordinator and two
//! beneath each worker. A worker whose source fails moves up to that source's own parent, and in the end
//! tries the coordinators in turn. Every source therefore asked earlier than those it serves, so no two
//! workers can wait for each other, and the leader need not learn who has finished.

use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use seedbed_format::Digest;
use serde::{Deserialize, Serialize};

use crate::wire::CoordinatorId;

/// How long a tree takes new workers. A worker keeps a pack in memory for at most this long after it arrives.
pub const TREE_LIFETIME: Duration = Duration::from_secs(60);

/// A source's link is shared by those it serves, while each further level costs only one chunk's delay.
const FANOUT: usize = 2;

/// A machine that has a build, or is receiving it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BuildSource {
    /// A coordinator, which reads it from the ledger.
    Coordinator(CoordinatorId),
    /// The worker that serves builds at this address.
    Worker(SocketAddr),
}

impl fmt::Display for BuildSource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Coordinator(id) => write!(f, "coordinator {id}"),
            Self::Worker(address) => write!(f, "the worker at {address}"),
        }
    }
}

/// One tree for each build that is on its way.
#[derive(Debug)]
pub struct Sources {
    coordinators: usize,
    trees: HashMap<Digest, SourceTree>,
}

/// Places below `coordinators` are the roots. The workers' places follow.
#[derive(Debug)]
struct SourceTree {
    started: Instant,
    /// Who holds each place, unless they have left.
    places: Vec<Option<BuildSource>>,
    members: HashMap<SocketAddr, TreeMember>,
}

#[derive(Debug)]
struct TreeMember {
    place: usize,
    source: usize,
}

impl Sources {
    /// For a cluster with this many coordinators.
    pub fn new(coordinators: usize) -> Self {
        Self { coordinators, trees: HashMap::new() }
    }

    /// Where the worker that serves at `worker` should fetch the pack stored as `file`. `failed` says that the last answer
    /// did not work.
    pub fn choose(&mut self, now: Instant, file: Digest, worker: SocketAddr, failed: bool) -> BuildSource {
        let roots = self.coordinators;
        let above = |place: usize| if place < roots { (place + 1) % roots } else { (place - roots) / FANOUT };

        self.trees.retain(|_, tree| now.duration_since(tree.started) < TREE_LIFETIME);
        let SourceTree { places, members, .. } = self.trees.entry(file).or_insert_with(|| SourceTree {
            started: now,
            places: (1..).take(roots).map(|id| Some(BuildSource::Coordinator(id))).collect(),
            members: HashMap::new(),
        });
        let member = members.entry(worker).or_insert_with(|| {
            let place = places.len();
            places.push(Some(BuildSource::Worker(worker)));
            TreeMember { place, source: above(place) }
        });
        if failed {
            member.source = above(member.source);
        }
        loop {
            match places[member.source] {
                Some(source) => return source,
                None => member.source = above(member.source),
            }
        }
    }

    /// Stops offering a worker that has left.
    pub fn remove(&mut self, worker: SocketAddr) {
        for tree in self.trees.values_mut() {
            if let Some(member) = tree.members.remove(&worker) {
                tree.places[member.place] = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    struct Fleet {
        sources: Sources,
        now: Instant,
    }

    impl Fleet {
        fn new() -> Self {
            Self { sources: Sources::new(3), now: Instant::now() }
        }

        fn ask(&mut self, worker: u16, failed: bool) -> BuildSource {
            self.sources.choose(self.now, Digest::of(b"build"), address(worker), failed)
        }

        /// Lets workers `0..count` ask in order, and returns their sources.
        fn ask_all(&mut self, count: u16) -> Vec<BuildSource> {
            (0..count).map(|worker| self.ask(worker, false)).collect()
        }
    }

    fn address(worker: u16) -> SocketAddr {
        ([127, 0, 0, 1], worker).into()
    }

    #[test]
    fn a_thousand_workers_are_at_most_eight_hops_away_and_nobody_serves_more_than_two() {
        let chosen = Fleet::new().ask_all(1000);
        let mut hops = Vec::new();
        for source in &chosen {
            assert!(chosen.iter().filter(|other| *other == source).count() <= 2);
            hops.push(match source {
                BuildSource::Coordinator(_) => 1,
                BuildSource::Worker(parent) => hops[usize::from(parent.port())] + 1,
            });
        }
        assert_eq!(hops.iter().max(), Some(&8));
    }

    #[test]
    fn a_worker_that_reaches_no_source_ends_up_trying_every_coordinator() {
        let mut fleet = Fleet::new();
        fleet.ask_all(100);
        let tried: Vec<_> = (0..8).map(|_| fleet.ask(99, true)).collect();
        assert!((1..=3).all(|id| tried.contains(&BuildSource::Coordinator(id))), "{tried:?}");
    }

    #[test]
    fn a_worker_that_left_is_skipped() {
        let mut fleet = Fleet::new();
        assert_eq!(fleet.ask_all(7)[6], BuildSource::Worker(address(0)));
        fleet.sources.remove(address(0));
        assert_eq!(fleet.ask(7, false), BuildSource::Coordinator(1));
    }

    #[test]
    fn a_latecomer_is_not_sent_to_workers_that_have_dropped_the_pack() {
        let mut fleet = Fleet::new();
        fleet.ask_all(50);
        fleet.now += TREE_LIFETIME;
        assert_eq!(fleet.ask(50, false), BuildSource::Coordinator(1));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_chain_of_sources_ends(steps in prop::collection::vec((0..40u16, 0..4u8), 0..300)) {
            let mut fleet = Fleet::new();
            let mut source_of = HashMap::new();
            for (worker, step) in steps {
                if step == 0 {
                    fleet.sources.remove(address(worker));
                    // Leaving closes its connections, so those that it served must ask again.
                    source_of.retain(|_, source| *source != BuildSource::Worker(address(worker)));
                    continue;
                }
                source_of.insert(worker, fleet.ask(worker, step == 1));
                let chain = std::iter::successors(Some(worker), |worker| match source_of.get(worker) {
                    Some(BuildSource::Worker(source)) => Some(source.port()),
                    _ => None,
                });
                prop_assert!(chain.take(100).count() < 100);
            }
        }
    }
}
