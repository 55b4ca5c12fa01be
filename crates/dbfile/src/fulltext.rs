//! Where a full-text index gets its values.
//!
//! It prints each real to cut it into words, and prints it again to remove those words. If two SQLites
//! differ on that, a word stays behind, and a search finds the next row with that rowid.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::column::virtual_columns;
use crate::expression::is_plain_path;
use crate::literal::is_number;
use crate::schema::Entry;
use crate::uses::{Source, Use, Uses};
use crate::words::{folded, is, lexemes, list, quoted, tokens, unquoted};

/// What makes one real of another. So does `*`, unless it stands for all columns.
const ARITHMETIC: [&str; 7] = ["+", "-", "/", "avg", "round", "sum", "total"];

/// One table of FTS3, FTS4 or FTS5. All names are in lower case.
pub struct FullText {
    /// The table that holds its words.
    pub words: String,
    /// What it does with the columns of each table. Some of these names may be no table's or column's.
    pub sources: BTreeMap<String, Uses>,
}

impl FullText {
    /// `None` for any other table. `named` has the schema's tables and views.
    pub fn of(table: &Entry, named: &HashMap<String, &Entry>, all: &[Entry]) -> Option<Self> {
        let (name, words) = (table.name.to_ascii_lowercase(), lexemes(&table.sql));
        let using = words.iter().position(|word| is(word, "USING"))?;
        let is_fts5 = match &*folded(words.get(using + 1)?) {
            "fts5" => true,
            "fts3" | "fts4" => false,
            _ => return None,
        };
        let (options, columns): (Vec<_>, Vec<_>) = list(words.get(using + 3..).unwrap_or_default())
            .into_iter()
            .partition(|item| item.get(1) == Some(&"=") || item.first().is_some_and(is_tokenize));
        let option = |key: &'static str| {
            let set = options.iter().filter(move |item| is(item[0], key));
            set.map(|item| item.get(2).map(|value| folded(value)).unwrap_or_default())
        };
        let mut unindexed = HashSet::from_iter(option("notindexed"));
        let marked = columns.iter().filter(|it| it.get(1).is_some_and(|it| is(it, "UNINDEXED")));
        unindexed.extend(marked.filter(|_| is_fts5).map(|item| folded(item[0])));
        let names = columns.iter().map(|item| folded(item.first().unwrap_or(&"content")));
        let indexed = names.enumerate().filter(|(_, name)| !unindexed.contains(name));
        let printed = |name: String| (Use::Print, Source::Column(name.into()));

        let words = format!("{name}_{}", if is_fts5 { "data" } else { "segdir" });
        let mut this = Self { words, sources: BTreeMap::new() };
        let Some(content) = option("content").next() else {
            let own = |(at, name)| if is_fts5 { format!("c{at}") } else { format!("c{at}{name}") };
            this.sources.insert(format!("{name}_content"), indexed.map(own).map(printed).collect());
            return Some(this);
        };
        // Such a table removes a row without its values, or cannot remove any.
        if option("contentless_delete").any(|it| it == "1") || (content.is_empty() && !is_fts5) {
            return None;
        }
        let selected = columns.iter().map(|item| *item.first().unwrap_or(&"content"));
        let selected = Vec::from_iter(selected.map(|word| quoted(&unquoted(word))));
        this.add_query(
            &Vec::from_iter(selected.iter().map(String::as_str)),
            &content,
            named,
            &unindexed,
        );
        for trigger in all.iter().filter(|entry| entry.kind == "trigger") {
            for statement in lexemes(&trigger.sql).split(|word| *word == ";") {
                if let Some(query) = inserted(statement, &name) {
                    this.add_query(query, &trigger.table, named, &unindexed);
                }
            }
        }
        Some(this)
    }

    /// A query is not parsed. Any column that it names counts as printed, in any table that it names.
    /// Views and virtual columns count as part of it.
    fn add_query(
        &mut self,
        query: &[&str],
        from: &str,
        named: &HashMap<String, &Entry>,
        unindexed: &HashSet<String>,
    ) {
        let names = |words: &[&str]| {
            Vec::from_iter(words.iter().filter(|it| !it.starts_with('\'')).map(|it| folded(it)))
        };
        let (mut words, mut unseen, mut tables) = (query.to_vec(), names(query), HashSet::new());
        unseen.push(from.to_ascii_lowercase());
        while let Some(name) = unseen.pop() {
            if let Some(view) =
                named.get(&name).filter(|it| tables.insert(name) && it.kind == "view")
            {
                let query = lexemes(&view.sql);
                unseen.extend(names(&query));
                words.extend(query);
            }
        }
        let statements = Vec::from_iter(tables.iter().map(|name| lexemes(&named[name].sql)));
        let mut computed = Vec::from_iter(statements.iter().flat_map(|it| virtual_columns(it)));
        unseen = names(&words);
        while let Some(name) = unseen.pop() {
            let is_indexed = !unindexed.contains(&name);
            for (_, expression) in computed.extract_if(.., |it| is_indexed && it.0 == name) {
                unseen.extend(names(expression));
                words.extend(expression);
            }
        }
        let has = |among: &[&str]| words.iter().any(|word| among.iter().any(|it| is(it, word)));
        let is_product =
            |pair: &[&str]| pair[0] == "*" && ![",", ")", "FROM"].iter().any(|it| is(it, pair[1]));
        let how = match has(&ARITHMETIC) || words.windows(2).any(is_product) {
            true if words.iter().any(|word| is_number(word) && word.contains('.')) => Use::Scale,
            true => Use::Compute,
            false => Use::Print,
        };
        let columns = names(&words).into_iter().filter(|name| !unindexed.contains(name));
        let columns = columns.map(|name| Source::Column(name.into()));
        let mut uses = Uses::from_iter(columns.clone().map(|column| (how, column)));
        let takes_any = has(&["json_each", "json_tree"]);
        if takes_any || has(&["->>", "json_extract", "jsonb_extract"]) {
            let texts = words.iter().filter(|it| it.starts_with('\'')).map(|it| unquoted(it));
            let paths = texts.filter(|text| text.contains(char::is_alphanumeric));
            let paths = paths.map(|path| if is_plain_path(&path) { path } else { String::new() });
            for member in paths.chain(takes_any.then(String::new)).map(|it| Source::member(&it)) {
                uses.extend([(Use::Extract, member.clone()), (how, member)]);
            }
            uses.extend(columns.map(|column| (Use::Parse, column)));
        }
        for table in tables {
            self.sources.entry(table).or_default().extend(uses.iter().cloned());
        }
    }
}

/// FTS3 takes this option without an equals sign.
fn is_tokenize(word: &&str) -> bool {
    is(word, "tokenize")
}

/// The values or the query that a statement inserts into that table.
fn inserted<'a, 'b>(statement: &'a [&'b str], table: &str) -> Option<&'a [&'b str]> {
    let into = statement.iter().position(|word| is(word, "INTO"))?;
    let ([_, ".", name, rest @ ..] | [name, rest @ ..]) = &statement[into + 1..] else {
        return None;
    };
    let columns =
        if rest.first() == Some(&"(") { rest.iter().position(|it| *it == ")")? } else { 0 };
    is(&unquoted(name), table).then(|| &rest[columns..])
}

/// Whether a statement inserts into that table, which is also how a full-text index takes commands.
pub fn inserts_into(sql: &str, table: &str) -> bool {
    let target = tokens(sql).skip_while(|word| !is(word, "INTO")).take(4);
    inserted(&Vec::from_iter(target.take_while(|word| *word != "(")), table).is_some()
}
