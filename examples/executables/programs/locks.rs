//! Follows steps as `locks.c` does, with the locks of Rust. The first guards the process id where glibc's mutex has its owner.

use std::sync::{mpsc, Barrier, Condvar, Mutex, Once, RwLock};
use std::{io, mem, process, thread, time::Duration};

static LOCKS: [Mutex<u64>; 2] = [Mutex::new(0), Mutex::new(0)];
static TABLE: RwLock<()> = RwLock::new(());
static ONCE: Once = Once::new();
static SIGNALLED: Condvar = Condvar::new();

#[inline(never)]
#[no_mangle]
fn follow(steps: &str) {
    for (index, step) in steps.bytes().enumerate() {
        match step {
            b'a' | b'b' => mem::forget(LOCKS[usize::from(step - b'a')].lock()),
            b'r' => mem::forget(TABLE.read()),
            b'w' => mem::forget(TABLE.write()),
            b'n' => SIGNALLED.notify_one(),
            b'c' => drop(SIGNALLED.wait(LOCKS[1].lock().unwrap())),
            b'p' => thread::park(),
            b'e' => drop(Box::leak(Box::new(mpsc::channel::<()>())).1.recv()),
            b'l' => parking_lot::lock_slow(),
            b'L' => parking_lot::unlock(),
            b'z' => thread::sleep(Duration::from_secs(5)),
            b'B' => drop(Barrier::new(2).wait()),
            b'i' => ONCE.call_once(|| follow("..a")),
            // The rest are followed in a scope, by its only thread or by one of two.
            b'(' => return thread::scope(|scope| drop(scope.spawn(|| follow(&steps[index + 1..])))),
            b'[' => return thread::scope(|scope| drop((scope.spawn(|| follow("p")), scope.spawn(|| follow(&steps[index + 1..]))))),
            _ => {}
        }
        thread::sleep(Duration::from_millis(1));
    }
}

/// Waits as that library does, in a function of its name. This program is compiled without cargo.
mod parking_lot {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    static IS_PARKED: AtomicU32 = AtomicU32::new(1);

    extern "C" {
        fn syscall(number: i64, ...) -> i64;
    }

    #[inline(never)]
    pub fn lock_slow() {
        while IS_PARKED.load(SeqCst) == 1 {
            unsafe { syscall(202, &IS_PARKED, 128, 1, 0usize) };
        }
    }

    pub fn unlock() {
        IS_PARKED.store(0, SeqCst);
        unsafe { syscall(202, &IS_PARKED, 129, 1) };
    }
}

fn main() {
    *LOCKS[0].lock().unwrap() = process::id().into();
    for line in io::stdin().lines().map(Result::unwrap) {
        match line.split_once(' ').unwrap() {
            ("main_steps", steps) => follow(steps),
            (_, all) => all.split('/').map(String::from).for_each(|it| drop(thread::spawn(move || follow(&it)))),
        }
        println!("done");
    }
}
