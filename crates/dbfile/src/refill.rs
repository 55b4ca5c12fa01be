//! How to see whether a virtual table has outlived rows of the tables that it indexes.
//!
//! SQLite keeps an ordinary index in step with its table, but leaves a full-text index or an R-tree to
//! its program. That easily misses a row: `INSERT OR REPLACE` runs no trigger for the one that it
//! replaces. So the index is filled afresh in a copy of the database, and must not have held more.

use crate::fulltext::inserted;
use crate::schema::{Entry, Schema};
use crate::stamps::is_made_up;
use crate::words::{folded, is, list, quoted, token_list};

/// Modules that store nothing.
const VIEWS: [&str; 4] = ["dbstat", "fts3tokenize", "fts4aux", "fts5vocab"];
const ROWIDS: [&str; 3] = ["rowid", "oid", "_rowid_"];

/// A virtual table that may hold what its tables no longer do.
pub struct Index {
    /// As in the schema.
    pub name: String,
    /// How to find out, or why nobody can.
    pub comparison: Result<Comparison, &'static str>,
}

/// Scripts for a copy of the database, which they change.
pub struct Comparison {
    /// Runs first, and notes what the index holds.
    pub note: String,
    /// Each fills the index afresh, from its content table or by its triggers.
    pub refills: Vec<String>,
    /// A query for how much of what was noted the index then lacks.
    pub surplus: String,
    /// What that counts.
    pub unit: &'static str,
    /// What takes it out of the real index.
    pub remedy: String,
}

/// It leaves out a virtual table that has rows of its own and that no trigger fills. That is a table
/// like any other.
pub fn indexes(schema: &Schema) -> Vec<Index> {
    let entries = schema.entries();
    let index = |table: &Entry| {
        Some(Index { name: table.name.clone(), comparison: comparison(table, &entries)? })
    };
    entries.iter().filter(|it| it.kind == "table" && it.root.is_none()).filter_map(index).collect()
}

fn comparison(table: &Entry, entries: &[Entry]) -> Option<Result<Comparison, &'static str>> {
    let words = token_list(&table.sql);
    let using = words.iter().position(|word| is(word, "USING"))?;
    let module = folded(words.get(using + 1)?);
    let arguments = list(words.get(using + 3..).unwrap_or_default());
    let option = |key| {
        arguments.iter().find_map(|item| match item {
            [name, "=", value @ ..] if is(name, key) => Some(folded(&value.concat())),
            _ => None,
        })
    };
    let name = quoted(&table.name);
    let emptied = format!("DROP TABLE main.{name}; {};", table.sql);
    let columns = arguments.iter().filter(|it| it.get(1) != Some(&"="));
    let columns = columns.filter_map(|it| it.iter().find(|word| **word != "+"));
    let columns = Vec::from_iter(columns.map(|word| folded(word)));
    let (firings, inserts): (String, Vec<_>) =
        entries.iter().filter_map(|it| firing(it, &table.name)).unzip();
    let inserts = inserts.concat();
    let is_stamp = |column: &usize| {
        let is_id = *column == 0 && module.starts_with("rtree");
        let by = |insert: &Vec<_>| {
            inserted(insert).is_some_and(|(_, rest)| is_made_up(rest, &columns, *column, is_id))
        };
        !inserts.is_empty() && inserts.iter().all(by)
    };
    let stamps = Vec::from_iter((0..columns.len()).filter(is_stamp));
    let of_words = |refills, remedy| of_words(&name, &module, &columns, &stamps, refills, remedy);
    let by_triggers = (!firings.is_empty()).then(|| format!("{emptied} {firings}"));
    let command = |word| format!("INSERT INTO {name}({name}) VALUES ('{word}')");
    Some(match (&*module, option("content")) {
        ("fts4", Some(_)) if option("languageid").is_some() => Err("it has several languages"),
        ("fts5", _) if option("contentless_unindexed").is_some_and(|it| it != "0") => {
            Err("it stores columns beside its words")
        }
        ("fts4" | "fts5", Some(content)) if !content.is_empty() => {
            let refills = [command("rebuild")].into_iter().chain(by_triggers).collect();
            Ok(of_words(refills, format!("run {}", command("rebuild"))))
        }
        ("fts4" | "fts5", Some(_)) => match by_triggers {
            Some(refill) => Ok(of_words(vec![refill], "make it anew and fill it".into())),
            None => Err("it has no content table, and no trigger on INSERT fills it"),
        },
        ("fts3" | "fts4" | "fts5" | "geopoly" | "rtree" | "rtree_i32", _) => {
            let is_filled = |it| trigger_parts(it, &table.name).is_some();
            match by_triggers {
                Some(refill) => Ok(of_rows(&name, &columns, &stamps, refill)),
                None if entries.iter().any(is_filled) => Err("no trigger on INSERT fills it"),
                None => return None,
            }
        }
        _ if VIEWS.contains(&&*module) || !has_own_tables(table, entries) => return None,
        _ => Err("only its own program has its module"),
    })
}

/// No word may be in more rows than it is after a refill. The columns `stamps` are left out.
fn of_words(
    name: &str,
    module: &str,
    columns: &[String],
    stamps: &[usize],
    refills: Vec<String>,
    remedy: String,
) -> Comparison {
    let others = |rows, label: &dyn Fn(usize) -> String| {
        let labels = String::from_iter(stamps.iter().map(|it| format!(", {}", label(*it))));
        format!(
            "term, sum({rows}) AS n FROM fencepost_words
             WHERE coalesce(col, '') COLLATE NOCASE NOT IN ('*'{labels}) GROUP BY term"
        )
    };
    let (vocabulary, counts) = match module {
        "fts5" => (
            format!("fts5vocab(main, {name}, col)"),
            others("doc", &|column| format!("'{}'", columns[column].replace('\'', "''"))),
        ),
        _ => (format!("fts4aux(main, {name})"), others("documents", &|column| column.to_string())),
    };
    let count_into = |table| {
        format!(
            "DROP TABLE IF EXISTS temp.fencepost_words; DROP TABLE IF EXISTS temp.{table};
             CREATE VIRTUAL TABLE temp.fencepost_words USING {vocabulary};
             CREATE TEMP TABLE {table} AS SELECT {counts};"
        )
    };
    let counted = |refill| format!("{refill}; {}", count_into("fencepost_due"));
    Comparison {
        note: count_into("fencepost_held"),
        refills: refills.into_iter().map(counted).collect(),
        surplus: "SELECT count(*) FROM fencepost_held AS held
                  LEFT JOIN fencepost_due AS due USING (term) WHERE held.n > coalesce(due.n, 0)"
            .into(),
        unit: "words",
        remedy,
    }
}

/// Rows that differ only in the columns `stamps` are told apart by their number.
fn of_rows(name: &str, columns: &[String], stamps: &[usize], refill: String) -> Comparison {
    let rows = if stamps.is_empty() {
        format!("SELECT * FROM {name}")
    } else {
        let others = columns.iter().enumerate().filter(|(at, _)| !stamps.contains(at));
        let others = String::from_iter(others.map(|(_, column)| quoted(column) + ", "));
        format!("SELECT {others}row_number() OVER (PARTITION BY {others}NULL) FROM {name}")
    };
    Comparison {
        note: format!(
            "DROP TABLE IF EXISTS temp.fencepost_held; CREATE TEMP TABLE fencepost_held AS {rows}"
        ),
        refills: vec![refill],
        surplus: format!("SELECT count(*) FROM (SELECT * FROM fencepost_held EXCEPT {rows})"),
        unit: "rows",
        remedy: "search it for what was to be erased, delete that".into(),
    }
}

/// If `trigger` adds rows to the index, the words before its body, and those of each such statement.
fn trigger_parts<'a>(trigger: &'a Entry, index: &str) -> Option<(Vec<&'a str>, Vec<Vec<&'a str>>)> {
    let words = (trigger.kind == "trigger").then(|| token_list(&trigger.sql))?;
    let begin = 1 + words.windows(2).position(|it| it[0] != "." && is(it[1], "BEGIN"))?;
    let adds_a_row = |statement: &&[&str]| match inserted(statement) {
        // A column with the index's own name takes a command.
        Some((_, ["(", column, ..])) if is(&folded(column), index) => false,
        target => target.is_some_and(|(table, _)| is(&table, index)),
    };
    let statements = words[begin + 1..].split(|word| *word == ";").filter(adds_a_row);
    let statements = Vec::from_iter(statements.map(<[_]>::to_vec));
    (!statements.is_empty()).then(|| (words[..begin].to_vec(), statements))
}

/// If `trigger` fills the index as rows are inserted, a script that does so for each row of its table,
/// and the words of each statement that it runs.
fn firing<'a>(trigger: &'a Entry, index: &str) -> Option<(String, Vec<Vec<&'a str>>)> {
    let (header, statements) = trigger_parts(trigger, index)?;
    header.windows(2).find(|it| is(it[0], "INSERT") && is(it[1], "ON"))?;
    let words = token_list(&trigger.sql);
    let inserts = String::from_iter(statements.iter().map(|statement| statement.join(" ") + ";"));
    let when = header.iter().position(|word| is(word, "WHEN")).unwrap_or(header.len());
    let rowids = ROWIDS.iter().filter(|name| {
        words.windows(3).any(|it| is(&folded(it[0]), "new") && is(&folded(it[2]), name))
    });
    let rowids = String::from_iter(rowids.map(|name| format!("{name} AS {name}, ")));
    let script = format!(
        "DROP VIEW IF EXISTS temp.fencepost_rows;
             CREATE TEMP VIEW fencepost_rows AS SELECT {rowids}* FROM main.{};
             CREATE TEMP TRIGGER fencepost_fill INSTEAD OF INSERT ON fencepost_rows {}
             BEGIN {inserts} END;
             INSERT INTO fencepost_rows SELECT * FROM fencepost_rows;",
        quoted(&trigger.table),
        header[when..].join(" ")
    );
    Some((script, statements))
}

/// SQLite's modules keep their data in tables whose names start with the virtual table's.
fn has_own_tables(table: &Entry, entries: &[Entry]) -> bool {
    let start = format!("{}_", table.name.to_ascii_lowercase());
    entries.iter().any(|it| it.root.is_some() && it.name.to_ascii_lowercase().starts_with(&start))
}
