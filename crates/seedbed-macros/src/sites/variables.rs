//! Takes the names of variables out of the patterns of waits, so that renaming one changes no site.

const WAIT: &str = ".wait(";
const MACROS: [&str; 4] = ["event!", "packet!", "sent!", "delivered!"];

/// A file's text, with the same lines, in which each variable that a wait's pattern binds is a number.
pub(super) fn numbered(text: &str) -> String {
    let mut parts = text.split(WAIT);
    let mut result = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        result += WAIT;
        let rest = copy_condition(part, &mut result);
        result += rest;
    }
    result
}

/// The arguments of one of [`MACROS`].
struct Pattern<'a> {
    /// How many brackets are open around the macro.
    depth: usize,
    variables: Vec<&'a str>,
    /// Whether its guard and its value have yet to begin.
    binds: bool,
}

/// Copies the condition at the start of `text`, and returns what follows it.
fn copy_condition<'a>(mut text: &'a str, result: &mut String) -> &'a str {
    let (mut brackets, mut pattern) = (Vec::new(), None::<Pattern<'_>>);
    while let Some((token, rest)) = split_token(text) {
        match token {
            "(" | "[" | "{" => {
                if MACROS.iter().any(|name| result.ends_with(name)) {
                    pattern = Some(Pattern { depth: brackets.len(), variables: Vec::new(), binds: true });
                }
                brackets.push(token);
            }
            ")" | "]" | "}" if brackets.pop().is_some() => {
                _ = pattern.take_if(|it| it.depth == brackets.len())
            }
            ")" | "]" | "}" | ";" => break,
            _ => {}
        }
        let (before, after) = (result.trim_end(), rest.trim_start());
        let is_variable = token.starts_with(|first: char| first.is_lowercase() || first == '_')
            && !["_", "if", "ref", "mut", "true", "false"].contains(&token)
            && !(before.ends_with(['.', '\'']) && !before.ends_with("..") || before.ends_with("::"))
            && (!after.starts_with(['(', ':', '!']) || after.starts_with("!="));
        let is_field = brackets.last() == Some(&"{") && !before.ends_with(':');
        let number = pattern.as_mut().and_then(|Pattern { variables, binds, .. }| {
            *binds &= token != "if" && !text.starts_with("=>");
            if *binds && is_variable {
                variables.push(token);
                result.extend(is_field.then(|| format!("{token}:")));
            }
            variables.iter().position(|&name| is_variable && name == token)
        });
        *result += &number.map_or(token.into(), |number| format!("${number}"));
        text = rest;
    }
    text
}

/// Splits off a word, a string, or else one character.
fn split_token(text: &str) -> Option<(&str, &str)> {
    let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
    let length = match text.chars().next()? {
        '"' => text[1..].find('"')? + 2,
        first if is_in_word(first) => text.find(|it| !is_in_word(it))?,
        first => first.len_utf8(),
    };
    Some(text.split_at(length))
}
