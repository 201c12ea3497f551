//! Finds the `sometimes` checks in a scenario's code, so that they are known even if no run reaches them.
//!
//! It reads tokens and not syntax, so that it also finds calls inside the arguments of macros.

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::LitStr;

/// A name, which is demanded only where its call is compiled. It expands to an element of an array.
pub(crate) struct Found {
    name: LitStr,
    /// The predicates of the `cfg`s around the call.
    conditions: Vec<TokenStream>,
}

impl ToTokens for Found {
    fn to_tokens(&self, tokens: &mut TokenStream) {
        let Self { name, conditions } = self;
        tokens.extend(quote!(#(#[cfg(#conditions)])* #name));
    }
}

/// The names in every call of the form `.sometimes("name", …)`.
pub(crate) fn names(code: TokenStream) -> Vec<Found> {
    let mut found = Vec::new();
    scan(code, &[], &mut found);
    found
}

fn scan(code: TokenStream, outer: &[TokenStream], found: &mut Vec<Found>) {
    let tokens: Vec<_> = code.into_iter().collect();
    // Those of the present statement, item or arm.
    let mut conditions = outer.to_vec();
    for (index, token) in tokens.iter().enumerate() {
        let (before, next) = (&tokens[..index], tokens.get(index + 1));
        let TokenTree::Group(group) = token else {
            let is_in_closure_head = before
                .iter()
                .rev()
                .take_while(|token| !is(token, ";"))
                .filter(|token| is(token, "|"))
                .count()
                % 2
                == 1;
            if is(token, ";") || (is(token, ",") && !is_in_closure_head) {
                conditions.truncate(outer.len());
            }
            continue;
        };
        if before.last().is_some_and(|hash| is(hash, "#")) {
            conditions.extend(predicate_of_attribute(group));
            continue;
        }
        if let [.., dot, method] = before
            && is(dot, ".")
            && is(method, "sometimes")
            && let Some(name) = literal_first_argument(group.stream())
        {
            found.push(Found { name, conditions: conditions.clone() });
        }
        let is_block = group.delimiter() == Delimiter::Brace;
        let branch = predicate_of_if(before).filter(|_| is_block);
        scan(group.stream(), &Vec::from_iter(conditions.iter().cloned().chain(branch.clone())), found);
        if is_block && next.is_some_and(|next| is(next, "else")) {
            conditions.extend(branch.map(|predicate| quote!(not(#predicate))));
        } else if is_block && !next.is_some_and(|next| [".", "?", "="].iter().any(|text| is(next, text))) {
            conditions.truncate(outer.len());
        }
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

/// The predicate under which the block after `if cfg!(…)` or `if !cfg!(…)` can be reached.
fn predicate_of_if(before_block: &[TokenTree]) -> Option<TokenStream> {
    let [start @ .., name, bang, TokenTree::Group(predicate)] = before_block else { return None };
    let predicate = Some(predicate.stream()).filter(|_| is(name, "cfg") && is(bang, "!"))?;
    match start {
        [.., keyword] if is(keyword, "if") => Some(predicate),
        [.., keyword, not] if is(keyword, "if") && is(not, "!") => Some(quote!(not(#predicate))),
        _ => None,
    }
}

fn literal_first_argument(arguments: TokenStream) -> Option<LitStr> {
    syn::parse2(arguments.into_iter().take_while(|token| !is(token, ",")).collect()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expansion(code: TokenStream) -> String {
        let found = names(code);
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
        };
        assert_eq!(expansion(code), quote!("plain", r"nested").to_string());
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
