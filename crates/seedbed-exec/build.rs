//! Compiles the stub, which is a program of its own with no C library.

use std::env;
use std::path::PathBuf;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=stub\ncargo::rerun-if-changed=src/mailbox.rs");
    let variable = |name| env::var_os(name).expect("cargo sets it");
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.args(["stub/main.rs", "--edition=2024", "--target=x86_64-unknown-linux-gnu", "-o"]);
    rustc.arg(PathBuf::from(variable("OUT_DIR")).join("stub"));
    rustc.args(["-Copt-level=2", "-Cpanic=abort", "-Clto", "-Cstrip=symbols", "-Crelocation-model=static"]);
    rustc.arg("-Clink-args=-nostdlib -static -Wl,-Tstub/layout.ld,--build-id=none");
    rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    assert!(rustc.status().is_ok_and(|status| status.success()), "cannot compile the stub");
}
