//! Allocating and mapping memory.

use std::hint::black_box;
use std::{fs, ptr};

use memmap2::{MmapMut, MmapOptions, RemapOptions};

use super::Program;

pub const PROGRAMS: &[Program] = &[
    (
        "huge-request",
        || black_box(Vec::<u8>::new()).try_reserve(black_box(1 << 50)).is_err().to_string(),
        "true",
    ),
    ("reserved-room", reserved_room, "7"),
    ("grown-mapping", grown_mapping, "7 0"),
    ("grown-file", grown_file, "7"),
    ("getline-grows", getline_grows, "501"),
    ("invalid-buffers", invalid_buffers, "[14, 14, 14, 14, 14]"),
];

/// Each call fails with `EFAULT`, and the process goes on.
fn invalid_buffers() -> String {
    fs::write("bytes", [1; 8]).unwrap();
    let (unmapped, not_canonical, constant) = (1usize << 46, 1usize << 63, b"constant".as_ptr());
    let error = |result: isize| {
        if result == -1 { std::io::Error::last_os_error().raw_os_error().unwrap() } else { 0 }
    };
    // SAFETY: the kernel checks every pointer.
    let errors = unsafe {
        let file = libc::open(c"bytes".as_ptr(), libc::O_RDWR);
        [
            error(libc::pwrite(file, unmapped as _, 8, 0)),
            error(libc::pwrite(file, not_canonical as _, 8, 0)),
            error(libc::pread(file, constant as _, 8, 0)),
            error(libc::writev(file, unmapped as _, 1)),
            error(libc::open(unmapped as _, libc::O_RDONLY) as isize),
        ]
    };
    format!("{errors:?}")
}

/// Address space that cannot be touched is no memory.
fn reserved_room() -> String {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: only the page that has been made accessible is touched.
    unsafe {
        let room = libc::mmap(ptr::null_mut(), 4 << 30, libc::PROT_NONE, flags, -1, 0);
        assert_eq!(libc::mprotect(room, 4096, libc::PROT_READ | libc::PROT_WRITE), 0);
        room.cast::<u8>().write_volatile(7);
        room.cast::<u8>().read_volatile().to_string()
    }
}

fn grown_mapping() -> String {
    let mut memory = MmapMut::map_anon(4096).unwrap();
    memory[0] = 7;
    // SAFETY: nothing refers to the old place.
    unsafe { memory.remap(1 << 20, RemapOptions::new().may_move(true)) }.unwrap();
    format!("{} {}", memory[0], memory[(1 << 20) - 1])
}

/// A mapping that reaches past its file's end can be touched once the file has grown.
fn grown_file() -> String {
    let file = fs::File::options().read(true).write(true).create_new(true).open("store").unwrap();
    // SAFETY: nothing else uses the file.
    let mut mapping = unsafe { MmapOptions::new().len(8192).map_mut(&file) }.unwrap();
    file.set_len(4097).unwrap();
    mapping[4096] = 7;
    fs::read("store").unwrap()[4096].to_string()
}

/// The C library enlarges a buffer that came from the program's `malloc`.
fn getline_grows() -> String {
    fs::write("line", "x".repeat(500) + "\n").unwrap();
    // SAFETY: the buffer has that size, and the strings end in zeros.
    unsafe {
        let (mut size, mut buffer) = (16, libc::malloc(16).cast());
        libc::getline(&mut buffer, &mut size, libc::fopen(c"line".as_ptr(), c"r".as_ptr())).to_string()
    }
}
