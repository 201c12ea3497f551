use seedbed_image::Image;
fn main() {
    println!("cargo::rerun-if-changed=geth");
    let out = std::path::PathBuf::from(std::env::var_os("OUT_DIR").unwrap());
    let mut go = std::process::Command::new("go");
    go.args(["build", "-trimpath", "-buildvcs=false", "-o"]).arg(out.join("boot")).arg("./boot");
    assert!(go.current_dir("geth").env("CGO_ENABLED", "0").status().unwrap().success());
    seedbed_image::pack([Image::new("geth").file("/bin/boot", out.join("boot"))]);
}
