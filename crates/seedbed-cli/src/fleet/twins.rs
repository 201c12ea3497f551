//! The two builds of a sweep with `--against`, for the examples of its changes.

use anyhow::Context;
use seedbed_fleet::client::Client;
use seedbed_fleet::ledger::SweepSpec;
use seedbed_format::RaisedLimits;
use seedbed_runner::{Build, Options};

use super::fetch::keep_build;
use super::files::Files;
use crate::out::OutFolder;
use crate::twin::Examples;

/// What finds the examples of the sweep with `spec`, if it has twins. Its builds are executed only if that `is_allowed`, and
/// in a sandbox unless it `is_trusted`.
pub async fn examples<'a>(
    client: &mut Client,
    spec: &SweepSpec,
    files: Option<&Files<'a>>,
    is_allowed: bool,
    is_trusted: bool,
    limits: RaisedLimits,
) -> Option<Examples<'a>> {
    let old = spec.against.as_deref()?;
    let builds = match files {
        None => Err("`seedbed wait` makes one, and `verdicts` executes no build".into()),
        Some(_) if !is_allowed => {
            Err("another key submitted the builds, so only `--trust-build` executes them".into())
        }
        Some(&Files { folder, local_build, .. }) => {
            let of_old = SweepSpec { build: old.against.build, build_file: old.build_file, ..spec.clone() };
            let both = async {
                anyhow::Ok([
                    kept(client, &of_old, folder, None, is_trusted).await?,
                    kept(client, spec, folder, local_build, is_trusted).await?,
                ])
            };
            both.await.map(|builds| (folder, builds)).map_err(|error| format!("{error:#}"))
        }
    };
    let usual = Options::default();
    let options = Options {
        wall_limit: limits.time,
        memory_limit: limits.memory.unwrap_or(usual.memory_limit),
        ..usual
    };
    Some(Examples::new(builds, &options))
}

/// The build of `spec`, kept in `folder`. It comes from the cluster unless the `local` one is still there.
async fn kept(
    client: &mut Client,
    spec: &SweepSpec,
    folder: &OutFolder,
    local: Option<&Build>,
    is_trusted: bool,
) -> anyhow::Result<Build> {
    folder.will_keep(spec.build)?;
    if local.is_none_or(|build| build.digest() != spec.build || build.keep_in(folder.path()).is_err()) {
        keep_build(client, spec, folder.path(), is_trusted).await?;
    }
    Build::kept_in(folder.path(), spec.build)?.context("its build could not be kept")
}
