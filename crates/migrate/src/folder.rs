//! Which files of a folder are scripts, their order, and the names that they are known by.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use icu_normalizer::ComposingNormalizerBorrowed;
use walkdir::{DirEntry, WalkDir};

/// What lies in a folder, but for hidden entries that are no scripts.
#[derive(Default)]
pub struct Contents {
    /// Its `.sql` files, in the order in which they run.
    pub scripts: Vec<PathBuf>,
    /// The files and subfolders that do not run.
    pub others: Vec<PathBuf>,
}

/// Fails if the folder has what is plainly meant to run, and would not.
pub fn contents(folder: &Path) -> Result<Contents> {
    let mut contents = Contents::default();
    // Kubernetes mounts a folder's files as links into hidden subfolders.
    let is_hidden = |it: &DirEntry| it.depth() > 0 && file_name(it.path()).starts_with('.');
    let entries = WalkDir::new(folder).min_depth(1).follow_links(true).sort_by_file_name();
    for entry in entries.into_iter().filter_entry(|it| !is_hidden(it) || is_script(it.path())) {
        let entry = match entry {
            // A hidden link to nothing, such as an editor's lock.
            Err(error) if error.path().is_some_and(|it| file_name(it).starts_with('.')) => continue,
            entry => entry?,
        };
        match (entry.depth(), is_script(entry.path())) {
            (1, true) => contents.scripts.push(entry.into_path()),
            (1, false) => contents.others.push(entry.into_path()),
            (_, true) => bail!(
                "{} lies in a subfolder, and would not run; move it into the folder or out of it, \
                 or name each script",
                entry.path().display()
            ),
            (_, false) => {}
        }
    }
    ensure!(!contents.scripts.is_empty(), "the folder has no .sql file");
    if let Some(other) = contents.others.iter().find(|it| is_misnamed(it, &contents.scripts)) {
        bail!(
            "{} is named like a migration, and would not run, as only .sql files do; rename it or \
             move it away, or name each script",
            other.display()
        );
    }
    contents.scripts.sort_by_cached_key(|file| (rank(&name_of(file)), name_of(file)));
    Ok(contents)
}

fn is_script(file: &Path) -> bool {
    // Archives from macOS have a file's attributes beside it, under such a name.
    file.extension().is_some_and(|end| end.eq_ignore_ascii_case("sql"))
        && !file_name(file).starts_with("._")
}

/// Such as `2.sql.txt` or `V2__raise.py`. A script's own backup or settings, as `1.sql~`, is not.
fn is_misnamed(other: &Path, scripts: &[PathBuf]) -> bool {
    let name = file_name(other);
    let is_numbered = name.starts_with(|c: char| c.is_ascii_digit())
        || flyway_version(&name, "v").is_some()
        || name.starts_with("r__");
    let says_sql = name.split('.').skip(1).any(|part| part.trim().ends_with("sql"));
    let is_of_a_script = scripts
        .iter()
        .any(|it| name.starts_with(&file_name(it)) || (!says_sql && name_of(other) == name_of(it)));
    other.is_file() && (is_numbered || says_sql) && !is_of_a_script
}

fn file_name(file: &Path) -> String {
    folded(&file.file_name().unwrap_or_default().to_string_lossy())
}

/// The names of all that lies in the file's folder.
pub fn names_beside(file: &Path) -> Result<HashSet<String>> {
    Path::new(".")
        .join(file)
        .with_file_name("")
        .read_dir()?
        .map(|it| Ok(name_of(&it?.path())))
        .collect()
}

pub fn name_of(file: &Path) -> String {
    folded(&file.file_stem().unwrap_or_default().to_string_lossy())
}

/// The same for all spellings of a name. File systems differ in how they store an accent.
pub fn folded(name: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(&name.to_lowercase()).into()
}

/// The start of a name such as `v1_2__prices`, up to the two underscores.
pub fn flyway_version<'a>(name: &'a str, letter: &str) -> Option<&'a str> {
    let (version, _) = name.split_once("__")?;
    let is_version = |c: char| c.is_ascii_digit() || c == '.' || c == '_';
    (version.len() > 1 && version.trim_end_matches(is_version) == letter).then_some(version)
}

/// A piece of a name, in the order of sorting.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Piece {
    /// Flyway's `__`, so that V1__a comes before V1_1__a.
    VersionEnds,
    /// A character, or for a number `0` and its value.
    Plain(char, u128),
    /// A dot before a number, so that 1_a comes before 1.1_a.
    VersionGoesOn,
}

/// The order of the characters, but that numbers count by their value: 2-stock before 10-prices.
/// Names that start with one come first, and Flyway's repeatable scripts last.
fn rank(name: &str) -> (bool, bool, Vec<Piece>) {
    let is_digit = |c: char| c.is_ascii_digit();
    let version = flyway_version(name, "v").unwrap_or_default();
    let dotted = version.replace('_', ".") + &name[version.len()..];
    let (mut pieces, mut rest) = (Vec::new(), dotted.as_str());
    while let Some(first) = rest.chars().next() {
        let digits = rest.len() - rest.trim_start_matches(is_digit).len();
        let follows_number = matches!(pieces.last(), Some(Piece::Plain('0', _)));
        let (piece, length) = match first {
            '0'..='9' => (Piece::Plain('0', rest[..digits].parse().unwrap_or(u128::MAX)), digits),
            '_' if follows_number && rest.starts_with("__") => (Piece::VersionEnds, 2),
            '.' if follows_number && rest[1..].starts_with(is_digit) => (Piece::VersionGoesOn, 1),
            _ => (Piece::Plain(first, 0), first.len_utf8()),
        };
        pieces.push(piece);
        rest = &rest[length..];
    }
    (!name.starts_with(is_digit), name.starts_with("r__"), pieces)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_ordered_by_the_values_of_their_numbers() {
        let names =
            "1-b 1_2fa 1_add 1.2-a 1.10-a 02-a 10-a init v1__b v1_1__a v2__a v10__a r__views";
        assert!(names.split(' ').is_sorted_by_key(rank));
    }

    #[test]
    fn a_version_of_flyway_may_have_dots_or_underscores() {
        let names = "v1__a v1.1__a v1_2__a v1.2.1__a v1_2_2__a v1.3__a v2__a";
        assert!(names.split(' ').is_sorted_by_key(rank));
    }
}
