//! Traces the values that a [full-text index](crate::fulltext) prints back to the tables' columns.
//!
//! It goes by names alone. A name stands for each column, result or virtual column that is called so, in
//! any table or view that the query names. So it may find too many.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::column::virtual_columns;
use crate::expression::is_plain_path;
use crate::literal::is_number;
use crate::schema::Entry;
use crate::uses::{Source, Use, Uses};
use crate::words::{folded, is, lexemes, list, unquoted};

/// What makes one real of another.
const ARITHMETIC: [&str; 6] = ["+", "-", "*", "/", "round", "sum"];
/// What makes a real of any value.
const TO_REAL: [&str; 7] = ["avg", "double", "float", "julianday", "pow", "real", "sqrt"];
/// A node does this for an import, so its work is bounded. A step is about one word.
const STEPS_MAX: usize = 1 << 20;

/// What is done with the columns of each table. Names are in lower case, and some are no column's.
pub type Sources = BTreeMap<String, Uses>;

/// The schema takes too many steps.
pub struct Tangled;

pub struct Lineage<'a> {
    /// The tables and views.
    pub named: HashMap<String, &'a Entry>,
    steps: usize,
}

/// One result of a `SELECT`, or one of some `VALUES`.
pub struct Item<'a, 'b> {
    /// Its number among the statement's results. `None` in a subquery.
    pub place: Option<usize>,
    pub words: &'a [&'b str],
}

impl<'a> Lineage<'a> {
    pub fn new(entries: &'a [Entry]) -> Self {
        let named = entries.iter().filter(|entry| matches!(&*entry.kind, "table" | "view"));
        Self { named: named.map(|it| (it.name.to_ascii_lowercase(), it)).collect(), steps: 0 }
    }

    fn spend(&mut self, steps: usize) -> Result<(), Tangled> {
        self.steps += steps;
        if self.steps <= STEPS_MAX { Ok(()) } else { Err(Tangled) }
    }

    /// Those of a statement and of its subqueries.
    pub fn results<'b, 'c>(&mut self, words: &'b [&'c str]) -> Result<Vec<Item<'b, 'c>>, Tangled> {
        let (mut items, mut depth, mut has_values) = (Vec::new(), 0, false);
        for (at, word) in words.iter().enumerate() {
            has_values = is(word, "VALUES") || (has_values && !(depth == 0 && is(word, "SELECT")));
            let (rest, is_outer) = (&words[at + 1..], depth == 0);
            depth += i32::from(*word == "(") - i32::from(*word == ")");
            let own = match *word {
                "(" if has_values && (is_outer || is(words[at - 1], "VALUES")) => list(rest),
                _ if is(word, "SELECT") => list(before_from(rest)),
                _ => continue,
            };
            self.spend(own.iter().map(|words| words.len() + 1).sum())?;
            let item = |(place, words)| Item { place: is_outer.then_some(place), words };
            items.extend(own.into_iter().enumerate().map(item));
        }
        Ok(items)
    }

    /// Adds the uses of the `printed` results of a query, which may also name the columns of `table`.
    pub fn trace(
        &mut self,
        printed: Vec<&str>,
        query: &[&str],
        table: &str,
        sources: &mut Sources,
    ) -> Result<(), Tangled> {
        let mut unseen = Vec::from_iter(names(query).chain([table.to_ascii_lowercase()]));
        let (mut tables, mut queries, mut seen) =
            (Vec::new(), vec![query.to_vec()], HashSet::new());
        while let Some(name) = unseen.pop() {
            let Some(entry) = self.named.get(&name).filter(|_| seen.insert(name.clone())).copied()
            else {
                continue;
            };
            self.spend(entry.sql.len() / 2)?;
            let words = lexemes(&entry.sql);
            if entry.kind == "view" {
                unseen.extend(names(&words));
                queries.push(words);
            } else {
                tables.push((name, words));
            }
        }

        let (mut words, mut meanings) = (printed, HashMap::<_, Vec<_>>::new());
        for (name, expression) in tables.iter().flat_map(|(_, words)| virtual_columns(words)) {
            meanings.entry(name).or_default().extend(expression);
        }
        // Such a result stands for all columns.
        let mut takes_all = words.last() == Some(&"*");
        words.pop_if(|word| *word == "*");
        for (number, query) in queries.iter().enumerate() {
            // A list of names, or an earlier `SELECT`, names results by their places.
            let is_renamed = query.windows(3).any(|it| {
                let is_list =
                    it[0] == ")" && is(it[1], "AS") && (it[2] == "(" || is(it[2], "SELECT"));
                is_list || is(it[0], "UNION")
            });
            for Item { place, words: item } in self.results(query)? {
                match item.last() {
                    _ if number == 0 && place.is_some() => {}
                    Some(&"*") => takes_all |= is_renamed,
                    Some(_) if is_renamed || takes_all => words.extend(item),
                    Some(name) => meanings.entry(folded(name)).or_default().extend(item),
                    None => {}
                }
            }
            for at in (0..query.len()).filter(|at| walks_json(query[*at])) {
                let document = list(query.get(at + 2..).unwrap_or_default());
                self.spend(document.iter().map(|words| words.len() + 1).sum())?;
                words.extend(query[at..=at].iter().chain(document[0]));
            }
        }
        let all = tables.iter().filter(|_| takes_all).flat_map(|(_, words)| names(words));
        (unseen, seen) = (names(&words).chain(all).collect(), HashSet::new());
        while let Some(name) = unseen.pop() {
            let meaning: Vec<&str> = meanings.remove(&name).unwrap_or_default();
            unseen.extend(names(&meaning));
            words.extend(meaning);
            seen.insert(name);
        }

        let uses = uses(&words, seen);
        for (table, _) in &tables {
            self.spend(uses.len())?;
            sources.entry(table.clone()).or_default().extend(uses.iter().cloned());
        }
        Ok(())
    }
}

fn names(words: &[&str]) -> impl Iterator<Item = String> {
    words.iter().filter(|word| !word.starts_with('\'')).map(|word| folded(word))
}

fn before_from<'a, 'b>(words: &'a [&'b str]) -> &'a [&'b str] {
    let mut depth = 0;
    let own = words.iter().take_while(|word| {
        depth += i32::from(**word == "(") - i32::from(**word == ")");
        depth > 0 || (depth == 0 && !["FROM", "UNION", "WHERE"].iter().any(|it| is(it, word)))
    });
    &words[..own.count()]
}

fn walks_json(word: &str) -> bool {
    is(word, "json_each") || is(word, "json_tree")
}

/// What the printed expressions with these words may do with each of these columns.
fn uses(words: &[&str], columns: HashSet<String>) -> Uses {
    let has = |among: &[&str]| words.iter().any(|word| among.iter().any(|it| is(it, word)));
    let has_real = words.iter().any(|word| is_number(word) && word.contains(['.', 'e', 'E']));
    let how = match has(&ARITHMETIC) {
        computes if has(&TO_REAL) || (computes && has_real) => Use::Scale,
        true => Use::Compute,
        false => Use::Print,
    };
    let columns = columns.iter().map(|name| Source::Column(name.as_str().into()));
    let mut uses = Uses::from_iter(columns.clone().map(|column| (how, column)));
    let takes_any = words.iter().any(|word| walks_json(word));
    if takes_any || has(&["->>", "json_extract", "jsonb_extract"]) {
        let texts = words.iter().filter(|it| it.starts_with('\'')).map(|it| unquoted(it));
        let paths = texts.filter(|text| text.contains(char::is_alphanumeric));
        let paths = paths.map(|path| if is_plain_path(&path) { path } else { String::new() });
        for member in paths.chain(takes_any.then(String::new)).map(|it| Source::member(&it)) {
            uses.extend([(Use::Extract, member.clone()), (how, member)]);
        }
        uses.extend(columns.map(|column| (Use::Parse, column)));
    }
    uses
}
