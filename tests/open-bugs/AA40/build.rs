fn main() {
    println!("cargo:rustc-link-arg={}", std::env::var("SYSTEM_LIBRARY").unwrap());
    println!("cargo:rerun-if-env-changed=SYSTEM_LIBRARY");
}
