//! What a `SELECT` reads from, as far as its `*` depends on that.

use crate::results::{Row, before_from};
use crate::words::{folded, is, list};

const BEFORE_JOIN: [&str; 7] = ["CROSS", "FULL", "INNER", "LEFT", "NATURAL", "OUTER", "RIGHT"];
const AFTER_ALIAS: [&str; 4] = ["INDEXED", "NOT", "ON", "USING"];

pub enum Origin<'a, 'b> {
    /// A table or a view, unless a `WITH` hides it.
    Named(String),
    Stored(String),
    Query(&'a [&'b str]),
    /// The list of columns in a `WITH`.
    Listed(Row<'a, 'b>),
}

pub struct Joined<'a, 'b> {
    pub origin: Origin<'a, 'b>,
    pub alias: Option<String>,
    pub is_natural: bool,
    pub using: Vec<String>,
}

/// The parts of the `FROM` clause with which `words` start. `None` if one is a function, or a join in
/// parentheses, or if a shared column may come from the right.
pub fn joined<'a, 'b>(words: &'a [&'b str]) -> Option<Vec<Joined<'a, 'b>>> {
    let (_, rest) = words.split_first().filter(|(first, _)| is(first, "FROM"))?;
    let (mut depth, mut kind) = (0, &[][..]);
    let parts = before_from(rest).split(|word| {
        depth += i32::from(*word == "(") - i32::from(*word == ")");
        depth == 0 && (*word == "," || is(word, "JOIN"))
    });
    let part = |words: &'a [&'b str]| {
        let of_next = words.iter().rev().take_while(|word| is_any(word, &BEFORE_JOIN)).count();
        let (words, next) = words.split_at(words.len() - of_next);
        part(words, std::mem::replace(&mut kind, next))
    };
    parts.map(part).collect()
}

fn part<'a, 'b>(words: &'a [&'b str], kind: &[&str]) -> Option<Joined<'a, 'b>> {
    let (origin, name, rest) = match words {
        ["(", first, ..] if is_any(first, &["SELECT", "WITH"]) => {
            let query = enclosed(&words[1..]);
            (Origin::Query(query), None, words.get(query.len() + 2..)?)
        }
        ["(", ..] | [_, "(", ..] | [_, ".", _, "(", ..] | [] => return None,
        [_, ".", name, rest @ ..] => (Origin::Stored(folded(name)), Some(name), rest),
        [name, rest @ ..] => (Origin::Named(folded(name)), Some(name), rest),
    };
    let alias = rest.iter().find(|word| !is(word, "AS")).filter(|it| !is_any(it, &AFTER_ALIAS));
    let before_on = rest.split(|word| is(word, "ON")).next()?;
    let using = before_on.iter().skip_while(|word| !is(word, "USING")).skip(1);
    let using = Vec::from_iter(using.map(|word| folded(word)));
    let is_natural = kind.iter().any(|word| is(word, "NATURAL"));
    let is_right = kind.iter().any(|word| is_any(word, &["FULL", "RIGHT"]));
    let alias = alias.or(name).map(|word| folded(word));
    (!is_right || (!is_natural && using.is_empty())).then_some(Joined {
        origin,
        alias,
        is_natural,
        using,
    })
}

/// The first two queries that a `WITH` calls by that name, each with its depth in parentheses.
pub fn of_with<'a, 'b>(statement: &'a [&'b str], name: &str) -> Vec<(i32, Origin<'a, 'b>)> {
    let mut depth = 0;
    let defined = |at: usize| {
        depth += i32::from(statement[at] == "(") - i32::from(statement[at] == ")");
        let [last, own, rest @ ..] = &statement[at..] else { return None };
        if !is_any(last, &["WITH", "RECURSIVE", ","]) || folded(own) != name {
            return None;
        }
        // A list of columns has no parentheses inside, so no search for its end is long.
        let columns =
            rest.strip_prefix(&["("]).and_then(|it| it.split(|it| matches!(*it, "(" | ")")).next());
        let (keyword, rest) = rest.get(columns.map_or(0, |it| it.len() + 2)..)?.split_first()?;
        let hints = rest.iter().take_while(|word| is_any(word, &["NOT", "MATERIALIZED"])).count();
        let query = rest[hints..].strip_prefix(&["("]).filter(|_| is(keyword, "AS"))?;
        Some((
            depth,
            columns.map_or_else(|| Origin::Query(enclosed(query)), |it| Origin::Listed(list(it))),
        ))
    };
    (0..statement.len()).filter_map(defined).take(2).collect()
}

/// Up to the parenthesis that ends them.
fn enclosed<'a, 'b>(words: &'a [&'b str]) -> &'a [&'b str] {
    &words[..list(words).iter().map(|item| item.len() + 1).sum::<usize>() - 1]
}

fn is_any(word: &str, among: &[&str]) -> bool {
    among.iter().any(|it| is(word, it))
}
