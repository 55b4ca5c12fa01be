//! What a `CREATE TABLE` says of its columns.

use std::collections::{HashMap, HashSet};

use crate::expression::{Kind, Unlisted, judge};
use crate::functions::first_unknown;
use crate::literal::is_disputed;
use crate::rare::{Bytes, Risk, is_risky, takes_member};
use crate::stored::Stored;
use crate::words::{folded, is, list};

/// The words that start a table's constraint, and those that end a column's type.
const OF_TABLE: [&str; 5] = ["CHECK", "CONSTRAINT", "FOREIGN", "PRIMARY", "UNIQUE"];
const OF_COLUMN: [&str; 7] = ["AS", "COLLATE", "DEFAULT", "GENERATED", "NOT", "NULL", "REFERENCES"];
/// A generated column that rests on a longer chain of later ones is not listed.
const PASSES_MAX: usize = 8;

/// Whose SQLite alone can keep an index up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Owner {
    /// It has this part, on which versions may differ.
    Nodes(Unlisted),
    /// It calls this function, which a node lacks.
    Program(String),
}

/// How an SQLite reads the decimals in a JSON document. That depends on its build, not only on its version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Decimals {
    /// As the nodes do.
    Exact,
    /// Some, such as 8766.206142, are off in their last bit.
    Inexact,
    /// Any build may have written the database, and with any [rare values](crate::rare).
    Unknown,
}

pub(crate) struct Declaration {
    columns: HashMap<String, Result<Kind, Owner>>,
    decimals: Decimals,
    member: Kind,
    /// The words of each generated column's expression.
    generated: HashMap<String, Vec<String>>,
    /// Those of them that make a text of pieces.
    joined: HashSet<String>,
    /// The columns in a record's order, unless a key changes that.
    order: Option<Vec<String>>,
    /// The name, the field and the default of each column that has one.
    defaults: Vec<(String, usize, Bytes<'static>)>,
    /// The columns in its `UNIQUE` constraints that may be generated.
    unique: Vec<String>,
    /// Its `STORED` columns whose expressions are not listed.
    pub stored: Option<Stored>,
    /// The most fields that a record has.
    pub fields: usize,
    /// The field and the name of each column whose default versions read differently.
    pub disputed: Vec<(usize, String)>,
    /// That of the indexes for its `UNIQUE` constraints, unless all SQLites can keep each up.
    owner_of_constraints: Option<Owner>,
}

pub(crate) struct Column<'a> {
    pub name: String,
    affinity: Kind,
    declared: &'a [&'a str],
    constraints: &'a [&'a str],
}

impl<'a> Column<'a> {
    pub fn new(words: &'a [&'a str], is_strict: bool) -> Option<Self> {
        let (name, rest) = words.split_first()?;
        let is_end = |word: &&str| OF_TABLE.iter().chain(&OF_COLUMN).any(|it| is(it, word));
        let (declared, constraints) =
            rest.split_at(rest.iter().position(is_end).unwrap_or(rest.len()));
        let kind = declared.join(" ").to_ascii_lowercase();
        let has = |parts: &[&str]| parts.iter().any(|part| kind.contains(part));
        // By <https://sqlite.org/datatype3.html#determination_of_column_affinity>.
        let affinity = match () {
            () if has(&["int"]) && is_strict => Kind::Integer,
            () if has(&["int"]) => Kind::Number,
            () if has(&["char", "clob", "text"]) => Kind::Text,
            () if has(&["blob"]) || kind.is_empty() || (is_strict && has(&["any"])) => Kind::Any,
            () => Kind::Number,
        };
        Some(Self { name: folded(name), affinity, declared, constraints })
    }

    /// What follows each use of a keyword outside parentheses.
    fn after(&self, keyword: &str) -> impl Iterator<Item = &'a [&'a str]> {
        let (words, mut depth) = (self.constraints, 0);
        (0..words.len()).filter_map(move |at| {
            depth += i32::from(words[at] == "(") - i32::from(words[at] == ")");
            let is_action = at > 0 && is(words[at - 1], "SET");
            (depth == 0 && is(words[at], keyword) && !is_action).then(|| &words[at + 1..])
        })
    }

    pub fn has_disputed_default(&self) -> bool {
        self.after("DEFAULT").any(|default| is_disputed(default, self.affinity))
    }

    /// That of a generated column.
    fn expression(&self) -> Option<&'a [&'a str]> {
        Some(list(self.after("AS").next()?.get(1..)?)[0])
    }

    fn is_virtual(&self) -> bool {
        self.after("AS").zip(self.expression()).any(|(words, expression)| {
            !words.get(expression.len() + 2).is_some_and(|word| is(word, "STORED"))
        })
    }

    /// Only integers pass `INTEGER PRIMARY KEY`, as it stands for the rowid.
    fn is_rowid(&self) -> bool {
        let is_ascending = |key: &[&str]| !key.get(1).is_some_and(|order| is(order, "DESC"));
        matches!(self.declared, [kind] if is(kind, "INTEGER"))
            && self.after("PRIMARY").any(is_ascending)
    }
}

impl Declaration {
    pub fn new(words: &[&str], decimals: Decimals) -> Self {
        Self::with_members_as(Kind::Member, words, decimals)
    }

    fn with_members_as(member: Kind, words: &[&str], decimals: Decimals) -> Self {
        let start = words.iter().position(|word| *word == "(").map_or(words.len(), |at| at + 1);
        let options = Vec::from_iter(words.iter().rev().take_while(|word| **word != ")"));
        let [is_strict, lacks_rowid] =
            ["STRICT", "WITHOUT"].map(|option| options.iter().any(|word| is(word, option)));
        let is_constraint = |item: &&[&str]| {
            item.first().is_some_and(|word| OF_TABLE.iter().any(|it| is(it, word)))
        };
        let (constraints, columns): (Vec<_>, Vec<_>) =
            list(&words[start..]).into_iter().partition(is_constraint);
        let columns = Vec::from_iter(columns.into_iter().flat_map(|it| Column::new(it, is_strict)));
        let stored = Vec::from_iter(columns.iter().filter(|column| !column.is_virtual()));
        let (plain, computed): (Vec<_>, Vec<_>) =
            columns.iter().partition(|column| column.expression().is_none());
        let keys = |keyword: &'static str| {
            let all = constraints.iter().flat_map(|own| (0..own.len()).map(|at| &own[at..]));
            let lists = all.filter(move |rest| is(rest[0], keyword) && rest.get(1) == Some(&"("));
            lists.flat_map(|rest| list(&rest[2..]))
        };

        // A key may have a column twice, under two collations.
        let mut key = Vec::from_iter(keys("KEY").filter_map(lone_name).filter(|_| lacks_rowid));
        let terms = key.len();
        key.sort();
        key.dedup();
        let disputed = stored.iter().enumerate().filter(|(_, it)| it.has_disputed_default());
        let kind =
            |it: &Column| if it.is_rowid() && !lacks_rowid { Kind::Integer } else { it.affinity };
        let spelled = |it: &&Column| {
            (
                it.name.clone(),
                it.expression().unwrap_or_default().iter().map(|word| word.to_string()).collect(),
            )
        };
        let unique = computed.iter().filter(|column| column.after("UNIQUE").next().is_some());
        let unique = unique.map(|it| it.name.clone()).chain(keys("UNIQUE").filter_map(lone_name));
        let defaults = stored.iter().zip(terms - key.len()..).filter_map(|(it, field)| {
            Some((it.name.clone(), field, Bytes::of_default(it.after("DEFAULT").last()?)?))
        });
        let mut this = Self {
            defaults: defaults.collect(),
            columns: plain.iter().map(|it| (it.name.clone(), Ok(kind(it)))).collect(),
            decimals,
            member,
            generated: computed.iter().map(spelled).collect(),
            order: (!lacks_rowid).then(|| stored.iter().map(|it| it.name.clone()).collect()),
            unique: unique.collect(),
            joined: HashSet::new(),
            stored: None,
            fields: stored.len() + terms - key.len(),
            disputed: disputed.map(|(field, column)| (field, column.name.clone())).collect(),
            owner_of_constraints: None,
        };
        this.add_generated(&computed);
        let unlisted = computed.iter().filter(|column| this.columns[&column.name].is_err());
        let names = unlisted.clone().map(|column| column.name.clone());
        let values = unlisted.filter(|column| !column.is_virtual());
        let values = values.filter_map(|column| Some((&*column.name, column.expression()?)));
        this.stored = plain.last().and_then(|plain| Stored::new(&plain.name, values, names));
        this.owner_of_constraints =
            owner(this.unique.iter().filter_map(|it| this.columns.get(it).cloned()));
        this
    }

    /// One may use another that is declared after it, so this goes on until nothing changes.
    fn add_generated(&mut self, columns: &[&Column<'_>]) {
        let unknown = Err(Owner::Nodes("a long chain of generated columns".into()));
        self.columns.extend(columns.iter().map(|it| (it.name.clone(), unknown.clone())));
        for _ in 0..PASSES_MAX {
            let mut has_changed = false;
            for column in columns {
                has_changed |= self.generated[&column.name].iter().any(|word| self.joins(word))
                    && self.joined.insert(column.name.clone());
                let verdict =
                    self.judge(column.expression().unwrap_or_default()).and_then(|kind| {
                        let (name, own) = (&column.name, column.affinity);
                        match own {
                            Kind::Any => Ok(kind),
                            _ if kind.fits(if own == Kind::Text { own } else { Kind::Number }) => {
                                Ok(own)
                            }
                            _ => Err(Owner::Nodes(format!("the conversion to the type of {name}"))),
                        }
                    });
                let verdict = match verdict {
                    // Only that program can update a row, and anybody can read what it has stored.
                    Err(Owner::Program(_)) if !column.is_virtual() => Ok(column.affinity),
                    verdict => verdict,
                };
                has_changed |=
                    self.columns.insert(column.name.clone(), verdict.clone()) != Some(verdict);
            }
            if !has_changed {
                break;
            }
        }
    }

    fn joins(&self, word: &str) -> bool {
        let name = folded(word);
        !word.starts_with('\'')
            && (word == "||" || name == "replace" || self.joined.contains(&name))
    }

    fn judge(&self, words: &[&str]) -> Result<Kind, Owner> {
        let of_columns = words.iter().filter_map(|word| match self.columns.get(&folded(word)) {
            Some(Err(Owner::Program(function))) if !word.starts_with('\'') => {
                Some(function.clone())
            }
            _ => None,
        });
        if let Some(function) = first_unknown(words).into_iter().chain(of_columns).next() {
            return Err(Owner::Program(function));
        }
        if self.decimals == Decimals::Unknown && words.iter().any(|word| is_risky(word)) {
            return Err(Owner::Nodes("rare values".into()));
        }
        if self.decimals == Decimals::Inexact && words.iter().any(|word| takes_member(word)) {
            return Err(Owner::Nodes("the decimals in JSON, which some builds misread".into()));
        }
        let unlisted = |(Owner::Nodes(part) | Owner::Program(part))| part;
        let column = |name: &str| Some(self.columns.get(name)?.clone().map_err(unlisted));
        judge(words, self.member, &column, &|word| self.joins(word)).map_err(Owner::Nodes)
    }

    /// `None` if a shared index has no rare values. `table` has the words that this was made of.
    pub fn risk_of(&self, table: &[&str], index: &[&str]) -> Option<Risk> {
        let terms = index.iter().skip_while(|word| **word != "(").copied();
        let unique = self.unique.iter().filter(|_| index.is_empty()).map(String::as_str);
        let (mut words, mut names) = (Vec::from_iter(terms.chain(unique)), Vec::new());
        while let Some(word) = words.get(names.len()) {
            let name = folded(word);
            let expression = self.generated.get(&name).filter(|_| !names.contains(&name));
            words.extend(expression.into_iter().flatten().map(String::as_str));
            names.push(name);
        }
        words.iter().any(|word| is_risky(word)).then(|| {
            let fields = self.order.as_ref().map(|order| {
                (0..order.len()).filter(|field| names.contains(&order[*field])).collect()
            });
            // If members could not be numbers, it uses one as a text.
            let as_numbers = Self::with_members_as(Kind::Number, table, self.decimals);
            let defaults = self.defaults.iter().filter(|(name, ..)| names.contains(name));
            let defaults = defaults.map(|(_, field, value)| (*field, value.clone())).collect();
            Risk::new(&words, fields, defaults, as_numbers.owner_of(index).is_some())
        })
    }

    /// `None` if every SQLite can keep this `CREATE INDEX` up. The index of a constraint has no words.
    pub fn owner_of(&self, index: &[&str]) -> Option<Owner> {
        if index.is_empty() {
            return self.owner_of_constraints.clone();
        }
        let rest = &index[index.iter().position(|word| *word == "(")? + 1..];
        let terms = list(rest);
        let condition = rest.get(terms.iter().map(|term| term.len() + 1).sum::<usize>() + 1..);
        let term = |term: &[&str]| match lone_name(term).and_then(|it| self.columns.get(&it)) {
            Some(column) => column.clone(),
            None if let [rest @ .., order] = term
                && (is(order, "ASC") || is(order, "DESC")) =>
            {
                self.judge(rest)
            }
            None => self.judge(term),
        };
        owner(terms.into_iter().map(term).chain(condition.map(|words| self.judge(words))))
    }
}

/// An index that needs a program's function cannot be the nodes'.
fn owner(parts: impl Iterator<Item = Result<Kind, Owner>>) -> Option<Owner> {
    parts.filter_map(Result::err).min_by_key(|owner| matches!(owner, Owner::Nodes(_)))
}

/// The word that is a whole term of an index. It names a column, even if it is quoted as a text.
fn lone_name(term: &[&str]) -> Option<String> {
    let words = Vec::from_iter(term.iter().filter(|word| !matches!(**word, "(" | ")")));
    let (name, rest) = words.split_first()?;
    let rest = match rest {
        [collate, _, rest @ ..] if is(collate, "COLLATE") => rest,
        rest => rest,
    };
    rest.iter().all(|word| is(word, "ASC") || is(word, "DESC")).then(|| folded(name))
}
