//! The SQL functions. Each takes a schema's name as an optional last argument.

use std::{
    ffi::{CStr, c_char, c_int},
    ptr::{null, null_mut},
    slice,
};

use fencepost_client::Lsn;
use libsqlite3_sys as sys;

use super::{Connection, api, authorizer, methods, savepoints, text};
use crate::{
    database::Database,
    fault::{Fault, Result},
};

enum Value {
    Lsn(Lsn),
    Text(Option<String>),
}

struct Function {
    name: &'static CStr,
    /// 0 or 1, without the schema.
    arguments: usize,
    run: fn(&mut Database, Option<String>) -> Result<Value>,
}

static FUNCTIONS: [Function; 4] = [
    Function { name: c"fencepost_lsn", arguments: 0, run: |db, _| Ok(Value::Lsn(db.lsn())) },
    Function { name: c"fencepost_head", arguments: 0, run: |db, _| db.head().map(Value::Lsn) },
    Function {
        name: c"fencepost_note",
        arguments: 1,
        run: |db, note| db.set_note(note.clone().unwrap_or_default()).map(|()| Value::Text(note)),
    },
    Function {
        name: c"fencepost_error",
        arguments: 0,
        run: |db, _| Ok(Value::Text(db.last_error.clone())),
    },
];

pub unsafe fn register_everywhere(db: *mut sys::sqlite3) -> c_int {
    unsafe {
        match (api().sqlite3_auto_extension)(opening) {
            sys::SQLITE_OK => register(db),
            failed => failed,
        }
    }
}

unsafe extern "C" fn opening(
    db: *mut sys::sqlite3,
    _: *mut *mut c_char,
    _: *const sys::sqlite3_api_routines,
) -> c_int {
    Connection::of(&db).take_failed_release();
    unsafe {
        learn_encoding(db);
        authorizer::install(db);
        register(db)
    }
}

/// Until it has seen a schema, a newer SQLite loads that for any query, to learn the text encoding.
/// So that `SELECT fencepost_error()` needs no node, it sees one now, and forgets all else of it.
unsafe fn learn_encoding(db: *mut sys::sqlite3) {
    unsafe {
        if !volume(db, null()).is_ok_and(Database::begin_opening) {
            return;
        }
        for sql in [c"SELECT 1", c"PRAGMA writable_schema = RESET"] {
            // The program's first statement would meet the same failure, and is the one to report it.
            if let Ok(statement) = Connection::of(&db).prepare(sql) {
                (api().sqlite3_finalize)(statement);
            }
        }
        volume(db, null()).into_iter().for_each(Database::end_opening);
    }
}

unsafe fn register(db: *mut sys::sqlite3) -> c_int {
    let create = |function: &Function, schemas: usize| unsafe {
        (api().sqlite3_create_function_v2)(
            db,
            function.name.as_ptr(),
            (function.arguments + schemas) as c_int,
            sys::SQLITE_UTF8 | sys::SQLITE_DIRECTONLY,
            std::ptr::from_ref(function).cast_mut().cast(),
            call,
            None,
            None,
            None,
        )
    };
    let codes = FUNCTIONS.iter().flat_map(|function| [0, 1].map(|n| create(function, n)));
    let mut codes = codes.chain([unsafe { savepoints::install(db) }]);
    // Busy means that they are there already, and that a statement is loading the extension again.
    let failed = codes.find(|code| ![sys::SQLITE_OK, sys::SQLITE_BUSY].contains(code));
    failed.unwrap_or(sys::SQLITE_OK)
}

unsafe extern "C" fn call(
    context: *mut sys::sqlite3_context,
    count: c_int,
    values: *mut *mut sys::sqlite3_value,
) {
    unsafe {
        let function = &*(api().sqlite3_user_data)(context).cast::<Function>();
        let values = if count == 0 { &[] } else { slice::from_raw_parts(values, count as usize) };
        let (arguments, schema) = values.split_at(function.arguments);
        let first =
            |values: &[_]| values.first().map_or(null(), |v| (api().sqlite3_value_text)(*v).cast());
        let volume = || volume((api().sqlite3_context_db_handle)(context), first(schema));
        let result = volume().and_then(|database| {
            if function.name == c"fencepost_note" {
                let connection = database.connection.clone();
                if database.lacks_lock_for_note() {
                    connection.take_write_lock()?;
                }
                connection.watch_savepoints()?;
            }
            (function.run)(volume()?, text(first(arguments)).map(Into::into))
        });
        match result {
            Ok(Value::Lsn(lsn)) => (api().sqlite3_result_int64)(context, lsn.0 as i64),
            Ok(Value::Text(None)) => (api().sqlite3_result_null)(context),
            Ok(Value::Text(Some(text))) => {
                let (start, length) = (text.as_ptr().cast(), text.len() as c_int);
                (api().sqlite3_result_text)(context, start, length, sys::SQLITE_TRANSIENT());
            }
            Err(Fault { code, message, .. }) => {
                (api().sqlite3_result_error)(
                    context,
                    message.as_ptr().cast(),
                    message.len() as c_int,
                );
                // The others would make SQLite roll back.
                if code & 0xff == sys::SQLITE_BUSY {
                    (api().sqlite3_result_error_code)(context, code);
                }
            }
        }
    }
}

/// A null `schema` is the main database.
unsafe fn volume<'a>(db: *mut sys::sqlite3, schema: *const c_char) -> Result<&'a mut Database> {
    unsafe {
        let mut handle: *mut sys::sqlite3_file = null_mut();
        let out = (&raw mut handle).cast();
        (api().sqlite3_file_control)(db, schema, sys::SQLITE_FCNTL_FILE_POINTER, out);
        methods::database(handle).ok_or_else(|| {
            let schema = text(schema).unwrap_or("main".into());
            Fault::refused(format!("the database {schema:?} is not a Fencepost volume"))
        })
    }
}
