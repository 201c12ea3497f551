//! Whether a check now accepts just what it rejected.
//!
//! A check can be weakened through a parameter, or through code that a node shares, and no hash tells that from a fix. But a
//! fix changes what the nodes do under the stored schedule. If they do the same and the check holds, the check has changed.

use std::collections::{BTreeMap, VecDeque};

use seedbed_format::encoding::tagged;
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{Attempt, Until, VirtualTime};

use super::excuse::UNCONDITIONAL;
use super::wanted::Wanted;
use crate::error::Error;
use crate::runner::{On, Runner};

/// A weaker wait ends sooner. That is noticed among this many of the last moments at which something happened.
const MOMENTS_MAX: usize = 200;

/// A digest of what has happened, apart from failures and the lines of stalls.
#[derive(Default)]
struct Conduct(blake3::Hasher);

impl Conduct {
    fn concerns(entry: &Entry) -> bool {
        !matches!(entry.what, What::CheckFailed(_) | What::Stall { .. })
    }

    fn push(&mut self, entry: &Entry) {
        self.0.update(&tagged::encode(&(entry.time, entry.node, &entry.what)));
    }

    fn digest(&self) -> String {
        self.0.finalize().to_hex()[..12].into()
    }
}

impl Runner {
    /// The [conduct](seedbed_format::Exposure::conduct) that led to a failure, on a build that has it. There is none if the log
    /// may not show what the check judged.
    pub(super) fn conduct(&mut self, wanted: &Wanted<'_>) -> Result<BTreeMap<String, VirtualTime>, Error> {
        let (mut conduct, mut moments, mut time) = (Conduct::default(), VecDeque::new(), VirtualTime::ZERO);
        let mut end = None;
        let ending = self.execute(On::First, &logged(wanted), &mut |entry| {
            if matches!(&entry.what, What::CheckFailed(check) if *check == wanted.stored.failure.check) {
                end = Some(conduct.digest()).filter(|_| entry.time == wanted.stored.log.time);
            } else if Conduct::concerns(&entry) {
                if std::mem::replace(&mut time, entry.time) < entry.time {
                    moments.truncate(MOMENTS_MAX);
                    moments.push_front((conduct.digest(), entry.time));
                }
                conduct.push(&entry);
            }
        })?;
        let is_in_log = ending.script.is_some_and(|it| !it.reads_nodes)
            && !UNCONDITIONAL.contains(&wanted.stored.failure.check.as_str());
        let Some(end) = end.filter(|_| is_in_log) else { return Ok(BTreeMap::new()) };
        Ok(moments.into_iter().chain([end, conduct.digest()].map(|it| (it, VirtualTime::NEVER))).collect())
    }

    /// Whether the nodes do just what they did, until a check holds where none did or the failure's time has passed.
    pub(super) fn has_same_conduct(
        &mut self,
        wanted: &Wanted<'_>,
        old: &seedbed_format::Exposure,
    ) -> Result<bool, Error> {
        if old.conduct.is_empty() {
            return Ok(false);
        }
        let is_same =
            |conduct: &Conduct, time| old.conduct.get(&conduct.digest()).is_some_and(|&next| time < next);
        let (mut conduct, mut holds_anew, mut has_failed) = (Conduct::default(), false, false);
        self.execute(On::First, &logged(wanted), &mut |entry| {
            has_failed |=
                matches!(&entry.what, What::CheckFailed(check) if *check == wanted.stored.failure.check);
            holds_anew |= matches!(entry.what, What::CheckHeld(_)) && is_same(&conduct, entry.time);
            if Conduct::concerns(&entry) {
                conduct.push(&entry);
            }
        })?;
        Ok(!has_failed && (holds_anew || is_same(&conduct, wanted.stored.log.time)))
    }
}

/// The stored schedule with its payloads, to the end of the failure's instant.
fn logged(wanted: &Wanted<'_>) -> Attempt {
    let time = VirtualTime::ZERO..VirtualTime(wanted.stored.log.time.0.saturating_add(1));
    let log = Some(Filter { payloads: true, time, ..Filter::default() });
    Attempt { log, until: Until::End, give_up_at: wanted.usual_end(), ..wanted.itself() }
}
