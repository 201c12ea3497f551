//! Keeps a build away from every real network. A node's address may be somebody's real one.
//!
//! The seal's hooks and its trap answer a node's calls before the kernel sees them. This is for whatever gets past those:
//! the server and all its forks hold no inherited socket, and the kernel refuses them every call that makes or uses one.
//! Only the standard streams are left, which in an attempt lead to its server and its runner.

use std::cell::OnceCell;
use std::os::unix::fs::FileTypeExt;
use std::{fs, io, mem};

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};

use crate::seal::state::seal_state;

/// The calls that make a socket, fetch another process's, or name a peer. A ring could do all of that.
#[rustfmt::skip]
const REFUSED: &[i64] = {
    use libc::*;
    &[
        SYS_socket, SYS_socketpair, SYS_accept, SYS_accept4, SYS_pidfd_getfd, SYS_recvmsg, SYS_recvmmsg,
        SYS_bind, SYS_listen, SYS_connect, SYS_sendto, SYS_sendmsg, SYS_sendmmsg,
        SYS_io_uring_setup, SYS_io_uring_enter, SYS_io_uring_register,
    ]
};
/// `AUDIT_ARCH_X86_64`. The 32-bit interface numbers its calls differently.
const ARCHITECTURE: u32 = 0xc000_003e;
/// The x32 interface has the same calls again, from this number on.
const FIRST_X32_CALL: u32 = 0x4000_0000;

seal_state! {
    static OUTCOME: OnceCell<Result<(), String>> = OnceCell::new();
}

/// Isolates the calling thread and its later forks. It must come before any of the user's code.
pub(super) fn isolate() {
    OUTCOME.get_or_init(|| {
        close_inherited_sockets().map_err(|error| format!("its descriptors cannot be listed ({error})"))?;
        refuse_calls().map_err(|error| format!("this kernel refuses a seccomp filter ({error})"))
    });
}

/// Why this process could reach a real network, if it could.
pub(super) fn gap() -> Option<String> {
    OUTCOME.get().expect("a server isolates itself first").clone().err()
}

fn close_inherited_sockets() -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/fd")? {
        let entry = entry?;
        let descriptor: i32 = entry.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
        if descriptor > libc::STDERR_FILENO && fs::metadata(entry.path())?.file_type().is_socket() {
            // SAFETY: the server has opened no socket, and it runs no code of whoever did.
            unsafe { libc::close(descriptor) };
        }
    }
    Ok(())
}

fn refuse_calls() -> io::Result<()> {
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let refuse = step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | libc::EACCES as u32, 0, 0);
    let refuse_if = |test, value| [step(BPF_JMP | test | BPF_K, value, 0, 1), refuse];

    let mut filter = vec![
        load(mem::offset_of!(libc::seccomp_data, arch)),
        step(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0),
        refuse,
        load(mem::offset_of!(libc::seccomp_data, nr)),
    ];
    filter.extend(refuse_if(BPF_JGE, FIRST_X32_CALL));
    filter.extend(REFUSED.iter().flat_map(|&call| refuse_if(BPF_JEQ, call as u32)));
    filter.push(step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0));

    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the program outlives the call, which copies it.
    let status = unsafe {
        // A container may refuse `prctl` and have set this already. If it is not set, the filter is refused.
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        // Without the flag, older kernels slow a filtered process down to guard it against speculation.
        libc::syscall(
            libc::SYS_seccomp,
            libc::SECCOMP_SET_MODE_FILTER,
            libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW,
            &program,
        )
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
