//! A native node with statics, thread-locals and a heap of its own.

use std::marker::PhantomData;

use seedbed_node::Node;
use seedbed_sim::{Hosted, Input, Launch, Port, Process};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{decode, encode};
use crate::seal::PrivateMemory;

/// Starts `N` as if in a process of its own: `Sim<Private<N>>` in place of `Sim<N>`.
///
/// Plain nodes share the run's statics, so a static outlives a crash and one node's write is seen
/// by all. With this, each boot starts from the statics of a fresh process. The configuration is
/// copied in as bytes.
pub struct Private<N>(PhantomData<N>);

impl<N: Node<Config: Serialize + DeserializeOwned>> Launch for Private<N> {
    type Config = N::Config;
    type Command = N::Command;
    type Event = N::Event;

    fn process(config: N::Config) -> Box<dyn Process> {
        Box::new(PrivateProcess::<N> { config: encode(&config), life: None })
    }
}

struct PrivateProcess<N: Node> {
    config: Vec<u8>,
    /// The node lives in the memory.
    life: Option<(PrivateMemory, *mut Hosted<N>)>,
}

impl<N: Node<Config: DeserializeOwned>> Process for PrivateProcess<N> {
    fn handle(&mut self, input: Input<'_>, port: &mut Port<'_>) {
        let (memory, node) = self.life.get_or_insert_with(|| {
            let mut memory = PrivateMemory::new();
            // SAFETY: the pointer is used only below.
            let node = unsafe { memory.enter(|| Box::into_raw(Box::new(Hosted::new(decode(&self.config))))) };
            (memory, node)
        });
        // SAFETY: the node is in this memory. The port copies what it is given into its own buffers.
        unsafe { memory.enter(|| (**node).handle(input, port)) };
    }

    fn crash(&mut self) {
        self.life = None;
    }
}
