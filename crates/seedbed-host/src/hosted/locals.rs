//! The C library's keys for thread-specific data, and the destructors that run when a thread ends.
//!
//! The library would keep these where they are not a boot's own, and would run out of keys as each boot made more.

use std::cell::{Cell, OnceCell};
use std::ffi::{c_int, c_void};
use std::sync::{Mutex, MutexGuard};

use crate::coroutines::with_running;
use crate::seal::libc::interpose::interpose;
use crate::seal::memory::private::on_side_heap;
use crate::seal::outside::is_outside;
use crate::seal::state::is_sealed;

/// Keys from here up are the seal's. Lower ones were made before the attempt began.
const FIRST_KEY: u32 = 1 << 16;
/// As many as Linux has.
const SLOTS: usize = 1024;
/// A thread has room for the values of this many among its thread-locals, which every turn compares.
const NEAR_SLOTS: usize = 8;
/// A destructor may store another value. POSIX has the values destroyed this many times over.
const ROUNDS: usize = 4;

type Destructor = unsafe extern "C" fn(*mut c_void);

/// The keys of the running boot. Each has the slot `key % SLOTS`. No key is used twice, so the values that threads
/// have stored for a deleted one are never found again.
struct Keys {
    made: u32,
    slots: Vec<Option<(u32, Option<Destructor>)>>,
}

static KEYS: Mutex<Keys> = Mutex::new(Keys { made: 0, slots: Vec::new() });

/// The key and the value that a thread has last stored in a slot.
type Stored = Cell<(u32, usize)>;

thread_local! {
    static NEAR_VALUES: [Stored; NEAR_SLOTS] = const { [const { Cell::new((0, 0)) }; _] };
    static FAR_VALUES: OnceCell<&'static [Stored]> = const { OnceCell::new() };
}

fn with_stored<R>(key: u32, code: impl FnOnce(&Stored) -> R) -> R {
    match key as usize % SLOTS {
        slot @ ..NEAR_SLOTS => NEAR_VALUES.with(|values| code(&values[slot])),
        slot => FAR_VALUES.with(|values| {
            code(&values.get_or_init(|| on_side_heap(|| vec![Stored::default(); SLOTS].leak()))[slot])
        }),
    }
}

fn with_keys<R>(code: impl FnOnce(MutexGuard<'_, Keys>) -> R) -> R {
    on_side_heap(|| code(KEYS.lock().expect("nothing panics with the keys")))
}

fn is_own(key: u32) -> bool {
    key >= FIRST_KEY && is_sealed()
}

fn value_of(key: u32) -> usize {
    let (stored_for, value) = with_stored(key, Cell::get);
    if stored_for == key { value } else { 0 }
}

fn store(key: u32, value: usize) {
    with_stored(key, |stored| stored.set((key, value)));
}

/// Destroys the running thread's thread-locals.
pub(crate) fn destroy_thread_locals() {
    while let Some((destructor, object)) = with_running(|thread| thread.destructors.pop()).flatten() {
        // SAFETY: the thread registered this destructor for this object.
        unsafe { destructor(object) };
    }
}

/// Destroys those and then its thread-specific data, as the C library would.
pub(super) fn destroy() {
    destroy_thread_locals();
    for slot in (0..ROUNDS).flat_map(|_| 0..with_keys(|keys| keys.slots.len())) {
        if let Some((key, Some(destructor))) = with_keys(|keys| keys.slots[slot])
            && let value @ 1.. = value_of(key)
        {
            store(key, 0);
            // SAFETY: the key was made with this destructor for its values.
            unsafe { destructor(value as _) };
        }
    }
}

interpose! {
    fn pthread_key_create(key: *mut u32, destructor: Option<Destructor>) -> c_int {
        with_keys(|mut keys| {
            let slot = keys.slots.iter().position(Option::is_none).unwrap_or(keys.slots.len());
            if slot == SLOTS {
                return libc::EAGAIN;
            }
            let length = keys.slots.len().max(slot + 1);
            keys.slots.resize(length, None);
            *key = FIRST_KEY + keys.made % (1 << 21) * SLOTS as u32 + slot as u32;
            keys.slots[slot] = Some((*key, destructor));
            keys.made += 1;
            0
        })
    }

    fn pthread_key_delete(key: u32) -> c_int where true = is_own(key) => {
        with_keys(|mut keys| {
            let slot = keys.slots.get_mut(key as usize % SLOTS);
            slot.and_then(|slot| slot.take_if(|(own, _)| *own == key)).map_or(libc::EINVAL, |_| 0)
        })
    }

    fn pthread_getspecific(key: u32) -> usize where true = is_own(key) => {
        value_of(key)
    }

    fn pthread_setspecific(key: u32, value: usize) -> c_int where true = is_own(key) => {
        store(key, value);
        0
    }

    // The scenario and the nodes that have no threads never end in order, so their destructors are never due.
    fn __cxa_thread_atexit_impl(destructor: Destructor, object: *mut c_void, library: usize) -> c_int {
        // Nor are those that seedbed's own code registers, which may be for a copy of the thread-locals.
        if !is_outside() {
            with_running(|thread| thread.destructors.push((destructor, object)));
        }
        0
    }
}
