//! Traces the values that a [full-text index](crate::fulltext) prints back to the tables' columns.
//!
//! It goes by names alone. A name stands for each column, result or virtual column that is called so, in
//! any table or view that the query names. So it may find too many.

mod sources;

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::column::{column_names, virtual_columns};
use crate::expression::is_plain_path;
use crate::literal::is_number;
use crate::results::{self, Row, is_star, matched, without_conditions};
use crate::schema::Entry;
use crate::uses::{Source, Use, Uses};
use crate::words::{folded, is, list, token_list, unquoted};
use sources::{Origin, joined, of_with};

/// What makes one real of another.
const ARITHMETIC: [&str; 6] = ["+", "-", "*", "/", "round", "sum"];
/// What makes a real of any value.
const TO_REAL: [&str; 7] = ["avg", "double", "float", "julianday", "pow", "real", "sqrt"];
/// A node does this for an import, so its work is bounded. A step is about one word.
const STEPS_MAX: usize = 1 << 20;
/// A `*` is followed through this many views and subqueries.
const VIEWS_DEEP_MAX: usize = 8;

/// What is done with the columns of each table. Names are in lower case, and some are no column's.
pub type Sources = BTreeMap<String, Uses>;

/// The schema takes too many steps.
pub struct Tangled;

pub struct Lineage<'a> {
    /// The tables and views.
    pub named: HashMap<String, &'a Entry>,
    steps: usize,
}

/// What each name may stand for. Those under `*` may go by any name.
type Meanings<'a, 'b> = BTreeMap<String, Vec<Meaning<'a, 'b>>>;

struct Meaning<'a, 'b> {
    words: &'a [&'b str],
    /// The number of the query whose result it is.
    query: Option<usize>,
}

impl Meaning<'_, '_> {
    /// A `*` may stand for any column or result, except those beside it.
    fn is_beside(&self, other: &Self) -> bool {
        self.query.is_some() && self.query == other.query
    }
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

    /// A statement with the columns in the place of each `*`, as far as they are known.
    pub fn spelled_out(&mut self, words: &[&'a str]) -> Result<Vec<&'a str>, Tangled> {
        self.spell_out(words, words, VIEWS_DEEP_MAX)
    }

    /// `words` are a part of `statement`.
    fn spell_out(
        &mut self,
        words: &[&'a str],
        statement: &[&'a str],
        depth: usize,
    ) -> Result<Vec<&'a str>, Tangled> {
        let mut stars = HashMap::<_, Vec<_>>::new();
        for mut at in (0..words.len()).filter(|at| depth > 0 && is(words[*at], "SELECT")) {
            let (results, rest) =
                words[at + 1..].split_at(results::before_from(&words[at + 1..]).len());
            self.spend(results.len())?;
            for result in list(results) {
                at += result.len() + 1;
                if is_star(result) {
                    stars.extend(
                        self.star(result, rest, statement, depth - 1)?.map(|it| (at - 1, it)),
                    );
                }
            }
        }
        let spell = |(at, word): (usize, &&'a str)| match stars.get(&at) {
            Some(columns) => Vec::from_iter(columns.chunks(1)).join(&","),
            None => vec![*word],
        };
        Ok(words.iter().enumerate().flat_map(spell).collect())
    }

    fn star(
        &mut self,
        star: &[&str],
        from: &[&'a str],
        statement: &[&'a str],
        depth: usize,
    ) -> Result<Option<Vec<&'a str>>, Tangled> {
        self.spend(from.len())?;
        let only = if let [.., alias, ".", _] = star { Some(folded(alias)) } else { None };
        let (mut all, mut earlier) = (Vec::new(), HashSet::new());
        for part in joined(from).unwrap_or_default() {
            if only.is_some() && only != part.alias {
                continue;
            }
            let Some(columns) = self.columns_of(part.origin, statement, depth)? else {
                return Ok(None);
            };
            self.spend(columns.len() * (1 + part.using.len()))?;
            let is_shared =
                |name| part.using.contains(&name) || (part.is_natural && earlier.contains(&name));
            all.extend(columns.iter().filter(|it| only.is_some() || !is_shared(folded(it))));
            earlier.extend(names(&columns));
        }
        Ok(Some(all).filter(|all| !all.is_empty()))
    }

    fn columns_of(
        &mut self,
        origin: Origin<'_, 'a>,
        statement: &[&'a str],
        depth: usize,
    ) -> Result<Option<Vec<&'a str>>, Tangled> {
        let columns = match origin {
            Origin::Named(name) => {
                self.spend(statement.len())?;
                let mut hiding = of_with(statement, &name).into_iter();
                let origin = match (hiding.next(), hiding.next()) {
                    (None, _) => Origin::Stored(name),
                    // An inner `WITH` hides a table only from a part of the statement.
                    (Some((deep, it)), None) if deep == 0 || !self.named.contains_key(&name) => it,
                    _ => return Ok(None),
                };
                return self.columns_of(origin, statement, depth);
            }
            Origin::Stored(name) => {
                let Some(entry) = self.named.get(&name).copied() else { return Ok(None) };
                self.spend(entry.sql.len() / 2)?;
                let words = token_list(&entry.sql);
                if entry.kind == "view" {
                    return self.columns_of(Origin::Query(&words), &words, depth);
                }
                // Those of a virtual table are for its module to say.
                entry.root.map(|_| column_names(&words)).unwrap_or_default()
            }
            Origin::Query(words) => {
                self.spend(words.len())?;
                let words = self.spell_out(words, statement, depth)?;
                let query = results::queries(&words, |steps| self.spend(steps))?.pop();
                query.unwrap_or_default().header().iter().map(|it| results::name(it)).collect()
            }
            Origin::Listed(columns) => columns.into_iter().map(results::name).collect(),
        };
        let are_names = columns.iter().all(|word| *word != "*" && !word.starts_with('\''));
        Ok((are_names && !columns.is_empty()).then_some(columns))
    }

    /// The results of a statement, without those of its subqueries.
    pub fn rows<'b, 'c>(&mut self, words: &'b [&'c str]) -> Result<Vec<Row<'b, 'c>>, Tangled> {
        Ok(results::queries(words, |steps| self.spend(steps))?.pop().unwrap_or_default().rows)
    }

    /// Adds the uses of the `printed` results of a query, which may also name the columns of `table`.
    pub fn trace(
        &mut self,
        printed: Row<'_, '_>,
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
            let words = token_list(&entry.sql);
            if entry.kind == "view" {
                unseen.extend(names(&words));
                queries.push(self.spelled_out(&words)?);
            } else {
                tables.push((name, words));
            }
        }

        let mut meanings = self.meanings(&queries)?;
        for (name, words) in tables.iter().flat_map(|(_, words)| virtual_columns(words)) {
            meanings.entry(name).or_default().push(Meaning { words, query: None });
        }
        let mut unseen = meanings.remove("*").unwrap_or_default();
        unseen.extend(printed.into_iter().map(|words| Meaning { words, query: None }));
        let mut columns = tables.iter().flat_map(|(_, words)| names(words));
        let (mut words, mut seen) = (Vec::new(), HashSet::new());
        while let Some(meaning) = unseen.pop() {
            if is_star(meaning.words) {
                seen.extend(&mut columns);
                self.spend(meanings.values().map(|all| all.len() + 1).sum())?;
                for all in meanings.values_mut() {
                    unseen.extend(all.extract_if(.., |it| !it.is_beside(&meaning)));
                }
                continue;
            }
            self.spend(meaning.words.len())?;
            let shown = without_conditions(meaning.words);
            if shown.windows(2).any(|it| it[0] == "*" && is(it[1], "FROM")) {
                unseen.push(Meaning { words: &["*"], query: meaning.query });
            }
            for name in names(&shown) {
                unseen.extend(meanings.remove(&name).unwrap_or_default());
                seen.insert(name);
            }
            words.extend(shown);
        }

        let uses = uses(&words, seen);
        for (table, _) in &tables {
            self.spend(uses.len())?;
            sources.entry(table.clone()).or_default().extend(uses.iter().cloned());
        }
        Ok(())
    }

    /// Those of some statements, but for the first one's own results.
    fn meanings<'b, 'c>(
        &mut self,
        statements: &'b [Vec<&'c str>],
    ) -> Result<Meanings<'b, 'c>, Tangled> {
        let (mut meanings, mut queries) = (Meanings::new(), Vec::new());
        for (number, statement) in statements.iter().enumerate() {
            queries.extend(results::queries(statement, |steps| self.spend(steps))?);
            queries.pop_if(|_| number == 0);
            for words in calls_that_walk_json(statement) {
                self.spend(words.len())?;
                for name in ["atom", "fullkey", "key", "path", "value"] {
                    meanings.entry(name.into()).or_default().push(Meaning { words, query: None });
                }
            }
        }
        for (number, query) in queries.iter().enumerate() {
            for row in &query.rows {
                // A `*` in the header itself renames nothing.
                let renames = !std::ptr::eq(&row[..], query.header());
                let results = matched(row, query.header());
                for (words, entries) in results.filter(|(it, _)| renames || !is_star(it)) {
                    self.spend(entries.len())?;
                    for entry in entries {
                        let meaning = Meaning { words, query: Some(number) };
                        meanings.entry(folded(results::name(entry))).or_default().push(meaning);
                    }
                }
            }
        }
        Ok(meanings)
    }
}

fn names(words: &[&str]) -> impl Iterator<Item = String> {
    words.iter().filter(|word| !word.starts_with('\'')).map(|word| folded(word))
}

/// Each call of `json_each` or `json_tree`, from its name to its last parenthesis.
fn calls_that_walk_json<'a, 'b>(words: &'a [&'b str]) -> impl Iterator<Item = &'a [&'b str]> {
    let walks = |at: &usize| is(words[*at], "json_each") || is(words[*at], "json_tree");
    (0..words.len()).filter(walks).map(|at| {
        let length: usize = arguments(&words[at..]).iter().map(|it| it.len() + 1).sum();
        &words[at..words.len().min(at + 2 + length)]
    })
}

fn arguments<'a, 'b>(call: &'a [&'b str]) -> Row<'a, 'b> {
    list(call.get(2..).unwrap_or_default())
}

/// The part of a document that such a call walks.
fn walked(call: &[&str]) -> Source {
    match arguments(call)[..] {
        [_, [path]] if path.starts_with('\'') && is_plain_path(&unquoted(path)) => {
            Source::within(&unquoted(path))
        }
        _ => Source::member(""),
    }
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
    let walked = Vec::from_iter(calls_that_walk_json(words).map(walked));
    if !walked.is_empty() || has(&["->>", "json_extract", "jsonb_extract"]) {
        let texts = words.iter().filter(|it| it.starts_with('\'')).map(|it| unquoted(it));
        let paths = texts.filter(|text| text.contains(char::is_alphanumeric));
        let paths = paths.map(|path| if is_plain_path(&path) { path } else { String::new() });
        for member in paths.map(|it| Source::member(&it)).chain(walked) {
            uses.extend([(Use::Extract, member.clone()), (how, member)]);
        }
        uses.extend(columns.map(|column| (Use::Parse, column)));
    }
    uses
}
