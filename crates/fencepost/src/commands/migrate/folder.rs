//! Which files of a folder are scripts, their order, and the names that they are known by.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use icu_normalizer::ComposingNormalizerBorrowed;

/// The folder's `.sql` files, in the order in which they run.
pub fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files: Vec<_> =
        folder.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    files.retain(|file| file.extension().is_some_and(|end| end.eq_ignore_ascii_case("sql")));
    // Archives from macOS have a file's attributes beside it, under such a name.
    files.retain(|file| !name_of(file).starts_with("._"));
    ensure!(!files.is_empty(), "the folder has no .sql file");
    files.sort_by_cached_key(|file| (rank(&name_of(file)), name_of(file)));
    for file in &files {
        ensure!(
            !undoes(&name_of(file)),
            "by its name, {} takes a migration back; name the other files instead of the folder",
            file.display()
        );
    }
    Ok(files)
}

pub fn name_of(file: &Path) -> String {
    folded(&file.file_stem().unwrap_or_default().to_string_lossy())
}

/// The same for all spellings of a name. File systems differ in how they store an accent.
pub fn folded(name: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(&name.to_lowercase()).into()
}

/// As golang-migrate, sqlx, Diesel, Postgrator, yoyo and Flyway name such a file.
fn undoes(name: &str) -> bool {
    let is_of_flyway = name.strip_prefix('u').is_some_and(|rest| {
        let (numbers, rest) = version(rest);
        !numbers.is_empty() && rest.starts_with("__")
    });
    is_of_flyway || name.split('.').any(|part| ["down", "undo", "rollback"].contains(&part))
}

/// Numbers count by their value, so 2-stock comes before 10-prices, and V1 before V1.1 and V10.
/// Names that start with one come first, and Flyway's repeatable scripts last.
fn rank(name: &str) -> (bool, bool, Vec<(String, Vec<u128>)>) {
    let (mut parts, mut rest) = (Vec::new(), name);
    while !rest.is_empty() {
        let (text, numbers);
        (text, rest) = rest.split_at(rest.find(|c: char| c.is_ascii_digit()).unwrap_or(rest.len()));
        (numbers, rest) = version(rest);
        parts.push((text.into(), numbers));
    }
    (!name.starts_with(|c: char| c.is_ascii_digit()), name.starts_with("r__"), parts)
}

/// The numbers that the text starts with, such as 1.10 or 1_10, and the rest.
fn version(text: &str) -> (Vec<u128>, &str) {
    fn number(text: &str) -> Option<(u128, &str)> {
        let rest = text.trim_start_matches(|c: char| c.is_ascii_digit());
        let digits = &text[..text.len() - rest.len()];
        (!digits.is_empty()).then(|| (digits.parse().unwrap_or(u128::MAX), rest))
    }
    let (mut numbers, mut rest, mut next) = (Vec::new(), text, number(text));
    while let Some((value, after)) = next {
        numbers.push(value);
        rest = after;
        // The 2 of 1_2fa is part of a word.
        let is_apart = |(_, after): &(_, &str)| !after.starts_with(char::is_alphabetic);
        next = rest.strip_prefix(['.', '_']).and_then(number).filter(is_apart);
    }
    (numbers, rest)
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
}
