//! Correct: a thread idles in `park`.

use std::{thread, time::Duration};

fn main() {
    thread::spawn(|| loop { thread::park() });
    loop { thread::sleep(Duration::from_secs(1)) }
}
