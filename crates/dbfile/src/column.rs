//! One column of a `CREATE TABLE`.

use crate::expression::Kind;
use crate::literal::is_disputed;
use crate::words::{folded, is, list};

/// The words that start a table's constraint, and those that end a column's type.
pub const OF_TABLE: [&str; 5] = ["CHECK", "CONSTRAINT", "FOREIGN", "PRIMARY", "UNIQUE"];
const OF_COLUMN: [&str; 7] = ["AS", "COLLATE", "DEFAULT", "GENERATED", "NOT", "NULL", "REFERENCES"];

pub struct Column<'a> {
    pub name: String,
    pub affinity: Kind,
    declared: &'a [&'a str],
    constraints: &'a [&'a str],
}

impl<'a> Column<'a> {
    pub fn new(words: &'a [&'a str], is_strict: bool) -> Option<Self> {
        let (name, rest) = words.split_first()?;
        let is_end = |word: &&str| OF_TABLE.iter().chain(&OF_COLUMN).any(|it| is(it, word));
        let (declared, constraints) =
            rest.split_at(rest.iter().position(is_end).unwrap_or(rest.len()));
        let kind = declared.join(" ").to_ascii_lowercase();
        let has = |parts: &[&str]| parts.iter().any(|part| kind.contains(part));
        // By <https://sqlite.org/datatype3.html#determination_of_column_affinity>.
        let affinity = match () {
            () if has(&["int"]) && is_strict => Kind::Integer,
            () if has(&["int"]) => Kind::Number,
            () if has(&["char", "clob", "text"]) => Kind::Text,
            () if has(&["blob"]) || kind.is_empty() || (is_strict && has(&["any"])) => Kind::Any,
            () => Kind::Number,
        };
        Some(Self { name: folded(name), affinity, declared, constraints })
    }

    /// What follows each use of a keyword outside parentheses.
    pub fn after(&self, keyword: &str) -> impl Iterator<Item = &'a [&'a str]> {
        let (words, mut depth) = (self.constraints, 0);
        (0..words.len()).filter_map(move |at| {
            depth += i32::from(words[at] == "(") - i32::from(words[at] == ")");
            let is_action = at > 0 && is(words[at - 1], "SET");
            (depth == 0 && is(words[at], keyword) && !is_action).then(|| &words[at + 1..])
        })
    }

    pub fn has_disputed_default(&self) -> bool {
        self.after("DEFAULT").any(|default| is_disputed(default, self.affinity))
    }

    /// That of a generated column.
    pub fn expression(&self) -> Option<&'a [&'a str]> {
        Some(list(self.after("AS").next()?.get(1..)?)[0])
    }

    pub fn is_virtual(&self) -> bool {
        self.after("AS").zip(self.expression()).any(|(words, expression)| {
            !words.get(expression.len() + 2).is_some_and(|word| is(word, "STORED"))
        })
    }

    /// Only integers pass `INTEGER PRIMARY KEY`, as it stands for the rowid.
    pub fn is_rowid(&self) -> bool {
        let is_ascending = |key: &[&str]| !key.get(1).is_some_and(|order| is(order, "DESC"));
        matches!(self.declared, [kind] if is(kind, "INTEGER"))
            && self.after("PRIMARY").any(is_ascending)
    }
}

/// The names of those in a `CREATE TABLE`, as they are spelled.
pub fn column_names<'a>(table: &[&'a str]) -> Vec<&'a str> {
    let items = table.splitn(2, |word| *word == "(").nth(1).map(list).unwrap_or_default();
    let firsts = items.iter().filter_map(|item| item.first().copied());
    firsts.filter(|word| !OF_TABLE.iter().any(|it| is(it, word))).collect()
}

/// The name and the expression of each in a `CREATE TABLE`.
pub fn virtual_columns<'a>(table: &'a [&'a str]) -> impl Iterator<Item = (String, &'a [&'a str])> {
    let start = table.iter().position(|word| *word == "(").map_or(table.len(), |at| at + 1);
    let columns = list(&table[start..]).into_iter().filter_map(|words| Column::new(words, false));
    columns
        .filter(Column::is_virtual)
        .filter_map(|it| it.expression().map(|words| (it.name, words)))
}
