fn main() {
    let out = std::env::var("OUT_DIR").unwrap();
    let when = std::fs::read_to_string("when").unwrap_or("CONTROL".into());
    let flags = [
        "-std=c++17",
        "-shared",
        "-fPIC",
        "library.cc",
        "-D",
        when.trim(),
        "-o",
        &format!("{out}/libcase.so"),
    ];
    assert!(std::process::Command::new("c++").args(flags).status().unwrap().success());
    println!(
        "cargo:rustc-link-search={out}\ncargo:rustc-link-arg=-Wl,-rpath,{out}\ncargo:rerun-if-changed=when"
    );
}
