//! What happened in a run: counts always, and a readable story on demand.

use std::cell::{Cell, RefCell};
use std::fmt::{self, Write};
use std::{collections::BTreeMap, sync::Once};

use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, prelude::*};

use super::now;

/// How often each kind of thing happened.
pub type Counts = BTreeMap<String, u64>;

/// The record of one run.
#[derive(Debug, Default)]
pub struct Trace {
    /// Faults, clients' outcomes, and the engine's log messages.
    pub counts: Counts,
    /// One line for each event, if the story was asked for.
    pub story: String,
    /// The promises that were broken.
    pub violations: Vec<String>,
}

type Listener = Box<dyn Fn(Level, &str, &str)>;

thread_local! {
    static TRACE: RefCell<Trace> = RefCell::default();
    static TELLS: Cell<bool> = const { Cell::new(false) };
    static LISTENER: RefCell<Option<Listener>> = const { RefCell::new(None) };
    static OPEN: Cell<bool> = const { Cell::new(false) };
    pub(super) static NODE: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Records `run`, which simulates on this thread.
pub fn record(tells_story: bool, run: impl FnOnce()) -> Trace {
    static SUBSCRIBE: Once = Once::new();
    SUBSCRIBE.call_once(|| {
        let filter = Targets::new().with_target("fencepost", Level::TRACE);
        tracing_subscriber::registry().with(EngineLog.with_filter(filter)).init();
    });
    TELLS.set(tells_story);
    OPEN.set(true);
    NODE.set(None);
    run();
    TRACE.take()
}

pub(super) fn close() {
    TELLS.set(false);
    LISTENER.set(None);
    OPEN.set(false);
}

/// Adds a line to the story.
pub fn tell(what: fmt::Arguments<'_>) {
    if TELLS.get() {
        TRACE.with_borrow_mut(|trace| trace.story.push_str(&line(what)));
    }
}

/// A line of a story, with its time and node.
pub fn line(what: fmt::Arguments<'_>) -> String {
    let who = NODE.get().map_or("  ".into(), |node| format!("n{node}"));
    format!("{:8.3} {who} {what}\n", now().as_secs_f64())
}

/// Shows `listener` each line of the engine's log for the rest of this run: its level, its message,
/// and its fields as ` name=value`.
pub fn listen(listener: impl Fn(Level, &str, &str) + 'static) {
    LISTENER.set(Some(Box::new(listener)));
}

/// Counts one occurrence.
pub fn count(what: &str) {
    add(what, 1);
}

/// Counts several.
pub fn add(what: &str, more: u64) {
    TRACE.with_borrow_mut(|trace| match trace.counts.get_mut(what) {
        Some(count) => *count += more,
        None => drop(trace.counts.insert(what.into(), more)),
    });
}

/// How often something has happened so far.
pub fn counted(what: &str) -> u64 {
    TRACE.with_borrow(|trace| trace.counts.get(what).copied().unwrap_or(0))
}

/// How often each kind of thing has happened so far.
pub fn counts() -> Counts {
    TRACE.with_borrow(|trace| trace.counts.clone())
}

/// Fails the run, which goes on to its end.
pub fn violation(what: impl fmt::Display) {
    let what = what.to_string();
    tell(format_args!("VIOLATION: {what}"));
    TRACE.with_borrow_mut(|trace| trace.violations.push(what));
}

struct EngineLog;

impl<S: Subscriber> Layer<S> for EngineLog {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let level = *event.metadata().level();
        let counts = OPEN.get() && level <= Level::DEBUG;
        if !counts && !TELLS.get() {
            return;
        }
        let (mut message, mut fields) = (String::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(message, "{value:?}"),
                name if TELLS.get() || LISTENER.with_borrow(Option::is_some) => {
                    write!(fields, " {name}={value:?}")
                }
                _ => Ok(()),
            };
        });
        if counts {
            count(&message);
        }
        LISTENER.with_borrow(|listener| {
            listener.iter().for_each(|hear| hear(level, &message, &fields))
        });
        tell(format_args!("{level} {message}{fields}"));
    }
}
