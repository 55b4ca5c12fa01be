//! The list of expressions for which every SQLite gives the same value.
//!
//! Versions differ wherever a real becomes text or text becomes a real, in rounding and in dates, and
//! builds differ in `LIKE` and in mathematics. So an expression passes only if each of its parts is
//! listed here, and gets values of a [`Kind`] that it need not convert in those ways.
//! `tests/sqlites/test_listed_expressions.py` runs the list on each SQLite at hand.

use crate::literal::{is_number, is_short_number, is_short_text};
use crate::words::{is, unquoted};

/// What is known of a value. Any may be NULL.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Null,
    /// A whole number far below 2^31, such as a length.
    Count,
    Integer,
    Number,
    /// Or a blob that was put into a column for texts.
    Text,
    /// A member of a JSON document, which serves as a text and as a number.
    Member,
    Any,
}
use Kind::{Any, Count, Integer, Member, Null, Number, Text};

impl Kind {
    /// Whether it serves as `wanted` with no conversion on which versions differ.
    pub fn fits(self, wanted: Self) -> bool {
        match wanted {
            Any => true,
            _ if self == Null || self == wanted => true,
            Text | Number => matches!(self, Count | Integer | Member),
            Integer => self == Count,
            _ => false,
        }
    }

    /// That of a value which is one or the other.
    fn or(self, other: Self) -> Self {
        let kinds = [Null, Count, Integer, Member, Text, Number];
        kinds.into_iter().find(|kind| self.fits(*kind) && other.fits(*kind)).unwrap_or(Any)
    }
}

/// Each with what it takes, the last of which may repeat, and what it gives.
const FUNCTIONS: [(&str, &[Kind], Kind); 14] = [
    ("abs", &[Number], Number),
    ("hex", &[Text], Text),
    ("instr", &[Text], Count),
    ("length", &[Text], Count),
    ("lower", &[Text], Text),
    ("ltrim", &[Text], Text),
    ("replace", &[Text], Text),
    ("rtrim", &[Text], Text),
    ("substr", &[Text, Count], Text),
    ("substring", &[Text, Count], Text),
    ("trim", &[Text], Text),
    ("typeof", &[Any], Text),
    ("unicode", &[Text], Count),
    ("upper", &[Text], Text),
];
/// These give one of their arguments.
const CHOICES: [&str; 6] = ["coalesce", "ifnull", "iif", "max", "min", "nullif"];
/// These take a document and one [path](is_plain_path).
const OF_JSON: [(&str, Kind); 3] =
    [("json_array_length", Count), ("json_extract", Member), ("json_type", Text)];
/// SQLite's operators, those that bind least first.
const OPERATORS: [&[&str]; 8] = [
    &["OR"],
    &["AND"],
    &["=", "==", "<>", "!=", "IS", "IN", "BETWEEN", "ISNULL", "NOTNULL", "NOT"],
    &["<", "<=", ">", ">="],
    &["&", "|", "<<", ">>"],
    &["+", "-"],
    &["*", "/", "%"],
    &["||", "->", "->>"],
];
const EQUALITY: usize = 2;
/// An expression that nests deeper is not listed, which bounds the stack.
const DEPTH_MAX: usize = 50;

/// The part that is not listed, in words for a message.
pub type Unlisted = String;
type Result<T = Value<'static>> = std::result::Result<T, Unlisted>;

#[derive(Clone, Copy)]
struct Value<'a> {
    kind: Kind,
    literal: Option<&'a str>,
}

impl From<Kind> for Value<'_> {
    fn from(kind: Kind) -> Self {
        Self { kind, literal: None }
    }
}

/// `column` gives `None` for a name that is no column's. `member` is what a JSON member counts as.
/// `joins` tells whether a word makes a text of pieces.
pub fn judge(
    words: &[&str],
    member: Kind,
    column: &dyn Fn(&str) -> Option<Result<Kind>>,
    joins: &dyn Fn(&str) -> bool,
) -> Result<Kind> {
    let mut parser = Parser { rest: words, member, column, joins, depth: 0 };
    let value = parser.expression(0)?;
    parser.rest.first().map_or(Ok(value.kind), |word| Err(word.to_ascii_uppercase()))
}

struct Parser<'a, 'b> {
    rest: &'b [&'a str],
    member: Kind,
    column: &'b dyn Fn(&str) -> Option<Result<Kind>>,
    joins: &'b dyn Fn(&str) -> bool,
    depth: usize,
}

impl<'a> Parser<'a, '_> {
    fn next(&mut self) -> Result<&'a str> {
        self.rest.split_off_first().copied().ok_or_else(|| "an unfinished expression".into())
    }

    fn eat(&mut self, word: &str) -> bool {
        self.rest.first().is_some_and(|first| is(first, word)) && self.next().is_ok()
    }

    fn expect(&mut self, word: &str) -> Result<()> {
        let next = self.next()?;
        if is(next, word) { Ok(()) } else { Err(next.to_ascii_uppercase()) }
    }

    /// No row would show a rare value in a document that the words since `start` put together.
    fn check_document(&self, start: &[&str]) -> Result<()> {
        match start[..start.len() - self.rest.len()].iter().any(|word| (self.joins)(word)) {
            true => Err("JSON that is made with || or replace()".into()),
            false => Ok(()),
        }
    }

    /// Takes operators of this `level` and of those that bind more.
    fn expression(&mut self, level: usize) -> Result<Value<'a>> {
        self.depth += 1;
        if self.depth > DEPTH_MAX {
            return Err("an expression that is nested so deeply".into());
        }
        let start = self.rest;
        let mut left = self.operand()?;
        while let Some(word) = self.rest.first() {
            if self.eat("COLLATE") {
                self.next()?;
                continue;
            }
            let own = OPERATORS.iter().position(|among| among.iter().any(|it| is(it, word)));
            let Some(own) = own.filter(|own| *own >= level) else { break };
            if word.starts_with("->") {
                self.check_document(start)?;
            }
            left = self.operation(left, own)?.into();
        }
        self.depth -= 1;
        Ok(left)
    }

    fn operation(&mut self, left: Value<'a>, level: usize) -> Result<Kind> {
        let is_negated = self.eat("NOT");
        let operator = self.next()?.to_ascii_uppercase();
        match &*operator {
            "ISNULL" | "NOTNULL" | "NULL" => return Ok(Count),
            "IN" => return self.expect("(").and_then(|()| compare(left, &self.list()?)),
            "BETWEEN" => {
                let least = self.expression(level + 1)?;
                self.expect("AND")?;
                return compare(left, &[least, self.expression(level + 1)?]);
            }
            "IS" => _ = self.eat("NOT"),
            _ if is_negated => return Err(operator),
            _ => {}
        }
        let right = self.expression(level + 1)?;
        let both = |kind| convert(&operator, &[left, right], &[kind]);
        match &*operator {
            "AND" | "OR" => Ok(Count),
            "||" => both(Text).map(|()| Text),
            "->" => check_path(&[right]).map(|()| Text),
            "->>" => check_path(&[right]).map(|()| self.member),
            "+" | "-" if both(Count).is_ok() => Ok(Count),
            "+" | "-" | "*" | "/" | "%" => both(Number).map(|()| Number),
            "&" | "|" | "<<" | ">>" => both(Number).map(|()| Integer),
            _ => compare(left, &[right]),
        }
    }

    fn operand(&mut self) -> Result<Value<'a>> {
        let mut word = self.next()?;
        let literal = |kind| Ok(Value { kind, literal: Some(word) });
        match &*word.to_ascii_uppercase() {
            "(" => return self.expression(0).and_then(|value| self.expect(")").map(|()| value)),
            "NOT" => return self.expression(EQUALITY).map(|_| Count.into()),
            "+" | "-" | "~" => {
                let value = self.expression(OPERATORS.len())?;
                convert(word, &[value], &[Number])?;
                return Ok(Value {
                    kind: if value.kind == Count { Count } else { Number },
                    ..value
                });
            }
            "NULL" => return literal(Null),
            "CASE" => return self.case().map(Into::into),
            "CAST" if self.eat("(") => return self.cast().map(Into::into),
            _ if word.starts_with('\'') => return literal(Text),
            _ if word.ends_with('\'') => return literal(Any),
            _ if is_number(word) && !is_short_number(word) => {
                return Err(format!("the number {word}"));
            }
            _ if is_number(word) && word.contains('.') => return literal(Number),
            _ if is_number(word) => return literal(if word.len() < 8 { Count } else { Integer }),
            _ if self.eat("(") => return self.call(&unquoted(word).to_ascii_lowercase()),
            _ => {}
        }
        while self.eat(".") {
            word = self.next()?;
        }
        let kind = match (self.column)(&unquoted(word).to_ascii_lowercase()) {
            Some(kind) => return kind.map(Into::into),
            None if is(word, "TRUE") || is(word, "FALSE") => Count,
            None if word.starts_with('"') => Text,
            None if ["rowid", "oid", "_rowid_"].iter().any(|it| is(it, word)) => {
                return Ok(Integer.into());
            }
            None => return Err(word.into()),
        };
        Ok(Value { kind, literal: Some(word) })
    }

    /// Takes the closing parenthesis too.
    fn list(&mut self) -> Result<Vec<Value<'a>>> {
        let mut values = Vec::new();
        while !self.eat(")") {
            values.push(self.expression(0)?);
            self.eat(",");
        }
        Ok(values)
    }

    fn call(&mut self, name: &str) -> Result {
        let start = self.rest;
        let (values, shown) = (self.list()?, format!("{name}()"));
        let kind = if let Some((_, takes, gives)) = FUNCTIONS.iter().find(|it| it.0 == name) {
            convert(&shown, &values, takes).map(|()| *gives)?
        } else if let Some((_, gives)) = OF_JSON.iter().find(|it| it.0 == name) {
            self.check_document(start)?;
            check_path(values.get(1..).unwrap_or_default())?;
            if *gives == Member { self.member } else { *gives }
        } else if CHOICES.contains(&name) {
            values.iter().fold(Null, |kind, value| kind.or(value.kind))
        } else {
            return Err(shown);
        };
        Ok(kind.into())
    }

    fn case(&mut self) -> Result<Kind> {
        let has_base = !self.rest.first().is_some_and(|word| is(word, "WHEN"));
        let (base, mut kind) = (has_base.then(|| self.expression(0)).transpose()?, Null);
        while self.eat("WHEN") {
            let condition = self.expression(0)?;
            base.map(|base| compare(base, &[condition])).transpose()?;
            self.expect("THEN")?;
            kind = kind.or(self.expression(0)?.kind);
        }
        if self.eat("ELSE") {
            kind = kind.or(self.expression(0)?.kind);
        }
        self.expect("END").map(|()| kind)
    }

    fn cast(&mut self) -> Result<Kind> {
        let value = self.expression(0)?;
        self.expect("AS")?;
        let is_short = value.literal.is_some_and(|it| is_short_number(&unquoted(it)));
        let (takes, gives) = match &*self.next()?.to_ascii_uppercase() {
            "INT" | "INTEGER" | "BIGINT" => (Any, Integer),
            "REAL" | "FLOAT" | "DOUBLE" | "NUMERIC" | "DECIMAL" => {
                (if is_short { Any } else { Number }, Number)
            }
            "TEXT" | "VARCHAR" | "CHAR" => (Text, Text),
            "BLOB" => (Text, Any),
            other => return Err(format!("CAST to {other}")),
        };
        // SQLite ignores a length or a precision.
        if self.eat("(") {
            self.list()?;
        }
        self.expect(")")?;
        convert("CAST", &[value], &[takes]).map(|()| gives)
    }
}

fn convert(what: &str, values: &[Value<'_>], takes: &[Kind]) -> Result<()> {
    let wanted = takes.iter().chain(takes.last().into_iter().cycle());
    match values.iter().zip(wanted).find(|(value, wanted)| !value.kind.fits(**wanted)) {
        None => Ok(()),
        Some((_, Text)) => Err(format!("{what} of a value that is not declared as TEXT")),
        Some((_, Number)) => Err(format!("{what} of a value that is not declared as a number")),
        Some(_) => Err(format!("{what} with those arguments")),
    }
}

/// A column's affinity converts what it is compared with.
fn compare(left: Value<'_>, others: &[Value<'_>]) -> Result<Kind> {
    let is_harmless = |value: &Value<'_>| value.literal.is_some_and(is_short_text);
    let agrees = |right: &Value<'_>| {
        let kinds = [left.kind, right.kind];
        is_harmless(&left)
            || is_harmless(right)
            || left.kind == right.kind
            || kinds.iter().all(|kind| kind.fits(Number))
            || kinds.iter().all(|kind| matches!(kind, Text | Member))
    };
    let why = || "a comparison that may convert between text and numbers".into();
    others.iter().all(agrees).then_some(Count).ok_or_else(why)
}

fn check_path(paths: &[Value<'_>]) -> Result<()> {
    match paths {
        [Value { literal: Some(path), kind: Text }] if is_plain_path(&unquoted(path)) => Ok(()),
        _ => Err("a JSON path other than one such as '$.lines[0].item'".into()),
    }
}

/// Versions differ on keys that a document may have escaped, and on a short path that is a number.
pub fn is_plain_path(path: &str) -> bool {
    let is_key = |sign: char| sign.is_ascii_alphanumeric() || sign == '_';
    match path.strip_prefix('$') {
        Some(steps) => {
            !steps.is_empty() && steps.chars().all(|sign| is_key(sign) || r#".[]-""#.contains(sign))
        }
        None => {
            path.starts_with(|sign: char| sign.is_ascii_alphabetic()) && path.chars().all(is_key)
        }
    }
}
