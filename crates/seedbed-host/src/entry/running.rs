//! The kernel and the port of whoever is running.
//!
//! Invariant: [`KERNEL`] and [`PORT`] point to a boot's kernel and port only during [`as_node`]. No code of the node's
//! runs while either is lent out.

use std::cell::{Cell, RefCell, UnsafeCell};
use std::net::Ipv4Addr;
use std::ptr::NonNull;
use std::time::Duration;

use seedbed_kernel::{Host, Kernel, Role, Setup};
use seedbed_machine::disk::{Files, LoneDisk};
use seedbed_sim::Port;

use super::memory::OwnMemory;
use crate::seal::memory::heap::Heap;
use crate::seal::memory::stack_margin;
use crate::seal::printing::output;
use crate::seal::state::{self, seal_state};
use crate::seal::traps::containment;
use crate::seal::{current, outside};

seal_state! {
    /// The kernel of whoever is running.
    static KERNEL: Cell<Option<NonNull<RefCell<Kernel>>>> = Cell::new(None);
    /// The port of the turn that is under way.
    static PORT: Cell<Option<NonNull<&'static mut dyn Port>>> = Cell::new(None);
    /// The disk of whoever is running, if that is no node.
    static DISK: Cell<Option<NonNull<UnsafeCell<LoneDisk>>>> = Cell::new(None);
}

/// What a process that is no node runs on. It has no network, and its disk is only for its constructors.
struct LoneMachine {
    kernel: RefCell<Kernel>,
    disk: UnsafeCell<LoneDisk>,
}

impl LoneMachine {
    fn new(seed: u64) -> Self {
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        let setup = Setup {
            seed,
            node: None,
            boot: 0,
            power_on: None,
            address,
            prefix: 8,
            ipv6: None,
            role: Role::Scenario,
        };
        Self { kernel: Kernel::new(setup).into(), disk: UnsafeCell::default() }
    }

    fn select(&self) {
        KERNEL.set(Some(NonNull::from(&self.kernel)));
        DISK.set(Some(NonNull::from(&self.disk)));
    }
}

/// Gives the scenario's own code a new machine, which lasts as long as the attempt.
pub(crate) fn start_scenario(seed: u64) {
    Box::leak(Box::new(LoneMachine::new(seed))).select();
}

/// Runs a node's turn, whose calls go to `kernel` and whose effects to `port`. The turn is given the port too, and must
/// not be using it while it makes a call.
pub(crate) fn as_node<R>(
    kernel: &RefCell<Kernel>,
    mut port: &mut dyn Port,
    turn: impl FnOnce(&mut dyn Port) -> R,
) -> R {
    let mut place = NonNull::from(&mut port);
    let scenario = KERNEL.replace(Some(kernel.into()));
    PORT.set(Some(place.cast()));
    // SAFETY: it points to the argument.
    let result = turn(unsafe { &mut **place.as_mut() });
    PORT.set(None);
    KERNEL.set(scenario);
    result
}

/// What a kernel needs of this process.
pub(crate) struct Seal(());

impl Host for Seal {
    fn port(&mut self) -> Option<&mut dyn Port> {
        // SAFETY: see the module's invariant. A `Seal` exists only while the kernel is borrowed, so there is only one.
        PORT.get().map(|mut port| unsafe { &mut **port.as_mut() } as &mut dyn Port)
    }

    fn files(&mut self, calendar: Duration) -> Option<Files<'_>> {
        match self.port() {
            Some(port) => Some(port.files(calendar)),
            // SAFETY: as for the port.
            None => DISK.get().map(|disk| unsafe { &mut *disk.as_ref().get() }.files(calendar)),
        }
    }

    fn random(&mut self) -> u64 {
        current::random()
    }

    fn print(&mut self, bytes: &[u8]) {
        if !containment::is_contained() {
            output::print(bytes);
        }
    }

    fn note_reading_by_scenario(&self) {
        current::CLOCK.note_reading();
    }

    fn guards_files(&self) -> bool {
        state::TRAPS_SYSTEM_CALLS.get()
    }

    fn is_starting(&self) -> bool {
        current::is_constructing()
    }

    fn is_outside(&self) -> bool {
        outside::is_outside()
    }
}

/// Lends out the kernel of whoever is running. `code` runs on the simulator's heap, and must make no system call.
pub(crate) fn with_kernel<R>(code: impl FnOnce(&mut Kernel, &mut Seal) -> R) -> R {
    // SAFETY: see the module's invariant. The scenario's kernel is never freed.
    let kernel = unsafe { KERNEL.get().expect("sealed code has a kernel").as_ref() };
    let result = Heap::SIMULATOR.during(|| code(&mut kernel.borrow_mut(), &mut Seal(())));
    stack_margin::close_for_node();
    result
}

/// [`with_kernel`], for code that only a node can reach. The node's stores into mapped files come before its effects.
pub(crate) fn with_port<R>(code: impl FnOnce(&mut Kernel, &mut dyn Port) -> R) -> R {
    containment::give_up();
    with_kernel(|kernel, seal| {
        // SAFETY: the kernel uses only its own caches.
        kernel.collect_stores(&mut unsafe { OwnMemory::new() }, seal);
        code(kernel, seal.port().expect("only a node can use a link"))
    })
}

/// Hears of each `reached!` and `fault_point!`. Only those that a node passes in its own turn count.
#[linkme::distributed_slice(seedbed_node::code_points::LISTENERS)]
fn pass_code_point(index: u32) -> bool {
    let fault = seedbed_node::code_points::ALL[index as usize].fault;
    PORT.get().is_some()
        && Heap::current() != Some(Heap::SIMULATOR)
        && with_kernel(|_, seal| seal.port().is_some_and(|port| port.pass_code_point(index, fault)))
}
