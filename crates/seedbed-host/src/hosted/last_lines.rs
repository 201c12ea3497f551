//! The last turns of an executable's adapter, in which it hears a line that lacks its end. The program stands still meanwhile.

use seedbed_kernel::{Kernel, ThreadId};
use seedbed_sim::LastTurn;

use super::foreign_waits::{Examiner, examiner};
use super::pthread;
use super::scheduler::with_threads;
use crate::coroutines;
use crate::entry::{points, with_kernel};

/// Takes such a turn in the running boot.
pub(crate) fn take_turn(turn: &LastTurn) {
    let Some(examiner) = examiner() else { return };
    let start = with_kernel(|kernel, _| kernel.now());
    let end = match turn {
        LastTurn::Hears { stream, line } => {
            with_kernel(|kernel, _| kernel.choose_living_thread());
            examiner.hear_last_line(*stream, line);
            start
        }
        LastTurn::GoesOn(time) => start + *time,
    };
    let choose = || {
        with_kernel(|kernel, seal| {
            let own = Vec::from_iter(threads_of_adapter(kernel, examiner));
            loop {
                if let Some(thread) = kernel.next_thread_among(seal, |id| own.contains(&id)) {
                    return Some(thread);
                }
                let waiting = kernel.threads().filter(|it| own.contains(&it.id) && it.wait.is_some());
                let next = waiting.filter_map(|it| it.deadline).min();
                kernel.advance(next.filter(|&next| kernel.now() < next && next <= end)?);
            }
        })
    };
    // SAFETY: this is the scheduler of the one turn that is under way, and the frames are in place while threads run.
    points::during_turn(None, || unsafe {
        with_threads(|all| all.restore_frames());
        while let Some(thread) = choose() {
            coroutines::resume(thread, pthread::first_frame, false);
        }
        with_threads(|all| all.save_frames());
    });
}

fn threads_of_adapter(kernel: &Kernel, examiner: &dyn Examiner) -> impl Iterator<Item = ThreadId> {
    kernel.threads().map(|it| it.id).filter(|&id| !examiner.has_thread(kernel.thread_number(id)))
}
