//! The digests of one file's lines. Users keep the ids that these lead to, so they must not change.
//!
//! A line is named by the first of these that tells it from all others:
//!
//! 1. its statement, without a wait's deadline or the names that its patterns bind, and the names of its function and of the
//!    arms around it, such as `Message::Ping`;
//! 2. the whole heads of the blocks around it, such as an `impl` or an `if`;
//! 3. its number among those that are still alike, and all the code from the first of them to the last.
//!
//! So a number counts only while nothing has moved among the numbered lines. Statements and blocks are read from the
//! layout, since the text may be a macro's. Misreading them leaves more lines to the last step.

use std::collections::BTreeMap;
use std::hash::Hasher;

use fnv::FnvHasher;

/// A line that is neither blank nor a comment.
struct Line<'a> {
    /// Its place among all the file's lines.
    index: usize,
    indentation: u8,
    code: &'a str,
    /// A digest of that code.
    text: u64,
}

/// Five bytes for each line: its indentation, and a digest that no other line of code in the file has.
pub(super) fn table(title: &str, text: &str) -> Vec<u8> {
    let text = super::variables::numbered(text.trim_start_matches('\u{feff}'));
    let lines = Vec::from_iter(text.lines().enumerate().filter_map(Line::new));
    let mut alike = BTreeMap::<u64, BTreeMap<u64, Vec<usize>>>::new();
    for (place, (key, heads)) in names(title, &lines).enumerate() {
        alike.entry(key).or_default().entry(heads).or_default().push(place);
    }
    let mut table = vec![[0; 5]; text.lines().count()];
    for (&key, by_heads) in &alike {
        for (&heads, places) in by_heads {
            let key = match places[..] {
                [first, .., last] => stretch(mix(key, heads), &lines[first..last]),
                _ if by_heads.len() > 1 => mix(key, heads),
                _ => key,
            };
            for (number, &place) in (1u32..).zip(places) {
                let digest = digest(key, &[&number.to_string(), &places.len().to_string()]);
                let [a, b, c, d] = ((digest >> 32 ^ digest) as u32).to_be_bytes();
                table[lines[place].index] = [lines[place].indentation, a, b, c, d];
            }
        }
    }
    table.into_flattened()
}

/// For each line, digests of its statement with its function and arms, and of the heads around it.
fn names(title: &str, lines: &[Line<'_>]) -> impl Iterator<Item = (u64, u64)> {
    /// The latest line at some indentation, with digests of its statement so far and of the heads around it.
    struct Level {
        place: usize,
        statement: u64,
        heads: u64,
        /// The place of its statement's first line.
        start: usize,
        /// The names of the arms that a line below it is in.
        arms: u64,
    }
    let (mut functions, mut levels) = (Vec::<(u8, &str)>::new(), Vec::<Level>::new());
    lines.iter().enumerate().map(move |(place, line)| {
        if let Some(name) = function_named_in(line.code) {
            functions.retain(|&(indentation, _)| indentation < line.indentation);
            functions.push((line.indentation, name));
        }
        let (depth, function) = functions.last().copied().unwrap_or_default();
        if functions.len() > 1 && line.indentation <= depth && line.code.ends_with('}') {
            functions.pop();
        }
        while levels.pop_if(|it| lines[it.place].indentation > line.indentation).is_some() {}
        let begun = levels.last().filter(|_| line.continues(&lines[place - 1]));
        // The statements of the previous branch are no part of a condition.
        let inner =
            |it: &Level| if line.code.starts_with("} else") { place..place } else { it.place + 1..place };
        let before = begun.map_or(0, |it| stretch(it.statement, &lines[inner(it)]));
        let start = begun.map_or(place, |it| it.start);
        levels.pop_if(|it| lines[it.place].indentation == line.indentation);
        let heads = levels.last().map_or(0, |it| mix(it.heads, it.statement));
        let around = levels.last().map_or(0, |it| it.arms);
        let arms =
            if line.code.contains("=>") { digest(around, &[arm_name(lines[start].code)]) } else { around };
        levels.push(Level { place, statement: mix(before, line.text), heads, start, arms });

        // A macro's site is its first line, and its arguments follow.
        let later = if line.code.ends_with(['(', '[']) { &lines[place + 1..] } else { &[] };
        let arguments = later.iter().take_while(|it| it.indentation > line.indentation).count();
        let arguments = if line.code.contains(DEADLINE) { &[] } else { &later[..arguments] };
        (digest(stretch(before ^ around, arguments), &[title, function, without_deadline(line.code)]), heads)
    })
}

impl<'a> Line<'a> {
    fn new((index, line): (usize, &'a str)) -> Option<Self> {
        let code = Some(line.trim()).filter(|it| !it.is_empty() && !it.starts_with("//"))?;
        let code = code.split_once(" //").map_or(code, |(code, _)| code.trim_end());
        let widths = line.bytes().map_while(|byte| [(b' ', 1), (b'\t', 4)].iter().find(|it| it.0 == byte));
        let indentation = widths.fold(0u8, |sum, it| sum.saturating_add(it.1));
        Some(Self { index, indentation, code, text: digest(0, &[without_deadline(code)]) })
    }

    /// Whether its statement began on an earlier line.
    fn continues(&self, previous: &Self) -> bool {
        let previous = previous.code;
        self.code.starts_with(['.', ')', ']', '}'])
            || !(previous.ends_with([';', ',', '(', '[', '{', '}'])
                || previous.ends_with("*/")
                || previous.starts_with('#'))
    }
}

const DEADLINE: &str = ".within(";

fn without_deadline(code: &str) -> &str {
    code.split_once(DEADLINE).map_or(code, |(wait, _)| wait)
}

fn function_named_in(code: &str) -> Option<&str> {
    let (before, after) = code.split_once("fn ")?;
    let is_qualifier = |word: &str| word.starts_with("pub") || ["const", "async", "unsafe"].contains(&word);
    after.split(['(', '<']).next().filter(|_| before.split_whitespace().all(is_qualifier))
}

/// The start of an arm's pattern, without the fields and the guard, which edits often change.
fn arm_name(code: &str) -> &str {
    code.split(['(', '{', ' ']).next().unwrap_or(code)
}

fn stretch(key: u64, lines: &[Line<'_>]) -> u64 {
    lines.iter().fold(key, |key, line| mix(key, line.text))
}

fn mix(key: u64, other: u64) -> u64 {
    (key.rotate_left(27) ^ other).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn digest(key: u64, parts: &[&str]) -> u64 {
    let mut hasher = FnvHasher::default();
    hasher.write(&key.to_le_bytes());
    for part in parts {
        hasher.write(part.as_bytes());
        hasher.write(&[0]);
    }
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The digests of the lines that have this text.
    fn digests(code: &str, text: &str) -> Vec<[u8; 4]> {
        let bytes = table("node/src/lib.rs", code);
        let all = code.lines().zip(bytes.as_chunks::<5>().0).filter(|(line, _)| line.contains(text));
        all.map(|(_, &[_, digest @ ..])| digest).collect()
    }

    const CODE: &str = "fn evict() {\n    a.unwrap();\n}\npub(crate) fn compact<T>() {\n    a.unwrap();\n}\n";

    #[test]
    fn a_digest_outlives_edits_of_other_lines() {
        let before = digests(CODE, "a.unwrap");
        assert_eq!(before, [[107, 39, 8, 230], [16, 14, 56, 250]], "users keep ids");
        for edited in [
            format!("\u{feff}// A comment.\nfn other() {{\n    b.unwrap();\n}}\n{CODE}"),
            CODE.replace("    a", "    b.unwrap();\n    // A fn that is no function.\n        a"),
            CODE.replace(
                "    a.unwrap();",
                "    fn inner() {\n    }\n    /* Why. */\n    a.unwrap(); // Known.",
            ),
            CODE.replace('\n', "\r\n").replace("    ", "\t"),
        ] {
            assert_eq!(digests(&edited, "a.unwrap"), before, "{edited}");
        }
        let branch = |body| digests(&format!("if a {{\n  {body};\n}} else if b.unwrap() {{\n}}"), "unwrap");
        assert_eq!(branch("one()"), branch("other()"));
        let wait = |limit| digests(&format!("sim.wait(it).within({limit})?;"), "wait");
        assert_eq!(wait("secs(1)"), wait("secs(2)"));
    }

    #[test]
    fn a_wait_keeps_its_digest_whatever_its_patterns_call_their_variables() {
        let wait = |condition: &str| digests(&format!("sim.wait({condition})\n  .here()?;"), "here");
        let conditions = [
            "event!(Got($) => $)",
            "event!(Got($) => $).on(n)",
            "event!(Got($) => $).on(other)",
            "event!(Got($, _) if *$ > limit)",
            "event!(Got($, _) if *$ > other)",
            "event!(Got(_, $) if *$ > limit)",
            "event!(Got($) if $.n == \"n)\")",
            "event!(Got(true))",
            "event!(Got(false))",
            "event!($ if $.is_ok())",
            "\n  sent!(Ask { id: $, .. } if $ > 1)\n    .or(event!(Got($) => $)),\n",
            "event!(Got { id: $, .. } => $)",
            "event!(Got { peer: $, .. } => $)",
        ];
        let named = |name| conditions.map(|condition| wait(&condition.replace('$', name)));
        assert_eq!(named("n"), named("report"));
        assert_eq!(BTreeSet::from(named("n")).len(), conditions.len());
        assert_eq!(wait("event!(Got { id } => id)"), wait("event!(Got { id: got } => got)"));
    }

    #[test]
    fn like_lines_keep_their_digests_if_their_impls_change_places() {
        let [ping, pong] =
            ["Ping", "Pong"].map(|it| format!("impl {it} {{\n fn decode() {{\n  a.unwrap();\n }}\n}}\n"));
        let mut swapped = digests(&format!("{pong}{ping}"), "unwrap");
        swapped.reverse();
        assert_eq!(digests(&(ping + &pong), "unwrap"), swapped);
    }

    #[test]
    fn a_new_line_never_takes_the_digest_of_an_old_one() {
        let mut all = BTreeSet::new();
        for count in 1..20 {
            let code = format!("fn evict() {{\n{}}}", "a.unwrap();\n".repeat(count));
            assert!(digests(&code, "unwrap").into_iter().all(|digest| all.insert(digest)));
        }
    }

    /// The digests of the lines marked `here` in a function with these statements, in which `$` stands for each name.
    fn in_order(statement: &str, names: &[&str], between: &str) -> Vec<[u8; 4]> {
        let statements = Vec::from_iter(names.iter().map(|name| statement.replace('$', name)));
        digests(&format!("fn evict() {{\n{}}}\n", statements.join(between)), "here")
    }

    const STATEMENTS: [&str; 6] = [
        "  $\n    .first()\n    .here();\n",
        "  let it = find(\n    $,\n    1,\n  )\n  .here();\n",
        "  all\n    .find(|it| {\n      $;\n      true\n    })\n    .here();\n",
        "  let $ = // Why.\n    here();\n",
        "  here!(\n    $,\n  );\n",
        "  $ => {\n    count += 1;\n    here();\n  }\n",
    ];

    #[test]
    fn statements_that_change_places_keep_their_digests() {
        for statement in STATEMENTS {
            let mut swapped = in_order(statement, &["b", "a"], "  // New.\n  other();\n");
            swapped.reverse();
            assert_ne!(swapped[0], swapped[1], "{statement}");
            assert_eq!(in_order(statement, &["a", "b"], ""), swapped, "{statement}");
        }
    }

    #[test]
    fn no_statement_takes_the_digest_of_another_in_any_order() {
        let obscure = [
            "  let it = $;\n  here();\n",
            "$\n.here();\n",
            "  here(|| {\n    $\n  });\n",
            "if $ {\nhere()\n}\n",
        ];
        for statement in STATEMENTS.into_iter().chain(obscure) {
            let mut owners = BTreeMap::new();
            for order in ["a b", "b a", "a b c", "a c b", "b a c", "b c a", "c a b", "c b a"] {
                let names = Vec::from_iter(order.split(' '));
                for (digest, name) in in_order(statement, &names, "").into_iter().zip(names) {
                    assert_eq!(*owners.entry(digest).or_insert(name), name, "{order}: {statement}");
                }
            }
        }
    }

    #[test]
    fn a_statement_in_an_arm_has_a_digest_of_its_own_whatever_the_other_arms_have() {
        for arm in [
            "  $(it) => {\n    here();\n  }\n",
            "  $ {\n    it,\n  } => {\n    if it {\n      here();\n    }\n  }\n",
        ] {
            let alone = ["Ping", "Pong"].map(|name| in_order(arm, &[name], "")[0]);
            assert_ne!(alone[0], alone[1], "{arm}");
            assert_eq!(in_order(arm, &["Ping", "Pong"], ""), alone, "{arm}");
            assert_eq!(in_order(&arm.replace("it", "renamed"), &["Ping", "Pong"], ""), alone, "{arm}");
        }
    }

    #[test]
    fn a_statement_that_replaces_another_has_its_own_digest() {
        for statement in &STATEMENTS[..5] {
            assert_ne!(in_order(statement, &["a"], ""), in_order(statement, &["b"], ""), "{statement}");
        }
    }
}
