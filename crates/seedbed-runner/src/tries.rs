//! What becomes of a run whose tries do not finish. Local runs and the fleet's coordinators share this policy.
//!
//! A *try* is all the attempts that one verdict needs: the run itself, and any replays and shrinking after it.

use std::collections::BTreeMap;
use std::fmt;

use seedbed_format::protocol::WRONG_SHARED_RESULT;
use seedbed_format::{Digest, Evidence, Failure, FailureSummary, RunOutcome, Verdict};
use serde::{Deserialize, Serialize};

/// How often a run may hang or die before its verdict is `inconclusive`.
pub const TRIES: u32 = 3;

/// Early notice that a run cannot pass. It is raised before replaying and shrinking, which may not finish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureAlarm {
    /// The check that failed. `None` means that the run passed, and its repeat had another event log.
    pub check: Option<String>,
    /// The hash of the run's event log.
    pub log_hash: Digest,
}

impl FailureAlarm {
    /// Whether a try that did not finish, for this reason, had raised an alarm, seen two logs differ or shared a wrong result. Only the text of a
    /// reason is stored.
    pub fn is_named_in(reason: &str) -> bool {
        reason.split_once("the check `").is_some_and(|(_, rest)| rest.contains("` failed"))
            || reason.contains(DIFFERED)
            || blames_sharing(reason)
    }
}

/// Whether work that did not finish, for this reason, had found that sharing gave a wrong result or changed the log.
pub fn blames_sharing(reason: &str) -> bool {
    reason.contains(WRONG_SHARED_RESULT) || reason.contains(SHARING_SHOWS)
}

/// Early notice of a failure behind a run's first, of the log behind its only one, or of a failure in another attempt of its search.
/// No [`FailureAlarm`] shows it, since that one's log ends sooner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterFailure {
    /// The check that failed, for people.
    pub check: String,
    /// Stands for its check and its cause, which shrinking keeps, and for how many earlier failures have both too.
    kind: Digest,
    /// The circumstance that names its place in the code, if one does. Shrinking keeps that too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    site: Option<String>,
    /// As [`Verdict::continued`], if its attempt has ended. This covers what shrinking does not keep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) continued: Option<Digest>,
}

impl LaterFailure {
    /// The distinct failures that have these checks and [causes](Failure::cause), in order.
    pub fn each<T: AsRef<str>>(failures: impl IntoIterator<Item = (T, T)>) -> Vec<Self> {
        let mut counts = BTreeMap::new();
        let one = |(check, cause): (T, T)| {
            let words = format!("{:?} {}", check.as_ref(), cause.as_ref());
            let alike: &mut usize = counts.entry(words.clone()).or_default();
            *alike += 1;
            // Ledgers store this hash, and compare it with one that they compute.
            let text = if *alike == 1 { words } else { format!("{alike} {words}") };
            Self {
                check: check.as_ref().into(),
                kind: Digest::of(text.as_bytes()),
                site: None,
                continued: None,
            }
        };
        failures.into_iter().map(one).collect()
    }

    pub(crate) fn each_of<'a>(failures: impl IntoIterator<Item = &'a Failure>) -> Vec<Self> {
        let site = |failure: &Failure| {
            failure.circumstances.first().filter(|it| it.starts_with(Failure::AT_SITE)).cloned()
        };
        let (words, sites): (Vec<_>, Vec<_>) =
            failures.into_iter().map(|it| (it.stored_check_and_cause(), site(it))).unzip();
        Self::each(words).into_iter().zip(sites).map(|(failure, site)| Self { site, ..failure }).collect()
    }

    pub(crate) fn listed_in(verdict: &Verdict) -> Vec<Self> {
        Self::each(verdict.failures.iter().map(|listed| (&listed.check, &listed.cause)))
    }

    /// Whether `verdict` claims to list every failure of its run, and lacks this one.
    pub fn is_hidden_by(&self, verdict: &Verdict) -> bool {
        let has_site = |site| verdict.failures.iter().any(|listed| listed.circumstances.contains(site));
        let is_listed = Self::listed_in(verdict).iter().any(|listed| listed.kind == self.kind)
            && self.site.as_ref().is_none_or(has_site)
            && self.continued.zip(verdict.continued).is_none_or(|(own, theirs)| own == theirs);
        verdict.outcome == RunOutcome::Fail && verdict.shortfall().is_none() && !is_listed
    }
}

const DIFFERED: &str = "two attempts had different event logs";
pub(crate) const SHARING_SHOWS: &str =
    "it repeats with sharing on and with sharing off, but the two logs part";

impl fmt::Display for FailureAlarm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.check {
            Some(check) => write!(f, "the check `{check}` failed"),
            None => f.write_str(DIFFERED),
        }
    }
}

/// The tries of one run that gave no verdict.
#[derive(Clone, Debug, Default)]
pub struct Tries {
    /// Why each did not finish.
    pub reasons: Vec<String>,
    /// The first alarm that any of them raised.
    pub alarm: Option<FailureAlarm>,
    /// The later failures that any of them saw.
    pub(crate) later: Vec<LaterFailure>,
    /// The hash of each that passed.
    pub(crate) passes: Vec<Digest>,
}

impl Tries {
    /// The tries that ended for these reasons.
    pub fn new(reasons: Vec<String>, alarm: Option<FailureAlarm>) -> Self {
        Self { reasons, alarm, ..Self::default() }
    }

    /// Whether the run may not be tried again.
    pub fn exhausted(&self) -> bool {
        self.reasons.len() >= TRIES as usize
    }

    /// Checks that a later try may stand, as a verdict with this outcome or as a repeat or an audit that matches one.
    ///
    /// A pass may not after an alarm, since it would hide what was found. Once sharing is at fault, nor may a failure, which a
    /// list could make green: shards compare other samples in each try, so the next need not find the fault again.
    pub fn admit(&self, outcome: RunOutcome) -> Result<(), String> {
        let rules_out = match (outcome, &self.alarm) {
            (RunOutcome::Pass, Some(alarm)) => {
                return Err(format!(
                    "it passed, but in an earlier try {alarm}, so the run is not deterministic"
                ));
            }
            (RunOutcome::Pass, None) => FailureAlarm::is_named_in,
            (RunOutcome::Fail, _) => blames_sharing,
            (RunOutcome::Diverged | RunOutcome::Inconclusive, _) => return Ok(()),
        };
        self.reasons.iter().find(|reason| rules_out(reason)).cloned().map_or(Ok(()), Err)
    }

    /// Like [`admit`](Self::admit), given the alarm that the later try `raised` itself. Another failure than the first
    /// alarm's may not be the verdict either, since it may be a known one.
    pub(crate) fn admit_with_alarm(
        &self,
        outcome: RunOutcome,
        raised: Option<&FailureAlarm>,
    ) -> Result<(), String> {
        match &self.alarm {
            Some(alarm) if outcome == RunOutcome::Fail && raised != Some(alarm) => Err(format!(
                "it had another event log than an earlier try, in which {alarm}, so the run is not deterministic"
            )),
            _ => self.admit(outcome),
        }
    }

    /// Checks that a later try's verdict hides none of the later failures that were seen before.
    pub(crate) fn admit_failures(&self, verdict: &Verdict) -> Result<(), String> {
        match self.later.iter().find(|failure| failure.is_hidden_by(verdict)) {
            Some(LaterFailure { check, .. }) => Err(format!(
                "the check `{check}` failed only in an earlier try, so the run is not deterministic"
            )),
            None => Ok(()),
        }
    }

    /// Checks that a verdict which would be green has the log of every try that passed.
    pub(crate) fn admit_after_passes(
        &self,
        verdict: &Verdict,
        is_known: impl Fn(&FailureSummary) -> bool,
    ) -> Result<(), String> {
        let is_green = matches!(verdict.outcome, RunOutcome::Pass | RunOutcome::Fail)
            && verdict.failures.iter().all(is_known);
        if is_green && self.passes.iter().any(|&hash| Some(hash) != verdict.log_hash) {
            return Err(format!("an earlier try passed, but {DIFFERED}, so the run is not deterministic"));
        }
        Ok(())
    }

    /// The evidence of a run whose tries are exhausted. It names the check that failed, if one did.
    pub fn evidence(mut self) -> Evidence {
        if let Some(alarm) = self.alarm.map(|alarm| alarm.to_string())
            && !self.reasons.iter().any(|reason| reason.contains(&alarm))
        {
            // The try that raised the alarm was lost with its worker, so it left no reason of its own.
            self.reasons.insert(0, format!("{alarm}, but this was never confirmed"));
        }
        Evidence::Inconclusive(self.reasons)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alarm() -> Option<FailureAlarm> {
        Some(FailureAlarm { check: Some("answered-once".into()), log_hash: Digest::default() })
    }

    #[test]
    fn nothing_that_may_be_green_follows_a_wrong_shared_result() {
        let reason = format!("{WRONG_SHARED_RESULT} `square` itself does not");
        let tries = Tries::new(vec!["it hung".into(), reason.clone()], None);
        assert_eq!(tries.admit(RunOutcome::Pass), Err(reason.clone()));
        assert_eq!(tries.admit(RunOutcome::Fail), Err(reason));
        assert_eq!(tries.admit(RunOutcome::Diverged), Ok(()));
    }

    #[test]
    fn the_kinds_that_ledgers_store_never_change() {
        let kinds =
            LaterFailure::each([("a", "b"), ("a", "c"), ("a", "b")]).into_iter().map(|each| each.kind);
        assert!(kinds.eq([r#""a" b"#, r#""a" c"#, r#"2 "a" b"#].map(|text| Digest::of(text.as_bytes()))));
    }

    #[test]
    fn a_failure_is_not_listed_by_a_twin_at_another_site_or_in_another_attempt() {
        let sample = include_bytes!("../../seedbed-format/tests/samples/fail.seedbed");
        let trace = seedbed_format::Trace::decode(sample).unwrap();
        let at = |site: &str| vec![format!("{}{site}", Failure::AT_SITE)];
        let mut verdict = Verdict {
            continued: Some(Digest::of(b"all")),
            extent: seedbed_format::Extent::Whole,
            ..trace.verdict().0
        };
        verdict.failures[0].circumstances = at("old");
        let is_hidden = |site: &str, continued: Option<&[u8]>| {
            let listed = LaterFailure::listed_in(&verdict).remove(0);
            LaterFailure { site: at(site).pop(), continued: continued.map(Digest::of), ..listed }
                .is_hidden_by(&verdict)
        };
        assert!(!is_hidden("old", None) && !is_hidden("old", Some(b"all")));
        assert!(is_hidden("new", None) && is_hidden("old", Some(b"other")));
    }

    #[test]
    fn no_known_failure_is_admitted_after_a_pass() {
        let sample = include_bytes!("../../seedbed-format/tests/samples/fail.seedbed");
        let verdict = seedbed_format::Trace::decode(sample).unwrap().verdict().0;
        let passed = Tries { passes: vec![Digest::default()], ..Tries::default() };
        assert_eq!(Tries::default().admit_after_passes(&verdict, |_| true), Ok(()));
        assert_eq!(passed.admit_after_passes(&verdict, |_| false), Ok(()));
        assert!(passed.admit_after_passes(&verdict, |_| true).is_err());
    }

    #[test]
    fn only_a_pass_after_an_alarm_is_refused() {
        let (quiet, alarmed) = (Tries::default(), Tries::new(Vec::new(), alarm()));
        assert_eq!(quiet.admit(RunOutcome::Pass), Ok(()));
        assert_eq!(alarmed.admit(RunOutcome::Fail), Ok(()));
        assert_eq!(alarmed.admit(RunOutcome::Diverged), Ok(()));
        assert!(alarmed.admit(RunOutcome::Pass).unwrap_err().contains("`answered-once`"));
    }

    #[test]
    fn another_failure_than_that_of_the_first_alarm_is_refused() {
        let alarmed = Tries::new(Vec::new(), alarm());
        let other = FailureAlarm { check: Some("known".into()), log_hash: Digest::of(b"other") };
        assert_eq!(alarmed.admit_with_alarm(RunOutcome::Fail, alarm().as_ref()), Ok(()));
        assert!(FailureAlarm::is_named_in(
            &alarmed.admit_with_alarm(RunOutcome::Fail, Some(&other)).unwrap_err()
        ));
    }

    #[test]
    fn the_evidence_names_a_check_that_no_reason_does() {
        let Evidence::Inconclusive(reasons) = Tries::new(vec!["it hung".into()], alarm()).evidence() else {
            panic!()
        };
        assert_eq!(reasons, ["the check `answered-once` failed, but this was never confirmed", "it hung"]);
    }
}
