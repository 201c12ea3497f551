//! The way from sealed code into its kernel.
//!
//! Every system call arrives at [`call`], whether it was made through a function of the C library ([`symbols`]) or
//! trapped. Each boot has a [`Kernel`], and so has the scenario. A kernel runs on the simulator's heap, so its queues
//! neither move the node's addresses nor count as the node's memory.
//!
//! Invariant: [`KERNEL`] and [`PORT`] point to a boot's kernel and port only during [`as_node`]. No code of the node's
//! runs while either is lent out.

pub(crate) mod exit;
mod memory;
pub(crate) mod points;
pub(crate) mod signals;
mod symbols;

use std::cell::{Cell, RefCell};
use std::ffi::c_long;
use std::net::Ipv4Addr;
use std::ptr::NonNull;
use std::time::Duration;

use seedbed_format::Exit;
use seedbed_format::schedule::Point;
use seedbed_kernel::{Answer, Errno, Host, Kernel, Role, Setup, Sysno, Traffic, Wait};
use seedbed_sim::Port;

use crate::coroutines::{self, with_coroutines};
use crate::hosted::classifier;
use crate::seal::libc::startup;
use crate::seal::memory::heap::{Heap, Lent};
use crate::seal::memory::{anonymous_memory, mapped_files, mmap};
use crate::seal::printing::output;
use crate::seal::state::seal_state;
use crate::seal::traps::fault::refuse;
use crate::seal::traps::{containment, spins};
use crate::seal::{current, outside, traps};
use memory::OwnMemory;
use points::Interruptibility;

seal_state! {
    /// The kernel of whoever is running.
    static KERNEL: Cell<Option<NonNull<RefCell<Kernel>>>> = Cell::new(None);
    /// How many times any thread has waited for a lock, or has woken another.
    pub(crate) static FUTEX_CALLS: Cell<u64> = Cell::new(0);
    /// How many calls [contained](containment) code has made, other than to print or to draw entropy.
    pub(crate) static CONTAINED_CALLS: Cell<u64> = Cell::new(0);
    /// The port of the turn that is under way.
    static PORT: Cell<Option<NonNull<&'static mut dyn Port>>> = Cell::new(None);
}

/// Gives the scenario's own code a new kernel, which lasts as long as the attempt.
pub(crate) fn start_scenario(seed: u64) {
    KERNEL.set(Some(NonNull::from(Box::leak(Box::new(kernel_of_no_node(seed))))));
}

/// A kernel such as the scenario has, with no disk and no network.
pub(crate) fn kernel_of_no_node(seed: u64) -> RefCell<Kernel> {
    let address = (Ipv4Addr::LOCALHOST, 0).into();
    Kernel::new(Setup { seed, node: None, boot: 0, address, prefix: 8, role: Role::Scenario }).into()
}

/// Runs `code`, whose calls go to a kernel that is no node's.
pub(crate) fn with_calls_to<R>(kernel: &RefCell<Kernel>, code: impl FnOnce() -> R) -> R {
    let before = (KERNEL.replace(Some(kernel.into())), PORT.take());
    let result = code();
    KERNEL.set(before.0);
    PORT.set(before.1);
    result
}

/// Runs a node's turn, whose calls go to `kernel` and whose effects to `port`. The turn is given the port too, and must
/// not be using it while it makes a call.
pub(crate) fn as_node<R>(
    kernel: &RefCell<Kernel>,
    mut port: &mut dyn Port,
    turn: impl FnOnce(&mut dyn Port) -> R,
) -> R {
    let mut place = NonNull::from(&mut port);
    let scenario = KERNEL.replace(Some(kernel.into()));
    PORT.set(Some(place.cast()));
    // SAFETY: it points to the argument.
    let result = turn(unsafe { &mut **place.as_mut() });
    PORT.set(None);
    KERNEL.set(scenario);
    result
}

/// What a kernel needs of this process.
pub(crate) struct Seal(());

impl Host for Seal {
    fn port(&mut self) -> Option<&mut dyn Port> {
        // SAFETY: see the module's invariant. A `Seal` exists only while the kernel is borrowed, so there is only one.
        PORT.get().map(|mut port| unsafe { &mut **port.as_mut() } as &mut dyn Port)
    }

    fn random(&mut self) -> u64 {
        current::random()
    }

    fn print(&mut self, bytes: &[u8]) {
        if !containment::is_contained() {
            output::print(bytes);
        }
    }

    fn guards_files(&self) -> bool {
        traps::TRAPS_SYSTEM_CALLS.get()
    }

    fn is_starting(&self) -> bool {
        startup::IN_CONSTRUCTORS.get()
    }

    fn is_outside(&self) -> bool {
        outside::is_outside()
    }
}

/// Lends out the kernel of whoever is running. `code` runs on the simulator's heap, and must make no system call.
pub(crate) fn with_kernel<R>(code: impl FnOnce(&mut Kernel, &mut Seal) -> R) -> R {
    // SAFETY: see the module's invariant. The scenario's kernel is never freed.
    let kernel = unsafe { KERNEL.get().expect("sealed code has a kernel").as_ref() };
    Heap::SIMULATOR.during(|| code(&mut kernel.borrow_mut(), &mut Seal(())))
}

/// [`with_kernel`], for code that only a node can reach. The node's stores into mapped files come before its effects.
pub(crate) fn with_port<R>(code: impl FnOnce(&mut Kernel, &mut dyn Port) -> R) -> R {
    containment::give_up();
    with_kernel(|kernel, seal| {
        // SAFETY: the kernel uses only its own caches.
        kernel.collect_stores(&mut unsafe { OwnMemory::new() }, seal);
        code(kernel, seal.port().expect("only a node can use a link"))
    })
}

/// Answers a system call, and waits if it must. An error is its number, negated.
///
/// # Safety
/// The arguments must be what Linux requires, and no pointer may lead to another's memory.
#[inline]
pub(crate) unsafe fn call(number: Sysno, arguments: [u64; 6]) -> i64 {
    let is_clock_read = matches!(number, Sysno::clock_gettime | Sysno::gettimeofday | Sysno::time);
    let is_futex_wait = || {
        [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].contains(&(arguments[1] as i32 & libc::FUTEX_CMD_MASK))
    };
    if number == Sysno::sched_yield || number == Sysno::futex && is_futex_wait() {
        spins::note_giving_way();
    }
    points::note_call();
    if !is_clock_read {
        points::pass(Point::Call);
    }
    // SAFETY: the caller's promise.
    let result = unsafe { answer(number, arguments) };
    points::pass(if is_clock_read { Point::ClockRead } else { Point::Return });
    result
}

/// [`call`], without its points.
///
/// # Safety
/// As for [`call`].
unsafe fn answer(number: Sysno, arguments: [u64; 6]) -> i64 {
    if containment::is_contained()
        && !matches!((number, arguments[0]), (Sysno::getrandom, _) | (Sysno::write, 1 | 2))
    {
        CONTAINED_CALLS.set(CONTAINED_CALLS.get() + 1);
    }
    if matches!(
        number,
        Sysno::open | Sysno::openat | Sysno::statx | Sysno::access | Sysno::read | Sysno::pread64
    ) {
        coroutines::note_look_at_disk();
    }
    if number == Sysno::exit_group {
        exit::end_process(Exit::Status(arguments[0] as u8));
    }
    // SAFETY: the caller's promise.
    let mapped =
        unsafe { mmap::call(number, arguments).or_else(|| anonymous_memory::call(number, arguments)) };
    if let Some(result) = mapped {
        return as_register(result);
    }
    loop {
        let (answer, has_traffic, signal) = with_kernel(|kernel, seal| {
            kernel.advance(current::NOW.get());
            kernel.skew_calendar(current::SKEW.get());
            // SAFETY: the caller's promise.
            let answer = kernel.call(number, arguments, &mut unsafe { OwnMemory::new() }, seal);
            let signal = if matches!(answer, Answer::Blocked) || seal.is_outside() {
                None
            } else {
                kernel.take_signal()
            };
            (answer, kernel.has_traffic(), signal)
        });
        if let count @ 1.. = mapped_files::CALL_STORES.replace(0) {
            exit::refuse_unless_stores_fit(count);
        }
        if number == Sysno::futex && matches!(answer, Answer::Blocked | Answer::Done(1..)) {
            FUTEX_CALLS.set(FUTEX_CALLS.get() + 1);
        }
        if has_traffic {
            pass_on_traffic();
        }
        if let Some(signal) = signal {
            signals::deliver(signal);
        }
        match answer {
            Answer::Done(result) => return result,
            Answer::Blocked => suspend(),
            Answer::Interrupted => {}
            Answer::Refused(refusal) => refuse(refusal.action, || refusal.detail),
        }
    }
}

/// Lets other threads run, until the kernel chooses this one again. The kernel must know what it waits for.
#[inline]
pub(crate) fn suspend() {
    if outside::is_outside() || with_coroutines(|all| all.is_running()) != Some(true) {
        refuse_to_wait();
    }
    // This is a panic hook of the node's own, and the panic may never get as far as unwinding.
    if std::thread::panicking() {
        refuse("waited", String::new);
    }
    let interruptibility = Interruptibility::take();
    // SAFETY: this is a coroutine, and it is not within `outside`. No caller borrows the kernel or the coroutines.
    unsafe { coroutines::suspend() };
    points::begin_slice();
    interruptibility.restore();
}

#[cold]
fn refuse_to_wait() -> ! {
    let is_sleep = with_kernel(|kernel, _| kernel.threads().any(|thread| thread.wait == Some(Wait::Sleep)));
    let remedy = match current::NODE.get() {
        None => "",
        Some(_) if outside::is_outside() => {
            "in a log line that only `RUST_LOG` asks for, or a shared computation"
        }
        Some(_) => "only the threads of a `TokioNode` or a `BlockingNode` can wait",
    };
    refuse(if is_sleep { "slept in real time" } else { "blocked on a lock, channel or thread" }, || {
        remedy.into()
    })
}

/// [`call`] by Linux's number.
///
/// # Safety
/// As for [`call`].
pub(crate) unsafe fn call_numbered(number: c_long, arguments: [u64; 6]) -> i64 {
    // SAFETY: the caller's promise.
    Sysno::new(number as usize)
        .map_or(-i64::from(Errno::ENOSYS.into_raw()), |number| unsafe { call(number, arguments) })
}

/// [`call_numbered`] from a shared library, whose anonymous memory must outlive the node.
///
/// # Safety
/// As for [`call`].
pub(crate) unsafe fn call_for_library(number: c_long, arguments: [u64; 6]) -> i64 {
    // SAFETY: the caller's promise.
    unsafe {
        let mapped =
            (number == libc::SYS_mmap).then(|| anonymous_memory::call(Sysno::mmap, arguments)).flatten();
        mapped.map_or_else(|| call_numbered(number, arguments), as_register)
    }
}

fn as_register(result: Result<usize, Errno>) -> i64 {
    result.map_or_else(|errno| -i64::from(errno.into_raw()), |result| result as i64)
}

/// The reading of the monotonic clock, for the processor's cycle counter. It never waits, because the handler of
/// that trap runs on a stack that all nodes share.
pub(crate) fn monotonic() -> Duration {
    let reading = with_kernel(|kernel, seal| {
        kernel.advance(current::NOW.get());
        kernel.read_cycle_counter(seal)
    });
    reading.unwrap_or_else(|refusal| refuse(refusal.action, || refusal.detail))
}

/// Shows the node's classifier what the last call sent or received, and sends the former. The kernel is not borrowed
/// meanwhile, because a classifier is the node's own code. Its calls, and other threads', find none of this traffic.
fn pass_on_traffic() {
    for traffic in Lent::new(with_kernel(|kernel, _| kernel.take_traffic())).iter() {
        match *traffic {
            Traffic::Sent { source, destination, ref payload, wants_errors } => {
                let label = classifier::sent(destination, payload);
                with_port(|_, port| port.send_from(source, destination, payload, label, wants_errors));
            }
            Traffic::Received { source, ref payload } => classifier::received(source, payload),
            Traffic::Uncarried(traffic) => with_port(|_, port| port.report_uncarried(traffic)),
        }
    }
}
