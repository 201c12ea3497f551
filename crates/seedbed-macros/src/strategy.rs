//! Registering a user's strategy, and naming a strategy in a test's options.

use proc_macro2::TokenStream as Tokens;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::parse::Nothing;
use syn::spanned::Spanned;
use syn::{Error, Ident, ItemFn, Result};

const BUILT_IN: [&str; 5] = ["plain", "dense", "pct", "guided", "exhaustive"];

/// Adds a function to the build's strategies, under its own name.
pub(crate) fn register(options: Tokens, function: Tokens) -> Result<Tokens> {
    syn::parse2::<Nothing>(options)?;
    let function: ItemFn = syn::parse2(function)?;
    let (sig, source) = (&function.sig, crate::helpers::read(&function).hash);
    let (ident, name) = (&sig.ident, sig.ident.unraw().to_string());
    if BUILT_IN.contains(&name.as_str()) {
        return Err(Error::new(ident.span(), format!("`{name}` is the name of a built-in strategy")));
    }
    let make = quote_spanned!(sig.span()=> |dice| ::std::boxed::Box::new(#ident(dice)));
    Ok(quote! {
        const _: () = {
            #[::seedbed::harness::linkme::distributed_slice(::seedbed::harness::CUSTOM_STRATEGIES)]
            #[linkme(crate = ::seedbed::harness::linkme)]
            static REGISTERED: ::seedbed::harness::Registration =
                ::seedbed::harness::Registration { name: #name, make: #make, source: #source };
        };
    })
}

/// An expression for the strategy's name. It mentions a user's function, so that a misspelt name does not compile.
pub(crate) fn name_of(ident: &Ident) -> Tokens {
    let name = ident.unraw().to_string();
    let mention = (!BUILT_IN.contains(&name.as_str())).then(|| quote!(let _ = #ident;));
    quote!({ #mention ::seedbed::harness::strategy_named(#name) })
}
