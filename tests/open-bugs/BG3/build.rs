use seedbed_image::Image;

fn main() {
    let image = |name, key| Image::new(name).file("/app", "app").file(key, "app/job");
    seedbed_image::pack([image("etc", "/etc/secrets/key"), image("run", "/run/secrets/key")]);
}
