//! What a thread has written to the standard error since it last looked for input or slept.
//!
//! A compiler merges the calls of `abort` or `exit` in a function, and a runtime has one for all errors. So their site is more than their stack.

use std::cell::Cell;

use seedbed_format::Digest;
use seedbed_kernel::Sysno;

#[derive(Default)]
pub(crate) struct LastWords(Cell<Option<Digest>>);

impl LastWords {
    /// Numbers and ids are left out, since they differ between runs.
    pub fn add(&self, text: &[u8]) {
        let is_value =
            |word: &[u8]| word.iter().any(u8::is_ascii_digit) || word.iter().all(u8::is_ascii_hexdigit);
        let words = text.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric());
        let words = Vec::from_iter(words.filter(|word| !is_value(word))).join(&b' ');
        if !words.is_empty() {
            self.0.set(Some(Digest::of(&[self.digest().as_bytes(), &words].concat())));
        }
    }

    pub fn note_call(&self, number: Sysno) {
        use Sysno::*;
        if matches!(
            number,
            read | readv | recvfrom | recvmsg | recvmmsg | accept | accept4 | nanosleep | clock_nanosleep
        ) || matches!(
            number,
            poll | ppoll | select | pselect6 | epoll_wait | epoll_pwait | epoll_pwait2 | pause
        ) {
            self.0.set(None);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.get().is_none()
    }

    fn digest(&self) -> String {
        self.0.get().map_or(String::new(), |digest| digest.to_string())
    }

    /// The site that these words make of a stack's.
    pub fn narrow(&self, site: &str) -> String {
        format!("{:.8}", Digest::of(format!("{site} {}", self.digest()).as_bytes()))
    }
}
