//! Tokio code as a node, on simulated sockets and timers.
//!
//! Only bytes enter or leave such a node, its configuration included, because a crash unmaps
//! everything that it allocated.

mod address;
mod calls;
mod descriptors;
mod frames;
mod link;
mod machine;
mod socket;
mod tokio_node;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use link::{Classifier, Link};
pub use tokio_node::{Tokio, TokioNode};

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("events and published values must be encodable with postcard")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).unwrap_or_else(|error| {
        panic!("cannot read these bytes as `{}`: {error}", std::any::type_name::<T>())
    })
}
