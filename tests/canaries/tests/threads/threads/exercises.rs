//! Correct programs that use threads, each with the result that it must give in any order of its threads.

use std::cell::Cell;
use std::collections::HashSet;
use std::ffi::c_void;
use std::hint::black_box;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Barrier, Condvar, Mutex, mpsc};
use std::time::Instant;
use std::{mem, ptr, thread};

use seedbed::{millis, secs};

use super::{Main, ProgramLink};

/// Each exercise's name, `main` and result. An empty result stands for one that depends on the seed.
pub const ALL: [(&str, Main, &str); 14] = [
    ("order", order, ""),
    ("addresses", addresses, ""),
    ("locks", locks, "400"),
    ("condition", condition, "timed out, then woken"),
    ("sleeps", sleeps, "[2, 3, 5]"),
    ("spin", spin, "true"),
    ("spin-in-blocks", spin_in_blocks, "released"),
    ("thread-locals", thread_locals, "1 0 3"),
    ("many", many, "2000"),
    ("c", c_threads, "200 2 helper"),
    ("sockets", sockets, "WouldBlock [1, 2, 3]"),
    ("tokio", tokio_runtime, "4 processors, 4 workers, 36"),
    ("link", link, "7 Some([7])"),
    ("tracing", tracing_subscriber, "true"),
];

fn order(_: ProgramLink) -> String {
    let order = &Mutex::new(String::new());
    thread::scope(|scope| {
        "abc".chars().for_each(|letter| _ = scope.spawn(move || order.lock().unwrap().push(letter)))
    });
    order.lock().unwrap().clone()
}

/// Everything that a thread can learn about where it is.
fn addresses(_: ProgramLink) -> String {
    thread_local!(static LOCAL: u8 = const { 0 });
    let look = || {
        let on_stack = black_box(0u8);
        // SAFETY: no preconditions.
        let ids = unsafe { (libc::pthread_self(), libc::gettid(), libc::sched_getcpu()) };
        tracing::info!(greeting = "hello".to_string(), "a thread looks around");
        format!(
            "{:?}",
            (
                &raw const on_stack,
                LOCAL.with(ptr::from_ref),
                ids,
                HashSet::<_>::from_iter(0..9),
                Box::into_raw(Box::new(0))
            )
        )
    };
    [16 << 10, 2 << 20]
        .map(|size| thread::Builder::new().stack_size(size).spawn(look).unwrap().join().unwrap())
        .concat()
}

fn locks(_: ProgramLink) -> String {
    let (total, start) = (Mutex::new(0), Barrier::new(4));
    let count = || {
        start.wait();
        for _ in 0..100 {
            let mut total = total.lock().unwrap();
            let before = *total;
            tracing::info!(before = before.to_string(), at = ?Instant::now(), "a line that passes points");
            thread::yield_now();
            *total = *black_box(Box::new(before + 1));
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(count)));
    total.into_inner().unwrap().to_string()
}

fn condition(_: ProgramLink) -> String {
    let (is_ready, changed) = (Mutex::new(false), Condvar::new());
    let wait = |limit| match changed.wait_timeout_while(is_ready.lock().unwrap(), limit, |ready| !*ready) {
        Ok((_, result)) if result.timed_out() => "timed out",
        _ => "woken",
    };
    let first = wait(millis(5));
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(millis(5));
            *is_ready.lock().unwrap() = true;
            changed.notify_one();
        });
        format!("{first}, then {}", wait(secs(50)))
    })
}

fn sleeps(_: ProgramLink) -> String {
    let ((sender, woken), start) = (mpsc::channel(), Instant::now());
    for (length, sender) in [5, 2, 3].into_iter().zip(vec![sender; 3]) {
        thread::spawn(move || {
            thread::sleep(millis(length));
            sender.send(start.elapsed().as_micros() as f64 / 1000.0)
        });
    }
    format!("[{}]", Vec::from_iter(woken.iter().map(|time| time.to_string())).join(", "))
}

fn spin(_: ProgramLink) -> String {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    let start = Instant::now();
    thread::spawn(|| {
        thread::sleep(millis(300));
        IS_DONE.store(true, SeqCst);
    });
    while !IS_DONE.load(SeqCst) {
        thread::yield_now();
    }
    (start.elapsed() >= millis(300)).to_string()
}

/// A loop that makes no call, as a build with `preempt-in` compiles it.
fn spin_in_blocks(_: ProgramLink) -> String {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    thread::spawn(|| IS_DONE.store(true, SeqCst));
    while !IS_DONE.load(SeqCst) {
        super::races::__sanitizer_cov_trace_pc();
    }
    "released".into()
}

fn thread_locals(_: ProgramLink) -> String {
    static DROPPED: AtomicU32 = AtomicU32::new(0);
    struct Counter(Cell<u32>);
    impl Drop for Counter {
        fn drop(&mut self) {
            DROPPED.fetch_add(1, SeqCst);
        }
    }
    thread_local!(static COUNTER: Counter = const { Counter(Cell::new(0)) });
    let count = || COUNTER.with(|counter| counter.0.replace(counter.0.get() + 1));
    count();
    let others: u32 =
        [(); 3].map(|()| thread::spawn(count)).into_iter().map(|other| other.join().unwrap()).sum();
    format!("{} {others} {}", count(), DROPPED.load(SeqCst))
}

/// Starts more threads than a heap has room for, unless stacks are used again.
fn many(_: ProgramLink) -> String {
    let (sender, results) = mpsc::channel();
    let mut total = 0;
    for number in 0..2000 {
        let sender = sender.clone();
        let handle = thread::Builder::new().stack_size(64 << 20).spawn(move || sender.send(1)).unwrap();
        if number % 2 == 0 {
            handle.join().unwrap().unwrap();
        }
        total += results.recv().unwrap();
        thread::yield_now();
    }
    total.to_string()
}

/// The C library's own locks, which know a thread by its record.
fn c_threads(_: ProgramLink) -> String {
    static mut LOCK: libc::pthread_mutex_t = libc::PTHREAD_MUTEX_INITIALIZER;
    static mut TOTAL: u32 = 0;
    static mut KEY: libc::pthread_key_t = 0;
    static DESTROYED: AtomicU32 = AtomicU32::new(0);
    unsafe extern "C" fn destroy(value: *mut c_void) {
        DESTROYED.fetch_add(value.addr() as u32, SeqCst);
    }
    extern "C" fn work(_: *mut c_void) -> *mut c_void {
        // SAFETY: the lock guards the total, and the key is made before the threads start.
        unsafe {
            libc::pthread_setspecific(KEY, ptr::without_provenance(1));
            for _ in 0..100 {
                assert_eq!(libc::pthread_mutex_lock(&raw mut LOCK), 0);
                let before = TOTAL;
                libc::usleep(10);
                TOTAL = before + 1;
                assert_eq!(libc::pthread_mutex_unlock(&raw mut LOCK), 0);
            }
        }
        ptr::null_mut()
    }
    // SAFETY: each call gets what its manual asks for.
    unsafe {
        let (mut attributes, mut name) = (mem::zeroed(), [0; 16]);
        libc::pthread_mutexattr_init(&mut attributes);
        libc::pthread_mutexattr_settype(&mut attributes, libc::PTHREAD_MUTEX_ERRORCHECK);
        libc::pthread_mutex_init(&raw mut LOCK, &attributes);
        libc::pthread_key_create(&raw mut KEY, Some(destroy));
        libc::pthread_mutex_lock(&raw mut LOCK);
        let mut threads = [0; 2];
        threads
            .iter_mut()
            .for_each(|thread| _ = libc::pthread_create(thread, ptr::null(), work, ptr::null_mut()));
        libc::pthread_setname_np(threads[0], c"helper".as_ptr());
        libc::pthread_getname_np(threads[0], name.as_mut_ptr(), name.len());
        libc::pthread_mutex_unlock(&raw mut LOCK);
        threads.into_iter().for_each(|thread| _ = libc::pthread_join(thread, ptr::null_mut()));
        format!(
            "{} {} {}",
            { TOTAL },
            DESTROYED.load(SeqCst),
            std::ffi::CStr::from_ptr(name.as_ptr()).to_str().unwrap()
        )
    }
}

fn sockets(link: ProgramLink) -> String {
    let socket = UdpSocket::bind(link.address()).unwrap();
    socket.set_read_timeout(Some(millis(5))).unwrap();
    let error = socket.recv(&mut [0]).unwrap_err().kind();
    socket.set_read_timeout(None).unwrap();
    let receive = || {
        let mut byte = [0];
        socket.recv(&mut byte).map(|_| byte[0]).unwrap()
    };
    let mut bytes = thread::scope(|scope| {
        let receivers = [(); 3].map(|()| scope.spawn(receive));
        thread::sleep(millis(1));
        (1..=3).for_each(|byte| _ = socket.send_to(&[byte], link.address()).unwrap());
        receivers.map(|receiver| receiver.join().unwrap())
    });
    bytes.sort_unstable();
    format!("{error:?} {bytes:?}")
}

#[tokio::main]
async fn tokio_runtime(_: ProgramLink) -> String {
    let task = |number: u64| async move {
        tokio::time::sleep(millis(number)).await;
        tokio::task::block_in_place(|| thread::sleep(millis(1)));
        tokio::task::spawn_blocking(move || number).await.unwrap()
    };
    let total: u64 = tokio::task::JoinSet::from_iter((1..=8).map(task)).join_all().await.into_iter().sum();
    let workers = tokio::runtime::Handle::current().metrics().num_workers();
    format!("{} processors, {workers} workers, {total}", thread::available_parallelism().unwrap())
}

fn link(link: ProgramLink) -> String {
    let obey = move || {
        let number = link.blocking_command();
        link.write("number", &[number as u8]);
        link.blocking_sync();
        number
    };
    format!("{} {:?}", thread::spawn(obey).join().unwrap(), link.read("number"))
}

fn tracing_subscriber(link: ProgramLink) -> String {
    struct Writer(Arc<AtomicBool>);
    impl std::io::Write for Writer {
        fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
            self.0.store(true, SeqCst);
            Ok(line.len())
        }
        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let was_heard = Arc::new(AtomicBool::new(false));
    let flag = was_heard.clone();
    link.trace_with(tracing_subscriber::fmt().with_writer(move || Writer(flag.clone())).finish());
    thread::spawn(|| tracing::info!("from another thread")).join().unwrap();
    was_heard.load(SeqCst).to_string()
}
