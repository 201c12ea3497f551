//! Hints for misspelt names, so that every "unknown name" error reads the same way.

use crate::protocol::ScenarioListing;

/// Says what the user probably meant by `wrong`: the nearest of `known`, or else all of them.
///
/// ```
/// let hint = seedbed_format::suggest("netwrok", ["network", "storm"]);
/// assert_eq!(hint, "did you mean `network`?");
/// ```
pub fn suggest<'a>(wrong: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    const LISTED_MAX: usize = 12;
    let known: Vec<&str> = known.into_iter().collect();
    match nearest(wrong, &known) {
        Some(name) => format!("did you mean `{name}`?"),
        None if known.is_empty() => "there are none".to_owned(),
        None if known.len() > LISTED_MAX => {
            format!(
                "expected one of `{}`, or {} more",
                known[..LISTED_MAX].join("`, `"),
                known.len() - LISTED_MAX
            )
        }
        None => format!("expected one of `{}`", known.join("`, `")),
    }
}

/// As [`suggest`], for a scenario. A name like no other is probably in another of the package's test targets.
pub fn suggest_scenario(wrong: &str, scenarios: &[ScenarioListing]) -> String {
    let known: Vec<_> = scenarios.iter().map(|scenario| scenario.name.as_str()).collect();
    let hint = suggest(wrong, known.iter().copied());
    match (nearest(wrong, &known), scenarios.first()) {
        (None, Some(ScenarioListing { origin, .. })) => {
            format!("{hint}; for a test target other than `{}`, add --test NAME", origin.target)
        }
        _ => hint,
    }
}

fn nearest<'a>(wrong: &str, known: &[&'a str]) -> Option<&'a str> {
    let wrong = wrong.to_lowercase();
    let distances = known.iter().map(|&name| {
        // Test names carry their module's path, which people leave out.
        let last = name.rsplit("::").next().unwrap_or(name).to_lowercase();
        let distance = |name: &str| strsim::damerau_levenshtein(&wrong, name);
        (distance(&last).min(distance(name)), name)
    });
    distances
        .filter(|(distance, _)| *distance <= wrong.chars().count().div_ceil(3))
        .min()
        .map(|(_, name)| name)
}

#[cfg(test)]
mod tests {
    use super::suggest;

    #[test]
    fn a_name_without_its_module_is_recognised() {
        assert_eq!(suggest("crossed", ["storm", "races::crossed"]), "did you mean `races::crossed`?");
    }

    #[test]
    fn a_name_like_no_other_gets_the_list() {
        assert_eq!(suggest("zzz", ["network", "storm"]), "expected one of `network`, `storm`");
    }
}
