//! The transitions that attempts have shown, so that the search can step through them again without an attempt.
//!
//! A node does the same with the same history, so a transition that touched only its node is known after every prefix in
//! which that node has that history. This is what spares the search the orders that cannot differ.

use std::collections::HashMap;
use std::rc::Rc;

use seedbed_format::EventId;
use seedbed_format::search::{Footprint, Transition};

use super::prefix::{Name, Prefix, faults_among, name_of};
use super::size;

/// The footprints that are less than the whole world, the narrowest first.
const PARTIAL: [Footprint; 3] = [Footprint::Node, Footprint::Readable, Footprint::Observed];

/// The transitions, by their context and their first choices.
#[derive(Default)]
pub(super) struct Known {
    entries: HashMap<Name, Entry>,
    /// About how many bytes the transitions take.
    transition_bytes: usize,
}

enum Entry {
    Transition(Rc<Transition>),
    /// The transition touches more than this context covers.
    Wider,
}

fn key(context: Name, options: impl IntoIterator<Item = usize>) -> Name {
    options.into_iter().fold(context, |key, option| name_of((key, option)))
}

impl Known {
    /// A transition with this input after `prefix` that takes these options first, and no fault after them.
    ///
    /// The error names what is not known. One attempt can answer all the questions that have the same error.
    pub fn get(&self, prefix: &Prefix, input: EventId, options: &[usize]) -> Result<Rc<Transition>, Name> {
        let key = |footprint| key(prefix.context(input, footprint), options.iter().copied());
        let exact = key(Footprint::World);
        if let Some(Entry::Transition(transition)) = self.entries.get(&exact) {
            return Ok(transition.clone());
        }
        for key in PARTIAL.map(key) {
            if let Entry::Transition(transition) = self.entries.get(&key).ok_or(key)? {
                return Ok(transition.clone());
            }
        }
        Err(exact)
    }

    /// Remembers a transition that followed `prefix`. What was known first stays.
    pub fn insert(&mut self, prefix: &Prefix, transition: &Rc<Transition>) {
        let (choices, holders) = (&transition.choices, Rc::strong_count(transition));
        for level in
            PARTIAL.into_iter().filter(|&level| level <= transition.footprint).chain([Footprint::World])
        {
            let (mut key, mut faults_left) = (prefix.context(transition.input, level), faults_among(choices));
            for made in 0..=choices.len() {
                if faults_left == 0 {
                    let is_wider = level < transition.footprint;
                    let entry =
                        || if is_wider { Entry::Wider } else { Entry::Transition(transition.clone()) };
                    self.entries.entry(key).or_insert_with(entry);
                }
                if let Some(choice) = choices.get(made) {
                    key = self::key(key, [choice.taken]);
                    faults_left -= faults_among(&choices[made..=made]);
                }
            }
        }
        if Rc::strong_count(transition) > holders {
            self.transition_bytes += size::of_transition(transition);
        }
    }

    /// About how many bytes it takes.
    pub fn bytes(&self) -> usize {
        self.entries.len() * size::ENTRY + self.transition_bytes
    }
}
