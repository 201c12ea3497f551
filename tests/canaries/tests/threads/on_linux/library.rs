//! What the C library keeps for a process and its threads.

use std::ffi::CStr;
use std::net::{SocketAddr, SocketAddrV6};
use std::{mem, ptr, thread};

use libc::{AF_INET, AF_INET6, AF_UNSPEC, AI_CANONNAME, AI_V4MAPPED, SOCK_STREAM};

use super::Program;

pub const PROGRAMS: &[Program] = &[
    ("many-keys", many_keys, "200"),
    ("robust-mutex", robust_mutex, "130 0 0"),
    ("seed48", seed48, "949179875"),
    ("initstate", initstate, "1804289383 677741240 846930886 true"),
    ("lcong48", lcong48, "949179875 98305 98305"),
    ("float-flags", float_flags, "0 8"),
    ("mallinfo", mallinfo, "true true"),
    ("scoped-host", scoped_host, "[fe80::1%1]:7/1; [fe80::1%5]:7/1; -2; -2"),
    ("mapped-host", mapped_host, "[::ffff:192.0.2.1]:7/1; -9; 192.0.2.1:7/1; -9"),
    ("canonical-host", canonical_host, "192.0.2.1:7/1 192.0.2.1, 192.0.2.1:7/2, 192.0.2.1:7/3; -1"),
];

fn many_keys() -> String {
    let keeps_a_value = |&value: &usize| {
        let mut key = 0;
        // SAFETY: the value is never used as a pointer.
        unsafe {
            libc::pthread_key_create(&mut key, None) == 0
                && libc::pthread_setspecific(key, value as _) == 0
                && libc::pthread_getspecific(key).addr() == value
        }
    };
    (1..=200).filter(keeps_a_value).count().to_string()
}

/// Its owner has ended, so locking it gives `EOWNERDEAD`.
fn robust_mutex() -> String {
    let mutex = Box::into_raw(Box::new(libc::PTHREAD_MUTEX_INITIALIZER)) as usize;
    // SAFETY: the mutex is leaked, and both it and the attributes are initialised before they are used.
    unsafe {
        let mut attributes = mem::zeroed();
        libc::pthread_mutexattr_init(&mut attributes);
        libc::pthread_mutexattr_setrobust(&mut attributes, libc::PTHREAD_MUTEX_ROBUST);
        libc::pthread_mutex_init(mutex as _, &attributes);
        thread::spawn(move || libc::pthread_mutex_lock(mutex as _)).join().unwrap();
        let (locking, mending) =
            (libc::pthread_mutex_lock(mutex as _), libc::pthread_mutex_consistent(mutex as _));
        format!("{locking} {mending} {}", libc::pthread_mutex_unlock(mutex as _))
    }
}

fn seed48() -> String {
    // SAFETY: the seed has three words.
    unsafe {
        libc::seed48([1, 2, 3].as_mut_ptr());
        libc::lrand48().to_string()
    }
}

/// Each address and type of socket that `getaddrinfo` lists for a numeric host, or its error. It asks no name server.
fn look_up(name: Option<&CStr>, ai_family: i32, ai_socktype: i32, flags: i32) -> String {
    let (mut next, mut found) = (ptr::null_mut(), Vec::new());
    // SAFETY: the list is read as its manual says, and never freed.
    unsafe {
        let hints = libc::addrinfo {
            ai_family,
            ai_socktype,
            ai_flags: flags | libc::AI_NUMERICHOST,
            ..mem::zeroed()
        };
        match libc::getaddrinfo(name.map_or(ptr::null(), CStr::as_ptr), c"7".as_ptr(), &hints, &mut next) {
            0 => {}
            error => return error.to_string(),
        }
        while let Some(entry) = next.as_ref() {
            let address: SocketAddr = if entry.ai_family == AF_INET {
                let name = entry.ai_addr.cast::<libc::sockaddr_in>().read();
                (name.sin_addr.s_addr.to_ne_bytes(), name.sin_port.to_be()).into()
            } else {
                let name = entry.ai_addr.cast::<libc::sockaddr_in6>().read();
                SocketAddrV6::new(
                    name.sin6_addr.s6_addr.into(),
                    name.sin6_port.to_be(),
                    0,
                    name.sin6_scope_id,
                )
                .into()
            };
            let name = entry
                .ai_canonname
                .as_ref()
                .map(|name| format!(" {}", CStr::from_ptr(name).to_string_lossy()));
            found.push(format!("{address}/{}{}", entry.ai_socktype, name.unwrap_or_default()));
            next = entry.ai_next;
        }
    }
    found.join(", ")
}

fn scoped_host() -> String {
    let names = [c"fe80::1%lo", c"fe80::1%5", c"fe80::1%absent", c"2001:db8::1%lo"];
    names.map(|name| look_up(Some(name), AF_UNSPEC, SOCK_STREAM, 0)).join("; ")
}

fn mapped_host() -> String {
    let four = c"192.0.2.1";
    let questions = [
        (four, AF_INET6, AI_V4MAPPED),
        (four, AF_INET6, 0),
        (c"::ffff:192.0.2.1", AF_INET, 0),
        (c"::1", AF_INET, 0),
    ];
    questions.map(|(name, family, flags)| look_up(Some(name), family, SOCK_STREAM, flags)).join("; ")
}

fn canonical_host() -> String {
    [Some(c"192.0.2.1"), None].map(|name| look_up(name, AF_UNSPEC, 0, AI_CANONNAME)).join("; ")
}

unsafe extern "C" {
    safe fn random() -> i64;
    #[link_name = "initstate"]
    fn start_table(seed: u32, table: *mut u32, size: usize) -> *mut u32;
    fn setstate(table: *mut u32) -> *mut u32;
    safe fn fetestexcept(which: i32) -> i32;
    safe fn feraiseexcept(which: i32) -> i32;
}

fn initstate() -> String {
    let (table, first) = (vec![0; 32].leak().as_mut_ptr(), random());
    // SAFETY: the table is leaked, and the other is the library's.
    unsafe {
        let former = start_table(100, table, 128);
        let (second, replaced) = (random(), setstate(former));
        format!("{first} {second} {} {}", random(), replaced == table)
    }
}

fn lcong48() -> String {
    // SAFETY: a seed has three words, and the parameters have seven.
    unsafe {
        let before = libc::nrand48([1, 2, 3].as_mut_ptr());
        libc::lcong48([1, 2, 3, 1, 0, 0, 0].as_mut_ptr());
        format!("{before} {} {}", libc::lrand48(), libc::nrand48([1, 2, 3].as_mut_ptr()))
    }
}

/// The library raises this flag in the x87 unit.
fn float_flags() -> String {
    const OVERFLOW: i32 = 8;
    let theirs = thread::spawn(|| (feraiseexcept(OVERFLOW), fetestexcept(OVERFLOW)).1).join().unwrap();
    format!("{} {theirs}", fetestexcept(OVERFLOW))
}

fn mallinfo() -> String {
    let used = || {
        // SAFETY: no preconditions.
        let all = unsafe { libc::mallinfo() };
        all.uordblks + all.hblkhd
    };
    let (before, block, during) = (used(), std::hint::black_box(vec![1u8; 8 << 20]), used());
    drop(block);
    format!("{} {}", during - before >= 8 << 20, used() - before < 1 << 20)
}
