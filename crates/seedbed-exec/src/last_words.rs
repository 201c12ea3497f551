//! What a thread has printed since it last looked for input or slept. A complaint before its latest sleeps is kept too, since a
//! program may take time to shut down after its error.
//!
//! A compiler merges the calls of `abort` or `exit` in a function, and a runtime has one for all errors. So their site is more than their stack.
//! Values are left out of it, since they differ between runs. What looks like one is kept if it is part of the program's own text.

use std::cell::{Cell, RefCell};

use memchr::memmem;
use seedbed_format::Digest;
use seedbed_kernel::{Stream, Sysno};

/// Of more than this, the older half is forgotten.
const LENGTH_MAX: usize = 64 << 10;
/// Shorter text is found in any program.
const CONSTANT_MIN: usize = 4;
/// Only so many of the last values are looked for, since each search reads all of the program's text.
const SEARCHES_MAX: usize = 100;
const OPERATORS: &[u8] = b"<>=!&|*%^~+";
/// What comes before the number of a line of source.
const BEFORE_LINES: [&str; 14] = [
    ".c:",
    ".cc:",
    ".cpp:",
    ".cxx:",
    ".h:",
    ".hpp:",
    ".rs:",
    ".go:",
    "js:",
    ".ts:",
    ".py:",
    ".rb:",
    ".lua:",
    "\", line ",
];

#[derive(Default)]
pub(crate) struct LastWords {
    text: RefCell<Vec<u8>>,
    has_complaint: Cell<bool>,
    /// The latest words with a complaint that nothing but a sleep has ended, unless it has looked for input since.
    before_sleep: RefCell<Vec<u8>>,
}

fn is_in_word(byte: &u8) -> bool {
    !byte.is_ascii() || byte.is_ascii_alphanumeric()
}

fn looks_like_a_value(word: &[u8]) -> bool {
    word.iter().any(u8::is_ascii_digit) || word.iter().all(u8::is_ascii_hexdigit)
}

impl LastWords {
    pub fn add(&self, stream: Stream, more: &[u8]) {
        let text = &mut *self.text.borrow_mut();
        text.extend(more);
        if text.len() > LENGTH_MAX {
            text.drain(..text.len() - LENGTH_MAX / 2);
        }
        let has_words = || !more.split(|byte| !is_in_word(byte)).all(looks_like_a_value);
        self.has_complaint.update(|has| has || stream == Stream::Error && has_words());
    }

    /// Reading a file is no look for input. An interpreter does that in the middle of a traceback, to quote its lines.
    pub fn note_call(&self, number: Sysno, is_on_a_file: impl FnOnce() -> bool) {
        use Sysno::*;
        if matches!(number, nanosleep | clock_nanosleep) {
            let text = self.text.take();
            if self.has_complaint.take() {
                self.before_sleep.replace(text);
            }
        } else if matches!(number, read | readv) && !is_on_a_file()
            || matches!(number, recvfrom | recvmsg | recvmmsg | accept | accept4)
            || matches!(
                number,
                poll | ppoll | select | pselect6 | epoll_wait | epoll_pwait | epoll_pwait2 | pause
            )
        {
            [&self.text, &self.before_sleep].iter().for_each(|part| part.borrow_mut().clear());
            self.has_complaint.set(false);
        }
    }

    /// Whether any have gone to the standard error.
    pub fn has_complaint(&self) -> bool {
        self.has_complaint.get()
    }

    /// The site that these words make of a stack's. `constants` are the program's own text.
    pub fn narrow(&self, site: &str, constants: &[&[u8]]) -> String {
        let text = [&self.before_sleep, &self.text].map(|part| part.borrow().clone()).concat();
        let mut searches = 0..SEARCHES_MAX;
        let mut is_constant = |part: &[u8]| {
            part.len() >= CONSTANT_MIN
                && part.iter().any(u8::is_ascii_alphabetic)
                && searches.next().is_some()
                && constants.iter().any(|all| memmem::find(all, part).is_some())
        };
        let (mut kept, mut end) = (vec![site.as_bytes().to_vec()], text.len());
        let mut pieces = text.chunk_by(|one, other| is_in_word(one) == is_in_word(other)).rev().peekable();
        while let Some(piece) = pieces.next() {
            let start = end - piece.len();
            let gap = pieces.peek().map_or(0, |gap| gap.len());
            let previous = text[..start - gap].iter().rev().take_while(|byte| is_in_word(byte)).count();
            let with_previous = &text[start - gap - previous..end];
            kept.push(match piece {
                [first, ..] if !is_in_word(first) => {
                    piece.iter().copied().filter(|it| OPERATORS.contains(it)).collect()
                }
                _ if !looks_like_a_value(piece) => piece.into(),
                _ if BEFORE_LINES.iter().any(|before| text[..start].ends_with(before.as_bytes())) => {
                    piece.into()
                }
                _ if is_constant(with_previous) => with_previous.into(),
                _ if !piece.iter().all(u8::is_ascii_hexdigit) && is_constant(piece) => piece.into(),
                _ => Vec::new(),
            });
            end = start;
        }
        kept.retain(|piece| !piece.is_empty());
        format!("{:.8}", Digest::of(&kept.join(&b' ')))
    }
}
