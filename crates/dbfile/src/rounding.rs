//! Indexes that round to decimal places, themselves or by a virtual column.
//!
//! SQLite's versions do that differently. One that disagrees with an index misses rows in it, and
//! calls the database malformed. The same holds for a column of texts with a default such as `0.00`,
//! which rows that are older than the column take as `'0.00'` in one version and `'0.0'` in another.

use std::collections::{HashMap, HashSet};

use crate::words::{tokens, unquoted};
use crate::{Schema, index};

/// Such an index.
pub struct Rounding {
    /// Its name in the schema.
    name: String,
    function: Function,
}

/// The name of a function that rounds, or [`DEFAULT`].
type Function = &'static str;
const DEFAULT: Function = "DEFAULT";

/// A table's columns on which versions differ.
struct Columns(HashMap<String, Function>);

/// Those of a schema. A table's `UNIQUE` constraints count as one.
pub fn indexes(schema: &Schema) -> Vec<Rounding> {
    let entries = schema.entries();
    let tables = entries.iter().filter(|entry| entry.kind == "table").map(|table| {
        let columns = Columns::of(&[&table.sql]);
        (table.name.to_ascii_lowercase(), (columns.in_constraints(&table.sql), columns))
    });
    let mut tables: HashMap<_, _> = tables.collect();
    let found = entries.iter().filter(|entry| entry.kind == "index").filter_map(|index| {
        let (in_constraints, columns) = tables.get_mut(&index.table.to_ascii_lowercase())?;
        let function = if index.sql.is_empty() {
            in_constraints.take()
        } else {
            columns.in_index(&index.sql)
        }?;
        Some(Rounding { name: index.name.clone(), function })
    });
    found.collect()
}

/// What to tell the writer of a commit that leaves more of them. Nothing tells an index that a
/// rebuilt or renamed table has kept from a new one.
pub fn refusal(before: &[Rounding], after: &[Rounding]) -> Option<String> {
    let is_new = |new: &&Rounding| before.iter().all(|old| old.name != new.name);
    let new = after.iter().rfind(is_new).filter(|_| after.len() > before.len())?;
    Some(format!("{}, for {}; nothing was saved", advice(new.function), new.name))
}

/// The same for a `CREATE INDEX` that has yet to run. `before` has the statements of the schema.
pub fn refusal_of(sql: &str, before: &[&str]) -> Option<String> {
    let table = index::table(sql);
    let own = Vec::from_iter(before.iter().copied().filter(|sql| index::table(sql) == table));
    Columns::of(&own).in_index(sql).map(advice)
}

fn advice(function: Function) -> String {
    if function == DEFAULT {
        return "SQLite's versions differ in how they read a number as the default of a text, so \
                tills would miss rows; put the default in quotes"
            .into();
    }
    format!(
        "SQLite's versions differ in how {function}() rounds, so tills would miss rows; index a \
         stored value, or a whole number"
    )
}

impl Columns {
    fn of(declarations: &[&str]) -> Self {
        let all: HashMap<_, _> = declarations.iter().flat_map(|sql| columns(sql)).collect();
        let (mut found, mut others) = (Vec::new(), Vec::new());
        for (name, own) in all {
            let words = expression(&own);
            match rounding_call(words).or(respells_default(&own).then_some(DEFAULT)) {
                Some(function) => found.push((name, function)),
                None => others.push((name, HashSet::<_>::from_iter(names(words)))),
            }
        }
        let mut rounding = HashMap::new();
        while let Some((name, function)) = found.pop() {
            let users = others.extract_if(.., |(_, used)| used.contains(&name));
            found.extend(users.map(|(user, _)| (user, function)));
            rounding.insert(name, function);
        }
        Self(rounding)
    }

    fn in_index(&self, sql: &str) -> Option<Function> {
        let words = Vec::from_iter(tokens(sql).skip_while(|token| *token != "(").skip(1));
        rounding_call(&words)
            .or_else(|| self.in_terms(&words))
            .or_else(|| self.among(names(&words)))
    }

    fn in_constraints(&self, sql: &str) -> Option<Function> {
        let words = Vec::from_iter(tokens(sql).skip_while(|token| *token != "(").skip(1));
        list(&words).into_iter().find_map(|own| {
            let mut uniques = (0..own.len()).filter(|at| own[*at].eq_ignore_ascii_case("UNIQUE"));
            uniques.find_map(|at| match &own[at + 1..] {
                ["(", terms @ ..] => self.in_terms(terms),
                _ => self.among([folded(own[0])]),
            })
        })
    }

    fn in_terms(&self, terms: &[&str]) -> Option<Function> {
        self.among(list(terms).into_iter().filter_map(lone_word).map(folded))
    }

    fn among(&self, names: impl IntoIterator<Item = String>) -> Option<Function> {
        names.into_iter().find_map(|name| self.0.get(&name).copied())
    }
}

/// The words of an expression that may name a column.
fn names(words: &[&str]) -> impl Iterator<Item = String> {
    let is_name = |at: &usize| !words[*at].starts_with('\'') && words.get(at + 1) != Some(&"(");
    (0..words.len()).filter(is_name).map(|at| folded(words[at]))
}

fn folded(word: &str) -> String {
    unquoted(word).to_ascii_lowercase()
}

/// The word that is a whole term of an index. It names a column, even if it is quoted as a text.
fn lone_word<'a>(term: &[&'a str]) -> Option<&'a str> {
    let mut words = term.iter().copied().filter(|word| !matches!(*word, "(" | ")"));
    let (first, next) = (words.next()?, words.next());
    let is_order =
        |word: &str| ["COLLATE", "ASC", "DESC"].iter().any(|it| it.eq_ignore_ascii_case(word));
    next.is_none_or(is_order).then_some(first)
}

/// The columns that a statement declares, each with the words after its name.
fn columns(sql: &str) -> Vec<(String, Vec<&str>)> {
    let words = Vec::from_iter(tokens(sql));
    let is = |word: &str, other| word.eq_ignore_ascii_case(other);
    let start = words.iter().position(|word| *word == "(" || is(word, "ADD"));
    let rest = &words[start.map_or(words.len(), |start| start + 1)..];
    let rest = &rest[usize::from(rest.first().is_some_and(|word| is(word, "COLUMN")))..];
    let columns = list(rest).into_iter().filter_map(<[_]>::split_first);
    columns.map(|(name, own)| (folded(name), own.to_vec())).collect()
}

/// That of a virtual column. Any other has none.
fn expression<'a, 'b>(column: &'a [&'b str]) -> &'a [&'b str] {
    let is = |word: &str, other| word.eq_ignore_ascii_case(other);
    let at = column.windows(2).position(|pair| is(pair[0], "AS") && pair[1] == "(");
    let after = at.map_or(&[][..], |at| &column[at + 2..]);
    let expression = list(after)[0];
    let is_stored = after.get(expression.len() + 1).is_some_and(|word| is(word, "STORED"));
    if is_stored { &[] } else { expression }
}

/// Whether a column of texts has a real as its default, which is not written as it would be printed.
fn respells_default(column: &[&str]) -> bool {
    let Some(at) = column.iter().position(|word| word.eq_ignore_ascii_case(DEFAULT)) else {
        return false;
    };
    let kind = column[..at].iter().take_while(|word| **word != "(").map(|word| folded(word));
    let is_text = |word: String| ["char", "clob", "text"].iter().any(|it| word.contains(it));
    let is_numeric =
        |word: &&str| word.starts_with(|sign: char| sign.is_ascii_digit() || "+-.".contains(sign));
    let after =
        column[at + 1..].iter().copied().skip_while(|word| matches!(*word, "(" | "+" | "-"));
    let number = String::from_iter(after.take_while(is_numeric));
    kind.take(2).any(is_text)
        && number.contains(['.', 'e', 'E'])
        && number.parse::<f64>().is_ok_and(|real| format!("{real:?}") != number)
}

/// A call passes only if its places or its format are written out, and so are seen not to round.
fn rounding_call(words: &[&str]) -> Option<Function> {
    (1..words.len()).filter(|at| words[*at] == "(").find_map(|at| {
        let name = folded(words[at - 1]);
        let function = ["round", "printf", "format"].into_iter().find(|it| *it == name)?;
        let arguments = list(&words[at + 1..]);
        let deciding = arguments.get(usize::from(function == "round"))?;
        let bare = Vec::from_iter(deciding.iter().filter(|word| !matches!(**word, "(" | ")")));
        let passes = match bare[..] {
            [places] if function == "round" => *places == "0",
            [format] => is_format(format) && !prints_real(format),
            _ => false,
        };
        (!passes).then_some(function)
    })
}

/// What the commas divide, up to the parenthesis that ends the list. There is at least one item.
fn list<'a, 'b>(words: &'a [&'b str]) -> Vec<&'a [&'b str]> {
    let (mut items, mut depth, mut start) = (Vec::new(), 0, 0);
    for (at, word) in words.iter().chain([&")"]).enumerate() {
        depth += i32::from(*word == "(") - i32::from(*word == ")");
        let is_last = depth < 0 || at == words.len();
        if is_last || (depth == 0 && *word == ",") {
            items.push(&words[start..at]);
            start = at + 1;
        }
        if is_last {
            break;
        }
    }
    items
}

/// SQLite takes a word in double quotes for a text if it names no column.
fn is_format(word: &str) -> bool {
    word.starts_with('\'') || (word.starts_with('"') && word.contains('%'))
}

fn prints_real(format: &str) -> bool {
    let mut signs = format.chars();
    while signs.any(|sign| sign == '%') {
        let kind = signs.find(|sign| *sign == '%' || (sign.is_ascii_alphabetic() && *sign != 'l'));
        if kind.is_some_and(|kind| "feEgG".contains(kind)) {
            return true;
        }
    }
    false
}
