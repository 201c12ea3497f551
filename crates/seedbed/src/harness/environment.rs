//! What the tests of one process have in common: the executable, its kept regressions, and the `SEEDBED_` variables.

use std::collections::BTreeMap;
use std::env;
use std::fmt::Display;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::thread;

use seedbed_format::protocol::BuildOrigin;
use seedbed_format::{Seeds, suggest};
use seedbed_runner::{Build, Options, Runner};

use super::kept::{Kept, REGRESSIONS};
use super::red::warn;

// These three choose the seeds and the cores. They are unset so that a test is the same everywhere, and one seed skips
// regressions and `sometimes`. Set them to repeat a failure or to search longer. The gain was not measured, and no
// journal entry has it.
const SEED: &str = "SEEDBED_SEED";
const SEEDS: &str = "SEEDBED_SEEDS";
const JOBS: &str = "SEEDBED_JOBS";
// Without shrinking, three mutants' tests took about 0 s in place of 8 to 22 s. It stays on because a failure otherwise
// has no artifact, so turn it off only for mutation testing. See `journal/mutants.md`.
const SHRINK: &str = "SEEDBED_SHRINK";
const VARIABLES: [&str; 5] = [SEED, SEEDS, JOBS, SHRINK, REGRESSIONS];

/// The test runner already runs a test per core, so one test does not take them all.
const JOBS_DEFAULT_MAX: NonZeroUsize = NonZeroUsize::new(4).unwrap();

pub(super) struct Environment {
    pub build: Build,
    /// Of each scenario, by name.
    pub origins: BTreeMap<String, BuildOrigin>,
    pub kept: Kept,
    /// Where artifacts go.
    pub out: PathBuf,
    pub seed: Option<u64>,
    pub seeds: Option<Seeds>,
    pub jobs: NonZeroUsize,
    /// Whether a test that turns red replays, shrinks and saves its failure.
    pub shrinks: bool,
}

impl Environment {
    /// Reads it once, so that the executable is hashed once and each warning is given once.
    pub fn get(compiled_in: Option<&str>) -> Result<&'static Self, &'static String> {
        // It is boxed because every turn of every node compares the executable's statics.
        static ENVIRONMENT: OnceLock<Result<Box<Environment>, String>> = OnceLock::new();
        ENVIRONMENT
            .get_or_init(|| Self::read(compiled_in).map(Box::new).map_err(|error| error.to_string()))
            .as_deref()
    }

    fn read(compiled_in: Option<&str>) -> Result<Self, Box<dyn std::error::Error>> {
        for name in env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
            if name.starts_with("SEEDBED_") && !VARIABLES.contains(&name.as_str()) {
                warn(&format!("warning: tests do not read {name}; {}", suggest(&name, VARIABLES)));
            }
        }
        let (build, target) = Build::of_this_test()?;
        let runner = Runner::start(&build, Options::default())?;
        runner.warnings().for_each(|warning| warn(&warning));
        let cores = thread::available_parallelism()?;
        let is_none = |text: &str| (text == "none").then_some(()).ok_or("its only value is `none`");
        let has_no_regressions = variable(REGRESSIONS, is_none)?.is_some();
        Ok(Self {
            out: std::path::absolute(target.join("seedbed"))?,
            build,
            origins: runner.scenarios().iter().map(|one| (one.name.clone(), one.origin.clone())).collect(),
            kept: Kept::read(&runner, compiled_in, has_no_regressions)?,
            seed: variable(SEED, Seeds::parse_one)?,
            seeds: variable(SEEDS, str::parse)?,
            jobs: variable(JOBS, str::parse::<NonZeroU16>)?.map_or(cores.min(JOBS_DEFAULT_MAX), Into::into),
            shrinks: variable(SHRINK, str::parse)?.unwrap_or(true),
        })
    }
}

/// An empty variable counts as unset, since that is how CI systems pass an input that was left out.
fn variable<T, E: Display>(name: &str, parse: fn(&str) -> Result<T, E>) -> Result<Option<T>, String> {
    let text = env::var_os(name).filter(|text| !text.is_empty());
    text.map(|text| parse(text.to_string_lossy().trim()).map_err(|error| format!("{name}: {error}")))
        .transpose()
}
