//! Allocating and mapping memory.

use std::hint::black_box;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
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
    ("partly-valid-buffers", partly_valid_buffers, "[4096, 4096, 4096, 10, 10, 4096, 4096, -1, -1]"),
    (
        "bytes-outlast-an-invalid-buffer",
        bytes_outlast_an_invalid_buffer,
        "[[-1, 3], [-1, 3], [-1, -1], [-1, 1]]",
    ),
    ("punched-hole", punched_hole, "[4, 2, 3]"),
    ("populated", populated, "[[[22, 22], [0, 22], [0, 0]], [[22, 22], [0, 22], [0, 0]]]"),
];

/// The errors of populating anonymous pages and those of a file, for reading and for writing, with each access.
fn populated() -> String {
    use libc::{MADV_POPULATE_READ, MADV_POPULATE_WRITE, MAP_SHARED, PROT_NONE, PROT_READ, PROT_WRITE};
    fs::write("pages", [1; 8192]).unwrap();
    let file = fs::File::options().read(true).write(true).open("pages").unwrap();
    let errors = [(libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1), (MAP_SHARED, file.as_raw_fd())].map(
        |(flags, file)| {
            // SAFETY: the kernel chooses the address, and only the second page changes its access.
            [PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE].map(|access| unsafe {
                let pages = libc::mmap(ptr::null_mut(), 8192, PROT_READ | PROT_WRITE, flags, file, 0);
                libc::mprotect(pages.byte_add(4096), 4096, access);
                [MADV_POPULATE_READ, MADV_POPULATE_WRITE].map(|advice| {
                    match libc::madvise(pages, 8192, advice) {
                        0 => 0,
                        _ => std::io::Error::last_os_error().raw_os_error().unwrap(),
                    }
                })
            })
        },
    );
    format!("{errors:?}")
}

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

/// Two pages, of which only the first can be touched.
fn half_valid_pages() -> *mut libc::c_void {
    // SAFETY: the mapping is new.
    unsafe {
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let pages = libc::mmap(ptr::null_mut(), 8192, access, flags, -1, 0);
        assert_eq!(libc::mprotect(pages.add(4096), 4096, libc::PROT_NONE), 0);
        pages
    }
}

/// A file or a device moves the bytes before the invalid page. A message goes whole or not at all.
fn partly_valid_buffers() -> String {
    fs::write("long", [1; 8192]).unwrap();
    let (pages, (one, other)) = (half_valid_pages(), UnixDatagram::pair().unwrap());
    one.send(&[1; 8192]).unwrap();
    // SAFETY: the kernel checks every pointer.
    let results = unsafe {
        let (long, new) = (libc::open(c"long".as_ptr(), libc::O_RDWR), libc::creat(c"new".as_ptr(), 0o600));
        let parts = [pages, pages.add(4096), pages].map(|iov_base| libc::iovec { iov_base, iov_len: 10 });
        [
            libc::write(new, pages, 8192),
            fs::read("new").unwrap().len() as isize,
            libc::read(long, pages, 8192),
            libc::readv(long, parts.as_ptr(), 3),
            libc::writev(new, parts.as_ptr(), 3),
            libc::read(libc::open(c"/dev/zero".as_ptr(), libc::O_RDONLY), pages, 8192),
            libc::syscall(libc::SYS_getrandom, pages, 8192, 0) as isize,
            libc::write(one.as_raw_fd(), pages, 8192),
            libc::read(other.as_raw_fd(), pages, 8192),
        ]
    };
    format!("{results:?}")
}

/// A read into an invalid buffer and then into a valid one: of a pipe, a stream, datagrams, and an edge-triggered event.
fn bytes_outlast_an_invalid_buffer() -> String {
    let (pages, mut ends) = (half_valid_pages(), [0; 2]);
    // SAFETY: the kernel checks every pointer.
    unsafe {
        let buffers = [pages.add(4096), pages];
        let mut results = Vec::from([0, libc::SOCK_STREAM, libc::SOCK_DGRAM].map(|kind| {
            match kind {
                0 => libc::pipe2(ends.as_mut_ptr(), libc::O_NONBLOCK),
                _ => libc::socketpair(libc::AF_UNIX, kind | libc::SOCK_NONBLOCK, 0, ends.as_mut_ptr()),
            };
            libc::write(ends[1], pages, 3);
            buffers.map(|buffer| libc::read(ends[0], buffer, 8))
        }));
        let epoll = libc::epoll_create1(0);
        let mut event = libc::epoll_event { events: (libc::EPOLLOUT | libc::EPOLLET) as u32, u64: 0 };
        libc::epoll_ctl(epoll, libc::EPOLL_CTL_ADD, ends[1], &mut event);
        results.push(buffers.map(|buffer| libc::epoll_wait(epoll, buffer.cast(), 1, 0) as isize));
        format!("{results:?}")
    }
}

/// The pages that a file takes up: when it is whole, with a hole, and with a page of that set aside again.
fn punched_hole() -> String {
    fs::write("holes", [1; 4 * 4096]).unwrap();
    let file = fs::File::options().write(true).open("holes").unwrap();
    let pages_after = |(mode, at, length)| {
        // SAFETY: it takes no pointer.
        assert_eq!(unsafe { libc::fallocate(file.as_raw_fd(), mode, at, length) }, 0);
        file.metadata().unwrap().blocks() / 8
    };
    let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    format!("{:?}", [(punch, 1, 4096), (punch, 4000, 9000), (0, 9000, 1)].map(pages_after))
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
