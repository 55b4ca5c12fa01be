//! What a volume's triggers, foreign keys and columns mean for an undo.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use fencepost_dbfile::words::{quoted, starts_with, tokens, unquoted};
use fencepost_sql::hrana::{Stmt, StmtResult, Value};

use crate::rows::RECORD;

/// Their results make a [`Schema`].
const QUERIES: [&str; 8] = [
    "SELECT type, name, lower(tbl_name), sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY rowid",
    "SELECT lower(name) FROM pragma_table_list WHERE type = 'shadow'",
    "SELECT lower(t.name), lower(c.name) FROM sqlite_schema t, pragma_table_xinfo(t.name) c
     WHERE t.type = 'table' AND t.rootpage > 0 AND c.hidden > 0",
    "SELECT lower(k.`table`), lower(t.name), CAST(k.id AS TEXT), k.`from`,
       coalesce(k.`to`, (SELECT name FROM pragma_table_info(k.`table`) WHERE pk = k.seq + 1))
     FROM sqlite_schema t, pragma_foreign_key_list(t.name) k WHERE t.type = 'table' AND t.rootpage > 0",
    "PRAGMA schema_version",
    "SELECT lower(name), CAST(rootpage AS TEXT) FROM sqlite_schema WHERE type = 'table'",
    "SELECT lower(t.name), group_concat(lower(c.name) ORDER BY c.pk)
     FROM sqlite_schema t, pragma_table_info(t.name) c
     WHERE t.type = 'table' AND t.rootpage > 0 AND c.pk > 0 GROUP BY 1",
    "SELECT lower(t.name), lower(c.name)
     FROM sqlite_schema t, pragma_index_list(t.name) i, pragma_index_info(i.name) c
     WHERE t.type = 'table' AND t.rootpage > 0 AND i.`unique`",
];

struct Trigger {
    name: String,
    table: String,
    sql: String,
    /// The tables that it writes.
    writes: Vec<String>,
}

#[derive(Default)]
pub struct ForeignKey {
    pub parent_columns: Vec<String>,
    pub child_columns: Vec<String>,
}

impl ForeignKey {
    /// Whether the row `child` refers to the row `parent`.
    ///
    /// A number in an untyped column also refers to its text, which `=` does not find. The middle
    /// term is there so that an index can.
    fn condition(&self) -> String {
        let equal = |(parent, child): (&String, &String)| {
            let (p, c) = (format!("parent.{}", quoted(parent)), format!("child.{}", quoted(child)));
            format!("({p} = {c} OR {c} = {p} + 0 AND {p} = +{c})")
        };
        Vec::from_iter(self.parent_columns.iter().zip(&self.child_columns).map(equal)).join(" AND ")
    }
}

/// Names are kept in lower case.
#[derive(Default)]
pub struct Schema {
    pub version: Option<i64>,
    /// The names and statements of all that the user has declared.
    pub declared: BTreeSet<(String, String)>,
    /// Each table's first page, which it keeps when it is renamed.
    roots: BTreeMap<String, String>,
    primary_keys: BTreeMap<String, String>,
    /// By table and column, those that are part of a unique index.
    unique: BTreeSet<(String, String)>,
    /// In the order in which they were made, on which the order of their firing depends.
    triggers: Vec<Trigger>,
    /// By parent, child and number.
    keys: BTreeMap<(String, String, String), ForeignKey>,
    virtual_tables: BTreeSet<String>,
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
        for [kind, name, table, sql] in texts(&results[0]) {
            if name != RECORD && !name.starts_with("sqlite_") {
                this.declared.insert((name.clone(), sql.clone()));
            }
            if kind == "trigger" {
                this.triggers.push(Trigger { name, table, writes: written_by(&sql), sql });
            } else if starts_with(&sql, &["CREATE", "VIRTUAL"]) {
                this.virtual_tables.insert(table);
            } else if tokens(&sql).any(|word| word.eq_ignore_ascii_case("CONFLICT")) {
                this.resolving.insert(table);
            }
        }
        this.shadow_tables.extend(texts(&results[1]).map(|[name]| name));
        let pairs = |at: usize| texts(&results[at]).map(|[table, value]| (table, value));
        this.generated.extend(pairs(2));
        this.roots.extend(pairs(5));
        this.primary_keys.extend(pairs(6));
        this.unique.extend(pairs(7));
        for [parent, child, number, from, to] in texts(&results[3]) {
            let key = this.keys.entry((parent, child, number)).or_default();
            key.child_columns.push(from);
            key.parent_columns.push(to);
        }
        this
    }

    /// Fails if the table's name or keys no longer mean what they did in the schema `then`.
    ///
    /// The feed goes by names, so it does not tell of a rename if the same commit used the old name
    /// again. A root under a name that was there before is no sign, since `VACUUM` shuffles them.
    pub fn check_is_same(&self, table: &str, then: &Self) -> Result<()> {
        let table = table.to_ascii_lowercase();
        let heir = self.roots.iter().find(|(_, root)| then.roots.get(&table) == Some(root));
        if let Some((name, _)) = heir.filter(|(name, _)| !then.roots.contains_key(*name)) {
            bail!("the table {table} seems to have been renamed since, to {name}");
        }
        ensure!(
            self.primary_keys.get(&table) == then.primary_keys.get(&table),
            "the table {table} has another primary key by now"
        );
        Ok(())
    }

    /// Whether the undo leaves the table to a trigger, as it holds a virtual table's data. Its rows
    /// mean nothing one by one, so this fails if no trigger fills that table. It also fails for an
    /// R-tree, whose rows do not show whether the commit changed it directly too.
    pub fn is_left_to_triggers(&self, table: &str) -> Result<bool> {
        let table = table.to_ascii_lowercase();
        if !self.shadow_tables.contains(&table) {
            return Ok(false);
        }
        let owner = table.rsplit_once('_').map_or(&*table, |(owner, _)| owner);
        if !self.triggers.iter().any(|it| it.writes.iter().any(|it| it == owner)) {
            bail!(
                "it changed the virtual table {owner}, which no trigger fills; name the other \
                 tables with --table"
            );
        }
        if self.shadow_tables.contains(&format!("{owner}_node")) {
            bail!(
                "it changed the R-tree {owner}; if only triggers did that, name the other tables \
                 with --table, and the triggers will put it back"
            );
        }
        Ok(true)
    }

    /// Statements to run before and after writing these tables, so that the undo changes no other row.
    /// Only triggers that fill virtual tables, or write nothing, stay in force.
    pub fn pause_triggers(&self, tables: &BTreeSet<String>) -> Result<[Vec<Stmt>; 2]> {
        let is_virtual = |table: &String| self.virtual_tables.contains(table);
        let stays = |it: &&Trigger| it.writes.iter().all(is_virtual);
        let all = Vec::from_iter(self.triggers.iter().filter(|it| tables.contains(&it.table)));
        if all.iter().all(stays) {
            return Ok(Default::default());
        }
        let (kept, paused): (Vec<_>, Vec<_>) = all.iter().copied().partition(stays);
        if let Some(both) = paused.iter().find(|it| it.writes.iter().any(is_virtual)) {
            bail!(
                "the trigger {} writes both a virtual table and another; split it in two",
                both.name
            );
        }
        let drop = |it: &&Trigger| Stmt::new(format!("DROP TRIGGER {}", quoted(&it.name)), false);
        let create = all.iter().map(|it| Stmt::new(&it.sql, false));
        Ok([paused.iter().map(drop).collect(), kept.iter().map(drop).chain(create).collect()])
    }

    pub fn refers_to_itself(&self, table: &str) -> bool {
        let table = table.to_ascii_lowercase();
        self.keys.keys().any(|(parent, child, _)| *parent == table && *child == table)
    }

    pub fn is_generated(&self, table: &str, column: &str) -> bool {
        self.generated.contains(&(table.to_ascii_lowercase(), column.to_ascii_lowercase()))
    }

    pub fn is_unique(&self, table: &str, column: &str) -> bool {
        self.unique.contains(&(table.to_ascii_lowercase(), column.to_ascii_lowercase()))
    }

    /// The table's foreign keys, each with its parent.
    pub fn keys_of(&self, table: &str) -> impl Iterator<Item = (&str, &ForeignKey)> {
        let keys = self.keys.iter().filter(|((_, child, _), _)| child.eq_ignore_ascii_case(table));
        keys.map(|((parent, ..), key)| (&**parent, key))
    }

    /// What makes a write to the table fail where it would replace a row, or skip one.
    pub fn or_abort(&self, table: &str) -> &'static str {
        if self.resolving.contains(&table.to_ascii_lowercase()) { "OR ABORT" } else { "" }
    }

    /// Conditions which say that no row refers to the row `parent` of this table, by a column that
    /// `is_changed`.
    pub fn unreferred(&self, table: &str, is_changed: impl Fn(&str) -> bool) -> Vec<String> {
        let table = table.to_ascii_lowercase();
        let keys = self.keys.iter().filter(|((parent, ..), key)| {
            *parent == table && key.parent_columns.iter().any(|it| is_changed(it))
        });
        let condition = |((_, child, _), key): (&(_, String, _), &ForeignKey)| {
            let (child, conditions) = (quoted(child), key.condition());
            format!("NOT EXISTS (SELECT 1 FROM {child} AS child WHERE {conditions})")
        };
        keys.map(condition).collect()
    }

    /// How many tables refer to this one, also through others. Outside a cycle, a child has fewer
    /// than its parent.
    pub fn descendants(&self, table: &str) -> usize {
        let (mut reached, mut next) = (BTreeSet::new(), vec![table.to_ascii_lowercase()]);
        while let Some(table) = next.pop() {
            if reached.insert(table.clone()) {
                next.extend(self.keys.keys().filter(|it| it.0 == table).map(|it| it.1.clone()));
            }
        }
        reached.len()
    }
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
