//! Reads scripts, and makes of each the statements of one transaction.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fencepost_dbfile::index;
use fencepost_dbfile::words::{self, starts_with, tokens, unquoted};
use fencepost_sql_client::{Splitter, is_needless_in_a_dump};

use super::folder::{self, Contents};
use super::{transactions::Transactions, undoing};

/// A script travels in one request, whose body has at most 16 MiB.
const SCRIPT_BYTES_MAX: u64 = 8 << 20;

pub struct Script {
    /// The file's name without its extension, in lower case.
    pub name: String,
    /// Of the statements' words, so comments and layout may change.
    pub checksum: String,
    /// Without the script's own `BEGIN`, `COMMIT` and `PRAGMA foreign_keys`.
    pub statements: Vec<String>,
    pub foreign_keys: bool,
    /// Whether it is one of a folder's, which also has the scripts that ran before.
    pub is_of_folder: bool,
}

/// The scripts in the order given. A folder stands for its `.sql` files, ordered by name.
pub fn load(paths: &[PathBuf], warn: impl Fn(String)) -> Result<Vec<Script>> {
    let (mut scripts, mut names) = (Vec::new(), HashSet::new());
    for path in paths {
        let Contents { scripts: files, others } = match path.is_dir() {
            true => folder::contents(path).with_context(|| path.display().to_string())?,
            false => Contents { scripts: vec![path.clone()], others: Vec::new() },
        };
        for other in others {
            warn(format!("{} is no .sql file, and is left out", other.display()));
        }
        for file in files {
            let shown = file.display().to_string();
            let script = Script::read(&file).with_context(|| shown.clone())?;
            ensure!(names.insert(script.name.clone()), "two scripts are named {}", script.name);
            if script.statements.is_empty() {
                warn(format!("{shown} has no statement, and is left out"));
                continue;
            }
            scripts.push(Script { is_of_folder: file != *path, ..script });
        }
    }
    ensure!(!scripts.is_empty(), "there is no statement to run");
    Ok(scripts)
}

impl Script {
    fn read(file: &Path) -> Result<Self> {
        let facts = file.metadata()?;
        ensure!(facts.is_file(), "a script must be a file, as it is known by the file's name");
        ensure!(facts.len() <= SCRIPT_BYTES_MAX, "a script has at most 8 MiB");
        undoing::check_name(file, &folder::names_beside(file)?)?;
        let text = String::from_utf8(std::fs::read(file)?).ok().filter(|text| !text.contains('\0'));
        Self::parse(folder::name_of(file), &text.context("a script must be text in UTF-8")?)
    }

    fn parse(name: String, text: &str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        undoing::check_text(&text)?;
        let mut splitter = Splitter::default();
        let mut all = splitter.push(&text);
        all.extend(splitter.finish()?);
        let checksum = checksum(&all);

        let (mut statements, mut transactions) = (Vec::new(), Transactions::default());
        // The setting now, and those under which statements change rows.
        let (mut foreign_keys, mut settings) = (true, HashSet::new());
        let (mut runs_without_keys, mut set_outside) = (false, true);
        for sql in all.into_iter().filter(|sql| !is_needless_in_a_dump(sql)) {
            ensure!(
                !starts_with(&sql, &["VACUUM"]),
                "a script is one transaction, in which SQLite allows no VACUUM"
            );
            if let Some(setting) = set_by(&sql, "foreign_keys") {
                let setting = setting.context("foreign_keys is ON or OFF")?;
                if !transactions.is_open() {
                    set_outside = setting;
                }
                // Inside a transaction SQLite would not turn them on, so nothing may cascade.
                foreign_keys = setting && set_outside;
                continue;
            }
            for sql in transactions.join(sql)? {
                settings.extend(changes_rows(&sql).then_some(foreign_keys));
                runs_without_keys |= !foreign_keys && starts_with(&sql, &["ALTER"]);
                statements.push(sql);
            }
        }
        ensure!(
            !transactions.is_open(),
            "the script ends inside a transaction; is a RELEASE or its COMMIT missing?"
        );
        ensure!(
            settings.len() < 2,
            "the script changes rows with foreign keys both on and off, which one transaction \
             cannot do; turn them off at its start, or make two scripts of it, but keep a table's \
             copy and its DROP in one"
        );
        let foreign_keys = settings.into_iter().next().unwrap_or(!runs_without_keys);
        check_last_indexes(&statements)?;
        Ok(Self { name, checksum, statements, foreign_keys, is_of_folder: false })
    }
}

/// Each of these is compiled alone, so a name that comes twice would show only with one saved.
fn check_last_indexes(statements: &[String]) -> Result<()> {
    let others = statements.iter().rposition(|sql| !index::is_index(sql));
    let mut names = HashSet::new();
    for sql in &statements[others.map_or(0, |last| last + 1)..] {
        let name = index::name(sql);
        ensure!(
            names.insert(name.clone()) || index::may_exist(sql),
            "the script makes the index {name} twice"
        );
    }
    Ok(())
}

fn changes_rows(sql: &str) -> bool {
    words::changes_rows(sql) || starts_with(sql, &["DROP", "TABLE"])
}

/// Spaces and comments make no difference to it. Volumes store it, so it must never change.
fn checksum(statements: &[String]) -> String {
    let parts = |sql| Vec::from_iter(tokens(sql).filter(|token| *token != ";").flat_map(parts_of));
    let text = Vec::from_iter(statements.iter().map(|sql| parts(sql).join("\0"))).join("\0;\0");
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(text.as_bytes()))
}

/// The checksum takes `1.5`, `<=`, `:name` and `x'00'` in parts, and passes over any space before one.
fn parts_of(mut rest: &str) -> impl Iterator<Item = &str> {
    let is_letter = |c: char| c.is_ascii_alphanumeric() || matches!(c, '_' | '$' | '\u{80}'..);
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let end = match rest.chars().next()? {
            '\'' | '"' | '`' | '[' => None,
            first if is_letter(first) => rest.find(|c| !is_letter(c)),
            _ => Some(1),
        };
        let part;
        (part, rest) = rest.split_at(end.unwrap_or(rest.len()));
        Some(part)
    })
}

/// The name of a pragma, and its argument, in lower case. `None` also if more words follow, as when
/// a semicolon is missing: SQLite must get to see those.
pub fn pragma(sql: &str) -> Option<(String, Option<String>)> {
    let words = Vec::from_iter(tokens(sql).filter(|token| *token != ";").take(8));
    let (name, rest) = match &words[..] {
        _ if !starts_with(sql, &["PRAGMA"]) => return None,
        [_, _, ".", name, rest @ ..] | [_, name, rest @ ..] => (name, rest),
        _ => return None,
    };
    let plain = |word| unquoted(word).to_ascii_lowercase();
    match rest {
        [] => Some((plain(name), None)),
        ["=" | "==", value] | ["(", value, ")"] => Some((plain(name), Some(plain(value)))),
        _ => None,
    }
}

/// If the statement sets this pragma, whether to on. That is `None` if it is neither on nor off.
pub fn set_by(sql: &str, name: &str) -> Option<Option<bool>> {
    let value = pragma(sql).filter(|(set, _)| set == name)?.1?;
    let is_one_of = |words: [&str; 4]| words.contains(&value.as_str());
    let is_on = is_one_of(["on", "1", "true", "yes"]);
    Some((is_on || is_one_of(["off", "0", "false", "no"])).then_some(is_on))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checksum_is_that_of_the_same_parts_as_in_earlier_releases() {
        let text = "UPDATE t SET a=1.5e+3||x'0f', \"b c\"='it''s' WHERE a<=:n; SELECT 1 \u{a0}a;";
        let parts = "UPDATE~t~SET~a~=~1~.~5e~+~3~|~|~x~'0f'~,~\"b c\"~=~'it''s'~WHERE~a~<~=~:~n~;~SELECT~1~a";
        let expected = xxhash_rust::xxh3::xxh3_128(parts.replace('~', "\0").as_bytes());
        assert_eq!(
            Script::parse("1.sql".into(), text).unwrap().checksum,
            format!("{expected:032x}")
        );
    }

    #[test]
    fn a_pragma_is_set_with_one_equals_sign_or_two() {
        for setting in ["= OFF", "== OFF", "(0)"] {
            let text = format!("PRAGMA foreign_keys {setting}; DROP TABLE t;");
            assert!(!Script::parse("1.sql".into(), &text).unwrap().foreign_keys, "{setting}");
        }
    }
}
