//! A correct node shares a pure function that memoises plain values. It then reads the memo itself, unless `reads=false`.
use seedbed::prelude::*;
use std::collections::{BTreeMap, HashSet};
use std::{hint::black_box, net::SocketAddr, sync::Mutex};

static ROWS: Mutex<BTreeMap<u8, usize>> = Mutex::new(BTreeMap::new());

fn row(key: u8) -> usize {
    *ROWS.lock().unwrap().entry(key).or_insert_with(|| black_box(HashSet::<u8>::from_iter(0..=key)).len())
}

#[inline(never)]
fn weigh(key: u8) -> usize {
    black_box(row(key))
}
seedbed::share!(weigh => fn(key: u8) -> usize);

struct N;
impl Node for N {
    type Config = bool;
    type Command = ();
    type Event = Vec<u8>;
    fn boot(&reads: &bool, cx: &mut Context<Self::Event>) -> Self {
        (0..4).for_each(|key| _ = black_box(weigh(black_box(key))));
        (0..4).filter(|_| reads).for_each(|key| _ = black_box(row(key)));
        cx.emit(&HashSet::<u8>::from_iter(0..16).into_iter().collect());
        N
    }
    fn on_datagram(&mut self, _: &mut Context<Self::Event>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(params(reads = true))]
fn t(sim: &mut Sim<N>) -> Outcome {
    let reads = sim.param("reads")?;
    sim.start_many(4, reads);
    sim.run_for(secs(1))
}

static BOXED: Mutex<BTreeMap<u8, Box<usize>>> = Mutex::new(BTreeMap::new());

fn boxed_row(key: u8) -> usize {
    **BOXED.lock().unwrap().entry(key).or_insert_with(|| Box::new(HashSet::<u8>::from_iter(0..=key).len()))
}

#[inline(never)]
fn weigh_boxed(key: u8) -> usize {
    black_box(boxed_row(key))
}
seedbed::share!(weigh_boxed => fn(key: u8) -> usize);

/// Its memo's entries are on the heap. It weighs its own row at boot, and everybody's at a command.
struct Owner;
impl Node for Owner {
    type Config = u8;
    type Command = bool;
    type Event = Vec<u8>;
    fn boot(&own: &u8, _: &mut Context<Self::Event>) -> Self {
        (0..2).for_each(|_| _ = black_box(weigh_boxed(black_box(own))));
        Owner
    }
    fn on_command(&mut self, cx: &mut Context<Self::Event>, reads: bool) {
        (0..4).for_each(|key| _ = black_box(weigh_boxed(black_box(key))));
        (0..4).filter(|_| reads).for_each(|key| _ = black_box(boxed_row(key)));
        cx.emit(&HashSet::<u8>::from_iter(0..16).into_iter().collect());
    }
    fn on_datagram(&mut self, _: &mut Context<Self::Event>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(params(reads = true))]
fn own_rows(sim: &mut Sim<Owner>) -> Outcome {
    let reads = sim.param("reads")?;
    let nodes = [0, 1, 2, 3].map(|own| sim.start(&format!("node{own}"), own));
    sim.run_for(secs(1))?;
    nodes.into_iter().for_each(|node| sim.command(node, reads));
    sim.run_for(secs(1))
}
