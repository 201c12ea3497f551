//! Finds the `sometimes` checks in a scenario's code, so that they are known even if no run reaches them.

use proc_macro2::{TokenStream, TokenTree};
use syn::LitStr;

/// The names in every call of the form `.sometimes("name", …)`.
///
/// It reads tokens and not syntax, so that it also finds calls inside the arguments of macros.
pub(crate) fn names(code: TokenStream) -> Vec<LitStr> {
    let tokens: Vec<_> = code.into_iter().collect();
    let mut found = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        let TokenTree::Group(group) = token else { continue };
        if let [.., TokenTree::Punct(dot), TokenTree::Ident(method)] = &tokens[..index]
            && dot.as_char() == '.'
            && method == "sometimes"
        {
            found.extend(literal_first_argument(group.stream()));
        }
        found.extend(names(group.stream()));
    }
    found
}

fn literal_first_argument(arguments: TokenStream) -> Option<LitStr> {
    let is_comma = |token: &TokenTree| matches!(token, TokenTree::Punct(punct) if punct.as_char() == ',');
    syn::parse2(arguments.into_iter().take_while(|token| !is_comma(token)).collect()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use quote::quote;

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
        assert_eq!(names(code).iter().map(LitStr::value).collect::<Vec<_>>(), ["plain", "nested"]);
    }
}
