//! Showing the program the changes to a file that it has mapped privately.
//!
//! As on Linux, a page follows the file until the program stores into it, and any page beyond the file's end raises
//! `SIGBUS`.

use seedbed_kernel::Memory;
use seedbed_machine::disk::{InodeId, Pages};

use crate::address_space::{AddressSpace, PAGE};

/// Brings a file's mappings up to date, and says whether it has any. The error says what is not simulated.
pub(crate) fn follow(
    space: &AddressSpace,
    file: InodeId,
    before: &Pages,
    now: &Pages,
) -> Result<bool, &'static str> {
    let mappings = space.mappings_of(file);
    for (part, first_offset) in &mappings {
        let offsets = *first_offset..before.length().max(now.length());
        for (at, offset) in part.clone().step_by(PAGE as usize).zip(offsets.step_by(PAGE as usize)) {
            if !now.shares_page_with(before, offset) {
                follow_page(space, at, page(before, offset), page(now, offset))?;
            }
        }
    }
    Ok(!mappings.is_empty())
}

/// What a mapping shows of a file, unless that ends before the page.
fn page(file: &Pages, offset: u64) -> Option<Vec<u8>> {
    let mut bytes = Some(file.read(offset..offset + PAGE)).filter(|bytes| !bytes.is_empty())?;
    bytes.resize(PAGE as usize, 0);
    Some(bytes)
}

fn follow_page(
    space: &AddressSpace,
    at: u64,
    before: Option<Vec<u8>>,
    now: Option<Vec<u8>>,
) -> Result<(), &'static str> {
    let range = at..at + PAGE;
    let (_, access) = space.accesses(&range).next().expect("the page is mapped");
    let differs_from = |before: &Vec<u8>| {
        let mut held = vec![0; PAGE as usize];
        space.protect(range.clone(), access | libc::PROT_READ);
        space.read(at, &mut held).expect("the page is readable");
        space.protect(range.clone(), access);
        held != *before
    };
    let is_detached = || {
        // An image's page may have been stored into although it has the file's bytes.
        (space.is_detached(at).or_else(|| before.as_ref().is_some_and(differs_from).then_some(true)))
            .ok_or("a change to a file of its image, beneath a private mapping that has been writable")
    };
    if before != now && (now.is_none() || !is_detached()?) {
        space.replace_page_of_file(at, now.as_deref());
    }
    Ok(())
}
