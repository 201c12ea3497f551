//! What keeps a descriptor's object open, and what limits and names descriptors.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::{io, mem, thread};

use memmap2::Mmap;
use seedbed::millis;

use super::Program;

pub const PROGRAMS: &[Program] = &[
    ("closed-meanwhile", closed_meanwhile, "3"),
    ("lock-of-a-mapping", lock_of_a_mapping, "[false, true]"),
    ("misaligned-direct", misaligned_direct, "true"),
    ("socket-file", socket_file, "true AddrInUse ConnectionRefused true"),
    ("descriptor-limit", descriptor_limit, "Some(24) true"),
    ("route-to-an-address", route_to_an_address, "24 true"),
    ("only-ipv6", only_ipv6, "true"),
    ("overdue-timer", overdue_timer, "[(4, true), (1, false)]"),
];

/// How often a timer has expired that was first due three and a half hours ago, with an interval of an hour or none, and
/// whether it is next due in about half an hour.
fn overdue_timer() -> String {
    // SAFETY: each place is valid.
    let answers = [3600, 0].map(|interval| unsafe {
        let (timer, mut count) = (libc::timerfd_create(libc::CLOCK_REALTIME, 0), 0u64);
        let mut setting: libc::itimerspec = mem::zeroed();
        libc::clock_gettime(libc::CLOCK_REALTIME, &mut setting.it_value);
        (setting.it_value.tv_sec, setting.it_interval.tv_sec) = (setting.it_value.tv_sec - 12_600, interval);
        libc::timerfd_settime(timer, libc::TFD_TIMER_ABSTIME, &setting, std::ptr::null_mut());
        libc::read(timer, (&raw mut count).cast(), 8);
        libc::timerfd_gettime(timer, &mut setting);
        (count, (1500..=1800).contains(&setting.it_value.tv_sec))
    });
    format!("{answers:?}")
}

/// A call that waits keeps its pipe. If the descriptor is closed before the call has begun, it tries again.
fn closed_meanwhile() -> String {
    loop {
        let (reader, mut writer) = io::pipe().unwrap();
        let descriptor = reader.as_raw_fd();
        // SAFETY: the buffer has that length, and no other descriptor is opened meanwhile.
        let reading =
            thread::spawn(move || unsafe { libc::read(descriptor, [0u8; 9].as_mut_ptr().cast(), 9) });
        thread::sleep(millis(10));
        drop(reader);
        if let (Ok(_), length) = (writer.write(b"abc"), reading.join().unwrap()) {
            return length.to_string();
        }
    }
}

fn lock_of_a_mapping() -> String {
    fs::write("store", "x").unwrap();
    let file = File::open("store").unwrap();
    file.lock().unwrap();
    // SAFETY: nothing changes the file.
    let mapping = unsafe { Mmap::map(&file) }.unwrap();
    drop(file);
    let is_free = || File::open("store").unwrap().try_lock().is_ok();
    format!("{:?}", [is_free(), (drop(mapping), is_free()).1])
}

/// ext4 refuses it, and a node's disk says that it is ext4.
fn misaligned_direct() -> String {
    let file = File::options().write(true).create_new(true).custom_flags(libc::O_DIRECT).open("log");
    let error = file.and_then(|mut file| file.write(b"abc")).err().map(|error| error.kind());
    // SAFETY: the call fills in the structure.
    let is_ext4 = unsafe {
        let mut status = mem::zeroed();
        libc::statfs(c".".as_ptr(), &mut status);
        status.f_type == libc::EXT4_SUPER_MAGIC
    };
    (error == Some(io::ErrorKind::InvalidInput) || !is_ext4).to_string()
}

/// A daemon that does not remove its old socket cannot start again.
fn socket_file() -> String {
    drop(UnixListener::bind("control").unwrap());
    let is_socket = fs::metadata("control").is_ok_and(|file| file.file_type().is_socket());
    let again = UnixListener::bind("control").unwrap_err().kind();
    let connecting = UnixStream::connect("control").unwrap_err().kind();
    fs::remove_file("control").unwrap();
    format!("{is_socket} {again:?} {connecting:?} {}", UnixListener::bind("control").is_ok())
}

fn descriptor_limit() -> String {
    // SAFETY: the limit is valid.
    unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 100, rlim_max: 100 }) };
    let mut files = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()).take(100));
    files.pop();
    // A pair that does not fit leaves the last descriptor free.
    format!(
        "{:?} {}",
        io::pipe().err().and_then(|error| error.raw_os_error()),
        File::open("/dev/null").is_ok()
    )
}

/// Asks as `local_ip_address` does, but for an address that every machine has a route to.
fn route_to_an_address() -> String {
    let header = [36, u32::from(libc::RTM_GETROUTE) | 1 << 16, 1, 0, libc::AF_INET as u32, 0, 0];
    let destination = [8 | u32::from(libc::RTA_DST) << 16, u32::from_ne_bytes([127, 0, 0, 1])];
    let request = Vec::from_iter(header.into_iter().chain(destination).flat_map(u32::to_ne_bytes));
    // SAFETY: the descriptor is new.
    let mut socket =
        unsafe { File::from_raw_fd(libc::socket(libc::AF_NETLINK, libc::SOCK_RAW, libc::NETLINK_ROUTE)) };
    socket.write_all(&request).unwrap();
    let mut answer = [0; 512];
    let length = socket.read(&mut answer).unwrap();
    let source = [8, 0, libc::RTA_PREFSRC as u8, 0, 127, 0, 0, 1];
    format!("{} {}", answer[4], answer[..length].windows(8).any(|bytes| bytes == source))
}

/// Such a socket cannot reach a mapped address. A machine without IPv6 has no such socket.
fn only_ipv6() -> String {
    // SAFETY: the option is an `int`, and the descriptor is new.
    let socket = unsafe {
        let descriptor = libc::socket(libc::AF_INET6, libc::SOCK_DGRAM, 0);
        libc::setsockopt(descriptor, libc::SOL_IPV6, libc::IPV6_V6ONLY, (&raw const ONE).cast(), 4);
        (descriptor >= 0).then(|| std::net::UdpSocket::from_raw_fd(descriptor))
    };
    let error =
        |socket: std::net::UdpSocket| socket.send_to(b"", "[::ffff:10.0.9.1]:9").err()?.raw_os_error();
    socket.is_none_or(|socket| error(socket) == Some(libc::ENETUNREACH)).to_string()
}

static ONE: i32 = 1;
