//! What a signal does to threads that wait.

use std::ffi::c_int;
use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::unix::thread::JoinHandleExt;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};
use std::{io, mem, ptr, thread};

use seedbed::{millis, secs};

use super::Program;

pub const PROGRAMS: &[Program] = &[
    ("timed-condition", timed_condition, "lasted"),
    ("endless-futex", endless_futex, "never timed out"),
    ("timed-futex", timed_futex, "Interrupted"),
    ("joiner", joiner, "handled"),
    ("sent-to-a-thread", sent_to_a_thread, "Interrupted"),
    ("long-write", long_write, "100000"),
    ("mask-of-a-call", mask_of_a_call, "[(-1, 1), (-1, 2), (-1, 3)], and blocked again"),
    ("broken-pipe", broken_pipe, "BrokenPipe [0, 1]"),
    ("unconnected-stream", unconnected_stream, "[(-1, 0), (-1, 1)]"),
    ("short-sleeps", short_sleeps, "true"),
    (
        "handlers-stack",
        handlers_stack,
        "[(0, 2, 0), (12, 2, 0), (22, 2, 0), (0, 0, 65536), (1, 1, 65536), (0, 2, 0)]",
    ),
    (
        "disarmed-stack",
        disarmed_stack,
        "[(0, -2147483648, 65536), (0, 2, 0), (0, 0, 32768), (0, -2147483648, 65536), (0, 2, 0), (0, 0, 32768), \
         (0, -2147483648, 65536), (0, -2147483646, 0), (22, -2147483646, 0)]",
    ),
];

/// What is said of a handlers' stack that is given with `SS_AUTODISARM`. Two handlers give another, and only the first has asked for one.
fn disarmed_stack() -> String {
    const SS_AUTODISARM: c_int = c_int::MIN;
    static ANSWERS: Mutex<Vec<(i32, c_int, usize)>> = Mutex::new(Vec::new());
    fn ask(change: Option<(c_int, usize)>) {
        let new = change.map(|(ss_flags, ss_size)| libc::stack_t {
            ss_sp: vec![0u8; ss_size].leak().as_mut_ptr().cast(),
            ss_flags,
            ss_size,
        });
        // SAFETY: the stack is leaked, and zeros are a valid description.
        unsafe {
            let has_failed =
                libc::sigaltstack(new.as_ref().map_or(ptr::null(), ptr::from_ref), ptr::null_mut()) != 0;
            let (error, mut stack) = (if has_failed { *libc::__errno_location() } else { 0 }, mem::zeroed());
            libc::sigaltstack(ptr::null(), &mut stack);
            ANSWERS.lock().unwrap().push((error, stack.ss_flags, stack.ss_size));
        }
    }
    extern "C" fn give_another(_: c_int) {
        ask(None);
        ask(Some((0, 1 << 15)));
    }
    ask(Some((SS_AUTODISARM, 1 << 16)));
    for sa_flags in [libc::SA_ONSTACK, 0] {
        // SAFETY: a zeroed action is valid, and the handler interrupts nothing.
        unsafe {
            let action = libc::sigaction {
                sa_sigaction: (give_another as *const ()).addr(),
                sa_flags,
                ..mem::zeroed()
            };
            libc::sigaction(libc::SIGUSR1, &action, ptr::null_mut());
            libc::raise(libc::SIGUSR1);
        }
        ask(None);
    }
    [libc::SS_DISABLE, 77].into_iter().for_each(|flags| ask(Some((SS_AUTODISARM | flags, 1 << 16))));
    format!("{:?}", ANSWERS.lock().unwrap())
}

/// The error of each change of the handlers' stack, with its flags and size afterwards. One is made in a handler.
fn handlers_stack() -> String {
    static ANSWERS: Mutex<Vec<(i32, c_int, usize)>> = Mutex::new(Vec::new());
    fn set(ss_flags: c_int, ss_size: usize) {
        let ss_sp = vec![0u8; ss_size].leak().as_mut_ptr().cast();
        let mut stack = libc::stack_t { ss_sp, ss_flags, ss_size };
        // SAFETY: the stack is leaked.
        let error = unsafe {
            let error = (libc::sigaltstack(&stack, ptr::null_mut()) != 0).then(io::Error::last_os_error);
            libc::sigaltstack(ptr::null(), &mut stack);
            error.and_then(|it| it.raw_os_error()).unwrap_or(0)
        };
        ANSWERS.lock().unwrap().push((error, stack.ss_flags, stack.ss_size));
    }
    extern "C" fn disable(_: c_int) {
        set(libc::SS_DISABLE, 0);
    }
    disable(0);
    [(0, 100), (77, 1 << 16), (0, 1 << 16)].into_iter().for_each(|(flags, size)| set(flags, size));
    // SAFETY: a zeroed action is valid, and the handler interrupts nothing.
    unsafe {
        let (sa_sigaction, sa_flags) = ((disable as *const ()).addr(), libc::SA_ONSTACK);
        libc::sigaction(
            libc::SIGUSR1,
            &libc::sigaction { sa_sigaction, sa_flags, ..mem::zeroed() },
            ptr::null_mut(),
        );
        libc::raise(libc::SIGUSR1);
    }
    disable(0);
    format!("{:?}", ANSWERS.lock().unwrap())
}

static HANDLED: AtomicU32 = AtomicU32::new(0);

/// Counts each SIGUSR1, and restarts what it interrupts, as the handlers of tokio and signal-hook do.
fn install_handler() {
    handle(libc::SIGUSR1);
}

fn handle(signal: c_int) {
    extern "C" fn count(_: c_int) {
        HANDLED.fetch_add(1, SeqCst);
    }
    // SAFETY: a zeroed action is valid, and the handler only counts.
    unsafe {
        let sa_sigaction = (count as *const ()).addr();
        let action = libc::sigaction { sa_sigaction, sa_flags: libc::SA_RESTART, ..mem::zeroed() };
        libc::sigaction(signal, &action, ptr::null_mut());
    }
}

/// Runs `code` while another thread keeps sending the process SIGUSR1.
fn amid_signals<R>(code: impl FnOnce() -> R) -> R {
    install_handler();
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                thread::sleep(millis(2));
                // SAFETY: no preconditions.
                unsafe { libc::kill(libc::getpid(), libc::SIGUSR1) };
            }
        });
        let result = code();
        is_done.store(true, SeqCst);
        result
    })
}

fn timed_condition() -> String {
    let (lock, start) = (Mutex::new(()), Instant::now());
    let times_out = || Condvar::new().wait_timeout(lock.lock().unwrap(), millis(50)).unwrap().1.timed_out();
    let is_early = amid_signals(|| times_out() && start.elapsed() < millis(50));
    if is_early { "timed out early" } else { "lasted" }.into()
}

fn wait_while_zero(word: &AtomicU32, timeout: Option<&libc::timespec>) -> io::Result<()> {
    let timeout = timeout.map_or(ptr::null(), ptr::from_ref);
    // SAFETY: both pointers are valid or null.
    let result = unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAIT, 0, timeout) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The wait is made again after the handler, and then finds that the handler has changed its word.
fn endless_futex() -> String {
    let error = amid_signals(|| wait_while_zero(&HANDLED, None)).unwrap_err();
    if error.kind() == io::ErrorKind::WouldBlock { "never timed out".into() } else { error.to_string() }
}

/// A wait with a time limit is not restarted.
fn timed_futex() -> String {
    let timeout = libc::timespec { tv_sec: 50, tv_nsec: 0 };
    format!("{:?}", amid_signals(|| wait_while_zero(&AtomicU32::new(0), Some(&timeout))).unwrap_err().kind())
}

/// Blocks SIGUSR1 in this thread, and says whether it was blocked before.
fn block() -> bool {
    // SAFETY: zeroed sets are empty.
    unsafe {
        let (mut set, mut before) = mem::zeroed();
        libc::sigaddset(&mut set, libc::SIGUSR1);
        libc::pthread_sigmask(libc::SIG_BLOCK, &set, &mut before);
        libc::sigismember(&before, libc::SIGUSR1) == 1
    }
}

/// Only the main thread can take the signal, and it is waiting for the other's end.
fn joiner() -> String {
    install_handler();
    let worker = thread::spawn(|| {
        block();
        thread::sleep(millis(2));
        // SAFETY: no preconditions.
        unsafe { libc::kill(libc::getpid(), libc::SIGUSR1) };
        while HANDLED.load(SeqCst) == 0 {
            thread::sleep(millis(2));
        }
    });
    worker.join().unwrap();
    "handled".into()
}

fn sent_to_a_thread() -> String {
    install_handler();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(secs(50))).unwrap();
    let worker = thread::spawn(move || socket.recv(&mut [0]).unwrap_err().kind());
    while !worker.is_finished() {
        // SAFETY: the thread has not been joined.
        unsafe { libc::pthread_kill(worker.as_pthread_t(), libc::SIGUSR1) };
        thread::sleep(millis(2));
    }
    format!("{:?}", worker.join().unwrap())
}

/// A write that is interrupted halfway returns its count, so each byte is sent once.
fn long_write() -> String {
    let (mut reader, mut writer) = io::pipe().unwrap();
    let reading = thread::spawn(move || {
        thread::sleep(millis(20));
        reader.read_to_end(&mut Vec::new()).unwrap()
    });
    amid_signals(move || writer.write_all(&[7; 100_000]).unwrap());
    reading.join().unwrap().to_string()
}

/// Each of the three calls unblocks a pending signal while it waits.
fn mask_of_a_call() -> String {
    install_handler();
    block();
    // SAFETY: zeros are an empty set and a valid event, and each call may be given null where it is.
    let results = unsafe {
        let (none, limit) = (mem::zeroed(), libc::timespec { tv_sec: 5, tv_nsec: 0 });
        let (epoll, no_set) = (libc::epoll_create1(0), ptr::null_mut());
        [0, 1, 2].map(|call| {
            libc::raise(libc::SIGUSR1);
            let result = match call {
                0 => libc::ppoll(ptr::null_mut(), 0, &limit, &none),
                1 => libc::pselect(0, no_set, no_set, no_set, &limit, &none),
                _ => libc::epoll_pwait(epoll, &mut mem::zeroed(), 1, 5000, &none),
            };
            (result, HANDLED.load(SeqCst))
        })
    };
    format!("{results:?}, and {}", if block() { "blocked again" } else { "left open" })
}

/// A Rust program ignores `SIGPIPE` until it installs a handler.
fn broken_pipe() -> String {
    let mut writer = io::pipe().unwrap().1;
    let mut write = || (writer.write(b"x").unwrap_err().kind(), HANDLED.load(SeqCst));
    let (error, before) = write();
    handle(libc::SIGPIPE);
    format!("{error:?} {:?}", [before, write().1])
}

/// Linux lengthens each sleep, so such a loop wakes at most 20,000 times a second.
fn short_sleeps() -> String {
    let (start, mut wakes) = (Instant::now(), 0);
    while start.elapsed() < millis(100) {
        thread::sleep(Duration::from_micros(1));
        wakes += 1;
    }
    (wakes < 50_000).to_string()
}

/// A send on a TCP socket without a connection raises `SIGPIPE`, unless it is told not to.
fn unconnected_stream() -> String {
    handle(libc::SIGPIPE);
    // SAFETY: the buffer has that length.
    let send = |flags| unsafe {
        let socket = libc::socket(libc::AF_INET, libc::SOCK_STREAM, 0);
        (libc::send(socket, c"".as_ptr().cast(), 1, flags), HANDLED.load(SeqCst))
    };
    format!("{:?}", [libc::MSG_NOSIGNAL, 0].map(send))
}
