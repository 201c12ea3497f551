//! Every test that the documentation names beside a promise exists.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

/// The text of every file with this extension beneath a directory.
fn texts(directory: &Path, extension: &str) -> String {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let text = |path: std::path::PathBuf| match path.extension() {
        Some(found) if found == extension => fs::read_to_string(path).unwrap(),
        None if path.is_dir() && !path.ends_with("node_modules") => texts(&path, extension),
        _ => String::new(),
    };
    paths.map(text).collect()
}

fn is_in_name(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

#[test]
fn each_test_named_beside_a_promise_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let code = ["crates", "examples", "tests"].map(|directory| texts(&root.join(directory), "rs")).concat();
    let words: HashSet<_> = code.split(|character| !is_in_name(character)).collect();

    let docs = texts(&root.join("docs"), "md");
    let tables = docs.split("\n\n").filter(|block| block.starts_with("| Promise |"));
    let quoted = tables.flat_map(|table| table.split('`').skip(1).step_by(2));
    let tests: Vec<_> = quoted.filter(|name| name.contains('_') && name.chars().all(is_in_name)).collect();

    let missing: Vec<_> = tests.iter().filter(|name| !words.contains(*name)).collect();
    assert!(!tests.is_empty() && missing.is_empty(), "docs/ names tests that do not exist: {missing:?}");
}
