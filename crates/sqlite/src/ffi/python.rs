//! The `autocommit` attribute of a connection that Python's `sqlite3` has opened.
//!
//! SQLite is not told of it. But Python shows each new connection's object to its audit hooks.
//! The attribute is read from the object's memory, since taking Python's lock while SQLite holds
//! the connection's mutex could deadlock with another thread.
//!
//! A program may refuse the hook, and a later Python may have other objects. A connection whose object
//! is not known is then taken to have `autocommit=False`, which at worst refuses a write.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    ffi::{CStr, c_char, c_int, c_ulong, c_void},
    mem::transmute,
    ops::RangeInclusive,
    ptr::null_mut,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Mutex, OnceLock, mpsc},
    thread,
    time::Duration,
};

use libsqlite3_sys as sys;

use super::{api, callers::symbol};

/// The releases whose objects are known to have [`Fields`]. The attribute is new in the first.
const VERSIONS: RangeInclusive<c_ulong> = 0x030C..=0x030F;
/// The longest header of an object, in words: that of a build without the global lock.
const HEADER_MAX: usize = 4;
/// How long a load waits for Python's lock.
const LOCK_WAIT: Duration = Duration::from_secs(2);
/// Gives a state in any thread of Python's, even while that lacks Python's lock.
const OWN_STATE: &CStr = c"PyGILState_GetThisThreadState";

/// How `pysqlite_Connection` goes on after its header.
#[repr(C)]
struct Fields {
    db: *mut sys::sqlite3,
    state: *const c_void,
    detect_types: c_int,
    isolation_level: *const c_char,
    autocommit: c_int,
}

type Hook = unsafe extern "C" fn(*const c_char, *mut c_void, *mut c_void) -> c_int;
type AddHook = unsafe extern "C" fn(Hook, *mut c_void) -> c_int;
type Clear = unsafe extern "C" fn();
type State = unsafe extern "C" fn() -> *mut c_void;
type Run = unsafe extern "C" fn(*const c_char) -> c_int;
type Lock = unsafe extern "C" fn() -> c_int;
type Unlock = unsafe extern "C" fn(c_int);
type Address = unsafe extern "C" fn(*mut c_void) -> *const Fields;
type GetItem = unsafe extern "C" fn(*mut c_void, isize) -> *mut c_void;

static GET_ITEM: OnceLock<GetItem> = OnceLock::new();
/// The address of each connection's [`Fields`], by its own. An object closes its connection before
/// it is freed, and an entry goes when the address is used again.
static OBJECTS: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());
/// Whether Python has the attribute, and has not shown the hook all its connections.
static IS_BLIND: AtomicBool = AtomicBool::new(false);
/// The connections whose transaction a failure has ended. It is set at the first such failure.
static LOST: OnceLock<Mutex<BTreeSet<usize>>> = OnceLock::new();

thread_local! {
    static LAST_OPENED: Cell<*mut sys::sqlite3> = const { Cell::new(null_mut()) };
}

/// Does nothing in any other process than such a Python.
pub(super) fn watch() {
    // A second load must not wait for the first, which needs Python's lock back from it.
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    if HAS_BEGUN.swap(true, Relaxed) {
        return;
    }
    unsafe {
        let version = symbol(c"Py_Version").cast::<c_ulong>().as_ref().map_or(0, |it| it >> 16);
        IS_BLIND.store(version >= *VERSIONS.start() && has_state(OWN_STATE), Relaxed);
        if VERSIONS.contains(&version)
            && let Some(add) =
                transmute::<*mut c_void, Option<AddHook>>(symbol(c"PySys_AddAuditHook"))
            && let Some(get) = transmute::<*mut c_void, Option<GetItem>>(symbol(c"PyTuple_GetItem"))
            && let Some(clear) = transmute::<*mut c_void, Option<Clear>>(symbol(c"PyErr_Clear"))
        {
            GET_ITEM.get_or_init(|| get);
            // Another hook may refuse this one, with an exception.
            if add(hear, null_mut()) != 0 { clear() } else { find_older() }
        }
    }
}

unsafe fn has_state(getter: &CStr) -> bool {
    unsafe {
        transmute::<*mut c_void, Option<State>>(symbol(getter)).is_some_and(|it| !it().is_null())
    }
}

/// Finds the connections that are open already, such as the one that loads us.
unsafe fn find_older() {
    let names = [c"PyThreadState_GetUnchecked", c"_PyThreadState_UncheckedGet"];
    unsafe {
        if names.into_iter().any(|name| has_state(name)) {
            show_connections();
        } else if has_state(OWN_STATE)
            && let Some(lock) = transmute::<*mut c_void, Option<Lock>>(symbol(c"PyGILState_Ensure"))
            && let Some(unlock) =
                transmute::<*mut c_void, Option<Unlock>>(symbol(c"PyGILState_Release"))
        {
            // A load from within SQL comes without Python's lock, whose holder may be waiting for
            // this connection. So another thread takes it, and finishes later if need be.
            let (is_working, ended) = mpsc::channel::<()>();
            _ = thread::Builder::new().spawn(move || {
                let state = lock();
                show_connections();
                unlock(state);
                drop(is_working);
            });
            _ = ended.recv_timeout(LOCK_WAIT);
        }
    }
}

/// Has Python show the hook every open connection. It needs Python's lock.
unsafe fn show_connections() {
    // With globals of its own, since the program may have given `id` or `type` another meaning.
    const SCRIPT: &CStr = c"__import__('builtins').exec(\"import gc, sys; [sys.audit(\
        'fencepost.older', id(it) + object.__basicsize__) \
        for module in [sys.modules.get('_sqlite3')] if module \
        for it in gc.get_objects() if issubclass(type(it), module.Connection)]; \
        sys.audit('fencepost.shown')\", {})";
    unsafe {
        if let Some(run) = transmute::<*mut c_void, Option<Run>>(symbol(c"PyRun_SimpleString")) {
            run(SCRIPT.as_ptr());
        }
    }
}

/// SQLite is opening a connection, for any driver.
pub(super) fn note_opening(db: *mut sys::sqlite3) {
    if GET_ITEM.get().is_some() || IS_BLIND.load(Relaxed) {
        OBJECTS.lock().unwrap().remove(&db.addr());
        note_lost_transaction(db, false);
        LAST_OPENED.set(db);
    }
}

pub(super) fn has_lost_transaction(db: *mut sys::sqlite3) -> bool {
    LOST.get().is_some_and(|lost| lost.lock().unwrap().contains(&db.addr()))
}

pub(super) fn note_lost_transaction(db: *mut sys::sqlite3, is_lost: bool) {
    if is_lost {
        LOST.get_or_init(Mutex::default).lock().unwrap().insert(db.addr());
    } else if let Some(lost) = LOST.get() {
        lost.lock().unwrap().remove(&db.addr());
    }
}

unsafe extern "C" fn hear(event: *const c_char, arguments: *mut c_void, _: *mut c_void) -> c_int {
    unsafe {
        let event = CStr::from_ptr(event);
        if event == c"sqlite3.connect/handle"
            && let db = LAST_OPENED.replace(null_mut())
            && !db.is_null()
            && let Some(get_item) = GET_ITEM.get()
            && let object = get_item(arguments, 0).cast::<*mut sys::sqlite3>()
            && !object.is_null()
            && let Some(fields) = (0..=HEADER_MAX).map(|at| object.add(at)).find(|at| **at == db)
        {
            OBJECTS.lock().unwrap().insert(db.addr(), fields.expose_provenance());
        } else if event == c"fencepost.older"
            && let Some(get_item) = GET_ITEM.get()
            && let Some(address) =
                transmute::<*mut c_void, Option<Address>>(symbol(c"PyLong_AsVoidPtr"))
            && let fields = address(get_item(arguments, 0))
            && !fields.is_null()
        {
            OBJECTS.lock().unwrap().insert((*fields).db.addr(), fields.expose_provenance());
        } else if event == c"fencepost.shown" {
            IS_BLIND.store(false, Relaxed);
        }
    }
    0
}

/// Whether the connection may have `autocommit=False` at this moment.
pub(super) fn is_autocommit_off(db: *mut sys::sqlite3) -> bool {
    let Some(fields) = OBJECTS.lock().unwrap().get(&db.addr()).copied() else {
        return IS_BLIND.load(Relaxed);
    };
    let fields = std::ptr::with_exposed_provenance::<Fields>(fields);
    unsafe {
        // A statement can outlive a closed connection, whose object may then be gone.
        (api().sqlite3_errcode)(db) != sys::SQLITE_MISUSE
            && (&raw const (*fields).autocommit).read_volatile() == 0
    }
}
