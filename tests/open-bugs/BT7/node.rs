use std::sync::{Condvar, Mutex};
use std::{thread, time::Duration};

static JOBS: Mutex<u32> = Mutex::new(0);
static HAS_JOB: Condvar = Condvar::new();

fn work() {
    let mut jobs = JOBS.lock().unwrap();
    loop {
        jobs = HAS_JOB.wait_while(jobs, |jobs| *jobs == 0).unwrap();
        *jobs -= 1;
    }
}

fn main() {
    let count: u32 = std::env::args().nth(1).unwrap().parse().unwrap();
    let worker = thread::spawn(work);
    if count > 0 {
        thread::spawn(|| loop { thread::sleep(Duration::from_millis(100)) });
    }
    for _ in 0..count {
        thread::sleep(Duration::from_millis(1));
        *JOBS.lock().unwrap() += 1;
        HAS_JOB.notify_one();
    }
    worker.join().unwrap();
}
