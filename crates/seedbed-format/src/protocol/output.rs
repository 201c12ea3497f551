//! Making what nodes print safe to show, whether a build or a report shows it.

/// `text` with a character spelled out wherever a CI service would read a command from its job's output.
///
/// GitHub Actions obeys `::name::` at the start of a line, even an indented one, and `##[name]` anywhere. Azure
/// Pipelines and TeamCity have their own words between `##` and `[`.
pub fn without_ci_commands(text: &str) -> String {
    let inert = |line: &str| {
        let line =
            if line.trim_start().starts_with("::") { line.replacen(':', "\\u{3a}", 1) } else { line.into() };
        let spell_out =
            |line: String, word| line.replace(&format!("##{word}["), &format!("##{word}\\u{{5b}}"));
        ["", "vso", "teamcity"].into_iter().fold(line, spell_out)
    };
    text.split_inclusive(['\n', '\r']).map(inert).collect()
}

#[test]
fn no_line_holds_a_command_for_a_ci_service() {
    let text = "std::fmt\n  ::error::a\r::stop-commands::b\nc ##[error]d ##vso[task.complete]";
    let inert = "std::fmt\n  \\u{3a}:error::a\r\\u{3a}:stop-commands::b\nc ##\\u{5b}error]d ##vso\\u{5b}task.complete]";
    assert_eq!(without_ci_commands(text), inert);
}
