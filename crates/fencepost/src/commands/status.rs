//! `fencepost status`.

use std::time::Duration;

use anyhow::Context;
use fencepost::{ErrorKind, VolumeName};
use fencepost_node::Diagnosis;
use fencepost_node::observe::{Lag, Report};
use fencepost_sql::{Ended, OpenTransaction};
use reqwest::Method;
use serde_json::Value;

use super::connect::{Connect, Refusal};
use super::output::{Output, printable, table};
use super::retention::spelled;

const ROWS_MAX: usize = 10;
const TRANSACTIONS_MAX: usize = 50;
/// A measure of lag that is older is shown with its age.
const CURRENT_AGE_MAX_S: u64 = 10;
/// A node takes 2 s at most, even when its store is down.
const ANSWER_TIME_MAX_S: u64 = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Shows why this volume may be slow: its home, its rate, its open transactions and its costliest
    /// statements.
    volume: Option<VolumeName>,
    /// Roll back the volume's open transaction with this id.
    #[arg(long, env = "FENCEPOST_STATUS_END", value_name = "ID", requires = "volume", value_parser = id)]
    end: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { volume, end, connect }: Args) -> anyhow::Result<()> {
    connect.block_on(async |_| {
        let folder = volume.as_ref().map(|volume| format!("volumes/{volume}/"));
        let (method, object) = match &end {
            Some(id) => (Method::DELETE, format!("transactions/{id}")),
            None => (Method::GET, "status".into()),
        };
        let body = fetch(&connect, method, &(folder.unwrap_or_default() + &object)).await?;
        let foreign = "that is no node's status";
        let text = match volume {
            _ if end.is_some() => match serde_json::from_value(body["ended"].clone())
                .context(foreign)?
            {
                Ended::RolledBack => "It is rolled back.".into(),
                Ended::AfterRequest => {
                    "It is rolled back after its running request, unless that commits it.".into()
                }
            },
            Some(_) => diagnose(serde_json::from_value(body.clone()).context(foreign)?),
            None => describe(&serde_json::from_value(body.clone()).context(foreign)?)?,
        };
        let mut output = Output::new(connect.json);
        output.result(|| body, text)?;
        Ok(output.flush()?)
    })
}

fn id(text: &str) -> anyhow::Result<String> {
    let id = u32::from_str_radix(text.trim(), 16).ok().map(|id| format!("{id:08x}"));
    id.context("give an id from the list of open transactions, such as 5f3a09c1")
}

/// The answer of the first node that gives one.
async fn fetch(connect: &Connect, method: Method, path: &str) -> anyhow::Result<Value> {
    let patience = Duration::from_secs(connect.timeout.min(ANSWER_TIME_MAX_S));
    let (http, mut failures) = (connect.http(patience)?, Vec::new());
    for url in connect.urls()? {
        let answer = async {
            let response = http.request(method.clone(), format!("{url}/v1/{path}")).send().await?;
            anyhow::Ok((response.status().as_u16(), response.json::<Value>().await?))
        };
        let message = |body: Value| body["message"].as_str().unwrap_or("no status").to_owned();
        let refusal = match answer.await {
            Ok((200, body)) => return Ok(body),
            Ok((401, body)) => ErrorKind::Unauthenticated(message(body)),
            Ok((403, body)) => ErrorKind::Forbidden(message(body)),
            Ok((400 | 404, ref body))
                if let Some(code @ ("no_such_volume" | "invalid")) = body["error"].as_str() =>
            {
                return Err(Refusal { code: code.into(), message: message(body.clone()) }.into());
            }
            other => {
                let why =
                    other.map_or_else(|e| e.root_cause().to_string(), |(_, body)| message(body));
                failures.push(format!("{url}: {why}"));
                continue;
            }
        };
        return Err(fencepost::Error::from(refusal).into());
    }
    let why = format!("no node gave its status ({}); check --node", failures.join("; "));
    Err(fencepost::Error::from(ErrorKind::Unavailable(why)).into())
}

fn diagnose(diagnosis: Diagnosis) -> String {
    let Diagnosis { volume, head, page_count, statements, silent, waiting, .. } = diagnosis;
    let list = |nodes: &[String]| if nodes.is_empty() { "none".into() } else { nodes.join(", ") };
    let rate = diagnosis.commits_per_s.map_or("unknown".into(), |rate| format!("{rate:.1}/s"));
    let mut lines = vec![
        format!("Volume     {volume}, LSN {head}, pages {page_count}, commits {rate}"),
        format!("Sequencer  {}", list(diagnosis.sequencer.as_slice())),
        format!("Homes      {}", list(&diagnosis.homes)),
        format!("Writers    {}", list(&diagnosis.writers)),
        format!("Turn       held by {}; {waiting} waiting", list(&diagnosis.turn_holders)),
    ];
    lines.extend((!silent.is_empty()).then(|| format!("No answer  {}", list(&silent))));
    let rows = statements.iter().take(ROWS_MAX).map(|it| {
        let (total, longest) = (format!("{:.0}", it.total_ms), format!("{:.1}", it.longest_ms));
        [total, format!("{:.0}", it.runs), longest, printable(&it.sql)]
    });
    let costs = match statements.is_empty() {
        true => "No SQL over HTTP has taken much time lately.".into(),
        false => table(["TOTAL MS", "RUNS", "LONGEST MS", "STATEMENT"], rows),
    };
    String::from_iter(lines.iter().map(|line| printable(line) + "\n"))
        + "\n"
        + &open(&diagnosis.transactions)
        + "\n\n"
        + &costs
}

/// The oldest, as those are what others wait for.
fn open(transactions: &[OpenTransaction]) -> String {
    if transactions.is_empty() {
        return "No transaction is open over HTTP.".into();
    }
    let rows = transactions.iter().take(TRANSACTIONS_MAX).map(|it| {
        let state = match it.idle_ms {
            Some(idle) if it.holds_turn => format!("idle {idle} ms, holds the turn"),
            Some(idle) => format!("idle {idle} ms"),
            None if it.waits_for.is_empty() => "runs".into(),
            None => format!("waits for {}", it.waits_for.join(", ")),
        };
        let subject = it.subject.as_deref().unwrap_or("-");
        [&it.id, subject, &it.age_ms.to_string(), &state, &it.statement].map(printable)
    });
    let rest = transactions.len().saturating_sub(TRANSACTIONS_MAX);
    let rest = (rest > 0).then(|| format!("\nand {rest} more, which --json lists"));
    table(["TRANSACTION", "SUBJECT", "AGE MS", "STATE", "STATEMENT"], rows)
        + &rest.unwrap_or_default()
}

fn describe(report: &Report) -> anyhow::Result<String> {
    let cluster = &report.cluster;
    let uptime = spelled(Duration::from_secs(report.uptime_s))?;
    let volumes: usize = cluster.lanes.iter().map(|lane| lane.volumes).sum();
    let last = report.samples.last().cloned().unwrap_or_default();
    let latency = last.commit_p50_ms.zip(last.commit_p99_ms);
    let latency = latency.map(|(p50, p99)| format!(" (p50 {p50:.0} ms, p99 {p99:.0} ms)"));
    let errors = report.errors.iter().filter(|(_, count)| **count > 0);
    let errors: Vec<_> = errors.map(|(code, count)| format!("{code} {count}")).collect();
    let summary = [
        format!("Node       {}, version {}, up {uptime}", cluster.address, report.version),
        format!(
            "Cluster    nodes {}, lanes {}, volumes {volumes}, commits {}/s",
            cluster.members.len(),
            cluster.lanes.len(),
            last.cluster_commits_per_s
        ),
        format!(
            "This node  commits {}/s{}, store writes {}/s, store reads {}/s",
            last.commits_per_s,
            latency.unwrap_or_default(),
            last.store_writes_per_s,
            last.store_reads_per_s
        ),
        format!("Errors     {}", if errors.is_empty() { "none".into() } else { errors.join(", ") }),
    ];
    let logs = report.log_buckets.iter().map(|it| match &it.error {
        Some(why) => format!("Log        {}, away for {} s: {why}", it.location, it.away_s),
        None => format!("Log        {}, in use", it.location),
    });
    let parts = [
        Vec::from_iter(summary.into_iter().chain(logs).map(|line| printable(&line))).join("\n"),
        lanes(report),
        hottest(report) + &fullest(report),
        lag("Subscribers on this node", &report.subscribers),
        lag("Named consumers", &report.consumers),
    ];
    Ok(parts.join("\n\n"))
}

fn lanes(report: &Report) -> String {
    let heading =
        ["LANE", "SEQUENCER", "STANDBY", "ROUTE", "EPOCH", "SHARDS", "VOLUMES", "COMMITS/S"];
    let rows = report.cluster.lanes.iter().map(|lane| {
        [
            lane.lane.to_string(),
            printable(&lane.sequencer),
            printable(lane.standby.as_deref().unwrap_or("-")),
            printable(&lane.route),
            lane.epoch.to_string(),
            lane.shards.to_string(),
            lane.volumes.to_string(),
            (lane.commits_per_s.round() as u64).to_string(),
        ]
    });
    let stopped = report.cluster.lanes.iter().filter_map(|lane| {
        Some(format!("\nLane {} has stopped: {}", lane.lane, printable(lane.damage.as_ref()?)))
    });
    let damaged = report.cluster.lanes.iter().flat_map(|lane| &lane.damaged_shards);
    let damaged = damaged.map(|it| format!("\nShard {it} is damaged: run `fencepost verify`"));
    table(heading, rows) + &String::from_iter(stopped.chain(damaged))
}

fn hottest(report: &Report) -> String {
    let mut volumes: Vec<_> = report.cluster.lanes.iter().flat_map(|lane| &lane.hottest).collect();
    if volumes.is_empty() {
        return "No volume is busy.".into();
    }
    volumes.sort_by(|a, b| b.1.total_cmp(&a.1));
    let rows =
        volumes.iter().take(ROWS_MAX).map(|(name, rate)| [name.to_string(), format!("{rate:.1}")]);
    table(["HOTTEST VOLUME", "COMMITS/S"], rows)
}

/// Nothing while no volume is large.
fn fullest(report: &Report) -> String {
    if report.fullest_volumes.is_empty() {
        return String::new();
    }
    let rows = report.fullest_volumes.iter().map(|it| {
        let percent = format!("{}%", (100.0 * it.fill).floor());
        [it.volume.to_string(), bytesize::ByteSize(it.bytes).to_string(), percent]
    });
    format!("\n\n{}", table(["FULLEST VOLUME", "SIZE", "OF THE LIMIT"], rows))
}

fn lag(title: &str, lag: &Lag) -> String {
    let error = lag.error.as_deref().map(printable);
    if let Some(error) = error.as_ref().filter(|_| lag.count == 0) {
        return format!("{title}: unknown, as {error}");
    }
    let title = match lag.age_s {
        ..=CURRENT_AGE_MAX_S => title.into(),
        age => format!("{title}, {age} s ago"),
    };
    if lag.count == 0 {
        return format!("{title}: none");
    }
    let rows = lag.furthest.iter().take(ROWS_MAX).map(|each| {
        let worst = each.worst_volume.as_ref().map_or("-", |volume| volume.as_str());
        let commits = if each.diverged { "diverged".into() } else { each.commits.to_string() };
        let seconds = each.seconds.to_string();
        [printable(&each.name), each.volumes.to_string(), commits, worst.into(), seconds]
    });
    let rows = table(["NAME", "VOLUMES", "COMMITS BEHIND", "MOST IN", "SECONDS BEHIND"], rows);
    let rest = error.map(|error| format!("\nOthers are unknown, as {error}")).unwrap_or_default();
    format!("{title}: {}\n{rows}{rest}", lag.count)
}
