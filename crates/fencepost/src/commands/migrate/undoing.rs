//! Refuses what other tools keep beside a migration to take it back. Here it would run as well.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use fencepost_dbfile::words::tokens;

use super::folder::{flyway_version, name_of};

const BACK: [&str; 9] = [
    "backward",
    "backwards",
    "down",
    "downgrade",
    "downs",
    "reverse",
    "revert",
    "rollback",
    "undo",
];
const FORTH: [&str; 7] = ["apply", "deploy", "do", "forward", "migrate", "up", "upgrade"];
/// These add nothing to a comment that only names a direction.
const FILLERS: [&str; 12] = [
    "begin",
    "db",
    "goose",
    "migrate",
    "migration",
    "migrations",
    "name",
    "part",
    "script",
    "section",
    "sql",
    "start",
];

/// As golang-migrate, sqlx, Diesel, Postgrator, yoyo and Flyway name such a file. After another sign
/// than a dot, as with db-migrate, the word counts only beside the file that it undoes.
pub fn check_name(file: &Path, names_beside: &HashSet<String>) -> Result<()> {
    let name = name_of(file);
    let has_twin = |(at, word): (usize, &str)| {
        let (before, after) = (&name[..at], &name[at + word.len()..]);
        let Some(stem) = before.strip_suffix(['-', '_', ' ']) else { return false };
        FORTH.iter().any(|forth| names_beside.contains(&format!("{before}{forth}{after}")))
            || names_beside.contains(&format!("{stem}{after}"))
    };
    let is_marked =
        |word| name.split('.').any(|part| part == word) || name.match_indices(word).any(has_twin);
    ensure!(
        flyway_version(&name, "u").is_none() && !BACK.into_iter().any(is_marked),
        "by its name, this file takes a migration back; name only the other files"
    );
    Ok(())
}

/// Many tools keep the way back in the migration's own file, below a comment.
pub fn check_text(text: &str) -> Result<()> {
    // Where the comments before the next statement begin.
    let mut gap = Some(0);
    for token in tokens(text) {
        let at = token.as_ptr().addr() - text.as_ptr().addr();
        if token == ";" {
            gap = gap.or(Some(at + 1));
        } else if let Some(from) = gap.take() {
            // A comment on a statement's last line is about that statement.
            let mut lines = text[from..at].lines().skip(usize::from(from > 0));
            if let Some(mark) = lines.find(|line| is_mark(line)) {
                bail!(
                    "the statements below `{}` would take the migration back; remove them, or \
                     that comment if they are meant to run",
                    mark.trim()
                );
            }
        }
    }
    Ok(())
}

fn is_mark(comment: &str) -> bool {
    let comment = comment.to_lowercase();
    let words =
        Vec::from_iter(comment.split(|c: char| !c.is_alphabetic()).filter(|it| !it.is_empty()));
    let telling = Vec::from_iter(words.iter().copied().filter(|word| !FILLERS.contains(word)));
    match words[..] {
        // These tools take options after their marks.
        ["goose" | "migrate", "down", _, ..] if comment.contains(['+', ':']) => true,
        ["create", "above", "drop", "below"] => true,
        _ => {
            BACK.contains(&telling.concat().as_str())
                || telling.len() > 1 && telling.iter().all(|it| BACK.contains(it))
        }
    }
}
