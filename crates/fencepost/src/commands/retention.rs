//! `fencepost retention`.

use std::time::Duration;

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use fencepost_consumers::{retention, set_retention};

use super::{output::show_setting, store_options::StoreOptions, token::lifetime};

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

    /// Accept less than a day.
    #[arg(long, env = "FENCEPOST_RETENTION_SHORT", value_parser = BoolishValueParser::new())]
    short: bool,
}

#[derive(Clone)]
struct Setting(Option<Duration>);

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (store, _) = args.store.open_existing().await?;
    if let Some(Setting(keep)) = args.keep {
        if let Some(keep) = keep.filter(|_| !args.short) {
            ensure!(
                keep >= USUAL_MIN,
                "that would delete all history older than {}; months are written `mo`, and less \
                 than a day needs --short",
                spelled(keep)?
            );
        }
        set_retention(&store, keep).await?;
    }
    let keep = match args.keep {
        Some(Setting(keep)) => keep,
        None => retention(&store).await?,
    };
    let text = match keep {
        None => "Retention is off: all history is kept.".into(),
        Some(keep) => format!(
            "History is kept for {}, and for as long as a named consumer has yet to handle it.",
            spelled(keep)?
        ),
    };
    show_setting(&text, args.keep.is_some())
}

fn setting(text: &str) -> anyhow::Result<Setting> {
    let is_off = text.trim().eq_ignore_ascii_case("off");
    Ok(Setting((!is_off).then(|| lifetime(text)).transpose()?))
}

pub fn spelled(duration: Duration) -> anyhow::Result<String> {
    let days = jiff::SpanRound::new().largest(jiff::Unit::Day).days_are_24_hours();
    Ok(format!("{:#}", jiff::Span::try_from(duration)?.round(days)?))
}
