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
