//! The functions of the SQLite that loaded the extension.
//!
//! SQLite hands an extension a table of function pointers, and every call goes through it. Only
//! types and constants come from `libsqlite3_sys`: its functions are those of a bundled copy, which
//! knows nothing of the application's connections.

use std::{
    ffi::{c_char, c_int, c_void},
    sync::OnceLock,
};

use libsqlite3_sys::{
    self as sys, sqlite3, sqlite3_context, sqlite3_destructor_type, sqlite3_stmt, sqlite3_value,
    sqlite3_vfs,
};

use crate::fault::{Fault, Result};

const VERSION_MIN: c_int = 3_034_000;
const LIBVERSION_NUMBER: usize = 67;
const DB_NAME: usize = 264;
/// The first release whose table has that one.
const LONG_TABLE_SINCE: c_int = 3_039_000;

type Table = *const sys::sqlite3_api_routines;
type EntryPoint = unsafe extern "C" fn(*mut sqlite3, *mut *mut c_char, Table) -> c_int;
type Scalar = unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);
type BusyHandler = unsafe extern "C" fn(*mut c_void, c_int) -> c_int;
type Name = *const c_char;
pub type Authorizer = unsafe extern "C" fn(*mut c_void, c_int, Name, Name, Name, Name) -> c_int;
type DbName = unsafe extern "C" fn(*mut sqlite3, c_int) -> *const c_char;
type Unused = Option<unsafe extern "C" fn()>;

/// Each line has a function's index in `sqlite3_api_routines` (sqlite3ext.h), which only ever grows.
macro_rules! routines {
    ($($index:literal $name:ident($($arguments:tt)*) $(-> $result:ty)?;)*) => {
        pub struct Routines {
            $(pub $name: unsafe extern "C" fn($($arguments)*) $(-> $result)?,)*
            pub sqlite3_db_name: Option<DbName>,
            pub version: c_int,
        }

        impl Routines {
            unsafe fn read(table: Table, version: c_int) -> Self {
                unsafe {
                    let is_long = version >= LONG_TABLE_SINCE;
                    Self {
                        $($name: entry(table, $index),)*
                        sqlite3_db_name: is_long.then(|| entry(table, DB_NAME)),
                        version,
                    }
                }
            }

            /// Whether each index leads to the function of that name in the bundled SQLite.
            #[cfg(test)]
            fn assert_are_the_bundled(&self) {
                $(assert_eq!(self.$name as *const (), sys::$name as *const (), stringify!($name));)*
                assert_eq!(self.sqlite3_db_name.unwrap() as *const (), sys::sqlite3_db_name as _);
            }
        }
    };
}

routines! {
    3 sqlite3_bind_double(*mut sqlite3_stmt, c_int, f64) -> c_int;
    10 sqlite3_bind_text(
        *mut sqlite3_stmt, c_int, *const c_char, c_int, sqlite3_destructor_type
    ) -> c_int;
    13 sqlite3_busy_handler(*mut sqlite3, BusyHandler, *mut c_void) -> c_int;
    14 sqlite3_busy_timeout(*mut sqlite3, c_int) -> c_int;
    16 sqlite3_close(*mut sqlite3) -> c_int;
    22 sqlite3_column_count(*mut sqlite3_stmt) -> c_int;
    27 sqlite3_column_double(*mut sqlite3_stmt, c_int) -> f64;
    36 sqlite3_column_text(*mut sqlite3_stmt, c_int) -> *const u8;
    48 sqlite3_data_count(*mut sqlite3_stmt) -> c_int;
    50 sqlite3_declare_vtab(*mut sqlite3, *const c_char) -> c_int;
    53 sqlite3_errmsg(*mut sqlite3) -> *const c_char;
    57 sqlite3_finalize(*mut sqlite3_stmt) -> c_int;
    60 sqlite3_get_autocommit(*mut sqlite3) -> c_int;
    64 sqlite3_interrupt(*mut sqlite3);
    65 sqlite3_last_insert_rowid(*mut sqlite3) -> i64;
    70 sqlite3_open(*const c_char, *mut *mut sqlite3) -> c_int;
    77 sqlite3_reset(*mut sqlite3_stmt) -> c_int;
    80 sqlite3_result_error(*mut sqlite3_context, *const c_char, c_int);
    83 sqlite3_result_int64(*mut sqlite3_context, i64);
    84 sqlite3_result_null(*mut sqlite3_context);
    85 sqlite3_result_text(*mut sqlite3_context, *const c_char, c_int, sqlite3_destructor_type);
    91 sqlite3_set_authorizer(*mut sqlite3, Authorizer, *mut c_void) -> c_int;
    94 sqlite3_step(*mut sqlite3_stmt) -> c_int;
    101 sqlite3_user_data(*mut sqlite3_context) -> *mut c_void;
    109 sqlite3_value_text(*mut sqlite3_value) -> *const u8;
    116 sqlite3_prepare_v2(
        *mut sqlite3, *const c_char, c_int, *mut *mut sqlite3_stmt, *mut *const c_char
    ) -> c_int;
    119 sqlite3_create_module_v2(
        *mut sqlite3, Name, *const sys::sqlite3_module, *mut c_void, Unused
    ) -> c_int;
    127 sqlite3_file_control(*mut sqlite3, *const c_char, c_int, *mut c_void) -> c_int;
    141 sqlite3_vfs_find(*const c_char) -> *mut sqlite3_vfs;
    142 sqlite3_vfs_register(*mut sqlite3_vfs, c_int) -> c_int;
    146 sqlite3_result_error_code(*mut sqlite3_context, c_int);
    149 sqlite3_context_db_handle(*mut sqlite3_context) -> *mut sqlite3;
    150 sqlite3_extended_result_codes(*mut sqlite3, c_int) -> c_int;
    152 sqlite3_next_stmt(*mut sqlite3, *mut sqlite3_stmt) -> *mut sqlite3_stmt;
    153 sqlite3_sql(*mut sqlite3_stmt) -> *const c_char;
    162 sqlite3_create_function_v2(
        *mut sqlite3, *const c_char, c_int, c_int, *mut c_void, Scalar, Unused, Unused, Unused
    ) -> c_int;
    163 sqlite3_db_config(*mut sqlite3, c_int, ...) -> c_int;
    166 sqlite3_extended_errcode(*mut sqlite3) -> c_int;
    167 sqlite3_log(c_int, *const c_char, ...);
    170 sqlite3_stmt_status(*mut sqlite3_stmt, c_int, c_int) -> c_int;
    180 sqlite3_db_filename(*mut sqlite3, *const c_char) -> *const c_char;
    181 sqlite3_db_readonly(*mut sqlite3, *const c_char) -> c_int;
    184 sqlite3_stmt_busy(*mut sqlite3_stmt) -> c_int;
    185 sqlite3_stmt_readonly(*mut sqlite3_stmt) -> c_int;
    189 sqlite3_uri_parameter(*const c_char, *const c_char) -> *const c_char;
    192 sqlite3_auto_extension(EntryPoint) -> c_int;
    197 sqlite3_malloc64(u64) -> *mut c_void;
    198 sqlite3_msize(*mut c_void) -> u64;
    212 sqlite3_db_cacheflush(*mut sqlite3) -> c_int;
    216 sqlite3_set_last_insert_rowid(*mut sqlite3, i64);
    245 sqlite3_uri_key(*const c_char, c_int) -> *const c_char;
    252 sqlite3_txn_state(*mut sqlite3, *const c_char) -> c_int;
}

impl Routines {
    /// Whether an integrity check extends to virtual tables.
    pub fn checks_virtual_tables(&self) -> bool {
        self.version >= 3_044_000
    }
}

static ROUTINES: OnceLock<Routines> = OnceLock::new();

/// Keeps the functions of `table`. An older SQLite's table is too short to read.
pub unsafe fn load(table: Table) -> Result<()> {
    let version = unsafe { entry::<unsafe extern "C" fn() -> c_int>(table, LIBVERSION_NUMBER)() };
    if version < VERSION_MIN {
        return Err(Fault::refused("the extension needs SQLite 3.34 or later"));
    }
    let read = || unsafe { Routines::read(table, version) };
    if !std::ptr::fn_addr_eq(ROUTINES.get_or_init(read).sqlite3_step, read().sqlite3_step) {
        return Err(Fault::refused(
            "the extension already serves another copy of SQLite in this process; give this one a \
             copy of the extension's file, in another folder",
        ));
    }
    Ok(())
}

/// `None` until the extension is loaded.
pub fn loaded() -> Option<&'static Routines> {
    ROUTINES.get()
}

pub fn api() -> &'static Routines {
    loaded().expect("SQLite calls the extension only once it has loaded it")
}

unsafe fn entry<F>(table: Table, index: usize) -> F {
    unsafe { table.cast::<F>().add(index).read() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_index_leads_to_its_function() {
        unsafe extern "C" fn entry(_: *mut sqlite3, _: *mut *mut c_char, table: Table) -> c_int {
            unsafe { load(table) }.map_or_else(|fault| fault.code, |()| sys::SQLITE_OK)
        }
        unsafe {
            let mut db = std::ptr::null_mut();
            assert_eq!(sys::sqlite3_auto_extension(Some(entry)), sys::SQLITE_OK);
            assert_eq!(sys::sqlite3_open(c":memory:".as_ptr(), &mut db), sys::SQLITE_OK);
            sys::sqlite3_close(db);
        }
        api().assert_are_the_bundled();
    }
}
