//! Reads scripts, and makes of each the statements of one transaction.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::commands::sql::control::Control;
use crate::commands::sql::text::{is_blank, split, starts_with, tokens, unquoted};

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
}

/// The scripts in the order given. A folder stands for its `.sql` files, ordered by name.
pub fn load(paths: &[PathBuf]) -> Result<Vec<Script>> {
    let (mut scripts, mut names) = (Vec::new(), HashSet::new());
    for path in paths {
        for file in files(path).with_context(|| format!("cannot read {}", path.display()))? {
            let script = Script::read(&file).with_context(|| file.display().to_string())?;
            ensure!(names.insert(script.name.clone()), "two scripts are named {}", script.name);
            scripts.push(script);
        }
    }
    Ok(scripts)
}

fn files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut files: Vec<_> =
        path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    files.retain(|file| file.extension().is_some_and(|end| end.eq_ignore_ascii_case("sql")));
    ensure!(!files.is_empty(), "the folder has no .sql file");
    // So that 2-stock comes before 10-prices.
    files.sort_by_cached_key(|file| {
        let name = name_of(file);
        let digits = name.find(|c: char| !c.is_ascii_digit()).unwrap_or(name.len());
        (name[..digits].parse::<u128>().unwrap_or(u128::MAX), name)
    });
    Ok(files)
}

fn name_of(file: &Path) -> String {
    file.file_stem().unwrap_or_default().to_string_lossy().to_lowercase()
}

impl Script {
    fn read(file: &Path) -> Result<Self> {
        let facts = file.metadata()?;
        ensure!(facts.is_file(), "a script must be a file, as it is known by the file's name");
        ensure!(facts.len() <= SCRIPT_BYTES_MAX, "a script has at most 8 MiB");
        let text = String::from_utf8(std::fs::read(file)?).ok().filter(|text| !text.contains('\0'));
        Self::parse(name_of(file), &text.context("a script must be text in UTF-8")?)
    }

    fn parse(name: String, text: &str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let mut last = String::new();
        let mut all = split(&mut last, &text);
        all.extend((!is_blank(&last)).then_some(last));
        let words = all.iter().map(|sql| Vec::from_iter(tokens(sql).filter(|token| *token != ";")));
        let words = words.map(|words| words.join("\0")).collect::<Vec<_>>().join("\0;\0");
        let checksum = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(words.as_bytes()));

        let (mut statements, mut is_open) = (Vec::new(), false);
        // The setting now, and those under which statements change rows.
        let (mut foreign_keys, mut settings) = (true, HashSet::new());
        for sql in all {
            match (Control::of(&sql), foreign_keys_set_by(&sql)?) {
                (Some(Control::RollBack), _) => bail!("a script cannot have a ROLLBACK"),
                (Some(Control::Commit), _) => is_open = false,
                (Some(Control::Begin), _) if starts_with(&sql, &["BEGIN"]) => is_open = true,
                (_, Some(setting)) => foreign_keys = setting,
                _ if starts_with(&sql, &["VACUUM"]) => {
                    bail!("a script is one transaction, in which SQLite allows no VACUUM")
                }
                _ => {
                    settings.extend(changes_rows(&sql).then_some(foreign_keys));
                    statements.push(sql);
                }
            }
        }
        ensure!(!is_open, "the script ends inside a transaction; is its COMMIT missing?");
        ensure!(!statements.is_empty(), "the script has no statement");
        ensure!(
            settings.len() < 2,
            "the script changes rows with foreign keys both on and off, which one transaction \
             cannot do; make two scripts of it"
        );
        Ok(Self { name, checksum, statements, foreign_keys: !settings.contains(&false) })
    }
}

fn changes_rows(sql: &str) -> bool {
    let verbs = ["INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"];
    verbs.iter().any(|verb| starts_with(sql, &[verb])) || starts_with(sql, &["DROP", "TABLE"])
}

/// The name of a pragma, in lower case, and its argument.
pub fn pragma(sql: &str) -> Option<(String, Option<String>)> {
    let words = tokens(sql).filter(|token| !["=", "(", ")", ";"].contains(token));
    let words = Vec::from_iter(words.take(5).map(|word| unquoted(word).to_ascii_lowercase()));
    match &words[..] {
        [verb, ..] if verb != "pragma" => None,
        [_, _, dot, name, rest @ ..] if dot == "." => Some((name.clone(), rest.first().cloned())),
        [_, name, rest @ ..] => Some((name.clone(), rest.first().cloned())),
        _ => None,
    }
}

fn foreign_keys_set_by(sql: &str) -> Result<Option<bool>> {
    match pragma(sql) {
        Some((name, Some(value))) if name == "foreign_keys" => match value.as_str() {
            "on" | "1" | "true" | "yes" => Ok(Some(true)),
            "off" | "0" | "false" | "no" => Ok(Some(false)),
            _ => bail!("foreign_keys is ON or OFF, not {value}"),
        },
        _ => Ok(None),
    }
}
