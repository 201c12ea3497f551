//! Links the integration tests, and nothing else, without PIE. Their code then has the same addresses in every run,
//! even in a container that will not let seedbed switch address randomisation off.

fn main() {
    println!("cargo:rerun-if-changed=build.rs");
    // Cargo refuses the argument in a copy of the package that leaves its tests out.
    let has_tests = std::path::Path::new("tests/scenarios/main.rs").exists();
    if has_tests && std::env::var("TARGET").as_deref() == Ok("x86_64-unknown-linux-gnu") {
        println!("cargo:rustc-link-arg-tests=-no-pie");
    }
}
