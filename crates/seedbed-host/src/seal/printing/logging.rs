//! Printing the `tracing` events that `RUST_LOG` asks for.
//!
//! An attempt that decides a verdict has no filter. The seal then installs nothing, so a log line is
//! evaluated and formatted just when the node's own subscriber or logger wants it.
//!
//! A replay for printing puts a [`Printer`] in front of the node's global subscriber. Evaluating more
//! lines runs more of the node's code, so the runner checks the hash of such a replay.
//!
//! An adapter that [overhears](overhear) some events needs the printer's place too, and so installs one that prints nothing.
//! `tracing` is then told that no subscriber has been set, until the node sets one.

use std::any::TypeId;
use std::cell::{Cell, OnceCell};
use std::ffi::OsString;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::{mem, ptr};

use tracing::field::Field;
use tracing::span::{self, Attributes, Id};
use tracing::subscriber::{Interest, NoSubscriber};
use tracing::{Dispatch, Event, Level, Metadata, Subscriber, dispatcher};
use tracing_core::span::Current;
use tracing_subscriber::filter::{LevelFilter, Targets};

use super::output;
use crate::seal::interruptibility::{Interruptibility, uninterrupted};
use crate::seal::memory::thread_record::Record;
use crate::seal::outside::outside;
use crate::seal::state::seal_state;
use crate::seal::symbols::executable::Executable;

/// How many subscribers fit in `tracing`'s list of them before it first grows.
const SUBSCRIBER_LIST_CAPACITY: usize = 4;

/// The id of a span that is opened before the node has a subscriber, without asking whether it is wanted as the macros do.
const UNOWNED_SPAN: u64 = u64::MAX;

seal_state! {
    /// The filter as it was written, and what it means.
    static FILTER: OnceCell<(String, Targets)> = OnceCell::new();
    static IS_FILTER_HIDDEN: Cell<bool> = Cell::new(false);
    /// The private static behind [`dispatcher::has_been_set`].
    static HAS_BEEN_SET: OnceCell<&'static AtomicBool> = OnceCell::new();
}

/// Finds the flag by which `tracing` knows that some subscriber has been set, as the byte of `statics` that setting one
/// changes and that it then reads. It leaves the statics as they were.
///
/// # Safety
/// The ranges must be mapped, and only this thread may use them.
pub(crate) unsafe fn locate_flag(statics: &[Range<usize>]) {
    let bytes = statics.iter().cloned().flatten().map(|address| address as *mut u8);
    // SAFETY: the caller's promise. What `tracing` allocates is only leaked.
    unsafe {
        let before = Vec::from_iter(bytes.clone().map(|byte| byte.read_volatile()));
        drop(dispatcher::set_default(&Dispatch::none()));
        for (byte, before) in bytes.zip(before).filter(|&(byte, before)| byte.read_volatile() != before) {
            byte.write_volatile(before);
            if !std::hint::black_box(dispatcher::has_been_set as fn() -> bool)() {
                HAS_BEEN_SET.get_or_init(|| AtomicBool::from_ptr(byte.cast()));
            }
        }
    }
}

/// Has `tracing` behave as it does with no subscriber: it passes its lines to the `log` crate, and disables spans.
fn deny_subscriber() {
    HAS_BEEN_SET.get().expect("the server has found the flag").store(false, Relaxed);
}

/// Chooses the events to print. A filter that does not parse is reported, and prints none.
pub(crate) fn set_filter(filter: &str) {
    match filter.parse() {
        Ok(targets) if max_level(&targets) == LevelFilter::OFF => {}
        Ok(targets) => _ = FILTER.set((filter.into(), targets)),
        Err(error) => output::print(format!("ignoring the log filter `{filter}`: {error}\n").as_bytes()),
    }
}

/// Keeps the filter out of the nodes' environment. A node's own logger that obeyed it would allocate and read the clock,
/// and so move the points at which a schedule stalls threads.
pub(crate) fn hide_filter() {
    IS_FILTER_HIDDEN.set(true);
}

fn max_level(filter: &Targets) -> LevelFilter {
    filter.iter().map(|(_, level)| level).chain(filter.default_level()).max().unwrap_or(LevelFilter::OFF)
}

/// The running boot's environment before the filter was put in it.
static GIVEN_ENVIRONMENT: OnceLock<Vec<(OsString, OsString)>> = OnceLock::new();

/// The environment of a boot that has just begun, which is the same with a filter as without.
pub fn environment() -> Vec<(OsString, OsString)> {
    GIVEN_ENVIRONMENT.get().cloned().unwrap_or_else(|| std::env::vars_os().collect())
}

/// If there is a filter, starts printing the events of whoever owns the live thread-locals.
///
/// The printer is the thread's subscriber, which leaves the place of the global one free for the node's own.
pub(crate) fn start() {
    let Some((text, filter)) = FILTER.get() else { return };
    outside(|| {
        // The node's own logger may take its level from here, as `env_logger` does.
        if !IS_FILTER_HIDDEN.get() {
            GIVEN_ENVIRONMENT.get_or_init(environment);
            // SAFETY: no other thread runs.
            unsafe { std::env::set_var("RUST_LOG", text) };
        }
        install(Some(filter));
    });
}

/// Puts a printer in front of the subscriber that this thread has now, or else of the global one. Call it [`outside`].
fn install(filter: Option<&'static Targets>) {
    // `tracing` can pass its lines to the `log` crate, and stops at the first subscriber.
    let feeds_log = tracing::if_log_enabled!(Level::ERROR, { true } else { false });
    let is_first = !dispatcher::has_been_set();
    let has_subscriber = LevelFilter::current() != LevelFilter::OFF;
    let printer = || {
        let (new_thread, own, may_have_own) = (ThreadLocals::save(), OnceLock::new(), AtomicBool::new(false));
        Dispatch::new(Printer { filter, feeds_log, is_first, new_thread, own, may_have_own })
    };
    // The node's first subscriber makes `tracing` allocate its list of subscribers, which is a point. Filling that
    // list has it allocate then too.
    (1..SUBSCRIBER_LIST_CAPACITY).for_each(|_| mem::forget(printer()));
    let dispatch = printer();
    let printer: &Printer = dispatch.downcast_ref().expect("it has just been made");
    printer.may_have_own.store(has_subscriber, Relaxed);
    printer.own();
    set_for_threads(dispatch);
}

/// What an adapter wants of the running boot's events.
pub(crate) struct Listener {
    pub wants: Box<dyn Fn(&Metadata<'_>) -> bool + Send + Sync>,
    pub hear: Box<dyn Fn(&Event<'_>) + Send + Sync>,
}

static LISTENER: OnceLock<Listener> = OnceLock::new();

/// Gives `listener` the events that it wants from this thread and later ones, and leaves the node's own logging as it is.
pub(crate) fn overhear(listener: Listener) {
    assert!(LISTENER.set(listener).is_ok(), "a boot can have only one listener to its log");
    outside(|| {
        if dispatcher::get_default(Dispatch::is::<Printer>) {
            tracing::callsite::rebuild_interest_cache();
        } else {
            install(FILTER.get().map(|(_, filter)| filter));
        }
        dispatcher::get_default(|dispatch| {
            if dispatch.downcast_ref().is_some_and(|it: &Printer| it.is_first && it.own().is_none()) {
                deny_subscriber();
            }
        });
    });
}

fn listener_for(metadata: &Metadata<'_>) -> Option<&'static Listener> {
    LISTENER.get().filter(|listener| metadata.is_event() && (listener.wants)(metadata))
}

/// The subscriber that each of the running boot's threads starts with.
static FOR_THREADS: Mutex<Option<Dispatch>> = Mutex::new(None);

/// Makes `subscriber` that of this thread, and of the threads that start from now on.
pub(crate) fn set_for_threads(subscriber: Dispatch) {
    // The one that it replaces may be the printer, whose end must not depend on the filter.
    mem::forget(FOR_THREADS.lock().expect("nothing panics with the lock").replace(subscriber));
    start_thread();
}

/// Gives the running thread that subscriber, if there is one.
pub(crate) fn start_thread() {
    outside(|| {
        let subscriber = FOR_THREADS.lock().expect("nothing panics with the lock");
        let is_denied = !dispatcher::has_been_set() && LISTENER.get().is_some();
        mem::forget(subscriber.as_ref().map(dispatcher::set_default));
        if is_denied && subscriber.as_ref().is_some_and(Dispatch::is::<Printer>) {
            deny_subscriber();
        }
    });
}

thread_local! {
    /// Present while this thread evaluates a line that only the printer wants.
    static BEFORE_LINE: Cell<Option<Interruptibility>> = const { Cell::new(None) };
}

/// Passes everything on to the node's own global subscriber or logger, and prints the other events that the filter admits.
struct Printer {
    filter: Option<&'static Targets>,
    /// Whether the node's logger would get the lines, if there were no subscriber at all.
    feeds_log: bool,
    /// Whether the node had set no subscriber before it.
    is_first: bool,
    /// The thread-locals from before the printer was installed.
    new_thread: ThreadLocals,
    own: OnceLock<Dispatch>,
    /// Whether the node has made any subscriber. Looking for its global one costs too much to do for every line.
    may_have_own: AtomicBool,
}

impl Printer {
    /// The node's own global subscriber. `tracing` shows it only to a thread that has no subscriber.
    fn own(&self) -> Option<&Dispatch> {
        if self.own.get().is_none() && self.may_have_own.load(Relaxed) {
            let global = outside(|| self.new_thread.during(|| dispatcher::get_default(Dispatch::clone)));
            if !global.is::<NoSubscriber>() {
                _ = self.own.set(global);
            }
        }
        self.own.get()
    }

    /// The node's subscriber, if it knows this span.
    fn owner_of(&self, span: &Id) -> Option<&Dispatch> {
        self.own().filter(|_| span.into_u64() != UNOWNED_SPAN)
    }

    fn admits(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
            && self.filter.is_some_and(|filter| filter.would_enable(metadata.target(), metadata.level()))
    }

    /// Whether `tracing` passes this line to the node's logger, and that wants it.
    fn is_for_logger(&self, metadata: &Metadata<'_>) -> bool {
        let level = match *metadata.level() {
            Level::ERROR => log::Level::Error,
            Level::WARN => log::Level::Warn,
            Level::INFO => log::Level::Info,
            Level::DEBUG => log::Level::Debug,
            Level::TRACE => log::Level::Trace,
        };
        let line = log::Metadata::builder().level(level).target(metadata.target()).build();
        self.feeds_log
            && !dispatcher::has_been_set()
            && level <= log::max_level()
            && log::logger().enabled(&line)
    }

    /// Whether the node's own subscriber wants this line.
    fn is_for_node(&self, metadata: &Metadata<'_>) -> bool {
        uninterrupted(|| self.own().is_some_and(|own| own.enabled(metadata)))
    }

    /// Whether the filter admits this line, and it is not left to the node's logger.
    fn prints(&self, metadata: &Metadata<'_>) -> bool {
        self.admits(metadata) && !uninterrupted(|| self.is_for_logger(metadata))
    }
}

impl Subscriber for Printer {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    // `tracing` asks whenever a subscriber is made, and raises this to the level of the node's own.
    fn max_level_hint(&self) -> Option<LevelFilter> {
        self.may_have_own.store(true, Relaxed);
        self.filter.filter(|_| LISTENER.get().is_none()).map(max_level)
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        if is_question(metadata) {
            return self.is_for_node(metadata);
        }
        let is_wanted = self.is_for_node(metadata) || listener_for(metadata).is_some();
        let is_printed = self.prints(metadata);
        if is_printed && !is_wanted {
            // The line's arguments are evaluated next, and only for printing, so no point may count until `event`.
            BEFORE_LINE.set(BEFORE_LINE.take().or_else(|| Some(Interruptibility::take())));
        }
        is_wanted || is_printed
    }

    fn event(&self, event: &Event<'_>) {
        let (is_admitted, printed_before) = (self.prints(event.metadata()), output::printed());
        let listener = listener_for(event.metadata());
        // `enabled` has asked the node's subscriber already, unless something else wants the event.
        let is_enabled = |own: &&Dispatch| uninterrupted(|| own.enabled(event.metadata()));
        if let Some(own) = self.own().filter(|own| (!is_admitted && listener.is_none()) || is_enabled(own)) {
            own.event(event);
        }
        listener.inspect(|listener| (listener.hear)(event));
        if is_admitted && output::printed() == printed_before {
            outside(|| output::print(line(event).as_bytes()));
        }
        if let Some(before) = BEFORE_LINE.take() {
            before.restore();
        }
    }

    fn new_span(&self, span: &Attributes<'_>) -> Id {
        match self.own() {
            None => Id::from_u64(UNOWNED_SPAN),
            Some(own) if span.parent().is_some_and(|parent| self.owner_of(parent).is_none()) => {
                own.new_span(&Attributes::new_root(span.metadata(), span.values()))
            }
            Some(own) => own.new_span(span),
        }
    }

    fn record(&self, span: &Id, values: &span::Record<'_>) {
        self.owner_of(span).inspect(|own| own.record(span, values));
    }

    fn record_follows_from(&self, span: &Id, follows: &Id) {
        self.owner_of(span).and(self.owner_of(follows)).inspect(|own| own.record_follows_from(span, follows));
    }

    fn enter(&self, span: &Id) {
        self.owner_of(span).inspect(|own| own.enter(span));
    }

    fn exit(&self, span: &Id) {
        self.owner_of(span).inspect(|own| own.exit(span));
    }

    fn clone_span(&self, span: &Id) -> Id {
        self.owner_of(span).map_or(span.clone(), |own| own.clone_span(span))
    }

    fn try_close(&self, span: Id) -> bool {
        self.owner_of(&span).is_some_and(|own| own.try_close(span))
    }

    fn current_span(&self) -> Current {
        self.own().map_or(Current::none(), Dispatch::current_span)
    }

    unsafe fn downcast_raw(&self, id: TypeId) -> Option<*const ()> {
        if id == TypeId::of::<Self>() {
            return Some(ptr::from_ref(self).cast());
        }
        match self.own() {
            // SAFETY: the caller's duties are the same, and a global subscriber lives for ever.
            Some(own) => unsafe { subscriber_of(own).downcast_raw(id) },
            None => (id == TypeId::of::<NoSubscriber>())
                .then(|| ptr::from_ref(&const { NoSubscriber::new() }).cast()),
        }
    }
}

/// Whether this is `enabled!` or one of its kin, which only a subscriber ever answers with yes.
fn is_question(metadata: &Metadata<'_>) -> bool {
    metadata.name().starts_with("enabled ")
}

/// The subscriber behind a dispatch, which itself can downcast only to a type that is known when it is compiled.
fn subscriber_of(dispatch: &Dispatch) -> &dyn Subscriber {
    /// The only field of a `Dispatch`, as `tracing-core` has defined it since 0.1.31.
    #[expect(dead_code, reason = "only `tracing-core` makes one")]
    enum Kind {
        Global(&'static (dyn Subscriber + Send + Sync)),
        Scoped(Arc<dyn Subscriber + Send + Sync>),
    }
    const { assert!(size_of::<Kind>() == size_of::<Dispatch>()) };
    // SAFETY: one compiler lays out the same definition in the same way. `the_subscribers_parts_can_be_reached` checks that.
    match unsafe { &*ptr::from_ref(dispatch).cast::<Kind>() } {
        Kind::Global(subscriber) => *subscriber,
        Kind::Scoped(subscriber) => &**subscriber,
    }
}

fn line(event: &Event<'_>) -> String {
    let metadata = event.metadata();
    format!("{:>5} {}: {}\n", metadata.level(), metadata.target(), text(event))
}

/// An event's fields, as a line shows them.
fn text(event: &Event<'_>) -> impl fmt::Display {
    fmt::from_fn(move |f| {
        let (mut gap, mut result) = ("", Ok(()));
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            result = result.and(match field.name() {
                "message" => write!(f, "{gap}{value:?}"),
                name => write!(f, "{gap}{name}={value:?}"),
            });
            gap = " ";
        });
        result
    })
}

/// A copy of the executable's thread-locals.
struct ThreadLocals {
    block: Range<usize>,
    bytes: Vec<mem::MaybeUninit<u8>>,
}

impl ThreadLocals {
    fn save() -> Self {
        let block = Executable::locate().thread_locals();
        // SAFETY: the block is this thread's, and any bytes are a valid `MaybeUninit`.
        let bytes = unsafe { std::slice::from_raw_parts(block.start as *const _, block.len()) }.to_vec();
        Self { block, bytes }
    }

    /// Runs `code` with the copy in place of the live thread-locals, and forgets what it does to them.
    fn during<R>(&self, code: fn() -> R) -> R {
        let mut bytes = self.bytes.clone();
        // SAFETY: the copy was taken from this block of the same boot. The live values are back before
        // the caller, who alone may refer to them, goes on.
        let mut swap = || unsafe {
            ptr::swap_nonoverlapping(
                Record::selected().own_copy_of(self.block.start) as _,
                bytes.as_mut_ptr(),
                bytes.len(),
            )
        };
        swap();
        // The compiler must not keep a thread-local in a register across the swaps.
        let result = std::hint::black_box(code)();
        swap();
        result
    }
}
