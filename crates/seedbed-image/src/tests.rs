//! Packs small programs, which the C compiler makes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::index::{Entry, Index};
use crate::{Image, image, index};

fn compile(directory: &Path, name: &str, code: &str, flags: &[&str]) -> PathBuf {
    fs::write(directory.join("code.c"), code).unwrap();
    let status = Command::new("cc").args(["code.c", "-o", name]).args(flags).current_dir(directory).status();
    assert!(status.unwrap().success());
    directory.join(name)
}

fn error(images: impl IntoIterator<Item = Image>) -> String {
    image::pack(images).map(drop).unwrap_err().to_string()
}

fn image_of(source: &Path) -> Image {
    Image::new("mine").file("/bin/node", source)
}

/// The packed bytes, and what the image has at a path.
fn entry(image: Image, path: &str) -> (Vec<u8>, Entry<String>) {
    let (packed, _) = image::pack([image]).unwrap();
    let index: Index<String> =
        postcard::from_bytes(&packed[index::place(packed.as_chunks().0.first_chunk().unwrap())]).unwrap();
    (packed, index["mine"].iter().find(|(place, _)| *place == path).unwrap().1.clone())
}

/// The bytes that an image has at a path.
fn packed(image: Image, path: &str) -> Vec<u8> {
    let (packed, Entry::File(range, _)) = entry(image, path) else { panic!("{path} is no file") };
    packed[range].into()
}

#[test]
fn a_program_brings_its_libraries_and_a_missing_one_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let library = compile(directory.path(), "libown.so", "int own(void) { return 0; }", &["-shared"]);
    let flags = ["-L.", "-lown", "-Wl,-rpath,$ORIGIN"];
    let program =
        compile(directory.path(), "node", "int own(void); int main(void) { return own(); }", &flags);
    assert_eq!(packed(image_of(&program), "/lib/libown.so"), fs::read(&library).unwrap());

    fs::remove_file(library).unwrap();
    assert!(error([image_of(&program)]).contains("libown.so"));
}

#[test]
fn a_program_behind_a_link_brings_the_libraries_beside_its_file() {
    let [home, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let library = compile(home.path(), "libown.so", "int own(void) { return 0; }", &["-shared"]);
    compile(elsewhere.path(), "libown.so", "int own(void) { return 1; }", &["-shared"]);
    let flags = ["-L.", "-lown", "-Wl,-rpath,$ORIGIN"];
    let program = compile(home.path(), "node", "int own(void); int main(void) { return own(); }", &flags);
    let link = elsewhere.path().join("node");
    std::os::unix::fs::symlink(program, &link).unwrap();
    assert!(packed(image_of(&link), "/lib/libown.so") == fs::read(library).unwrap());
}

#[test]
fn no_program_gets_anothers_library_of_the_same_name() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [old, copy, new] = [(0, 1), (1, 1), (2, 2)].map(|(index, version)| {
        let directory = directories[index].path();
        compile(directory, "libown.so", &format!("int own(void) {{ return {version}; }}"), &["-shared"]);
        let flags = ["-L.", "-lown", "-Wl,-rpath,$ORIGIN"];
        compile(directory, "node", "int own(void); int main(void) { return own(); }", &flags)
    });
    assert!(image::pack([image_of(&old).file("/bin/other", copy)]).is_ok());
    assert!(error([image_of(&old).file("/bin/other", new)]).contains("at /lib/libown.so"));
}

#[test]
fn only_an_instruction_is_trapped_and_not_the_same_bytes_in_an_operand_or_a_table() {
    const CODE: &str = r#"
        int main(void) { __asm__("mov $0x7777a20f, %eax; cpuid; mov $0x7777a20f, %eax"); }
        __asm__(".text; .byte 0x0f, 0xa2, 0x0f, 0xa2, 0x77, 0x77");"#;
    let directory = tempfile::tempdir().unwrap();
    let program = compile(directory.path(), "node", CODE, &["-s"]);
    let (before, after) = (fs::read(&program).unwrap(), packed(image_of(&program), "/bin/node"));

    let changed = (0..before.len()).filter(|&at| before[at] != after[at]);
    assert_eq!(Vec::from_iter(changed.map(|at| &after[at - 1..at + 3])), [[0x77, 0xf4, 0xa2, 0xb8]]);
}

#[test]
fn each_mistake_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let program = compile(directory.path(), "node", "int main(void) {}", &[]);
    let [foreign, huge, absent] = ["foreign", "huge", "absent"].map(|name| directory.path().join(name));
    let mut bytes = fs::read(&program).unwrap();
    bytes[18] = elf::abi::EM_AARCH64 as u8;
    fs::write(&foreign, bytes).unwrap();
    File::create(&huge).unwrap().set_len(1 << 40).unwrap();

    for (images, expected) in [
        (vec![image_of(&foreign)], "foreign: it is a program for ARM"),
        (vec![image_of(&huge)], "huge: the images would take more than 768 MiB"),
        (vec![image_of(&absent)], "absent: No such file"),
        (vec![image_of(Path::new("/dev/zero"))], "neither a file nor a directory"),
        (vec![Image::new("mine").file("bin/node", &program)], "give an absolute path"),
        (vec![image_of(&program).file("/bin/node", &program)], "two files at /bin/node"),
        (vec![image_of(&program).file("/bin/node/below", &program)], "two files at /bin/node"),
        (vec![image_of(&program), image_of(&program)], "two images are called `mine`"),
    ] {
        let error = error(images);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_link_to_nothing_is_left_out_and_a_circle_of_links_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let image = Image::new("mine").file("/app/", directory.path());
    fs::write(directory.path().join("file"), "text").unwrap();
    std::os::unix::fs::symlink("absent", directory.path().join("dangling")).unwrap();
    assert_eq!(packed(image.clone(), "/app/file"), b"text");

    std::os::unix::fs::symlink("circle", directory.path().join("circle")).unwrap();
    assert!(error([image]).contains("Too many levels of symbolic links"));
}

#[test]
fn compiled_python_is_as_valid_as_it_was_whatever_the_time_of_its_source() {
    let directory = tempfile::tempdir().unwrap();
    let image = Image::new("mine").file("/app", directory.path());
    let module =
        |flags: u32, time: u32| [*b"\xa7\r\r\n", flags.to_le_bytes(), time.to_le_bytes(), [0; 4]].concat();
    let in_image = index::time_of("mine");
    fs::create_dir(directory.path().join("__pycache__")).unwrap();
    // With the flag, a module records a hash in place of a time.
    for (flags, recorded, real, expected) in
        [(0, 7, 7, in_image), (0, 8, 8, in_image), (0, 7, 8, 0), (1, 7, 7, 7)]
    {
        let source = File::create(directory.path().join("own.py")).unwrap();
        source.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(real)).unwrap();
        fs::write(directory.path().join("__pycache__/own.cpython-311.pyc"), module(flags, recorded)).unwrap();
        assert_eq!(packed(image.clone(), "/app/__pycache__/own.cpython-311.pyc"), module(flags, expected));
    }
}

#[test]
fn a_program_in_the_packages_own_directory_brings_its_libraries() {
    let package = tempfile::tempdir().unwrap();
    std::fs::copy("/bin/sh", package.path().join("program")).unwrap();
    std::env::set_current_dir(&package).unwrap();
    let needed = crate::libraries::of("program".as_ref());
    std::env::set_current_dir(env!("CARGO_MANIFEST_DIR")).unwrap();
    assert_eq!(needed.unwrap(), crate::libraries::of("/bin/sh".as_ref()).unwrap());
}

#[test]
fn the_whole_package_is_watched_but_not_what_cargo_builds_in_it() {
    let directory = tempfile::tempdir().unwrap();
    let package = directory.path().canonicalize().unwrap();
    for file in ["node.c", "src/wire.c", ".git/index", "target/out/node", "other-target/CACHEDIR.TAG"] {
        fs::create_dir_all(package.join(file).parent().unwrap()).unwrap();
        fs::write(package.join(file), "").unwrap();
    }
    let watched = crate::sources::package_entries(&package, &package.join("target/out")).unwrap();
    assert_eq!(watched, ["node.c", "src"].map(|name| package.join(name)));
}

/// The offsets at which packing changes a program.
fn traps(program: &Path) -> Vec<usize> {
    let (before, after) = (fs::read(program).unwrap(), packed(image_of(program), "/bin/node"));
    (0..before.len()).filter(|&at| before[at] != after[at]).collect()
}

/// Does to the file's header what `sstrip` does.
fn remove_section_headers(program: &Path) {
    let mut bytes = fs::read(program).unwrap();
    [40..48, 60..64].into_iter().for_each(|field| bytes[field].fill(0));
    fs::write(program, bytes).unwrap();
}

#[test]
fn a_program_without_section_headers_gets_its_traps_or_is_refused() {
    const CODE: &str = r#"int main(void) { __asm__("cpuid"); }"#;
    let directory = tempfile::tempdir().unwrap();
    let program = compile(directory.path(), "node", CODE, &[]);
    remove_section_headers(&program);
    assert_eq!(traps(&program).len(), 1);

    let program = compile(directory.path(), "node", CODE, &["-Wl,--no-eh-frame-hdr"]);
    remove_section_headers(&program);
    assert!(error([image_of(&program)]).contains("nothing says where its functions are"));
}

#[test]
fn a_link_is_kept_if_the_image_has_what_it_leads_to() {
    let directory = tempfile::tempdir().unwrap();
    let [app, assets] = ["app", "assets"].map(|name| directory.path().join(name));
    [&app, &assets].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    fs::write(directory.path().join("outside"), "text").unwrap();
    for (name, target) in [("here", "."), ("beside", "../assets"), ("away", "../outside")] {
        std::os::unix::fs::symlink(target, app.join(name)).unwrap();
    }
    let image = Image::new("mine").file("/app", app).file("/usr/share", assets);
    for (place, expected) in [("/app/here", "."), ("/app/beside", "/usr/share")] {
        assert!(
            matches!(entry(image.clone(), place).1, Entry::Link(target) if target == expected),
            "{place}"
        );
    }
    assert_eq!(packed(image, "/app/away"), b"text");
}

/// The program has what Go 1.26 leaves of a stripped one with cgo: a table without its origin, and C code before Go's.
#[test]
fn the_functions_of_go_count_from_where_its_runtime_says() {
    const CODE: &str = r#"
        int main(void) {}
        __asm__(".text; code: nop; cpuid; ret; end:"
            ".section .go.buildinfo, \"aw\"; .quad 1;"
            ".section .gopclntab, \"a\"; table: .byte 0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8;"
            ".quad 1, 0, 0, 72, 0, 0, 0, 72; .long 0, 0, end - code;"
            ".data; .balign 8; .quad table, table + 72; .fill 18, 8, 0; .quad code, end, code");"#;
    let directory = tempfile::tempdir().unwrap();
    for linking in ["-pie", "-no-pie"] {
        assert_eq!(
            traps(&compile(directory.path(), "node", CODE, &["-s", "-O1", "-ffunction-sections", linking]))
                .len(),
            1
        );
    }
}
