use std::{sync::Mutex, thread};

static LOCK: Mutex<()> = Mutex::new(());

fn main() {
    let _held = LOCK.lock();
    if std::env::args().nth(1).unwrap() == "scope" {
        thread::scope(|scope| drop(scope.spawn(|| drop(LOCK.lock()))));
    } else {
        thread::spawn(|| drop(LOCK.lock())).join().unwrap();
    }
}
