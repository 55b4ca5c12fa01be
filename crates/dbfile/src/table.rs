//! What a `CREATE TABLE` says of its columns.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use crate::column::{Column, OF_TABLE};
use crate::expression::{Kind, Listed, Unlisted, judge};
use crate::functions::first_unknown;
use crate::rare::{Place, Risk, Value};
use crate::stored::Stored;
use crate::uses::{Source, Use, Uses};
use crate::words::{folded, is, list};

/// A generated column that rests on a longer chain of later ones is not listed.
const PASSES_MAX: usize = 8;
/// Nor is an index whose generated columns bring more [uses](crate::uses). So the time and the memory
/// for an index depend on its own statement, and not on its table's.
const USES_MAX: usize = 128;
/// A longer name is cut in an [`Owner`], of which each index has a copy.
const PART_CHARS_MAX: usize = 120;

/// Whose SQLite alone can keep an index up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Owner {
    /// It has this part, on which versions may differ.
    Nodes(Unlisted),
    /// It calls this function, which a node lacks.
    Program(String),
}

pub(crate) struct Declaration {
    columns: HashMap<String, Result<Kind, Owner>>,
    /// The expression of each generated column that is listed.
    generated: HashMap<String, Listed>,
    /// Of each column that its records hold.
    places: HashMap<String, (Kind, Place)>,
    /// Its `STORED` columns to which another build may give other values.
    pub stored: Option<Stored>,
    /// The most fields that a record has.
    pub fields: usize,
    /// The field and the name of each column whose default versions read differently.
    pub disputed: Vec<(usize, String)>,
    /// That of all indexes for its `UNIQUE` constraints.
    of_constraints: Result<Risk, Owner>,
}

impl Declaration {
    pub fn new(words: &[&str]) -> Self {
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

        // Without rowids the key comes first. It may have a column twice, under two collations.
        let own_key = columns.iter().filter(|column| column.after("PRIMARY").next().is_some());
        let key = keys("KEY").filter_map(lone_name).chain(own_key.map(|it| it.name.clone()));
        let key = Vec::from_iter(key.filter(|_| lacks_rowid));
        let in_key = HashMap::<_, _>::from_iter(key.iter().zip(0..));
        let (repeats, mut after_key) = (key.len() - in_key.len(), key.len()..);
        let kind =
            |it: &Column| if it.is_rowid() && !lacks_rowid { Kind::Integer } else { it.affinity };
        let place = |it: &&Column| {
            let field = in_key.get(&it.name).copied().or_else(|| after_key.next());
            let default = it.after("DEFAULT").last();
            let default =
                default.and_then(|words| Value::of_default(words, kind(it) == Kind::Number));
            let place =
                Place { field: field.filter(|_| repeats == 0), default: default.map(Arc::new) };
            (it.name.clone(), (kind(it), place))
        };
        let disputed = stored.iter().enumerate().filter(|(_, it)| it.has_disputed_default());
        let mut this = Self {
            columns: plain.iter().map(|it| (it.name.clone(), Ok(kind(it)))).collect(),
            generated: HashMap::new(),
            places: stored.iter().map(place).collect(),
            stored: None,
            fields: stored.len() + repeats,
            disputed: disputed.map(|(field, column)| (field, column.name.clone())).collect(),
            of_constraints: Ok(Risk::default()),
        };
        this.add_generated(&computed);
        let is_sure =
            |it: &Column| this.risk([this.take(&it.name)]).is_ok_and(|it| it.columns.is_empty());
        let unsure = Vec::from_iter(computed.iter().filter(|column| !is_sure(column)));
        let names = unsure.iter().map(|column| column.name.clone());
        let values = unsure.iter().filter(|column| !column.is_virtual());
        let values = values.filter_map(|column| Some((&*column.name, column.expression()?)));
        this.stored = plain.last().and_then(|plain| Stored::new(&plain.name, values, names));
        let unique = computed.iter().filter(|column| column.after("UNIQUE").next().is_some());
        let unique = unique.map(|it| it.name.clone()).chain(keys("UNIQUE").filter_map(lone_name));
        this.of_constraints = this.risk(unique.map(|name| this.take(&name)));
        this
    }

    /// One may use another that is declared after it, so this goes on until nothing changes.
    fn add_generated(&mut self, columns: &[&Column<'_>]) {
        let unknown = Err(Owner::Nodes("a long chain of generated columns".into()));
        self.columns.extend(columns.iter().map(|it| (it.name.clone(), unknown.clone())));
        for _ in 0..PASSES_MAX {
            let mut has_changed = false;
            for column in columns {
                let verdict = match self.judge_generated(column) {
                    Ok(listed) => {
                        let kind = listed.kind;
                        self.generated.insert(column.name.clone(), listed);
                        Ok(kind)
                    }
                    // Only that program can update a row, and anybody can read what it has stored.
                    Err(Owner::Program(_)) if !column.is_virtual() => Ok(column.affinity),
                    Err(owner) => Err(owner),
                };
                has_changed |=
                    self.columns.insert(column.name.clone(), verdict.clone()) != Some(verdict);
            }
            if !has_changed {
                break;
            }
        }
    }

    /// Its expression, and then the conversion to its type.
    fn judge_generated(&self, column: &Column<'_>) -> Result<Listed, Owner> {
        let listed = self.judge(column.expression().unwrap_or_default())?;
        let fits = |kind| listed.kind.fits(kind);
        let (kind, how) = match column.affinity {
            Kind::Any => return Ok(listed),
            Kind::Text if fits(Kind::Text) => (Kind::Text, Use::Print),
            Kind::Integer if fits(Kind::Integer) => (Kind::Integer, Use::Take),
            Kind::Integer if fits(Kind::Number) && !column.is_virtual() => {
                (Kind::Integer, Use::Coerce)
            }
            // Older versions let a virtual column of a strict table hold a real.
            Kind::Integer | Kind::Number if fits(Kind::Number) => (Kind::Number, Use::Coerce),
            _ => {
                let part = format!("the conversion to the type of {}", column.name);
                return Err(Owner::Nodes(shortened(&part)));
            }
        };
        Ok(Listed { kind, ..listed.then(how) })
    }

    fn judge(&self, words: &[&str]) -> Result<Listed, Owner> {
        let of_columns = words.iter().filter_map(|word| match self.columns.get(&folded(word)) {
            Some(Err(Owner::Program(function))) if !word.starts_with('\'') => {
                Some(function.clone())
            }
            _ => None,
        });
        if let Some(function) = first_unknown(words).into_iter().chain(of_columns).next() {
            return Err(Owner::Program(shortened(&function)));
        }
        let unlisted = |(Owner::Nodes(part) | Owner::Program(part))| part;
        let column = |name: &str| Some(self.columns.get(name)?.clone().map_err(unlisted));
        judge(words, &column).map_err(|part| Owner::Nodes(shortened(&part)))
    }

    /// The fields of its numeric columns.
    pub fn numeric(&self) -> BTreeSet<usize> {
        let numeric = self.places.values().filter(|(kind, _)| *kind == Kind::Number);
        numeric.filter_map(|(_, place)| place.field).collect()
    }

    /// The uses of a term that is one column.
    fn take(&self, name: &str) -> Result<Uses, Owner> {
        self.columns.get(name).cloned().transpose()?;
        Ok([(Use::Take, Source::Column(name.into()))].into())
    }

    /// Follows the uses of an index's parts through the generated columns, to what the records hold.
    fn risk(&self, parts: impl IntoIterator<Item = Result<Uses, Owner>>) -> Result<Risk, Owner> {
        let (mut unseen, mut owners) = (Vec::new(), Vec::new());
        for part in parts {
            part.map_or_else(|owner| owners.push(owner), |uses| unseen.extend(uses));
        }
        // An index that needs a program's function cannot be the nodes'.
        if let Some(owner) = owners.into_iter().min_by_key(|it| matches!(it, Owner::Nodes(_))) {
            return Err(owner);
        }
        let unlisted = |part: &str| Err(Owner::Nodes(part.into()));
        let (mut seen, mut entered, mut added) = (Uses::new(), HashSet::new(), 0);
        while let Some((how, source)) = unseen.pop() {
            let name = match (how, &source) {
                _ if !seen.insert((how, source.clone())) => continue,
                (_, Source::Column(name)) => name,
                (Use::Parse, Source::Made) => return unlisted("JSON that is cut or put together"),
                (Use::Read | Use::Coerce | Use::Test, Source::Made) => {
                    return unlisted("a number in a text that is cut or put together");
                }
                _ => continue,
            };
            let Some(Listed { sources, uses, .. }) = self.generated.get(&**name) else { continue };
            let uses = entered.insert(name.clone()).then_some(uses);
            added += sources.len() + uses.map_or(0, Uses::len);
            if added > USES_MAX {
                return unlisted("generated columns with so many parts");
            }
            unseen.extend(uses.into_iter().flatten().cloned());
            unseen.extend(sources.iter().map(|source| (how, source.clone())));
        }
        let is_stored = entered.iter().any(|name| self.places.contains_key(&**name));
        Ok(Risk { is_stored, ..self.held(seen) })
    }

    /// Those uses that are of members, or of a column whose field can hold a rare value.
    pub fn held(&self, uses: Uses) -> Risk {
        let mut risk = Risk::default();
        for (how, source) in uses {
            let Source::Column(name) = source else {
                risk.others.push((how, source));
                continue;
            };
            let held = self.places.get(&*name).filter(|(kind, _)| how.may_differ_in(*kind));
            risk.columns.extend(held.map(|(_, place)| (how, place.clone())));
        }
        risk
    }

    /// The owner of a `CREATE INDEX`, unless it is shared. The index of a constraint has no words.
    pub fn judge_index(&self, index: &[&str]) -> Result<Risk, Owner> {
        let Some(start) = index.iter().position(|word| *word == "(") else {
            return self.of_constraints.clone();
        };
        let rest = &index[start + 1..];
        let terms = list(rest);
        let condition = rest.get(terms.iter().map(|term| term.len() + 1).sum::<usize>() + 1..);
        let term = |term: &[&str]| match lone_name(term).filter(|it| self.columns.contains_key(it))
        {
            Some(column) => self.take(&column),
            None if let [rest @ .., order] = term
                && (is(order, "ASC") || is(order, "DESC")) =>
            {
                Ok(self.judge(rest)?.uses)
            }
            None => Ok(self.judge(term)?.uses),
        };
        let condition = condition.map(|words| Ok(self.judge(words)?.then(Use::Test).uses));
        self.risk(terms.into_iter().map(term).chain(condition))
    }
}

fn shortened(part: &str) -> String {
    part.chars().take(PART_CHARS_MAX).collect()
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
