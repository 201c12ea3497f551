//! Gathering the files of images.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::fs;
use std::path::{Path, PathBuf};

use crate::error::Error;
use crate::index::{self, Entry, Index, PAGE, Writer};
use crate::sources::{Sources, State};
use crate::tree::{Files, Tree, mode_of};
use crate::{bytecode, libraries, traps};

/// This leaves room for the code in the largest build that a fleet takes.
const SIZE_MAX: u64 = 768 << 20;

/// The files that an executable node runs from.
#[derive(Clone, Debug)]
pub struct Image {
    name: String,
    sources: Vec<(String, PathBuf)>,
}

impl Image {
    /// An empty image, which scenarios will ask for by this name.
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), sources: Vec::new() }
    }

    /// Puts a file or a whole directory at the absolute path `place`. A relative `source` starts from the package's directory.
    ///
    /// Modes are kept. So is a symbolic link within a directory, if the image has what it leads to. Any other is followed.
    /// Each program or library brings its loader and the libraries that it is linked with, as
    /// this machine would find them. A library that is only opened with `dlopen` must be named.
    #[must_use]
    pub fn file(mut self, place: &str, source: impl Into<PathBuf>) -> Self {
        self.sources.push((place.trim_end_matches('/').into(), source.into()));
        self
    }

    fn gather(&self, sources: &mut Sources) -> Result<Tree, Error> {
        for (place, source) in &self.sources {
            let is_odd = |name| ["", ".", ".."].contains(&name);
            if !place.starts_with('/') || place.contains('\0') || place.split('/').skip(1).any(is_odd) {
                return Err(Error::BadPlace(place.clone()));
            }
            // A directory may well hold a library for each of several processors, as npm's packages do.
            if source.is_file() {
                libraries::check_processor(source)?;
            }
        }
        let mut tree = Tree::of(&self.sources, sources)?;
        let (given, files) = (tree.files.clone(), &mut tree.files);
        for (place, source) in &given {
            let needed = match libraries::of(source) {
                // The same goes for several C libraries. If such a file is used, its loader says what it lacks.
                Err(error) if self.sources.iter().all(|(named, _)| named != place) => {
                    println!("cargo::warning={place} will not load, if it is used: {error}");
                    continue;
                }
                needed => needed?,
            };
            for (place, library) in needed {
                let first = &*files.entry(place.clone()).or_insert(library.clone());
                let read = |path: &Path| fs::read(path).map_err(Error::at(path));
                if !given.contains_key(&place) && *first != library && read(first)? != read(&library)? {
                    return Err(Error::TwoLibraries(place, first.clone(), library));
                }
            }
        }
        if let Some((place, library)) = libraries::unwinder_for(files) {
            files.entry(place).or_insert(library);
        }
        // A library that has been given as a link needs no copy.
        tree.files.retain(|place, _| {
            given.contains_key(place) || !matches!(tree.others.get(place), Some(Entry::Link(_)))
        });
        tree.check().map(|()| tree)
    }
}

/// What decides the bytes that are stored for a file.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    file: PathBuf,
    /// If it is compiled Python, its source and the time that the image gives that.
    compiled_from: Option<(PathBuf, u32)>,
}

impl Origin {
    fn of(image: &str, files: &Files, place: &str) -> Result<Self, Error> {
        let source = bytecode::source_of(place).and_then(|place| files.get(&place));
        Ok(Self {
            file: fs::canonicalize(&files[place]).map_err(Error::at(&files[place]))?,
            compiled_from: source.map(|source| (source.clone(), index::time_of(image))),
        })
    }

    /// The bytes to store, and the digest of the file as it is.
    fn read(&self) -> Result<(Vec<u8>, blake3::Hash), Error> {
        let mut bytes = fs::read(&self.file).map_err(Error::at(&self.file))?;
        let digest = blake3::hash(&bytes);
        match &self.compiled_from {
            Some((source, time)) => bytecode::set_time(&mut bytes, source, *time),
            None => traps::set(&mut bytes).map_err(Error::at(&self.file))?,
        }
        Ok((bytes, digest))
    }
}

/// Returns the packed images, and the files and directories that they depend on. Times and owners are left out, and a file
/// that several images have is stored once.
pub(crate) fn pack(images: impl IntoIterator<Item = Image>) -> Result<(Vec<u8>, Sources), Error> {
    let (mut gathered, mut sources) = (BTreeMap::new(), Sources::new());
    for image in images {
        if gathered.insert(image.name.clone(), image.gather(&mut sources)?).is_some() {
            return Err(Error::TwoImages(image.name));
        }
    }
    check_size(&gathered)?;
    let (mut writer, mut stored, mut index) = (Writer::new(), BTreeMap::new(), Index::new());
    for (name, Tree { files, others, .. }) in &gathered {
        let mut listed = others.clone();
        for (place, source) in files {
            let (range, digest) = match stored.entry(Origin::of(name, files, place)?) {
                btree_map::Entry::Occupied(known) => known.into_mut(),
                btree_map::Entry::Vacant(new) => {
                    let (bytes, digest) = new.key().read()?;
                    new.insert((writer.add(&bytes), digest))
                }
            };
            let mode = mode_of(source)?;
            sources.insert((source.clone(), State::File(digest.to_string(), mode)));
            listed.insert(place.clone(), Entry::File(range.clone(), mode));
        }
        index.insert(name.clone(), Vec::from_iter(listed));
    }
    Ok((writer.finish(&index), sources))
}

fn check_size(images: &BTreeMap<String, Tree>) -> Result<(), Error> {
    let origins = images
        .iter()
        .flat_map(|(name, Tree { files, .. })| files.keys().map(|place| Origin::of(name, files, place)));
    let mut size = 0;
    for Origin { file, .. } in origins.collect::<Result<BTreeSet<_>, _>>()? {
        size += fs::metadata(&file).map_err(Error::at(&file))?.len().next_multiple_of(PAGE as u64);
        if size > SIZE_MAX {
            return Err(Error::TooLarge(file, SIZE_MAX));
        }
    }
    Ok(())
}
