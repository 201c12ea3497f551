//! The simulator's side of the stub: a real process that is stopped, apart from when the simulator waits for it.
//!
//! Invariant: outside [`Stub::wait`] it is the simulator's turn, so nobody else touches the mailbox. The program can write
//! there while it runs, so no word of it is trusted as an offset.

use std::cell::{Cell, RefCell};
use std::ffi::CString;
use std::io;
use std::mem::offset_of;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice_mut, pod_read_unaligned};
use seedbed_host::foreign::{Child, give_up, hold, real_call};
use seedbed_kernel::{Errno, Sysno};

use crate::mailbox::{self, COPIES, COPY_SIZE, Mailbox, ORDER_WORDS, SIMULATORS_TURN, STORE, STUBS_TURN};
use crate::registers::{RESUME_FLAG, Registers};

static PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/stub"));

/// Where an ordered call can leave its results.
pub(crate) const SCRATCH: u64 = mailbox::ADDRESS + offset_of!(Mailbox, scratch) as u64;
const STACK: u64 = mailbox::ADDRESS + offset_of!(Mailbox, stack) as u64;
const REGISTERS: u64 = offset_of!(libc::ucontext_t, uc_mcontext) as u64;
const SAVED_STATE: u64 = offset_of!(libc::ucontext_t, uc_mcontext.fpregs) as u64;
/// Where Linux notes in that state how long it is.
const SAVED_SIZE: u64 = 480;
/// How long the simulator waits before it asks whether the process is still there.
const PATIENCE: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 200_000_000 };
const STORE_MAX: usize = 64 << 10;
/// How many stores may wait. Their list never grows, so the node's heap does not show how the process got its memory.
const STORES_MAX: usize = 64;
/// Small reads fetch this much, since most are followed by others nearby.
const LINE: usize = 512;

/// Why the program has stopped: the start of a `siginfo_t`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Stop {
    pub signal: i32,
    errno: i32,
    pub code: i32,
    padding: i32,
    /// That of a fault, or the ids of a sender.
    pub address: u64,
    pub call: u32,
    pub architecture: u32,
}

impl Stop {
    pub fn new(signal: i32, code: i32, address: u64) -> Self {
        Self { signal, code, address, ..Self::zeroed() }
    }

    /// Whether it was no doing of the program's, so that it must change nothing.
    pub fn is_tick(&self) -> bool {
        self.signal == libc::SIGPROF || self.code <= 0
    }
}

/// A system call for the process to make on the real machine.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Call {
    pub number: u64,
    pub arguments: [u64; 6],
}

impl Call {
    pub fn new<const N: usize>(number: Sysno, given: [u64; N]) -> Self {
        let mut arguments = [0; 6];
        arguments[..N].copy_from_slice(&given);
        Self { number: number as u64, arguments }
    }
}

/// The simulator's mapping of a mailbox, which lasts as long as the boot.
struct Mapping(u64);

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the boot that used it never runs again.
        _ = unsafe { real_call(Sysno::munmap, [self.0, size_of::<Mailbox>() as u64]) };
    }
}

pub(crate) struct Stub {
    pub child: &'static Child,
    mailbox: RefCell<*mut Mailbox>,
    /// What the orders that wait will change: these addresses, or with a call, any.
    stored: RefCell<Vec<Range<u64>>>,
    has_ordered_call: Cell<bool>,
    /// The latest line that was read, and its address.
    line: RefCell<(Option<u64>, [u8; LINE])>,
    /// Which of the mailbox's copies is replaced next.
    oldest_copy: Cell<usize>,
}

impl Stub {
    /// Starts a process that holds no program yet.
    pub fn start() -> io::Result<Self> {
        const SIZE: u64 = size_of::<Mailbox>() as u64;
        const ACCESS: u64 = (libc::PROT_READ | libc::PROT_WRITE) as u64;
        let name = c"seedbed-node".as_ptr() as u64;
        // SAFETY: each pointer is valid for its call, and zeros are a valid mailbox. The stub confines itself.
        let (child, mailbox) = unsafe {
            let program = real_call(Sysno::memfd_create, [name, libc::MFD_CLOEXEC.into()])?;
            real_call(Sysno::write, [program, PROGRAM.as_ptr() as u64, PROGRAM.len() as u64])?;
            let images = real_call(Sysno::open, [c"/proc/self/exe".as_ptr() as u64])?;
            let shared = real_call(Sysno::memfd_create, [name])?;
            real_call(Sysno::ftruncate, [shared, SIZE])?;
            let address = real_call(Sysno::mmap, [0, SIZE, ACCESS, libc::MAP_SHARED as u64, shared])?;
            hold(Mapping(address));
            let mailbox = address as *mut Mailbox;
            ((*mailbox).parent, (*mailbox).images) = (real_call(Sysno::getpid, [])?, images);
            let child = seedbed_host::foreign::outside(|| {
                Child::start(program, &CString::new(format!("seedbed-node-{shared}"))?)
            })?;
            for descriptor in [program, images, shared] {
                real_call(Sysno::close, [descriptor])?;
            }
            (child, mailbox.into())
        };
        let (stored, has_ordered_call) = (Vec::with_capacity(STORES_MAX).into(), false.into());
        let stub = Self {
            child,
            mailbox,
            stored,
            has_ordered_call,
            line: (None, [0; LINE]).into(),
            oldest_copy: 0.into(),
        };
        stub.wait();
        Ok(stub)
    }

    pub fn with_mailbox<R>(&self, code: impl FnOnce(&mut Mailbox) -> R) -> R {
        let mut mailbox = self.mailbox.borrow_mut();
        // SAFETY: see the module's invariant.
        code(unsafe { &mut **mailbox })
    }

    fn turn(&self) -> &std::sync::atomic::AtomicU32 {
        // SAFETY: the mapping outlives the boot.
        unsafe { &(**self.mailbox.borrow()).turn }
    }

    fn wait(&self) {
        let (turn, patience) = (self.turn(), &PATIENCE as *const _ as u64);
        mailbox::await_turn(turn, SIMULATORS_TURN, |seen| {
            let arguments = [turn.as_ptr() as u64, libc::FUTEX_WAIT as u64, seen.into(), patience];
            // SAFETY: the call only reads.
            if unsafe { real_call(Sysno::futex, arguments) }
                .is_err_and(|error| error.kind() == io::ErrorKind::TimedOut)
            {
                self.child.check_alive();
            }
        });
    }

    fn exchange(&self, resumes: bool) {
        self.with_mailbox(|mailbox| mailbox.resumes = resumes.into());
        if mailbox::give_turn(self.turn(), STUBS_TURN) {
            // SAFETY: the call touches no memory.
            _ = unsafe { real_call(Sysno::futex, [self.turn().as_ptr() as u64, libc::FUTEX_WAKE as u64, 1]) };
        }
        self.wait();
        self.stored.borrow_mut().clear();
        self.has_ordered_call.set(false);
        self.line.borrow_mut().0 = None;
        // The program has had its answer already, since that may not depend on the machine.
        if let [number, error @ (1..)] = self.with_mailbox(|mailbox| mailbox.failure) {
            let (name, error) =
                (Sysno::new(number as usize).map_or("call", |it| it.name()), Errno::new(error as i32));
            give_up(&format!("this machine refused an executable's `{name}` with {error}"));
        }
    }

    /// Has the stub carry out the orders that wait.
    pub fn flush(&self) {
        self.exchange(false);
    }

    /// Runs the program from these registers to its next stop.
    pub fn resume(&self, registers: &mut Registers) -> Stop {
        const SIZE: usize = size_of::<Registers>();
        self.with_mailbox(|it| {
            on_stack(it, it.context.wrapping_add(REGISTERS), SIZE).copy_from_slice(bytes_of(registers))
        });
        self.exchange(true);
        *registers = self.with_mailbox(|it| get(it, it.context.wrapping_add(REGISTERS)));
        registers.flags &= !RESUME_FLAG;
        self.with_mailbox(|it| get(it, it.info))
    }

    /// Lends out the other registers, as `xsave` has stored them.
    pub fn with_saved_state<R>(&self, code: impl FnOnce(&mut [u8]) -> R) -> R {
        self.with_mailbox(|mailbox| {
            let start: u64 = get(mailbox, mailbox.context.wrapping_add(SAVED_STATE));
            let size: u32 = get(mailbox, start.wrapping_add(SAVED_SIZE));
            code(on_stack(mailbox, start, size as usize))
        })
    }

    fn add_order(&self, head: &[u64], bytes: &[u8]) {
        let words = head.len() + bytes.len().div_ceil(8);
        if self.with_mailbox(|mailbox| mailbox.ordered) as usize > ORDER_WORDS - words {
            self.flush();
        }
        self.with_mailbox(|mailbox| {
            let (first, rest) = mailbox.orders[mailbox.ordered as usize..].split_at_mut(head.len());
            first.copy_from_slice(head);
            cast_slice_mut(rest)[..bytes.len()].copy_from_slice(bytes);
            mailbox.ordered += words as u64;
        });
    }

    /// Has the process make a real call before the program goes on. If that fails, the attempt ends unfinished.
    pub fn make(&self, call: Call) {
        self.add_order(&[call.number], bytes_of(&call.arguments));
        self.has_ordered_call.set(true);
        // Any other may leave those addresses unreadable.
        if call.number != Sysno::arch_prctl as u64 {
            self.with_mailbox(|mailbox| mailbox.copied = [0; COPIES]);
        }
    }

    /// Has the process store bytes, which must be writable, before the program goes on.
    pub fn store(&self, at: u64, bytes: &[u8]) {
        for (part, at) in bytes.chunks(STORE_MAX).zip((at..).step_by(STORE_MAX)) {
            if self.stored.borrow().len() == STORES_MAX {
                self.flush();
            }
            self.add_order(&[STORE, at, part.len() as u64], part);
            self.stored.borrow_mut().push(at..at + part.len() as u64);
        }
    }

    /// Reads bytes, which must be readable, as the program will find them.
    pub fn read(&self, at: u64, to: &mut [u8]) {
        let end = at + to.len() as u64;
        if self.has_ordered_call.get() || self.stored.borrow().iter().any(|it| it.start < end && at < it.end)
        {
            self.flush();
        }
        let (start, offset) = (at & !(COPY_SIZE as u64 - 1), at as usize % COPY_SIZE);
        if offset + to.len() > COPY_SIZE {
            return self.read_uncopied(at, to);
        }
        let index = self.with_mailbox(|mailbox| mailbox.copied.iter().position(|&copied| copied == start));
        let index = index.unwrap_or_else(|| self.start_copying(start));
        self.with_mailbox(|mailbox| to.copy_from_slice(&mailbox.copies[index][offset..][..to.len()]));
    }

    /// Later calls are likely to point to the same bytes, as to a futex or to a timeout on a stack.
    fn start_copying(&self, start: u64) -> usize {
        let (index, mut copy) = (self.oldest_copy.get(), [0; COPY_SIZE]);
        self.read_uncopied(start, &mut copy);
        self.with_mailbox(|mailbox| (mailbox.copied[index], mailbox.copies[index]) = (start, copy));
        self.oldest_copy.set((index + 1) % COPIES);
        index
    }

    fn read_uncopied(&self, at: u64, to: &mut [u8]) {
        let (start, offset) = (at & !(LINE as u64 - 1), at as usize % LINE);
        if offset + to.len() > LINE {
            return self.fetch(at, to);
        }
        if self.line.borrow().0 != Some(start) {
            let mut line = [0; LINE];
            self.fetch(start, &mut line);
            self.line.replace((Some(start), line));
        }
        to.copy_from_slice(&self.line.borrow().1[offset..][..to.len()]);
    }

    fn fetch(&self, at: u64, to: &mut [u8]) {
        let (here, there) = ([to.as_mut_ptr() as u64, to.len() as u64], [at, to.len() as u64]);
        let arguments = [self.child.id(), here.as_ptr() as u64, 1, there.as_ptr() as u64, 1];
        // SAFETY: the kernel writes only `to`.
        let read = unsafe { real_call(Sysno::process_vm_readv, arguments) };
        if !read.as_ref().is_ok_and(|&count| count == to.len() as u64) {
            // This finds out if the process has ended.
            self.flush();
            give_up(&format!(
                "this machine does not let the simulator read an executable's memory: {read:?}"
            ));
        }
    }
}

fn on_stack(mailbox: &mut Mailbox, address: u64, size: usize) -> &mut [u8] {
    let bytes =
        mailbox.stack.get_mut(address.wrapping_sub(STACK) as usize..).and_then(|rest| rest.get_mut(..size));
    bytes.unwrap_or_else(|| give_up("an executable overwrote the memory that it shares with the simulator"))
}

fn get<T: Pod>(mailbox: &mut Mailbox, address: u64) -> T {
    pod_read_unaligned(on_stack(mailbox, address, size_of::<T>()))
}
