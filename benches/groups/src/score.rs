//! What a sweep's failures say about its groups and its shrinking.

use crate::sweep::Blamed;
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
    /// The defects that its smallest example shows.
    example_shows: Vec<String>,
    /// How many of its failures show each defect.
    shown: BTreeMap<String, usize>,
}

impl Score {
    pub fn new(defects: &[String], failures: &[Blamed]) -> Self {
        let mut by_id = BTreeMap::<_, Vec<_>>::new();
        for failure in failures {
            by_id.entry(failure.summary.group()).or_default().push(failure);
        }
        let groups: Vec<_> = by_id.values().map(|members| Group::new(members)).collect();
        let mut owners = BTreeMap::new();
        let without_group = defects
            .iter()
            .filter(|defect| !assign(defect, &groups, &mut owners, &mut BTreeSet::new()))
            .cloned()
            .collect();

        let sizes = failures.iter().map(|failure| failure.summary.shrunk);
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
        Self {
            id: example.summary.group(),
            title: example.summary.signature().to_string(),
            failures: members.len(),
            example_shows: example.shrunk_shows.clone(),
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
        let Self { defects, groups, without_group, failures, readable, traced, strayed } = self;
        writeln!(f, "{}: {} groups", defects.join(","), groups.len())?;
        for group in groups {
            writeln!(f, "  {} {:>4}  {}", group.id, group.failures, group.title)?;
            writeln!(f, "{:19}its example shows {:?}; all show {:?}", "", group.example_shows, group.shown)?;
        }
        writeln!(f, "  without a group: {without_group:?}")?;
        writeln!(f, "  {readable} of {failures} failures shrank to 5 nodes and 12 decisions")?;
        writeln!(f, "  {} of {traced} shrank to another defect", strayed.len())
    }
}
