//! Ending a node's process at its own wish, or for a signal that it has no handler for.

use std::ffi::{c_int, c_void};
use std::sync::Mutex;

use seedbed_format::Exit;

use super::running::{with_kernel, with_port};
use crate::hosted::locals;
use crate::seal::current::NODE;
use crate::seal::interruptibility::uninterrupted;
use crate::seal::libc::interpose::interpose;
use crate::seal::memory::{libraries, mapped_files};
use crate::seal::outside::is_outside;
use crate::seal::symbols::executable;
use crate::seal::traps::fault::{abandon, refuse};

/// A function that must run at an exit, and the address that it is given.
type Handler = (unsafe extern "C" fn(*mut c_void), usize);

/// Those of the running boot, last first.
static HANDLERS: Mutex<Vec<Handler>> = Mutex::new(Vec::new());

fn with_handlers<R>(code: impl FnOnce(&mut Vec<Handler>) -> R) -> R {
    uninterrupted(|| code(&mut HANDLERS.lock().expect("nothing panics with the handlers")))
}

/// Whether the running code is a node's, which the scenario lets exit. No panic hook may.
pub(crate) fn is_allowed() -> bool {
    NODE.get().is_some() && !std::thread::panicking() && with_port(|_, port| port.may_exit())
}

/// Does what the C library's `exit` does before the process ends, if it may end.
pub(crate) fn prepare() {
    if is_allowed() {
        clean_up();
    }
}

/// Does that in any case, as the return of `main` does.
pub(crate) fn clean_up() {
    locals::destroy_thread_locals();
    // SAFETY: the node registered each handler for its argument. A null pointer stands for all of the node's streams.
    unsafe {
        while let Some((handler, argument)) = with_handlers(Vec::pop) {
            handler(argument as _);
        }
        libc::fflush(std::ptr::null_mut());
    }
}

interpose! {
    fn exit(status: c_int) -> () {
        prepare();
        end_process(Exit::Status(status as u8))
    }

    // What the runtime of C or C++ registers would destroy statics that all nodes use.
    fn __cxa_atexit(handler: unsafe extern "C" fn(*mut c_void), argument: usize, library: usize) -> c_int {
        if NODE.get().is_some() && !is_outside() && (library == 0 || executable::contains(library) || libraries::is_private(library)) {
            with_handlers(|handlers| handlers.push((handler, argument)));
        }
        0
    }
}

/// Refuses a call that has stored into a mapping where the disk has no space. Linux would have cut it short.
#[cold]
pub(super) fn refuse_unless_stores_fit(count: usize) {
    if !with_kernel(|kernel, seal| {
        mapped_files::all_stored_pages(count, |&page| kernel.store_fits(page as u64, seal))
    }) {
        refuse("had a call store into a mapped file on a full disk", String::new)
    }
}

/// Ends the process as `SIGBUS` would, if its disk has no space for the store that it is about to make into a mapping.
pub(crate) fn end_unless_store_fits(address: usize) {
    if with_kernel(|kernel, seal| kernel.store_fits(address as u64, seal)) {
        return;
    }
    mapped_files::take_stored_page();
    if is_allowed() {
        end_process(Exit::Signal(libc::SIGBUS as u8));
    }
    refuse("stored into a mapped file on a full disk", String::new)
}

/// Runs no more of the node. Unless the scenario lets it end, that is a failure. So is an exit from a panic hook.
#[cold]
pub(crate) fn end_process(exit: Exit) -> ! {
    if is_allowed() {
        with_port(|_, port| port.exit(exit));
        abandon()
    }
    match exit {
        Exit::Status(status) => refuse("exited the process", || format!("status {status}")),
        Exit::Signal(number) => refuse("was ended by a signal of its own", || format!("number {number}")),
    }
}
