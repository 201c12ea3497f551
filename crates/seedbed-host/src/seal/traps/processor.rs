//! The instructions with which code asks the processor about itself: `cpuid` and `rdtsc`.
//!
//! Libraries such as aws-lc take entropy from `rdrand` if `cpuid` lists it, and no kernel can trap `rdrand`. Only some
//! can trap `cpuid`. So the server replaces each `cpuid` in the executable with a privileged instruction, and the
//! handler of the resulting fault answers it, without the features that would not repeat.
//!
//! Code that executes `rdrand` without asking still gets the real one. Its first use is noticed in the same way, so that the run can be repeated.

use std::arch::asm;
use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use addr2line::gimli::{BaseAddresses, CieOrFde, EhFrame, LittleEndian, UnwindSection};
use elf::ElfBytes;
use elf::endian::NativeEndian;
use iced_x86::{Decoder, DecoderOptions, Mnemonic};
use seedbed_sim::SplitMix64;

use super::{patch, spins};
use crate::seal::state::{seal_state, unsealed};
use crate::seal::symbols::executable::{self, Executable};

const CPUID: [u8; 2] = [0x0f, 0xa2];
/// `rdmsr`, which only a kernel may execute, so no program contains it.
pub(super) const TRAPPED_CPUID: [u8; 2] = [0x0f, 0x32];

/// The instructions whose results differ between executions, and the second bytes of their opcodes.
const LEAKS: [(Mnemonic, u8); 4] =
    [(Mnemonic::Rdrand, 0xc7), (Mnemonic::Rdseed, 0xc7), (Mnemonic::Rdpid, 0xc7), (Mnemonic::Lsl, 0x03)];

seal_state! {
    /// The addresses of those that are trapped, each with its first two bytes.
    static TRAPPED_LEAKS: OnceCell<Vec<(usize, [u8; 2])>> = OnceCell::new();
    /// Whether this attempt has executed one.
    pub(crate) static HAS_LEAKED: Cell<bool> = Cell::new(false);
}

/// Makes every `cpuid`, `pause` and leak in the executable's functions fault.
pub(crate) fn trap_instructions() {
    let (own, mut leaks, mut pauses) = ((real_cpuid as *const ()).addr(), Vec::new(), Vec::new());
    for function in functions_with_opcodes().into_iter().flatten().filter(|code| !code.contains(&own)) {
        // SAFETY: the function's code is mapped, and the slice is not used once the code changes.
        let code = unsafe { std::slice::from_raw_parts(function.start as *const u8, function.len()) };
        // The two bytes also occur inside other instructions, so the function is decoded from its start.
        let instructions =
            Decoder::with_ip(64, code, function.start as u64, DecoderOptions::NONE).into_iter();
        for each in Vec::from_iter(instructions.take_while(|each| !each.is_invalid())) {
            let address = each.ip() as usize;
            // SAFETY: the instruction is there, and the only other thread is waiting.
            unsafe {
                if each.mnemonic() == Mnemonic::Cpuid {
                    patch::overwrite(each.next_ip() as usize - CPUID.len(), &TRAPPED_CPUID);
                } else if each.mnemonic() == Mnemonic::Pause && each.len() == spins::PAUSE.len() {
                    pauses.push(address);
                } else if LEAKS.iter().any(|(leak, _)| *leak == each.mnemonic()) {
                    leaks.push((address, *(address as *const [u8; 2])));
                }
            }
        }
    }
    // SAFETY: as above. Functions can have several names, so none is changed until all have been decoded.
    leaks.iter().for_each(|&(address, _)| unsafe { patch::overwrite(address, &TRAPPED_CPUID) });
    _ = TRAPPED_LEAKS.set(leaks);
    // SAFETY: as above.
    unsafe { spins::trap(pauses) };
}

/// Takes the fault of an instruction. If that is a leak, it notes it and puts it back, so that it can be executed.
pub(super) fn let_leak(address: usize) -> bool {
    let Some((_, bytes)) = TRAPPED_LEAKS.get().into_iter().flatten().find(|(at, _)| *at == address) else {
        return false;
    };
    HAS_LEAKED.set(true);
    // SAFETY: these are the instruction's own bytes.
    unsealed(|| unsafe { patch::overwrite(address, bytes) });
    true
}

fn functions_with_opcodes() -> Option<Vec<Range<usize>>> {
    let bytes = executable::map_file()?;
    let file = ElfBytes::<NativeEndian>::minimal_parse(&bytes).ok()?;
    let text = file.section_header_by_name(".text").ok()??;
    let code = file.section_data(&text).ok()?.0;
    // The usual search would ask the processor for its features, and `std` would keep the real answer for every node.
    let search = memchr::arch::x86_64::sse2::memchr::Two::new(CPUID[0], spins::PAUSE[0])?;
    let is_wanted = |bytes: &[u8; 2]| {
        [CPUID, spins::PAUSE].contains(bytes) || LEAKS.iter().any(|&(_, opcode)| *bytes == [CPUID[0], opcode])
    };
    let offsets = search.iter(code).filter(|&offset| code[offset..].first_chunk().is_some_and(is_wanted));
    let start = Executable::locate().bias() + text.sh_addr as usize;
    let places = Vec::from_iter(offsets.map(|offset| start + offset));
    let has_place = |code: &Range<usize>| {
        places
            .get(places.partition_point(|&place| place < code.start))
            .is_some_and(|place| code.contains(place))
    };
    match patch::functions(&file) {
        Some(functions) => Some(functions.map(|(_, code)| code).filter(has_place).collect()),
        None => Some(unwindable_functions(&file)?.into_iter().filter(has_place).collect()),
    }
}

/// The addresses of the functions that the unwinder knows, which stripping leaves alone. Some assembly is not among them.
fn unwindable_functions(file: &ElfBytes<'_, NativeEndian>) -> Option<Vec<Range<usize>>> {
    let header = file.section_header_by_name(".eh_frame").ok()??;
    let frames = EhFrame::new(file.section_data(&header).ok()?.0, LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(Executable::locate().bias() as u64 + header.sh_addr);
    let (mut entries, mut functions) = (frames.entries(&bases), Vec::new());
    while let Some(entry) = entries.next().ok()? {
        if let CieOrFde::Fde(function) = entry {
            let function = function.parse(EhFrame::cie_from_offset).ok()?;
            functions.push(function.initial_address() as usize..function.end_address() as usize);
        }
    }
    Some(functions)
}

/// The only `cpuid` that stays in place.
#[inline(never)]
fn real_cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    let (eax, rbx, ecx, edx): (u32, u64, u32, u32);
    // SAFETY: every x86-64 processor has the instruction. The compiler reserves `rbx`, so it is put back.
    unsafe {
        asm!("mov {0}, rbx", "cpuid", "xchg {0}, rbx", out(reg) rbx, inout("eax") leaf => eax,
            inout("ecx") subleaf => ecx, out("edx") edx);
    }
    [eax, rbx as u32, ecx, edx]
}

/// What sealed code gets from `cpuid`, in `eax`, `ebx`, `ecx` and `edx`.
pub(super) fn cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    const RDRAND: u32 = 1 << 30;
    const RDSEED: u32 = 1 << 18;
    const CORE_ID: u32 = 0xff << 24;
    /// Crates that find this calibrate the cycle counter against the clock, and would differ by processor.
    const STEADY_COUNTER: u32 = 1 << 8;
    let [eax, ebx, ecx, edx] = real_cpuid(leaf, subleaf);
    match (leaf, subleaf) {
        (1, _) => [eax, ebx & !CORE_ID, ecx & !RDRAND, edx],
        (7, 0) => [eax, ebx & !RDSEED, ecx, edx],
        // These describe the topology, and `edx` is the id of the core.
        (0xb | 0x1f | 0x8000_0026, _) => [eax, ebx, ecx, 0],
        // The ids of the core and of its memory node, and on a hybrid processor the kind of core.
        (0x8000_001e, _) => [0, ebx & !0xff, ecx & !0xff, edx],
        (0x1a, _) => [0; 4],
        (0x8000_0007, _) => [eax, ebx, ecx, edx & !STEADY_COUNTER],
        _ => [eax, ebx, ecx, edx],
    }
}

/// What sealed code gets from `rdtsc`, when its monotonic clock reads `nanos`.
///
/// The counter follows the clock, but each reading also exceeds the last by an uneven amount. Generators that take their
/// entropy from this jitter, as aws-lc's does, abort if they find none.
pub(super) fn cycle_counter(nanos: u64) -> u64 {
    const JITTER_MAX: u64 = 256;
    /// Every boot has its own statics.
    static LAST: AtomicU64 = AtomicU64::new(0);
    let last = LAST.load(Relaxed);
    let reading = nanos.max(last + 1 + SplitMix64::scramble(last) % JITTER_MAX);
    LAST.store(reading, Relaxed);
    reading
}
