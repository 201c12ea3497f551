//! A scratch project in which to type commands.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

/// A cargo project whose build, `./build`, is this executable. It has this package's name, as the build says.
pub struct Project(TempDir);

/// What a command did.
#[derive(Debug)]
pub struct Said {
    pub status: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Project {
    pub fn new() -> Self {
        let project = Self(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let manifest =
            "[package]\nname = \"seedbed-cli\"\nedition = \"2024\"\n[lib]\npath = \"lib.rs\"\n[workspace]\n";
        // The tag makes this the target directory, where the build's tests put their artifacts.
        for (name, text) in [("Cargo.toml", manifest), ("lib.rs", ""), ("CACHEDIR.TAG", "")] {
            fs::write(project.path(name), text).unwrap();
        }
        fs::hard_link(std::env::current_exe().unwrap(), project.path("build")).unwrap();
        project
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    /// Gives `line` to a shell in the project, with `seedbed` on its path.
    pub fn sh(&self, line: &str) -> Said {
        let commands = Path::new(env!("CARGO_BIN_EXE_seedbed")).parent().unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-c", line]).current_dir(&self.0).env("CARGO_MANIFEST_DIR", self.0.path());
        shell.env("PATH", format!("{}:{}", commands.display(), std::env::var("PATH").unwrap()));
        for variable in ["SEEDBED_SEED", "SEEDBED_SEEDS", "RUST_LOG", "CARGO_TARGET_DIR", "CLICOLOR_FORCE"] {
            shell.env_remove(variable);
        }
        let Output { status, stdout, stderr } = shell.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Said { status: status.code().unwrap(), stdout: text(stdout), stderr: text(stderr) }
    }

    /// `seedbed run` on this build, with JSON.
    pub fn run(&self, arguments: &str) -> Said {
        self.sh(&format!("seedbed run --build ./build --json {arguments}"))
    }

    /// One of the build's own tests, as `cargo test` would run it.
    pub fn test(&self, variables: &str, name: &str) -> Said {
        self.test_at(variables, &format!("planted::{name}"))
    }

    /// Like [`test`](Self::test), for a test in any module.
    pub fn test_at(&self, variables: &str, path: &str) -> Said {
        self.sh(&format!("{variables} ./build --include-ignored --nocapture --exact {path}"))
    }

    /// Catches the planted race, and returns the command's output and its artifact's path.
    pub fn catch(&self, more: &str) -> (Said, String) {
        let said =
            self.run(&format!("duplicate --strategy dense --seeds 0..300 --fail-fast {more}")).exits(100);
        let artifact = said.last("verdict")["artifact"].as_str().unwrap().to_owned();
        (said, artifact)
    }
}

impl Said {
    #[track_caller]
    pub fn exits(self, status: i32) -> Self {
        assert_eq!(self.status, status, "{}{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn says(self, text: &str) -> Self {
        assert!(self.stderr.contains(text), "`{text}` is not in:\n{}", self.stderr);
        self
    }

    /// The JSON lines of this type. Stdout must hold nothing but JSON lines.
    pub fn all(&self, kind: &str) -> Vec<Value> {
        let lines = self.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.filter(|line| line["type"] == kind).collect()
    }

    #[track_caller]
    pub fn last(&self, kind: &str) -> Value {
        self.all(kind).pop().unwrap_or_else(|| panic!("no {kind} line in {self:?}"))
    }

    /// The command that a failure's story offers under this name.
    #[track_caller]
    pub fn offered(&self, name: &str) -> &str {
        let command =
            self.stderr.lines().find_map(|line| line.trim_start().strip_prefix(&format!("{name}  ")));
        command.unwrap_or_else(|| panic!("no {name} command in:\n{}", self.stderr)).trim()
    }
}
