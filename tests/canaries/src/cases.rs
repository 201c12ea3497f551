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
pub const LEAKS: [(&str, Case); 14] = [
    ("map-order", map_order),
    ("wall-clock", wall_clock),
    ("other-clocks", other_clocks),
    ("os-random", os_random),
    ("other-random", other_random),
    ("process-global", process_global),
    ("heap-address", heap_address),
    ("float-math", float_math),
    ("multiply-add", multiply_add),
    ("float-mode", float_mode),
    ("environment", environment),
    ("signal-handler", signal_handler),
    ("cycle-counter", cycle_counter),
    ("logging", logging),
];

/// The cases that leave the simulation, or never return to it.
const MISDEEDS: [(&str, Case); 21] = [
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
    ("bad-call", bad_call),
    ("breakpoint", breakpoint),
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

/// The seconds of three calendars that bypass `clock_gettime`, and then what else the clocks and counters show.
fn other_clocks() -> String {
    #[repr(C)]
    #[derive(Debug, Default)]
    struct Timeb(libc::time_t, [u16; 4]);
    unsafe extern "C" {
        fn timespec_get(time: &mut [i64; 2], base: i32) -> i32;
        fn ftime(time: &mut Timeb) -> i32;
        safe fn clock() -> libc::clock_t;
    }
    let (mut standard, mut old) = ([0; 2], Timeb::default());
    let direct = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    // SAFETY: each call only fills its argument, and zeros are valid for both structures.
    let (usage, ticks) = unsafe {
        let (mut usage, mut times) = std::mem::zeroed();
        timespec_get(&mut standard, 1);
        ftime(&mut old);
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        (usage, libc::times(&mut times))
    };
    show(([standard[0], old.0, direct.tv_sec], standard, old, direct, clock(), usage.ru_minflt, ticks))
}

/// Entropy that does not come from `getrandom`, including the bytes that the kernel gives each new process.
fn other_random() -> String {
    let mut bytes = [0u8; 8];
    // SAFETY: the call fills the array, `AT_RANDOM` names 16 bytes, and the function has this signature.
    unsafe {
        libc::getentropy(bytes.as_mut_ptr().cast(), bytes.len());
        // Only releases of glibc from 2.36 on have it.
        let arc4random: Option<extern "C" fn() -> u32> =
            std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"arc4random".as_ptr()));
        show((bytes, arc4random.map(|draw| draw()), *(libc::getauxval(libc::AT_RANDOM) as *const [u8; 16])))
    }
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

/// Flushes tiny results to zero from now on, as audio codecs do, and rounds down. Only this boot may be affected.
fn float_mode() -> String {
    const FLUSH_TO_ZERO: u32 = 1 << 15;
    const ROUND_DOWN: i32 = 0x400;
    unsafe extern "C" {
        safe fn fegetround() -> i32;
        fn fesetround(mode: i32) -> i32;
    }
    let (is_first, mut mode) = (process_global() == "0", 0u32);
    // SAFETY: both only access `mode`, and the canary computes nothing tiny.
    unsafe {
        std::arch::asm!("stmxcsr [{}]", in(reg) &raw mut mode);
        std::arch::asm!("ldmxcsr [{}]", in(reg) &(mode | FLUSH_TO_ZERO));
    }
    assert_eq!(mode & FLUSH_TO_ZERO == 0, is_first);
    assert_eq!(fegetround() != ROUND_DOWN, is_first);
    // SAFETY: the canary computes nothing that needs rounding.
    unsafe { fesetround(ROUND_DOWN) };
    String::new()
}

fn environment() -> String {
    // SAFETY: it only asks.
    let cores = (std::thread::available_parallelism(), unsafe { libc::sched_getcpu() });
    show((std::env::vars_os().collect::<Vec<_>>(), std::env::args_os(), cores, std::process::id()))
}

/// The handler that was installed before, which a library that chains handlers would call.
fn signal_handler() -> String {
    // SAFETY: zeros are a valid action, and the call only fills it.
    let before = unsafe {
        let mut before: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGTERM, std::ptr::null(), &mut before);
        before
    };
    assert_eq!((before.sa_sigaction, before.sa_flags), (libc::SIG_DFL, 0));
    String::new()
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

fn bad_call() -> String {
    // SAFETY: none. Nothing is mapped there, and the processor says so.
    let wild: fn() -> u8 = unsafe { std::mem::transmute(black_box(64usize)) };
    show(wild())
}

fn breakpoint() -> String {
    // SAFETY: it only raises a signal.
    unsafe { std::arch::asm!("int3", "nop") };
    String::new()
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

/// The one leak that no kernel can trap. Seedbed notices the instruction, and repeats the run.
fn hardware_random() -> String {
    let mut bits = 0;
    // SAFETY: the processor has the instruction.
    while unsafe { std::arch::x86_64::_rdrand64_step(&mut bits) } == 0 {}
    show(bits)
}

/// The same leak before a failure, whose replay then has another log.
fn hardware_random_failure() -> String {
    assert_eq!(process_global(), "0", "the canary fails after sending hardware randomness");
    hardware_random()
}

/// All that tells one kind of processor from another: its model and features, its caches, and how it approximates.
fn processor() -> String {
    let leaves =
        [0, 1, 4, 7, 0xd, 0x8000_0001, 0x8000_0002].map(|leaf| std::arch::x86_64::__cpuid_count(leaf, 0));
    let mut third = 3f32;
    // SAFETY: the instruction touches only its operand, and the function takes no pointer.
    let cache = unsafe {
        std::arch::asm!("rcpss {0}, {0}", inout(xmm_reg) third);
        libc::sysconf(libc::_SC_LEVEL2_CACHE_SIZE)
    };
    show((leaves, cache, third))
}
