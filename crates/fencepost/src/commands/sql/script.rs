//! Runs statements so that each transaction has its own outcome and limits.
//!
//! A request for each would wait for the bucket thousands of times. So transactions share a request
//! while that succeeds. If a node refuses it as a whole, none of them is saved, and they go again in
//! smaller requests, until the one at fault is alone.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use fencepost_dbfile::words::{starts_with, tokens};
use fencepost_sql::hrana::{self, StmtResult};
use fencepost_sql::{Nesting, alters};
use fencepost_sql_client::{Stream, may_pass};

use super::effects::has;
use super::print::Printer;
use super::rebuilds::may_start_rebuild;
use crate::commands::connect::{Refusal, error_code};

pub const ABORTED: &str = "the transaction has failed, so nothing runs until you type ROLLBACK;";
/// After a refusal, a request gets one in this many of the transactions.
const REFUSED_SHARE: usize = 8;
/// After an answer within this, it gets twice as many.
const QUICK: Duration = Duration::from_secs(1);
/// Fixes the state of a transaction that has only begun.
const FIRST_READ: &str = "SELECT 1 FROM sqlite_schema LIMIT 0";

pub struct Statement {
    pub sql: String,
    /// Where its first word is.
    pub line: usize,
    /// So many statements before it must share its request.
    pub tied: usize,
}

/// An error, and the lines of the statements that it is about.
type Stop = (anyhow::Error, RangeInclusive<usize>);

pub struct Script {
    pub stream: Stream,
    pub printer: Printer,
    /// The transaction that the statements so far mean to be open.
    nesting: Nesting,
    /// How many transactions may share a request.
    together_max: usize,
    /// How many statements have run, and how many of those were in transactions that have ended.
    ran: usize,
    ended: usize,
    /// The line of the first of the others.
    open_line: Option<usize>,
}

impl Script {
    pub fn new(stream: Stream, printer: Printer) -> Self {
        let (nesting, ran, ended, open_line) = Default::default();
        Self { stream, printer, nesting, together_max: usize::MAX, ran, ended, open_line }
    }

    /// Runs statements up to the first error.
    pub async fn run(&mut self, statements: &[Statement]) -> Result<(), Stop> {
        let Cuts { cuts, ends_open, ends_tied } = cuts(statements, self.nesting.clone());
        let naming = Vec::from_iter((0..statements.len()).filter(|at| names(&statements[*at].sql)));
        let (mut start, mut cuts, mut tries) = (0, &cuts[..], self.stream.tries());
        while !cuts.is_empty() {
            // A transaction that spans requests cannot be sent again, and so shares none.
            let was_open = self.stream.is_in_transaction;
            let most = if was_open { 1 } else { self.together_max };
            // Nor does one with an id, as `ALREADY_SAVED` would not say what became of the others,
            // or one with a note, as `revert` would undo the others with it.
            let next_named = naming.get(naming.partition_point(|at| *at < start));
            let plain = cuts.partition_point(|cut| next_named.is_none_or(|at| cut <= at));
            let count = most.min(plain).min(cuts.len() - usize::from(ends_open)).max(1);
            let (batch, began) = (&statements[start..cuts[count - 1]], Instant::now());
            let stops_at_begin = ends_tied && count + 1 == cuts.len();
            match self.send(batch, count == 1, stops_at_begin).await {
                Ok((results, error)) => {
                    self.printer.print_or_go_on(&results);
                    batch.iter().take(results.len()).for_each(|it| self.note(it));
                    if let Some(error) = error {
                        let line = batch[results.len().min(batch.len() - 1)].line;
                        return Err((anyhow!(error.message), line..=line));
                    }
                    if count == self.together_max && began.elapsed() < QUICK {
                        self.together_max *= 2;
                    }
                    (start, cuts, tries) = (cuts[count - 1], &cuts[count..], self.stream.tries());
                }
                Err(error) => {
                    let code = error_code(&error);
                    if count > 1 && (!may_pass(code) || began.elapsed() > QUICK) {
                        self.together_max = count.div_ceil(REFUSED_SHARE);
                    }
                    let goes_again = match code {
                        _ if was_open => false,
                        "outcome_unknown" | "already_saved" => false,
                        _ if may_pass(code) => tries.pause(code).await,
                        _ => count > 1,
                    };
                    if !goes_again {
                        return Err((error, batch[0].line..=batch[batch.len() - 1].line));
                    }
                }
            }
        }
        Ok(())
    }

    /// A node refuses a request that commits and then leaves a write open, as an error may. So one
    /// that `is_least`, and cannot go again in parts, rolls back after its error.
    async fn send(
        &mut self,
        batch: &[Statement],
        is_least: bool,
        stops_at_begin: bool,
    ) -> Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        let locks = |sql| has("IMMEDIATE", sql) || has("EXCLUSIVE", sql);
        let last = batch.last().map_or("", |it| &it.sql);
        let reads = stops_at_begin && !(starts_with(last, &["BEGIN"]) && locks(last));
        let texts = batch.iter().map(|it| it.sql.as_str()).chain(reads.then_some(FIRST_READ));
        let (mut results, error) = match is_least && begins_again(batch, self.nesting.clone()) {
            true => self.stream.batch_or_roll_back(texts).await?,
            false => self.stream.batch(texts).await?,
        };
        results.truncate(batch.len());
        Ok((results, error))
    }

    fn note(&mut self, done: &Statement) {
        self.nesting.follow(&done.sql);
        self.ran += 1;
        if self.nesting.is_open() {
            self.open_line.get_or_insert(done.line);
        } else {
            (self.ended, self.open_line) = (self.ran, None);
        }
    }

    /// Says where the script has stopped and how much of it stands, unless that is plain.
    pub fn stopped(&self, error: anyhow::Error, lines: RangeInclusive<usize>) -> anyhow::Error {
        let place = match lines.into_inner() {
            (_, ..=1) if self.ended == 0 => return error,
            (first, last) if first == last => format!("line {first}"),
            (first, last) => format!("lines {first} to {last}"),
        };
        let open = self.open_line.map(|line| format!(", in the transaction from line {line}"));
        let place = format!("stopped at {place}{}", open.unwrap_or_default());
        self.with_earlier(error).context(place)
    }

    /// A node speaks only of the request that it has refused.
    fn with_earlier(&self, error: anyhow::Error) -> anyhow::Error {
        let earlier = match self.ended {
            0 => return error,
            1 => "statement".into(),
            count => format!("{count} statements"),
        };
        let cause = format!("{error:#}").replace("nothing was saved", "this part was not saved");
        Refusal {
            code: error_code(&error).into(),
            message: format!("{cause}. What the first {earlier} committed stays saved"),
        }
        .into()
    }

    /// Runs what a person has entered at once. They may go on after an error.
    pub async fn run_typed(&mut self, statements: &[Statement]) -> Result<()> {
        let mut meant = self.nesting.clone();
        (self.ran, self.ended) = (0, 0);
        let Err((error, _)) = self.run(statements).await else { return Ok(()) };
        if !self.stream.is_in_transaction {
            statements.iter().for_each(|statement| meant.follow(&statement.sql));
            self.nesting = meant;
        }
        Err(self.with_earlier(error))
    }

    /// Whether the person's transaction is gone. What they type up to its end must not run alone.
    pub fn is_aborted(&self) -> bool {
        self.nesting.is_open() && !self.stream.is_in_transaction
    }

    /// Takes a statement of that transaction.
    pub async fn skip(&mut self, sql: &str) -> Result<()> {
        self.nesting.follow(sql);
        ensure!(!self.nesting.is_open(), ABORTED);
        ensure!(starts_with(sql, &["ROLLBACK"]), "the transaction had failed; nothing was saved");
        self.stream.recover().await?.map_or(Ok(()), |error| bail!(error.message))
    }
}

/// Whether it gives its transaction an id or a note.
fn names(sql: &str) -> bool {
    tokens(sql).any(|word| {
        ["fencepost_id", "fencepost_note"].iter().any(|it| it.eq_ignore_ascii_case(word))
    })
}

/// A note goes with the commit of its request.
pub fn is_note(sql: &str) -> bool {
    starts_with(sql, &["SELECT", "fencepost_note"])
}

/// Whether a transaction begins after another has ended.
fn begins_again(statements: &[Statement], mut nesting: Nesting) -> bool {
    let mut has_ended = false;
    statements.iter().any(|Statement { sql, .. }| {
        nesting.follow(sql);
        has_ended |= !nesting.is_open() && !is_note(sql);
        has_ended && nesting.is_open()
    })
}

struct Cuts {
    /// After how many statements a request may end.
    cuts: Vec<usize>,
    /// Whether the last statement leaves a transaction open.
    ends_open: bool,
    /// Whether that clears what an earlier one has copied. It then begins in the copy's request, on
    /// the state that this leaves, and its statements go in the next. A node never moves such a
    /// transaction to a later state, so it fails if a sale comes between.
    ends_tied: bool,
}

fn cuts(statements: &[Statement], mut nesting: Nesting) -> Cuts {
    let (mut cuts, mut first_of_schema, mut has_altered) = (Vec::new(), None, false);
    // The last cut that was made, and where the statement is that has begun the open transaction.
    let (mut before_open, mut begin) = (None, 0);
    for (at, Statement { sql, tied, .. }) in statements.iter().enumerate() {
        begin = if nesting.is_open() { begin } else { at };
        nesting.follow(sql);
        while cuts.pop_if(|cut| *cut + tied > at).is_some() {
            has_altered = true;
        }
        if nesting.is_open() || is_note(sql) {
            continue;
        }
        has_altered |= alters(sql);
        if may_start_rebuild(sql) {
            first_of_schema.get_or_insert(at);
        }
        cuts.push(at + 1);
        before_open = Some(at + 1);
    }
    // No sale may come in the middle of a rebuild.
    let last = first_of_schema.filter(|_| has_altered).unwrap_or(usize::MAX);
    // But a request that commits cannot leave a write open.
    let ends_open = nesting.is_open();
    let ends_tied = ends_open && cuts.last().copied() != before_open;
    before_open.take_if(|_| !ends_open);
    cuts.retain(|cut| (*cut <= last || Some(*cut) == before_open) && *cut < statements.len());
    cuts.extend(ends_tied.then_some(begin + 1));
    cuts.extend((!statements.is_empty()).then_some(statements.len()));
    Cuts { cuts, ends_open, ends_tied }
}
