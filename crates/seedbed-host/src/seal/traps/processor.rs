//! The instructions whose results depend on the processor.
//!
//! Only some kernels can trap `cpuid`, and none the rest. So the server replaces each one in the executable and its libraries with a
//! privileged instruction, and the handler of the resulting fault answers it from the [`profile`], or [computes](approximations) it.
//!
//! Libraries such as aws-lc take entropy from `rdrand` if `cpuid` lists it, which it never does. Code that executes `rdrand`
//! without asking still gets the real one. Its first use is noticed in the same way, so that the run can be repeated.

use std::cell::{Cell, OnceCell};
use std::ffi::OsStr;
use std::fs::File;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use addr2line::gimli::{BaseAddresses, CieOrFde, EhFrame, LittleEndian, UnwindSection};
use elf::ElfBytes;
use elf::endian::NativeEndian;
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic};
use memchr::arch::x86_64::sse2::memchr::Two;
use seedbed_sim::SplitMix64;

use super::{approximations, cpuid, patch, profile, spins};
use crate::seal::memory::libraries;
use crate::seal::state::{seal_state, unsealed};
use crate::seal::symbols::executable::{self, Executable};

/// `rdmsr`, which only a kernel may execute.
const TRAP: [u8; 2] = [0x0f, 0x32];
/// The instructions whose results differ between executions.
const LEAKS: [Mnemonic; 4] = [Mnemonic::Rdrand, Mnemonic::Rdseed, Mnemonic::Rdpid, Mnemonic::Lsl];

seal_state! {
    /// The instructions that are trapped, in the order of their addresses, each with its first two bytes.
    static TRAPPED: OnceCell<Vec<(Instruction, [u8; 2])>> = OnceCell::new();
    /// Whether this attempt has executed a leak.
    pub(crate) static HAS_LEAKED: Cell<bool> = Cell::new(false);
}

/// Makes all those instructions in the executable's functions fault, and every `pause`. In a library it leaves the
/// approximations and the pauses.
pub(crate) fn trap_instructions() {
    let own = [(profile::real_cpuid as *const ()).addr(), (profile::real_saved_states as *const ()).addr()];
    let (mut trapped, mut pauses, mut diverted) = (Vec::new(), Vec::new(), Vec::new());
    let of_executable =
        executable::map_file().and_then(|file| functions_with_opcodes(&Executable::locate(), &file));
    let of_libraries = libraries::own_objects().filter_map(|object| {
        let file = File::open(OsStr::from_bytes(object.path().to_bytes())).ok()?;
        // SAFETY: the loader has the file mapped too, so it must not change anyway.
        functions_with_opcodes(&object, &unsafe { memmap2::Mmap::map(&file) }.ok()?)
    });
    for function in
        of_executable.into_iter().chain(of_libraries).flatten().filter(|code| !own.contains(&code.start))
    {
        let is_own = executable::contains(function.start);
        // SAFETY: the function's code is mapped, and the slice is not used once the code changes.
        let code = unsafe { std::slice::from_raw_parts(function.start as *const u8, function.len()) };
        // The bytes also occur inside other instructions, so the function is decoded from its start.
        let instructions =
            Decoder::with_ip(64, code, function.start as u64, DecoderOptions::NONE).into_iter();
        for each in instructions.take_while(|each| !each.is_invalid()) {
            if is_own && each.mnemonic() == Mnemonic::Pause && each.len() == spins::PAUSE.len() {
                pauses.push(each.ip() as usize);
            } else if is_own && cpuid::has_room_for_jump(&code[each.ip() as usize - function.start..]) {
                diverted.push(each.ip() as usize);
            } else if matches!(each.mnemonic(), Mnemonic::Cpuid | Mnemonic::Xgetbv)
                || LEAKS.contains(&each.mnemonic())
                || is_own && approximations::operation(&each).is_some()
            {
                // SAFETY: the instruction is there.
                trapped.push((each, unsafe { *(each.ip() as *const [u8; 2]) }));
            }
        }
    }
    trapped.sort_by_key(|(each, _)| each.ip());
    diverted.sort_unstable();
    diverted.dedup();
    // SAFETY: the only other thread is waiting. Functions can have several names, so none is changed until all have been decoded.
    unsafe {
        TRAPPED
            .get_or_init(|| trapped)
            .iter()
            .for_each(|(each, _)| patch::overwrite(each.ip() as usize, &TRAP));
        cpuid::divert(&diverted);
        spins::trap(pauses);
    }
    profile::prepare();
}

/// Takes the fault of an instruction, and says whether it was trapped here. It is then either carried out, or put back.
///
/// # Safety
/// `machine` must be the context of the fault.
pub(super) unsafe fn take_fault(machine: &mut libc::mcontext_t) -> bool {
    use libc::{REG_RAX, REG_RBX, REG_RCX, REG_RDX, REG_RIP};
    let (trapped, registers) = (TRAPPED.get().map_or(&[][..], Vec::as_slice), &mut machine.gregs);
    let Ok(place) = trapped.binary_search_by_key(&registers[REG_RIP as usize], |(each, _)| each.ip() as i64)
    else {
        return false;
    };
    let (instruction, bytes) = &trapped[place];
    let [eax, ecx] = [REG_RAX, REG_RCX].map(|name| registers[name as usize] as u32);
    let mut set = |values: &[u32]| {
        let names = [REG_RAX, REG_RDX, REG_RBX, REG_RCX].into_iter();
        names.zip(values).for_each(|(name, &value)| registers[name as usize] = value.into());
    };
    match instruction.mnemonic() {
        Mnemonic::Cpuid => {
            let answer = profile::cpuid(eax, ecx);
            cpuid::remember(eax, ecx, answer);
            let [eax, ebx, ecx, edx] = answer;
            set(&[eax, edx, ebx, ecx]);
        }
        Mnemonic::Xgetbv => set(&[profile::saved_states() as u32, (profile::saved_states() >> 32) as u32]),
        mnemonic if LEAKS.contains(&mnemonic) || profile::IS_NATIVE.get() => {
            HAS_LEAKED.set(HAS_LEAKED.get() || LEAKS.contains(&mnemonic));
            // SAFETY: these are the instruction's own bytes.
            unsealed(|| unsafe { patch::overwrite(instruction.ip() as usize, bytes) });
            return true;
        }
        // SAFETY: the caller's promise.
        _ => unsafe { approximations::emulate(instruction, machine) },
    }
    machine.gregs[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}

/// Whether these bytes may begin an instruction that is trapped, after its prefixes.
fn may_be_trapped(bytes: &[u8]) -> bool {
    matches!(
        bytes,
        [0x0f, 0xa2 | 0xc7 | 0x03 | 0x52 | 0x53, ..]
            | [0x0f, 0x01, 0xd0, ..]
            | [0xf3, 0x90, ..]
            | [0xc5, _, 0x52 | 0x53, ..]
            | [0xc4, _, _, 0x52 | 0x53, ..]
    )
}

fn functions_with_opcodes(object: &Executable, bytes: &[u8]) -> Option<Vec<Range<usize>>> {
    let file = ElfBytes::<NativeEndian>::minimal_parse(bytes).ok()?;
    let text = file.section_header_by_name(".text").ok()??;
    let code = file.section_data(&text).ok()?.0;
    // The usual search would ask the processor for its features, and `std` would keep the real answer for every node.
    let searches = [Two::new(0x0f, 0xf3)?, Two::new(0xc4, 0xc5)?];
    let offsets = searches
        .iter()
        .flat_map(|search| search.iter(code))
        .filter(|&offset| may_be_trapped(&code[offset..]));
    let start = object.bias() + text.sh_addr as usize;
    let mut places = Vec::from_iter(offsets.map(|offset| start + offset));
    places.sort();
    let has_place = |code: &Range<usize>| {
        places
            .get(places.partition_point(|&place| place < code.start))
            .is_some_and(|place| code.contains(place))
    };
    match executable::contains(start).then(|| patch::functions(&file)).flatten() {
        Some(functions) => Some(functions.map(|(_, code)| code).filter(has_place).collect()),
        None => Some(unwindable_functions(object, &file)?.into_iter().filter(has_place).collect()),
    }
}

/// The addresses of the functions that the unwinder knows, which stripping leaves alone. Some assembly is not among them.
fn unwindable_functions(object: &Executable, file: &ElfBytes<'_, NativeEndian>) -> Option<Vec<Range<usize>>> {
    let header = file.section_header_by_name(".eh_frame").ok()??;
    let frames = EhFrame::new(file.section_data(&header).ok()?.0, LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(object.bias() as u64 + header.sh_addr);
    let (mut entries, mut functions) = (frames.entries(&bases), Vec::new());
    while let Some(entry) = entries.next().ok()? {
        if let CieOrFde::Fde(function) = entry {
            let function = function.parse(EhFrame::cie_from_offset).ok()?;
            functions.push(function.initial_address() as usize..function.end_address() as usize);
        }
    }
    Some(functions)
}

/// What sealed code gets from `rdtsc`, when its monotonic clock reads `nanos`.
///
/// The counter follows the clock, but each reading also exceeds the last by an uneven amount. Generators that take their
/// entropy from this jitter, as aws-lc's does, abort if they find none.
pub(crate) fn cycle_counter(nanos: u64) -> u64 {
    const JITTER_MAX: u64 = 256;
    /// Every boot has its own statics.
    static LAST: AtomicU64 = AtomicU64::new(0);
    let last = LAST.load(Relaxed);
    let reading = nanos.max(last + 1 + SplitMix64::scramble(last) % JITTER_MAX);
    LAST.store(reading, Relaxed);
    reading
}
