use std::{sync::Mutex, thread, time::Duration};
static OWNER: Mutex<u64> = Mutex::new(0);
fn main() {
    *OWNER.lock().unwrap() = if std::env::args().nth(1).unwrap() == "pid" { std::process::id().into() } else { 0 };
    thread::spawn(|| loop {
        let held = OWNER.lock().unwrap();
        thread::sleep(Duration::from_millis(70));
        drop(held);
        thread::sleep(Duration::from_millis(3));
    });
    loop {
        println!("owner {}", OWNER.lock().unwrap());
        thread::sleep(Duration::from_millis(5));
    }
}
