//! Which differences lean one way over many runs.
//!
//! Runs that share a seed draw alike, whatever their scenarios, so each seed has one vote on each kind of output: its
//! first difference in that kind has more of it, or less. If the builds only do the same things in another order, that is the toss of a coin. The *odds* are the likelihood of the votes under
//! a coin of unknown bias (Jeffreys' prior), against that under a fair one. By Ville's inequality a fair coin ever reaches
//! odds of N once in N nights, however often they are looked at. The bar rises with the number of kinds, so a thousand kinds
//! together give a false alarm at most seven times as often as one.
//!
//! Order is seldom quite fair, and enough runs would show any bias. So nearly all votes must also agree. Once the builds are
//! seen to be *shuffled*, doing the same things in another order, the odds are taken against a coin that is itself biased.
//! A node with several inputs at once then has no vote, since any order is right, and a new one can always favour one side.
//!
//! The change is then the commonest difference behind those votes. Its runs vote again without it, so it hides no other.
//!
//! The count only says which differences are changes. It excuses none, since votes that cancel do not show that nothing changed.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::{Difference, GroupId, Run};

/// The odds that a change needs, and a doubt, for each kind that has [`KIND_VOTES_MIN`] votes.
const CHANGE_ODDS: f64 = 2000.0;
const DOUBT_ODDS: f64 = 20.0;
const KIND_VOTES_MIN: u64 = 6;
/// How many votes must agree, for each that does not.
const MAJORITY: u64 = 9;
/// Fewer runs than this can show no change.
pub(super) const RUNS_MIN: u64 = 14;
/// The builds are shuffled once so many runs are, and chance may then give this share of the votes to one side.
const SHUFFLED_RUNS: u64 = 3;
const SHUFFLED_BIAS: f64 = 0.8;
const FAIR: f64 = 0.5;
/// So many that agree are beyond any bar.
const CERTAIN_VOTES: u64 = 1000;
/// How many distinct differences are kept.
const DIFFERENCES_MAX: usize = 50_000;
/// The votes are counted again once there are this many more, as a fraction.
const RECOUNT_DIVISOR: u64 = 50;

/// How many runs have less of a kind, and how many more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Votes([u64; 2]);

impl Votes {
    /// Whether most have more, and the odds of that against a coin with this `bias`. They are 0 unless nearly all agree.
    fn lean(self, bias: f64) -> (bool, f64) {
        let is_more = self.0[1] > self.0[0];
        let (most, rest) = (self.0[usize::from(is_more)], self.0[usize::from(!is_more)]);
        if most < MAJORITY * rest {
            return (is_more, 0.0);
        }
        if most >= CERTAIN_VOTES {
            return (is_more, f64::INFINITY);
        }
        let votes = (0..most).map(|alike| (alike, bias)).chain((0..rest).map(|alike| (alike, 1.0 - bias)));
        let factors =
            votes.zip(1u32..).map(|((alike, chance), cast)| (alike as f64 + 0.5) / f64::from(cast) / chance);
        (is_more, factors.product())
    }
}

/// A kind of output whose votes agree, although they are too few to show a change.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Lean {
    pub kind: String,
    pub is_more: bool,
    /// The runs that agree, and the others.
    pub runs: [u64; 2],
    /// Whether chance would seldom give that.
    pub is_doubt: bool,
}

/// A distinct difference.
#[derive(Debug)]
pub(crate) struct Seen {
    pub difference: Difference,
    pub id: GroupId,
    /// How many runs had it.
    pub runs: u64,
    /// Its kinds and their families, by their places in [`Count::kinds`], and whether it has more of each.
    ballot: Vec<(usize, bool)>,
    pub is_change: bool,
}

/// The differences of all runs so far.
#[derive(Debug, Default)]
pub(crate) struct Count {
    pub seen: Vec<Seen>,
    places: BTreeMap<Difference, usize>,
    kinds: BTreeMap<String, usize>,
    /// For each seed, the differences of its runs, in the order of their numbers.
    voters: BTreeMap<u64, Vec<(u64, usize)>>,
    /// How many runs had any, now and at the last count.
    pub runs: u64,
    runs_counted: u64,
    /// How many runs were shuffled.
    pub shuffled: u64,
    /// How many had one that found no room.
    pub left_out: u64,
    /// The strongest lean that no change explains, as of the last count.
    pub lean: Option<Lean>,
}

impl Count {
    /// Adds a run's differences, the earliest first, and returns their places.
    pub fn add<'a>(
        &mut self,
        number: u64,
        run: &Run,
        differences: impl Iterator<Item = &'a Difference>,
    ) -> Vec<Option<usize>> {
        let places = Vec::from_iter(differences.map(|difference| self.place_of(difference)));
        self.left_out += u64::from(places.contains(&None));
        let list = Vec::from_iter(places.iter().copied().flatten());
        BTreeSet::from_iter(&list).into_iter().for_each(|&place| self.seen[place].runs += 1);
        if !list.is_empty() {
            let own = self.voters.entry(run.seed).or_default();
            own.extend(list.into_iter().map(|place| (number, place)));
            own.sort_by_key(|&(number, _)| number);
            self.runs += 1;
        }
        places
    }

    fn place_of(&mut self, difference: &Difference) -> Option<usize> {
        if let Some(&place) = self.places.get(difference) {
            return Some(place);
        }
        let place = Some(self.seen.len()).filter(|&count| count < DIFFERENCES_MAX)?;
        let mut families = BTreeMap::<_, BTreeSet<_>>::new();
        for (kind, &more) in &difference.more {
            Difference::family(kind)
                .into_iter()
                .for_each(|it| _ = families.entry(it).or_default().insert(more));
        }
        let unanimous = families.into_iter().filter(|(_, sides)| sides.len() == 1);
        let unanimous = unanimous.map(|(family, sides)| (family, sides.contains(&true)));
        let all =
            BTreeMap::from_iter(unanimous.chain(difference.more.iter().map(|(kind, &more)| (&**kind, more))));
        let numbered = all.into_iter().map(|(kind, more)| {
            let next = self.kinds.len();
            (*self.kinds.entry(kind.into()).or_insert(next), more)
        });
        let (ballot, id) = (numbered.collect(), difference.id());
        self.seen.push(Seen { difference: difference.clone(), id, runs: 0, ballot, is_change: false });
        self.places.insert(difference.clone(), place);
        Some(place)
    }

    pub fn is_shuffled(&self) -> bool {
        self.shuffled >= SHUFFLED_RUNS
    }

    fn has_vote(&self, seen: &Seen) -> bool {
        !(self.is_shuffled() && Difference::RACES.contains(&&*seen.difference.occasion))
    }

    /// Whether enough has been added for another count to be worth its time.
    pub fn is_due(&self) -> bool {
        self.runs > self.runs_counted + self.runs_counted / RECOUNT_DIVISOR
    }

    /// Forgets which differences were found to be changes. That depends on the order in which the runs came.
    pub fn forget_changes(&mut self) {
        self.seen.iter_mut().for_each(|seen| seen.is_change = false);
    }

    /// Counts the votes, and returns the places of the differences that have now become changes.
    pub fn find_changes(&mut self, accepted: &BTreeSet<GroupId>) -> Vec<usize> {
        self.runs_counted = self.runs;
        let bias = if self.is_shuffled() { SHUFFLED_BIAS } else { FAIR };
        let all = self.votes(&Vec::from_iter(self.seen.iter().map(|seen| !self.has_vote(seen))));
        let kinds =
            all.iter().filter(|Votes([less, more])| less + more >= KIND_VOTES_MIN).count().max(1) as f64;
        let all = Vec::from_iter(all.into_iter().map(|votes| votes.lean(bias)));
        let is_certain =
            |(kind, more): (usize, bool)| all[kind].0 == more && all[kind].1 >= CHANGE_ODDS * kinds;
        let mut found = Vec::new();
        for (place, seen) in self.seen.iter_mut().enumerate() {
            if !seen.is_change && accepted.contains(&seen.id) && seen.ballot.iter().copied().any(is_certain) {
                seen.is_change = true;
                found.push(place);
            }
        }
        loop {
            let explained = self.explained(accepted);
            let votes = self.votes(&explained);
            let mut leans = Vec::from_iter(self.kinds.values().map(|&kind| (kind, votes[kind].lean(bias))));
            leans.sort_by(|(_, one), (_, other)| other.1.total_cmp(&one.1));
            // Where the builds are known to differ, less is asked of a further way in which they do.
            let bar = |vote| kinds * if is_certain(vote) { DOUBT_ODDS } else { CHANGE_ODDS };
            let Some(&(kind, (more, _))) =
                leans.iter().find(|&&(kind, (more, odds))| odds >= bar((kind, more)))
            else {
                self.lean = self.strongest(&votes, kinds);
                return found;
            };
            let behind = self.seen.iter_mut().enumerate();
            let behind =
                behind.filter(|(place, seen)| !explained[*place] && seen.ballot.contains(&(kind, more)));
            let (place, commonest) =
                behind.max_by_key(|(_, seen)| (seen.runs, seen.id)).expect("some have voted");
            commonest.is_change = true;
            found.push(place);
        }
    }

    /// The strongest lean among `votes`, of which none shows a change.
    fn strongest(&self, votes: &[Votes], kinds: f64) -> Option<Lean> {
        let leans = self.kinds.iter().map(|(kind, &place)| (kind, votes[place], votes[place].lean(FAIR)));
        let strongest = leans.max_by(|one, other| one.2.1.total_cmp(&other.2.1).then(other.0.cmp(one.0)));
        let (kind, Votes(runs), (is_more, odds)) = strongest.filter(|(.., (_, odds))| *odds > 1.0)?;
        let is_doubt = odds >= kinds * if self.is_shuffled() { CHANGE_ODDS } else { DOUBT_ODDS };
        Some(Lean {
            kind: kind.clone(),
            is_more,
            runs: [is_more, !is_more].map(|side| runs[usize::from(side)]),
            is_doubt,
        })
    }

    /// Whether each difference is a change, is accepted or has no vote.
    fn explained(&self, accepted: &BTreeSet<GroupId>) -> Vec<bool> {
        let is_explained =
            |seen: &Seen| seen.is_change || accepted.contains(&seen.id) || !self.has_vote(seen);
        self.seen.iter().map(is_explained).collect()
    }

    /// The votes on each kind, without the differences that are `explained`.
    fn votes(&self, explained: &[bool]) -> Vec<Votes> {
        let (mut votes, mut last_voter) =
            (vec![Votes::default(); self.kinds.len()], vec![0; self.kinds.len()]);
        for (list, voter) in self.voters.values().zip(1..) {
            let ballots = list
                .iter()
                .filter(|&&(_, place)| !explained[place])
                .map(|&(_, place)| &self.seen[place].ballot);
            for &(kind, more) in ballots.flatten() {
                if std::mem::replace(&mut last_voter[kind], voter) != voter {
                    votes[kind].0[usize::from(more)] += 1;
                }
            }
        }
        votes
    }
}
