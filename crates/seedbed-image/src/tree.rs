//! Listing the files, directories and links that an image is given.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use crate::error::Error;
use crate::index::Entry;
use crate::sources::{Sources, State};

/// Where on this machine each file of an image comes from.
pub(crate) type Files = BTreeMap<String, PathBuf>;

#[derive(Default)]
pub(crate) struct Tree {
    pub files: Files,
    /// The directories and links.
    pub others: BTreeMap<String, Entry<String>>,
    /// The real path of each source that was named, and its place.
    roots: Vec<(PathBuf, String)>,
}

pub(crate) fn mode_of(path: &Path) -> Result<u32, Error> {
    Ok(fs::metadata(path).map_err(Error::at(path))?.permissions().mode() & 0o7777)
}

impl Tree {
    pub fn of(named: &[(String, PathBuf)], sources: &mut Sources) -> Result<Self, Error> {
        let mut tree = Self::default();
        for (place, source) in named {
            tree.roots.push((fs::canonicalize(source).map_err(Error::at(source))?, place.clone()));
        }
        named.iter().try_for_each(|(place, source)| tree.walk(place, source, 0, sources))?;
        Ok(tree)
    }

    /// `depth` is how many of the directories above `source` are above `place` too.
    fn walk(&mut self, place: &str, source: &Path, depth: usize, sources: &mut Sources) -> Result<(), Error> {
        let failed = Error::at(source);
        let kind = fs::metadata(source).map_err(&failed)?.file_type();
        if kind.is_file() {
            return match self.files.insert(place.into(), source.into()) {
                None => Ok(()),
                Some(_) => Err(Error::TwoFiles(place.into())),
            };
        }
        if !kind.is_dir() {
            return Err(failed(io::Error::other("it is neither a file nor a directory")));
        }
        self.add(place, Entry::Directory(mode_of(source)?))?;
        sources.insert((source.into(), State::Directory(mode_of(source)?)));
        for entry in fs::read_dir(source).map_err(&failed)? {
            let name = entry.map_err(&failed)?.file_name();
            let text =
                name.to_str().ok_or_else(|| failed(io::Error::other(format!("{name:?} is not UTF-8"))))?;
            let (place, source) = (format!("{place}/{text}"), source.join(&name));
            // Packages leave links to what is not installed.
            if !source.try_exists().map_err(Error::at(&source))? {
                continue;
            }
            let target = fs::read_link(&source).ok();
            sources.extend(target.clone().map(|target| (source.clone(), State::Link(target))));
            match target.and_then(|target| self.target_in_image(&source, &target, depth)) {
                Some(target) => self.add(&place, Entry::Link(target))?,
                None => {
                    self.walk(&place, &source, if source.is_symlink() { 0 } else { depth + 1 }, sources)?
                }
            }
        }
        Ok(())
    }

    /// Two directories at one place are merged.
    fn add(&mut self, place: &str, entry: Entry<String>) -> Result<(), Error> {
        match (self.others.insert(place.into(), entry.clone()), entry) {
            (None, _) | (Some(Entry::Directory(_)), Entry::Directory(_)) => Ok(()),
            _ => Err(Error::TwoFiles(place.into())),
        }
    }

    /// What a link says in the image, if that has what it leads to. `depth` is that of its directory.
    fn target_in_image(&self, link: &Path, target: &Path, depth: usize) -> Option<String> {
        let upwards = target.components().take_while(|&part| part == Component::ParentDir).count();
        if upwards <= depth
            && target
                .components()
                .skip(upwards)
                .all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
        {
            return target.to_str().map(Into::into);
        }
        let real = fs::canonicalize(link).ok()?;
        self.roots.iter().find_map(|(root, place)| {
            let rest = real.strip_prefix(root).ok()?.to_str()?;
            Some(format!("{place}/{rest}").trim_end_matches('/').into())
        })
    }

    /// Checks that no place has two things, and that only directories have anything below them.
    pub fn check(&self) -> Result<(), Error> {
        let is_link = |place: &str| matches!(self.others.get(place), Some(Entry::Link(_)));
        let places = self.files.keys().chain(self.others.keys());
        let mut parents = places.flat_map(|place| place.match_indices('/').map(|(end, _)| &place[..end]));
        let clash = parents.find(|&parent| self.files.contains_key(parent) || is_link(parent));
        let clash = clash.or(self.others.keys().map(String::as_str).find(|&it| self.files.contains_key(it)));
        clash.map_or(Ok(()), |place| Err(Error::TwoFiles(place.into())))
    }
}
