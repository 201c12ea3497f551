//! Failures that may be the wanted one, although they are of another group.
//!
//! An edit can rename a failure's site, or free it of its need for a fault. A second bug can look just the same, and
//! nothing that a build shows tells the two cases apart. So a search goes on past such a failure, and unless it finds the
//! wanted group itself, the trial has no answer.

use seedbed_format::{Attempt, FailureSummary, Signature, Strategy, Until};

use super::stale::Staleness;
use super::trial::Finding;
use super::wanted::Wanted;
use crate::confirm::Confirmed;
use crate::error::unless_hopeless;
use crate::shrink::Separation;
use crate::{Error, Runner};

impl Runner {
    /// Repeats a search for as long as it finds the failure at a new site, and notes those as lookalikes.
    pub(super) fn past_other_sites(
        &mut self,
        wanted: &mut Wanted<'_>,
        search: impl Fn(&mut Self, &mut Wanted<'_>) -> Result<Finding, Error>,
    ) -> Result<Finding, Error> {
        loop {
            let finding = search(self, wanted)?;
            if let Finding::Found(replay) = &finding
                && let Until::Failure(found) = &replay.until
                && wanted.has_other_site(found)
            {
                wanted.lookalikes.insert(found.clone());
            } else {
                return Ok(finding);
            }
        }
    }

    /// The signature of a changed build's failure, if it needs no kind of fault once it is shrunk, although the wanted
    /// one does. A copy whose original is lost is only a delay, for example, and a declared restart may be spare.
    pub(super) fn without_need(
        &mut self,
        wanted: &Wanted<'_>,
        replay: &Attempt,
    ) -> Result<Option<Signature>, Error> {
        let has_need = wanted.needs().is_some() && wanted.stored.needed_fault().is_some();
        if !has_need || wanted.is_unedited || wanted.run.strategy == Strategy::Exhaustive {
            return Ok(None);
        }
        let shrunk = (self.try_near(replay))
            .and_then(|ending| self.confirm(replay, &ending, Some(&mut Separation::default())));
        let Some(Confirmed::Failure(it)) = unless_hopeless(shrunk)? else { return Ok(None) };
        let is_known = it.shrunk.schedule.whole().is_some() && it.shrunk.is_grouped_by_need();
        Ok((is_known && it.shrunk.needed_fault().is_none()).then(|| FailureSummary::from(&*it).signature()))
    }

    /// The finding, unless it lacks the failure and a lookalike was seen. A user can accept one only by listing it as
    /// known, so that the tests are rightly green whichever bug it is.
    pub(super) fn unless_alike(&self, wanted: &Wanted<'_>, finding: Finding) -> Finding {
        let known = self.known.ids();
        let accepted = wanted.artifact.acceptance.as_ref().map(|it| it.hiders.as_ref().unwrap_or(&known));
        let is_open = |it: &&Signature| !accepted.is_some_and(|accepted| it.is_among(accepted));
        match (finding, wanted.lookalikes.iter().find(is_open)) {
            (found @ Finding::Found(_), _) => found,
            (_, Some(alike)) => Finding::Unknown(Staleness::Alike(format!("{} {alike}", alike.group()))),
            (Finding::Absent(mut ruled_out), None) => {
                ruled_out.hiders.extend(wanted.lookalikes.iter().map(Signature::group));
                Finding::Absent(ruled_out)
            }
            (unknown, None) => unknown,
        }
    }
}
