//! Where a value stands in a text, by the brackets that `Debug` writes.
//!
//! Each field, each place of a tuple, and a map's keys and its values, has a slot of its own. The elements of a list share one.

/// How many words and places name a slot, and the last place that is told from later ones.
const PARTS_MAX: usize = 6;
const PLACE_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Slot<'a> {
    words: Vec<&'a str>,
    /// Counted from 0, the outermost first, and without the zeros at the end.
    places: Vec<usize>,
}

impl Slot<'_> {
    /// Such as " after seq in place 2", in an output whose first word is `family`.
    pub fn phrase(&self, family: &str) -> String {
        let words = self.words.strip_prefix(&[family]).unwrap_or(&self.words).join(" ");
        let places = Vec::from_iter(self.places.iter().map(|place| (place + 1).to_string())).join(".");
        let parts = [(" after ", words), (" in place ", places)];
        parts.iter().filter(|(_, part)| !part.is_empty()).flat_map(|(lead, part)| [lead, &**part]).collect()
    }
}

/// An open bracket, and the item in it that is being read.
#[derive(Default)]
struct Level<'a> {
    bracket: u8,
    start: usize,
    /// The item's name, if it is a field, and its last word since.
    field: Option<&'a str>,
    word: Option<&'a str>,
    /// Its place in a tuple, or 1 for the value of a map.
    place: usize,
    /// How many values and brackets it has had since that word.
    values: usize,
}

/// Reads a text's punctuation, up to each token in turn.
pub(super) struct Cursor<'a> {
    text: &'a str,
    at: usize,
    outer: Vec<Level<'a>>,
    level: Level<'a>,
    entries: Vec<&'a str>,
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: 0, outer: Vec::new(), level: Level::default(), entries: Vec::new() }
    }

    pub fn move_to(&mut self, end: usize) {
        for at in std::mem::replace(&mut self.at, end)..end {
            let level = &mut self.level;
            match (self.text.as_bytes()[at], level.bracket) {
                (bracket @ (b'(' | b'[' | b'{'), _) => {
                    let inner = Level { bracket, start: at + 1, ..Level::default() };
                    self.outer.push(std::mem::replace(level, inner));
                }
                (b',', 0) => level.values = 0,
                (b',', bracket) => {
                    let place = if bracket == b'(' { level.place + 1 } else { 0 };
                    self.end_item(at);
                    self.level = Level { bracket, start: at + 1, place, ..Level::default() };
                }
                (b')' | b']' | b'}', 1..) => {
                    self.end_item(at);
                    self.level = self.outer.pop().expect("the bracket was opened");
                    self.level.values += 1;
                }
                (b':', b'{') if level.field.is_none() && level.place == 0 => {
                    level.field = level.word.take().filter(|_| level.values == 0);
                    (level.place, level.values) = (usize::from(level.field.is_none()), 0);
                }
                _ => {}
            }
        }
    }

    fn end_item(&mut self, end: usize) {
        if self.level.bracket == b'{' && self.level.field.is_none() {
            self.entries.push(self.text[self.level.start..end].trim());
        }
    }

    pub fn pass_word(&mut self, word: &'a str) {
        (self.level.word, self.level.values) = (Some(word), 0);
    }

    /// The slot of the value that comes next.
    pub fn pass_value(&mut self) -> Slot<'a> {
        let levels = || self.outer.iter().rev().take(PARTS_MAX).rev().chain([&self.level]);
        let mut words = Vec::from_iter(levels().flat_map(|level| [level.field, level.word]).flatten());
        words.drain(..words.len().saturating_sub(PARTS_MAX));
        // A level has places if it is a tuple or a map, or once a value has come before the next.
        let places = levels().flat_map(|level| {
            let is_placed = level.bracket == b'(' || level.bracket == b'{' && level.field.is_none();
            [is_placed.then_some(level.place), (level.values > 0).then_some(level.values)]
        });
        let mut places = Vec::from_iter(places.flatten().map(|place| place.min(PLACE_MAX)));
        while places.pop_if(|place| *place == 0).is_some() {}
        self.level.values += 1;
        Slot { words, places }
    }

    /// The text of each entry of a map or a set, sorted.
    pub fn entries(mut self) -> Vec<&'a str> {
        self.move_to(self.text.len());
        self.entries.sort_unstable();
        self.entries
    }
}
