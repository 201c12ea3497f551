//! One interface to the model and to the real kernel, and the calls that several tests need.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use seedbed_format::{NodeId, VirtualTime};
use seedbed_kernel::{Answer, Errno, Host, Kernel, Memory, Role, Setup, Sysno};
use seedbed_machine::disk::{Files, LoneDisk};
use seedbed_machine::port::Port;
use seedbed_machine::process::Input;
use seedbed_machine::streams::SharedStack;
use socket2::{SockAddr, SockAddrStorage};

/// The address of the node that the model runs.
pub const OWN: &str = "10.0.0.1:9000";

/// Held by a test that opens real descriptors or starts a process. The former would change which descriptors a comparison
/// is given, and the latter would inherit them.
pub static DESCRIPTORS: Mutex<()> = Mutex::new(());

pub type Outcome<T = usize> = Result<T, Errno>;

/// Makes a system call on a machine. Its arguments can be integers and raw pointers.
macro_rules! call {
    ($machine:expr, $name:ident $(, $argument:expr)*) => {
        $machine.call(seedbed_kernel::Sysno::$name, &[$($argument as usize),*])
    };
}
pub(crate) use call;

pub enum Machine {
    Real,
    Model(Box<Kernel>, Box<Devices>),
}

/// This process, in which the tests keep the arguments of their calls.
struct Process;

impl Memory for Process {
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno> {
        // SAFETY: the tests pass only valid pointers, and an empty copy may have any.
        unsafe { (at as *const u8).copy_to(to.as_mut_ptr(), to.len()) };
        Ok(())
    }

    fn write(&mut self, at: u64, from: &[u8]) -> Result<(), Errno> {
        // SAFETY: as for `read`.
        unsafe { (at as *mut u8).copy_from(from.as_ptr(), from.len()) };
        Ok(())
    }
}

/// What the model's node has besides its memory.
#[derive(Default)]
pub struct Devices(LoneDisk, pub SharedStack);

impl Host for Devices {
    fn files(&mut self, calendar: Duration) -> Option<Files<'_>> {
        Some(self.0.files(calendar))
    }

    fn port(&mut self) -> Option<&mut dyn Port> {
        None
    }

    fn stack(&mut self) -> Option<SharedStack> {
        Some(self.1.clone())
    }

    fn random(&mut self) -> u64 {
        0
    }

    fn print(&mut self, _: &[u8]) {}
}

fn padded(arguments: &[usize]) -> [usize; 6] {
    std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0))
}

pub fn usual_setup() -> Setup {
    let (node, address) = (Some(NodeId(0)), address(OWN));
    Setup { seed: 0, node, boot: 1, power_on: None, address, prefix: 8, ipv6: None, role: Role::Main }
}

impl Machine {
    /// A node with a `main`, which has just booted.
    pub fn model(seed: u64) -> Self {
        Self::booted(Setup { seed, ..usual_setup() })
    }

    pub fn booted(setup: Setup) -> Self {
        let mut kernel = Box::new(Kernel::new(setup));
        kernel.begin(VirtualTime::ZERO, &Input::Boot);
        Self::Model(kernel, Box::default())
    }

    pub fn kernel(&mut self) -> &mut Kernel {
        let Self::Model(kernel, _) = self else { panic!("the real kernel cannot be reached so") };
        kernel
    }

    /// Whether the model's thread can run.
    pub fn can_run(&mut self) -> bool {
        self.kernel().next_thread(&mut Devices::default()).is_some()
    }

    /// The model's answer to a call that it may block or refuse.
    pub fn answer(&mut self, number: Sysno, arguments: &[usize]) -> Answer {
        let Self::Model(kernel, devices) = self else { panic!("the real kernel cannot be reached so") };
        crate::sockets::coverage::note_call(number, padded(arguments));
        loop {
            let answer =
                kernel.call(number, padded(arguments).map(|word| word as u64), &mut Process, &mut **devices);
            // A sync finishes at once.
            let Some(token) = devices.0.take_sync() else { return answer };
            kernel.begin(VirtualTime::ZERO, &Input::Synced(token));
        }
    }

    /// Makes a call that must not wait.
    #[track_caller]
    pub fn call(&mut self, number: Sysno, arguments: &[usize]) -> Outcome {
        if let Self::Real = self {
            let [a, b, c, d, e, f] = padded(arguments);
            // SAFETY: the tests pass valid arguments, and use only descriptors that they have opened.
            return unsafe { syscalls::syscall6(number, a, b, c, d, e, f) };
        }
        match self.answer(number, arguments) {
            Answer::Done(result) => Errno::from_ret(result as usize),
            other => panic!("{number}{arguments:?} was answered with {other:?}"),
        }
    }

    /// Opens a UDP socket that does not block.
    pub fn udp(&mut self, domain: i32) -> usize {
        call!(self, socket, domain, libc::SOCK_DGRAM | libc::SOCK_NONBLOCK).unwrap()
    }

    /// The same, and binds it.
    pub fn bound(&mut self, text: &str) -> usize {
        let socket = self.udp(if address(text).is_ipv6() { libc::AF_INET6 } else { libc::AF_INET });
        self.with_name(Sysno::bind, socket, address(text)).unwrap();
        socket
    }

    /// `bind` or `connect`.
    pub fn with_name(&mut self, number: Sysno, socket: usize, address: SocketAddr) -> Outcome {
        let name = SockAddr::from(address);
        self.call(number, &[socket, name.as_ptr() as usize, name.len() as usize])
    }

    /// `getsockname` or `getpeername`.
    pub fn name(&mut self, number: Sysno, socket: usize) -> Outcome<Option<SocketAddr>> {
        let (mut name, mut length) = (SockAddrStorage::zeroed(), size_of::<SockAddrStorage>() as u32);
        self.call(number, &[socket, &raw mut name as usize, &raw mut length as usize])?;
        Ok(decode(name, length))
    }

    pub fn set_option<T>(&mut self, socket: usize, (level, name): (i32, i32), value: T) -> Outcome {
        call!(self, setsockopt, socket, level, name, &raw const value, size_of::<T>())
    }

    pub fn option(&mut self, socket: usize, (level, name): (i32, i32)) -> Outcome<i32> {
        let (mut value, mut length) = (0i32, 4u32);
        call!(self, getsockopt, socket, level, name, &raw mut value, &raw mut length).map(|_| value)
    }

    pub fn send_to(&mut self, socket: usize, payload: &[u8], to: SocketAddr) -> Outcome {
        let name = SockAddr::from(to);
        call!(self, sendto, socket, payload.as_ptr(), payload.len(), 0, name.as_ptr(), name.len())
    }

    pub fn read(&mut self, descriptor: usize, room: usize) -> Outcome<Vec<u8>> {
        let mut bytes = vec![0; room];
        call!(self, read, descriptor, bytes.as_mut_ptr(), room).map(|length| bytes[..length].to_vec())
    }

    /// The events that `poll` reports at once.
    pub fn readiness(&mut self, descriptor: usize) -> i16 {
        let events = libc::POLLIN | libc::POLLOUT | libc::POLLRDHUP;
        let mut entry = libc::pollfd { fd: descriptor as i32, events, revents: 0 };
        call!(self, poll, &raw mut entry, 1, 0).unwrap();
        entry.revents
    }
}

pub fn address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

/// The IP address in a name that a call has filled, if it has one.
pub fn decode(name: SockAddrStorage, length: u32) -> Option<SocketAddr> {
    // SAFETY: the name started as zeros, and the call gave its length.
    unsafe { SockAddr::new(name, length) }.as_socket()
}
