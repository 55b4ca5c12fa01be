//! Where a full-text index gets its values.
//!
//! It prints each real to cut it into words, and prints it again to remove those words. If two SQLites
//! differ on that, a word stays behind, and a search finds the next row with that rowid.

use std::collections::{HashMap, HashSet};

use crate::lineage::{Lineage, Sources, Tangled};
use crate::results::matched;
use crate::schema::Entry;
use crate::words::{folded, is, list, quoted, token_list, tokens};

/// The tables of FTS3, FTS4 and FTS5 in one schema. All names are in lower case.
pub struct FullTexts<'a> {
    pub lineage: Lineage<'a>,
    /// What triggers insert into each table: the trigger's own table, and the words after the name.
    inserts: HashMap<String, Vec<(&'a str, Vec<&'a str>)>>,
}

impl<'a> FullTexts<'a> {
    pub fn new(entries: &'a [Entry]) -> Self {
        let mut inserts = HashMap::<_, Vec<_>>::new();
        for trigger in entries.iter().filter(|entry| entry.kind == "trigger") {
            let words = token_list(&trigger.sql);
            for (table, rest) in words.split(|word| *word == ";").filter_map(inserted) {
                inserts.entry(table).or_default().push((&*trigger.table, rest.to_vec()));
            }
        }
        Self { lineage: Lineage::new(entries), inserts }
    }

    /// The table that holds its words, and what it does with other tables. `None` for any other table.
    pub fn judge(&mut self, table: &Entry) -> Option<(String, Result<Sources, Tangled>)> {
        let (name, words) = (table.name.to_ascii_lowercase(), token_list(&table.sql));
        let (is_fts5, arguments) = module(&words)?;
        // FTS3 takes `tokenize` without an equals sign.
        let is_option = |item: &&[&str]| match item {
            [first, second, ..] => *second == "=" || (!is_fts5 && is(first, "tokenize")),
            _ => false,
        };
        let (options, columns): (Vec<_>, Vec<_>) = list(arguments).into_iter().partition(is_option);
        let option = |key: &'static str| {
            let set = options.iter().filter(move |item| is(item[0], key));
            set.map(|item| item.get(2).map(|value| folded(value)).unwrap_or_default())
        };
        let marked = columns.iter().filter(|it| it.get(1).is_some_and(|it| is(it, "UNINDEXED")));
        let marked = marked.filter(|_| is_fts5).map(|item| folded(item[0]));
        let unindexed = HashSet::<_>::from_iter(option("notindexed").chain(marked));
        let mut names = Vec::from_iter(columns.iter().filter_map(|it| Some(folded(it.first()?))));
        names.extend(names.is_empty().then(|| "content".into()));
        let indexed = names.iter().enumerate().filter(|(_, name)| !unindexed.contains(*name));

        let sources = match option("content").next() {
            None => {
                let own = |(at, it)| if is_fts5 { format!("c{at}") } else { format!("c{at}{it}") };
                self.of_content(&format!("{name}_content"), indexed.map(own).map(|it| quoted(&it)))
            }
            // Such a table removes a row without its values, or cannot remove any.
            Some(_) if option("contentless_delete").any(|it| it == "1") => return None,
            Some(content) if content.is_empty() && !is_fts5 => return None,
            // FTS4 then has all the columns of its content.
            Some(content) if columns.is_empty() => {
                let sources = self.of_content(&content, ["*".into()].into_iter());
                sources.and_then(|it| self.with_triggers(it, &name, &[&["*"]], |_| true))
            }
            Some(content) => {
                let indexed = HashSet::<_>::from_iter(indexed.map(|(_, name)| name.clone()));
                let sources = self.of_content(&content, indexed.iter().map(|it| quoted(it)));
                let is_indexed = |name| indexed.contains(&name);
                sources.and_then(|it| self.with_triggers(it, &name, &columns, is_indexed))
            }
        };
        Some((format!("{name}_{}", if is_fts5 { "data" } else { "segdir" }), sources))
    }

    /// `columns` are quoted, or `*`.
    fn of_content(
        &mut self,
        table: &str,
        columns: impl Iterator<Item = String>,
    ) -> Result<Sources, Tangled> {
        let (columns, mut sources) = (Vec::from_iter(columns), Sources::new());
        let words = Vec::from_iter(columns.iter().map(String::as_str));
        self.lineage.trace(words.chunks(1).collect(), &[], table, &mut sources)?;
        Ok(sources)
    }

    fn with_triggers(
        &mut self,
        mut sources: Sources,
        name: &str,
        columns: &[&[&str]],
        is_indexed: impl Fn(String) -> bool,
    ) -> Result<Sources, Tangled> {
        for (table, words) in self.inserts.remove(name).unwrap_or_default() {
            let words = self.lineage.spelled_out(&words)?;
            let columns = words.strip_prefix(&["("]).map_or_else(|| columns.to_vec(), list);
            let is_indexed = |it: &&[&str]| it.first().is_some_and(|name| is_indexed(folded(name)));
            let rows = self.lineage.rows(&words)?;
            let results = rows.iter().flat_map(|row| matched(row, &columns));
            let printed = results.filter(|(_, columns)| columns.iter().any(is_indexed));
            self.lineage.trace(printed.map(|it| it.0).collect(), &words, table, &mut sources)?;
        }
        Ok(sources)
    }
}

/// Whether a statement's full-text index is of FTS5, and its arguments.
fn module<'a, 'b>(words: &'a [&'b str]) -> Option<(bool, &'a [&'b str])> {
    let using = words.iter().position(|word| is(word, "USING"))?;
    let name = folded(words.get(using + 1)?);
    let arguments = words.get(using + 3..).unwrap_or_default();
    matches!(&*name, "fts3" | "fts4" | "fts5").then_some((name == "fts5", arguments))
}

/// Whether a `CREATE VIRTUAL TABLE` makes a full-text index.
pub fn is_full_text(sql: &str) -> bool {
    is_fts5(sql).is_some()
}

/// Whether that index is of FTS5, and not of FTS3 or FTS4. `None` for any other table.
pub fn is_fts5(sql: &str) -> Option<bool> {
    module(&Vec::from_iter(tokens(sql).take_while(|word| *word != "("))).map(|(is_fts5, _)| is_fts5)
}

/// A statement for the same index of FTS3 or FTS4 that is good only for merging its segments. It names
/// no tokenizer, function or content, so any SQLite can open it.
pub fn for_merging(name: &str, sql: &str) -> Option<String> {
    let words = token_list(sql);
    let (_, arguments) = module(&words).filter(|(is_fts5, _)| !is_fts5)?;
    let module = words.iter().skip_while(|word| !is(word, "USING")).nth(1)?;
    let shapes_segments =
        |item: &&[&str]| matches!(item, [key, "=", ..] if is(key, "order") || is(key, "prefix"));
    let kept = list(arguments).into_iter().filter(shapes_segments);
    let kept = String::from_iter(kept.flat_map(|item| [", ".into(), item.concat()]));
    let (table, column) = (quoted(name), quoted(&format!("{name}_words")));
    Some(format!("CREATE VIRTUAL TABLE {table} USING {module}({column}{kept})"))
}

/// The table that a statement inserts into, and the words after its name.
pub(crate) fn inserted<'a, 'b>(statement: &'a [&'b str]) -> Option<(String, &'a [&'b str])> {
    let into = statement.iter().position(|word| is(word, "INTO"))?;
    let ([_, ".", name, rest @ ..] | [name, rest @ ..]) = &statement[into + 1..] else {
        return None;
    };
    Some((folded(name), rest))
}

/// Whether a statement inserts into that table, which is also how a full-text index takes commands.
pub fn inserts_into(sql: &str, table: &str) -> bool {
    let target = tokens(sql).skip_while(|word| !is(word, "INTO")).take(4);
    inserted(&Vec::from_iter(target)).is_some_and(|(name, _)| is(&name, table))
}
