//! `fencepost sql --prefix`: puts one query to many volumes.

use std::time::{Duration, Instant};
use std::{collections::BTreeSet, io, iter::once, sync::Arc};

use anyhow::{Result, bail, ensure};
use fencepost::{At, Client, Follow, Head, VolumeName};
use fencepost_sql::hrana::{Stmt, StmtResult};
use futures::{FutureExt, StreamExt, stream};
use serde_json::json;

use super::stream::{Nodes, Stream, may_pass};
use super::{as_json, as_text, distinct, text::Splitter};
use crate::commands::connect::{Connect, Refusal, error_code};
use crate::commands::output::{Output, json_text, printable, remark};

/// A volume that a node has not cached takes a few round trips to the bucket.
const AT_ONCE_PER_NODE: usize = 128;
/// Each takes a connection, and many systems allow a process 1,024 files.
const AT_ONCE_MAX: usize = 512;
const PAUSE: Duration = Duration::from_millis(250);

pub async fn ask(
    connect: &Connect,
    client: &Client,
    (prefix, at): (&str, At),
    sql: &str,
) -> Result<()> {
    let mut splitter = Splitter::default();
    let statements = [splitter.push(sql), Vec::from_iter(splitter.finish()?)].concat();
    let [sql] = &statements[..] else { bail!("with --prefix, give exactly one query") };
    let (mut volumes, damage) = client.list_partly(prefix).await?;
    if at != At::Head && damage.is_none() {
        volumes.extend(deleted_since(client, (prefix, at), &volumes).await?);
    }
    ensure!(!volumes.is_empty() || damage.is_some(), "no volume's name starts with {prefix:?}");
    // A shard's volumes lie side by side in the bucket, so one node reads them at one time.
    volumes.sort_by_key(|(volume, _)| volume.shard());
    let (nodes, count) = (Nodes::new(connect)?.each_first(), volumes.len());
    let ask = |(volume, head): (VolumeName, Head)| {
        // An LSN makes it read-only, whatever the token may do.
        let at = if at == At::Head { At::Lsn(head.lsn) } else { at };
        let nodes = Arc::clone(&nodes[volume.shard().index() % nodes.len()]);
        let stream = Stream::new(nodes, volume.clone()).at(at);
        tokio::spawn(query(stream, sql.clone(), connect.timeout)).map(|answer| (volume, answer))
    };
    let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_NODE * nodes.len());
    let mut answers =
        stream::iter(volumes).map(ask).buffer_unordered(at_once).ready_chunks(at_once);
    let (mut rows, mut failed) = (Rows { out: Output::new(connect.json), heading: Vec::new() }, 0);
    while let Some(answers) = answers.next().await {
        for (volume, answer) in answers {
            match answer? {
                Ok(result) => rows.print(&volume, &result)?,
                Err(error) => {
                    failed += 1;
                    report(&volume, &error, connect.json);
                }
            }
        }
        rows.out.flush()?;
    }
    if let Some(damage) = damage {
        return Err(anyhow::Error::from(damage).context("a damaged shard's volumes were not asked"));
    }
    let message = format!("{failed} of {count} volumes gave no answer");
    if failed > 0 { Err(Refusal { code: "incomplete".into(), message }.into()) } else { Ok(()) }
}

/// The volumes that existed at a time, and are not `listed`. Only a feed names deleted ones.
async fn deleted_since(
    client: &Client,
    (prefix, at): (&str, At),
    listed: &[(VolumeName, Head)],
) -> Result<Vec<(VolumeName, Head)>> {
    let feed = client.follow(Follow::new().prefix_from_now(prefix)).await?;
    let mut deleted = BTreeSet::from_iter(feed.cursors().map(|(volume, _)| volume.clone()));
    drop(feed);
    listed.iter().for_each(|(volume, _)| _ = deleted.remove(volume));
    let look = async |volume: VolumeName| match client.snapshot(volume.as_str(), at).await {
        Ok(then) if !then.head().exists() => None,
        // If that is unknown, its query says why.
        _ => Some((volume, Head::default())),
    };
    let looks = stream::iter(deleted).map(look).buffer_unordered(AT_ONCE_PER_NODE);
    Ok(looks.flat_map(stream::iter).collect().await)
}

async fn query(mut stream: Stream, sql: String, timeout_s: u64) -> Result<StmtResult> {
    let (began, mut tries) = (Instant::now(), 0);
    loop {
        tries += 1;
        let error = match stream.once([Stmt::new(&sql, true)]).await {
            Ok(_) if stream.has_read_nothing => return Ok(StmtResult::default()),
            Ok((_, Some(error))) => bail!(error.message),
            Ok((mut results, None)) => return Ok(results.pop().unwrap_or_default()),
            Err(error) => error,
        };
        // One node that hangs can use up all the time, so each gets a try.
        let is_over = began.elapsed().as_secs() >= timeout_s && tries >= stream.node_count();
        if is_over || !may_pass(error_code(&error)) {
            return Err(error);
        }
        tokio::time::sleep(PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
    }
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
    out: Output,
    heading: Vec<String>,
}

impl Rows {
    fn print(
        &mut self,
        volume: &VolumeName,
        StmtResult { cols, rows, .. }: &StmtResult,
    ) -> io::Result<()> {
        let names = cols.iter().map(|column| column.name.as_deref().unwrap_or_default());
        let names = distinct(&Vec::from_iter(once("volume").chain(names)));
        if !self.out.json && !rows.is_empty() && names != self.heading {
            let heading = Vec::from_iter(names.iter().map(|name| printable(name)));
            self.out.result(|| json!(null), heading.join("\t"))?;
            self.heading.clone_from(&names);
        }
        rows.iter().try_for_each(|row| {
            let values = once(json!(volume)).chain(row.values.iter().map(as_json));
            let cells =
                Vec::from_iter(once(volume.to_string()).chain(row.values.iter().map(as_text)));
            self.out.result(|| names.iter().zip(values).collect(), cells.join("\t"))
        })
    }
}
