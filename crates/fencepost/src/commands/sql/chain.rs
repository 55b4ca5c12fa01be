//! `fencepost sql --prefix`: puts one query to many volumes.

use std::{collections::BTreeSet, iter::once, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use fencepost::{At, Client, Follow, Head, Timestamp, VolumeName};
use fencepost_dbfile::words::{pieces, quoted, starts_with_any, tokens, unquoted};
use fencepost_history::Periods;
use fencepost_sql::PAST_ONLY_READS;
use fencepost_sql::hrana::{Stmt, StmtResult};
use fencepost_sql_client::{Nodes, Splitter, Stream, check_token, covers_prefix, partly_covered};
use futures::{FutureExt, StreamExt, future::OptionFuture, stream};
use serde_json::json;
use tokio::time::sleep;

use super::print::{Printer, as_csv, as_json, as_text, csv_line, csv_text, heading, print};
use super::totals::Totals;
use crate::commands::connect::{Connect, Refusal, error_code};
use crate::commands::output::{json_text, printable, remark};

/// A volume that a node has not cached takes a few round trips to the bucket.
const AT_ONCE_PER_NODE: usize = 128;
/// Each takes a connection, and many systems allow a process 1,024 files.
const AT_ONCE_MAX: usize = 512;
/// Enough for the "now" of a machine whose clock is a little fast.
const TIME_WAIT_MAX: Duration = Duration::from_secs(10);
const CLOCK_LOOK_GAP: Duration = Duration::from_millis(100);

pub async fn ask(
    connect: &Connect,
    client: &Client,
    (prefix, at): (&str, At),
    (sql, then): (&str, Option<&str>),
    printer: Printer,
) -> Result<()> {
    let sql = only_statement(sql, "--prefix")?;
    let mut totals = then.map(|sql| Totals::new(only_statement(sql, "--then")?)).transpose()?;
    if totals.is_some() {
        check_token(client, prefix).await?;
    } else if !covers_prefix(client, prefix).await? {
        remark(format!("warning: {}, so only those are asked", partly_covered(prefix)));
    }
    if let At::Time(time) = at {
        await_time(&*connect.nodes()?, time).await?;
    }
    let (mut volumes, damage) = client.list_partly(prefix).await?;
    if at != At::Head && damage.is_none() {
        volumes.extend(deleted(client, prefix, &volumes).await?);
    }
    // A dry run's forks would make each shop count twice.
    let is_of_dry_run = |name: &str| name.starts_with(Periods::DRY_RUN_PREFIX);
    volumes.retain(|(volume, _)| is_of_dry_run(prefix) || !is_of_dry_run(volume.as_str()));
    ensure!(!volumes.is_empty() || damage.is_some(), "no volume's name starts with {prefix:?}");
    // A shard's volumes lie side by side in the bucket, so one node reads them at one time.
    volumes.sort_by_key(|(volume, _)| volume.shard());
    let (nodes, mut count) = (connect.nodes()?.each_first(), volumes.len());
    let ask = |(volume, head): (VolumeName, Head)| {
        let nodes = Arc::clone(&nodes[volume.shard().index() % nodes.len()]);
        let (client, name, sql) = (client.clone(), volume.clone(), sql.clone());
        let answer = async move {
            let state = match at {
                At::Head => head,
                past => *client.snapshot(name.as_str(), past).await?.head(),
            };
            // An LSN makes it read-only, whatever the token may do.
            let stream = Stream::new(nodes, name).at(At::Lsn(state.lsn));
            OptionFuture::from(state.exists().then(|| query(stream, sql))).await.transpose()
        };
        tokio::spawn(answer).map(|answer| (volume, answer))
    };
    let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_NODE * nodes.len());
    let mut answers =
        stream::iter(volumes).map(ask).buffer_unordered(at_once).ready_chunks(at_once);
    let (mut rows, mut failed) = (Rows { printer, heading: Vec::new() }, 0);
    while let Some(answers) = answers.next().await {
        for (volume, answer) in answers {
            match answer? {
                Ok(Some(result)) => match &mut totals {
                    Some(totals) => totals.add(&volume, &result)?,
                    None => rows.print(&volume, &result)?,
                },
                Ok(None) => count -= 1,
                Err(error) if error.to_string().contains(PAST_ONLY_READS) => {
                    bail!("--prefix only reads; to change many volumes, use `fencepost migrate`")
                }
                Err(error) => {
                    failed += 1;
                    report(&volume, &error, connect.json);
                }
            }
        }
        rows.printer.out.flush()?;
    }
    if let Some(damage) = damage {
        return Err(anyhow::Error::from(damage).context("a damaged shard's volumes were not asked"));
    }
    ensure!(count > 0, "no volume whose name starts with {prefix:?} existed then");
    if failed > 0 {
        let effect = if totals.is_some() { ", so --then was not run" } else { "" };
        let message = format!("{failed} of {count} volumes gave no answer{effect}");
        return Err(Refusal { code: "incomplete".into(), message }.into());
    }
    let Printer { mut out, is_csv } = rows.printer;
    totals.map_or(Ok(()), |totals| anyhow::Ok(print(&mut out, is_csv, &totals.finish()?)?))?;
    Ok(out.flush()?)
}

/// For a time that is still to come, each volume would give its own head, and so another moment.
async fn await_time(nodes: &Nodes, time: Timestamp) -> Result<()> {
    loop {
        let now = nodes.time().await?;
        let Some(early) = time.0.checked_sub(now.0).map(Duration::from_micros) else {
            return Ok(());
        };
        ensure!(early <= TIME_WAIT_MAX, "{time} is still to come: by the nodes' clock it is {now}");
        sleep(CLOCK_LOOK_GAP).await;
    }
}

fn only_statement(sql: &str, option: &str) -> Result<String> {
    let mut splitter = Splitter::default();
    let statements = [splitter.push(sql), Vec::from_iter(splitter.finish()?)].concat();
    let Ok([sql]) = <[_; 1]>::try_from(statements) else {
        bail!("with {option}, give exactly one query")
    };
    Ok(sql)
}

/// The volumes that are not `listed`, as they are deleted now. Only a feed names them.
async fn deleted(
    client: &Client,
    prefix: &str,
    listed: &[(VolumeName, Head)],
) -> Result<Vec<(VolumeName, Head)>> {
    let feed = client.follow(Follow::new().prefix_from_now(prefix)).await?;
    let mut deleted = BTreeSet::from_iter(feed.cursors().map(|(volume, _)| volume.clone()));
    listed.iter().for_each(|(volume, _)| _ = deleted.remove(volume));
    Ok(deleted.into_iter().map(|volume| (volume, Head::default())).collect())
}

async fn query(mut stream: Stream, sql: String) -> Result<StmtResult> {
    let check = check_of_names(&sql).map(|check| Stmt::new(check, false));
    let statements = Vec::from_iter(check.into_iter().chain([Stmt::new(sql, true)]));
    let mut results = stream.query(&statements).await?;
    stream.note_done();
    Ok(results.pop().unwrap_or_default())
}

/// SQLite takes a name in double quotes for a text if there is no such column, and the sum of a text
/// is 0. This gives a statement that fails then. The query itself keeps its quotes, for its headings.
fn check_of_names(sql: &str) -> Option<String> {
    let is_in_quotes = |word: &str| word.starts_with('"');
    let name = |word| if is_in_quotes(word) { quoted(&unquoted(word)) } else { word.into() };
    (starts_with_any(sql, &["SELECT", "WITH", "VALUES"]) && tokens(sql).any(is_in_quotes))
        .then(|| format!("EXPLAIN {}", String::from_iter(pieces(sql).map(|it| name(it.text)))))
}

fn report(volume: &VolumeName, error: &anyhow::Error, is_json: bool) {
    let (code, message) = (error_code(error), format!("{error:#}"));
    match is_json {
        true => remark(json_text(&json!({"volume": volume, "error": code, "message": message}))),
        false => remark(format_args!("Error: {volume}: {}", printable(&message))),
    }
}

/// Prints rows as they come, so tabs stand between the columns.
struct Rows {
    printer: Printer,
    heading: Vec<String>,
}

impl Rows {
    fn print(&mut self, volume: &VolumeName, result: &StmtResult) -> Result<()> {
        let (Printer { out, is_csv }, names) = (&mut self.printer, heading(Some("volume"), result));
        if *is_csv && self.heading.is_empty() {
            out.result(|| json!(null), csv_line(names.iter().map(|name| csv_text(name))))?;
            self.heading.clone_from(&names);
        }
        if !out.json && !result.rows.is_empty() && names != self.heading {
            ensure!(
                !*is_csv,
                "{volume} gives other columns than the heading; name them in the query"
            );
            let heading = Vec::from_iter(names.iter().map(|name| printable(name)));
            out.result(|| json!(null), heading.join("\t"))?;
            self.heading.clone_from(&names);
        }
        for row in &result.rows {
            let values = once(json!(volume)).chain(row.values.iter().map(as_json));
            let cell = if *is_csv { as_csv } else { as_text };
            let cells = once(volume.to_string()).chain(row.values.iter().map(cell));
            let line = if *is_csv { csv_line(cells) } else { Vec::from_iter(cells).join("\t") };
            out.result(|| names.iter().zip(values).collect(), line)?;
        }
        Ok(())
    }
}
