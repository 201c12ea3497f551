//! Gathering the files of images.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::error::Error;
use crate::index::{Index, PAGE, Writer};
use crate::{libraries, traps};

/// This leaves room for the code in the largest build that a fleet takes.
const SIZE_MAX: u64 = 768 << 20;

/// The files that an executable node runs from.
#[derive(Clone, Debug)]
pub struct Image {
    name: String,
    sources: Vec<(String, PathBuf)>,
}

/// Where on this machine each file of an image comes from.
type Files = BTreeMap<String, PathBuf>;

impl Image {
    /// An empty image, which scenarios will ask for by this name.
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), sources: Vec::new() }
    }

    /// Puts a file or a whole directory at the absolute path `place`. A relative `source` starts from the package's directory.
    ///
    /// Symbolic links are followed. Each program or library brings its loader and the libraries that it is linked with, as
    /// this machine would find them. A library that is only opened with `dlopen` must be named.
    #[must_use]
    pub fn file(mut self, place: &str, source: impl Into<PathBuf>) -> Self {
        self.sources.push((place.trim_end_matches('/').into(), source.into()));
        self
    }

    fn gather(&self) -> Result<Files, Error> {
        let mut files = Files::new();
        for (place, source) in &self.sources {
            let is_odd = |name| ["", ".", ".."].contains(&name);
            if !place.starts_with('/') || place.contains('\0') || place.split('/').skip(1).any(is_odd) {
                return Err(Error::BadPlace(place.clone()));
            }
            walk(place, source, &mut files)?;
            // A directory may well hold a library for each of several processors, as npm's packages do.
            if source.is_file() {
                libraries::check_processor(source)?;
            }
        }
        let given = files.clone();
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
                let library = fs::canonicalize(&library).map_err(Error::at(&library))?;
                let first = &*files.entry(place.clone()).or_insert(library.clone());
                let read = |path: &Path| fs::read(path).map_err(Error::at(path));
                if !given.contains_key(&place) && *first != library && read(first)? != read(&library)? {
                    return Err(Error::TwoLibraries(place, first.clone(), library));
                }
            }
        }
        let mut directories =
            files.keys().flat_map(|place| place.match_indices('/').map(|(end, _)| &place[..end]));
        match directories.find(|&directory| files.contains_key(directory)) {
            Some(both) => Err(Error::TwoFiles(both.into())),
            None => Ok(files),
        }
    }
}

fn walk(place: &str, source: &Path, files: &mut Files) -> Result<(), Error> {
    let failed = Error::at(source);
    let kind = fs::metadata(source).map_err(&failed)?.file_type();
    if kind.is_file() {
        return match files.insert(place.into(), fs::canonicalize(source).map_err(&failed)?) {
            None => Ok(()),
            Some(_) => Err(Error::TwoFiles(place.into())),
        };
    }
    if !kind.is_dir() {
        return Err(failed(io::Error::other("it is neither a file nor a directory")));
    }
    for entry in fs::read_dir(source).map_err(&failed)? {
        let name = entry.map_err(&failed)?.file_name();
        let text = name.to_str().ok_or_else(|| failed(io::Error::other(format!("{name:?} is not UTF-8"))))?;
        // Packages leave links to what is not installed.
        if source.join(&name).try_exists().map_err(Error::at(&source.join(&name)))? {
            walk(&format!("{place}/{text}"), &source.join(&name), files)?;
        }
    }
    Ok(())
}

/// Returns the packed images, and the files and directories that they depend on. Times and owners are left out, and a file
/// that several images have is stored once.
pub(crate) fn pack(images: impl IntoIterator<Item = Image>) -> Result<(Vec<u8>, BTreeSet<PathBuf>), Error> {
    let (mut gathered, mut watched) = (BTreeMap::new(), BTreeSet::new());
    for image in images {
        if gathered.insert(image.name.clone(), image.gather()?).is_some() {
            return Err(Error::TwoImages(image.name));
        }
        watched.extend(image.sources.into_iter().map(|(_, source)| source));
    }
    let (sources, mut size) = (BTreeSet::from_iter(gathered.values().flat_map(Files::values).cloned()), 0);
    for source in &sources {
        size += fs::metadata(source).map_err(Error::at(source))?.len().next_multiple_of(PAGE as u64);
        if size > SIZE_MAX {
            return Err(Error::TooLarge(source.clone(), SIZE_MAX));
        }
    }
    let (mut writer, mut ranges, mut index) = (Writer::new(), BTreeMap::new(), Index::new());
    for (name, files) in gathered {
        let listed: &mut Vec<_> = index.entry(name).or_default();
        for (place, source) in files {
            if !ranges.contains_key(&source) {
                let mut bytes = fs::read(&source).map_err(Error::at(&source))?;
                traps::set(&mut bytes);
                ranges.insert(source.clone(), writer.add(&bytes));
            }
            listed.push((place, ranges[&source].clone()));
        }
    }
    watched.extend(sources);
    Ok((writer.finish(&index), watched))
}
