//! Whether an attempt forks, and when.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use seedbed_format::protocol::{Sharding, Terms};
use seedbed_format::{Attempt, VirtualTime};
use seedbed_machine::nodes::Nodes;
use seedbed_machine::shards::Outlook;

use crate::seal::board::board;
use crate::seal::{children, coverage, hindsight};

/// The rate of a run is measured over this much processor time.
const SAMPLE: Duration = Duration::from_millis(250);
/// A shorter run does not gain enough to be worth another's core.
const REMAINING_MIN: Duration = Duration::from_secs(8);
/// It must also expect this many times what it has used, which a run that calms down after its faults does not.
const REMAINING_PER_USED: u32 = 3;
/// A run that becomes dense late may only have a burst. It must stay so for twice what it had used before, or for this long.
/// See `journal/the-serial-floor.md`.
const BURST_MAX: Duration = Duration::from_secs(3);

pub(crate) struct ForkPlan {
    sharding: Sharding,
    rate: Rate,
}

/// What has been seen of a run's use of the processor.
#[derive(Default)]
struct Rate {
    /// How much it had used when it became dense, while it is.
    dense_from: Option<Duration>,
    /// The virtual time and the processor time when the latest sample began.
    sample: Option<(VirtualTime, Duration)>,
    has_wished: bool,
}

impl ForkPlan {
    pub(crate) fn new(attempt: &Attempt, terms: &Terms) -> Self {
        let is_trial = attempt.give_up_at != VirtualTime::NEVER || attempt.wants_path;
        let shows_output = terms.log_filter.is_some()
            || attempt.log.as_ref().is_some_and(|filter| filter.output || filter.deeds);
        let stays_whole = is_trial || shows_output || hindsight::is_watching() || coverage::has_counters();
        Self { sharding: if stays_whole { Sharding::None } else { terms.sharding }, rate: Rate::default() }
    }

    /// How many events pass between two looks.
    pub(crate) fn interval(&self) -> Option<u32> {
        match self.sharding {
            Sharding::None => None,
            Sharding::Borrowed => Some(4096),
            Sharding::Fixed(_) => Some(64),
        }
    }

    /// How many shards to fork now, if any. It is asked no more once it has named a number.
    pub(crate) fn consider(&mut self, nodes: &dyn Nodes, outlook: Outlook) -> Option<u16> {
        let count = match self.sharding {
            Sharding::None => 0,
            Sharding::Borrowed => self.borrow(outlook),
            Sharding::Fixed(count) => count,
        };
        if count == 0 {
            return None;
        }
        self.sharding = Sharding::None;
        let has_tcp = (0..outlook.nodes).any(|node| nodes.has_stack(seedbed_format::NodeId(node)));
        (!has_tcp && !children::are_any())
            .then(|| u32::from(count).min(outlook.nodes) as u16)
            .filter(|&count| count > 0)
    }

    /// Asks for shards while they are worth having, and returns how many have been lent.
    fn borrow(&mut self, outlook: Outlook) -> u16 {
        if !outlook.is_dense {
            self.rate.note_lull();
            return 0;
        }
        if let Some(remaining) = self.rate.wish(outlook, children::cpu_time(0)) {
            board().wish.store(remaining, Relaxed);
        }
        board().lent.load(Relaxed)
    }
}

impl Rate {
    fn note_lull(&mut self) {
        (self.dense_from, self.sample) = (None, None);
    }

    /// How many milliseconds of work a dense run expects, if that is news and worth shards. It has `used` so much.
    fn wish(&mut self, Outlook { now, left, nodes, booted, .. }: Outlook, used: Duration) -> Option<u64> {
        let dense_from = *self.dense_from.get_or_insert(used);
        let (began, used_before) = *self.sample.get_or_insert((now, used));
        if used < used_before + SAMPLE || now <= began {
            return None;
        }
        self.sample = Some((now, used));
        let remaining =
            (used - used_before).as_millis().saturating_mul(left.as_nanos()) / (now - began).as_nanos();
        // The nodes that have yet to boot will be as busy as the others.
        let remaining =
            u64::try_from(remaining * u128::from(nodes) / u128::from(booted.max(1))).unwrap_or(u64::MAX);
        let least =
            if self.has_wished { REMAINING_MIN } else { REMAINING_MIN.max(used * REMAINING_PER_USED) };
        let has_lasted = self.has_wished || used - dense_from >= BURST_MAX.min(2 * dense_from);
        let wishes = has_lasted && Duration::from_millis(remaining) >= least;
        self.has_wished |= wishes;
        wishes.then_some(remaining)
    }
}

#[test]
fn a_run_asks_for_shards_once_it_has_stayed_dense_for_longer_than_a_burst() {
    // Each is dense in these spans of its processor time, in milliseconds, and then expects 100 s.
    for (spells, asks_at) in [
        (&[(50, 9000)][..], Some(300)),
        (&[(3000, 9000)], Some(6000)),
        (&[(1100, 2700)], None),
        (&[(1100, 2700), (3000, 5600)], None),
    ] {
        let mut rate = Rate::default();
        let mut asks = |&used: &u64| {
            if !spells.iter().any(|&(from, until)| (from..until).contains(&used)) {
                rate.note_lull();
                return false;
            }
            let (used, left) = (Duration::from_millis(used), Duration::from_secs(100));
            let outlook =
                Outlook { now: VirtualTime::ZERO + used, left, is_dense: true, nodes: 9, booted: 9 };
            rate.wish(outlook, used).is_some()
        };
        assert_eq!((0..9000).step_by(50).find(&mut asks), asks_at, "{spells:?}");
    }
}
