//! Whether a build was compiled as the failure's was. With other features, assertions or flags, a bug may be only out of sight.

use seedbed_format::protocol::BuildOrigin;
use seedbed_format::{CompilerFlags, Recipe, Trace};

use super::Staleness;
use crate::{Build, Error, Runner};

/// What cargo was asked for.
#[derive(Clone, Debug)]
pub(crate) struct Compilation {
    pub recipe: Recipe,
    /// Its `--config` flags that set a single package's assertions, which a scenario's crate cannot see.
    pub configuration: Vec<String>,
}

impl Build {
    /// How it was compiled, if that is known. `origin` is that of one of its scenarios.
    pub fn recipe(&self, origin: &BuildOrigin) -> Option<Recipe> {
        let of_command = origin.features.clone().map(|features| Recipe { features, ..Recipe::default() });
        self.compilation.as_ref().map(|it| it.recipe.clone()).or(of_command)
    }

    pub(crate) fn flags(&self, origin: &BuildOrigin) -> CompilerFlags {
        origin.flags.and(self.compilation.as_ref().map_or(&[], |it| &it.configuration))
    }
}

impl Runner {
    /// How this build was compiled otherwise than that of a failure, unless a user has accepted it.
    pub(super) fn doubt_about_build(&self, trace: &Trace) -> Result<Option<Staleness>, Error> {
        let origin = &self.scenario(&trace.run.scenario)?.origin;
        let flags = self.build.flags(origin);
        let acceptance = trace.artifact().and_then(|it| it.acceptance.as_ref());
        let is_accepted = acceptance.is_some_and(|it| it.flags.contains(&flags));
        let why = match (self.build.recipe(origin), &trace.recipe) {
            (Some(is), Some(was)) if is.features != was.features => {
                Some("its build had other features".into())
            }
            (Some(is), Some(was)) if !is.has_profile_like(was) => {
                Some("its build had another profile".into())
            }
            _ if is_accepted => None,
            // What the same choice of features comes to is part of the code.
            (Some(_), Some(_)) => flags.without_features().departure_from(&trace.flags.without_features()),
            _ => flags.departure_from(&trace.flags),
        };
        Ok(why.map(Staleness::OtherBuild))
    }
}
