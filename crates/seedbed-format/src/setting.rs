//! Seed ranges and parameter settings, as people type them in a suite, a flag or a variable.
//!
//! A drawn value depends on the seed and the parameter's name alone, so `seedbed run --seed 17` with a
//! suite's settings is the very run that the sweep made of seed 17.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Text that is not a seed, a range or a setting. The message says what would be.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SettingError(String);

/// Consecutive seeds; at least one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seeds {
    first: u64,
    last: u64,
}

impl Seeds {
    /// Just `seed`.
    pub fn only(seed: u64) -> Self {
        Self { first: seed, last: seed }
    }

    /// The seeds of `range`, unless it is empty.
    pub fn new(range: Range<u64>) -> Option<Self> {
        (!range.is_empty()).then(|| Self { first: range.start, last: range.end - 1 })
    }

    /// The lowest seed.
    pub fn first(self) -> u64 {
        self.first
    }

    /// How many there are; `None` if the bounds came from damaged input or span every `u64`.
    pub fn count(self) -> Option<u64> {
        self.last.checked_sub(self.first)?.checked_add(1)
    }

    /// These seeds, with `offset` added to each.
    pub fn offset_by(self, offset: u64) -> Result<Self, SettingError> {
        let last = self.last.checked_add(offset).ok_or_else(|| {
            SettingError(format!("the offset {offset} takes the seeds {self} past {}, the last", u64::MAX))
        })?;
        Ok(Self { first: self.first + offset, last })
    }

    /// Reads one seed: `17`, `40_000` or `0x2a`.
    pub fn parse_one(text: &str) -> Result<u64, SettingError> {
        if split_range(text).is_some() {
            return Err(SettingError(format!("`{text}` is several seeds; use --seeds or SEEDBED_SEEDS")));
        }
        whole_number(text).ok_or_else(|| {
            SettingError(format!("`{text}` is not a seed; write a whole number from 0 to {}", u64::MAX))
        })
    }
}

/// Reads `A..B` (without `B`), `A..=B`, or a count `N`, which means `0..N`.
impl FromStr for Seeds {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, SettingError> {
        let bounds = match split_range(text) {
            Some((low, high, inclusive)) => whole_number(low).zip(whole_number(high)).map(|b| (b, inclusive)),
            None => whole_number(text).map(|count| ((0, count), false)),
        };
        let ((low, high), inclusive) = bounds.ok_or_else(|| {
            SettingError(format!("`{text}` is not a range of seeds; write one like `0..2000`, or a count"))
        })?;
        let (first, last) = closed(text, low, high, inclusive)?;
        Ok(Self { first, last })
    }
}

impl fmt::Display for Seeds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.last.checked_add(1) {
            Some(end) => write!(f, "{}..{end}", self.first),
            None => write!(f, "{}..={}", self.first, self.last),
        }
    }
}

/// What a parameter is set to for many runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// The same text in every run.
    Fixed(String),
    /// A whole number drawn for each seed, followed by a unit.
    Drawn {
        /// The least value.
        least: u64,
        /// How far above `least` the greatest value is.
        spread: u64,
        /// Empty for plain numbers; `s`, `ms`, `us` or `ns` for durations.
        unit: String,
    },
}

/// The settings from which a run drew its parameters, by name. None is fixed.
pub type Ranges = BTreeMap<String, Setting>;

impl Setting {
    /// Whether `value` is its fixed text, or lies within its range.
    pub fn includes(&self, value: &str) -> bool {
        match self {
            Self::Fixed(text) => text == value,
            Self::Drawn { least, spread, unit } => {
                let size = |text: &str| match unit.as_str() {
                    "" => text.parse().ok(),
                    _ => crate::duration::parse_duration(text).ok().map(|duration| duration.as_nanos()),
                };
                let [low, high] = [0, *spread]
                    .map(|above| size(&format!("{}{unit}", u128::from(*least) + u128::from(above))));
                size(value).is_some() && (low..=high).contains(&size(value))
            }
        }
    }

    /// The value of the parameter `name` in the run with this seed.
    pub fn value(&self, name: &str, seed: u64) -> String {
        match self {
            Self::Fixed(text) => text.clone(),
            Self::Drawn { least, spread, unit } => {
                format!("{}{unit}", u128::from(*least) + draw(name, seed, *spread))
            }
        }
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(text) => f.write_str(text),
            Self::Drawn { least, spread, unit } => {
                write!(f, "{least}{unit}..={}{unit}", u128::from(*least) + u128::from(*spread))
            }
        }
    }
}

/// How far above its least value the parameter `name` lies in the run with this seed.
pub(crate) fn draw(name: &str, seed: u64, spread: u64) -> u128 {
    let hash = blake3::Hasher::new_derive_key("seedbed 1 parameter draw")
        .update(&seed.to_le_bytes())
        .update(name.as_bytes())
        .finalize();
    let (bits, _) = hash.as_bytes().split_first_chunk().expect("a hash has 32 bytes");
    // Reducing 128 bits to at most 64 leaves a bias below 2^-64.
    u128::from_le_bytes(*bits) % (u128::from(spread) + 1)
}

/// Reads a range of whole numbers (`50..91`, `50..=90`) or of durations (`30s..2m`). Other text is fixed, exactly
/// as it is written, since only the scenario knows its type.
impl FromStr for Setting {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, SettingError> {
        let starts_with_digit = text.trim_start().starts_with(|c: char| c.is_ascii_digit());
        let Some((low, high, inclusive)) = split_range(text).filter(|_| starts_with_digit) else {
            return Ok(Self::Fixed(text.to_owned()));
        };
        let numbers = whole_number(low).zip(whole_number(high)).map(|(low, high)| (low, high, ""));
        let (low, high, unit) = numbers.or_else(|| durations(low, high)).ok_or_else(|| {
            SettingError(format!("`{text}` is not a range; write one like `50..91` or `30s..120s`"))
        })?;
        let (least, greatest) = closed(text, low, high, inclusive)?;
        Ok(Self::Drawn { least, spread: greatest - least, unit: unit.to_owned() })
    }
}

pub(crate) fn whole_number(text: &str) -> Option<u64> {
    let text = text.trim();
    let digits = text.replace('_', "");
    match digits.strip_prefix("0x") {
        Some(hex) => u64::from_str_radix(hex, 16).ok(),
        None if text.starts_with('_') => None,
        None => digits.parse().ok(),
    }
}

/// The two ends of `A..B` or `A..=B`, and whether `B` is included.
fn split_range(text: &str) -> Option<(&str, &str, bool)> {
    let (low, high) = text.split_once("..")?;
    Some(high.strip_prefix('=').map_or((low, high, false), |high| (low, high, true)))
}

/// The least and greatest members of the range written as `text`.
fn closed(text: &str, low: u64, high: u64, inclusive: bool) -> Result<(u64, u64), SettingError> {
    let greatest = if inclusive { Some(high) } else { high.checked_sub(1) };
    greatest.filter(|greatest| low <= *greatest).map(|greatest| (low, greatest)).ok_or_else(|| {
        SettingError(format!("`{text}` is empty; `A..B` runs from A up to, but not including, B"))
    })
}

/// Two durations as counts of the largest unit that measures both.
fn durations(low: &str, high: &str) -> Option<(u64, u64, &'static str)> {
    let nanos =
        |text: &str| crate::duration::parse_duration(text.trim()).ok().as_ref().map(Duration::as_nanos);
    let (low, high) = (u64::try_from(nanos(low)?).ok()?, u64::try_from(nanos(high)?).ok()?);
    [(1_000_000_000, "s"), (1_000_000, "ms"), (1_000, "us"), (1, "ns")]
        .into_iter()
        .find(|(size, _)| low % size == 0 && high % size == 0)
        .map(|(size, unit)| (low / size, high / size, unit))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn values(setting: &str, seeds: Range<u64>) -> Vec<String> {
        let setting: Setting = setting.parse().unwrap();
        seeds.map(|seed| setting.value("nodes", seed)).collect()
    }

    #[test]
    fn seeds_may_be_spelt_in_several_ways() {
        for text in ["0..40000", "0..40_000", " 0 .. 40000 ", "0..=39999", "40_000"] {
            assert_eq!(text.parse(), Ok(Seeds::new(0..40_000).unwrap()), "{text}");
        }
    }

    #[test]
    fn seeds_that_name_no_run_are_refused() {
        for text in ["", "0", "5..5", "9..3", "..4", "4..", "-1..4", "1.5", "0...4", "0-2000"] {
            assert!(text.parse::<Seeds>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_range_yields_each_of_its_members_and_nothing_else() {
        let drawn: BTreeSet<String> = values("50..54", 0..200).into_iter().collect();
        assert_eq!(Vec::from_iter(drawn), ["50", "51", "52", "53"]);
        let drawn: BTreeSet<String> = values("59s..=1m", 0..200).into_iter().collect();
        assert_eq!(Vec::from_iter(drawn), ["59s", "60s"]);
    }

    /// Stored sweeps name their runs by index, so these values may never change.
    #[test]
    fn draws_are_pinned() {
        assert_eq!(values("50..501", 0..4), ["153", "324", "419", "70"]);
    }

    #[test]
    fn text_that_is_no_range_is_kept() {
        for text in ["../peers", "007", "1_0_2", "5_000", "0xde_ad", " ", "padded "] {
            assert_eq!(values(text, 0..1), [text]);
        }
        assert!("50..".parse::<Setting>().is_err());
    }
}
