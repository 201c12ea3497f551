//! The process and its machine. Whatever a node asks about them has a fixed answer, which is the same on every host.

pub(crate) mod identity;
pub(crate) mod limit_table;
mod limits;
mod machine;
mod system_files;

use syscalls::{Errno, Sysno};

use crate::calls::{Call, Outcome, Refusal, refuse};
use crate::kernel::{Handler, Kernel};
use identity::padded;

pub use identity::{HOME, USER_ID, USER_NAME};

pub(crate) const CALLS: &[(Sysno, Handler)] = &[
    (Sysno::getpid, own_id),
    // The process leads its own group and session, as a service does.
    (Sysno::getpgid, own_id),
    (Sysno::getpgrp, own_id),
    (Sysno::getsid, own_id),
    (Sysno::getppid, |_, _| Ok(PARENT_ID)),
    (Sysno::getuid, user_id),
    (Sysno::geteuid, user_id),
    (Sysno::getgid, user_id),
    (Sysno::getegid, user_id),
    (Sysno::setuid, set_user_id),
    (Sysno::setgid, set_user_id),
    (Sysno::getresuid, all_user_ids),
    (Sysno::getresgid, all_user_ids),
    (Sysno::getgroups, |_, _| Ok(0)),
    (Sysno::capget, capget),
    (Sysno::uname, machine::uname),
    (Sysno::sysinfo, machine::sysinfo),
    (Sysno::getrlimit, limits::getrlimit),
    (Sysno::setrlimit, limits::setrlimit),
    (Sysno::prlimit64, limits::prlimit),
    (Sysno::prctl, prctl),
    (Sysno::setitimer, setitimer),
    (Sysno::sched_getscheduler, |_, _| Ok(libc::SCHED_OTHER as u64)),
    (Sysno::sched_getparam, sched_getparam),
    // The process has no children.
    (Sysno::wait4, |_, _| Err(Errno::ECHILD.into())),
    // Nothing is ever swapped out.
    (Sysno::mlock, no_effect),
    (Sysno::mlock2, no_effect),
    (Sysno::mlockall, no_effect),
    (Sysno::munlock, no_effect),
    (Sysno::munlockall, no_effect),
    // Older or smaller builds of Linux lack these, so libraries try them and then do without.
    (Sysno::io_uring_setup, not_built_in),
    (Sysno::get_mempolicy, not_built_in),
    (Sysno::set_mempolicy, not_built_in),
    (Sysno::mbind, not_built_in),
    (Sysno::pidfd_open, not_built_in),
    (Sysno::rseq, not_built_in),
    (Sysno::landlock_create_ruleset, not_built_in),
];

const PARENT_ID: u64 = 1;
/// Linux's process ids are below this.
const PROCESS_ID_LIMIT: u64 = 1 << 22;
const PROCESS_ID_MIN: u64 = 1000;
/// The size of a thread's name, with its final zero.
const NAME_SIZE: usize = 16;

/// What Linux tells a new process about the machine. It names no vDSO, so crates that would call one make system calls.
pub const AUXILIARY_VECTOR: [[u64; 2]; 3] =
    [[libc::AT_PAGESZ, 4096], [libc::AT_CLKTCK, 100], [libc::AT_NULL, 0]];

impl Kernel {
    /// The id of the process. Crates seed generators from it, so it differs by seed, node and boot.
    pub fn process_id(&self) -> u64 {
        PROCESS_ID_MIN + self.setup.boot_key() % (PROCESS_ID_LIMIT - PROCESS_ID_MIN)
    }
}

fn own_id(kernel: &mut Kernel, _: &mut Call<'_>) -> Outcome {
    Ok(kernel.process_id())
}

fn user_id(_: &mut Kernel, _: &mut Call<'_>) -> Outcome {
    Ok(USER_ID.into())
}

/// Stores the real, the effective and the saved id.
fn all_user_ids(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    call.arguments[..3].iter().try_for_each(|&place| call.memory.put(place, &USER_ID))?;
    Ok(0)
}

/// The process has no capabilities.
fn capget(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    const VERSIONS: [u32; 3] = [0x1998_0330, 0x2007_1026, 0x2008_0522];
    let [header, sets, ..] = call.arguments;
    match call.memory.get::<u32>(header)? {
        version if version == VERSIONS[0] => call.memory.put_if_asked(sets, &[0u32; 3])?,
        version if VERSIONS.contains(&version) => call.memory.put_if_asked(sets, &[0u32; 6])?,
        // This is how a caller asks for the latest version.
        _ => {
            call.memory.put(header, &VERSIONS[2])?;
            if sets != 0 {
                return Err(Errno::EINVAL.into());
            }
        }
    }
    Ok(0)
}

/// Every thread has the ordinary priority, which is zero.
fn sched_getparam(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    call.memory.put(call.arguments[1], &0i32)?;
    Ok(0)
}

/// Without privileges, a process can only keep its id.
fn set_user_id(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    if call.arguments[0] as u32 == USER_ID { Ok(0) } else { Err(Errno::EPERM.into()) }
}

/// No timer that sends signals is ever running, so one can be stopped, but not started.
fn setitimer(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, new_at, old_at, ..] = call.arguments;
    if call.memory.get_if_given::<[[u64; 2]; 2]>(new_at)?.is_some_and(|[_, value]| value != [0; 2]) {
        return Err(refuse("made a system call that is not simulated", "setitimer"));
    }
    call.memory.put_if_asked(old_at, &[0u64; 4])?;
    Ok(0)
}

fn no_effect(_: &mut Kernel, _: &mut Call<'_>) -> Outcome {
    Ok(0)
}

fn not_built_in(_: &mut Kernel, _: &mut Call<'_>) -> Outcome {
    Err(Errno::ENOSYS.into())
}

fn prctl(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    /// `CAP_CHECKPOINT_RESTORE`.
    const LAST_CAPABILITY: u64 = 40;
    const PR_GET_AUXV: i32 = 0x4155_5856;
    let [option, argument, size, ..] = call.arguments;
    let thread = kernel.running_thread();
    match option as i32 {
        libc::PR_SET_NAME => {
            let name = call.memory.c_string(argument)?;
            *kernel.thread_name(thread) =
                String::from_utf8_lossy(&name[..name.len().min(NAME_SIZE - 1)]).into();
        }
        libc::PR_GET_NAME => call.memory.put(argument, &padded::<NAME_SIZE>(kernel.thread_name(thread)))?,
        // These concern core files, children, the parent's death and labels in /proc, none of which exist here.
        libc::PR_SET_DUMPABLE | libc::PR_SET_NO_NEW_PRIVS | libc::PR_SET_PDEATHSIG | libc::PR_SET_VMA => {}
        libc::PR_SET_TIMERSLACK | libc::PR_SET_THP_DISABLE | libc::PR_GET_THP_DISABLE => {}
        // libcap counts the capabilities in this way when it is loaded.
        libc::PR_CAPBSET_READ if argument <= LAST_CAPABILITY => return Ok(1),
        libc::PR_CAPBSET_READ => return Err(Errno::EINVAL.into()),
        PR_GET_AUXV => {
            let vector = bytemuck::bytes_of(&AUXILIARY_VECTOR);
            call.memory.write(argument, &vector[..vector.len().min(size as usize)])?;
            return Ok(vector.len() as u64);
        }
        other => {
            return Err(refuse("made a system call that is not simulated", format!("prctl option {other}")));
        }
    }
    Ok(0)
}

/// Handles a call that the table lacks.
pub(crate) fn unknown(_: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    use Sysno::*;
    Err(match call.number {
        clone | clone3 | fork | vfork | execve | execveat => refuse(Refusal::NEW_PROCESS, ""),
        other => refuse("made a system call that is not simulated", other.name()),
    })
}
