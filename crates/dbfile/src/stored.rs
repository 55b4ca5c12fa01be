//! `STORED` columns whose expressions are not [listed](crate::expression), or have [rare values](crate::rare).
//!
//! Every `UPDATE` of a row works them out anew, but SQLite changes their indexes only if it sets a
//! column that they rest on. So such an index goes wrong unless the SQLite that updates a row agrees
//! with the one that wrote it. It belongs to the nodes, and needs their values in every row.

use std::collections::HashSet;

use crate::words::{folded, quoted, token_list};

/// Those of one table.
pub(crate) struct Stored {
    /// Any column that is not generated.
    plain: String,
    /// Holds for a row in which one of them has another value than this SQLite gives it.
    condition: String,
    /// They, and the virtual columns that may rest on them.
    names: HashSet<String>,
}

/// Statements for the rows in which another SQLite has stored values of its own.
pub struct Rewrite {
    /// Gives a row if there is one.
    pub query: String,
    /// Gives them the values of the SQLite that runs it.
    pub update: String,
}

impl Stored {
    /// `values` has each one's name and expression. `None` if there is none.
    pub fn new<'a>(
        plain: &str,
        values: impl Iterator<Item = (&'a str, &'a [&'a str])>,
        names: impl Iterator<Item = String>,
    ) -> Option<Self> {
        // The plus sign leaves only the column's affinity in force.
        let differs = |(name, expression): (&str, &[&str])| {
            format!("{} COLLATE BINARY IS NOT +({})", quoted(name), expression.join(" "))
        };
        let condition = Vec::from_iter(values.map(differs)).join(" OR ");
        let (plain, names) = (quoted(plain), names.collect());
        (!condition.is_empty()).then_some(Self { plain, condition, names })
    }

    /// `None` unless the statement of an index uses one. That of a constraint is empty, and may.
    pub fn rewrite_for(&self, table: &str, index: &str) -> Option<Rewrite> {
        let (Self { plain, condition, names }, table) = (self, quoted(table));
        let words = token_list(index);
        let mut terms = words.iter().skip_while(|word| **word != "(");
        (index.is_empty() || terms.any(|word| names.contains(&folded(word)))).then(|| Rewrite {
            query: format!("SELECT 1 FROM {table} NOT INDEXED WHERE {condition} LIMIT 1"),
            update: format!("UPDATE {table} NOT INDEXED SET {plain} = {plain} WHERE {condition}"),
        })
    }
}
