//! Naming the line of the user's code that led to a fault, and the dependency that caused it.
//!
//! Only the executable's own debug information is read, so the answer is the same on any machine.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::sync::Arc;

use addr2line::gimli::{self, AttributeValue, Dwarf, EndianSlice, LittleEndian};
use elf::ElfBytes;
use elf::endian::NativeEndian;
use seedbed_format::Location;

use super::executable::{self, Executable};
use super::memo::remembered;
use crate::seal::outside::outside;
use crate::seal::state::seal_state;

const DEPTH_MAX: usize = 256;

seal_state! {
    /// It is read once in an attempt, and lives on the simulator's heap.
    static DEBUG_INFO: OnceCell<Option<DebugInfo>> = OnceCell::new();
    /// The function at each address that has been looked up, since that reads every symbol. It lives there too.
    static NAMES: RefCell<BTreeMap<usize, Option<String>>> = RefCell::new(BTreeMap::new());
}

/// The executable's symbols and line tables.
struct DebugInfo {
    file: ElfBytes<'static, NativeEndian>,
    dwarf: Arc<Dwarf<EndianSlice<'static, LittleEndian>>>,
    lines: addr2line::Context<EndianSlice<'static, LittleEndian>>,
}

impl DebugInfo {
    fn read() -> Option<Self> {
        let file = ElfBytes::minimal_parse(Box::leak(Box::new(executable::map_file()?))).ok()?;
        let section = |name| match file.section_data(&file.section_header_by_name(name).ok()??) {
            Ok((uncompressed, None)) => Some(uncompressed),
            _ => None,
        };
        let dwarf =
            Dwarf::load(|id| Ok::<_, ()>(EndianSlice::new(section(id.name()).unwrap_or(&[]), LittleEndian)));
        let dwarf = Arc::new(dwarf.ok()?);
        Some(Self { lines: addr2line::Context::from_arc_dwarf(dwarf.clone()).ok()?, dwarf, file })
    }

    /// Addresses of the code at this line, and of what it calls inline, in the files with this name.
    fn addresses_of(&self, file_name: &str, wanted: u64) -> gimli::Result<Vec<u64>> {
        let (mut addresses, mut units) = (Vec::new(), self.dwarf.units());
        while let Some(header) = units.next()? {
            let unit = self.dwarf.unit(header)?;
            let Some(program) = unit.line_program.clone() else { continue };
            let has_name = |&index: &u64| {
                let path =
                    program.header().file(index).map(|file| self.dwarf.attr_string(&unit, file.path_name()));
                matches!(path, Some(Ok(path)) if path.ends_with(file_name.as_bytes()))
            };
            let files = Vec::from_iter((0..=program.header().file_names().len() as u64).filter(has_name));
            if files.is_empty() {
                continue;
            }
            let mut rows = program.rows();
            while let Some((_, row)) = rows.next_row()? {
                if files.contains(&row.file_index()) && row.line().is_some_and(|line| line.get() == wanted) {
                    addresses.push(row.address());
                }
            }
            let mut entries = unit.entries();
            while let Some(entry) = entries.next_dfs()? {
                if let Some(AttributeValue::FileIndex(file)) = entry.attr_value(gimli::DW_AT_call_file)
                    && let Some(AttributeValue::Udata(line)) = entry.attr_value(gimli::DW_AT_call_line)
                    && files.contains(&file)
                    && line == wanted
                {
                    addresses.extend(self.dwarf.die_ranges(&unit, entry)?.next()?.map(|range| range.begin));
                }
            }
        }
        Ok(addresses)
    }
}

/// Return addresses, innermost first.
#[derive(Clone, Default)]
pub(crate) struct Backtrace(Vec<usize>);

/// Where a fault came from.
pub(crate) enum Source {
    Line(Location),
    /// All that a build without line tables can tell.
    Function(String),
}

/// Who is responsible for a fault.
#[derive(Default)]
pub(crate) struct Blame {
    /// The innermost frame of the user's own code, or else of a dependency.
    pub(crate) source: Option<Source>,
    /// The dependencies between the fault and the user's code, innermost first, as in `rustls-0.23.1`.
    dependencies: Vec<String>,
}

impl Blame {
    /// A clause that names the dependency at fault, and each one that led to it. The crate that wanted a call is often
    /// neither the one that made it nor the one that the user called. The clause is empty if there is none.
    pub(crate) fn dependency_clause(&self) -> String {
        let all = &self.dependencies;
        let firsts = all.iter().enumerate().filter(|&(place, name)| !all[..place].contains(name));
        match &Vec::from_iter(firsts.map(|(_, name)| name.as_str()))[..] {
            [] => String::new(),
            [only] => format!(" in the dependency {only}"),
            [inner, outer @ ..] => {
                format!(" in the dependency {inner}, reached through {}", outer.join(", from "))
            }
        }
    }
}

impl Backtrace {
    /// Walks the calling stack.
    pub(crate) fn capture() -> Self {
        type Step = extern "C" fn(*mut c_void, &mut Vec<usize>) -> c_int;
        unsafe extern "C" {
            fn _Unwind_Backtrace(step: Step, addresses: *mut c_void) -> c_int;
            fn _Unwind_GetIPInfo(frame: *mut c_void, interrupted: &mut c_int) -> usize;
        }
        extern "C" fn step(frame: *mut c_void, addresses: &mut Vec<usize>) -> c_int {
            let mut interrupted = 0;
            // SAFETY: the unwinder passed this frame.
            let address = unsafe { _Unwind_GetIPInfo(frame, &mut interrupted) };
            // A return address may already belong to the next line. The outermost frame's is zero.
            addresses.extend(address.checked_sub(usize::from(interrupted == 0)));
            c_int::from(addresses.len() == DEPTH_MAX)
        }
        let mut addresses = Vec::with_capacity(DEPTH_MAX);
        // SAFETY: `step` treats the pointer as what it is.
        unsafe { _Unwind_Backtrace(step, (&raw mut addresses).cast()) };
        Self(addresses)
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = usize> {
        self.0.iter().copied()
    }

    /// The addresses as bytes.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|address| address.to_ne_bytes()).collect()
    }

    /// Undoes [`to_bytes`](Self::to_bytes).
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.iter().copied().map(usize::from_ne_bytes).collect())
    }

    /// The names of the innermost functions, as far out as they belong to these crates. A C function's crate is empty.
    pub(crate) fn functions_within(&self, crates: &[&str]) -> Vec<String> {
        self.function_names()
            .into_iter()
            .take_while(|name| crates.contains(&executable::crate_of(name)))
            .collect()
    }

    /// The names of the functions that are not inlined, innermost first.
    pub(crate) fn function_names(&self) -> Vec<String> {
        let (bias, names) = (Executable::locate().bias(), &mut *NAMES.borrow_mut());
        let mut new = Vec::from_iter(self.addresses().filter(|at| !names.contains_key(at)));
        new.sort_unstable();
        let is_called = |code: &Range<usize>| {
            new.get(new.partition_point(|&at| at < bias + code.start)).is_some_and(|&at| at < bias + code.end)
        };
        let info = DEBUG_INFO.get_or_init(DebugInfo::read).as_ref().filter(|_| !new.is_empty());
        let symbols = Vec::from_iter(
            info.and_then(|info| executable::symbols(&info.file, is_called)).into_iter().flatten(),
        );
        for &address in &new {
            let own = symbols.iter().find(|(_, code)| code.contains(&address.wrapping_sub(bias)));
            names.insert(address, own.map(|(name, _)| name.clone()).or_else(|| library_function_at(address)));
        }
        self.addresses().filter_map(|at| names[&at].clone()).collect()
    }

    /// Whether a frame, even an inlined one, is in one of these files. Each is a dependency's name and the end of a path.
    pub(crate) fn is_in_any(&self, files: &[(&str, &str)]) -> bool {
        let is_wanted = |(at, _): (Location, _)| {
            let dependency = at.dependency().unwrap_or_default();
            files.iter().any(|(name, file)| dependency.starts_with(name) && at.file.ends_with(file))
        };
        let bias = Executable::locate().bias();
        let is_in = |address: usize| {
            let info = || DEBUG_INFO.get_or_init(DebugInfo::read).as_ref();
            let find = || info().is_some_and(|info| frames_at(&info.lines, address).any(is_wanted));
            remembered(("in any", files, address), find)
        };
        self.addresses().filter(|&at| executable::contains(at)).any(|at| is_in(at - bias))
    }

    /// Whether a frame that is further in than all but [plumbing](is_plumbing), even an inlined one, is in this file.
    pub(crate) fn ends_in(&self, file: &str) -> bool {
        let bias = Executable::locate().bias();
        let decide = |address: usize| {
            let info = DEBUG_INFO.get_or_init(DebugInfo::read).as_ref()?;
            let mut lines = frames_at(&info.lines, address).map(|(at, _)| at);
            lines.find(|at| at.file.ends_with(file) || !is_plumbing(at)).map(|at| is_plumbing(&at))
        };
        let own = self.addresses().filter(|&at| executable::contains(at));
        own.map(|at| at - bias).find_map(|at| remembered(("ends in", file, at), || decide(at))) == Some(true)
    }

    /// Leaves out the frames of a panic hook, if one is running.
    pub(crate) fn before_panic_hook(mut self) -> Self {
        let hook_caller = || {
            let (bytes, bias) = (executable::map_file()?, Executable::locate().bias());
            let file = ElfBytes::minimal_parse(&bytes).ok()?;
            let frame_in =
                |code: &Range<usize>| self.0.iter().position(|at| code.contains(&at.wrapping_sub(bias)));
            let mut functions = executable::symbols(&file, |code| frame_in(code).is_some())?;
            frame_in(&functions.find(|(name, _)| name.ends_with("panic_with_hook"))?.1)
        };
        let hook_frames = hook_caller().unwrap_or(0);
        self.0.drain(..hook_frames);
        self
    }

    /// The innermost frame of the user's own code, or else of a dependency.
    pub(crate) fn source(&self) -> Option<Source> {
        self.blame().source
    }

    /// The call that led into the [plumbing](is_plumbing) at `inner`, unless another call could have left the same stack.
    /// That is so if a frame on the way has no line, as after the optimiser merged two calls, or if a tail call may have
    /// taken one away.
    pub(crate) fn call_into(&self, inner: &Location) -> Option<Location> {
        let (bias, info) = (Executable::locate().bias(), DEBUG_INFO.get_or_init(DebugInfo::read).as_ref()?);
        let name = inner.file.rsplit('/').next();
        let mut callee = None;
        for address in self.addresses().filter(|&at| executable::contains(at)) {
            let mut frames = info.lines.find_frames((address - bias) as u64).skip_all_loads().ok()?;
            let frames = Vec::from_iter(std::iter::from_fn(|| frames.next().ok()?));
            if callee.is_some_and(|callee| frames.is_empty() || !calls_directly(address, callee)) {
                return None;
            }
            for frame in frames {
                let at = frame.location.and_then(|at| {
                    let (line, column) = (at.line.unwrap_or(0), at.column.unwrap_or(0).max(1));
                    Some(Location { file: at.file?.into(), line, column })
                });
                match at {
                    Some(at) if is_plumbing(&at) => {
                        let is_reached = callee.is_some() || at.file.rsplit('/').next() == name;
                        callee = is_reached.then_some(address);
                    }
                    at if callee.is_some() => return at.filter(|at| at.line > 0),
                    _ => {}
                }
            }
        }
        None
    }

    /// The name of the function in which the stack is at this line. A closure has none.
    pub(crate) fn function_at(&self, line: &Location) -> Option<String> {
        outside(|| self.functions().find(|(at, _)| is_on_line(at, line))?.1)
    }

    /// The column of the innermost frame on this line.
    pub(crate) fn column_on(&self, line: &Location) -> Option<u32> {
        Some(self.functions().find(|(at, _)| is_on_line(at, line))?.0.column)
    }

    /// One of the user's functions that are on the stack again and again. Which comes last is chance, so it is the first by name.
    pub(crate) fn recursive_function(&self) -> Option<String> {
        outside(|| {
            let is_own = |at: &Location| matches!(Source::Line(at.clone()).owner(), Owner::User);
            let mut names: Vec<_> =
                self.functions().filter(|(at, _)| is_own(at)).filter_map(|(_, name)| name).collect();
            names.sort();
            names.chunk_by(String::eq).find(|calls| calls.len() > 2).map(|calls| calls[0].clone())
        })
    }

    /// Each frame's line and function, innermost first.
    fn functions(&self) -> impl Iterator<Item = (Location, Option<String>)> {
        let (bias, info) = (Executable::locate().bias(), DEBUG_INFO.get_or_init(DebugInfo::read).as_ref());
        let addresses = self.0.iter().filter_map(move |address| address.checked_sub(bias));
        addresses.filter_map(move |address| Some(frames_at(&info?.lines, address))).flatten()
    }

    /// Reads the debug information for the frames, as far out as the user's own code.
    pub(crate) fn blame(&self) -> Blame {
        outside(|| self.read_frames()).unwrap_or_default()
    }

    fn read_frames(&self) -> Option<Blame> {
        let DebugInfo { file, lines, .. } = DEBUG_INFO.get_or_init(DebugInfo::read).as_ref()?;
        let bias = Executable::locate().bias();
        let (mut function, mut in_dependency, mut dependencies) = (None, None, Vec::new());
        for address in self.0.iter().filter_map(|address| address.checked_sub(bias)) {
            let mut sources: Vec<_> = frames_at(lines, address).map(|(line, _)| Source::Line(line)).collect();
            if sources.is_empty() {
                let functions = executable::symbols(file, |range| range.contains(&address));
                sources.extend(functions.into_iter().flatten().map(|(name, _)| Source::Function(name)));
            }
            for source in sources {
                match source.owner() {
                    // Some instructions belong to no line, even in a build with line tables.
                    Owner::User if matches!(source, Source::Function(_)) => {
                        _ = function.get_or_insert(source)
                    }
                    Owner::User => return Some(Blame { source: Some(source), dependencies }),
                    Owner::Dependency(name) => {
                        dependencies.push(name);
                        in_dependency.get_or_insert(source);
                    }
                    Owner::Plumbing => {}
                }
            }
        }
        Some(Blame { source: function.or(in_dependency), dependencies })
    }
}

/// Whether the call that ends at `caller` names the function that holds `callee`, or that function's slot in the GOT.
fn calls_directly(caller: usize, callee: usize) -> bool {
    unsafe extern "C" {
        fn _Unwind_FindEnclosingFunction(return_address: usize) -> usize;
    }
    // SAFETY: both are in the executable's code, which is readable and has its headers before it.
    let (function, [first, second, offset @ ..]) =
        unsafe { (_Unwind_FindEnclosingFunction(callee + 1), *((caller - 5) as *const [u8; 6])) };
    let target = (caller + 1).wrapping_add_signed(i32::from_le_bytes(offset) as isize);
    let holds_function = |bytes: &[u8]| {
        let slot = bytes.get(target.wrapping_sub(bytes.as_ptr().addr())..);
        slot.is_some_and(|slot| slot.starts_with(&function.to_le_bytes()))
    };
    match (first, second) {
        (_, 0xe8) => target == function,
        (0xff, 0x15) => Executable::locate().constants().any(holds_function),
        _ => false,
    }
}

/// The name of the function around a place.
pub(crate) fn function_around(place: &Location) -> Option<String> {
    let (info, name) = (DEBUG_INFO.get_or_init(DebugInfo::read).as_ref()?, place.file.rsplit('/').next()?);
    let addresses = info.addresses_of(name, place.line.into()).ok()?;
    let frames = addresses.into_iter().flat_map(|address| frames_at(&info.lines, address as usize));
    // A line may hold a closure as well.
    let on_line = frames.filter(|(at, _)| is_on_line(at, place));
    on_line.map(|(at, name)| (at.column.abs_diff(place.column), name)).min()?.1
}

/// Whether a frame, whose path is absolute, is on the line of `place`.
fn is_on_line(frame: &Location, place: &Location) -> bool {
    frame.line == place.line && frame.file.ends_with(&place.file)
}

/// Whether a line is in the standard library, tokio or seedbed.
pub(crate) fn is_plumbing(line: &Location) -> bool {
    matches!(Source::Line(line.clone()).owner(), Owner::Plumbing)
}

/// The name of the function of a shared library that holds `address`, if the library exports it.
fn library_function_at(address: usize) -> Option<String> {
    // SAFETY: zero is a valid description, and the loader gives a C string or null for its name.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(address as _, &mut found);
        found.dli_sname.as_ref().map(|name| CStr::from_ptr(name).to_string_lossy().into())
    }
}

/// The line at `address` in each function inlined there, innermost first, with that function's name.
fn frames_at(
    debug: &addr2line::Context<EndianSlice<'_, LittleEndian>>,
    address: usize,
) -> impl Iterator<Item = (Location, Option<String>)> {
    let mut frames = debug.find_frames(address as u64).skip_all_loads().ok();
    std::iter::from_fn(move || frames.as_mut()?.next().ok()?).filter_map(|frame| {
        let at = frame.location?;
        let name = frame.function.and_then(|function| own_name(&function.demangle().ok()?));
        Some((
            Location { file: at.file?.into(), line: at.line?, column: at.column.unwrap_or(0).max(1) },
            name,
        ))
    })
}

/// A function's name without its path or its types, which is all that a build with only line tables has.
fn own_name(path: &str) -> Option<String> {
    let mut depth = 0;
    let is_outside_types = |&c: &char| {
        depth += i32::from(c == '<') - i32::from(c == '>');
        depth <= 0 && c != '>'
    };
    let path: String = path.replace("->", "").chars().filter(is_outside_types).collect();
    path.rsplit("::").find(|name| !name.is_empty()).filter(|name| !name.starts_with('{')).map(String::from)
}

enum Owner {
    User,
    Dependency(String),
    /// The standard library, tokio and seedbed.
    Plumbing,
}

impl Source {
    /// The line, if it is known.
    pub(crate) fn line(self) -> Option<Location> {
        match self {
            Self::Line(location) => Some(location),
            Self::Function(_) => None,
        }
    }

    fn owner(&self) -> Owner {
        const CRATES: [&str; 11] = [
            "",
            "std",
            "core",
            "alloc",
            "tokio",
            "mio",
            "seedbed_exec",
            "seedbed_host",
            "seedbed_kernel",
            "seedbed_machine",
            "seedbed_sim",
        ];
        match self {
            Self::Function(name) if CRATES.contains(&executable::crate_of(name)) => Owner::Plumbing,
            Self::Line(at) if is_file_of_plumbing(&at.file) => Owner::Plumbing,
            Self::Line(at) => at.dependency().map_or(Owner::User, |name| Owner::Dependency(name.into())),
            Self::Function(_) => Owner::User,
        }
    }
}

/// Only a package's own folder counts, and none above it.
fn is_file_of_plumbing(path: &str) -> bool {
    const PACKAGES: [&str; 5] =
        ["seedbed-exec", "seedbed-host", "seedbed-kernel", "seedbed-machine", "seedbed-sim"];
    let folder = path.rsplit_once("/src/").and_then(|it| it.0.rsplit('/').next()).unwrap_or_default();
    let versioned =
        folder.rsplit_once('-').filter(|it| it.1.starts_with(char::is_numeric) && it.1.contains('.'));
    ["/rustc/", "/rust/deps/"].iter().any(|it| path.starts_with(it))
        || path.contains("/lib/rustlib/")
        || is_beside(path, file_of_core())
        || ["tokio-1.", "mio-1."].iter().any(|it| folder.starts_with(it))
        || PACKAGES.contains(&versioned.map_or(folder, |it| it.0))
}

/// A file of the standard library, as this compiler names it. Distributions keep it in folders of their own.
fn file_of_core() -> &'static str {
    // A call through a pointer has no caller to tell of, so this is where the function is defined.
    std::hint::black_box::<fn() -> &'static std::panic::Location<'static>>(std::panic::Location::caller)()
        .file()
}

/// Whether a path is in the source tree of the compiler that has this file of `core`.
fn is_beside(path: &str, file_of_core: &str) -> bool {
    let rest = file_of_core.rsplit_once("library/core/").and_then(|(tree, _)| path.strip_prefix(tree));
    rest.is_some_and(|rest| ["library/", "vendor/"].iter().any(|folder| rest.starts_with(folder)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folders_above_a_users_package_do_not_make_it_plumbing() {
        for folder in ["seedbed-sims", "seedbed-sim/node", "seedbed-host/src/node", "rustc", "tokio-1.x/node"]
        {
            assert!(!is_file_of_plumbing(&format!("/home/{folder}/src/lib.rs")), "{folder}");
        }
        for folder in [
            "/rustc/1a/library/core",
            "crates/seedbed-sim",
            "/src/a/seedbed-host-0.5.0",
            "/src/a/tokio-1.2.3",
        ] {
            assert!(is_file_of_plumbing(&format!("{folder}/src/a/b.rs")), "{folder}");
        }
    }

    #[test]
    fn the_standard_library_is_wherever_the_compiler_says() {
        assert!(file_of_core().contains("library/core/") && is_file_of_plumbing(file_of_core()));
        let core = "/usr/src/rustc-1.97.1/library/core/src/panic/location.rs";
        assert!(is_beside("/usr/src/rustc-1.97.1/library/std/src/thread/mod.rs", core));
        assert!(!is_beside("/usr/src/node/library/std/src/lib.rs", core));
    }

    #[test]
    fn a_refusal_names_each_dependency_on_the_way_once() {
        let frames = ["netlink-sys", "netlink-sys", "netdev", "netlink-sys", "netdev", "iroh"];
        let blame = Blame { source: None, dependencies: frames.map(String::from).into() };
        assert_eq!(
            blame.dependency_clause(),
            " in the dependency netlink-sys, reached through netdev, from iroh"
        );
    }
}
