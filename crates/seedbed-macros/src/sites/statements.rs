//! The digests of one file's statements. Users keep the ids that these lead to, so they must not change.
//!
//! A statement is cut into *pieces* at its blocks. A piece is named by:
//!
//! 1. the heads of all the blocks around it, where that of a function, a module or a trait is only its name;
//! 2. its statement as far as its own end, without a wait's deadline, the names that a wait's patterns bind, or an earlier
//!    branch of its `if`;
//! 3. if others are still alike, its number among them, and all the code from the first of them to the last.
//!
//! So a number counts only while nothing has moved among the numbered pieces. Statements are read from the tokens alone,
//! since the text may be a macro's.

use std::collections::BTreeMap;
use std::ops::Range;

use super::macros::is_foreign_call;
use super::tokens::{Token, digest, outermost};

/// The tokens at which the compiler places nothing.
const NO_PLACES: [&str; 9] = [")", "]", "}", "{", ",", ";", ".", ":", "="];

/// The table that `seedbed_sim::panics::sites` reads, where its layout is given.
pub(super) fn table(title: &str, tokens: &[Token<'_>]) -> Vec<u8> {
    let mut table = Vec::new();
    let places = places(title, tokens);
    let runs = places.chunk_by(|one, next| {
        (one.line, one.piece, one.is_shared) == (next.line, next.piece, next.is_shared)
    });
    for run in runs.flat_map(|run| run.chunks(u8::MAX.into())) {
        table.extend([run[0].line, run[0].piece, run[0].number].map(u32::to_le_bytes).as_flattened());
        table.extend([run[0].is_shared.into(), run.len() as u8]);
        table.extend(
            run.iter()
                .flat_map(|it| it.column)
                .flat_map(|it| u16::try_from(it).unwrap_or(u16::MAX).to_le_bytes()),
        );
    }
    table
}

/// A token at which a failure may be.
struct Place {
    line: u32,
    column: [u32; 2],
    /// The digest of its piece.
    piece: u32,
    /// Its number in that piece.
    number: u32,
    /// Whether failures of several places may be given this one.
    is_shared: bool,
}

fn places(title: &str, tokens: &[Token<'_>]) -> Vec<Place> {
    let mut reader = Reader { tokens, pieces: Vec::new() };
    reader.read_block(0..tokens.len(), digest(0, [title]));
    reader.number_like_pieces();
    let mut places = Vec::new();
    for Piece { key, members } in reader.pieces {
        let members = members.into_iter().filter(|&at| !NO_PLACES.contains(&tokens[at].text));
        for (number, at) in (0..).zip(members) {
            let Token { line, column, is_misplaced, .. } = tokens[at];
            let is_shared = is_misplaced || is_foreign_call(&tokens[at..]);
            places.push(Place { line, column, piece: ((key >> 32 ^ key) as u32).max(1), number, is_shared });
        }
    }
    places
}

struct Piece {
    key: u64,
    /// The places of its tokens in the file. There is at least one.
    members: Vec<usize>,
}

struct Reader<'a> {
    tokens: &'a [Token<'a>],
    pieces: Vec<Piece>,
}

impl<'a> Reader<'a> {
    fn text(&self, at: usize) -> &'a str {
        self.tokens.get(at).map_or("", |it| it.text)
    }

    fn is_arrow(&self, at: usize) -> bool {
        (self.text(at), self.text(at + 1)) == ("=", ">")
    }

    /// Reads the statements or the arms of a block, given the digest of the heads around them.
    fn read_block(&mut self, block: Range<usize>, heads: u64) {
        let has_arms = outermost(self.tokens, block.clone()).any(|at| self.is_arrow(at));
        let (mut start, mut arm) = (block.start, None);
        for at in outermost(self.tokens, block.clone()) {
            let (text, next) = (self.text(at), at + 1 + self.tokens[at].reach);
            if has_arms && arm.is_none() && text != ";" {
                if self.is_arrow(at) {
                    (arm, start) = (Some(self.read_statement(start..at, heads)), at + 2);
                } else if at == start && text == "," {
                    start = next;
                }
            } else if text == ";" || has_arms && text == "," {
                self.read_statement(start..at, arm.take().unwrap_or(heads));
                start = next;
            } else if text == "{" && !["else", ".", "?", "=", "in", "as"].contains(&self.text(next)) {
                match arm.take() {
                    // A formatter adds and removes these braces.
                    Some(arm) if at == start => self.read_block(at + 1..next - 1, arm),
                    arm => _ = self.read_statement(start..next, arm.unwrap_or(heads)),
                }
                start = next;
            }
        }
        self.read_statement(start..block.end, arm.unwrap_or(heads));
    }

    /// Returns its digest.
    fn read_statement(&mut self, statement: Range<usize>, heads: u64) -> u64 {
        let (mut key, mut members, mut at, mut end_of_wait) = (heads, Vec::new(), statement.start, 0);
        while at < statement.end {
            let end = at + self.tokens[at].reach;
            members.push(at);
            match (self.text(at.wrapping_sub(1)), self.text(at)) {
                ("wait", "(") => end_of_wait = end,
                ("within", "(") if end_of_wait > 0 => at = end,
                (_, "{") if at > end_of_wait => {
                    let item = members.array_windows().map(|pair| pair.map(|it| self.tokens[it]));
                    let item = { item }.find(|[keyword, name]| {
                        ["fn", "mod", "trait"].contains(&keyword.text) && name.is_word()
                    });
                    key = self.add_piece(key, std::mem::take(&mut members));
                    self.read_block(at + 1..end, item.map_or(key, |it| digest(heads, it.map(|it| it.text))));
                    if end + 1 < statement.end && self.text(end + 1) != "else" || self.is_arrow(end + 1) {
                        key = digest(key, self.tokens[at..end].iter().map(|it| it.text));
                    }
                    at = end;
                }
                _ => {}
            }
            at += 1;
        }
        self.add_piece(key, members)
    }

    /// Returns its digest, given that of what comes before it.
    fn add_piece(&mut self, before: u64, members: Vec<usize>) -> u64 {
        if members.is_empty() {
            return before;
        }
        let (mut text, mut follows_word) = (String::new(), false);
        for token in members.iter().map(|&at| self.tokens[at]) {
            text.extend((follows_word && token.is_word()).then_some(' '));
            text += token.text;
            follows_word = token.is_word();
        }
        let key = digest(before, [super::variables::numbered(&text).as_str()]);
        self.pieces.push(Piece { key, members });
        key
    }

    fn number_like_pieces(&mut self) {
        let mut alike = BTreeMap::<u64, Vec<&mut Piece>>::new();
        self.pieces.iter_mut().for_each(|piece| alike.entry(piece.key).or_default().push(piece));
        for (key, pieces) in alike {
            let [first, .., last] = &pieces[..] else { continue };
            let between = &self.tokens[first.members[0]..last.members[0]];
            let mut key =
                digest(key, between.iter().map(|it| it.text).filter(|it| !["{", "}", ","].contains(it)));
            for piece in pieces {
                key = digest(key, ["next"]);
                piece.key = key;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::sites::tokens;

    type Site = (u32, u32);

    /// The sites of the tokens that have this text.
    fn digests(code: &str, text: &str) -> Vec<Site> {
        let tokens = tokens::of(code);
        let places = places("node/src/lib.rs", &tokens);
        let place =
            |token: &Token<'_>| places.iter().find(|it| (it.line, it.column) == (token.line, token.column));
        tokens
            .iter()
            .filter(|it| it.text == text)
            .map(|it| place(it).unwrap())
            .map(|it| (it.piece, it.number))
            .collect()
    }

    const CODE: &str = "fn evict() {\n    a.unwrap();\n}\npub(crate) fn compact<T>() {\n    a.unwrap();\n}\n";

    #[test]
    fn a_digest_outlives_edits_of_other_lines() {
        let before = digests(CODE, "a");
        assert_eq!(before, [(292_118_233, 0), (271_150_211, 0)], "users keep ids");
        for edited in [
            format!("\u{feff}// A comment.\nfn other() {{\n    b.unwrap();\n}}\n{CODE}"),
            CODE.replace("    a", "    b.unwrap();\n    // A fn that is no function.\n        a"),
            CODE.replace(
                "    a.unwrap();",
                "    fn inner() {\n    }\n    /* Why. */\n    a.unwrap(); // Known.",
            ),
            CODE.replace('\n', "\r\n").replace("    ", "\t"),
        ] {
            assert_eq!(digests(&edited, "a"), before, "{edited}");
        }
        let branch = |body| digests(&format!("if a {{\n  {body};\n}} else if b.unwrap() {{\n}}"), "unwrap");
        assert_eq!(branch("one()"), branch("other()"));
        let wait = |limit| digests(&format!("sim.wait(it).within({limit})?;"), "wait");
        assert_eq!(wait("secs(1)"), wait("secs(2)"));
    }

    #[test]
    fn a_wait_keeps_its_digest_whatever_its_patterns_call_their_variables() {
        let wait = |condition: &str| digests(&format!("sim.wait({condition})\n  .here()?;"), "wait");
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
    fn in_order(statement: &str, names: &[&str], between: &str) -> Vec<Site> {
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
            assert_ne!(in_order(&arm.replace("it", "renamed"), &["Ping", "Pong"], ""), alone, "{arm}");
        }
    }

    #[test]
    fn a_statement_that_replaces_another_has_its_own_digest() {
        for statement in &STATEMENTS[..5] {
            assert_ne!(in_order(statement, &["a"], ""), in_order(statement, &["b"], ""), "{statement}");
        }
    }

    #[test]
    fn no_site_passes_to_a_like_statement_under_other_heads() {
        let blocks = [
            "if a { $ } else { other() }",
            "if a { other() } else { $ }",
            "if a { other() } else if b { $ }",
            "if b { $ }",
            "for it in all { $ }",
            "match it { Ping(0) => { $ } Ping(1) => other() }",
            "match it { Ping(0) => other(), Ping(1) => { $ } }",
            "match it { Ping { id: 0 } => { $ } }",
            "match it { Ping { id: 1 } => { $ } }",
            "match it { Ping { id: 1 } if a => { $ } }",
            "if let Ping { id: 0 } = it { $ }",
            "if let Ping { id: 1 } = it { $ }",
            "spawn(async move { $ });",
            "within(limit, async { $ });",
            "impl<A, B> Ping<A, B> { fn decode() { $ } }",
            "impl<A, B> Pong<A, B> { fn decode() { $ } }",
            "mod ping { fn decode() { $ } }",
            "mod pong { fn decode() { $ } }",
        ];
        let mut all = BTreeSet::new();
        for (outer, inner) in blocks.iter().flat_map(|outer| blocks.map(|inner| (outer, inner))) {
            let code = outer.replace('$', inner).replace('$', "it.here();");
            assert!(all.insert(in_order(&code, &[""], "")[0]), "{code}");
        }
    }

    #[test]
    fn a_formatter_changes_no_site() {
        for [before, after] in [
            ["a.first().here();", "a\n  .first()\n\t.here();"],
            ["find(a, [b]).here();", "#[allow(x)] find(\n  a,\n  [b,],\n)\n.here();"],
            ["all.map(|it| it.here()).here();", "all.map(|it| {\n it.here()\n})\n.here();"],
            ["match a { A => here(), B => here() }", "match a { A => { here() } B => { here() }, }"],
            ["let A = a else { return here() };", "let A = a else {\n return here();\n};"],
            [
                "impl<T> A for T where T: B { fn f() { here() } }",
                "impl<T,> A for T where T: B, { fn f() { here() } }",
            ],
            ["here(\"a \\\n  b\");", "here(\"a \\\r\n      b\");"],
        ] {
            assert_eq!(in_order(before, &[""], ""), in_order(after, &[""], ""), "{before}");
        }
    }

    /// Whether the first token of a call is shared, in a file that begins with `items`.
    fn is_shared(items: &str, call: &str) -> bool {
        let code = format!("{items}\nfn f() {{\n{call};\n}}");
        let tokens = tokens::of(&code);
        places("a.rs", &tokens).iter().find(|it| it.line == 3).unwrap().is_shared
    }

    #[test]
    fn a_macros_call_is_shared_unless_the_macro_is_the_standard_librarys() {
        for call in
            ["look_up!(a)", "tokio::select! { a }", "::a::b::c![]", "other::assert!(a)", "a::b::panic!()"]
        {
            assert!(is_shared("", call), "{call}");
        }
        for call in ["assert!(a)", "std::assert_eq!(a, b)", "::core::panic!()", "a.unwrap()", "a != (b)"] {
            assert!(!is_shared("use std::assert; use other::panic::Hook;", call), "{call}");
        }
    }

    #[test]
    fn no_other_item_makes_a_call_shared() {
        for name in ["assert", "assert_eq", "panic", "vec"] {
            for items in [
                "#[cfg(test)] mod tests { use other::$; }",
                "#[cfg(test)] use other::{a, $};",
                "use {std::$, other::a};",
                "use crate::$;",
                "fn evens() -> impl Iterator + use<'_> { $!(a); b }",
                "mod other { macro_rules! $ { () => {} } }",
            ] {
                assert!(!is_shared(&items.replace('$', name), &format!("{name}!(a)")), "{name}: {items}");
            }
        }
    }

    #[test]
    fn a_token_whose_column_cannot_be_counted_is_shared() {
        assert!(is_shared("", "\t/* é */ a[0]") && is_shared("", "/* 種 */ a[0]"));
        assert!(!is_shared("\t// é", "/* é */ a[0]") && !is_shared("", "\ta[0]"));
    }

    #[test]
    fn any_text_has_a_table() {
        let parts = ["{", "}", "(", ")", "|", "=>", ",", "#[", "within", "macro_rules! m", "\"é"];
        for number in 0..parts.len().pow(5) {
            let code =
                String::from_iter((0..5).map(|place| parts[number / parts.len().pow(place) % parts.len()]));
            assert_eq!(digests(&code, "here"), [], "{code}");
        }
    }
}
