//! Labelling the datagrams of a node that has a `main`.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::{Mutex, OnceLock};

use seedbed_node::Label;

use crate::entry::running::with_kernel;
use crate::seal::interruptibility::uninterrupted;
use crate::seal::traps::fault::refuse;

/// Describes the datagrams of code that knows nothing of labels, for patterns, strategies and logs.
///
/// It runs as part of the node, so it may keep state, read clocks, log and use a [`Link`](crate::Link). Sending or
/// reading a datagram in it fails the run. It is called on whichever thread sends or reads, one call at a time, and is never preempted.
///
/// ```compile_fail,E0277
/// fn install(_: impl seedbed_host::Classifier) {}
/// let shared = std::rc::Rc::new(seedbed_node::Label::NONE);
/// install(move |_: std::net::SocketAddr, _: &[u8]| *shared);
/// ```
pub trait Classifier: Send + 'static {
    /// The label for a datagram that the node is sending.
    fn sent(&mut self, to: SocketAddr, payload: &[u8]) -> Label;

    /// Sees a datagram from another node as the node reads it.
    fn received(&mut self, _from: SocketAddr, _payload: &[u8]) {}
}

impl<F: FnMut(SocketAddr, &[u8]) -> Label + Send + 'static> Classifier for F {
    fn sent(&mut self, to: SocketAddr, payload: &[u8]) -> Label {
        self(to, payload)
    }
}

/// A node's classifier, which its threads share. Every boot has its own copy, as of any static.
static INSTALLED: OnceLock<Mutex<Box<dyn Classifier>>> = OnceLock::new();

thread_local! {
    static IS_CLASSIFYING: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn install(classifier: impl Classifier) {
    with_kernel(|kernel, _| kernel.report_reads());
    let installed = INSTALLED.get_or_init(|| Mutex::new(Box::new(|_, _: &[u8]| Label::NONE)));
    *installed.lock().expect("a panic ends the boot") = Box::new(classifier);
}

fn with_installed<R>(code: impl FnOnce(&mut dyn Classifier) -> R) -> Option<R> {
    let installed = INSTALLED.get()?;
    if IS_CLASSIFYING.replace(true) {
        refuse("used a socket in its classifier", String::new);
    }
    let result = uninterrupted(|| code(&mut **installed.lock().expect("a panic ends the boot")));
    IS_CLASSIFYING.set(false);
    Some(result)
}

/// The label for a datagram that the running node is sending.
pub(crate) fn sent(to: SocketAddr, payload: &[u8]) -> Label {
    with_installed(|classifier| classifier.sent(to, payload)).unwrap_or(Label::NONE)
}

/// Shows the running node's classifier a datagram that the node has read.
pub(crate) fn received(from: SocketAddr, payload: &[u8]) {
    with_installed(|classifier| classifier.received(from, payload));
}
