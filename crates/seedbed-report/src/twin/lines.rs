//! What the reports say of a sweep's twin runs.

use std::fmt;
use std::path::Path;

use seedbed_format::GroupId;

use super::count::Lean;
use super::{Change, Example, OldBuild, TwinTally};
use crate::tally::Tally;
use crate::text::{command, counted, grouped, printable, rounded, within};
use crate::tolerance::JudgedTolerance;

const SHUFFLED: &str = " The builds do some things in another order, so a change takes more runs, and a race of inputs makes none.";

impl fmt::Display for Lean {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [word, other] = if self.is_more { ["more", "less"] } else { ["less", "more"] };
        let (most, rest) = (counted(self.runs[0], "run"), grouped(self.runs[1]));
        write!(f, "this build has {word} `{}` in {most}, and {other} in {rest}", self.kind)
    }
}

impl OldBuild {
    /// Whether it has the failure, if that is known.
    pub fn has_it(&self) -> Option<bool> {
        match self {
            Self::Fails => Some(true),
            Self::DoesNot => Some(false),
            Self::FailsAlike(_) | Self::Unknown(_) => None,
        }
    }
}

impl fmt::Display for OldBuild {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fails => write!(f, "the last good build has it too"),
            Self::FailsAlike(runs) => {
                let runs = counted(*runs, "run");
                write!(
                    f,
                    "the last good build may have it: {runs} had a failure like it, which may be another bug"
                )
            }
            Self::DoesNot => {
                write!(f, "the last good build does not have it, near this example or in any run")
            }
            Self::Unknown(why) => write!(f, "whether the last good build has it is not known: {why}"),
        }
    }
}

impl Change {
    pub fn example(&self) -> Option<&Example> {
        self.example.as_ref()?.as_ref().ok()
    }

    /// The story of its example, with commands that are to be typed in `folder`, if one is given.
    pub fn story(&self, folder: Option<&Path>) -> Option<String> {
        let Example { trace, file, .. } = self.example()?;
        Some(crate::story(trace, Some(folder.map_or(file, |folder| within(folder, file)))))
    }

    /// The command that replays its example in `folder`.
    pub fn command_in(&self, folder: &Path) -> String {
        self.example().map(|example| command("replay", within(folder, &example.file))).unwrap_or_default()
    }
}

impl TwinTally {
    /// The name of a change's page, if it has an example.
    pub fn page_name(&self, change: &Change) -> Option<String> {
        change.example().map(|_| format!("change-{}.html", self.id(change)))
    }

    /// What was compared, as a sentence.
    pub fn summary(&self) -> String {
        let [runs, differing] = self.totals();
        let lean = self.count.lean.as_ref().filter(|lean| !lean.is_doubt && self.changes.is_empty());
        let drawn =
            Vec::from_iter(self.drawn().into_iter().map(|subject| format!("`{subject}`"))).join(" and ");
        let drawn = (!drawn.is_empty())
            .then(|| format!(" The last good build draws {drawn} at random, so only a lean counts there."));
        format!(
            "Against build {:.12}: {} compared, of which {} differed, and {:.1}% of what their nodes did, in {} of processor time.{}{}{}",
            self.against.build,
            counted(runs, "run"),
            grouped(differing),
            // It is rounded down, so that 100% means all.
            (self.share() * 1000.0).floor() / 10.0,
            rounded(self.cpu),
            if self.count.is_shuffled() { SHUFFLED } else { "" },
            drawn.unwrap_or_default(),
            lean.map(|lean| format!(" It may be chance that {lean}.")).unwrap_or_default()
        )
    }

    pub fn title(&self, change: &Change) -> String {
        format!("{} ({})", self.difference(change), counted(self.runs(change), "run"))
    }

    /// Which run its example comes from and how small that is, or why it has none.
    pub fn example_line(change: &Change) -> String {
        match &change.example {
            Some(Ok(example)) => format!(
                "example: {}, seed {}, shrunk to {} and {}",
                example.trace.run.scenario,
                example.trace.run.seed,
                counted(example.shrunk.nodes, "node"),
                counted(example.shrunk.decisions, "decision")
            ),
            Some(Err(why)) => format!("it has no example: {why}"),
            None => "it has no example: the command ended first".into(),
        }
    }

    /// The tables with which a suite accepts every change and every undecided subject that it does not yet.
    pub fn entries_to_accept(&self) -> String {
        let changes = self.unaccepted().map(|change| (self.id(change), String::new()));
        let undecided = self.undecided().into_iter();
        let undecided = undecided.map(|it| (it.id, format!(" # {}, either way", printable(it.subject))));
        let entry = |(id, remark)| format!("[[accepted]]\nchange = \"{id}\"{remark}\nreason = \"…\"\n");
        Vec::from_iter(changes.chain(undecided).map(entry)).join("\n")
    }

    /// The accepted changes that no run had. Each would hide a later change that looks the same.
    pub fn unmatched(&self) -> Vec<GroupId> {
        let ids = self.against.accepted.iter().map(|entry| entry.change);
        ids.filter(|id| !self.scenarios.values().any(|of| of.accepted.contains(id))).collect()
    }

    pub fn unmatched_lines(&self) -> impl Iterator<Item = String> {
        let line =
            |id| format!("no run had the accepted change {id}; remove it once the last good build has it");
        self.unmatched().into_iter().map(line)
    }

    /// The changes and the gaps, as the closing report lists them. `judged` runs have verdicts.
    pub fn write(&self, f: &mut fmt::Formatter<'_>, judged: u64) -> fmt::Result {
        writeln!(f, "{}\n", printable(&self.summary()))?;
        for change in &self.changes {
            let (id, title) = (self.id(change), printable(&self.title(change)));
            if let Some(reason) = &change.accepted {
                writeln!(f, "ACCEPTED {id} {title}: {}", printable(reason))?;
                continue;
            }
            writeln!(f, "CHANGED {title}\n  {}", printable(&Self::example_line(change)))?;
            if let Some(example) = change.example() {
                writeln!(f, "  {}", printable(&command("replay", &example.file)))?;
            }
            writeln!(f, "  change: {id}\n")?;
        }
        for id in &self.withdrawn {
            writeln!(f, "WITHDRAWN {id} was printed as a change, but later runs have not borne that out\n")?;
        }
        self.gaps(judged).iter().try_for_each(|(_, gap)| writeln!(f, "INCONCLUSIVE {}\n", printable(gap)))?;
        let entries = self.entries_to_accept();
        if !entries.is_empty() {
            writeln!(
                f,
                "One edit can cause several. Accept those that are meant in the suite, or in the file for --known:\n\n{entries}"
            )?;
        }
        self.unmatched_lines().try_for_each(|line| writeln!(f, "warning: {line}"))
    }
}

impl Tally {
    /// The tolerances that its twin runs have judged.
    pub(crate) fn judged_tolerances(&self) -> &[JudgedTolerance] {
        if self.twins.is_some() { &self.tolerances.all } else { &[] }
    }

    /// Says so if it has tolerances and nothing to hold them against.
    pub(crate) fn unjudged_tolerances(&self) -> Option<&'static str> {
        let note = "The suite's tolerances were not judged. That takes --against, or `seedbed compare` with a sweep of the same seeds.";
        (self.twins.is_none() && !self.tolerances.all.is_empty()).then_some(note)
    }

    /// Whether the last good build has the failure of a group too, if it has been asked.
    pub(crate) fn old_build(&self, group: GroupId) -> Option<&OldBuild> {
        self.twins.as_ref()?.old_build.get(&group)
    }
}
