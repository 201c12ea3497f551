//! Finds the `sometimes` and `after_each` checks in a piece of code, so that they are known even if no run reaches them.
//!
//! It reads tokens and not syntax, so that it also finds calls inside macros.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::{Expr, LitStr, Token};

/// The predicates of the `cfg`s around something. Tokens do not outlive one expansion, so they are text.
pub(crate) type Conditions = BTreeSet<String>;

/// How a name is written.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Form {
    Bare,
    /// After `::`, with the name before that if there is one.
    Path(Option<String>),
    /// After a dot, and before arguments.
    Method,
}

/// An expression, as far as it can give a check its name.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Value {
    Text(String),
    /// A variable, or the end of a path.
    Name(String, Form),
    /// An argument of the macro that it stands in.
    OfMacro,
    #[default]
    Computed,
}

impl Value {
    fn of(tokens: &[TokenTree]) -> Self {
        let is_of_path =
            |token: &TokenTree| matches!(token, TokenTree::Ident(_)) || is(token, ":") || is(token, "$");
        match tokens {
            [and, rest @ ..] if is(and, "&") => Self::of(rest),
            [dollar, TokenTree::Ident(_)] if is(dollar, "$") => Self::OfMacro,
            [path @ .., TokenTree::Ident(name)] if path.iter().all(is_of_path) => {
                Self::Name(name.to_string(), form(path, &[]).unwrap_or(Form::Bare))
            }
            [only] => {
                syn::parse2::<LitStr>(only.clone().into()).map_or(Self::Computed, |it| Self::Text(it.value()))
            }
            _ => Self::Computed,
        }
    }
}

/// A call of a function, a method or a macro.
pub(crate) struct Call {
    pub name: String,
    pub form: Form,
    pub arguments: Vec<Value>,
    pub conditions: Conditions,
}

impl Call {
    /// The name of the check, if this calls that method.
    pub fn check_name(&self, method: &str) -> Option<&Value> {
        match self.form {
            _ if self.name != method => None,
            // It is a method of the user's own.
            _ if method == "after_each" && self.arguments.len() < 3 => None,
            Form::Bare => None,
            Form::Method => self.arguments.first(),
            Form::Path(_) => self.arguments.get(1),
        }
    }
}

/// What a piece of code has.
#[derive(Default)]
pub(crate) struct Scan {
    pub calls: Vec<Call>,
    pub parameters: Vec<String>,
    /// The variables and constants that it defines.
    pub definitions: Vec<(String, Value)>,
    /// What it stands for, if it is a constant or an import.
    pub value: Value,
    /// Every identifier but those of fields and variables.
    pub mentions: BTreeSet<(String, Form, Conditions)>,
    /// Those that come before arguments, a `!` or a `::` somewhere, and so are no mere variables.
    pub called: BTreeSet<String>,
    /// Each mention that is neither one of the calls nor a plain import.
    pub passed_on: Vec<(String, Form, Conditions)>,
    /// The names that a loop, an arm, a closure or any other pattern binds somewhere.
    bound: BTreeSet<String>,
}

impl Scan {
    pub fn of(code: TokenStream, parameters: &[String]) -> Self {
        let mut found = Self { parameters: parameters.into(), ..Self::default() };
        if let Some(TokenTree::Group(body)) = code.clone().into_iter().last() {
            found.value = Vec::from_iter(body.stream())
                .rsplit(|it| is(it, ";"))
                .next()
                .map(Value::of)
                .unwrap_or_default();
        }
        scan(code, &[], parameters, &mut found);
        found.passed_on.retain(|(name, form, _)| *form != Form::Bare || !found.bound.contains(name));
        found
    }
}

fn scan(code: TokenStream, outer: &[TokenStream], variables: &[String], found: &mut Scan) {
    let tokens: Vec<_> = code.into_iter().collect();
    // Those of the present statement, item or arm.
    let mut conditions = outer.to_vec();
    // A `let` hides an item in its own pattern, and again after its statement.
    let (mut variables, mut declared, mut pattern) = (variables.to_vec(), Vec::new(), 0..0);
    for (index, token) in tokens.iter().enumerate() {
        let (before, after, next) = (&tokens[..index], &tokens[index + 1..], tokens.get(index + 1));
        // Only a macro's caller can complete a predicate that has one of its arguments.
        let texts = |conditions: &[TokenStream]| {
            conditions.iter().map(ToString::to_string).filter(|text| !text.contains('$')).collect()
        };
        if is(token, "let") && present_statement(before).is_empty() && conditions.len() == outer.len() {
            let length = after.iter().take_while(|it| ![":", "=", ";"].iter().any(|end| is(it, end))).count();
            (declared, pattern) = (variables_in(&after[..length]), index + 1..index + 1 + length);
        } else if is(token, ";") {
            variables.append(&mut declared);
        }
        if ["let", "const", "static"].iter().any(|keyword| is(token, keyword))
            && let Some([TokenTree::Ident(name), rest @ ..]) = after.split(|it| is(it, ";")).next()
            && let Some(value) = rest.splitn(2, |it| is(it, "=")).nth(1)
        {
            found.definitions.push((name.to_string(), Value::of(value)));
        }
        if is_pattern(before, token, after) {
            bind(token, &mut found.bound);
        }
        let hidden = if pattern.contains(&index) { &declared } else { &variables };
        let TokenTree::Group(group) = token else {
            if let (TokenTree::Ident(name), Some(form)) = (token, form(before, after))
                && (form != Form::Bare
                    || next.is_some_and(|it| is(it, "!"))
                    || !hidden.iter().any(|it| name == it))
            {
                let mention = (name.to_string(), form, texts(&conditions));
                if !is_callee(after) && (!is_import(before) || next.is_some_and(|it| is(it, "as"))) {
                    found.passed_on.push(mention.clone());
                }
                found.mentions.insert(mention);
                if is_call(after)
                    || next.is_some_and(|it| is(it, "!")) && !after.get(1).is_some_and(|it| is(it, "="))
                {
                    found.called.insert(name.to_string());
                }
            }
            if is(token, ";") || (is(token, ",") && !is_inner_comma(before)) {
                conditions.truncate(outer.len());
            }
            continue;
        };
        if before.last().is_some_and(|hash| is(hash, "#")) {
            conditions.extend(predicate_of_attribute(group));
            continue;
        }
        let head = before.split_last().filter(|(last, _)| is(last, "!")).map_or(before, |(_, head)| head);
        if let [path @ .., TokenTree::Ident(name)] = without_turbofish(head)
            && (head.len() < before.len() || group.delimiter() == Delimiter::Parenthesis)
            && let Some(form) = form(path, &tokens[index..])
        {
            found.calls.push(Call {
                name: name.to_string(),
                form,
                arguments: arguments_in(group),
                conditions: texts(&conditions),
            });
        }
        if starts_with_colons(&before[index.saturating_sub(2)..]) {
            let imported = group.stream().into_iter().filter(|it| matches!(it, TokenTree::Ident(_)));
            found.mentions.extend(imported.map(|it| (it.to_string(), Form::Path(None), texts(&conditions))));
        }
        let is_block = group.delimiter() == Delimiter::Brace;
        let terms = if is_block { terms_of_if(before) } else { Vec::new() };
        let branch = terms.iter().flatten().cloned();
        let passed_before = found.passed_on.len();
        scan(group.stream(), &Vec::from_iter(conditions.iter().cloned().chain(branch)), hidden, found);
        if is_import(before) && !group.to_string().contains(" as ") {
            found.passed_on.truncate(passed_before);
        }
        if is_block && next.is_some_and(|next| is(next, "else")) {
            if let [Some(predicate)] = &terms[..] {
                conditions.push(quote!(not(#predicate)));
            }
        } else if is_block && !next.is_some_and(|next| [".", "?", "="].iter().any(|text| is(next, text))) {
            conditions.truncate(outer.len());
        }
    }
}

/// Whether the token between these is a pattern, or its last part.
fn is_pattern(before: &[TokenTree], token: &TokenTree, after: &[TokenTree]) -> bool {
    let is_block = matches!(token, TokenTree::Group(it) if it.delimiter() == Delimiter::Brace);
    match after {
        [next, ..] if is(next, "in") || is(next, "if") && !is_block => true,
        [next, second, ..] if is(next, "=") => !is(second, "="),
        // It is in the head of a closure.
        [next, ..] if is(next, "|") || is(next, ",") || is(next, ":") => {
            present_statement(before).iter().filter(|it| is(it, "|")).count() % 2 == 1
        }
        _ => false,
    }
}

fn bind(pattern: &TokenTree, bound: &mut BTreeSet<String>) {
    match pattern {
        TokenTree::Group(group) => group.stream().into_iter().for_each(|it| bind(&it, bound)),
        TokenTree::Ident(name) => _ = bound.insert(name.to_string()),
        _ => {}
    }
}

/// Those of a call. Only a parser can tell the commas of a closure or a type from theirs, and a macro's need not parse.
fn arguments_in(group: &Group) -> Vec<Value> {
    let tokens = Vec::from_iter(group.stream());
    if tokens.iter().any(|it| is(it, "|") || is(it, "<"))
        && let Ok(arguments) = Punctuated::<Expr, Token![,]>::parse_terminated.parse2(group.stream())
    {
        return arguments.iter().map(|it| Value::of(&Vec::from_iter(it.to_token_stream()))).collect();
    }
    tokens.split(|it| is(it, ",")).filter(|it| !it.is_empty()).map(Value::of).collect()
}

/// The form of an identifier between these tokens, unless it is a field's.
fn form(before: &[TokenTree], after: &[TokenTree]) -> Option<Form> {
    match before {
        [.., TokenTree::Ident(parent), one, other] if is(one, ":") && is(other, ":") => {
            Some(Form::Path(Some(parent.to_string())))
        }
        [.., one, other] if is(one, ":") && is(other, ":") => Some(Form::Path(None)),
        _ if !is_call(after) && after.first().is_some_and(|next| is(next, ":")) => None,
        [.., one, other] if is(one, ".") && is(other, ".") => Some(Form::Bare),
        [.., dot] if is(dot, ".") => is_call(after).then_some(Form::Method),
        _ => Some(Form::Bare),
    }
}

fn is_call(after: &[TokenTree]) -> bool {
    starts_with_colons(after)
        || matches!(after, [TokenTree::Group(it), ..] if it.delimiter() == Delimiter::Parenthesis)
}

/// Whether the identifier before these tokens is called, or only begins a path.
fn is_callee(after: &[TokenTree]) -> bool {
    let is_arguments =
        |token: &TokenTree| matches!(token, TokenTree::Group(it) if it.delimiter() == Delimiter::Parenthesis);
    match after {
        [bang, TokenTree::Group(_), ..] if is(bang, "!") => true,
        [_, _, open, ..] if starts_with_colons(after) && is(open, "<") => (0..after.len())
            .any(|end| is_arguments(&after[end]) && without_turbofish(&after[..end]).is_empty()),
        _ => is_call(after),
    }
}

/// The tokens before the `::<…>` that these end with, or all of them.
fn without_turbofish(tokens: &[TokenTree]) -> &[TokenTree] {
    let mut depth = 0;
    for (index, token) in tokens.iter().enumerate().rev() {
        let before = &tokens[..index];
        depth += i32::from(is(token, ">") && !before.last().is_some_and(|it| is(it, "-")));
        depth -= i32::from(is(token, "<"));
        if depth <= 0 {
            let (rest, colons) = before.split_at(index.saturating_sub(2));
            return if depth == 0 && is(token, "<") && starts_with_colons(colons) { rest } else { tokens };
        }
    }
    tokens
}

fn is_import(before: &[TokenTree]) -> bool {
    present_statement(before).first().is_some_and(|it| is(it, "use"))
}

fn starts_with_colons(tokens: &[TokenTree]) -> bool {
    matches!(tokens, [one, other, ..] if is(one, ":") && is(other, ":"))
}

/// The variables of a pattern, as far as they are outside any struct or path.
fn variables_in(pattern: &[TokenTree]) -> Vec<String> {
    let of_token = |token: &TokenTree| match token {
        TokenTree::Group(it) if it.delimiter() != Delimiter::Brace => {
            variables_in(&Vec::from_iter(it.stream()))
        }
        TokenTree::Ident(it) if it.to_string().starts_with(char::is_lowercase) => vec![it.to_string()],
        _ => Vec::new(),
    };
    if pattern.iter().any(|it| is(it, ":")) {
        Vec::new()
    } else {
        pattern.iter().flat_map(of_token).collect()
    }
}

/// Whether the token is this word or this punctuation mark.
pub(crate) fn is(token: &TokenTree, text: &str) -> bool {
    match token {
        TokenTree::Ident(word) => word == text,
        TokenTree::Punct(mark) => text.chars().eq([mark.as_char()]),
        TokenTree::Group(_) | TokenTree::Literal(_) => false,
    }
}

/// The predicate in `[cfg(…)]`.
fn predicate_of_attribute(attribute: &Group) -> Option<TokenStream> {
    match &Vec::from_iter(attribute.stream())[..] {
        [name, TokenTree::Group(predicate)] if is(name, "cfg") => Some(predicate.stream()),
        _ => None,
    }
}

/// The tokens of the statement, item or arm that `before` ends in, as far back as a block or an attribute.
fn present_statement(before: &[TokenTree]) -> &[TokenTree] {
    let ends_one = |index: &usize| match &before[*index] {
        TokenTree::Group(group) => {
            group.delimiter() == Delimiter::Brace || before[..*index].last().is_some_and(|hash| is(hash, "#"))
        }
        token => is(token, ";"),
    };
    &before[(0..before.len()).rfind(ends_one).map_or(0, |index| index + 1)..]
}

/// Whether a comma after these tokens is in a closure's head or between angle brackets, and so ends nothing.
fn is_inner_comma(before: &[TokenTree]) -> bool {
    let statement = present_statement(before);
    // The bars of an arm's pattern open no closure.
    let arrow = statement.windows(2).rposition(|pair| is(&pair[0], "=") && is(&pair[1], ">"));
    // Only `::<` surely opens angle brackets, and any other `<` outside them compares.
    let depth = statement.windows(2).fold(0usize, |depth, pair| match &pair[1] {
        open if is(open, "<") && (depth > 0 || is(&pair[0], ":")) => depth + 1,
        close if is(close, ">") && !is(&pair[0], "-") => depth.saturating_sub(1),
        _ => depth,
    });
    depth > 0
        || statement.first().is_some_and(|first| is(first, "let") || is(first, "fn"))
        || statement[arrow.unwrap_or(0)..].iter().filter(|token| is(token, "|")).count() % 2 == 1
}

/// For each term of `if a && b`, the predicate under which it holds, if it is `cfg!(…)` or `!cfg!(…)`.
fn terms_of_if(before_block: &[TokenTree]) -> Vec<Option<TokenStream>> {
    let statement = present_statement(before_block);
    let Some(keyword) = statement.iter().rposition(|token| is(token, "if")) else { return Vec::new() };
    let condition = &statement[keyword + 1..];
    // A guard's `=>` ends its condition, and `||` lets the block be reached without a term.
    if condition
        .windows(2)
        .any(|pair| [("|", "|"), ("=", ">")].iter().any(|(a, b)| is(&pair[0], a) && is(&pair[1], b)))
    {
        return Vec::new();
    }
    let predicate = |term: &[TokenTree]| match term {
        [name, bang, TokenTree::Group(inner)] if is(name, "cfg") && is(bang, "!") => Some(inner.stream()),
        [not, name, bang, TokenTree::Group(inner)] if is(not, "!") && is(name, "cfg") && is(bang, "!") => {
            Some(quote!(not #inner))
        }
        _ => None,
    };
    condition.split(|token| is(token, "&")).filter(|term| !term.is_empty()).map(predicate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expansion(code: TokenStream) -> String {
        let found = Scan::of(code, &[]).calls.into_iter().filter_map(|call| {
            let Value::Text(name) = call.check_name("sometimes")? else { return None };
            let conditions = call.conditions.iter().map(|text| text.parse::<TokenStream>().unwrap());
            Some(quote!(#(#[cfg(#conditions)])* #name))
        });
        quote!(#(#found),*).to_string()
    }

    #[test]
    fn literal_names_are_found_at_any_depth() {
        let code = quote! {
            sim.sometimes("plain", true);
            if false {
                peers.for_each(|peer| twice!(sim.sometimes(r"nested", peer > 1)));
            }
            sim.sometimes(&format!("made {}", 1), true);
            sim.sometimes("cut short".trim_end_matches("short"), true);
            sometimes("a free function", true);
            Sim::sometimes(sim, "by its path", true);
        };
        assert_eq!(expansion(code), quote!("plain", "nested", "by its path").to_string());
    }

    #[test]
    fn a_cfg_ends_with_its_arm_and_counts_only_if_it_is_complete() {
        let code = quote!(match mode {
            #[cfg(a)]
            1 | 2 => (),
            _ => sim.sometimes(&"next arm", true),
        });
        assert_eq!(expansion(code), r#""next arm""#);
        let code = r#"#[cfg(feature = $name)] sim.sometimes("in a macro", true);"#;
        assert_eq!(expansion(code.parse().unwrap()), r#""in a macro""#);
    }

    #[test]
    fn a_cfg_outlasts_the_commas_of_a_type_and_counts_among_other_terms() {
        let code = quote! {
            #[cfg(a)]
            let counts: Map<u8, u8> = sim.sometimes("type", true);
            #[cfg(b)]
            make::<Vec<u8>, u8>(sim.sometimes("turbofish", true));
            match mode { #[cfg(c)] 1 => make::<u8, u8>() < 2, _ => sim.sometimes("next arm", true) }
            if cfg!(d) && ready && !cfg!(e) { sim.sometimes("all", true) } else { sim.sometimes("else", true) }
            if cfg!(f) && ready || late { sim.sometimes("or", true) }
        };
        let expected = quote! {
            #[cfg(a)] "type", #[cfg(b)] "turbofish", "next arm", #[cfg(d)] #[cfg(not(e))] "all", "else", "or"
        };
        assert_eq!(expansion(code), expected.to_string());
    }

    #[test]
    fn a_name_is_demanded_only_where_its_call_is_compiled() {
        let code = quote! {
            #[cfg(a)]
            sim.sometimes("statement", true);
            #[cfg(b)]
            if ready { sim.sometimes("then", true) } else { #[cfg(c)] sim.sometimes("nested", true); }
            sim.sometimes("after", true);
            match mode { #[cfg(d)] 1 => sim.sometimes("arm", true), _ => sim.sometimes("next arm", true) }
            if cfg!(e) { sim.sometimes("on", true) } else { sim.sometimes("off", true) }
            sim.sometimes("last", true);
        };
        let expected = quote! {
            #[cfg(a)] "statement", #[cfg(b)] "then", #[cfg(b)] #[cfg(c)] "nested", "after", #[cfg(d)] "arm", "next arm",
            #[cfg(e)] "on", #[cfg(not(e))] "off", "last"
        };
        assert_eq!(expansion(code), expected.to_string());
    }
}
