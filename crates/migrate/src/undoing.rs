//! Refuses what other tools keep beside a migration to take it back. Here it would run as well.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use fencepost_dbfile::words::{start_of, tokens};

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

/// As golang-migrate, sqlx, Diesel, Postgrator, yoyo, Flyway and Sqitch name such a file. Beside
/// another sign than a dot, as with db-migrate, the word counts only beside the file that it undoes.
pub fn check_name(file: &Path, names_beside: &HashSet<String>) -> Result<()> {
    let name = name_of(file);
    let has_twin = names_beside.iter().any(|other| *other != name && undoes(&name, other));
    let folder = name_of(file.parent().unwrap_or(file));
    let is_marked = name.split('.').chain([&*folder]).any(|part| BACK.contains(&part));
    ensure!(
        flyway_version(&name, "u").is_none() && !is_marked && !has_twin,
        "by its name, this file takes a migration back; name only the other files"
    );
    Ok(())
}

/// Whether `name` is `other`'s, or only its number, with a word for the way back. It may have more
/// words if that one is last. A long number alone proves little, as it may be a date.
fn undoes(name: &str, other: &str) -> bool {
    let (all, stem, twin) = (parts(name, &[]), parts(name, &BACK), parts(other, &FORTH));
    let is_number = |part: &&str| part.bytes().all(|it| it.is_ascii_digit());
    let has_its_name = stem == twin || stem == parts(other, &[]);
    let has_its_number = !stem.is_empty() && stem.iter().all(is_number) && twin.starts_with(&stem);
    let is_serial = |part: &&&str| part.parse().is_ok_and(|number: u32| number < 1000);
    let has_its_serial = stem.first().filter(is_serial).is_some()
        && stem
            .iter()
            .copied()
            .take_while(is_number)
            .eq(twin.iter().copied().take_while(is_number));
    let has_more_words = all.last() != stem.last()
        && twin.iter().any(is_number)
        && (has_its_serial || twin.iter().all(|part| stem.contains(part)));
    (stem != all && (has_its_name || has_its_number || has_more_words))
        || name.strip_prefix(other).is_some_and(|rest| BACK.contains(&rest))
}

fn parts<'a>(name: &'a str, left_out: &[&str]) -> Vec<&'a str> {
    name.split(['-', '_', ' ', '.']).filter(|part| !left_out.contains(part)).collect()
}

/// Many tools keep the way back in the migration's own file, below a comment.
pub fn check_text(text: &str) -> Result<()> {
    let (mut end, mut last, mut has_gone_up, mut mark) = (0, ";", false, None);
    let mut has_sections = false;
    for token in tokens(text) {
        let at = start_of(text, token);
        // Comments within a statement, or at the end of its line, are about that statement.
        let gap = if last == ";" || token == ";" { &text[end..at] } else { "" };
        for line in gap.lines().skip(usize::from(end > 0)) {
            has_sections |= opens_section(line);
            if is_mark(line, has_gone_up && end > 0) {
                mark = Some(line.trim());
            } else if end == 0 && !has_sections && line.trim_end().ends_with(';') {
                // The header has the way back as a comment.
                mark = None;
            }
            has_gone_up |= words(line).first().is_some_and(|it| FORTH.contains(&it.as_str()));
        }
        if let Some(mark) = mark.filter(|_| token != ";") {
            bail!(
                "the statements below `{mark}` would take the migration back; remove them, or that \
                 comment if they are meant to run"
            );
        }
        (end, last) = (at + token.len(), token);
    }
    Ok(())
}

/// Whether it is a tool's own mark, or only says up before any colon. A file with such a line has no header.
fn opens_section(comment: &str) -> bool {
    let (all, mut title) = (words(comment), words(comment.split(':').next().unwrap_or(comment)));
    title.retain(|word| !FILLERS.contains(&word.as_str()));
    is_of_a_tool(comment, &Vec::from_iter(all.iter().map(String::as_str)))
        || matches!(&title[..], [only] if only == "ups" || FORTH.contains(&only.as_str()))
}

fn is_of_a_tool(comment: &str, words: &[&str]) -> bool {
    match words {
        // These take options after their marks.
        ["goose" | "migrate", "down", ..] => comment.contains(['+', ':']),
        ["undo"] => comment.contains('@'),
        _ => words == ["create", "above", "drop", "below"],
    }
}

/// After its twin, a mark may go on with a description.
fn is_mark(comment: &str, has_twin: bool) -> bool {
    let words = words(comment);
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let telling = Vec::from_iter(words.iter().copied().filter(|word| !FILLERS.contains(word)));
    match words[..] {
        _ if is_of_a_tool(comment, &words) => true,
        [first, ..] if has_twin && BACK.contains(&first) => true,
        _ if BACK.contains(&telling.concat().as_str()) => true,
        _ => telling.len() > 1 && telling.iter().all(|word| BACK.contains(word)),
    }
}

fn words(comment: &str) -> Vec<String> {
    let all = comment.split(|c: char| !c.is_alphabetic());
    all.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}
