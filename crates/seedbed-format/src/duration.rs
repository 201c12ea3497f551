//! Reading lengths of time from users' text.

use std::time::Duration;

use humantime::DurationError;

/// Reads a duration such as `90s` or `1h 30min`.
///
/// Use this instead of `humantime::parse_duration`, which panics if the terms add up to exactly 2^64 seconds.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    let letters: Vec<char> = text.chars().collect();
    let terms = letters.chunk_by(|one, next| !one.is_alphabetic() || next.is_alphabetic());
    let mut lengths = terms.map_while(|term| humantime::parse_duration(&String::from_iter(term)).ok());
    lengths.try_fold(Duration::ZERO, Duration::checked_add).ok_or(DurationError::NumberOverflow)?;
    humantime::parse_duration(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_just_overflows_is_an_error() {
        for text in [
            "18446744073709551615s 1000ms",
            "500ms500ms18446744073709551614s500ms 500000µs",
            "1 8446744073709551615.5s\u{a0}0.5s",
        ] {
            assert_eq!(parse_duration(text), Err(DurationError::NumberOverflow), "{text}");
        }
        assert_eq!(parse_duration("18446744073709551615s 999999999ns"), Ok(Duration::MAX));
        assert_eq!(parse_duration(" 1h 30min "), Ok(Duration::from_secs(5400)));
    }
}
