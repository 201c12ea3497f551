//! Files, compared with the real kernel in a temporary directory. No path leads out of it.
//!
//! Every mode leaves the owner all its rights, since the tests may run as root, whom permissions do not bind.

use std::ffi::CString;

use libc::*;
use seedbed_kernel::Errno;
use seedbed_kernel::Sysno;

use crate::differential::{Side, Step, compare, is_linux_old};
use crate::machine::{Machine, Outcome, call};

/// The names that the steps draw from. The plain ones come up most.
const PATHS: &[&str] = &[
    "a", "a", "a", "b", "b", "b", "c", "c", "a/a", "a/b", "b/a", "a/a/a", "a/", "b/", "a/.", "a/..", "./b",
    "a//b/",
];
const TARGETS: &[&str] = &["a", "b", "a/b", "b/"];
const OFFSETS: &[i64] = &[0, 0, 1, 7, 4090, 4096, 9000, -1];
const LENGTHS: &[usize] = &[0, 1, 10, 4096, 5000];

fn path(side: &mut Side) -> CString {
    let name = side.pick(PATHS);
    let root = match side.machine {
        Machine::Real => {
            side.directory.get_or_insert_with(|| tempfile::tempdir().unwrap()).path().to_str().unwrap()
        }
        Machine::Model(..) => "/tmp",
    };
    CString::new(format!("{root}/{name}")).unwrap()
}

/// Shows bytes briefly, as the length and the value of each run of equal ones.
fn runs(bytes: &[u8]) -> Vec<(usize, u8)> {
    bytes.chunk_by(u8::eq).map(|run| (run.len(), run[0])).collect()
}

/// Draws a descriptor that is not a directory's, whose offsets differ between file systems.
fn not_a_directory(side: &mut Side) -> usize {
    let descriptor = side.descriptor();
    let is_directory = status(|at| call!(side.machine, fstat, descriptor, at))
        .is_ok_and(|(mode, ..)| mode & S_IFMT == S_IFDIR);
    if is_directory { usize::MAX } else { descriptor }
}

/// The mode, and for all but a directory the links and the length.
fn status(ask: impl FnOnce(*mut stat) -> Outcome) -> Outcome<(u32, u64, i64)> {
    // SAFETY: it holds only integers.
    let mut status: stat = unsafe { std::mem::zeroed() };
    ask(&raw mut status)?;
    // The other bits depend on the umask.
    let mode = status.st_mode & (S_IFMT | S_IRWXU);
    Ok(if mode & S_IFMT == S_IFDIR { (mode, 0, 0) } else { (mode, status.st_nlink, status.st_size) })
}

fn open(side: &mut Side, (): &()) -> String {
    let (slot, path) = (side.slot(), path(side));
    let access = side.pick(&[O_RDWR, O_RDWR, O_RDONLY, O_WRONLY]);
    let creation =
        side.pick(&[0, 0, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_TRUNC, O_TRUNC, O_DIRECTORY]);
    let more = side.pick(&[0, 0, 0, O_APPEND, O_NOFOLLOW, O_DSYNC]);
    let opened = call!(side.machine, openat, AT_FDCWD, path.as_ptr(), access | creation | more, 0o700);
    let flags = opened.and_then(|file| call!(side.machine, fcntl, file, F_GETFL));
    format!("{} {flags:?}", side.replace(slot, opened))
}

fn duplicate(side: &mut Side, (): &()) -> String {
    let (slot, file) = (side.slot(), side.descriptor());
    let copy = call!(side.machine, dup, file);
    side.replace(slot, copy)
}

fn write(side: &mut Side, (): &()) -> String {
    let (file, offset) = (side.descriptor(), side.pick(OFFSETS));
    let [one, two] = [(); 2].map(|()| vec![side.random.u8(1..); side.pick(LENGTHS)]);
    let both = [&one, &two].map(|bytes| std::io::IoSlice::new(bytes));
    let written = match side.pick(&[Sysno::write, Sysno::pwrite64, Sysno::writev, Sysno::pwritev]) {
        number @ (Sysno::write | Sysno::pwrite64) => {
            side.machine.call(number, &[file, one.as_ptr() as _, one.len(), offset as _])
        }
        number => side.machine.call(number, &[file, both.as_ptr() as _, 2, offset as _]),
    };
    format!("write {written:?}")
}

fn read(side: &mut Side, (): &()) -> String {
    let (file, offset, mut bytes) =
        (side.descriptor(), side.pick(OFFSETS), vec![0; side.pick(&[1, 10, 20_000])]);
    let number = side.pick(&[Sysno::read, Sysno::pread64]);
    let length = side.machine.call(number, &[file, bytes.as_mut_ptr() as _, bytes.len(), offset as _]);
    format!("read {:?}", length.map(|length| runs(&bytes[..length])))
}

fn seek(side: &mut Side, (): &()) -> String {
    let (file, distance, whence) =
        (not_a_directory(side), side.pick(OFFSETS), side.pick(&[SEEK_SET, SEEK_CUR, SEEK_END]));
    format!("seek {:?}", call!(side.machine, lseek, file, distance, whence))
}

fn resize(side: &mut Side, (): &()) -> String {
    let (file, path, offset, length) =
        (side.descriptor(), path(side), side.pick(OFFSETS), side.pick(LENGTHS));
    let resized = match side.pick(&[Sysno::truncate, Sysno::ftruncate, Sysno::fallocate]) {
        Sysno::truncate => call!(side.machine, truncate, path.as_ptr(), offset),
        Sysno::ftruncate => call!(side.machine, ftruncate, file, offset),
        _ => {
            let mode = side.pick(&[0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE]);
            call!(side.machine, fallocate, file, mode, offset, length)
        }
    };
    format!("resize {resized:?}")
}

fn copy(side: &mut Side, (): &()) -> String {
    let (from, to, length) = (side.descriptor(), side.descriptor(), side.pick(LENGTHS));
    format!("copy {:?}", call!(side.machine, copy_file_range, from, 0, to, 0, length))
}

fn sync(side: &mut Side, (): &()) -> String {
    let file = side.descriptor();
    format!("sync {:?}", call!(side.machine, fdatasync, file))
}

fn make(side: &mut Side, (): &()) -> String {
    let (one, other, target) = (path(side), path(side), CString::new(side.pick(TARGETS)).unwrap());
    let made = match side.pick(&[Sysno::mkdir, Sysno::mkdir, Sysno::link, Sysno::symlink]) {
        Sysno::mkdir => call!(side.machine, mkdir, one.as_ptr(), 0o700),
        Sysno::link => call!(side.machine, link, one.as_ptr(), other.as_ptr()),
        _ => call!(side.machine, symlink, target.as_ptr(), one.as_ptr()),
    };
    format!("make {made:?}")
}

fn remove(side: &mut Side, (): &()) -> String {
    let (path, flags) = (path(side), side.pick(&[0, AT_REMOVEDIR]));
    format!("remove {:?}", call!(side.machine, unlinkat, AT_FDCWD, path.as_ptr(), flags))
}

fn rename(side: &mut Side, (): &()) -> String {
    let (from, to, flags) = (path(side), path(side), side.pick(&[0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE]));
    let renamed = call!(side.machine, renameat2, AT_FDCWD, from.as_ptr(), AT_FDCWD, to.as_ptr(), flags);
    // Releases of Linux differ in whether a file's final slash, or one path lying within the other, is reported first.
    let has_slash = [from, to].iter().any(|path| path.as_bytes().ends_with(b"/"));
    let is_either = |errno| {
        is_linux_old() && has_slash && [Errno::ENOTDIR, Errno::EINVAL, Errno::ENOTEMPTY].contains(&errno)
    };
    format!("rename {:?}", renamed.map_err(|errno| (!is_either(errno)).then_some(errno)))
}

fn inspect(side: &mut Side, (): &()) -> String {
    let (file, path, flags) = (side.descriptor(), path(side), side.pick(&[0, AT_SYMLINK_NOFOLLOW]));
    let mut target = [0u8; 8];
    format!(
        "fstat {:?}, stat {:?}, from the descriptor {:?}, readlink {:?} {target:?}",
        status(|at| call!(side.machine, fstat, file, at)),
        status(|at| call!(side.machine, newfstatat, AT_FDCWD, path.as_ptr(), at, flags)),
        status(|at| call!(side.machine, newfstatat, file, c"a".as_ptr(), at, flags)),
        call!(side.machine, readlink, path.as_ptr(), target.as_mut_ptr(), target.len()),
    )
}

fn list(side: &mut Side, (): &()) -> String {
    let (path, room) = (path(side), side.pick(&[8, 24, 1000]));
    let Ok(directory) = call!(side.machine, open, path.as_ptr(), O_RDONLY) else { return "absent".into() };
    let (mut names, mut buffer) = (Vec::new(), vec![0u8; room]);
    let end = loop {
        match call!(side.machine, getdents64, directory, buffer.as_mut_ptr(), room) {
            // Each name is short enough for a record of 24 bytes, in which its kind comes just before it.
            Ok(length @ 1..) => names.extend(buffer[..length].chunks(24).map(|record| {
                (record[18], std::ffi::CStr::from_bytes_until_nul(&record[19..]).unwrap().to_owned())
            })),
            end => break end,
        }
    };
    names.sort();
    format!("list {names:?} {end:?} {:?}", call!(side.machine, close, directory))
}

fn lock(side: &mut Side, (): &()) -> String {
    let (file, operation) = (side.descriptor(), side.pick(&[LOCK_SH, LOCK_EX, LOCK_UN]));
    format!("flock {:?}", call!(side.machine, flock, file, operation | LOCK_NB))
}

fn lock_range(side: &mut Side, (): &()) -> String {
    let (file, command) = (side.descriptor(), side.pick(&[F_SETLK, F_GETLK, F_OFD_SETLK, F_OFD_SETLK]));
    let (l_type, l_start, l_len) =
        (side.pick(&[F_RDLCK, F_WRLCK, F_UNLCK]) as i16, side.pick(&[0, 2, 5]), side.pick(&[0, 1, 4, -3]));
    let mut request = flock { l_type, l_whence: SEEK_SET as i16, l_start, l_len, l_pid: 0 };
    let outcome = call!(side.machine, fcntl, file, command, &raw mut request);
    format!("fcntl {outcome:?} {}", i32::from(request.l_type) == F_UNLCK)
}

#[test]
fn files_behave_as_on_linux() {
    let steps: &[Step<()>] = &[
        (8, open),
        (1, duplicate),
        (6, write),
        (6, read),
        (2, seek),
        (3, resize),
        (2, copy),
        (1, sync),
        (6, make),
        (6, remove),
        (5, rename),
        (4, inspect),
        (2, list),
        (3, lock),
        (4, lock_range),
    ];
    compare(60, || (), steps);
}
