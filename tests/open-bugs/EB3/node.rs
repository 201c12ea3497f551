use std::sync::Mutex;
use std::{thread, time::Duration};

static LOCK: Mutex<()> = Mutex::new(());

fn main() {
    let owner = thread::spawn(|| {
        thread::scope(|scope| {
            let guard = LOCK.lock();
            scope.spawn(|| drop(LOCK.lock()));
            thread::park();
            drop(guard)
        })
    });
    thread::sleep(Duration::from_secs(5));
    owner.thread().unpark();
    owner.join().unwrap();
    loop {
        thread::sleep(Duration::from_secs(1));
    }
}
