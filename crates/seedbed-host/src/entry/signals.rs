//! Running the node's signal handlers, on the thread of the call that they follow or interrupt.

use std::ffi::c_int;
use std::{iter, mem};

use seedbed_format::Exit;
use seedbed_kernel::Delivery;

use super::exit::end_process;
use super::handler_stack;
use super::running::with_kernel;
use crate::seal::memory::stack_margin;

/// A handler that takes only the signal's number ignores the other arguments.
type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut libc::ucontext_t);

/// Deals with the signals that are pending for the running thread, in a wait that is no system call.
pub(crate) fn deliver_pending() {
    if let Some(first) = with_kernel(|kernel, _| kernel.take_signal()) {
        deliver(first);
    }
}

/// Deals with a signal, and then with every other that is pending for the running thread.
#[cold]
pub(super) fn deliver(first: Delivery) {
    for delivery in iter::once(first).chain(iter::from_fn(|| with_kernel(|kernel, _| kernel.take_signal()))) {
        let Some(handler) = delivery.handler else { end_process(Exit::Signal(delivery.signal as u8)) };
        // SAFETY: the node installed this function as a handler. Any bytes are valid for both structures.
        let call = || unsafe {
            let mut info = mem::transmute::<[i32; 32], libc::siginfo_t>(delivery.info());
            let mut context: libc::ucontext_t = mem::zeroed();
            mem::transmute::<u64, Handler>(handler)(delivery.signal, &mut info, &mut context);
        };
        let call = || stack_margin::out_of_trap(call);
        handler_stack::run(delivery.flags & libc::SA_ONSTACK != 0, call);
        with_kernel(|kernel, _| kernel.end_signal(delivery));
    }
}
