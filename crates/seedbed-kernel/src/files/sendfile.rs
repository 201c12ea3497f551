//! `sendfile`, as a `write` from memory that is the file.

use seedbed_machine::disk::Pages;
use syscalls::Errno;

use crate::abi::Buffer;
use crate::calls::{Call, Outcome};
use crate::io;
use crate::kernel::Kernel;
use crate::memory::Memory;

struct FileAsMemory(Pages);

impl Memory for FileAsMemory {
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno> {
        to.copy_from_slice(&self.0.read(at..at + to.len() as u64));
        Ok(())
    }

    fn write(&mut self, _: u64, _: &[u8]) -> Result<(), Errno> {
        Err(Errno::EFAULT)
    }
}

pub(super) fn sendfile(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    // A Rust node may have either file mapped shared, which only its own memory shows. `std` falls back on `write`.
    if !kernel.files.runs_image {
        return Err(Errno::EINVAL.into());
    }
    let [_, from, offset_at, count, ..] = call.arguments;
    let (id, inode) = kernel.open_file(from, Errno::EINVAL)?;
    if !kernel.descriptors[id].can_read() {
        return Err(Errno::EBADF.into());
    }
    let start = call.memory.get_if_given(offset_at)?.unwrap_or(kernel.file(id).offset);
    let pages = kernel.disk(call.host, b"")?[inode].pages().cloned();
    let pages = pages.filter(|_| (start | count).cast_signed() >= 0).ok_or(Errno::EINVAL)?;
    let buffer = Buffer { start, length: count.min(pages.length().saturating_sub(start)) };
    let sent = io::write(
        kernel,
        &mut Call { memory: &mut FileAsMemory(pages), host: call.host, ..*call },
        &[buffer],
    )?;
    match offset_at {
        0 => kernel.file(id).offset = start + sent,
        _ => call.memory.put(offset_at, &(start + sent))?,
    }
    Ok(sent)
}
