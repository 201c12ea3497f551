//! Finds the functions that serve one scenario alone, so that their `sometimes` checks count as its own.
//!
//! A function that others can call too may have a branch that is meant only for them, so it is left out.

use proc_macro2::{Ident, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{File, Item, ItemFn, Visibility};

/// The code of the private functions in the scenario's file that only it uses, directly or through others of them.
pub(crate) fn of(scenario: &ItemFn) -> TokenStream {
    let source =
        scenario.sig.ident.span().unwrap().local_file().and_then(|path| std::fs::read_to_string(path).ok());
    let file = source.filter(|text| text.contains("sometimes")).and_then(|text| syn::parse_file(&text).ok());
    file.map(|file| in_file(&file, scenario)).unwrap_or_default()
}

fn in_file(file: &File, scenario: &ItemFn) -> TokenStream {
    let (mut candidates, everything) = (Vec::new(), file.to_token_stream());
    private_functions(&file.items, &mut candidates);
    candidates.retain(|function| function.sig.ident != scenario.sig.ident);
    let (mut reached, mut helpers) = (scenario.block.to_token_stream(), TokenStream::new());
    while let Some(place) = candidates.iter().position(|function| {
        let name = &function.sig.ident;
        let uses = mentions(reached.clone(), name);
        uses > 0 && uses + mentions(function.to_token_stream(), name) == mentions(everything.clone(), name)
    }) {
        let helper = candidates.remove(place);
        helper.block.to_tokens(&mut reached);
        helper.to_tokens(&mut helpers);
    }
    helpers
}

/// Leaves out scenarios and tests, which are used without being named.
fn private_functions<'a>(items: &'a [Item], functions: &mut Vec<&'a ItemFn>) {
    let is_entry = |function: &ItemFn| {
        let mut names = function.attrs.iter().filter_map(|attribute| attribute.path().segments.last());
        names.any(|name| name.ident == "test" || name.ident == "scenario")
    };
    for item in items {
        match item {
            Item::Fn(function) if matches!(function.vis, Visibility::Inherited) && !is_entry(function) => {
                functions.push(function);
            }
            Item::Mod(module) => {
                module.content.iter().for_each(|(_, items)| private_functions(items, functions))
            }
            _ => {}
        }
    }
}

fn mentions(code: TokenStream, name: &Ident) -> usize {
    let count = |token| match token {
        TokenTree::Group(group) => mentions(group.stream(), name),
        TokenTree::Ident(word) => usize::from(word == *name),
        TokenTree::Punct(_) | TokenTree::Literal(_) => 0,
    };
    code.into_iter().map(count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use quote::quote;

    #[test]
    fn only_a_function_that_nothing_else_uses_is_the_scenarios_own() {
        let scenario = quote!(
            fn scenario() {
                own();
                shared();
                public();
            }
        );
        let own = quote!(
            fn own() {
                deeper()
            }
            fn deeper() {
                deeper()
            }
        );
        let others = quote!(
            fn shared() {}
            pub fn public() {}
            fn unused() {}
            fn other() {
                shared()
            }
        );
        let file = syn::parse2(quote!(#scenario #own #others)).unwrap();
        assert_eq!(in_file(&file, &syn::parse2(scenario).unwrap()).to_string(), own.to_string());
    }
}
