//! Telling whether changed code still has a stored failure.
//!
//! No schedule can show that a bug is gone, since any edit may move its race. So "fixed" rests on three things, whichever
//! command asks:
//!
//! - [`rediscovery`]: the failure's own build shows how often fresh runs have it, and the changed build passes many
//!   more runs than that takes;
//! - [`occasions`] and [`siblings`]: those runs had occasion to fail, and none failed the same check for the same cause;
//! - [`exposure`], [`conduct`] and [`compilation`]: the scenario is still the same test, in the same kind of build.
//!
//! The stored schedule and the search [`nearby`] can only find the failure. They come first because they are quick, and
//! find a race that an edit has made rarer. [`trial`] puts these together, and [`adapt`] adds what a user sees.

mod adapt;
mod compilation;
mod conduct;
mod excuse;
mod exposure;
mod lookalikes;
mod nearby;
mod occasions;
mod rediscovery;
mod retiming;
mod ruled_out;
mod searched;
mod siblings;
pub(crate) mod stale;
pub(crate) mod tracker;
mod trial;
mod wanted;

pub use self::adapt::Adapted;
pub use self::stale::Staleness;
pub use self::trial::Presence;
pub use ruled_out::RuledOut;
