//! Whether a build was compiled as the failure's was. With other features, assertions or flags, a bug may be only out of sight.

use seedbed_format::Trace;

use super::stale::Staleness;
use crate::cargo::Package;
use crate::error::Error;
use crate::runner::Runner;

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
            (Some(is), Some(was))
                if is.packages != was.packages
                    && !Package::find(origin.package.as_deref()).is_ok_and(|it| it.is_alone) =>
            {
                Some("its build was compiled with other packages, whose features it had too".into())
            }
            _ if is_accepted => None,
            // What the same choice of features comes to is part of the code.
            (Some(_), Some(_)) => flags.without_features().departure_from(&trace.flags.without_features()),
            _ => flags.departure_from(&trace.flags),
        };
        Ok(why.map(Staleness::OtherBuild))
    }
}
