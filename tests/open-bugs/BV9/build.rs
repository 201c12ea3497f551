fn main() {
    let program = format!("{}/ticker", std::env::var("OUT_DIR").unwrap());
    assert!(std::process::Command::new("cc").args(["ticker.c", "-o", &program]).status().unwrap().success());
    seedbed_image::pack([seedbed_image::Image::new("ticker").file("/bin/ticker", &program)]);
}
