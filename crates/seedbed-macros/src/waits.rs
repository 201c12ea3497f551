//! Finds the unnamed waits in a scenario's code, so that like ones are numbered alike in every run.

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::{quote, quote_spanned};

use crate::scan::is;

/// The methods that choose a condition's nodes, which its name leaves out.
const SCOPES: [&str; 5] = ["on", "on_any", "from", "to", "between"];

/// A `WrittenWait` for each call of the form `.wait(…)` that has no name and can fail.
pub(crate) fn unnamed(code: TokenStream) -> Vec<TokenStream> {
    let tokens = Vec::from_iter(code);
    let mut found = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        let TokenTree::Group(arguments) = token else { continue };
        if let [.., dot, method] = &tokens[..index]
            && is(dot, ".")
            && is(method, "wait")
            && !tokens.get(index + 2).is_some_and(|next| is(next, "named") || is(next, "at_most"))
        {
            let parts = parts(without_scopes(arguments.stream()));
            let place = quote_spanned!(method.span()=> file: ::core::file!(), line: ::core::line!());
            found.push(quote!(::seedbed::backend::WrittenWait { #place, parts: &[#(#parts),*] }));
        }
        found.extend(unnamed(arguments.stream()));
    }
    found
}

fn without_scopes(code: TokenStream) -> TokenStream {
    let mut kept = Vec::new();
    for token in code {
        match (token, &kept[..]) {
            (TokenTree::Group(_), [.., dot, method])
                if is(dot, ".") && SCOPES.iter().any(|it| is(method, it)) =>
            {
                kept.truncate(kept.len() - 2);
            }
            (TokenTree::Group(group), before) if !before.last().is_some_and(|bang| is(bang, "!")) => {
                kept.push(Group::new(group.delimiter(), without_scopes(group.stream())).into());
            }
            (token, _) => kept.push(token),
        }
    }
    TokenStream::from_iter(kept)
}

/// The calls, strings and patterns of a condition. Its counts, times and closures do not show in its name.
fn parts(code: TokenStream) -> Vec<String> {
    let tokens = Vec::from_iter(code);
    let mut found = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        match (&tokens[..index], token) {
            ([.., name, bang], TokenTree::Group(arguments)) if is(bang, "!") => {
                let inner = Vec::from_iter(arguments.stream());
                let arrow = inner.windows(2).position(|pair| is(&pair[0], "=") && is(&pair[1], ">"));
                let pattern = TokenStream::from_iter(inner[..arrow.unwrap_or(inner.len())].to_vec());
                found.extend([format!("{name}!"), pattern.to_string()]);
            }
            ([.., TokenTree::Ident(name)], TokenTree::Group(arguments))
                if arguments.delimiter() == Delimiter::Parenthesis =>
            {
                found.push(format!("{name}()"));
                if name != "times" && name != "lasting" {
                    found.extend(parts(arguments.stream()));
                }
            }
            (_, TokenTree::Group(group)) => found.extend(parts(group.stream())),
            (_, TokenTree::Literal(text)) if text.to_string().ends_with('"') => found.push(text.to_string()),
            (_, bar) if is(bar, "|") => break,
            _ => {}
        }
    }
    found
}
