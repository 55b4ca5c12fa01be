//! `fencepost verify`.

use clap::builder::BoolishValueParser;
use fencepost_access::Tokens;
use fencepost_consumers::{Consumers, LanePlan, check_expiry, retention};
use fencepost_core::Error;
use fencepost_log::{LogSetting, MIXED_TIMES, Report, TWO_LOST};
use fencepost_sql::{modes::Modes, time_zone::TimeZone};
use futures::{TryStreamExt, future::ready};
use serde_json::{Value, json};

use super::schemas::{self, Findings};
use super::{output::Output, store_options::StoreOptions};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// Also read every database's rows, for an index that misses some, a cut column, or a default that
    /// versions of SQLite read differently. Only releases before 0.5 stored those.
    #[arg(long, env = "FENCEPOST_RECORDS", value_parser = BoolishValueParser::new())]
    records: bool,

    /// Print the verdict, and every volume's head, as one JSON object.
    #[arg(long, env = "FENCEPOST_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut output = Output::new(args.json);
    let error = match check(&args).await.map_err(anyhow::Error::downcast) {
        Ok((report, findings)) => {
            let lines = findings
                .iter()
                .flat_map(|(name, all)| all.iter().map(move |it| format!("\n{name}: {it}")));
            output.result(
                || as_json(&report, &findings),
                summary(&report) + &String::from_iter(lines),
            )?;
            return Ok(output.flush()?);
        }
        Err(Ok(Error::Damaged { object, reason })) => {
            if args.json {
                output
                    .result(|| json!({"whole": false, "object": object, "reason": reason}), "")?;
            }
            anyhow::anyhow!(
                "the object {object} is damaged: {reason}; {}",
                remedy(&object, &reason)
            )
        }
        Err(Ok(error)) => error.into(),
        Err(Err(error)) => error,
    };
    output.flush()?;
    Err(error)
}

/// A manifest describes its whole lane at one moment, so an older one would drop commits.
fn remedy(object: &str, reason: &str) -> &'static str {
    if reason.starts_with(TWO_LOST) {
        "check the file in --log-access. If they are lost, stop all nodes, and keep what is left with \
         `fencepost log-buckets --salvage`"
    } else if object == LogSetting::KEY {
        "set it anew: run `fencepost log-buckets` with the three buckets, or with --main. If no node \
         runs, and this is the original, add --moved"
    } else if object == LogSetting::OWNER_KEY {
        "nothing else tells this cluster from a copy. Stop all nodes, run `fencepost log-buckets \
         --salvage`, and then set empty log buckets"
    } else if reason.contains("has a later claim") {
        "do not put back an older manifest alone. If a whole copy was put back over a cluster with \
         more lanes, each lane that the copy lacks is left over: delete its folder under lanes/. \
         Otherwise restore the very last version of every manifest"
    } else if object.ends_with("/manifest") || reason.ends_with(MIXED_TIMES) {
        "do not put back an older manifest alone. Restore the very last version of every \
         manifest, or put a whole copy back as docs/operations.md says. If the cluster has log buckets \
         and that is done, stop all nodes, and run `fencepost log-buckets --salvage`"
    } else {
        "restore it from a backup"
    }
}

async fn check(args: &Args) -> anyhow::Result<(Report, Findings)> {
    let (store, _) = args.store.open_existing().await?;
    retention(&store).await?;
    Tokens::read(&store).await?;
    LanePlan::read(&store).await?;
    TimeZone::load(&store).await?;
    Modes::load(&store).await?;
    check_expiry(&store).await?;
    Consumers::new(store.clone()).rolls().try_for_each(|_| ready(Ok(()))).await?;
    let report = fencepost_log::verify(&store).await?;
    Ok((report, schemas::find(&store, args.records).await?))
}

fn commits(report: &Report) -> u64 {
    report.heads.values().map(|head| head.lsn.0).sum()
}

fn summary(report: &Report) -> String {
    format!(
        "Every history is whole. Volumes: {}; commits: {}; lanes: {}; slots not yet compacted: {}.",
        report.heads.len(),
        commits(report),
        report.lanes,
        report.slots
    )
}

fn as_json(report: &Report, findings: &Findings) -> Value {
    let volumes = report.heads.iter().map(|(name, head)| {
        json!({
            "name": name,
            "head": head.lsn,
            "page_count": head.page_count,
            "checksum": head.checksum.to_string(),
            "deleted": head.deleted,
        })
    });
    json!({
        "whole": true,
        "commits": commits(report),
        "lanes": report.lanes,
        "slots": report.slots,
        "volumes": Vec::from_iter(volumes),
        "findings": findings,
    })
}
