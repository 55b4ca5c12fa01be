//! What can be told from SQL's text without a database.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use fencepost_concurrency::Shape;
pub use fencepost_dbfile::words::changes_rows;
use fencepost_dbfile::words::{
    self as text, Class, from_first_statement, from_token, pieces, starts_with, starts_with_any,
};
use fencepost_outcome::stream::{Intent, Verb};
use rustc_hash::{FxHashMap, FxHasher};

use crate::hrana::{self, BatchCond, BatchStep, StreamRequest};
use crate::sqlite::{Judge, judging};

/// A longer text is left to SQLite, which has a bound on its work.
const PLAIN_BYTES_MAX: usize = 4096;

/// Whether SQLite says in advance that the requests write, so that they can start in a turn. Those
/// that write all the same start on a snapshot, and ask for a turn when they get there.
pub fn will_write(requests: &[StreamRequest]) -> bool {
    plainly_write(requests) || will_write_with(requests, &FxHashMap::default())
}

/// Whether the first words say so, as those of most sales do. SQLite then need not be asked.
fn plainly_write(requests: &[StreamRequest]) -> bool {
    first_statement(requests).is_some_and(plainly_writes)
}

/// What the requests mean for their stream's transaction. `will_write` is SQLite's word on them.
pub fn intent(requests: &[StreamRequest], will_write: bool) -> Intent {
    Intent {
        starts_with_begin: start_with_begin(requests),
        only_rolls_back: only_roll_back(requests),
        only_queries: !will_write && only_select(requests) && run_statements(requests),
        stays_inside: cannot_commit(requests),
    }
}

/// What the text's first statement does to a transaction.
pub fn verb(sql: &str) -> Verb {
    let mut words = words(sql).take_while(|word| *word != ";");
    let first = words.next().unwrap_or_default();
    let is = |keyword| first.eq_ignore_ascii_case(keyword);
    match () {
        () if is("BEGIN") => Verb::Begin,
        () if is("COMMIT") || is("END") => Verb::Commit,
        () if is("ROLLBACK") && !words.any(|word| word.eq_ignore_ascii_case("TO")) => {
            Verb::Rollback
        }
        () if is("SAVEPOINT") => Verb::Savepoint,
        () => Verb::Other,
    }
}

/// Whether the first thing that the requests run is a BEGIN.
fn start_with_begin(requests: &[StreamRequest]) -> bool {
    first_run(requests).map(verb) == Some(Verb::Begin)
}

/// Whether their BEGIN takes SQLite's lock for writing. `None` unless a replay can start at that BEGIN.
pub fn begin_immediate(requests: &[StreamRequest]) -> Option<bool> {
    let first = first_run(requests)?;
    let sql = match sets_foreign_keys(first) {
        true => statements(requests)?.into_iter().find(|it| !sets_foreign_keys(it))?,
        false => first,
    };
    let mode = words(sql).nth(1).unwrap_or_default();
    let is_immediate = ["IMMEDIATE", "EXCLUSIVE"].iter().any(|it| it.eq_ignore_ascii_case(mode));
    (verb(sql) == Verb::Begin).then_some(is_immediate)
}

/// Whether they begin a transaction that is not bound to only read.
pub fn begin_for_writing(requests: &[StreamRequest]) -> bool {
    begin_immediate(requests).is_some()
        && first_run(requests).and_then(after_read_only_begin).is_none()
}

/// Drivers send this before a BEGIN. Its stream keeps the setting, so it need not be replayed.
pub fn sets_foreign_keys(sql: &str) -> bool {
    starts_with(sql, &["PRAGMA", "foreign_keys"])
}

fn first_run(requests: &[StreamRequest]) -> Option<&str> {
    let first = requests.iter().position(|it| run_statements(std::slice::from_ref(it)));
    match &requests[first.unwrap_or_default()..] {
        [StreamRequest::Sequence(sequence), ..] => sequence.sql.as_deref(),
        requests => first_statement(requests),
    }
}

fn first_statement(requests: &[StreamRequest]) -> Option<&str> {
    let first = match requests.first() {
        Some(StreamRequest::Execute(execute)) => Some(&execute.stmt),
        Some(StreamRequest::Batch(batch)) => batch.batch.steps.first().map(|step| &step.stmt),
        _ => None,
    };
    first.and_then(|stmt| stmt.sql.as_deref())
}

/// The same for one text. With `false` it may write too.
pub fn plainly_writes(sql: &str) -> bool {
    let sql = if sql.len() <= PLAIN_BYTES_MAX { sql } else { "" };
    spells(sql, &["BEGIN", "IMMEDIATE"]) || starts_with_any(sql, &["INSERT", "UPDATE", "DELETE"])
}

/// The same on a stream that has stored `texts`.
pub fn will_write_with(requests: &[StreamRequest], texts: &FxHashMap<i32, Arc<str>>) -> bool {
    judging(|judge| judge_all(judge, requests, texts))
}

fn judge_all(
    judge: &mut Judge,
    requests: &[StreamRequest],
    texts: &FxHashMap<i32, Arc<str>>,
) -> bool {
    let mut stored = FxHashMap::default();
    requests.iter().any(|request| {
        let mut writes = |sql: &Option<String>, id: Option<i32>| match (sql, id) {
            (Some(sql), _) => judge.writes(sql),
            (None, Some(id)) => *stored
                .entry(id)
                .or_insert_with(|| texts.get(&id).is_some_and(|sql| judge.writes(sql))),
            (None, None) => false,
        };
        match request {
            StreamRequest::Execute(execute) => writes(&execute.stmt.sql, execute.stmt.sql_id),
            StreamRequest::Batch(batch) => {
                batch.batch.steps.iter().any(|step| writes(&step.stmt.sql, step.stmt.sql_id))
            }
            StreamRequest::Sequence(sequence) => writes(&sequence.sql, sequence.sql_id),
            StreamRequest::StoreSql(store) => {
                stored.insert(store.sql_id, judge.writes(&store.sql));
                false
            }
            _ => false,
        }
    })
}

/// The text of the last statement or script that the requests run, unless that is stored.
pub fn last_statement(requests: &[StreamRequest]) -> Option<&str> {
    requests.iter().rev().find_map(|request| match request {
        StreamRequest::Execute(execute) => execute.stmt.sql.as_deref(),
        StreamRequest::Batch(batch) => steps(&batch.batch).last()?.stmt.sql.as_deref(),
        StreamRequest::Sequence(sequence) => sequence.sql.as_deref(),
        _ => None,
    })
}

pub fn run_statements(requests: &[StreamRequest]) -> bool {
    use StreamRequest::{Batch, Execute, Sequence};
    requests.iter().any(|request| matches!(request, Execute(_) | Batch(_) | Sequence(_)))
}

/// How many statements the requests list. A script counts as one.
pub fn count_statements(requests: &[StreamRequest]) -> usize {
    let count = |request: &StreamRequest| match request {
        StreamRequest::Batch(batch) => batch.batch.steps.len(),
        other => run_statements(std::slice::from_ref(other)).into(),
    };
    requests.iter().map(count).sum()
}

/// Whether all that the requests do is to run one ROLLBACK, or to close their stream.
fn only_roll_back(requests: &[StreamRequest]) -> bool {
    use StreamRequest::{Batch, Close, CloseSql, Execute, GetAutocommit, Sequence};
    let rolls_back = |sql: &Option<String>| sql.as_deref().is_some_and(is_rollback);
    let mut work =
        requests.iter().filter(|it| !matches!(it, GetAutocommit(_) | CloseSql(_) | Close(_)));
    match (work.next(), work.next()) {
        (None, _) => close(requests),
        (Some(Execute(execute)), None) => rolls_back(&execute.stmt.sql),
        (Some(Sequence(sequence)), None) => rolls_back(&sequence.sql),
        (Some(Batch(batch)), None) => matches!(
            steps(&batch.batch), [step] if step.condition.is_none() && rolls_back(&step.stmt.sql)
        ),
        _ => false,
    }
}

/// Whether the requests start with a COMMIT that is sure to run, and run no other statement.
pub fn only_commit(requests: &[StreamRequest]) -> bool {
    use StreamRequest::{Batch, Execute, Sequence};
    let is_bare = |stmt: &hrana::Stmt| {
        stmt.sql_id.is_none() && stmt.args.is_empty() && stmt.named_args.is_empty()
    };
    let sql = match requests.first() {
        Some(Execute(execute)) if is_bare(&execute.stmt) => &execute.stmt.sql,
        Some(Sequence(sequence)) if sequence.sql_id.is_none() => &sequence.sql,
        Some(Batch(batch)) => match steps(&batch.batch) {
            [BatchStep { condition: None, stmt }] if is_bare(stmt) => &stmt.sql,
            _ => &None,
        },
        _ => &None,
    };
    let commits = |sql: &str| {
        let is_spelt = |word| spells(sql, &[word]) || spells(sql, &[word, "TRANSACTION"]);
        ["COMMIT", "END"].into_iter().any(is_spelt) && !sql.contains('\0')
    };
    sql.as_deref().is_some_and(commits) && !run_statements(&requests[1..])
}

pub fn changes_schema(sql: &str) -> bool {
    starts_with_any(sql, &["ALTER", "CREATE", "DROP"])
}

/// Whether the text is a ROLLBACK, and has no other statement.
fn is_rollback(sql: &str) -> bool {
    spells(sql, &["ROLLBACK"]) || spells(sql, &["ROLLBACK", "TRANSACTION"])
}

/// A batch's steps, without the last if that only shows whether a transaction is open. A cursor has
/// no other way to ask.
fn steps(batch: &hrana::Batch) -> &[BatchStep] {
    match &batch.steps[..] {
        [steps @ .., BatchStep { condition: Some(BatchCond::IsAutocommit {}), stmt }]
            if stmt.sql.as_deref().is_some_and(|sql| spells(sql, &["SELECT", "1"])) =>
        {
            steps
        }
        steps => steps,
    }
}

/// Whether the requests cannot commit, if they start in an open transaction. Of two statements, the
/// first could roll that back and the second commit by itself. A statement that is described counts too,
/// as libSQL's Python client reports an error there as that of its run.
fn cannot_commit(requests: &[StreamRequest]) -> bool {
    let stays_inside = |sql: &&str| {
        let queries = ["SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"];
        let others = ["CREATE", "ALTER", "DROP", "BEGIN", "SAVEPOINT", "ROLLBACK"];
        starts_with_any(sql, &queries) || starts_with_any(sql, &others)
    };
    let mut described = requests.iter().filter_map(|request| match request {
        StreamRequest::Describe(describe) => Some(describe.sql.as_deref().unwrap_or_default()),
        _ => None,
    });
    described.all(|sql| stays_inside(&sql))
        && statements(requests).is_some_and(|all| all.len() <= 1 && all.iter().all(stays_inside))
}

/// Whether the requests close their stream.
pub fn close(requests: &[StreamRequest]) -> bool {
    requests.iter().any(|request| matches!(request, StreamRequest::Close(_)))
}

/// Whether the requests seem to leave open a transaction that they begin.
pub fn leave_open(requests: &[StreamRequest]) -> bool {
    if close(requests) {
        return false;
    }
    let (mut has_begun, mut has_ended) = (false, false);
    let mut note = |sql: &Option<String>, is_certain: bool| {
        let verb = verb(sql.as_deref().unwrap_or_default());
        has_begun |= matches!(verb, Verb::Begin | Verb::Savepoint);
        has_begun &= !(is_certain && verb == Verb::Rollback);
        has_ended |= verb == Verb::Commit;
    };
    for request in requests {
        match request {
            StreamRequest::Execute(execute) => note(&execute.stmt.sql, true),
            StreamRequest::Batch(batch) => {
                batch.batch.steps.iter().for_each(|it| note(&it.stmt.sql, it.condition.is_none()));
            }
            StreamRequest::Sequence(sequence) => note(&sequence.sql, true),
            _ => {}
        }
    }
    has_begun && !has_ended
}

/// Whether each statement is a SELECT. Few of those write.
pub fn only_select(requests: &[StreamRequest]) -> bool {
    statements(requests).is_some_and(|all| all.iter().all(|sql| starts_with(sql, &["SELECT"])))
}

/// Whether the requests end the transaction that they come with, before any statement that plainly writes.
pub fn end_before_writing(requests: &[StreamRequest]) -> bool {
    let ends = |sql| matches!(verb(sql), Verb::Commit | Verb::Rollback);
    let texts = requests.iter().flat_map(|request| match request {
        StreamRequest::Sequence(sequence) => {
            text::statements(sequence.sql.as_deref().unwrap_or_default()).collect()
        }
        request => statements(std::slice::from_ref(request)).unwrap_or_default(),
    });
    let writes = |sql| plainly_writes(sql) || changes_schema(sql);
    texts.into_iter().find(|sql| ends(sql) || writes(sql)).is_some_and(ends)
}

/// Whether the requests only frame a transaction or describe statements, and so read no rows.
pub fn run_no_query(requests: &[StreamRequest]) -> bool {
    statements(requests).is_some_and(|all| all.into_iter().all(only_frames))
}

/// The same for one statement.
pub fn only_frames(sql: &str) -> bool {
    let functions = ["fencepost_id", "fencepost_new_id", "fencepost_note"];
    starts_with_any(sql, &["BEGIN", "SAVEPOINT", "COMMIT", "END", "RELEASE", "ROLLBACK"])
        || (functions.iter().any(|name| starts_with(sql, &["SELECT", name]))
            && !words(sql).any(|word| word.eq_ignore_ascii_case("FROM")))
}

/// The same for all statements that differ only in their values, and in the lengths of their lists.
/// `None` if it only frames a transaction.
pub fn shape(sql: &str) -> Option<Shape> {
    let mut hasher = FxHasher::default();
    for piece in pieces(sql) {
        let is_left_out = match piece.class {
            Class::Blank | Class::Literal | Class::Parameter => true,
            Class::Word => piece.text.eq_ignore_ascii_case("NULL"),
            Class::Sign => matches!(piece.text, "," | "(" | ")" | "." | "-"),
        };
        if !is_left_out {
            piece.text.hash(&mut hasher);
        }
    }
    (!only_frames(sql)).then(|| hasher.finish())
}

/// The texts that the requests run, with an empty one for each that is stored. `None` for a script.
fn statements(requests: &[StreamRequest]) -> Option<Vec<&str>> {
    let mut statements = Vec::new();
    for request in requests {
        match request {
            StreamRequest::Execute(execute) => statements.push(&execute.stmt),
            StreamRequest::Batch(batch) => {
                statements.extend(steps(&batch.batch).iter().map(|step| &step.stmt))
            }
            StreamRequest::Sequence(_) => return None,
            _ => {}
        }
    }
    Some(statements.iter().map(|stmt| stmt.sql.as_deref().unwrap_or_default()).collect())
}

/// If the first statement is libSQL's `BEGIN READONLY`, which SQLite lacks or takes for a name, the
/// text after it.
pub fn after_read_only_begin(sql: &str) -> Option<&str> {
    let (mut tokens, mut is_read_only) = (words(sql), false);
    tokens.next().filter(|first| first.eq_ignore_ascii_case("BEGIN"))?;
    for token in tokens {
        if token == ";" {
            return is_read_only.then(|| &from_token(sql, token)[1..]);
        }
        let words = ["READONLY", "TRANSACTION", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"];
        is_read_only |= *words.iter().find(|it| it.eq_ignore_ascii_case(token))? == "READONLY";
    }
    is_read_only.then_some("")
}

/// Whether the text has these words, and no others.
fn spells(sql: &str, spelling: &[&str]) -> bool {
    let mut words = words(sql);
    spelling.iter().all(|word| words.next().is_some_and(|it| it.eq_ignore_ascii_case(word)))
        && words.all(|word| word == ";")
}

/// SQLite stops at a NUL.
fn words(sql: &str) -> impl Iterator<Item = &str> {
    from_first_statement(sql).take_while(|word| *word != "\0")
}
