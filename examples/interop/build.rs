//! Installs `@chainsafe/discv5` with npm, and packs it with Node.js. Where that cannot be done, the tests are ignored,
//! unless `CI_NEEDS_NPM` is set.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use seedbed_image::Image;

/// Each mends one defect of `docs/findings.md` in a copy of the library, which confirms its cause.
const CORRECTIONS: [[&str; 3]; 4] = [
    ["session/service.js", "// send the challenge", "if (this.activeChallenges.has(nodeAddrStr)) return;"],
    ["session/service.js", "e.name === ERR_INVALID_SIG", "e.message === ERR_INVALID_SIG"],
    [
        "session/service.js",
        "// Receiving an AuthResponse must give us an up-to-date view of the node ENR.",
        "try { session.decryptMessage(packet.header.nonce, packet.message, encodeChallengeData(packet.maskingIv, packet.header)); } \
         catch { this.activeChallenges.set(nodeAddrStr, challenge); return; }",
    ],
    [
        "packet/encode.js",
        "(authdata.enrSeq), 0)",
        "(authdata.enrSeq), 8 - bigintToBytes(authdata.enrSeq).length)",
    ],
];

fn main() {
    println!("cargo::rerun-if-changed=driver\ncargo::rustc-check-cfg=cfg(has_image)");
    println!("cargo::rerun-if-env-changed=CI_NEEDS_NPM");
    let out = PathBuf::from(env::var_os("OUT_DIR").unwrap());
    let run = |program: &str, arguments: &[&str]| {
        let output = Command::new(program).args(arguments).current_dir(&out).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    for name in ["package.json", "package-lock.json"] {
        fs::copy(format!("driver/{name}"), out.join(name)).unwrap();
    }
    let Some(node) =
        run("npm", &["ci", "--ignore-scripts", "--no-audit"]).and(run("node", &["-p", "process.execPath"]))
    else {
        assert!(env::var_os("CI_NEEDS_NPM").is_none(), "`npm ci` failed, or Node.js is not installed");
        return println!(
            "cargo::warning=`npm ci` failed, or Node.js is not installed, so `interop` has no image"
        );
    };
    println!("cargo::rustc-cfg=has_image");
    let copy = "node_modules/@chainsafe/discv5-corrected";
    run("cp", &["-R", "node_modules/@chainsafe/discv5", copy]).unwrap();
    for [file, old, new] in CORRECTIONS {
        let path = out.join(copy).join("lib").join(file);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
    }
    let image =
        Image::new("chainsafe").file("/bin/node", node).file("/app/node_modules", out.join("node_modules"));
    let image = image.file("/app/driver.mjs", "driver/driver.mjs");
    // Debian's Node.js loads some of its built-in modules from there.
    let modules = Some("/usr/share/nodejs").filter(|it| fs::exists(it).unwrap());
    let image = modules.into_iter().fold(image, |image, it| image.file(it, it));
    seedbed_image::pack([image.file("/app/bootnode.mjs", "driver/bootnode.mjs")]);
}
