//! A prepared statement.

use std::cell::OnceCell;
use std::ffi::c_int;
use std::slice;

use fencepost_concurrency::Shape;
use libsqlite3_sys as sys;

use super::{guard::Traits, out_of_memory, text};
use crate::Failure;
use crate::hrana::{Col, Value};
use crate::words::shape;

unsafe extern "C" {
    /// `sqlite-build` adds this to SQLite.
    fn fencepost_can_raise(statement: *mut sys::sqlite3_stmt) -> c_int;
}

/// It must be dropped before its connection.
pub struct Statement {
    pub(super) raw: *mut sys::sqlite3_stmt,
    pub(super) is_reusable: bool,
    /// The table that it drops, if foreign keys make that reach other tables.
    pub cascades_from: Option<String>,
    pub traits: Traits,
    /// Whether it stands in for libSQL's `BEGIN READONLY`.
    pub begins_read_only: bool,
    /// See [`lengths`](super::lengths).
    pub(super) value_bytes_max: usize,
    pub(super) shape: OnceCell<Option<Shape>>,
}

impl Statement {
    pub fn sql(&self) -> std::borrow::Cow<'_, str> {
        unsafe { text(sys::sqlite3_sql(self.raw)).unwrap_or_default() }
    }

    /// That of its [text](shape).
    pub fn shape(&self) -> Option<Shape> {
        *self.shape.get_or_init(|| shape(&self.sql()))
    }

    /// Whether one of its triggers has a `RAISE`.
    pub fn can_raise(&self) -> bool {
        unsafe { fencepost_can_raise(self.raw) != 0 }
    }

    pub fn is_read_only(&self) -> bool {
        unsafe { sys::sqlite3_stmt_readonly(self.raw) != 0 }
    }

    pub fn writes(&self) -> bool {
        !self.is_read_only() && !self.is_explain()
    }

    pub fn is_explain(&self) -> bool {
        unsafe { sys::sqlite3_stmt_isexplain(self.raw) != 0 }
    }

    pub fn is_pragma_with_results(&self) -> bool {
        !self.is_reusable && self.is_read_only() && self.column_count() > 0
    }

    pub fn parameter_count(&self) -> usize {
        unsafe { sys::sqlite3_bind_parameter_count(self.raw) as usize }
    }

    /// With its first character, such as `:`. Parameters count from 0.
    pub fn parameter_name(&self, index: usize) -> Option<String> {
        unsafe {
            text(sys::sqlite3_bind_parameter_name(self.raw, index as c_int + 1)).map(Into::into)
        }
    }

    pub fn columns(&self) -> Vec<Col> {
        let column = |index| unsafe {
            Col {
                name: text(sys::sqlite3_column_name(self.raw, index)).map(Into::into),
                decltype: text(sys::sqlite3_column_decltype(self.raw, index)).map(Into::into),
            }
        };
        (0..self.column_count()).map(column).collect()
    }

    pub fn column_count(&self) -> c_int {
        unsafe { sys::sqlite3_column_count(self.raw) }
    }

    /// Gives SQLite's result code.
    pub(super) fn bind(&mut self, index: usize, value: &Value) -> c_int {
        let (raw, index, copy) = (self.raw, index as c_int + 1, sys::SQLITE_TRANSIENT());
        unsafe {
            match value {
                Value::None | Value::Null => sys::sqlite3_bind_null(raw, index),
                Value::Integer { value } => sys::sqlite3_bind_int64(raw, index, *value),
                Value::Float { value } => sys::sqlite3_bind_double(raw, index, *value),
                Value::Text { value } => {
                    let (start, length) = (value.as_ptr().cast(), value.len() as u64);
                    sys::sqlite3_bind_text64(
                        raw,
                        index,
                        start,
                        length,
                        copy,
                        sys::SQLITE_UTF8 as u8,
                    )
                }
                Value::Blob { value } => {
                    let (start, length) = (value.as_ptr().cast(), value.len() as u64);
                    sys::sqlite3_bind_blob64(raw, index, start, length, copy)
                }
            }
        }
    }

    /// A value of the current row, unless JSON would change it.
    pub fn value(&mut self, column: c_int) -> Result<Value, Failure> {
        unsafe {
            let bytes = |start: *const u8| {
                let length = sys::sqlite3_column_bytes(self.raw, column) as usize;
                (!start.is_null())
                    .then(|| slice::from_raw_parts(start, length))
                    .ok_or_else(out_of_memory)
            };
            Ok(match sys::sqlite3_column_type(self.raw, column) {
                sys::SQLITE_INTEGER => {
                    Value::Integer { value: sys::sqlite3_column_int64(self.raw, column) }
                }
                sys::SQLITE_FLOAT => match sys::sqlite3_column_double(self.raw, column) {
                    value if value.is_finite() => Value::Float { value },
                    _ => return Err(Failure::not_json("infinite", "TEXT")),
                },
                sys::SQLITE_TEXT => {
                    let text = bytes(sys::sqlite3_column_text(self.raw, column))?;
                    let invalid = |_| Failure::not_json("text that is not UTF-8", "BLOB");
                    Value::Text { value: str::from_utf8(text).map_err(invalid)?.into() }
                }
                sys::SQLITE_BLOB if sys::sqlite3_column_bytes(self.raw, column) == 0 => {
                    Value::Blob { value: Default::default() }
                }
                sys::SQLITE_BLOB => {
                    let blob = bytes(sys::sqlite3_column_blob(self.raw, column).cast())?;
                    Value::Blob { value: blob.to_vec().into() }
                }
                _ => Value::Null,
            })
        }
    }
}

impl Drop for Statement {
    fn drop(&mut self) {
        unsafe { sys::sqlite3_finalize(self.raw) };
    }
}
