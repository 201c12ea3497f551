use std::sync::{Arc, Condvar, Mutex};
use std::{thread, time::Duration};

fn main() {
    let sleep = |length| thread::sleep(Duration::from_millis(length));
    thread::spawn(move || loop { sleep(100) });
    if std::env::args().nth(1).unwrap() == "reused" {
        let condition = Arc::new(Condvar::new());
        condition.notify_all();
        condition.notify_all();
        std::hint::black_box(&condition);
    }
    let (one, two) = (Arc::new(Mutex::new(())), Arc::new(Mutex::new(())));
    let (other_one, other_two) = (one.clone(), two.clone());
    thread::spawn(move || {
        let _two = other_two.lock();
        sleep(5);
        let _one = other_one.lock();
    });
    let _one = one.lock();
    sleep(5);
    let _two = two.lock();
}
