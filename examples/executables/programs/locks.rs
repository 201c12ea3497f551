//! Follows steps as `locks.c` does, with the locks of Rust. The first guards the process id where glibc's mutex has its owner.

use std::sync::{mpsc, Arc, Barrier, Condvar, Mutex, Once, OnceLock, RwLock};
use std::{io, mem, process, thread, time::Duration};

static LOCKS: [Mutex<u64>; 2] = [Mutex::new(0), Mutex::new(0)];
static TABLE: RwLock<()> = RwLock::new(());
static ONCE: Once = Once::new();
static OWNER: OnceLock<thread::Thread> = OnceLock::new();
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
            b'I' => ONCE.wait(),
            b'A' => loop { drop((LOCKS[0].lock(), follow("."))) },
            b'R' => loop { drop((TABLE.read(), follow("."))) },
            b'W' => loop { drop((TABLE.write(), follow("."))) },
            b'x' => process::exit(0),
            // The rest are followed in a scope, by its only thread or by one of two.
            b'(' => return thread::scope(|scope| drop(scope.spawn(|| follow(&steps[index + 1..])))),
            b'[' => return thread::scope(|scope| drop((scope.spawn(|| follow("p")), scope.spawn(|| follow(&steps[index + 1..]))))),
            // The first lock is held in the body of a scope, until a stranger unparks its owner.
            b'{' => thread::scope(|scope| {
                let _guard = LOCKS[0].lock();
                scope.spawn(|| drop(LOCKS[0].lock()));
                OWNER.get_or_init(thread::current);
                thread::park()
            }),
            b'u' => OWNER.get().unwrap().unpark(),
            b'm' => cross_mutexes_where_a_condition_was(),
            _ => {}
        }
        thread::sleep(Duration::from_millis(1));
    }
}

fn cross_mutexes_where_a_condition_was() {
    let condition = Arc::new(Condvar::new());
    (0..2).for_each(|_| condition.notify_all());
    drop(std::hint::black_box(condition));
    let (one, two) = (Arc::new(Mutex::new(())), Arc::new(Mutex::new(())));
    let take = |first: &Mutex<()>, second: &Mutex<()>| drop((first.lock(), follow(".."), second.lock()));
    let (other_one, other_two) = (one.clone(), two.clone());
    thread::spawn(move || take(&other_two, &other_one));
    take(&one, &two)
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
