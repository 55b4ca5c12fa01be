//! The results of a statement and of its subqueries, and the names that they go by.

use crate::words::{is, list};

/// What can follow the results of a `SELECT`.
const ENDS: [&str; 8] =
    ["EXCEPT", "FROM", "GROUP", "INTERSECT", "LIMIT", "ORDER", "UNION", "WHERE"];

/// The expressions of one `SELECT`, or of one of some `VALUES`.
pub type Row<'a, 'b> = Vec<&'a [&'b str]>;

/// A statement, or what a pair of parentheses holds.
#[derive(Default)]
pub struct Query<'a, 'b> {
    /// The list of columns that its view or its `WITH` has.
    listed: Row<'a, 'b>,
    /// A `UNION` has several.
    pub rows: Vec<Row<'a, 'b>>,
    is_in_values: bool,
}

impl<'a, 'b> Query<'a, 'b> {
    /// The list of columns, or else the first row, gives each place its name.
    pub fn header(&self) -> &[&'a [&'b str]] {
        self.rows.first().filter(|_| self.listed.is_empty()).unwrap_or(&self.listed)
    }
}

/// Those with results, and last the statement itself. `spend` is told the work, and may end it.
pub fn queries<'a, 'b, E>(
    words: &'a [&'b str],
    mut spend: impl FnMut(usize) -> Result<(), E>,
) -> Result<Vec<Query<'a, 'b>>, E> {
    let (mut query, mut outer, mut ended) = (Query::default(), Vec::new(), Vec::new());
    let (mut last_opened, mut listed) = (0, Vec::new());
    let mut is_view_head = words.get(1).is_some_and(|word| is(word, "VIEW"));
    let mut row = |words| {
        let row = list(words);
        spend(row.iter().map(|words| words.len() + 1).sum()).map(|()| row)
    };
    for (at, word) in words.iter().enumerate() {
        let (last, rest) = (words[..at].last().copied().unwrap_or_default(), &words[at + 1..]);
        match *word {
            "(" => {
                if query.is_in_values && (last == "," || is(last, "VALUES")) {
                    query.rows.push(row(rest)?);
                }
                let inner = Query { listed: std::mem::take(&mut listed), ..Query::default() };
                outer.push((at, std::mem::replace(&mut query, inner)));
            }
            ")" if let Some((start, around)) = outer.pop() => {
                let inner = std::mem::replace(&mut query, around);
                ended.extend(Some(inner).filter(|it| !it.rows.is_empty()));
                last_opened = start;
            }
            _ if is(word, "AS") => {
                listed = if last == ")" { row(&words[last_opened + 1..])? } else { Vec::new() };
                if std::mem::take(&mut is_view_head) {
                    query.listed = std::mem::take(&mut listed);
                }
            }
            _ if is(word, "NOT") || is(word, "MATERIALIZED") => {}
            _ if is(word, "VALUES") => {
                query.is_in_values = true;
                if query.header().is_empty() {
                    // SQLite makes up their names.
                    query.listed = vec![&["*"]];
                }
            }
            _ if is(word, "SELECT") => {
                query.is_in_values = false;
                query.rows.push(row(before_from(rest))?);
            }
            _ => listed.clear(),
        }
    }
    ended.push(query);
    Ok(ended)
}

/// The results of a `SELECT`, whose keyword `words` follow.
pub fn before_from<'a, 'b>(words: &'a [&'b str]) -> &'a [&'b str] {
    let (mut depth, mut last) = (0, "");
    let own = words.iter().take_while(|word| {
        depth += i32::from(**word == "(") - i32::from(**word == ")");
        let compares = is(std::mem::replace(&mut last, word), "DISTINCT");
        depth > 0 || (depth == 0 && (compares || !ENDS.iter().any(|end| is(end, word))))
    });
    &words[..own.count()]
}

/// Whether a result stands for all columns of some tables.
pub fn is_star(result: &[&str]) -> bool {
    result.last() == Some(&"*")
}

/// Each result of a row, with the entries of a header that may name it.
///
/// The width of a `*` is not known, so places are counted from both ends, up to the nearest.
pub fn matched<'a, 'b, 'c>(
    row: &'a [&'b [&'c str]],
    header: &'a [&'b [&'c str]],
) -> impl Iterator<Item = (&'b [&'c str], &'a [&'b [&'c str]])> {
    let is_known = |(one, other): &(&&[&str], &&[&str])| !is_star(one) && !is_star(other);
    let first = row.iter().zip(header).take_while(is_known).count();
    let backwards = row[first..].iter().rev().zip(header[first..].iter().rev());
    let last = backwards.take_while(is_known).count();
    row.iter().enumerate().map(move |(at, result)| match row.len() - at {
        _ if at < first => (*result, &header[at..=at]),
        left if left <= last => (*result, &header[header.len() - left..][..1]),
        _ => (*result, &header[first..header.len() - last]),
    })
}

/// That of an entry of a header: its alias, or its column. A `*` keeps that name.
pub fn name<'a>(mut entry: &[&'a str]) -> &'a str {
    loop {
        entry = match entry {
            [inner @ .., ")"] => inner,
            [inner @ .., keyword, _] if is(keyword, "COLLATE") => inner,
            _ => return entry.last().copied().unwrap_or_default(),
        };
    }
}

/// An expression's words without its conditions, which only choose among its values.
pub fn without_conditions<'a>(words: &[&'a str]) -> Vec<&'a str> {
    // The depth of the condition that is being left out, and the word that ends it.
    let (mut kept, mut depth, mut condition) = (Vec::<&str>::new(), 0, None);
    // A column may be called `end`.
    let count = |keyword| words.iter().filter(|word| is(word, keyword)).count();
    if count("CASE") != count("END") {
        return words.to_vec();
    }
    for word in words {
        depth += i32::from(*word == "(" || is(word, "CASE"));
        depth -= i32::from(*word == ")" || is(word, "END"));
        condition
            .take_if(|(own, end): &mut (_, &str)| depth < *own || (depth == *own && is(word, end)));
        if condition.is_none() {
            condition = match *word {
                "(" if kept.last().is_some_and(|it| is(it, "iif")) => Some((depth, ",")),
                _ if is(word, "CASE") || is(word, "WHEN") => Some((depth, "THEN")),
                _ if is(word, "WHERE") || is(word, "ORDER") => Some((depth, "UNION")),
                _ => None,
            };
            kept.push(word);
        }
    }
    kept
}
