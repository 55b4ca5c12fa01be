//! Views that SQLite can answer from without a lock.
//!
//! It locks the databases of a query's tables and views, but only after it has merged what views it
//! can into the query. If no table is left, it never learns that the view was replaced.

use crate::lineage::sources::of_with;
use crate::words::{folded, is, tokens};

/// Whether a query of this `CREATE VIEW` may come to no table. `is_stored` knows the schema's tables and views.
pub fn may_read_no_table(view: &str, is_stored: impl Fn(&str) -> bool) -> bool {
    let words = Vec::from_iter(tokens(view));
    let is_any = |at: Option<usize>, among: &[&str]| {
        at.and_then(|at| words.get(at)).is_some_and(|word| among.iter().any(|it| is(word, it)))
    };
    let follows = |at: usize, among: &[&str]| is_any(at.checked_sub(1), among);
    // SQLite leaves out an outer join, or a result, that the query does not use.
    let starts_source = |at: usize| {
        let at = at - words[..at].iter().rev().take_while(|word| **word == "(").count();
        follows(at, &["FROM", "JOIN"]) && !follows(at - 1, &["LEFT", "OUTER", "DISTINCT"])
    };
    // For each open parenthesis, whether what it holds is sure to be read.
    let (mut are_read, mut has_source) = (Vec::new(), false);
    for (at, word) in words.iter().enumerate() {
        let is_read = are_read.last().is_none_or(|it| *it);
        // A view with no `FROM` is never merged, and neither is one that groups its rows.
        has_source |= are_read.is_empty() && starts_source(at);
        match *word {
            "(" => are_read
                .push(is_read && (starts_source(at) || follows(at, &["AS", "MATERIALIZED"]))),
            ")" => _ = are_read.pop(),
            _ if are_read.is_empty() && is(word, "GROUP") => return false,
            _ if is_read && starts_source(at) => {
                let ([_, ".", name, ..] | [name, ..]) = words[at..] else { continue };
                if is_stored(&folded(name)) && of_with(&words, &folded(name)).is_empty() {
                    return false;
                }
            }
            _ => {}
        }
    }
    has_source
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_views_read_a_table() {
        for query in [
            "SELECT 20",
            "VALUES (1), (2)",
            "SELECT (SELECT count(*) FROM sales)",
            "SELECT id, sales AS total FROM main.\"Sales\" LEFT JOIN json_each(tags)",
            "SELECT * FROM ((sales JOIN sales AS b USING (id)))",
            "WITH t(id) AS (SELECT id FROM sales) SELECT * FROM (SELECT * FROM t)",
            "SELECT day, count(id) FROM (SELECT 1 AS day) LEFT JOIN sales GROUP BY day",
        ] {
            let view = format!("CREATE VIEW v AS {query}");
            assert!(!may_read_no_table(&view, |name| name == "sales"), "{query}");
        }
    }
}
