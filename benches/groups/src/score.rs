//! What a sweep's failures say about its groups and its shrinking.

use crate::masking::is_masked;
use crate::sweep::{Blamed, Outcome};
use seedbed_format::GroupId;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Serialize)]
pub struct Score {
    defects: Vec<String>,
    groups: Vec<Group>,
    /// The defects that are left over once as many as possible have a group of their own whose example shows them.
    without_group: Vec<String>,
    /// The defects that another one leaves nothing to act on. They are not among those above.
    masked: Vec<String>,
    /// Processor time in seconds: of the runs, and of replaying and shrinking their failures.
    running_s: f64,
    shrinking_s: f64,
    failures: usize,
    /// How many failures shrank to at most 5 nodes and 12 decisions.
    readable: usize,
    /// How many original schedules showed exactly one defect...
    traced: usize,
    /// ...and, of those, the ones whose shrunk schedule shows only others: the seed, and the defects before and after.
    strayed: Vec<(u64, String, Vec<String>)>,
}

#[derive(Serialize)]
struct Group {
    id: GroupId,
    title: String,
    failures: usize,
    /// The defects that its smallest example shows. If that needs several, they are those of them that another failure
    /// of the group shows alone, since a defect can be needed merely for the random numbers that it draws.
    example_shows: Vec<String>,
    /// The defects that the example needs together, if none is enough alone.
    example_needs: Vec<String>,
    /// How many of its failures show each defect.
    shown: BTreeMap<String, usize>,
}

impl Score {
    pub fn new(defects: &[String], outcomes: &[Outcome]) -> Self {
        let failures: Vec<_> = outcomes.iter().flat_map(|outcome| &outcome.failures).collect();
        let mut by_id = BTreeMap::<_, Vec<_>>::new();
        for &failure in &failures {
            by_id.entry(failure.summary.group()).or_default().push(failure);
        }
        let groups: Vec<_> = by_id.values().map(|members| Group::new(members)).collect();
        let mut owners = BTreeMap::new();
        let (masked, possible): (Vec<_>, Vec<_>) =
            defects.iter().cloned().partition(|defect| is_masked(defect, defects));
        let without_group = possible
            .iter()
            .filter(|defect| !assign(defect, &groups, &mut owners, &mut BTreeSet::new()))
            .cloned()
            .collect();

        let sizes = failures.iter().filter_map(|failure| failure.summary.shrunk);
        let traced = || failures.iter().filter(|failure| failure.original_shows.len() == 1);
        let strayed = traced()
            .filter(|each| {
                !each.shrunk_shows.is_empty() && !each.shrunk_shows.contains(&each.original_shows[0])
            })
            .map(|each| (each.seed, each.original_shows[0].clone(), each.shrunk_shows.clone()));
        Self {
            defects: defects.into(),
            groups,
            without_group,
            masked,
            running_s: outcomes.iter().map(|outcome| outcome.running.as_secs_f64()).sum(),
            shrinking_s: outcomes.iter().map(|outcome| outcome.shrinking.as_secs_f64()).sum(),
            failures: failures.len(),
            readable: sizes.filter(|size| size.nodes <= 5 && size.decisions <= 12).count(),
            traced: traced().count(),
            strayed: strayed.collect(),
        }
    }
}

impl Group {
    fn new(members: &[&Blamed]) -> Self {
        let example = members.iter().min_by_key(|member| (member.summary.shrunk, member.seed));
        let example = example.expect("a group has a member");
        let mut shown = BTreeMap::new();
        for defect in members.iter().flat_map(|member| &member.shrunk_shows) {
            *shown.entry(defect.clone()).or_default() += 1;
        }
        let also_shown_alone = example.shrunk_needs.iter().filter(|defect| shown.contains_key(*defect));
        Self {
            id: example.summary.group(),
            title: example.summary.signature().to_string(),
            failures: members.len(),
            example_shows: example.shrunk_shows.iter().chain(also_shown_alone).cloned().collect(),
            example_needs: example.shrunk_needs.clone(),
            shown,
        }
    }
}

/// Gives `defect` a group that shows it, moving that group's owner to another if need be. Says whether it could.
fn assign<'a>(
    defect: &'a String,
    groups: &[Group],
    owners: &mut BTreeMap<GroupId, &'a String>,
    tried: &mut BTreeSet<GroupId>,
) -> bool {
    for Group { id, .. } in groups.iter().filter(|group| group.example_shows.contains(defect)) {
        if tried.insert(*id)
            && owners.get(id).copied().is_none_or(|owner| assign(owner, groups, owners, tried))
        {
            owners.insert(*id, defect);
            return true;
        }
    }
    false
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {} groups", self.defects.join(","), self.groups.len())?;
        for Group { id, title, failures, example_shows, example_needs, shown } in &self.groups {
            writeln!(f, "  {id} {failures:>4}  {title}")?;
            writeln!(f, "{:19}its example shows {example_shows:?}; all show {shown:?}", "")?;
            if !example_needs.is_empty() {
                writeln!(f, "{:19}it needs all of {example_needs:?}", "")?;
            }
        }
        writeln!(f, "  without a group: {:?}; masked: {:?}", self.without_group, self.masked)?;
        writeln!(f, "  {} of {} failures shrank to 5 nodes and 12 decisions", self.readable, self.failures)?;
        writeln!(f, "  {} of {} shrank to another defect", self.strayed.len(), self.traced)?;
        writeln!(
            f,
            "  {:.0} s of running, {:.0} s of replaying and shrinking",
            self.running_s, self.shrinking_s
        )
    }
}

/// The sums over several sweeps.
#[derive(Default)]
pub struct Totals {
    sweeps: usize,
    /// The sweeps in which every defect that is not masked has a group.
    complete: usize,
    /// The defects that are not masked, and those of them without a group.
    possible: usize,
    without_group: usize,
    most_groups: usize,
    traced: usize,
    strayed: usize,
}

impl Totals {
    pub fn add(&mut self, score: &Score) {
        self.sweeps += 1;
        self.complete += usize::from(score.without_group.is_empty());
        self.possible += score.defects.len() - score.masked.len();
        self.without_group += score.without_group.len();
        self.most_groups = self.most_groups.max(score.groups.len());
        self.traced += score.traced;
        self.strayed += score.strayed.len();
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sweeps, complete, possible, without_group, most_groups, traced, strayed } = self;
        write!(f, "{complete} of {sweeps} sweeps gave every defect a group, ")?;
        write!(f, "{without_group} of {possible} defects had none, the most groups were {most_groups}, ")?;
        write!(f, "and {strayed} of {traced} schedules shrank to another defect")
    }
}
