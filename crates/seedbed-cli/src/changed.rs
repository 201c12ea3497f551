//! What the commands that try a stored failure on changed code have in common.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use seedbed_format::{Recipe, Trace};
use seedbed_report::say;
use seedbed_runner::{Build, Cores, Error, Options, Package, Regressions, Runner, Target};

use crate::args::{BuildArgs, LimitArgs, origin, positive_duration};

/// How much work a trial of changed code may do.
#[derive(clap::Args, Clone, Debug)]
pub struct EffortArgs {
    /// The processor time for measuring how often the failure's own build fails. If it fails too seldom in that time, no
    /// fix can be confirmed [default: 2m]
    #[arg(long, value_name = "TIME", value_parser = positive_duration)]
    effort: Option<Duration>,
    /// How many fresh runs execute at once [default: one per core]
    #[arg(long, short, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

impl EffortArgs {
    /// The processor time for measuring.
    pub fn time(&self) -> Duration {
        self.effort.unwrap_or(Runner::EFFORT_DEFAULT)
    }

    /// A runner's options for a trial.
    pub fn options(&self, limits: &LimitArgs) -> Options {
        Options { cores: self.jobs.map_or_else(Cores::of_this_machine, Cores::new), ..limits.options() }
    }

    /// How long a command may take, given its `--for`. Whoever asks for more effort wants it spent.
    pub fn time_limit(&self, chosen: Option<Duration>, default: Duration) -> Option<Duration> {
        chosen.or(self.effort.is_none_or(|it| it <= Runner::EFFORT_DEFAULT).then_some(default))
    }
}

/// Starts `build` for a trial, and names any guard that the kernel withholds from it.
pub fn start_for_trial(build: &Build, options: &Options) -> Result<Runner, Error> {
    let runner = Runner::start(build, options.clone())?;
    runner.warnings().for_each(|warning| say(&warning));
    Ok(runner)
}

/// Whether an error says that the time of [`Options::watch`] was up.
pub fn is_out_of_time(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Cancelled))
}

/// The code as it is now, compiled as the failure's build was, since the bug may need its features or its profile.
/// Away from that code, the kept build will do if the user `only_sets` parameters.
pub fn changed_build(
    file: &Path,
    trace: &Trace,
    build: &BuildArgs,
    only_sets: bool,
) -> anyhow::Result<Build> {
    if build.build.is_some() {
        return Ok(build.resolve()?);
    }
    let kept = Build::beside(file, trace)?;
    let origin = kept.as_ref().map(|kept| origin(kept, trace)).transpose()?;
    let target =
        origin.clone().map(Target::from).or_else(|| Regressions::target_of(file)).unwrap_or_default();
    let target = target.holding(&trace.run.scenario);
    let package = Package::find(build.package.as_deref().or(target.package.as_deref()));
    if let Some(kept) = kept.filter(|_| only_sets && package.is_err()) {
        say("note: using the build that made the file; run this in its project to try changed code");
        return Ok(kept);
    }
    // A wrong guess gives a build that is seen to differ.
    let guess = || {
        let by_assertions =
            origin.and_then(|it| it.debug.then_some("test").or(it.release.then_some("release")));
        Recipe { profile: trace.flags.profile().or(by_assertions).map(String::from), ..Recipe::default() }
    };
    let recipe = trace.recipe.clone().unwrap_or_else(guess);
    let compiled = build.resolve_as(target.clone(), &recipe)?;
    let is_alike =
        |it: &Build| crate::args::origin(it, trace).is_ok_and(|of| it.departure_from(trace, &of).is_none());
    if trace.recipe.is_some() || !trace.flags.knows_dependencies() || is_alike(&compiled) {
        return Ok(compiled);
    }
    // An alias is as likely to have been typed at the workspace's root.
    let at_root = build.resolve_as(target, &Recipe { packages: Some(Vec::new()), ..recipe });
    Ok(at_root.ok().filter(is_alike).unwrap_or(compiled))
}
