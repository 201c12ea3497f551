//! What a node's process is given besides its configuration.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

/// The arguments and the environment with which each boot of a node starts, and the files that its disk starts with.
/// By default it has none.
///
/// Give it to `Sim::start_with` or `Sim::set_up`.
///
/// ```
/// let setup = seedbed_machine::setup::Setup::new().args(["--port", "9000"]).env("PERIOD_MS", 250);
/// let setup = setup.file("/etc/node.toml", "peers = 8");
/// ```
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Setup {
    arguments: Vec<CString>,
    /// Each variable as `NAME=value`, by its name.
    variables: BTreeMap<String, CString>,
    files: BTreeMap<String, Vec<u8>>,
    may_bind_low_ports: bool,
}

impl Setup {
    /// No arguments, an empty environment and no files.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds arguments. They follow the program's name in `std::env::args`.
    ///
    /// # Panics
    /// If one contains a zero byte.
    #[must_use]
    pub fn args(mut self, arguments: impl IntoIterator<Item = impl ToString>) -> Self {
        self.arguments.extend(arguments.into_iter().map(|argument| c_string(argument.to_string())));
        self
    }

    /// Sets an environment variable.
    ///
    /// # Panics
    /// If the name is empty or contains `=`, or if the name or the value contains a zero byte.
    #[must_use]
    pub fn env(mut self, name: &str, value: impl ToString) -> Self {
        assert!(!name.is_empty() && !name.contains('='), "{name:?} cannot name an environment variable");
        self.variables.insert(name.into(), c_string(format!("{name}={}", value.to_string())));
        self
    }

    /// Puts a file on the node's disk, with the directories above it. It is durable. The node may change or remove it,
    /// and only a wipe brings it back. A relative path starts at the root, which is where a node starts too.
    ///
    /// # Panics
    /// If the path does not end in a name, or contains `..` or a zero byte.
    #[must_use]
    pub fn file(mut self, path: &str, contents: impl AsRef<[u8]>) -> Self {
        crate::disk::assert_is_file_path(path);
        self.files.insert(path.into(), contents.as_ref().into());
        self
    }

    /// Lets the node bind ports below 1024, as `CAP_NET_BIND_SERVICE` would. Otherwise that fails with `EACCES`.
    #[must_use]
    pub fn allow_low_ports(mut self) -> Self {
        self.may_bind_low_ports = true;
        self
    }

    /// Whether [`allow_low_ports`](Self::allow_low_ports) has been called.
    pub fn may_bind_low_ports(&self) -> bool {
        self.may_bind_low_ports
    }

    /// The path and the contents of each file.
    #[doc(hidden)]
    pub fn files(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.files.iter().map(|(path, contents)| (path.as_str(), contents.as_slice()))
    }

    /// The arguments, without the program's name.
    pub fn arguments(&self) -> impl Iterator<Item = &CStr> {
        self.arguments.iter().map(CString::as_c_str)
    }

    /// Each variable, as `NAME=value`.
    pub fn environment(&self) -> impl Iterator<Item = &CStr> {
        self.variables.values().map(CString::as_c_str)
    }
}

fn c_string(text: String) -> CString {
    CString::new(text.as_str())
        .unwrap_or_else(|_| panic!("{text:?} contains a zero byte, so no process can get it"))
}
