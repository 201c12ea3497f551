use seedbed_image::Image;

fn main() {
    seedbed_image::pack([Image::new("mine").file("/bin/node", "/usr/bin/node")]);
}
