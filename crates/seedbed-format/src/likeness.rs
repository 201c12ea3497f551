//! Which groups cover a recorded failure, and whether two recorded failures are one bug.

use std::collections::BTreeSet;

use crate::group::{GroupId, Signature};
use crate::needs::{AFTER_DUPLICATE, NEEDS, PossibleNeeds};
use crate::{Failure, FailureSummary, Participant, Reproduction};

/// From this revision of the simulator's rules on, the order of a schedule's decisions does not choose among its needs.
const NEEDS_ARE_RANKED: u32 = 5;

/// The only circumstance of a wide group.
const AFTER_FAILURE: &str = "after another failure";

impl FailureSummary {
    /// For a follower, an id that covers every follower with its check and cause, and no failure that stands alone.
    pub fn wide_group(&self) -> Option<GroupId> {
        let signature = self.signature();
        let circumstances = signature.site().cloned().into_iter().chain([AFTER_FAILURE.into()]).collect();
        self.is_follower.then(|| Signature { circumstances, ..signature }.group())
    }

    /// Every id that covers it by itself in a list of known failures, starting with its own. None covers a
    /// [vague](Signature::is_vague) one.
    pub fn covering_groups(&self) -> Vec<GroupId> {
        if self.signature().is_vague() {
            return Vec::new();
        }
        let mut groups = self.groups_of(self.signature());
        groups.extend(self.wide_group());
        // An id of release 0.2.0 would cover other sites too.
        let former = self.former.iter().filter(|it| it.is_accepted && self.signature().site().is_none());
        groups.extend(former.flat_map(|former| self.groups_of(former.signature(&self.circumstances))));
        groups
    }

    /// The ids that cover it in an entry with [`wide`](crate::Symptom::wide): its own, and those of its whole statement.
    pub(crate) fn widely_covering_groups(&self) -> Vec<GroupId> {
        let signatures = self.signature().of_whole_statement().into_iter().chain([self.signature()]);
        signatures.flat_map(|it| self.groups_of(it)).chain(self.wide_group()).collect()
    }

    /// The signature's id, and its site's. If the fault that it needs is not known, it also has the id for each possible one.
    fn groups_of(&self, signature: Signature) -> Vec<GroupId> {
        let possible = self.with_each_need(&signature).into_iter().map(|it| it.group());
        [signature.group()].into_iter().chain(possible).chain(signature.site_group()).collect()
    }

    /// The signature with no need and with each possible one, unless its need is known. Releases before 0.7.0 did not
    /// note those of a follower.
    fn with_each_need(&self, signature: &Signature) -> Vec<Signature> {
        let needs = match &self.possible_needs {
            Some(possible) => possible.kinds.iter().map(String::as_str).collect(),
            None if self.is_follower => NEEDS.to_vec(),
            None => return Vec::new(),
        };
        let mut plain = signature.clone();
        plain.circumstances.pop_if(|last| needs.contains(&last.as_str()));
        let with = |&need: &&str| Signature {
            circumstances: [&plain.circumstances[..], &[need.into()]].concat(),
            ..plain.clone()
        };
        [plain.clone()].into_iter().chain(needs.iter().map(with)).collect()
    }

    /// Each failure that it may be, if it is [undecided](PossibleNeeds::is_undecided), and otherwise none.
    pub(crate) fn possibilities(&self) -> Vec<Self> {
        if !self.possible_needs.as_ref().is_some_and(|it| it.is_undecided) {
            return Vec::new();
        }
        let possible_needs = self.is_follower.then(PossibleNeeds::default);
        let decided = |Signature { circumstances, .. }| Self {
            circumstances,
            possible_needs: possible_needs.clone(),
            ..self.clone()
        };
        self.with_each_need(&self.signature()).into_iter().map(decided).collect()
    }
}

impl Reproduction {
    /// The circumstances by which a shrunk failure is grouped: its own, and for a scenario's own check, the kind of
    /// fault that it needs.
    ///
    /// One bug can usually be reached by several kinds of fault, so this splits bugs as well as telling them apart. A
    /// kit's check and a panic say enough by themselves. Version 1 failures keep the groups that their verdicts have.
    pub(crate) fn circumstances(&self) -> Vec<String> {
        self.failure.circumstances.iter().cloned().chain(self.needed_fault().map(String::from)).collect()
    }

    /// Whether its failure [is like](Self::is_like) the one in `other`.
    pub fn fails_like(&self, other: &Self) -> bool {
        other.is_like(&self.failure, self.rules)
    }

    /// Whether a failure of a build with these rules may be its own. Version 1 recorded no circumstances. An edit may have
    /// changed either the site or the cause, so one of them is enough.
    pub fn is_like(&self, failure: &Failure, rules: u32) -> bool {
        let (own, other) = (self.failure.signature(), failure.signature());
        if own.group() == other.group() {
            return true;
        }
        // Later releases have added details to some causes.
        let (old, new) = if self.rules < rules { (&own, &other) } else { (&other, &own) };
        let detail =
            new.cause.strip_prefix(&old.cause).filter(|_| self.rules != rules && old.site().is_none());
        let is_detailed = detail.is_some_and(|it| it.starts_with(" [") || it.starts_with(": "));
        (old.is_named_like(new) || old.check == new.check && is_detailed)
            && (self.rules == 0
                || rules == 0
                || own.without_site().circumstances == other.without_site().circumstances)
    }

    /// The [wording](Failure::wording) of its failure.
    pub fn wording(&self) -> BTreeSet<String> {
        self.failure.wording(&self.participants)
    }

    /// Whether its group depends on the kind of fault that it needs.
    pub fn is_grouped_by_need(&self) -> bool {
        self.rules > 0 && self.failure.is_of_own_check()
    }

    /// The [need](crate::schedule::Decision::need) that its group names, if it names one.
    pub fn needed_fault(&self) -> Option<&'static str> {
        let needs = self.schedule.whole().filter(|_| self.is_grouped_by_need())?.needs(&self.spare_steps);
        match self.rules >= NEEDS_ARE_RANKED {
            true => needs.min_by_key(|need| NEEDS.iter().position(|each| each == need)),
            false => needs.min_by_key(|&need| need == AFTER_DUPLICATE),
        }
    }
}

impl Failure {
    /// Every id that it may turn out to have once it is shrunk.
    pub fn possible_groups(&self) -> BTreeSet<GroupId> {
        let signature = self.signature();
        let wide = signature.site().cloned().into_iter().chain([AFTER_FAILURE.into()]).collect();
        let needs = NEEDS.iter().filter(|_| self.is_of_own_check());
        let needs = needs.map(|&need| [&self.circumstances[..], &[need.into()]].concat());
        let all = needs.chain([wide, self.circumstances.clone()]);
        let groups = all.map(|circumstances| Signature { circumstances, ..signature.clone() }.group());
        groups.chain(signature.site_group()).collect()
    }

    /// The words of its message, without numbers, ids or the names of these nodes. Two failures of a scenario's own check
    /// that differ in these may be two bugs, although they have one signature.
    pub fn wording(&self, nodes: &[Participant]) -> BTreeSet<String> {
        fn words(text: &str) -> impl Iterator<Item = &str> {
            text.split(|c: char| !c.is_alphanumeric())
        }
        let names = BTreeSet::from_iter(nodes.iter().flat_map(|node| words(&node.name)));
        let is_value = |word: &str| {
            word.contains(char::is_numeric)
                || word.chars().all(|c| c.is_ascii_hexdigit() && !c.is_uppercase())
        };
        words(&self.message)
            .filter(|word| !is_value(word) && !names.contains(word))
            .map(String::from)
            .collect()
    }
}
