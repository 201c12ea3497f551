//! What the C library keeps for a process and its threads.

use std::{mem, thread};

use super::Program;

pub const PROGRAMS: &[Program] = &[
    ("many-keys", many_keys, "200"),
    ("robust-mutex", robust_mutex, "130 0 0"),
    ("seed48", seed48, "949179875"),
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
