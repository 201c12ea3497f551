use std::{sync::Mutex, thread, time::Duration};

static LOCK: Mutex<()> = Mutex::new(());

fn main() {
    thread::spawn(|| drop((LOCK.lock(), LOCK.lock())));
    loop {
        thread::sleep(Duration::from_millis(100));
    }
}
