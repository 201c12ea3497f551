//! Writes the sample files that `seedbed-format` keeps, from real runs.

use std::fs;
use std::path::Path;

use crate::fixture::Project;

#[test]
#[ignore = "rewrites checked-in files; only for a change of format version"]
fn regenerate() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../seedbed-format/tests/samples");
    let project = Project::new();
    for (name, outcome, arguments) in [
        ("pass", "pass", "duplicate --seed 7 --set fixed=true --traces"),
        ("long", "fail", "long --seed 7"),
        ("fail", "fail", "duplicate --strategy dense --seeds 0..300 --fail-fast"),
        ("diverged", "diverged", "leak --seed 7"),
        ("inconclusive", "inconclusive", "hoard --seed 7"),
    ] {
        let verdict = project.run(arguments).last("verdict");
        assert_eq!(verdict["outcome"], outcome);
        let file = project.path(verdict["artifact"].as_str().unwrap());
        fs::copy(file, samples.join(format!("{name}-6.seedbed"))).unwrap();
    }
}
