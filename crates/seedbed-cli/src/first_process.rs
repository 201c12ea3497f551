//! Being the first process of a container.
//!
//! Linux makes that the parent of every orphan, such as the nodes of an attempt that has met its limit. Each keeps its id until
//! it is waited for, and a command that waited for any child would take the statuses of its own.

#![allow(unsafe_code)]

use std::{io, mem, process, ptr};

/// If this is the first process, returns in a child. The parent then only passes signals on to that, waits for whatever ends,
/// and exits as the child does. It must be called before any thread starts.
pub(crate) fn leave_orphans_to_a_parent() {
    if process::id() != 1 {
        return;
    }
    // SAFETY: there is one thread. Zeros are valid for these structures, and each pointer leads to one.
    unsafe {
        let (mut all, mut before, mut info, mut status) = (mem::zeroed(), mem::zeroed(), mem::zeroed(), 0);
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_BLOCK, &all, &mut before);
        let command = libc::fork();
        assert!(command >= 0, "cannot start a process: {}", io::Error::last_os_error());
        if command == 0 {
            libc::sigprocmask(libc::SIG_SETMASK, &before, ptr::null_mut());
            return;
        }
        loop {
            let signal = libc::sigwaitinfo(&all, &mut info);
            // A terminal signals both processes itself.
            if signal > 0 && signal != libc::SIGCHLD && info.si_code != libc::SI_KERNEL {
                libc::kill(command, signal);
            }
            while let ended @ 1.. = libc::waitpid(-1, &mut status, libc::WNOHANG) {
                if ended == command {
                    let has_exited = libc::WIFEXITED(status);
                    process::exit(if has_exited {
                        libc::WEXITSTATUS(status)
                    } else {
                        128 + libc::WTERMSIG(status)
                    });
                }
            }
        }
    }
}
