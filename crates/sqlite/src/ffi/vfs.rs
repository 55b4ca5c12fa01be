//! The VFS. A name with a slash, or no name, is a local file, and goes to the default VFS:
//! SQLite opens temporary files, attachments and `VACUUM INTO` through the main database's VFS.

use std::{
    ffi::{CStr, c_char, c_int},
    ptr::null,
    sync::OnceLock,
};

use fencepost_dbfile::file::{Handle, install};
use libsqlite3_sys as sys;

use super::{api, methods, report, text};
use crate::{
    database::Database,
    fault::{Fault, Result},
    journal::Journal,
    options::Options,
    process::two_databases,
};

const NAME: &CStr = c"fencepost";

type FullPathname =
    unsafe extern "C" fn(*mut sys::sqlite3_vfs, *const c_char, c_int, *mut c_char) -> c_int;

/// The default VFS's own method, which [`refuse_uri`] has replaced.
static LOCAL_PATHNAME: OnceLock<FullPathname> = OnceLock::new();

pub unsafe fn register() -> c_int {
    unsafe {
        if !(api().sqlite3_vfs_find)(NAME.as_ptr()).is_null() {
            return sys::SQLITE_OK;
        }
        let local = (api().sqlite3_vfs_find)(null());
        let Some(&default) = local.as_ref() else { return sys::SQLITE_ERROR };
        // The clock, sleep, randomness and library loading stay the default's.
        let vfs = sys::sqlite3_vfs {
            iVersion: default.iVersion.min(2),
            szOsFile: default.szOsFile.max(size_of::<Handle<Database>>() as c_int),
            zName: NAME.as_ptr(),
            pAppData: local.cast(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xFullPathname: Some(full_pathname),
            ..default
        };
        if let Some(own) = default.xFullPathname {
            LOCAL_PATHNAME.get_or_init(|| own);
            (*local).xFullPathname = Some(refuse_uri);
        }
        (api().sqlite3_vfs_register)(Box::leak(Box::new(vfs)), 0)
    }
}

/// Stands in the default VFS, where a connection that has URIs turned off would make a file of a
/// volume's URI, and commit to that.
unsafe extern "C" fn refuse_uri(
    vfs: *mut sys::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    out: *mut c_char,
) -> c_int {
    unsafe {
        let uri =
            text(name).filter(|name| name.starts_with("file:") && name.contains("vfs=fencepost"));
        if let Some(uri) = uri {
            let message = "this connection takes a volume's URI for a file's name; turn URIs on, as by \
                           uri=True in Python or SQLITE_USE_URI=1 for better-sqlite3";
            // The parameters may have a token.
            let start = uri.split('?').next().unwrap_or_default();
            return report(start, &Fault::new(sys::SQLITE_CANTOPEN, message));
        }
        LOCAL_PATHNAME.get().map_or(sys::SQLITE_ERROR, |own| own(vfs, name, capacity, out))
    }
}

/// Calls the default VFS.
macro_rules! local {
    ($vfs:ident.$method:ident($($argument:expr),*)) => {{
        let local = (*$vfs).pAppData.cast::<sys::sqlite3_vfs>();
        (*local).$method.map_or(sys::SQLITE_ERROR, |method| method(local, $($argument),*))
    }};
}

unsafe fn is_local(name: *const c_char) -> bool {
    unsafe { text(name) }.is_none_or(|name| name.contains('/'))
}

unsafe extern "C" fn open(
    vfs: *mut sys::sqlite3_vfs,
    name: *const c_char,
    file: *mut sys::sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    unsafe {
        (*file).pMethods = null();
        let is_database = flags & sys::SQLITE_OPEN_MAIN_DB != 0;
        let asks_for_vfs = || !(api().sqlite3_uri_parameter)(name, c"vfs".as_ptr()).is_null();
        if is_local(name) && !(is_database && asks_for_vfs()) {
            return local!(vfs.xOpen(name, file, flags, out_flags));
        }
        let opened = if is_database {
            open_database(name, file, flags)
        } else if flags & sys::SQLITE_OPEN_MAIN_JOURNAL != 0 {
            Journal::new().map(|journal| install(file, &methods::JOURNAL, journal)).map(|()| flags)
        } else {
            // What is left is the super-journal of a commit to several databases.
            Err(two_databases())
        };
        match opened {
            Ok(flags) => {
                out_flags.as_mut().into_iter().for_each(|out| *out = flags);
                sys::SQLITE_OK
            }
            Err(fault) => {
                let fault = Fault::new(sys::SQLITE_CANTOPEN, fault.message);
                report(&text(name).unwrap_or_default(), &fault)
            }
        }
    }
}

/// Returns the flags with which it was opened.
unsafe fn open_database(
    name: *const c_char,
    file: *mut sys::sqlite3_file,
    flags: c_int,
) -> Result<c_int> {
    let parameter = |index| unsafe {
        let key = (api().sqlite3_uri_key)(name, index);
        Some((text(key)?.into(), text((api().sqlite3_uri_parameter)(name, key))?.into()))
    };
    let parameters = (0..).map_while(parameter).collect();
    let options = Options::parse(&unsafe { text(name) }.unwrap_or_default(), parameters)?;
    let read_only = flags & sys::SQLITE_OPEN_READONLY != 0;
    let database = Database::open(options, read_only, flags & sys::SQLITE_OPEN_CREATE != 0)?;
    let flags = match database.is_read_only() {
        true => flags & !sys::SQLITE_OPEN_READWRITE | sys::SQLITE_OPEN_READONLY,
        false => flags,
    };
    unsafe { install(file, &methods::DATABASE, database) };
    Ok(flags)
}

unsafe extern "C" fn delete(vfs: *mut sys::sqlite3_vfs, name: *const c_char, sync: c_int) -> c_int {
    unsafe { if is_local(name) { local!(vfs.xDelete(name, sync)) } else { sys::SQLITE_OK } }
}

/// A volume never has a journal or a WAL left over.
unsafe extern "C" fn access(
    vfs: *mut sys::sqlite3_vfs,
    name: *const c_char,
    flags: c_int,
    found: *mut c_int,
) -> c_int {
    unsafe {
        *found = 0;
        if is_local(name) { local!(vfs.xAccess(name, flags, found)) } else { sys::SQLITE_OK }
    }
}

unsafe extern "C" fn full_pathname(
    vfs: *mut sys::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    out: *mut c_char,
) -> c_int {
    unsafe {
        if is_local(name) {
            return local!(vfs.xFullPathname(name, capacity, out));
        }
        // A name that does not fit is too long for a volume even when cut, and opening says so.
        let length = CStr::from_ptr(name).count_bytes().min(capacity as usize / 2);
        out.copy_from(name, length);
        out.add(length).write(0);
        sys::SQLITE_OK
    }
}
