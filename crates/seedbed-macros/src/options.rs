//! What may stand between an attribute's parentheses.
//!
//! Faults and strategies are only respelt here, as constants that keep the user's span. The compiler
//! then checks them against the real types, and suggests the right name for a misspelt one.

use proc_macro2::{Span, TokenStream};
use quote::quote;
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::parse::{ParseStream, Parser};
use syn::spanned::Spanned;
use syn::{Error, Expr, ExprArray, Ident, LitStr, Result, Token, bracketed, parenthesized};

const KEYS: &str = "`seeds`, `faults`, `strategy`, `exhaustive`, `params`, `sometimes`, `sometimes_if_reached`, `wall_limit`, \
     `name` or `fails`";

#[derive(Default)]
pub(crate) struct Options {
    pub name: String,
    /// An expression of type `Range<u64>`.
    pub seeds: Option<TokenStream>,
    /// Associated items of `Faults`.
    pub faults: Vec<TokenStream>,
    /// The name of a built-in strategy, or of a function that has `#[seedbed::strategy]`.
    pub strategy: Option<Ident>,
    /// Whether both `exhaustive` and `strategy` are given. That turns this test red, and leaves the others to run.
    pub has_two_strategies: bool,
    /// Names and defaults.
    pub parameters: Vec<(String, Expr)>,
    /// Lists of parameters that are declared elsewhere.
    pub inherited: Vec<Expr>,
    /// The names of `sometimes` checks that the function's own code does not show.
    pub sometimes: Vec<Expr>,
    /// The names of those that no run needs to reach.
    pub sometimes_if_reached: Vec<Expr>,
    /// An expression of type `Duration`.
    pub wall_limit: Option<Expr>,
    pub fails: Option<Expr>,
    /// An option that means nothing without a test.
    pub only_for_tests: Option<Span>,
}

impl Options {
    pub fn parse(tokens: TokenStream, function: &Ident) -> Result<Self> {
        let mut options = Self { name: function.unraw().to_string(), ..Self::default() };
        let mut given = Vec::new();
        let parser = syn::meta::parser(|meta| {
            let key = meta.path.require_ident()?.to_string();
            if given.contains(&key) {
                return Err(meta.error(format!("`{key}` is given twice")));
            }
            let is_strategy = |key: &String| key == "strategy" || key == "exhaustive";
            options.has_two_strategies |= is_strategy(&key) && given.iter().any(is_strategy);
            options.set(&key, &meta)?;
            given.push(key);
            Ok(())
        });
        parser.parse2(tokens)?;
        // One search is a whole test, so it needs more seeds only to vary the nodes' random draws.
        if options.strategy.as_ref().is_some_and(|strategy| strategy == "exhaustive") {
            options.seeds.get_or_insert(quote!(0..1));
        }
        Ok(options)
    }

    fn set(&mut self, key: &str, meta: &ParseNestedMeta<'_>) -> Result<()> {
        match key {
            "name" => self.name = meta.value()?.parse::<LitStr>()?.value(),
            "faults" => self.faults = faults(meta.value()?)?,
            "params" => self.parse_parameters(meta.input)?,
            "sometimes" => self.sometimes = list(meta)?,
            "sometimes_if_reached" => self.sometimes_if_reached = list(meta)?,
            "seeds" => {
                self.seeds = Some(match meta.value()?.parse()? {
                    Expr::Range(range) => quote!(#range),
                    count => quote!(0..#count),
                });
            }
            "strategy" => self.strategy = Some(meta.value()?.parse()?),
            "exhaustive" => self.strategy = Some(meta.path.require_ident()?.clone()),
            "wall_limit" => self.wall_limit = Some(meta.value()?.parse()?),
            "fails" => self.fails = Some(meta.value()?.parse()?),
            _ => return Err(meta.error(format!("unknown option `{key}`; expected {KEYS}"))),
        }
        if matches!(key, "seeds" | "strategy" | "exhaustive" | "fails") {
            self.only_for_tests = Some(meta.path.span());
        }
        Ok(())
    }

    /// `(nodes = 50, duration = "60s", ..more())`
    fn parse_parameters(&mut self, input: ParseStream<'_>) -> Result<()> {
        let list;
        parenthesized!(list in input);
        while !list.is_empty() {
            if list.parse::<Option<Token![..]>>()?.is_some() {
                self.inherited.push(list.parse()?);
            } else {
                let ident = Ident::parse_any(&list)?;
                let name = ident.unraw().to_string();
                if self.parameters.iter().any(|(earlier, _)| *earlier == name) {
                    return Err(Error::new(ident.span(), format!("`{name}` is declared twice")));
                }
                list.parse::<Token![=]>()?;
                self.parameters.push((name, list.parse()?));
            }
            if !list.is_empty() {
                list.parse::<Token![,]>()?;
            }
        }
        Ok(())
    }
}

fn list(meta: &ParseNestedMeta<'_>) -> Result<Vec<Expr>> {
    Ok(meta.value()?.parse::<ExprArray>()?.elems.into_iter().collect())
}

/// `[drop, reorder]`, or `all`.
fn faults(input: ParseStream<'_>) -> Result<Vec<TokenStream>> {
    let names = if input.peek(syn::token::Bracket) {
        let list;
        bracketed!(list in input);
        list.parse_terminated(Ident::parse_any, Token![,])?.into_iter().collect()
    } else {
        vec![Ident::parse_any(input)?]
    };
    let item = |name: Ident| {
        let constant = Ident::new(&name.unraw().to_string().to_uppercase(), name.span());
        if name == "all" { quote!(all()) } else { quote!(#constant) }
    };
    Ok(names.into_iter().map(item).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(tokens: TokenStream) -> Result<Options> {
        Options::parse(tokens, &Ident::new("race", Span::call_site()))
    }

    #[test]
    fn options_are_respelt_as_the_items_that_they_name() {
        let options = parse(quote!(seeds = 200, faults = [reorder, move], strategy = pct)).unwrap();
        let (seeds, faults, strategy) = (options.seeds, options.faults, options.strategy);
        assert_eq!(quote!(#seeds #(#faults)* #strategy).to_string(), "0 .. 200 REORDER MOVE pct");
    }

    #[test]
    fn a_mistake_is_named() {
        let error = |tokens| parse(tokens).err().unwrap().to_string();
        assert!(error(quote!(seed = 3)).starts_with("unknown option `seed`; expected `seeds`"));
        assert_eq!(error(quote!(seeds = 3, seeds = 4)), "`seeds` is given twice");
        assert_eq!(error(quote!(params(nodes = 1, nodes = 2))), "`nodes` is declared twice");
    }
}
