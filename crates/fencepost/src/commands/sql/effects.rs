//! What a statement copies and what it clears, by its words and by the schema's definitions.
//!
//! Every word counts as a name, so this errs towards too much. SQLite's authorizer would be exact,
//! but only a node has one, and it cannot compile a statement before the earlier ones have run.

use std::collections::{BTreeSet, HashMap};

use fencepost_dbfile::words::{from_token, starts_with, starts_with_any, tokens, unquoted};
use fencepost_sql::table_after;

/// Among the names of columns, this stands for all.
pub const ALL: &str = "*";

/// What a statement takes from a table.
#[derive(PartialEq)]
pub enum Clearing {
    Rows,
    /// It sets this column, or [`ALL`], to a value that does not come from the old one.
    Values(String),
    Column(String),
}

/// The definitions that lead from one name to others. None is forgotten when its object is dropped.
#[derive(Default)]
pub struct Definitions {
    /// What reading a view, a virtual table or a table with generated columns reads too.
    reads: HashMap<String, BTreeSet<String>>,
    /// The text of each table's triggers, and the tables whose rows go with its own.
    triggers: HashMap<String, Vec<String>>,
    children: HashMap<String, BTreeSet<String>>,
}

impl Definitions {
    /// Takes a row of `sqlite_schema`, or any statement of the script.
    pub fn note(&mut self, sql: &str) {
        if !starts_with_any(sql, &["CREATE", "ALTER"]) {
            return;
        }
        let mut kinds = tokens(sql).take(3).map(str::to_ascii_uppercase);
        let Some(kind) = kinds.find(|it| ["TABLE", "VIEW", "TRIGGER"].contains(&&**it)) else {
            return;
        };
        let Some(name) = table_after(if kind == "TRIGGER" { "ON" } else { &kind }, sql) else {
            return;
        };
        if kind == "TRIGGER" {
            return self.triggers.entry(name).or_default().push(sql.into());
        }
        if has("CASCADE", sql) {
            let parents = tokens(sql).filter(|word| is(word, "REFERENCES"));
            for parent in parents.filter_map(|it| table_after("REFERENCES", from_token(sql, it))) {
                self.children.entry(parent).or_default().insert(name.clone());
            }
        }
        let is_filled_once = kind == "TABLE" && has("SELECT", sql);
        if (has("AS", sql) && !is_filled_once) || has("USING", sql) {
            self.reads.entry(name).or_default().extend(names(sql));
        } else if let Some(new) = table_after("TO", sql).filter(|_| has("RENAME", sql)) {
            // SQLite has put the new name in the views.
            self.reads.entry(name).or_default().insert(new);
        }
    }

    /// These names, and all that their definitions have.
    pub fn expand(&self, names: impl Iterator<Item = String>) -> BTreeSet<String> {
        let (mut all, mut next) = (BTreeSet::new(), Vec::from_iter(names));
        while let Some(name) = next.pop() {
            if all.insert(name.clone()) {
                next.extend(self.reads.get(&name).into_iter().flatten().cloned());
            }
        }
        all
    }

    /// What the statement clears of each table, also by triggers and by cascades.
    pub fn clearings(&self, sql: &str) -> Vec<(String, Clearing)> {
        let (mut all, caused) = (Vec::new(), self.caused_by(sql));
        if starts_with(sql, &["ALTER"]) {
            all.extend(dropped_column(sql));
        }
        for sql in caused.iter().map(String::as_str).chain([sql]) {
            let Some((verb, table)) = target(sql) else { continue };
            all.extend(own_clearings(sql, verb, &table).into_iter().map(|it| (table.clone(), it)));
        }
        all
    }

    /// The statements that triggers and cascades may run for this one.
    pub fn caused_by(&self, sql: &str) -> Vec<String> {
        let (mut all, mut seen) = (Vec::<String>::new(), BTreeSet::new());
        let mut writes = Vec::from_iter(events(sql));
        while let Some((verb, table)) = writes.pop() {
            if !seen.insert((verb, table.clone())) {
                continue;
            }
            let mut next = Vec::new();
            let children = self.children.get(&table).filter(|_| verb == "DELETE");
            next.extend(children.into_iter().flatten().map(|it| format!("DELETE FROM [{it}]")));
            for trigger in self.triggers.get(&table).into_iter().flatten() {
                let Some(begin) = tokens(trigger).find(|word| is(word, "BEGIN")) else { continue };
                let body = from_token(trigger, begin);
                if has(verb, &trigger[..trigger.len() - body.len()]) {
                    let words = Vec::from_iter(tokens(body).skip(1));
                    next.extend(words.split(|word| *word == ";").map(|words| words.join(" ")));
                }
            }
            writes.extend(next.iter().flat_map(|sql| events(sql)));
            all.extend(next);
        }
        all
    }
}

/// The kinds of trigger that a statement may fire, each with its table. An upsert fires two.
fn events(sql: &str) -> impl Iterator<Item = (&'static str, String)> {
    let own = target(sql);
    let upsert = own.clone().filter(|(verb, _)| *verb == "INSERT" && has("UPDATE", sql));
    own.into_iter().chain(upsert.map(|(_, table)| ("UPDATE", table)))
}

/// The words that may name a table or a column. A name before a dot only says whose the next is.
pub fn names(sql: &str) -> impl Iterator<Item = String> {
    let words = Vec::from_iter([""].into_iter().chain(tokens(sql)).chain([""]));
    (1..words.len() - 1).filter_map(move |at| {
        let [before, word, after] = [words[at - 1], words[at], words[at + 1]];
        let is_name = match word {
            ALL => ["SELECT", "DISTINCT", "ALL", ",", "."].iter().any(|it| is(before, it)),
            _ => after != "." && !word.starts_with(|it: char| it.is_ascii_digit()),
        };
        is_name.then(|| name_of(word))
    })
}

pub fn names_after_from(sql: &str) -> impl Iterator<Item = String> {
    let from = tokens(sql).find(|word| is(word, "FROM"));
    names(from.map_or("", |it| from_token(sql, it)))
}

/// The verb and the table of a statement that changes rows.
pub fn target(sql: &str) -> Option<(&'static str, String)> {
    if !fencepost_dbfile::words::changes_rows(sql) {
        return None;
    }
    let word =
        tokens(sql).find(|it| ["DELETE", "INTO", "UPDATE"].iter().any(|verb| is(it, verb)))?;
    let rest = from_token(sql, word);
    if is(word, "DELETE") {
        return Some(("DELETE", table_after("FROM", rest)?));
    } else if is(word, "INTO") {
        return Some(("INSERT", table_after("INTO", rest)?));
    }
    // As in UPDATE OR IGNORE.
    let last = if starts_with(rest, &["UPDATE", "OR"]) { tokens(rest).nth(2)? } else { word };
    Some(("UPDATE", table_after(last, rest)?))
}

/// The columns that it sets, each with the names in its new value.
pub fn assignments(sql: &str) -> Vec<(String, BTreeSet<String>)> {
    let (mut all, mut depth, mut is_inside) = (Vec::<Vec<&str>>::new(), 0, false);
    for word in tokens(sql) {
        depth += i32::from(word == "(") - i32::from(word == ")");
        let ends = ["FROM", "WHERE", "RETURNING", "ORDER", "ON"].iter().any(|it| is(word, it));
        if depth == 0 && (is(word, "SET") || (is_inside && word == ",")) {
            is_inside = true;
            all.push(Vec::new());
        } else if depth == 0 && ends {
            is_inside = false;
        } else if let Some(words) = all.last_mut().filter(|_| is_inside) {
            words.push(word);
        }
    }
    let mut pairs = Vec::new();
    for words in all {
        let (columns, value) = words.split_at(words.iter().position(|it| *it == "=").unwrap_or(0));
        // In an upsert, `excluded.n` is the new value.
        let is_old = |at: &usize| *at < 2 || !is(value[at - 2], "excluded");
        let read = (0..value.len()).filter(is_old).map(|at| value[at]).filter(|it| is_word(it));
        let read = BTreeSet::from_iter(read.map(name_of));
        let columns = columns.iter().filter(|it| !["(", ",", ")"].contains(it));
        pairs.extend(columns.map(|column| (name_of(column), read.clone())));
    }
    pairs
}

fn own_clearings(sql: &str, verb: &str, table: &str) -> Vec<Clearing> {
    if verb == "DELETE" {
        return vec![Clearing::Rows];
    }
    let mut start = tokens(sql).take_while(|word| !is(word, "INTO"));
    if verb == "INSERT" && start.any(|word| is(word, "REPLACE")) {
        let reads_itself = names(sql).filter(|name| name == table).count() > 1;
        return Vec::from_iter((!reads_itself).then(|| Clearing::Values(ALL.into())));
    }
    // `count = count - 1` keeps what a till has written.
    let resets = assignments(sql).into_iter().filter(|(column, read)| !read.contains(column));
    resets.map(|(column, _)| Clearing::Values(column)).collect()
}

fn dropped_column(sql: &str) -> Option<(String, Clearing)> {
    let rest = tokens(sql).skip_while(|word| !is(word, "DROP")).skip(1);
    let column = rest.take_while(|word| *word != ";").last()?;
    Some((table_after("TABLE", sql)?, Clearing::Column(name_of(column))))
}

/// Whether it is a keyword or a name, as opposed to a sign or a constant.
pub fn is_word(token: &str) -> bool {
    token.starts_with(|it: char| it.is_alphabetic() || !it.is_ascii() || "_\"`[".contains(it))
        && !token.get(1..).is_some_and(|rest| rest.starts_with('\''))
}

pub fn name_of(word: &str) -> String {
    unquoted(word).to_ascii_lowercase()
}

pub fn has(keyword: &str, sql: &str) -> bool {
    tokens(sql).any(|word| is(word, keyword))
}

fn is(word: &str, keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword)
}
