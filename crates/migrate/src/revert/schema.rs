//! What a volume's triggers, foreign keys and columns mean for an undo.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use fencepost_dbfile::words::{quoted, tokens, unquoted};
use fencepost_sql::hrana::{Stmt, StmtResult, Value};

/// Their results make a [`Schema`].
const QUERIES: [&str; 5] = [
    "SELECT type, lower(tbl_name), sql FROM sqlite_schema WHERE sql NOT NULL",
    "SELECT lower(name) FROM pragma_table_list WHERE type = 'shadow'",
    "SELECT lower(t.name), lower(c.name) FROM sqlite_schema t, pragma_table_xinfo(t.name) c
     WHERE t.type = 'table' AND t.rootpage > 0 AND c.hidden > 0",
    "SELECT lower(k.`table`), lower(t.name), CAST(k.id AS TEXT), k.`from`,
       coalesce(k.`to`, (SELECT name FROM pragma_table_info(k.`table`) WHERE pk = k.seq + 1))
     FROM sqlite_schema t, pragma_foreign_key_list(t.name) k WHERE t.type = 'table' AND t.rootpage > 0",
    "PRAGMA schema_version",
];

type Edges = BTreeMap<String, BTreeSet<String>>;

/// Names are kept in lower case.
#[derive(Default)]
pub struct Schema {
    pub version: Option<i64>,
    /// For each table, those that its triggers write.
    writes: Edges,
    /// For each table, those whose foreign keys refer to it.
    children: Edges,
    /// By parent, child and number, a foreign key's conditions on `parent` and `child`.
    keys: BTreeMap<(String, String, String), Vec<String>>,
    shadow_tables: BTreeSet<String>,
    generated: BTreeSet<(String, String)>,
    /// The tables whose constraints have a rule of their own, which may delete another row.
    resolving: BTreeSet<String>,
}

impl Schema {
    pub fn queries() -> impl Iterator<Item = Stmt> {
        QUERIES.into_iter().map(|sql| Stmt::new(sql, true))
    }

    pub fn new(results: &[StmtResult]) -> Self {
        let mut this = Self { version: crate::shop::integer(results.get(4)), ..Self::default() };
        for [kind, table, sql] in texts(&results[0]) {
            if kind == "trigger" {
                this.writes.entry(table).or_default().extend(written_by(&sql));
            } else if tokens(&sql).any(|word| word.eq_ignore_ascii_case("CONFLICT")) {
                this.resolving.insert(table);
            }
        }
        this.shadow_tables.extend(texts(&results[1]).map(|[name]| name));
        this.generated.extend(texts(&results[2]).map(|[table, column]| (table, column)));
        for [parent, child, number, from, to] in texts(&results[3]) {
            this.children.entry(parent.clone()).or_default().insert(child.clone());
            let condition = format!("parent.{} = child.{}", quoted(&to), quoted(&from));
            this.keys.entry((parent, child, number)).or_default().push(condition);
        }
        this
    }

    /// Whether the undo leaves the table to a trigger, as it holds a virtual table's data. Its rows
    /// mean nothing one by one, so this fails if no trigger fills that table.
    pub fn is_left_to_triggers(&self, table: &str) -> Result<bool> {
        let table = table.to_ascii_lowercase();
        if !self.shadow_tables.contains(&table) {
            return Ok(false);
        }
        let owner = table.rsplit_once('_').map_or(&*table, |(owner, _)| owner);
        if !self.is_written_by_another(owner) {
            bail!(
                "it changed the virtual table {owner}, which no trigger fills; name the other \
                 tables with --table"
            );
        }
        Ok(true)
    }

    /// Whether another table's trigger writes this one.
    pub fn is_written_by_another(&self, table: &str) -> bool {
        let table = table.to_ascii_lowercase();
        self.writes.iter().any(|(by, written)| *by != table && written.contains(&table))
    }

    pub fn refers_to_itself(&self, table: &str) -> bool {
        let table = table.to_ascii_lowercase();
        self.children.get(&table).is_some_and(|children| children.contains(&table))
    }

    pub fn is_generated(&self, table: &str, column: &str) -> bool {
        self.generated.contains(&(table.to_ascii_lowercase(), column.to_ascii_lowercase()))
    }

    /// What makes a write to the table fail where it would replace a row, or skip one.
    pub fn or_abort(&self, table: &str) -> &'static str {
        if self.resolving.contains(&table.to_ascii_lowercase()) { "OR ABORT" } else { "" }
    }

    /// Conditions which say that no row refers to the row `parent` of this table.
    pub fn unreferred(&self, table: &str) -> impl Iterator<Item = String> {
        let table = table.to_ascii_lowercase();
        let keys = self.keys.iter().filter(move |((parent, ..), _)| *parent == table);
        keys.map(|((_, child, _), conditions)| {
            let (child, conditions) = (quoted(child), conditions.join(" AND "));
            format!("NOT EXISTS (SELECT 1 FROM {child} AS child WHERE {conditions})")
        })
    }

    /// Tables sort by this after those whose triggers write them. So what a trigger has put back is
    /// not changed a second time.
    pub fn place_by_triggers(&self, table: &str) -> impl Ord + use<> {
        std::cmp::Reverse(reach(&self.writes, table))
    }

    /// Tables sort by this before those that they refer to.
    pub fn place_by_keys(&self, table: &str) -> usize {
        reach(&self.children, table)
    }
}

/// How many tables can be reached from this one. Outside a cycle, that falls along every edge.
fn reach(edges: &Edges, table: &str) -> usize {
    let (mut reached, mut next) = (BTreeSet::new(), vec![table.to_ascii_lowercase()]);
    while let Some(table) = next.pop() {
        if reached.insert(table.clone()) {
            next.extend(edges.get(&table).into_iter().flatten().cloned());
        }
    }
    reached.len()
}

/// The tables that a trigger's statements write.
fn written_by(trigger: &str) -> Vec<String> {
    let words = Vec::from_iter(tokens(trigger).map(str::to_ascii_lowercase));
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let target = |at: usize| match words[at..] {
        ["begin" | ";", "update", "or", _, table, ..]
        | ["begin" | ";", "update", table, ..]
        | ["delete", "from", table, ..]
        | ["into", table, ..] => Some(unquoted(table)),
        _ => None,
    };
    (0..words.len()).filter_map(target).collect()
}

fn texts<const N: usize>(result: &StmtResult) -> impl Iterator<Item = [String; N]> {
    let text = |value: &Value| match value {
        Value::Text { value } => Some(value.to_string()),
        _ => None,
    };
    let row = move |values: &[Value]| Option::<Vec<_>>::from_iter(values.iter().map(text));
    result.rows.iter().filter_map(move |it| row(&it.values)?.try_into().ok())
}
