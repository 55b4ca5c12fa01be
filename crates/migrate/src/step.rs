//! The steps of a script, and the row that records each in the volume.

use fencepost_dbfile::index::{self, is_index};
use fencepost_dbfile::words::starts_with;

use super::script::{Script, pragma};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS fencepost_migrations(
  name TEXT NOT NULL, step INTEGER NOT NULL, checksum TEXT NOT NULL, time TEXT NOT NULL,
  PRIMARY KEY (name, step)) WITHOUT ROWID";
/// Whether the database had anything before that.
const EXISTED: &str = "EXISTS (SELECT 1 FROM sqlite_schema WHERE name != 'fencepost_migrations')
  OR EXISTS (SELECT 1 FROM fencepost_migrations)";
/// Makes `PRAGMA foreign_key_check` fail, where by itself it only lists rows.
const CHECK_KEYS: &str = "UPDATE fencepost_migrations SET checksum = NULL
  WHERE EXISTS (SELECT 1 FROM pragma_foreign_key_check(?))";

/// The first step that a volume lacks, and what its record then had.
pub struct Due {
    pub at: usize,
    /// The step before, by its name as it is spelled there, and its number.
    pub before: Option<(String, i64)>,
    pub rows: usize,
}

/// What one commit does, and one row records.
pub struct Step<'a> {
    pub script: &'a Script,
    /// From 1, within the script.
    pub number: i64,
    pub statements: &'a [String],
    /// The statements of the script's later steps.
    later: &'a [String],
}

impl<'a> Step<'a> {
    pub fn all(scripts: &'a [Script]) -> Vec<Self> {
        scripts.iter().flat_map(Self::of).collect()
    }

    /// Each index at the script's end is a step of its own. A unique one stays with the statements
    /// before it, if they do more than add indexes, or sales could break its rule in between.
    fn of(script: &'a Script) -> impl Iterator<Item = Self> {
        let all = &script.statements;
        let first_end = match all.iter().all(|sql| is_index(sql)) {
            true => 1,
            false => {
                1 + all.iter().rposition(|sql| !starts_with(sql, &["CREATE", "INDEX"])).unwrap_or(0)
            }
        };
        (1..).zip(first_end..=all.len()).map(move |(number, end)| {
            let start = if number == 1 { 0 } else { end - 1 };
            Self { script, number, statements: &all[start..end], later: &all[end..] }
        })
    }

    /// The note of its commit, by which `fencepost revert` finds it.
    pub fn note(&self) -> String {
        match self.number {
            1 => self.script.name.clone(),
            number => format!("{}, step {number}", self.script.name),
        }
    }

    /// Whether a commit with this note can be its work. A build aside ends its notes in the start of
    /// its index's name.
    pub fn has_note(&self, note: &str) -> bool {
        let of_build = |sql: &str| String::from_iter(index::name(sql).chars().take(100));
        note == self.note() || self.index().is_some_and(|sql| note.ends_with(&of_build(sql)))
    }

    /// Its statement, if all that it does is to add an index.
    pub fn index(&self) -> Option<&'a String> {
        self.statements.first().filter(|sql| self.statements.len() == 1 && is_index(sql))
    }

    /// What to run in its transaction, each beside the script's statement that it stands for.
    /// Later steps are compiled too, so that a mistake in one shows before any of the script is saved.
    pub fn body(&self) -> Vec<(String, &'a str)> {
        let own = self.statements.iter().map(|sql| (statement(sql), sql.as_str()));
        own.chain(self.to_compile().map(|sql| (format!("EXPLAIN {sql}"), sql))).collect()
    }

    /// The later steps' statements, if this is the script's first step.
    pub fn to_compile(&self) -> impl Iterator<Item = &'a str> {
        self.later.iter().filter(|_| self.number == 1).map(String::as_str)
    }

    /// Statements that insert the step's row. They fail if it is there, or if a restore has taken
    /// back the step before, or if a volume that `must_exist` has been deleted.
    pub fn record(&self, due: &Due, must_exist: bool) -> [String; 2] {
        let is_due = due.before.as_ref().map_or(if must_exist { EXISTED } else { "1" }.into(), |(name, step)| {
            let name = literal(name);
            format!(
                "EXISTS (SELECT 1 FROM fencepost_migrations WHERE (name, step) = ({name}, {step}))"
            )
        });
        let (name, step, checksum) =
            (literal(&self.script.name), self.number, &self.script.checksum);
        let insert = format!(
            "INSERT INTO fencepost_migrations(name, step, checksum, time) VALUES ({name}, {step}, \
             CASE WHEN {is_due} THEN '{checksum}' END, strftime('%Y-%m-%dT%H:%M:%SZ'))"
        );
        [CREATE.into(), insert]
    }

    /// Fails if the script has dropped or emptied the record, after which scripts would run again.
    pub fn check_record(&self, due: &Due) -> String {
        let (name, step, rows) = (literal(&self.script.name), self.number, due.rows);
        format!(
            "INSERT INTO fencepost_migrations(name, step, checksum, time) SELECT NULL, 0, '', '' \
             WHERE (SELECT count(*) FROM fencepost_migrations) <= {rows} OR NOT EXISTS \
             (SELECT 1 FROM fencepost_migrations WHERE (name, step) = ({name}, {step}))"
        )
    }
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn statement(sql: &str) -> String {
    match checked_table(sql) {
        Some(Some(table)) => CHECK_KEYS.replace('?', &literal(&table)),
        Some(None) => CHECK_KEYS.replace("(?)", ""),
        None => sql.into(),
    }
}

/// The argument, if this is `PRAGMA foreign_key_check`.
pub fn checked_table(sql: &str) -> Option<Option<String>> {
    pragma(sql).filter(|(name, _)| name == "foreign_key_check").map(|(_, table)| table)
}
