//! The files of a node that runs an executable. Its host loads and maps them, since it has the address space.

use std::borrow::Cow;

use seedbed_sim::disk::{Image, Pages};
use syscalls::Errno;

use super::paths::{LastLink, Path};
use crate::Kernel;
use crate::calls::Host;

/// They are borrowed from the image for as long as the file is unchanged.
fn contents(pages: &Pages) -> Cow<'static, [u8]> {
    pages.packed().map_or_else(|| pages.read(0..u64::MAX).into(), Cow::Borrowed)
}

impl Kernel {
    /// Puts the files of an image on the node's disk, unless they are there already. Returns `None` if it can use no disk,
    /// and as an error the path of what is in their way.
    pub fn install_image(
        &mut self,
        host: &mut dyn Host,
        image: Image<'_>,
        program: &str,
    ) -> Option<Result<(), &'static str>> {
        self.files.runs_image = true;
        Some(self.disk(host, b"").ok()?.install_image(image, program))
    }

    /// The contents of the regular file at this path.
    pub fn file_at(&mut self, host: &mut dyn Host, path: &[u8]) -> Option<Cow<'static, [u8]>> {
        let (disk, inode) = self.find(host, &Path::from_here(path), LastLink::Follow).ok()?;
        disk[inode].pages().map(contents)
    }

    /// The contents of the file that a descriptor would map.
    ///
    /// # Errors
    /// Those of `mmap`, for a descriptor that cannot be mapped.
    pub fn file_to_map(
        &mut self,
        host: &mut dyn Host,
        descriptor: u64,
        flags: i32,
    ) -> Result<Cow<'static, [u8]>, Errno> {
        let (id, inode) = self.open_file(descriptor, Errno::ENODEV)?;
        if !self.descriptors[id].can_read() {
            return Err(Errno::EACCES);
        }
        let file = self.disk(host, b"").ok().and_then(|disk| disk[inode].pages().map(contents));
        let is_shared = flags & libc::MAP_SHARED != 0 && matches!(file, Some(Cow::Borrowed(_)));
        if is_shared && !self.files.shared.contains(&inode) {
            self.files.hold(inode);
            self.files.shared.push(inode);
        }
        file.ok_or(Errno::ENODEV)
    }

    /// Whether a file of the image has changed since it was mapped shared.
    pub fn has_changed_shared_file(&self, host: &mut dyn Host) -> bool {
        self.files.shared.iter().any(|&inode| {
            host.files(self.calendar())
                .is_some_and(|disk| disk[inode].pages().and_then(Pages::packed).is_none())
        })
    }

    /// From now on, gives out the lowest free descriptor, as Linux does. It is for a process none of whose calls can escape.
    pub fn number_descriptors_from_zero(&mut self) {
        self.descriptors.number_from_zero();
    }
}
