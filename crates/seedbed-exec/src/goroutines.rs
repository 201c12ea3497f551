//! Finding the goroutines that wait for a mutex. They make no call, so Go's own table of them is read.

use std::ops::Range;

use elf::abi;
use seedbed_format::Digest;

use crate::process::Process;

/// A goroutine's record begins with the bounds of its stack. These are the places of other words in it.
const THREAD: usize = 6;
const STACK_POINTER: usize = 7;
/// It is in the second of these before Go 1.25.
const FRAME_POINTER: [usize; 2] = [12, 13];
/// One of so many frames is that of `sync`'s call to its runtime, and a later one knows when the wait began.
const FRAMES: usize = 4;
const GOROUTINES_MAX: u64 = 1 << 20;

/// Something that tells each such wait from later ones, and where it is. A program without symbols shows none.
pub(crate) fn waits_for_mutexes(process: &Process) -> Vec<(Digest, u64)> {
    let Some((table, functions)) = find_runtime(process) else { return Vec::new() };
    let [start, count] = process.space.get::<[u64; 2]>(table).unwrap_or_default();
    let records =
        (0..count.min(GOROUTINES_MAX)).filter_map(|index| process.space.get(start + 8 * index).ok());
    records.filter_map(|record| wait_of(process, record, &functions)).collect()
}

/// The address of the table, and those of the functions in which a mutex waits.
fn find_runtime(process: &Process) -> Option<(u64, Vec<Range<u64>>)> {
    let calls = process.futex_calls.borrow();
    let in_runtime = calls.values().find_map(|(_, registers)| {
        let place = process.place(registers.rip)?;
        place.function?.starts_with("runtime.futex").then_some((registers.rip - place.address, place.file))
    });
    let (base, file) = in_runtime?;
    let (symbols, names) = file.symbol_table().ok()??;
    let (mut table, mut functions) = (None, Vec::new());
    for symbol in symbols {
        let (name, start) = (names.get(symbol.st_name as usize).ok()?, base + symbol.st_value);
        if name == "runtime.allgs" {
            table = Some(start);
        } else if symbol.st_symtype() == abi::STT_FUNC
            && name.split_once("sync.runtime_Semacquire").is_some_and(|(_, kind)| kind.contains("Mutex"))
        {
            functions.push(start..start + symbol.st_size);
        }
    }
    Some((table?, functions))
}

fn wait_of(process: &Process, record: u64, functions: &[Range<u64>]) -> Option<(Digest, u64)> {
    let words: [u64; 16] = process.space.get(record).ok().filter(|words: &[u64; 16]| words[THREAD] == 0)?;
    let stack = words[0]..words[1];
    let first = FRAME_POINTER.into_iter().map(|at| words[at]).find(|pointer| stack.contains(pointer))?;
    // Each frame ends with the pointer of its caller's, and the address that it returns to.
    let read =
        |pointer: u64| process.space.get::<[u64; 2]>(pointer).ok().filter(|_| stack.contains(&pointer));
    let frames = Vec::from_iter(std::iter::successors(read(first), |[outer, _]| read(*outer)).take(FRAMES));
    frames.iter().find(|[_, address]| functions.iter().any(|function| function.contains(address)))?;
    let &[end, place] = frames.last()?;
    // The collector may move a stack.
    let contents =
        (words[STACK_POINTER]..end.min(stack.end)).step_by(8).filter_map(|at| process.space.get(at).ok());
    let kept = contents.filter(|word: &u64| !stack.contains(word)).chain([record]);
    Some((Digest::of(&Vec::from_iter(kept.flat_map(u64::to_ne_bytes))), place))
}
