//! Changing the executable's code in this process. Its forks inherit the change.

use std::ffi::c_int;
use std::io;
use std::ops::Range;

use elf::ElfBytes;
use elf::endian::NativeEndian;

use crate::seal::symbols::executable::Executable;

const PAGE: usize = 4096;
/// `jmp` with a displacement of 32 bits, and its length.
const JUMP: u8 = 0xe9;
pub(crate) const JUMP_LENGTH: usize = 5;

/// The name and the addresses in memory of each function in the executable's symbol table. It allocates nothing.
pub(crate) fn functions<'a>(
    file: &ElfBytes<'a, NativeEndian>,
) -> Option<impl Iterator<Item = (&'a [u8], Range<usize>)> + use<'a>> {
    let (bias, (symbols, names)) = (Executable::locate().bias(), file.symbol_table().ok()??);
    let functions = symbols
        .into_iter()
        .filter(|symbol| symbol.st_symtype() == elf::abi::STT_FUNC && !symbol.is_undefined());
    Some(functions.filter_map(move |symbol| {
        let start = bias + symbol.st_value as usize;
        Some((names.get_raw(symbol.st_name as usize).ok()?, start..start + symbol.st_size as usize))
    }))
}

/// Writes instructions at `address`, unless the kernel forbids that. Its page stays writable, since a shared function may
/// start on it.
///
/// # Safety
/// No thread may be executing the code there, and what results must be valid code.
pub(crate) unsafe fn overwrite(address: usize, code: &[u8]) {
    let place = address..address + code.len();
    // SAFETY: the caller's promise.
    unsafe {
        if protect(place, libc::PROT_READ | libc::PROT_WRITE).is_ok() {
            (address as *mut u8).copy_from_nonoverlapping(code.as_ptr(), code.len());
        }
    }
}

/// Gives the pages that hold `code` this access, besides execution.
///
/// # Safety
/// They must be pages of the executable's code.
pub(crate) unsafe fn protect(code: Range<usize>, access: c_int) -> io::Result<()> {
    let start = code.start - code.start % PAGE;
    // SAFETY: the pages stay executable.
    match unsafe { libc::mprotect(start as _, code.end - start, access | libc::PROT_EXEC) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The instruction that jumps between two places in the executable, whose distance always fits in it.
pub(crate) fn jump(from: usize, to: usize) -> [u8; JUMP_LENGTH] {
    let [a, b, c, d] = (to.wrapping_sub(from + JUMP_LENGTH) as u32).to_le_bytes();
    [JUMP, a, b, c, d]
}
