//! An entry of a list of known failures covers what it names, and nothing more.

use proptest::prelude::*;
use seedbed_format::{FailureSummary, Symptom, Symptoms};

const TEMPLATES: [&str; 3] = ["lost ", "table corrupt at ", "[a]: "];

#[derive(Clone, Debug)]
struct Panic {
    statement: u8,
    /// A build that cannot tell the token has a shared site.
    token: Option<u8>,
    is_in_macro: bool,
    template: usize,
    name: &'static str,
    is_after_datagram: bool,
}

impl Panic {
    fn is_shared(&self) -> bool {
        self.is_in_macro || self.token.is_none()
    }

    fn site(&self) -> String {
        let token = self.token.map_or(String::new(), |it| format!(":{it}"));
        format!("{}{}{token}", if self.is_shared() { "shared " } else { "" }, self.statement)
    }

    fn summary(&self) -> FailureSummary {
        let site = format!("at site {}#{}{}", self.site(), self.template, self.name);
        let input = self.is_after_datagram.then(|| "when a datagram arrived".into());
        FailureSummary {
            check: "no-panic".into(),
            cause: "a node panicked".into(),
            circumstances: [site].into_iter().chain(input).collect(),
            is_follower: false,
            possible_needs: None,
            former: None,
            message: format!("{}{}", TEMPLATES[self.template], self.name),
            shrunk: None,
        }
    }
}

fn panics() -> impl Strategy<Value = Panic> {
    let names = prop::sample::select(&["carol", "two\nlines"][..]);
    (0..2u8, prop::option::of(0..2u8), any::<bool>(), 0..TEMPLATES.len(), names, any::<bool>()).prop_map(
        |(statement, token, is_in_macro, template, name, is_after_datagram)| Panic {
            statement,
            token,
            is_in_macro,
            template,
            name,
            is_after_datagram,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn an_entry_covers_its_place_and_its_words_and_no_others(
        listed in panics(), other in panics(), by_site: bool, wide: bool,
    ) {
        let signature = listed.summary().signature();
        let group = if by_site { signature.site_group().unwrap() } else { signature.group() };
        let symptom = Symptom { group, wide };
        prop_assert_eq!(&Symptom::try_from(symptom.to_string()).unwrap(), &symptom);

        let is_at_place = listed.site() == other.site()
            || wide && listed.token.is_none() && listed.statement == other.statement;
        let rest = |it: &Panic| (it.template, it.name, it.is_after_datagram);
        let expected = is_at_place && (by_site || rest(&listed) == rest(&other)) && (wide || !other.is_shared());
        prop_assert_eq!(Symptoms::from_iter([symptom]).cover(&other.summary()), expected);
    }
}
