//! The text of a pattern, without what an edit can change while the pattern still means the same.

/// Words in lower case that name no variable.
const RESERVED: [&str; 22] = [
    "as", "bool", "char", "else", "f32", "f64", "false", "i128", "i16", "i32", "i64", "i8", "if", "isize",
    "true", "u128", "u16", "u32", "u64", "u8", "usize", "self",
];

/// The text on one line, with the variables that the pattern binds named by their places: after the field that binds one, or
/// else `a`, `b` and so on. One that is not used again is `_`. The scenario's variables in a guard say what is awaited, and stay.
pub(crate) fn outline(text: &str) -> String {
    let mut tokens = split(text);
    // A comma after the last item comes and goes with the breaking of lines.
    for place in (0..tokens.len()).rev() {
        if tokens[place].text == ","
            && tokens.get(place + 1).is_some_and(|next| matches!(next.text, "}" | ")" | "]"))
        {
            tokens.remove(place);
        }
    }
    let text_at = |place: usize| tokens.get(place).map_or("", |token| token.text);
    let is_variable = |place: usize| {
        let text = text_at(place);
        text.starts_with(|first: char| first.is_lowercase() || first == '_')
            && !RESERVED.contains(&text)
            && !matches!(text, "_" | "ref" | "mut")
            && !matches!(text_at(place.wrapping_sub(1)), "." | "::")
            && !matches!(text_at(place + 1), "(" | "::" | ":" | "!")
    };
    let guard = tokens.iter().position(|token| token.text == "if").unwrap_or(tokens.len());

    let (mut outline, mut names, mut letters) = (String::new(), Vec::new(), ('a'..='z').cycle());
    let mut brackets = Vec::new();
    for (place, &Token { text, is_spaced }) in tokens.iter().enumerate() {
        let previous = text_at(place.wrapping_sub(1));
        match text {
            "{" | "(" | "[" => brackets.push(text),
            "}" | ")" | "]" => _ = brackets.pop(),
            _ => {}
        }
        let is_field = place < guard && brackets.last() == Some(&"{");
        if is_field && text == ":" && is_variable(place + 1) && matches!(text_at(place + 2), "," | "}") {
            // `id: got` is written as `id`.
            names.push((text_at(place + 1), previous.to_owned()));
            continue;
        }
        if is_field && previous == ":" && is_variable(place) && matches!(text_at(place + 1), "," | "}") {
            continue;
        }
        let is_spaced = is_spaced && !matches!(previous, "(" | "[") && !matches!(text, ")" | "]" | ".");
        outline.extend((is_spaced && place > 0).then_some(' '));
        if place < guard && is_variable(place) && names.iter().all(|(name, _)| *name != text) {
            let is_used = (place + 1..tokens.len()).any(|later| is_variable(later) && text_at(later) == text);
            let name = match () {
                () if is_field && matches!(previous, "{" | ",") => text.to_owned(),
                () if is_used => letters.next().expect("they go round").to_string(),
                () => "_".into(),
            };
            names.push((text, name));
        }
        let name = names.iter().find(|(name, _)| *name == text && is_variable(place));
        outline += name.map_or(text, |(_, name)| name);
    }
    outline
}

#[derive(Clone, Copy)]
struct Token<'a> {
    text: &'a str,
    /// Whether white space comes before it.
    is_spaced: bool,
}

/// Splits Rust's text into words, quoted literals and punctuation.
fn split(mut text: &str) -> Vec<Token<'_>> {
    let is_in_word = |c: char| c.is_alphanumeric() || c == '_';
    let mut tokens = Vec::new();
    while let rest = text.trim_start()
        && let Some(first) = rest.chars().next()
    {
        let length = match first {
            '"' | '\'' => {
                let mut is_escaped = false;
                let closes = |c| {
                    !std::mem::replace(&mut is_escaped, false) && {
                        is_escaped = c == '\\';
                        c == first
                    }
                };
                rest[1..].find(closes).map_or(rest.len(), |end| end + 2)
            }
            _ if is_in_word(first) => rest.find(|c| !is_in_word(c)).unwrap_or(rest.len()),
            _ if ["::", "..", "!="].iter().any(|pair| rest.starts_with(pair)) => 2,
            _ => first.len_utf8(),
        };
        tokens.push(Token { text: &rest[..length], is_spaced: rest.len() < text.len() });
        text = &rest[length..];
    }
    tokens
}

#[cfg(test)]
mod tests {
    use super::outline;

    #[test]
    fn a_pattern_keeps_its_outline_whatever_its_variables_are_called() {
        for (texts, expected) in [
            (["Event::Reported(n)", "Event::Reported(report)"], "Event::Reported(_)"),
            (["Got(n) if *n > limit", "Got(count) if\n*count > limit"], "Got(a) if *a > limit"),
            (
                ["Asked { id, .. } if *id == x.id", "Asked { id: got, .. } if *got == x.id"],
                "Asked { id, .. } if *id == x.id",
            ),
            (["Lost { by: Some(n) }", "Lost {\n    by: Some(peer),\n}"], "Lost { by: Some(_) }"),
            ([r#"text if text != "a \" b""#, r#"t if t != "a \" b""#], r#"a if a != "a \" b""#),
        ] {
            assert_eq!(texts.map(outline), [expected; 2]);
        }
    }

    #[test]
    fn a_pattern_without_variables_is_its_own_outline() {
        for text in
            ["Event::Tick", "Got('é' | 'b')", "Nodes { part: 2.., .. }", "Done { ok: true, .. }", "_", "()"]
        {
            assert_eq!(outline(text), text);
        }
    }
}
