//! A process's storage, and the ways in which it goes bad.
//!
//! Killing a process loses none of its writes, since the kernel still holds them. To lose the unsynced ones, a disk
//! must be a file system of its own, which needs root: ext4 in a file, shut down without flushing and mounted again.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

/// The image is sparse, so this costs nothing.
const IMAGE_BYTES: u64 = 8 << 30;
const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

/// A directory, which may be a mounted image.
pub struct Disk {
    root: PathBuf,
    image: Option<PathBuf>,
    /// Counts replacements, each of which gets a data directory of its own.
    machine: u32,
}

impl Disk {
    /// Creates the directory, as a file system that can lose power if `mounted`.
    pub fn create(root: PathBuf, mounted: bool) -> Result<Self> {
        fs::create_dir(&root)?;
        let disk = Self { image: mounted.then(|| root.with_extension("ext4")), root, machine: 0 };
        if let Some(image) = &disk.image {
            File::create(image)?.set_len(IMAGE_BYTES)?;
            run(Command::new("mkfs.ext4").args(["-q", "-E", "assume_storage_prezeroed=1"]).arg(image))?;
            disk.mount(image)?;
        }
        Ok(disk)
    }

    fn mount(&self, image: &Path) -> Result<()> {
        run(Command::new("mount").args(["-o", "loop"]).arg(image).arg(&self.root))
    }

    /// The directory to give the process.
    pub fn data(&self) -> PathBuf {
        self.root.join(format!("data-{}", self.machine))
    }

    /// Moves on to an empty data directory, leaving the last one to whoever still uses it.
    pub fn replace(&mut self) {
        self.machine += 1;
    }

    /// Removes the data.
    pub fn empty(&self) -> Result<()> {
        run(Command::new("rm").arg("-rf").arg(self.data()))
    }

    /// Copies the data to a new directory.
    pub fn back_up(&self, to: &Path) -> Result<()> {
        run(Command::new("cp").arg("-a").arg(self.data()).arg(to))
    }

    /// Puts a copy in place of the data.
    pub fn restore(&self, from: &Path) -> Result<()> {
        self.empty()?;
        run(Command::new("cp").arg("-a").arg(from).arg(self.data()))?;
        run(Command::new("sync").arg("--file-system").arg(&self.root))
    }

    /// Deletes one file, cuts it short or flips a bit in it, and says which.
    pub fn damage(&self, rng: &mut Rng) -> Result<String> {
        let mut files = Vec::new();
        list_files(&self.data(), &mut files)?;
        // Small files far outnumber the ones that hold verdicts.
        files.sort_unstable_by(|a, b| b.cmp(a));
        files.truncate(if rng.bool() { 4 } else { usize::MAX });
        let Some((_, path)) = rng.choice(files) else { return Ok("no file to damage".into()) };
        let mut bytes = fs::read(&path)?;
        // Journals are padded with zeros, where damage would prove little.
        let at = rng.usize(..=bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        fs::remove_file(&path)?;
        let how = match rng.u8(..4) {
            0 => return Ok(format!("{} deleted", path.display())),
            1 => {
                bytes.truncate(at);
                "cut short"
            }
            _ => {
                bytes[at] ^= 1 << rng.u8(..8);
                "flipped"
            }
        };
        fs::write(&path, bytes)?;
        Ok(format!("{} {how} at byte {at}", path.display()))
    }

    /// Stops every write that has not reached the image yet, if there is one. [`Disk::power_on`] must follow.
    pub fn power_off(&self) -> Result<()> {
        let Some(image) = &self.image else { return Ok(()) };
        let root = File::open(&self.root)?;
        // On anything but our own mount, the call below would stop one of the machine's file systems.
        ensure!(root.metadata()?.dev() != image.metadata()?.dev(), "{} is not mounted", image.display());
        // SAFETY: this opcode reads one u32 through its argument, which is what `Setter` passes.
        Ok(unsafe { ioctl(&root, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(EXT4_GOING_FLAGS_NOLOGFLUSH)) }?)
    }

    /// Leaves only this many bytes free, or as many as before if `None`. It needs an image.
    pub fn leave_free(&self, bytes: Option<u64>) -> Result<()> {
        ensure!(self.image.is_some(), "a low disk needs --power-cuts");
        let ballast = self.root.join("ballast");
        let Some(bytes) = bytes else { return Ok(fs::remove_file(ballast)?) };
        let disk = rustix::fs::statvfs(&self.root)?;
        let length = (disk.f_bavail * disk.f_frsize).saturating_sub(bytes);
        Ok(rustix::fs::fallocate(File::create(ballast)?, rustix::fs::FallocateFlags::empty(), 0, length)?)
    }

    /// Makes every write hang until the result is dropped. It needs an image.
    pub fn hang(&self) -> Result<Hung> {
        let image = self.image.as_ref().context("a hung disk needs --power-cuts")?;
        // On anything but our own mount, this would stop one of the machine's file systems.
        ensure!(self.root.metadata()?.dev() != image.metadata()?.dev(), "{} is not mounted", image.display());
        run(Command::new("fsfreeze").arg("--freeze").arg(&self.root))?;
        Ok(Hung(self.root.clone()))
    }

    /// Mounts what the image holds.
    pub fn power_on(&self) -> Result<()> {
        let Some(image) = &self.image else { return Ok(()) };
        run(Command::new("umount").arg(&self.root))?;
        self.mount(image)
    }
}

/// A file system whose writes hang.
pub struct Hung(PathBuf);

impl Drop for Hung {
    fn drop(&mut self) {
        if let Err(error) = run(Command::new("fsfreeze").arg("--unfreeze").arg(&self.0)) {
            eprintln!("{error}");
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.image.is_some()
            && let Err(error) = run(Command::new("umount").arg("--lazy").arg(&self.root))
        {
            eprintln!("{error}");
        }
    }
}

/// Lists the files that hold anything, with their sizes.
fn list_files(directory: &Path, files: &mut Vec<(u64, PathBuf)>) -> Result<()> {
    for entry in fs::read_dir(directory).into_iter().flatten() {
        let path = entry?.path();
        match path.metadata()? {
            metadata if metadata.is_dir() => list_files(&path, files)?,
            metadata => files.extend((metadata.len() > 0).then_some((metadata.len(), path))),
        }
    }
    Ok(())
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
