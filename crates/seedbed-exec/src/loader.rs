//! What `execve` does: mapping a program and its loader, and building its first stack.

use std::borrow::Cow;

use bytemuck::{Zeroable, cast_slice};
use elf::abi;
use elf::segment::ProgramHeader;
use seedbed_host::foreign::Proxy;
use seedbed_kernel::{AUXILIARY_VECTOR, USER_ID};

use crate::address_space::{AddressSpace, PAGE, READ_AND_WRITE, is_usable};
use crate::mailbox::RESERVED;
use crate::process::Process;
use crate::registers::{Registers, Vectors};
use crate::{images, signals};

const STACK_SIZE: u64 = 8 << 20;
/// Linux's limit on the arguments and the environment.
const WORDS_SIZE_MAX: u64 = STACK_SIZE / 4;

struct Loaded {
    bias: u64,
    entry: u64,
    /// The address and the number of its program headers.
    headers: (u64, u64),
    loader: Option<Vec<u8>>,
    stack_access: i32,
}

/// Loads the program that the first argument names, and returns the registers with which it starts.
pub(crate) fn load(
    proxy: &Proxy,
    Process { space, entry, .. }: &Process,
    arguments: &[Vec<u8>],
    environment: &[Vec<u8>],
) -> Result<Registers, String> {
    // The stack comes first, so that nothing is ever mapped just below it.
    let stack = space.find_room(STACK_SIZE).expect("nothing is mapped yet");
    space.map_stack(stack.clone());
    let load = |path: &[u8]| {
        let name = String::from_utf8_lossy(path);
        let file = proxy.with_kernel(|kernel, host| kernel.file_at(host, path));
        let file = file.ok_or_else(|| format!("its disk has no file {name}"))?;
        map(space, &file).ok_or_else(|| {
            format!("{name} is no x86-64 executable, or asks for addresses that it cannot have")
        })
    };
    let program = load(&arguments[0])?;
    let loader = program.loader.as_deref().map(load).transpose()?;
    entry.set(program.entry);
    space.protect(stack.clone(), program.stack_access);

    if arguments.iter().chain(environment).map(|text| text.len() as u64 + 9).sum::<u64>() > WORDS_SIZE_MAX {
        return Err(format!("its arguments and environment take more than {} MiB", WORDS_SIZE_MAX >> 20));
    }
    let random = proxy.with_kernel(|_, host| [host.random(), host.random()]);
    let others = [arguments[0].clone(), b"x86_64".into(), cast_slice(&random).into()];
    let texts = || arguments.iter().chain(environment).chain(&others);
    let bytes = Vec::from_iter(texts().flat_map(|text| text.iter().copied().chain([0])));
    let start = stack.end - 8 - bytes.len() as u64;
    let mut addresses =
        texts().scan(start, |next, text| Some(std::mem::replace(next, *next + text.len() as u64 + 1)));

    let mut words = vec![arguments.len() as u64];
    for list in [arguments, environment] {
        words.extend(addresses.by_ref().take(list.len()).chain([0]));
    }
    let named =
        [libc::AT_EXECFN, libc::AT_PLATFORM, libc::AT_RANDOM].into_iter().zip(addresses).map(<[_; 2]>::from);
    let ids = [libc::AT_UID, libc::AT_EUID, libc::AT_GID, libc::AT_EGID].map(|name| [name, USER_ID.into()]);
    let facts = [
        [libc::AT_SYSINFO_EHDR, RESERVED.start],
        [libc::AT_MINSIGSTKSZ, signals::STACK_MIN],
        [libc::AT_HWCAP, proxy.cpuid(1, 0)[3].into()],
        [libc::AT_PHDR, program.headers.0],
        [libc::AT_PHENT, size_of::<libc::Elf64_Phdr>() as u64],
        [libc::AT_PHNUM, program.headers.1],
        [libc::AT_BASE, loader.as_ref().map_or(0, |loader| loader.bias)],
        [libc::AT_ENTRY, program.entry],
        [libc::AT_SECURE, 0],
    ];
    words.extend(named.chain(ids).chain(facts).chain(AUXILIARY_VECTOR).flatten());
    let rsp = (start - size_of_val(&*words) as u64) & !15;
    space.store(start, &bytes);
    space.store(rsp, cast_slice(&words));
    space.stub.with_saved_state(|saved| Vectors::initial().write(saved));
    Ok(Registers { rsp, rip: loader.unwrap_or(program).entry, ..Registers::zeroed() })
}

fn access(segment: &ProgramHeader) -> i32 {
    let flags = [(abi::PF_R, libc::PROT_READ), (abi::PF_W, libc::PROT_WRITE), (abi::PF_X, libc::PROT_EXEC)];
    flags.into_iter().filter(|(flag, _)| segment.p_flags & flag != 0).map(|(_, access)| access).sum()
}

#[allow(clippy::ptr_arg, reason = "a file that is borrowed lies in the build")]
fn map(space: &AddressSpace, bytes: &Cow<'static, [u8]>) -> Option<Loaded> {
    let file = images::parse(bytes)?;
    let segments = file.segments()?;
    let of_type = |kind| segments.iter().filter(move |segment| segment.p_type == kind);
    let end = of_type(abi::PT_LOAD).map(|segment| segment.p_vaddr.saturating_add(segment.p_memsz)).max()?;
    let bias = if file.ehdr.e_type == abi::ET_DYN {
        let alignment = of_type(abi::PT_LOAD).map(|segment| segment.p_align).fold(PAGE, u64::max);
        let bias = space.find_room(end.checked_add(alignment)?).ok()?.start.next_multiple_of(alignment);
        space.map_zeros(bias..bias + end.next_multiple_of(PAGE), libc::PROT_NONE);
        bias
    } else {
        0
    };
    for segment in of_type(abi::PT_LOAD).filter(|segment| segment.p_memsz > 0) {
        let (start, lead) = (bias + segment.p_vaddr, segment.p_vaddr % PAGE);
        let pages = start - lead..start.checked_add(segment.p_memsz)?.checked_next_multiple_of(PAGE)?;
        file.segment_data(&segment).ok()?;
        if !is_usable(&pages) || segment.p_offset % PAGE != lead || segment.p_filesz > segment.p_memsz {
            return None;
        }
        let filled = start + segment.p_filesz;
        let zeros = filled.next_multiple_of(PAGE);
        let has_zeros = segment.p_memsz > segment.p_filesz;
        let first_access = if has_zeros { READ_AND_WRITE } else { access(&segment) };
        space.map_file(pages.start..zeros, first_access, bytes, segment.p_offset - lead, false);
        if has_zeros {
            space.store(filled, &vec![0; (zeros - filled) as usize]);
            space.map_zeros(zeros..pages.end, READ_AND_WRITE);
        }
        space.protect(pages, access(&segment));
    }
    let offset = file.ehdr.e_phoff;
    let holder =
        of_type(abi::PT_LOAD).find(|segment| offset.wrapping_sub(segment.p_offset) < segment.p_filesz);
    let loader =
        of_type(abi::PT_INTERP).next().map(|segment| file.segment_data(&segment)).transpose().ok()?;
    Some(Loaded {
        bias,
        entry: bias.wrapping_add(file.ehdr.e_entry),
        headers: (holder.map_or(0, |it| bias + it.p_vaddr + offset - it.p_offset), file.ehdr.e_phnum.into()),
        loader: loader.map(|path| path.strip_suffix(b"\0").unwrap_or(path).into()),
        stack_access: of_type(abi::PT_GNU_STACK).fold(READ_AND_WRITE, |all, segment| all | access(&segment)),
    })
}
