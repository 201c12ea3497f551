//! Seeing every panic of a node, whatever the node does about panics.
//!
//! The seal's hook sees a panic before `catch_unwind` or tokio can swallow it. A node may replace that
//! hook, so there are two more defences:
//!
//! - `set_hook` drops the hook that it replaces, and the seal's hook puts itself back when dropped.
//! - A node that keeps the seal's hook from `take_hook` has its own hook run. The panic is then caught
//!   as it starts to unwind, or in [`fault::refuse`] if that hook exits, aborts or waits.

use std::ffi::{c_int, c_void};
use std::panic::{self, PanicHookInfo};
use std::sync::atomic::AtomicUsize;
use std::{mem, thread};

use seedbed_format::Location;

use super::{containment, fault};
use crate::seal::current::NODE;
use crate::seal::libc::interpose;
use crate::seal::outside::outside;
use crate::seal::printing::output;
use crate::seal::state::unsealed;
use crate::seal::symbols::source::Backtrace;

const NO_MESSAGE: &str = "a panic without a message";

/// Installs the seal's hook, which every attempt and every boot inherits.
pub(crate) fn install_hook() {
    let hook = Hook;
    panic::set_hook(Box::new(move |panic| hook.on_panic(panic)));
}

struct Hook;

impl Hook {
    fn on_panic(&self, panic: &PanicHookInfo<'_>) {
        containment::give_up();
        let location = outside(|| panic.location().map(Location::from));
        if NODE.get().is_some() {
            fault::panicked(panic.payload_as_str().unwrap_or(NO_MESSAGE), location);
        }
        outside(|| output::print(format!("{panic}\n").as_bytes()));
        outside(|| fault::SCENARIO_PANIC.set(location.map(|at| (at, unsealed(Backtrace::capture)))));
    }
}

impl Drop for Hook {
    fn drop(&mut self) {
        // The hook cannot be changed during a panic.
        if !thread::panicking() {
            // The node's hook may own something whose end the node would notice, such as a channel.
            mem::forget(panic::take_hook());
            install_hook();
        }
    }
}

// Shared libraries keep the real one for their own exceptions.
std::arch::global_asm!(".hidden _Unwind_RaiseException");

/// Starts unwinding, which the standard library does after the hook has returned.
#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C-unwind" fn _Unwind_RaiseException(exception: *mut c_void) -> c_int {
    type Raise = unsafe extern "C-unwind" fn(*mut c_void) -> c_int;
    #[unsafe(link_section = "seedbed_state")]
    static REAL: AtomicUsize = AtomicUsize::new(0);
    let real = interpose::resolve(&REAL, "_Unwind_RaiseException\0");
    // SAFETY: this is the unwinder's function of the same name, and the caller keeps its contract.
    let raise = || unsafe { mem::transmute::<usize, Raise>(real)(exception) };
    // Without a panic in progress, this is an exception of statically linked C++.
    if NODE.get().is_none() || !thread::panicking() {
        return raise();
    }
    // Catching the panic at once yields its payload, and leaves the node's frames as they are.
    let payload = panic::catch_unwind(raise).err();
    let text = payload.as_ref().and_then(|payload| {
        payload.downcast_ref::<&str>().copied().or(payload.downcast_ref::<String>().map(String::as_str))
    });
    fault::panicked(text.unwrap_or(NO_MESSAGE), None)
}
