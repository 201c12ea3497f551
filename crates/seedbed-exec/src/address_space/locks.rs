//! The calls that lock pages in memory.

use std::ops::Range;

use libc::{MCL_CURRENT, MCL_FUTURE, MCL_ONFAULT};
use seedbed_kernel::Errno;

use super::{AddressSpace, Failed, PAGE, USABLE, pages};

impl AddressSpace {
    /// Linux changes the pages before the first hole, and then fails.
    fn change_lock(&self, at: u64, length: u64, is_locked: bool) -> Result<Range<u64>, Errno> {
        // As on Linux, a length that overflows when it is rounded up comes to nothing.
        let range = pages(at - at % PAGE, length.wrapping_add(at % PAGE + PAGE - 1) / PAGE * PAGE)?;
        let hole = self.regions.borrow().gaps(&range).next().filter(|gap| !gap.is_empty());
        self.set_locked(range.start..hole.as_ref().map_or(range.end, |hole| hole.start), is_locked);
        hole.map_or(Ok(range), |_| Err(Errno::ENOMEM))
    }

    pub fn munlock(&self, at: u64, length: u64) -> Result<u64, Failed> {
        Ok(self.change_lock(at, length, false).map(|_| 0)?)
    }

    pub fn mlock(&self, at: u64, length: u64, flags: u32) -> Result<u64, Failed> {
        if flags & !libc::MLOCK_ONFAULT != 0 {
            return Err(Errno::EINVAL.into());
        }
        self.locks_on_fault.set(flags != 0);
        let range = self.change_lock(at, length, true)?;
        // Pages that cannot be brought in stay locked too.
        if flags == 0 && !self.is_all(&range, |region| region.allows() != libc::PROT_NONE) {
            return Err(Errno::ENOMEM.into());
        }
        Ok(0)
    }

    pub fn mlockall(&self, flags: i32) -> Result<u64, Failed> {
        if flags & (MCL_CURRENT | MCL_FUTURE) == 0 || flags & !(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0 {
            return Err(Errno::EINVAL.into());
        }
        self.locks_new_pages.set(flags & MCL_FUTURE != 0);
        self.locks_on_fault.set(flags & MCL_ONFAULT != 0);
        if flags & MCL_CURRENT != 0 {
            self.parts(&USABLE).into_iter().for_each(|(part, _)| self.set_locked(part, true));
        }
        Ok(0)
    }

    pub fn munlockall(&self) -> u64 {
        self.locks_new_pages.set(false);
        self.set_locked(USABLE, false);
        0
    }

    pub(super) fn set_locked(&self, range: Range<u64>, is_locked: bool) {
        if is_locked && !self.locks_on_fault.get() {
            self.populate(&range);
        }
        match is_locked {
            _ if range.is_empty() => {}
            true => self.locked.borrow_mut().insert(range),
            false => self.locked.borrow_mut().remove(range),
        }
    }

    pub(super) fn first_locked(&self, range: &Range<u64>) -> Option<u64> {
        let first = self.locked.borrow().overlapping(range).next()?.start.max(range.start);
        range.contains(&first).then_some(first)
    }
}
