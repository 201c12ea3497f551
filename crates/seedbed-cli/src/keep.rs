//! `seedbed keep`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use seedbed_format::{Rate, Recipe, Trace, Which};
use seedbed_report::{Status, json, say};
use seedbed_runner::{Build, Error, Package, Presence, Regressions, Runner, Staleness};

use crate::args::{BuildArgs, LimitArgs, origin};
use crate::changed::{EffortArgs, changed_build, start_for_trial};
use crate::exit::BadInput;

const EXAMPLES: &str = "\
Examples:
  seedbed keep target/seedbed/network-17-5be0c41a93d7e2f6.seedbed
  seedbed keep --confirm seedbed-regressions/scenarios/network-17-0c41a93d7e2f65be.seedbed";

/// Turn a failure into a regression that `cargo test` tries before any seed
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The failure's artifact, or a kept regression
    file: PathBuf,
    /// Record that the present code has the fix, although the regression is stale. It is red again if it fails, or if
    /// its scenario tests less than it does now
    #[arg(long)]
    confirm: bool,
    #[command(flatten)]
    effort: EffortArgs,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    build: BuildArgs,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let mut trace = Trace::read(&self.file)?;
        if self.confirm {
            forget_deleted_features(&self.file, &mut trace);
        }
        let build = match self.confirm {
            true => changed_build(&self.file, &trace, &self.build, false)?,
            false => self.build.resolve_for(&self.file, &trace)?,
        };
        let origin = origin(&build, &trace)?;
        let package = Package::find(origin.package.as_deref())?;
        if !origin.target.chars().all(|it| it.is_alphanumeric() || it == '_') {
            return Err(BadInput(format!(
                "the build says that its crate is {:?}, which is no crate's name",
                origin.target
            ))
            .into());
        }
        if package.skips_tests_of(&origin.target) {
            let why = Package::why_skipped(&origin.target);
            return Err(BadInput(format!("nothing would try this regression, because {why}")).into());
        }
        // The build that was named may have the fix already.
        let own = Build::beside(&self.file, &trace)?.filter(|own| own.digest() != build.digest());
        let options = self.effort.options(&self.limits);
        for build in own.iter().chain([&build]) {
            let mut runner = Runner::start(build, options.clone())?;
            runner.restore(&mut trace, Which::Shrunk)?;
            let was = trace.artifact().and_then(|artifact| artifact.rate.clone());
            options.watch(None, say, || runner.measure(&mut trace, self.effort.time()))?;
            if trace.artifact().is_some_and(|artifact| artifact.rate != was) {
                break;
            }
        }
        if !self.confirm && trace.recipe.is_none() && trace.flags.knows_dependencies() {
            trace.recipe = self.find_recipe(&trace);
        }
        let regressions = Regressions::of(package.directory(), &origin.target);
        if !self.confirm {
            trace.artifact().into_iter().for_each(|artifact| tell_rate(artifact.rate.as_ref()));
        } else if let Some(refusal) = self.accept(&build, &mut trace, &regressions)? {
            return Ok(refusal.into());
        }
        let kept = regressions.keep(&trace)?;
        say(&format!(
            "Kept {}\nCommit it. `cargo test` now applies its schedule before any seed.",
            kept.display()
        ));
        add_guard(&package)?;
        if json {
            json::print(&serde_json::json!({"type": "kept", "path": kept.to_string_lossy()}))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// What to ask cargo for, if that is seen to give the kind of build that failed. With it, a regression outlives changes
    /// to its dependencies.
    fn find_recipe(&self, trace: &Trace) -> Option<Recipe> {
        let build = changed_build(&self.file, trace, &self.build, false).ok()?;
        let origin = origin(&build, trace).ok()?;
        build.recipe(&origin).filter(|_| build.departure_from(trace, &origin).is_none())
    }

    /// Records that `build` has the fix. If it fails or hangs, gives the status to exit with.
    fn accept(
        &self,
        build: &Build,
        trace: &mut Trace,
        regressions: &Regressions,
    ) -> Result<Option<Status>, Error> {
        let options = self.effort.options(&self.limits);
        let mut runner = start_for_trial(build, &options)?;
        runner.set_known(regressions.known()?.symptoms_for(&trace.run.scenario));
        runner.accept(trace)?;
        match options.watch(None, say, || runner.look_for(trace, &BTreeMap::new(), |_| Ok(()))) {
            Ok(Presence::Found) => {
                say("FAIL this code still has the failure, which `seedbed replay --adapt --shrunk` shows.");
                return Ok(Some(Status::Failed));
            }
            Ok(Presence::Absent(ruled_out)) => {
                say(&format!("Confirmed on your word. The failure was {ruled_out}."));
                if let Some(acceptance) = trace.artifact_mut().and_then(|it| it.acceptance.as_mut()) {
                    acceptance.hiders = Some(ruled_out.hiders);
                    acceptance.lacking = ruled_out.lacking;
                }
            }
            Err(Error::Undecided(Staleness::OutsideSearch(_))) => say("Confirmed on your word."),
            Err(Error::Undecided(why @ (Staleness::Alike(_) | Staleness::Sibling(_)))) => {
                say(&format!("STALE {why}. {}", why.advice()));
                return Ok(Some(Status::Inconclusive));
            }
            Err(error) => return Err(error),
        }
        Ok(None)
    }
}

/// Gives the package a test target that is red once no scenario is left to try its regressions.
fn add_guard(package: &Package) -> anyhow::Result<()> {
    const TARGET: &str = "kept_regressions";
    if package.has_test(TARGET) {
        return Ok(());
    }
    let file = package.directory().join(format!("tests/{TARGET}.rs"));
    let remedy = if package.always_has("seedbed") {
        if !file.exists() {
            fs::create_dir_all(package.directory().join("tests"))
                .and_then(|()| fs::write(&file, include_str!("../templates/kept_regressions.rs")))
                .with_context(|| format!("cannot write {}", file.display()))?;
            say(&format!("Commit {} too, which notices if its scenario is deleted.", file.display()));
        }
        if Package::find(Some(&package.name))?.has_test(TARGET) {
            return Ok(());
        }
        format!("Add a `[[test]]` with `name = \"{TARGET}\"` to `Cargo.toml`")
    } else {
        "Make `seedbed` a plain dev-dependency, and keep it again".into()
    };
    say(&format!(
        "warning: if the package loses its last scenario, no test will say that this is untried. {remedy}."
    ));
    Ok(())
}

/// Takes the features that its package no longer has out of a kept regression's recipe.
fn forget_deleted_features(file: &Path, trace: &mut Trace) {
    if let Some(recipe) = &mut trace.recipe
        && let Some(Ok(package)) = Regressions::target_of(file).map(|it| Package::find(it.package.as_deref()))
    {
        // With several packages, a feature may be another's.
        let is_alone = package.is_all_that_is_chosen(recipe);
        let is_deleted = |name: &str| is_alone && !name.contains('/') && !package.features.contains_key(name);
        recipe.features.retain(|flag| !flag.strip_prefix("--features=").is_some_and(is_deleted));
    }
}

/// Says what confirming a fix of a failure with this rate will take.
fn tell_rate(rate: Option<&Rate>) {
    match rate.and_then(|rate| Some((rate, rate.runs_due()?))) {
        Some((Rate { failures, runs, .. }, due)) => {
            say(&format!(
                "It fails {failures} of {runs} fresh runs, so each test of a fix will pass at least {due}."
            ));
        }
        None => {
            let why = Staleness::Unmeasured(rate.cloned());
            say(&format!(
                "warning: this regression will be stale once it passes: {why}. {} Or fix it, and then use \
                 `seedbed keep --confirm`.",
                why.advice()
            ));
        }
    }
}
