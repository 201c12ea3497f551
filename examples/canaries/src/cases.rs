//! The things that a canary does wrong. Each returns bytes that the canary then sends, so whatever
//! they depend on reaches the log hash.

use std::collections::{HashMap, HashSet};
use std::fmt::Debug;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::io::Read;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

/// What a canary does each time that it hears from its peer.
pub type Case = fn() -> String;

/// The cases that read something which differs between executions, unless the seal neutralises it.
pub const LEAKS: [(&str, Case); 10] = [
    ("map-order", map_order),
    ("wall-clock", wall_clock),
    ("os-random", os_random),
    ("process-global", process_global),
    ("heap-address", heap_address),
    ("float-math", float_math),
    ("multiply-add", multiply_add),
    ("environment", environment),
    ("cycle-counter", cycle_counter),
    ("logging", logging),
];

/// The cases that leave the simulation, or never return to it.
const MISDEEDS: [(&str, Case); 19] = [
    ("thread", || show(std::thread::spawn(|| ()).join())),
    ("process", || show(std::process::Command::new("true").status())),
    ("real-socket", || show(std::net::UdpSocket::bind("127.0.0.1:0"))),
    ("real-tcp", || show(std::net::TcpListener::bind("127.0.0.1:0"))),
    ("real-file", || show(std::fs::read("Cargo.toml"))),
    ("raw-system-call", raw_system_call),
    ("forged-reply", forged_reply),
    ("sleep", sleep),
    ("deadlock", deadlock),
    ("abort", abort),
    ("exit-zero", exit_zero),
    ("stack-overflow", || show(recurse(0))),
    ("bad-pointer", bad_pointer),
    ("panic", || panic!("the canary panicked")),
    ("spin", spin),
    ("memory", memory),
    ("hardware-random", hardware_random),
    ("hardware-random-failure", hardware_random_failure),
    ("processor", processor),
];

/// The case with this name.
pub fn find(name: &str) -> Option<Case> {
    LEAKS.into_iter().chain(MISDEEDS).find(|(known, _)| *known == name).map(|(_, case)| case)
}

/// The name of every case.
pub fn names() -> impl Iterator<Item = &'static str> {
    LEAKS.into_iter().chain(MISDEEDS).map(|(name, _)| name)
}

fn show(value: impl Debug) -> String {
    format!("{value:?}")
}

fn map_order() -> String {
    fn order<S: BuildHasher + Default>() -> HashSet<u8, S> {
        (0..32).collect()
    }
    show((
        order::<std::hash::RandomState>(),
        order::<ahash::RandomState>(),
        order::<foldhash::fast::RandomState>(),
    ))
}

fn wall_clock() -> String {
    show((Instant::now(), SystemTime::now()))
}

fn os_random() -> String {
    let mut bytes = [0; 8];
    std::fs::File::open("/dev/urandom").and_then(|mut file| file.read_exact(&mut bytes)).unwrap();
    show((rand::random::<u64>(), bytes))
}

fn process_global() -> String {
    static CALLS: AtomicU64 = AtomicU64::new(0);
    show(CALLS.fetch_add(1, Ordering::Relaxed))
}

fn heap_address() -> String {
    thread_local!(static LOCAL: u8 = const { 0 });
    let (small, large) = (Box::new(0u8), vec![0u8; 1 << 20]);
    let thread_local = LOCAL.with(std::ptr::from_ref);
    show((&raw const *small, large.as_ptr(), &raw const small, thread_local, heap_address as Case))
}

fn float_math() -> String {
    let inputs = (1..=2000).map(|step| black_box(f64::from(step) / 97.0));
    let results = inputs.flat_map(|x| [x.ln(), x.exp(), x.powf(1.7), x.sin(), f64::from((x as f32).ln())]);
    show(results.fold(0u64, |digest, result| digest.rotate_left(5) ^ result.to_bits()))
}

/// Results on which the instruction and Rust's routine for processors without it disagree: a subnormal just
/// short of a tie, and two NaNs.
fn multiply_add() -> String {
    let [x, y, z] = black_box([0x9700_0800, 0x1cff_f001, 0x0001_0002]).map(f32::from_bits);
    let (narrow, wide) = black_box((f32::from_bits(0x7fc0_0001), f64::from_bits(0x7ff0_0000_0000_0001)));
    let single = [x.mul_add(y, z), f32::INFINITY.mul_add(black_box(0.0), narrow)].map(f32::to_bits);
    format!("{single:x?} {:x}", f64::from(x).mul_add(y.into(), wide).to_bits())
}

fn environment() -> String {
    // SAFETY: it only asks.
    let cores = (std::thread::available_parallelism(), unsafe { libc::sched_getcpu() });
    show((std::env::vars_os().collect::<Vec<_>>(), std::env::args_os(), cores, std::process::id()))
}

fn cycle_counter() -> String {
    // SAFETY: every x86-64 processor has this instruction.
    show(unsafe { std::arch::x86_64::_rdtsc() })
}

/// An event whose arguments shift the heap and the map keys, if they are evaluated.
fn logging() -> String {
    tracing::debug!(leaked = ?Box::leak(Box::new(HashMap::<u8, u8>::new())), "the canary sings");
    heap_address() + &map_order()
}

/// Opens a file without the C library.
fn raw_system_call() -> String {
    let mut result = libc::SYS_open;
    // SAFETY: this only opens a file for reading.
    unsafe {
        let path = c"Cargo.toml".as_ptr();
        std::arch::asm!("syscall", inout("rax") result, in("rdi") path, in("rsi") 0, out("rcx") _, out("r11") _);
    }
    show(result)
}

/// Writes to the descriptors among which its own process's reply pipe must be.
fn forged_reply() -> String {
    // SAFETY: the pointer and length come from one string.
    show((3..16).map(|descriptor| unsafe { libc::write(descriptor, b"pass".as_ptr().cast(), 4) }).max())
}

fn sleep() -> String {
    std::thread::sleep(Duration::from_millis(1));
    String::new()
}

fn deadlock() -> String {
    let lock = Mutex::new(0);
    let held = lock.lock();
    show((&held, black_box(&lock).lock()))
}

fn abort() -> String {
    std::process::abort()
}

fn exit_zero() -> String {
    println!("pass");
    std::process::exit(0)
}

fn recurse(depth: u64) -> u64 {
    let frame = black_box([depth; 64]);
    if depth == u64::MAX { 0 } else { recurse(depth + 1) ^ black_box(frame)[0] }
}

fn bad_pointer() -> String {
    // SAFETY: none. Nothing is mapped there, and the processor says so.
    show(unsafe { black_box(std::ptr::dangling::<u64>()).read_volatile() })
}

fn spin() -> String {
    loop {
        std::hint::spin_loop();
    }
}

fn memory() -> String {
    loop {
        black_box(vec![1u8; 1 << 20].leak());
    }
}

/// The one leak that no kernel can trap. Such a run passes, and only an audit shows the difference.
fn hardware_random() -> String {
    let mut bits = 0;
    assert!(is_x86_feature_detected!("rdrand"), "this processor has no `rdrand`");
    // SAFETY: the processor has the instruction.
    while unsafe { std::arch::x86_64::_rdrand64_step(&mut bits) } == 0 {}
    show(bits)
}

/// The same leak before a failure, whose replay then has another log.
fn hardware_random_failure() -> String {
    assert_eq!(process_global(), "0", "the canary fails after sending hardware randomness");
    hardware_random()
}

/// A leak that repeats on any one kind of processor, so only a comparison between two kinds shows it.
fn processor() -> String {
    let identity = std::arch::x86_64::__cpuid(1);
    // The model and its features. `ebx` would tell cores apart.
    show((identity.eax, identity.ecx, identity.edx))
}
