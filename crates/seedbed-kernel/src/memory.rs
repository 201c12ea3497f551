//! Reading and writing the memory of the node that makes a call.

use std::ops::Range;

use bytemuck::Pod;
use seedbed_machine::disk::PAGE;
use syscalls::Errno;

use crate::abi::Buffer;

/// The most bytes in a path, with its final zero.
const PATH_MAX: u64 = libc::PATH_MAX as u64;
/// The most buffers in one vectored call.
const BUFFERS_MAX: u64 = libc::UIO_MAXIOV as u64;

/// The address space of a node.
pub trait Memory {
    /// Fills `to` with the bytes at an address.
    ///
    /// # Errors
    /// `EFAULT`, if the node could not read them itself.
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno>;

    /// Copies `from` to an address.
    ///
    /// # Errors
    /// `EFAULT`, if the node could not write there itself.
    fn write(&mut self, at: u64, from: &[u8]) -> Result<(), Errno>;

    /// Changes the address space for a mapped file, and returns any new address.
    ///
    /// # Errors
    /// `ENOMEM` if there is no room, and `ENODEV` from an address space that cannot map files.
    fn change(&mut self, _change: MemoryChange) -> Result<u64, Errno> {
        Err(Errno::ENODEV)
    }

    /// The address of a [watched](MemoryChange::Watch) page that has been stored into, and is no longer watched.
    fn take_stored_page(&mut self) -> Option<u64> {
        None
    }

    /// The text of `/proc/self/maps`, from an address space that is the node's alone.
    fn maps(&self) -> Option<String> {
        None
    }
}

impl dyn Memory + '_ {
    pub(crate) fn get<T: Pod>(&self, at: u64) -> Result<T, Errno> {
        let mut value = T::zeroed();
        self.read(at, bytemuck::bytes_of_mut(&mut value))?;
        Ok(value)
    }

    /// Reads an optional argument, which is absent if its address is null.
    pub(crate) fn get_if_given<T: Pod>(&self, at: u64) -> Result<Option<T>, Errno> {
        (at != 0).then(|| self.get(at)).transpose()
    }

    pub(crate) fn put<T: Pod>(&mut self, at: u64, value: &T) -> Result<(), Errno> {
        self.write(at, bytemuck::bytes_of(value))
    }

    /// Stores an optional result, which the caller declines with a null address.
    pub(crate) fn put_if_asked<T: Pod>(&mut self, at: u64, value: &T) -> Result<(), Errno> {
        if at == 0 { Ok(()) } else { self.put(at, value) }
    }

    /// Reads an array. The caller must have bounded `count`.
    pub(crate) fn array<T: Pod>(&self, at: u64, count: u64) -> Result<Vec<T>, Errno> {
        let mut values = vec![T::zeroed(); count as usize];
        self.read(at, bytemuck::cast_slice_mut(&mut values))?;
        Ok(values)
    }

    /// Reads a path or a name, without its final zero.
    pub(crate) fn c_string(&self, at: u64) -> Result<Vec<u8>, Errno> {
        let mut text = Vec::new();
        for offset in 0..PATH_MAX {
            match self.get(at + offset)? {
                0u8 => return Ok(text),
                byte => text.push(byte),
            }
        }
        Err(Errno::ENAMETOOLONG)
    }

    /// Reads the list of buffers of a vectored call.
    pub(crate) fn buffers(&self, at: u64, count: u64) -> Result<Vec<Buffer>, Errno> {
        if count > BUFFERS_MAX { Err(Errno::EINVAL) } else { self.array(at, count) }
    }

    /// Appends what `buffers` hold to `bytes`, but no more than `limit` bytes.
    pub(crate) fn gather(&self, buffers: &[Buffer], limit: usize, bytes: &mut Vec<u8>) -> Result<(), Errno> {
        let mut room = limit;
        for buffer in buffers {
            let (start, length) = (bytes.len(), room.min(buffer.length as usize));
            bytes.resize(start + length, 0);
            self.read(buffer.start, &mut bytes[start..])?;
            room -= length;
        }
        Ok(())
    }

    /// Spreads `bytes` over `buffers`, and returns how many fitted.
    pub(crate) fn scatter(&mut self, buffers: &[Buffer], bytes: &[u8]) -> Result<usize, Errno> {
        let mut rest = bytes;
        for buffer in buffers {
            let (fitting, after) = rest.split_at(rest.len().min(buffer.length as usize));
            self.write(buffer.start, fitting)?;
            rest = after;
        }
        Ok(bytes.len() - rest.len())
    }

    /// Like [`gather`](Self::gather), but stops at the first invalid page, which is an error only if no byte came before it.
    pub(crate) fn gather_valid(&self, buffers: &[Buffer], limit: usize) -> Result<Vec<u8>, Errno> {
        let mut bytes = Vec::new();
        if self.gather(buffers, limit, &mut bytes).is_err() {
            let read = |at, part: Range<usize>| self.read(at, &mut vec![0; part.len()]);
            bytes.clear();
            self.gather(buffers, copy_by_page(buffers, limit, read)?, &mut bytes)?;
        }
        Ok(bytes)
    }

    /// The same for [`scatter`](Self::scatter).
    pub(crate) fn scatter_valid(&mut self, buffers: &[Buffer], bytes: &[u8]) -> Result<usize, Errno> {
        self.scatter(buffers, bytes)
            .or_else(|_| copy_by_page(buffers, bytes.len(), |at, part| self.write(at, &bytes[part])))
    }
}

/// Gives `copy` the address of each page's part of the buffers, and its place among their first `limit` bytes, until that
/// fails. Returns how many bytes were copied, or the error if none was.
fn copy_by_page(
    buffers: &[Buffer],
    limit: usize,
    mut copy: impl FnMut(u64, Range<usize>) -> Result<(), Errno>,
) -> Result<usize, Errno> {
    let mut count = 0;
    for &Buffer { start: mut at, length } in buffers {
        let end = count + (limit - count).min(length as usize);
        while count < end {
            let length = (end - count).min((PAGE - at % PAGE) as usize);
            if let Err(errno) = copy(at, count..count + length) {
                return if count == 0 { Err(errno) } else { Ok(count) };
            }
            (at, count) = (at + length as u64, count + length);
        }
    }
    Ok(count)
}

/// How many bytes the buffers hold in all.
pub(crate) fn total_length(buffers: &[Buffer]) -> usize {
    buffers.iter().fold(0, |total, buffer| total.saturating_add(buffer.length as usize))
}

/// A change to a node's address space, which only its host can make.
#[derive(Clone, Copy, Debug)]
pub enum MemoryChange {
    /// Maps writable zeros for a mapping of a file, at this address if one is given, and returns the address.
    Place {
        /// Where the node wants it.
        at: Option<u64>,
        /// Its length, in whole pages.
        length: u64,
    },
    /// Maps this many writable zeros that can be aliased, where the node does not see them, and returns the address.
    Cache(u64),
    /// Makes placed pages a second address for pages of a cache.
    Alias {
        /// The address in the cache.
        from: u64,
        /// The placed address.
        to: u64,
        /// How many bytes.
        length: u64,
    },
    /// Does what `mprotect` does with this address, length and access.
    Protect(u64, u64, i32),
    /// Has the host note the next store into each of these writable pages, for [`Memory::take_stored_page`].
    Watch(u64, u64),
    /// Does what `munmap` does with this address and length.
    Unmap(u64, u64),
}
