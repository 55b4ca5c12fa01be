//! The list of expressions for which every SQLite gives the same value.
//!
//! Versions differ wherever a real becomes text or text becomes a real, in rounding and in dates, and
//! builds differ in `LIKE` and in mathematics. So an expression passes only if each of its parts is
//! listed here, and gets values of a [`Kind`] that it mostly need not convert in those ways. Where it
//! still may, as with a text in a numeric column, that is one of its [uses](crate::uses).
//! `tests/sqlites/test_listed_expressions.py` runs the list on each SQLite at hand.

use crate::conversion::{leading_number, misprinted};
use crate::json;
use crate::literal::{is_number, is_short_number, is_short_text};
use crate::uses::{Source, Use, Uses};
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

#[derive(Clone)]
struct Value<'a> {
    kind: Kind,
    literal: Option<&'a str>,
    /// Each that it may be. A number that is computed has none.
    sources: Vec<Source>,
}

impl From<Kind> for Value<'_> {
    fn from(kind: Kind) -> Self {
        Self { kind, literal: None, sources: Vec::new() }
    }
}

/// A listed expression.
#[derive(Clone, PartialEq, Eq)]
pub struct Listed {
    pub kind: Kind,
    /// Each that its value may be.
    pub sources: Vec<Source>,
    pub uses: Uses,
}

impl Listed {
    /// With one more use of its value.
    pub fn then(mut self, how: Use) -> Self {
        self.uses.extend(self.sources.iter().map(|source| (how, source.clone())));
        self
    }
}

/// `column` gives `None` for a name that is no column's.
pub fn judge(words: &[&str], column: &dyn Fn(&str) -> Option<Result<Kind>>) -> Result<Listed> {
    let mut parser = Parser { rest: words, column, uses: Uses::new(), depth: 0 };
    let Value { kind, mut sources, .. } = parser.expression(0)?;
    sources.sort();
    sources.dedup();
    let listed = Listed { kind, sources, uses: parser.uses };
    parser.rest.first().map_or(Ok(listed), |word| Err(word.to_ascii_uppercase()))
}

struct Parser<'a, 'b> {
    rest: &'b [&'a str],
    column: &'b dyn Fn(&str) -> Option<Result<Kind>>,
    uses: Uses,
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

    fn note(&mut self, how: Use, value: &Value<'_>) {
        self.uses.extend(value.sources.iter().map(|source| (how, source.clone())));
    }

    fn convert(&mut self, what: &str, values: &[Value<'_>], takes: &[Kind]) -> Result<()> {
        for (value, wanted) in
            values.iter().zip(takes.iter().chain(takes.last().into_iter().cycle()))
        {
            match (value.kind.fits(*wanted), wanted) {
                (true, Text) if value.kind == Member => self.note(Use::Print, value),
                (true, Number) => self.note(Use::Read, value),
                (true, _) => {}
                (_, Text) => return Err(format!("{what} of a value that is not declared as TEXT")),
                (_, Number) => {
                    return Err(format!("{what} of a value that is not declared as a number"));
                }
                _ => return Err(format!("{what} with those arguments")),
            }
        }
        Ok(())
    }

    /// A member that is chosen among texts serves as a text from then on.
    fn any_of(&mut self, values: &[Value<'_>]) -> Value<'static> {
        let kind = values.iter().fold(Null, |kind, value| kind.or(value.kind));
        let members = values.iter().filter(|value| (kind, value.kind) == (Text, Member));
        members.for_each(|member| self.note(Use::Print, member));
        Value { sources: values.iter().flat_map(|it| it.sources.clone()).collect(), ..kind.into() }
    }

    /// A column's affinity converts what it is compared with.
    fn compare(&mut self, left: &Value<'_>, others: &[Value<'_>]) -> Result {
        // Beside a number, and beside a text.
        let is_harmless = |value: &Value<'_>| {
            let real = value.literal.filter(|it| it.contains('.')).and_then(|it| it.parse().ok());
            let is_short = value.literal.is_some_and(is_short_text);
            [is_short, is_short && real.is_none_or(|it| misprinted(None, it).is_none())]
        };
        let conversion = |value: &Value<'_>, other: &Value<'_>| match other.kind {
            _ if value.literal.or(other.literal).is_some() => None,
            Text => Some(Use::Print).filter(|_| value.kind == Member),
            Integer | Number => Some(Use::Coerce),
            _ => None,
        };
        let left_is_harmless = is_harmless(left);
        let mut met = Vec::new();
        for right in others {
            let kinds = [left.kind, right.kind];
            if !(left_is_harmless[usize::from(right.kind == Text)]
                || is_harmless(right)[usize::from(left.kind == Text)]
                || left.kind == right.kind
                || kinds.iter().all(|kind| kind.fits(Number))
                || kinds.iter().all(|kind| matches!(kind, Text | Member)))
            {
                return Err("a comparison that may convert between text and numbers".into());
            }
            conversion(right, left).inspect(|how| self.note(*how, right));
            // A list may be long, and so may what it is compared with.
            if !met.contains(&(right.kind, right.literal.is_some())) {
                met.push((right.kind, right.literal.is_some()));
                conversion(left, right).inspect(|how| self.note(*how, left));
            }
        }
        Ok(Count.into())
    }

    /// Takes operators of this `level` and of those that bind more.
    fn expression(&mut self, level: usize) -> Result<Value<'a>> {
        self.depth += 1;
        if self.depth > DEPTH_MAX {
            return Err("an expression that is nested so deeply".into());
        }
        let mut left = self.operand()?;
        while let Some(word) = self.rest.first() {
            if self.eat("COLLATE") {
                self.next()?;
                continue;
            }
            let own = OPERATORS.iter().position(|among| among.iter().any(|it| is(it, word)));
            let Some(own) = own.filter(|own| *own >= level) else { break };
            left = self.operation(left, own)?;
        }
        self.depth -= 1;
        Ok(left)
    }

    fn operation(&mut self, left: Value<'a>, level: usize) -> Result {
        let is_negated = self.eat("NOT");
        let operator = self.next()?.to_ascii_uppercase();
        match &*operator {
            "ISNULL" | "NOTNULL" | "NULL" => return Ok(Count.into()),
            "IN" => {
                let values = self.expect("(").and_then(|()| self.list())?;
                return self.compare(&left, &values);
            }
            "BETWEEN" => {
                let least = self.expression(level + 1)?;
                let most = self.expect("AND").and_then(|()| self.expression(level + 1))?;
                return self.compare(&left, &[least, most]);
            }
            "IS" => _ = self.eat("NOT"),
            _ if is_negated => return Err(operator),
            _ => {}
        }
        let values = [left, self.expression(level + 1)?];
        let [left, right] = &values;
        let mut both = |takes, gives| self.convert(&operator, &values, &[takes]).map(|()| gives);
        match &*operator {
            "AND" | "OR" => {
                values.iter().for_each(|value| self.note(Use::Test, value));
                Ok(Count.into())
            }
            "||" => both(Text, Value { sources: vec![Source::Made], ..Text.into() }),
            "->" => self.member(&values, Text),
            "->>" => self.member(&values, Member),
            "+" | "-" if values.iter().all(|value| value.kind.fits(Count)) => Ok(Count.into()),
            "+" | "-" | "*" | "/" | "%" => both(Number, Number.into()),
            "&" | "|" | "<<" | ">>" => both(Number, Integer.into()),
            _ => {
                let is_truth = |word| is(word, "TRUE") || is(word, "FALSE");
                if operator == "IS" && right.literal.is_some_and(is_truth) {
                    self.note(Use::Test, left);
                }
                self.compare(left, &values[1..])
            }
        }
    }

    /// What a function of JSON gives for a document and a path.
    fn member(&mut self, values: &[Value<'_>], kind: Kind) -> Result {
        let (document, member) = match values {
            [document, Value { literal: Some(path), kind: Text, .. }]
                if is_plain_path(&unquoted(path)) =>
            {
                (document, Source::member(&unquoted(path)))
            }
            _ => return Err("a JSON path other than one such as '$.lines[0].item'".into()),
        };
        self.note(Use::Parse, document);
        self.uses.extend((kind == Member).then(|| (Use::Extract, member.clone())));
        Ok(Value { sources: Vec::from_iter((kind != Count).then_some(member)), ..kind.into() })
    }

    fn operand(&mut self) -> Result<Value<'a>> {
        let mut word = self.next()?;
        let literal = move |kind| Ok(literal(word, kind));
        match &*word.to_ascii_uppercase() {
            "(" => return self.expression(0).and_then(|value| self.expect(")").map(|()| value)),
            "NOT" => {
                let value = self.expression(EQUALITY)?;
                self.note(Use::Test, &value);
                return Ok(Count.into());
            }
            "+" | "-" | "~" => {
                let value = self.expression(OPERATORS.len())?;
                self.convert(word, std::slice::from_ref(&value), &[Number])?;
                return Ok(Value {
                    kind: if value.kind == Count { Count } else { Number },
                    ..value
                });
            }
            "NULL" => return literal(Null),
            "CASE" => return self.case(),
            "CAST" if self.eat("(") => return self.cast(),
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
        let name = unquoted(word).to_ascii_lowercase();
        let kind = match (self.column)(&name) {
            Some(kind) => {
                let value = Value { sources: vec![Source::Column(name.into())], ..kind?.into() };
                self.note(Use::Take, &value);
                return Ok(value);
            }
            None if is(word, "TRUE") || is(word, "FALSE") => Count,
            None if word.starts_with('"') => Text,
            None if ["rowid", "oid", "_rowid_"].iter().any(|it| is(it, word)) => {
                return Ok(Integer.into());
            }
            None => return Err(word.into()),
        };
        Ok(self::literal(word, kind))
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
        let (values, shown) = (self.list()?, format!("{name}()"));
        if let Some((_, takes, gives)) = FUNCTIONS.iter().find(|it| it.0 == name) {
            self.convert(&shown, &values, takes)?;
            let sources = match (name, &values[..]) {
                // These leave each number in a text as it is.
                ("lower" | "upper" | "ltrim" | "rtrim" | "trim", [text]) => text.sources.clone(),
                ("substr" | "substring", [text, ..]) => {
                    self.note(Use::Cut, text);
                    vec![Source::Made]
                }
                _ => Vec::from_iter((*gives == Text).then_some(Source::Made)),
            };
            Ok(Value { sources, ..(*gives).into() })
        } else if let Some((_, gives)) = OF_JSON.iter().find(|it| it.0 == name) {
            self.member(&values, *gives)
        } else if CHOICES.contains(&name) {
            let pairs = values.as_chunks().0.iter().filter(|_| name == "iif");
            pairs.for_each(|[condition, _]| self.note(Use::Test, condition));
            Ok(self.any_of(&values))
        } else {
            Err(shown)
        }
    }

    fn case(&mut self) -> Result {
        let has_base = !self.rest.first().is_some_and(|word| is(word, "WHEN"));
        let base = has_base.then(|| self.expression(0)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        while self.eat("WHEN") {
            conditions.push(self.expression(0)?);
            self.expect("THEN")?;
            results.push(self.expression(0)?);
        }
        if self.eat("ELSE") {
            results.push(self.expression(0)?);
        }
        match base {
            Some(base) => _ = self.compare(&base, &conditions)?,
            None => conditions.iter().for_each(|condition| self.note(Use::Test, condition)),
        }
        self.expect("END").map(|()| self.any_of(&results))
    }

    fn cast(&mut self) -> Result {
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
        let sources = if takes == Text { value.sources.clone() } else { Vec::new() };
        self.convert("CAST", &[value], &[takes]).map(|()| Value { sources, ..gives.into() })
    }
}

/// No row shows a constant. That matters if it may serve as a document with more than short numbers.
fn literal(word: &str, kind: Kind) -> Value<'_> {
    let is_plain = |json::Member { scalar, .. }| {
        let is_short = |it: &str| it.len() < 10 && is_short_number(it.trim_start_matches('-'));
        !scalar.bytes().iter().any(|byte| b"\\{[".contains(byte))
            && leading_number(scalar.bytes()).is_none_or(|(number, _)| is_short(number))
    };
    let is_made =
        kind == Any || (kind == Text && !json::members(unquoted(word).as_bytes()).all(is_plain));
    Value { kind, literal: Some(word), sources: Vec::from_iter(is_made.then_some(Source::Made)) }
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
