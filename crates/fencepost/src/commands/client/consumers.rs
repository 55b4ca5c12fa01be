//! `fencepost consumers`.

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use fencepost::{Client, Consumer, ErrorKind, Gap, Position};
use serde_json::{Value, json};

use super::Run;
use crate::commands::output::{Output, printable, table};

#[derive(clap::Args)]
pub struct Args {
    /// Shows this consumer's place in each of its volumes, and what it has skipped.
    name: Option<String>,
    /// Forgets the consumer and its cursors.
    #[arg(long, env = "FENCEPOST_REMOVE", value_parser = BoolishValueParser::new())]
    remove: bool,
    /// Lets the consumer go on from its saved cursors, after the bucket was copied or put back.
    ///
    /// First make it forget whatever it has handled beyond them: those commits may be lost.
    #[arg(long, env = "FENCEPOST_CONFIRM", requires = "name", conflicts_with = "remove", value_parser = BoolishValueParser::new())]
    confirm: bool,
    /// The same for every consumer, those that do not exist yet included.
    #[arg(long, env = "FENCEPOST_CONFIRM_ALL", conflicts_with_all = ["name", "remove"], value_parser = BoolishValueParser::new())]
    confirm_all: bool,
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        ensure!(self.name.is_some() || !self.remove, "name the consumer to remove");
        if self.confirm || self.confirm_all {
            return confirm(self.name.as_deref(), client, out).await;
        }
        if let (Some(name), true) = (&self.name, self.remove) {
            return remove(name, client, out).await;
        }
        let consumers = match &self.name {
            Some(name) => Vec::from_iter(client.consumer(name).await?),
            None => client.consumers().await?,
        };
        let text = if let Some(name) = &self.name {
            ensure!(!consumers.is_empty(), "there is no consumer {name}");
            let rows = consumers[0].positions.iter().map(|at| {
                [
                    at.volume.to_string(),
                    at.after.to_string(),
                    at.head.to_string(),
                    shown_lag(std::slice::from_ref(at), consumers[0].unconfirmed),
                    at.lag_time.as_secs().to_string(),
                ]
            });
            table(["VOLUME", "CURSOR", "HEAD", "LAG", "SECONDS"], rows) + &gaps(&consumers[0].gaps)
        } else {
            let rows = consumers.iter().map(|Consumer { name, positions, unconfirmed, .. }| {
                let seconds = positions.iter().map(|at| at.lag_time.as_secs()).max().unwrap_or(0);
                [
                    printable(name),
                    positions.len().to_string(),
                    shown_lag(positions, *unconfirmed),
                    seconds.to_string(),
                ]
            });
            table(["CONSUMER", "VOLUMES", "LAG", "SECONDS"], rows)
        };
        Ok(out.result(
            || json!({"consumers": consumers.iter().map(to_json).collect::<Value>()}),
            text,
        )?)
    }
}

async fn remove(name: &str, client: &Client, out: &mut Output) -> Result<()> {
    match client.consumer(name).await {
        // Its removal may be the cure.
        Err(error) if matches!(error.kind(), ErrorKind::Damaged { .. }) => {}
        found => ensure!(found?.is_some(), "there is no consumer {name}"),
    }
    client.remove_consumer(name).await?;
    out.receipt(json!({"removed": name}), format_args!("Removed {name}."));
    Ok(())
}

async fn confirm(name: Option<&str>, client: &Client, out: &mut Output) -> Result<()> {
    match name {
        Some(name) => client.confirm_consumer(name).await?,
        None => client.confirm_all_consumers().await?,
    }
    let who = name.unwrap_or("Every consumer");
    out.receipt(json!({"confirmed": name.unwrap_or("*")}), format_args!("{who} may go on."));
    Ok(())
}

/// In commits.
fn lag(position: &Position) -> u64 {
    position.head.since(position.after)
}

/// A cursor can be past its head only if the bucket was put back, and its feed then fails.
fn shown_lag(positions: &[Position], is_unconfirmed: bool) -> String {
    match is_unconfirmed || positions.iter().any(|at| at.after > at.head) {
        true => "diverged".into(),
        false => positions.iter().map(lag).sum::<u64>().to_string(),
    }
}

fn gaps(gaps: &[Gap]) -> String {
    if gaps.is_empty() {
        return String::new();
    }
    let rows = gaps.iter().map(|Gap { volume, first, last, time, reason }| {
        [
            volume.to_string(),
            first.to_string(),
            last.to_string(),
            time.to_string(),
            printable(reason),
        ]
    });
    format!("\n\nSkipped:\n{}", table(["VOLUME", "FIRST", "LAST", "WHEN", "REASON"], rows))
}

fn to_json(consumer: &Consumer) -> Value {
    let positions = consumer.positions.iter().map(|at| {
        let (lag, seconds) = (lag(at), at.lag_time.as_secs());
        let mut shown = json!({"volume": at.volume, "after": at.after, "head": at.head, "lag": lag, "lag_seconds": seconds});
        if at.after > at.head {
            shown["diverged"] = json!(true);
        }
        shown
    });
    let mut shown = json!({"name": consumer.name, "positions": positions.collect::<Value>()});
    if consumer.unconfirmed {
        shown["unconfirmed"] = json!(true);
    }
    if !consumer.gaps.is_empty() {
        shown["gaps"] = json!(consumer.gaps);
    }
    shown
}
