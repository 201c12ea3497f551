//! The files of a node that runs an executable. Its host loads and maps them, since it has the address space.

use std::borrow::Cow;

use seedbed_machine::disk::{Content, Image, InodeId, Pages};
use syscalls::Errno;

use super::paths::{LastLink, Path};
use super::private_mappings::PrivateMappings;
use crate::calls::Host;
use crate::kernel::Kernel;

/// A file that is being mapped, and its contents.
pub type MappedFile = (InodeId, Cow<'static, [u8]>);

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

    /// The file that a descriptor would map with this access and these flags, and its contents. `/dev/zero` has none.
    ///
    /// # Errors
    /// Those of `mmap`, for a descriptor that cannot be mapped.
    pub fn file_to_map(
        &mut self,
        host: &mut dyn Host,
        descriptor: u64,
        access: i32,
        flags: i32,
    ) -> Result<Option<MappedFile>, Errno> {
        let (id, inode) = self.open_file(descriptor, Errno::ENODEV)?;
        let (description, is_shared) = (&self.descriptors[id], flags & libc::MAP_SHARED != 0);
        if !description.can_read() || is_shared && access & libc::PROT_WRITE != 0 && !description.can_write()
        {
            return Err(Errno::EACCES);
        }
        let disk = self.disk(host, b"").or(Err(Errno::ENODEV))?;
        let pages = match &disk[inode].content {
            Content::File(pages) => pages,
            Content::Device(_) => return Ok(None),
            _ => return Err(Errno::ENODEV),
        };
        if !is_shared {
            self.files.private.seen.entry(inode).or_insert_with(|| pages.clone());
        } else if pages.packed().is_some() && !self.files.shared.contains(&inode) {
            self.files.hold(inode);
            self.files.shared.push(inode);
        }
        Ok(Some((inode, contents(pages))))
    }

    /// Gives `follow` each privately mapped file that has changed, as it was and as it is. It says whether that is still mapped.
    pub fn follow_mapped_files(
        &mut self,
        host: &mut dyn Host,
        mut follow: impl FnMut(InodeId, &Pages, &Pages) -> bool,
    ) {
        let Some(disk) = host.files(self.calendar()) else { return };
        let PrivateMappings { seen, operations } = &mut self.files.private;
        if std::mem::replace(operations, disk.operations()) != disk.operations() {
            seen.retain(|&inode, seen| match disk.contains(inode).then(|| disk[inode].pages()).flatten() {
                Some(now) if now.is_later_than(seen) => {
                    follow(inode, &std::mem::replace(seen, now.clone()), now)
                }
                unchanged => unchanged.is_some(),
            });
        }
    }

    /// Whether a file of the image has changed since it was mapped shared.
    pub fn has_changed_shared_file(&self, host: &mut dyn Host) -> bool {
        self.files.shared.iter().any(|&inode| {
            host.files(self.calendar())
                .is_some_and(|disk| disk[inode].pages().and_then(Pages::packed).is_none())
        })
    }

    /// Runs `code` for the program itself, which does not have the [adapter's descriptors](Self::is_adapters).
    pub fn as_program<R>(&mut self, code: impl FnOnce(&mut Self) -> R) -> R {
        self.descriptors.serves_program = true;
        let result = code(self);
        self.descriptors.serves_program = false;
        result
    }

    /// Whether the Rust code around the program has opened this descriptor, and `execve` would have closed it.
    pub fn is_adapters(&mut self, descriptor: u64) -> bool {
        self.descriptors.id(descriptor).is_ok()
            && self.as_program(|kernel| kernel.descriptors.id(descriptor).is_err())
    }

    /// From now on, gives out the lowest free descriptor, as Linux does. It is for a process none of whose calls can escape.
    pub fn number_descriptors_from_zero(&mut self) {
        self.descriptors.number_from_zero();
    }
}
