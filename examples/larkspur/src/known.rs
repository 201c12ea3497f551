//! Valid records, which tables, lookups and replies hold by pointer.

use std::rc::Rc;

use crate::node::Context;
use crate::shared;
use crate::wire::record::Record;

/// A record whose signature was checked or just made. Equal records need not be the same pointer.
pub type Known = Rc<Record>;

/// The record in `bytes`, if it is valid.
pub fn verify(cx: &mut Context, bytes: &[u8]) -> Option<Known> {
    Some(Rc::new(shared::verify_record(cx, bytes)?.keep()))
}
