//! The stack that a thread sets aside for its signal handlers, with `sigaltstack`.
//!
//! seedbed answers a handler's calls on that handler's stack, for which the node's may have no room. So it runs on
//! another of the same size, which has a [margin](stack_margin).

use std::cell::Cell;
use std::sync::Mutex;

use seedbed_kernel::{Errno, Memory};

use crate::seal::interruptibility::uninterrupted;
use crate::seal::memory::layout::PAGE;
use crate::seal::memory::stack::Continuation;
use crate::seal::memory::{private, stack_margin};

/// With this flag a thread has no such stack while it is in a handler.
const SS_AUTODISARM: i32 = i32::MIN;

thread_local! {
    /// Its address and size, and that flag.
    static GIVEN: Cell<(usize, usize, i32)> = const { Cell::new((0, 0, 0)) };
    /// Where the one that stands in for it begins and ends.
    static OWN: Cell<[usize; 2]> = const { Cell::new([0; 2]) };
    /// Whether that one is not the one that has been given, even if it is in use.
    static IS_DISARMED: Cell<bool> = const { Cell::new(false) };
}

/// Those of the running boot that no thread has.
static SPARE: Mutex<Vec<[usize; 2]>> = Mutex::new(Vec::new());

fn with_spare<R>(code: impl FnOnce(&mut Vec<[usize; 2]>) -> R) -> R {
    uninterrupted(|| code(&mut SPARE.lock().expect("nothing panics with the stacks")))
}

fn is_in_use() -> bool {
    let ([start, end], local) = (OWN.get(), 0u8);
    (start.saturating_sub(stack_margin::SIZE)..end).contains(&(&raw const local).addr())
}

/// Leaves the running thread's to other threads.
pub(crate) fn release() {
    let own = OWN.take();
    if own != [0; 2] {
        with_spare(|spare| spare.push(own));
    }
}

/// Answers `sigaltstack`.
pub(super) fn set(memory: &mut dyn Memory, [new_at, old_at, ..]: [u64; 6]) -> Result<(), Errno> {
    let ((start, size, disarms), is_in_use) = (GIVEN.get(), is_in_use() && !IS_DISARMED.get());
    if new_at != 0 {
        let mut new = [[0; 8]; 3];
        memory.read(new_at, new.as_flattened_mut())?;
        let [start, flags, size] = new.map(usize::from_ne_bytes);
        let disarms = flags as i32 & SS_AUTODISARM;
        GIVEN.set(match flags as i32 & !SS_AUTODISARM {
            _ if is_in_use => return Err(Errno::EPERM),
            libc::SS_DISABLE => (0, 0, disarms),
            0 | libc::SS_ONSTACK if size < libc::MINSIGSTKSZ => return Err(Errno::ENOMEM),
            0 | libc::SS_ONSTACK => (start, size, disarms),
            _ => return Err(Errno::EINVAL),
        });
    }
    let flags = if size == 0 { libc::SS_DISABLE } else { libc::SS_ONSTACK * i32::from(is_in_use) };
    let old = [start, (flags | disarms) as u32 as usize, size].map(usize::to_ne_bytes);
    if old_at == 0 { Ok(()) } else { memory.write(old_at, old.as_flattened()) }
}

/// Runs a handler, which may have asked for this stack.
pub(super) fn run(has_asked: bool, handler: impl FnMut()) {
    let given @ (_, size, disarms) = GIVEN.get();
    let size = if has_asked { size / 16 * 16 } else { 0 };
    if disarms == 0 {
        IS_DISARMED.set(IS_DISARMED.get() && is_in_use());
        return run_on(size, handler);
    }
    GIVEN.take();
    let was_disarmed = IS_DISARMED.replace(true);
    run_on(size, handler);
    GIVEN.set(given);
    IS_DISARMED.set(was_disarmed);
}

fn run_on(size: usize, mut handler: impl FnMut()) {
    if size == 0 || is_in_use() {
        return handler();
    }
    let fits = |[start, end]: [usize; 2]| end - start >= size;
    if !fits(OWN.get()) {
        release();
        OWN.set(with_spare(|spare| spare.extract_if(.., |it| fits(*it)).next()).unwrap_or_else(|| {
            let stack = private::reserve_stack(size.saturating_add(PAGE - 1) / PAGE * PAGE);
            [stack.start, stack.end]
        }));
    }
    let [start, _] = OWN.get();
    let mut before = 0;
    // SAFETY: the stack is unused, and lasts until the crash.
    unsafe {
        Continuation::new().call_on(start + size, &mut || {
            before = stack_margin::move_to(start);
            handler();
        });
    }
    stack_margin::move_to(before);
}
