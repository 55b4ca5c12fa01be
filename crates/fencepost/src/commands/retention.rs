//! `fencepost retention`.

use std::time::Duration;

use anyhow::{bail, ensure};
use clap::builder::BoolishValueParser;
use fencepost_consumers::{retention, set_prefix_retention, set_retention};
use fencepost_core::VolumeName;

use super::{
    output::show_setting,
    store_options::{self, StoreOptions},
    values,
};

/// Less is more likely a slip, such as 6m for six months, and what expires is gone for good.
const USUAL_MIN: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// How long to keep history, such as 90d or 2y, or `off` to keep it all. Without it, shows the
    /// setting.
    #[arg(value_name = "DURATION|off", value_parser = setting)]
    keep: Option<Setting>,

    /// Set it only for the volumes whose names start with this. The longest prefix decides, and
    /// `default` takes a prefix's setting away. Note that shop-7 covers shop-70.
    #[arg(long, env = "FENCEPOST_RETENTION_PREFIX", requires = "keep")]
    prefix: Option<VolumeName>,

    /// Accept less than a day.
    #[arg(long, env = "FENCEPOST_RETENTION_SHORT", value_parser = BoolishValueParser::new())]
    short: bool,
}

#[derive(Clone, Copy)]
enum Setting {
    Keep(Option<Duration>),
    Default,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (store, _) = match args.keep {
        Some(_) => args.store.open_to_change().await?,
        None => args.store.open_existing().await?,
    };
    if let Some(Setting::Keep(Some(keep))) = args.keep {
        ensure!(
            args.short || keep >= USUAL_MIN,
            "that would delete all history older than {}; months are written `mo`, and less than a \
             day needs --short",
            spelled(keep)?
        );
    }
    let periods = match (args.keep, args.prefix.as_ref().map(VolumeName::as_str)) {
        (None, _) => retention(&store).await?,
        (Some(Setting::Keep(keep)), None) => {
            store_options::change(set_retention(&store, keep)).await?
        }
        (Some(Setting::Keep(keep)), Some(it)) => {
            store_options::change(set_prefix_retention(&store, it, Some(keep))).await?
        }
        (Some(Setting::Default), Some(it)) => {
            store_options::change(set_prefix_retention(&store, it, None)).await?
        }
        (Some(Setting::Default), None) => {
            bail!("`default` needs --prefix; `off` keeps all history")
        }
    };
    let mut text = match periods.usual {
        None => "Retention is off: all history is kept.".into(),
        Some(keep) => format!(
            "History is kept for {}, and for as long as a named consumer has yet to handle it.",
            spelled(keep)?
        ),
    };
    for (prefix, keep) in periods.by_prefix {
        let keep = keep.map_or(Ok("ever".into()), spelled)?;
        text += &format!("\nBut that of {prefix}* is kept for {keep}.");
    }
    for (volume, state) in periods.erased {
        text += &format!("\nThat of {volume} before LSN {} is being erased.", state.lsn);
    }
    show_setting(&text, args.keep.is_some())
}

fn setting(text: &str) -> anyhow::Result<Setting> {
    Ok(match &*text.trim().to_lowercase() {
        "off" => Setting::Keep(None),
        "default" => Setting::Default,
        _ => Setting::Keep(Some(values::duration(text)?)),
    })
}

pub fn spelled(duration: Duration) -> anyhow::Result<String> {
    let days = jiff::SpanRound::new().largest(jiff::Unit::Day).days_are_24_hours();
    Ok(format!("{:#}", jiff::Span::try_from(duration)?.round(days)?))
}
