//! What the threads of one boot share.

use std::cell::{Cell, RefCell};
use std::mem::offset_of;
use std::time::Duration;

use bytemuck::pod_read_unaligned;
use seedbed_host::foreign::give_up;
use seedbed_kernel::{Stream, Sysno};

use crate::address_space::AddressSpace;
use crate::crashes::Crashes;
use crate::images::{Image, Place};
use crate::stub::{Call, SCRATCH, Stub};

/// A longer line is heard in parts.
const LINE_MAX: usize = 1 << 20;
/// The memory is measured anew after this many page faults.
const FAULTS_PER_MEASUREMENT: u64 = 2048;

type Hear = Box<dyn Fn(Stream, &str)>;

pub(crate) struct Process {
    pub space: AddressSpace,
    pub image: Image,
    /// The node's own port, and what is to be done when a UDP socket is first bound to it.
    pub port: u16,
    pub on_listening: Cell<Option<Box<dyn FnOnce()>>>,
    /// When it began, by the node's monotonic clock.
    pub started_at: Duration,
    /// How many of the program's threads have not ended.
    pub threads: Cell<u32>,
    pub crashes: Crashes,
    /// The thread whose vector registers the stub holds, and those of the others, by their ids.
    occupant: Cell<Option<u64>>,
    saved: RefCell<std::collections::BTreeMap<u64, Vec<u8>>>,
    hear: Hear,
    unfinished_lines: [RefCell<Vec<u8>>; 2],
    faults_at_measurement: Cell<u64>,
}

impl Process {
    /// It lasts as long as the boot's heap.
    pub fn start(
        image: Image,
        port: u16,
        started_at: Duration,
        crashes: Crashes,
        hear: Hear,
    ) -> &'static Self {
        let stub = Stub::start().unwrap_or_else(|error| {
            give_up(&format!("this machine cannot start a process for an executable: {error}"))
        });
        Box::leak(Box::new(Self {
            space: AddressSpace::new(stub, image.name),
            image,
            port,
            started_at,
            on_listening: Cell::default(),
            threads: 1.into(),
            crashes,
            occupant: Cell::default(),
            saved: RefCell::default(),
            hear,
            unfinished_lines: Default::default(),
            faults_at_measurement: Cell::default(),
        }))
    }

    /// Gives the stub the vector registers of a thread, and says whether it had another's.
    pub fn switch_to(&self, thread: u64) -> bool {
        let former = self.occupant.replace(Some(thread));
        if former != Some(thread) {
            former.into_iter().for_each(|former| self.save_vectors_for(former));
            if let Some(own) = self.saved.borrow().get(&thread) {
                self.space.stub.with_saved_state(|state| state.copy_from_slice(own));
            }
        }
        former != Some(thread)
    }

    /// Has a thread go on with the vector registers that the stub holds now.
    pub fn save_vectors_for(&self, thread: u64) {
        self.space.stub.with_saved_state(|state| {
            (*state).clone_into(self.saved.borrow_mut().entry(thread).or_default())
        });
    }

    /// Forgets the thread that has just run, and returns how many are left.
    pub fn end_thread(&self, thread: u64) -> u32 {
        self.occupant.set(None);
        self.saved.borrow_mut().remove(&thread);
        self.threads.update(|count| count - 1);
        self.threads.get()
    }

    pub fn print(&self, stream: Stream, bytes: &[u8]) {
        for part in bytes.split_inclusive(|&byte| byte == b'\n').flat_map(|line| line.chunks(LINE_MAX)) {
            let line = &self.unfinished_lines[stream as usize];
            line.borrow_mut().extend(part);
            if part.ends_with(b"\n") || line.borrow().len() >= LINE_MAX {
                self.end_line(stream);
            }
        }
    }

    fn end_line(&self, stream: Stream) {
        let line = self.unfinished_lines[stream as usize].take();
        String::from_utf8_lossy(&line).lines().for_each(|line| (self.hear)(stream, line));
    }

    /// Passes on what has been printed without a line's end, since the program is ending.
    pub fn end_lines(&self) {
        [Stream::Output, Stream::Error].into_iter().for_each(|stream| self.end_line(stream));
    }

    pub fn place(&self, address: u64) -> Option<Place> {
        self.image.place(self.space.packed_address(address)?)
    }

    /// Where an instruction is, in words that begin with "at" or "in".
    pub fn describe(&self, address: u64) -> String {
        match self.place(address) {
            Some(Place { path, address, function: Some(name), .. }) => {
                format!("in `{name}`, at {address:#x} of {path}")
            }
            Some(Place { path, address, .. }) => format!("at {address:#x} of {path}"),
            None => format!("at {address:#x}, which is in no file"),
        }
    }

    /// Counts the process's memory against the attempt's limit, and returns it if it has been measured anew.
    pub fn count_memory(&self) -> Option<usize> {
        const FAULTS: usize = offset_of!(libc::rusage, ru_minflt);
        let stub = &self.space.stub;
        stub.make(Call::new(Sysno::getrusage, [libc::RUSAGE_SELF as u64, SCRATCH]));
        stub.flush();
        let faults: u64 = stub.with_mailbox(|mailbox| pod_read_unaligned(&mailbox.scratch[FAULTS..][..8]));
        let before = self.faults_at_measurement.get();
        (before == 0 || faults >= before + FAULTS_PER_MEASUREMENT).then(|| {
            self.faults_at_measurement.set(faults);
            let bytes = self.space.resident_bytes(faults);
            stub.child.count_memory(bytes);
            bytes
        })
    }
}
