//! Following a path to its inode, as `path_resolution(7)` describes.

use seedbed_machine::disk::{Content, Entry, Files as Disk, InodeId, Pages, Tree};
use syscalls::Errno;

use crate::calls::{Call, Host, Outcome};
use crate::descriptors::Object;
use crate::kernel::Kernel;

/// The most bytes in one name.
pub(super) const NAME_MAX: usize = 255;
/// The most symbolic links that one path may lead through.
const SYMLINKS_MAX: u32 = 40;

/// The owner's permission bits.
pub(super) const READ: u32 = 0o400;
pub(super) const WRITE: u32 = 0o200;
pub(super) const SEARCH: u32 = 0o100;

/// Libraries look under these for facts about the machine. Code that has no disk finds nothing there.
const PROBED: [&str; 6] =
    ["/proc/", "/sys/", "/etc/localtime", "/etc/timezone", "/etc/config/system", "/usr/share/zoneinfo/"];

/// A path that a call was given.
pub(super) struct Path {
    /// The descriptor of the directory that a relative path starts from, or `AT_FDCWD`.
    pub start: u64,
    pub text: Vec<u8>,
}

impl Path {
    /// A path that starts from the working directory.
    pub fn from_here(text: impl Into<Vec<u8>>) -> Self {
        Self { start: libc::AT_FDCWD as u64, text: text.into() }
    }

    fn is_probed(&self) -> bool {
        PROBED.iter().any(|probed| self.text.starts_with(probed.as_bytes()))
    }
}

/// What to do with a symbolic link at the end of a path.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LastLink {
    Follow,
    /// Follow it only if the path ends in a slash.
    Inspect,
    /// Follow it unless the path ends in a slash, at which no file can be created.
    Create,
    /// Never follow it, since the call is about the name.
    Keep,
}

impl LastLink {
    /// For a call that takes `AT_SYMLINK_NOFOLLOW` among its flags.
    pub fn from_flags(flags: i32) -> Self {
        if flags & libc::AT_SYMLINK_NOFOLLOW == 0 { Self::Follow } else { Self::Inspect }
    }
}

/// Where a path ends.
pub(super) struct Place {
    /// Its name is `.` or `..` if the path ends in those, and empty for the root.
    pub entry: Entry,
    pub inode: Option<InodeId>,
    /// Whether the path ends in a slash, which only a directory's may.
    pub ends_in_slash: bool,
}

impl Place {
    /// The inode that must be there.
    pub fn existing(&self, tree: &Tree) -> Result<InodeId, Errno> {
        let inode = self.inode.ok_or(Errno::ENOENT)?;
        if self.ends_in_slash && !is_directory(tree, inode) { Err(Errno::ENOTDIR) } else { Ok(inode) }
    }

    /// Whether the name is one that can be removed or replaced.
    pub fn has_plain_name(&self) -> bool {
        !matches!(&self.entry.name[..], b"" | b"." | b"..")
    }

    /// Checks that the directory's entries may be changed.
    pub fn check_changeable(&self, tree: &Tree) -> Result<(), Errno> {
        if tree[self.entry.directory].links == 0 {
            return Err(Errno::ENOENT);
        }
        check_permission(tree, self.entry.directory, WRITE)
    }
}

pub(super) fn is_directory(tree: &Tree, inode: InodeId) -> bool {
    tree[inode].entries().is_some()
}

pub(super) fn check_permission(tree: &Tree, inode: InodeId, bits: u32) -> Result<(), Errno> {
    if tree[inode].mode & bits == bits { Ok(()) } else { Err(Errno::EACCES) }
}

impl Call<'_> {
    /// The path in this argument, which starts from the working directory.
    pub(super) fn path(&self, argument: usize) -> Result<Path, Errno> {
        Ok(Path::from_here(self.memory.c_string(self.arguments[argument])?))
    }

    /// The path that a descriptor in this argument and a string in the next give together.
    pub(super) fn path_at(&self, argument: usize) -> Result<Path, Errno> {
        Ok(Path { start: self.arguments[argument], ..self.path(argument + 1)? })
    }
}

impl Kernel {
    /// Follows a path, and returns the disk with where the path ends.
    pub(super) fn locate<'a>(
        &mut self,
        host: &'a mut dyn Host,
        path: &Path,
        last_link: LastLink,
    ) -> Outcome<(Disk<'a>, Place)> {
        let is_probe = || host.is_starting() || path.is_probed();
        if path.text.is_empty()
            || !self.has_disk(host) && (is_probe() || self.system_file(&path.text).is_some())
        {
            return Err(Errno::ENOENT.into());
        }
        let mut disk = self.disk(host, &path.text)?;
        let place = self.locate_on(&mut disk, path, last_link)?;
        Ok((disk, place))
    }

    /// [`locate`](Self::locate), for a caller that has the disk already.
    pub(super) fn locate_on(
        &mut self,
        disk: &mut Disk<'_>,
        path: &Path,
        last_link: LastLink,
    ) -> Result<Place, Errno> {
        if let Some((inode, rest)) = self.through_descriptor(path) {
            if !rest.is_empty() {
                return walk(disk, inode, &[b".", rest].concat(), last_link, &mut { SYMLINKS_MAX });
            }
            if matches!(last_link, LastLink::Follow | LastLink::Create) {
                let entry = Entry { directory: inode, name: Default::default() };
                return Ok(Place { entry, inode: Some(inode), ends_in_slash: false });
            }
        }
        let start = match path.text.first() {
            None => return Err(Errno::ENOENT),
            Some(b'/') => InodeId::ROOT,
            Some(_) => self.inode_of(path.start)?.ok_or(Errno::ENOTDIR)?,
        };
        walk(disk, start, &path.text, last_link, &mut { SYMLINKS_MAX })
    }

    /// The open file that an executable's path begins by naming, and the rest of the path.
    pub(super) fn through_descriptor<'a>(&self, path: &'a Path) -> Option<(InodeId, &'a [u8])> {
        let text = path.text.strip_prefix(b"/proc/self/fd/").or(path.text.strip_prefix(b"/dev/fd/"));
        let text = text.filter(|_| self.files.runs_image)?;
        let (number, rest) = text.split_at(text.iter().take_while(|&&byte| byte != b'/').count());
        let number: u16 = str::from_utf8(number).ok()?.parse().ok()?;
        Some((self.inode_of(number.into()).ok()??, rest))
    }

    /// Follows a path that should lead to an inode. Where the disk has none, the machine may have a fixed file.
    pub(super) fn find<'a>(
        &mut self,
        host: &'a mut dyn Host,
        path: &Path,
        last_link: LastLink,
    ) -> Outcome<(Disk<'a>, InodeId)> {
        if !self.has_disk(host) {
            return Err(self.locate(host, path, last_link).err().expect("there is no disk"));
        }
        let mut disk = self.disk(host, &path.text)?;
        let inode = match self.locate_on(&mut disk, path, last_link).and_then(|place| place.existing(&disk)) {
            Err(Errno::ENOENT) => self.system_inode(&mut disk, &path.text).ok_or(Errno::ENOENT),
            found => found,
        };
        Ok((disk, inode?))
    }

    /// A read-only inode without a name, which holds the machine's fixed file at this path.
    fn system_inode(&mut self, disk: &mut Disk<'_>, path: &[u8]) -> Option<InodeId> {
        if !self.files.system_files.contains_key(path) {
            self.set_system_file(disk, path, &self.system_file(path)?);
        }
        Some(self.files.system_files[path])
    }

    /// Gives one of the machine's files its contents. Whoever has it open keeps the former ones.
    pub(super) fn set_system_file(&mut self, disk: &mut Disk<'_>, path: &[u8], contents: &[u8]) {
        let inode = disk.create(Content::File(Pages::holding(contents)), 0o444, InodeId::ROOT);
        self.files.hold(inode);
        if let Some(former) = self.files.system_files.insert(path.into(), inode) {
            self.files.let_go(former);
        }
    }

    /// The inode behind a descriptor or `AT_FDCWD`. Sockets and the like have none.
    pub(super) fn inode_of(&self, descriptor: u64) -> Result<Option<InodeId>, Errno> {
        if descriptor as i32 == libc::AT_FDCWD {
            return Ok(Some(self.files.working_directory));
        }
        match &self.descriptors[self.descriptors.id(descriptor)?].object {
            Object::File(file) => Ok(Some(file.inode)),
            _ => Ok(None),
        }
    }
}

fn walk(
    tree: &Tree,
    start: InodeId,
    path: &[u8],
    last_link: LastLink,
    links_left: &mut u32,
) -> Result<Place, Errno> {
    let mut directory = if path.starts_with(b"/") { InodeId::ROOT } else { start };
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    let (last, ends_in_slash) = (names.next_back().unwrap_or_default(), path.ends_with(b"/"));
    for name in names {
        directory = step(tree, directory, name, Some(LastLink::Follow), links_left)?.existing(tree)?;
    }
    let follows = match (last_link, ends_in_slash) {
        (LastLink::Follow, _) | (LastLink::Inspect, true) => Some(LastLink::Follow),
        (LastLink::Create, false) => Some(LastLink::Create),
        _ => None,
    };
    let place = step(tree, directory, last, follows, links_left)?;
    Ok(Place { ends_in_slash: place.ends_in_slash || ends_in_slash, ..place })
}

/// Looks up one name. With `follows`, a symbolic link there is followed, and that says how to end its target.
fn step(
    tree: &Tree,
    directory: InodeId,
    name: &[u8],
    follows: Option<LastLink>,
    links_left: &mut u32,
) -> Result<Place, Errno> {
    if !is_directory(tree, directory) {
        return Err(Errno::ENOTDIR);
    }
    check_permission(tree, directory, SEARCH)?;
    let inode = match name {
        b"" | b"." => Some(directory),
        b".." => Some(tree[directory].parent).filter(|&parent| tree.contains(parent)),
        _ if name.len() > NAME_MAX => return Err(Errno::ENAMETOOLONG),
        _ => tree.find(directory, name),
    };
    if let (Some(Content::Symlink(target)), Some(last_link)) =
        (inode.map(|inode| &tree[inode].content), follows)
    {
        *links_left = links_left.checked_sub(1).ok_or(Errno::ELOOP)?;
        return walk(tree, directory, target, last_link, links_left);
    }
    Ok(Place { entry: Entry { directory, name: name.into() }, inode, ends_in_slash: false })
}
