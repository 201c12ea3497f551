//! Packs executables, with their libraries and files, into a seedbed build. `seedbed-exec` runs them as nodes.
//!
//! Call [`pack`] from the build script of the package that holds the scenarios:
//!
//! ```no_run
//! use seedbed_image::Image;
//!
//! seedbed_image::pack([Image::new("mine").file("/bin/node", "out/node").file("/etc/node", "settings")]);
//! ```
//!
//! The images are linked into the package's tests. So the build's digest covers them, they are kept beside an artifact,
//! and a worker needs nothing installed. They are packed again whenever one of their files changes. If that has an older time
//! than the build, `cargo test` fails once and names it.

#![forbid(unsafe_code)]

mod bytecode;
mod error;
#[doc(hidden)]
pub mod go;
mod image;
#[doc(hidden)]
pub mod index;
mod libraries;
mod sources;
#[cfg(test)]
mod tests;
#[doc(hidden)]
pub mod traps;
mod tree;

use std::path::PathBuf;
use std::{env, fs};

use error::Error;
pub use image::Image;

/// Has cargo link these images into the package's tests. Call it once.
///
/// The build fails, and names the file, if one is missing, needs a library that this machine lacks, or is a program for
/// another processor, or if the images take more than 768 MiB together.
///
/// # Panics
/// Outside a build script.
pub fn pack(images: impl IntoIterator<Item = Image>) {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("`pack` is for a build script"));
    let (packed_path, assembly_path) = (out.join("seedbed-images"), out.join("seedbed-images.s"));
    let written = image::pack(images).and_then(|(packed, sources)| {
        sources::watch(&sources, &out).map_err(Error::at(&out))?;
        fs::write(&packed_path, packed).map_err(Error::at(&packed_path))?;
        // The compiler that drives the linker assembles this. Unlike `include_bytes!`, it costs rustc nothing.
        let assembly = format!(
            ".section .rodata.seedbed_images,\"a\"\n.balign {}\n.globl seedbed_images\nseedbed_images:\n\
             .incbin {packed_path:?}\n.section .note.GNU-stack,\"\"\n",
            index::PAGE
        );
        fs::write(&assembly_path, assembly).map_err(Error::at(&assembly_path))
    });
    match written {
        Ok(()) => println!("cargo::rustc-link-arg={}", assembly_path.display()),
        Err(error) => println!("cargo::error={error}"),
    }
}
