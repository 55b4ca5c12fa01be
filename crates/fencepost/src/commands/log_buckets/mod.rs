//! `fencepost log-buckets`.

mod admission;
mod basis;
mod health;
mod salvage;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use fencepost_bucket::{Mark, RollCall, S3Options, Store, StoredMark};
use fencepost_log::{LogSetting, Straggler};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use self::{basis::Basis, health::Fault};
use super::log_access::LOOK_GAP;
use super::output::show_setting;
use super::store_options::{StoreOptions, change};
use super::{upgrade::Roll, upgrade::addresses, values};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// Three buckets, each with an entry in the file that --log-access names. To replace one, name the
    /// other two again. Without any, it shows how each one is.
    #[arg(env = "FENCEPOST_LOG_BUCKETS_URLS", value_name = "s3://BUCKET/PREFIX", value_delimiter = ',', value_parser = location)]
    urls: Vec<String>,

    /// Put the log back in the main bucket.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_MAIN", conflicts_with = "urls", value_parser = BoolishValueParser::new())]
    main: bool,

    /// The same, when two log buckets are lost or this prefix is a copy. It keeps what follows on in the
    /// buckets that are left, so saved commits may be lost. Stop all nodes first.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_SALVAGE", conflicts_with_all = ["urls", "main"], value_parser = BoolishValueParser::new())]
    salvage: bool,

    /// With --salvage, only show what it would keep.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_DRY_RUN", requires = "salvage", value_parser = BoolishValueParser::new())]
    dry_run: bool,

    /// With --salvage, this prefix is a copy, though it has the original's address and dates.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_COPY", requires = "salvage", conflicts_with = "moved", value_parser = BoolishValueParser::new())]
    copy: bool,

    /// This is the original, not a copy, though the main bucket has a new address or the setting is damaged.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_MOVED", value_parser = BoolishValueParser::new())]
    moved: bool,

    /// A log bucket that is gone for good, with all that it held. Erasing no longer looks there.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_LOST", value_name = "s3://BUCKET/PREFIX", value_delimiter = ',', value_parser = location)]
    lost: Vec<String>,

    /// How long to wait for the nodes.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_WAIT", default_value = "2m", value_parser = values::duration)]
    wait: Duration,

    #[command(flatten)]
    roll: Roll,
}

impl Args {
    /// Whether they say where the log is to be.
    fn switches(&self) -> bool {
        !self.urls.is_empty() || self.main || self.salvage
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let count = args.urls.len();
    ensure!([0, LogSetting::COUNT].contains(&count), "give three log buckets, not {count}");
    let (store, _) = args.store.open_even_a_copy().await?;
    let (basis, switches) = (Basis::read(&store, &args).await?, args.switches());
    let old = &basis.setting;
    for lost in &args.lost {
        ensure!(old.locations().any(|it| it == lost), "{lost} is no log bucket of this cluster");
        let stays = if switches { args.urls.contains(lost) } else { !old.former.contains(lost) };
        ensure!(!stays, "{lost} is in use; name another bucket in its place");
    }
    if args.salvage {
        salvage::run(&store, &args, &basis).await?;
        if args.dry_run {
            return Ok(());
        }
    } else if switches {
        switch(&store, &args, &basis).await?;
    } else {
        basis.save(&store).await?;
    }
    if !args.lost.is_empty() {
        forget_lost(&store, &args).await?;
    }
    let (text, fault) = health::describe(&store).await?;
    show_setting(&text, switches || !args.lost.is_empty())?;
    ensure!(
        fault != Some(Fault::Damage),
        "a lane has lost two of its log buckets; stop all nodes, and keep what is left with --salvage"
    );
    ensure!(
        fault != Some(Fault::Straggler) || switches,
        "a lane has yet to move, so no log bucket can be spared"
    );
    ensure!(fault.is_none() || switches, "not all log buckets can be used");
    Ok(())
}

async fn switch(store: &Store, args: &Args, basis: &Basis) -> Result<()> {
    let (buckets, reached) = admission::admit(store, args, &basis.setting).await?;
    basis.save(store).await?;
    if buckets.is_empty() && basis.setting.locations().next().is_none() {
        return Ok(());
    }
    change(LogSetting::vouch(store, &reached)).await?;
    change(LogSetting::switch(store, &buckets)).await?;
    await_lanes(store, args, |_| true).await.map(drop)
}

/// A bucket is forgotten only once no lane has slots there, as its copy of one may be the last.
async fn forget_lost(store: &Store, args: &Args) -> Result<()> {
    let needs_one = |lane: &Straggler| args.lost.iter().any(|it| lane.locations.contains(it));
    let lanes = await_lanes(store, args, needs_one).await?;
    ensure!(
        lanes.is_empty(),
        "no bucket was forgotten, as these lanes still have their log there: {lanes}; keep the \
         buckets, start a node, and run this again"
    );
    let forget = args.lost.iter().map(|lost| change(LogSetting::forget(store, lost)));
    join_all(forget).await.into_iter().try_for_each(|forgotten| forgotten.map(drop))
}

/// Waits until these lanes have followed the setting. If no node runs, it names those that have not.
async fn await_lanes(
    store: &Store,
    args: &Args,
    is_awaited: impl Fn(&Straggler) -> bool,
) -> Result<String> {
    let (deadline, mut has_called) = (Instant::now() + args.wait, false);
    loop {
        let stragglers = LogSetting::load(store).await?.stragglers(store).await?;
        let lanes = stragglers.iter().filter(|it| is_awaited(it)).map(|it| it.lane.to_string());
        let lanes = Vec::from_iter(lanes).join(", ");
        if lanes.is_empty() || StoredMark::list(store).await?.is_empty() {
            return Ok(lanes);
        }
        if !has_called && args.roll.nodes(store).await?.is_empty() {
            has_called = true;
            call_roll(store, args, &[]).await?;
            continue;
        }
        ensure!(
            Instant::now() < deadline,
            "the setting is stored, but these lanes have yet to follow it: {lanes}; look at the \
             nodes' logs, name nodes that have died with --gone, and run this again"
        );
        sleep(LOOK_GAP).await;
    }
}

/// Asks every node whether it can use some buckets, and gives the answers. It ends at a refusal.
///
/// A node may be running at an address that --gone names. So that only takes off the list a mark which
/// has had the time to be answered, and has not been.
async fn call_roll(store: &Store, args: &Args, locations: &[String]) -> Result<Vec<Mark>> {
    let (mut call, began) = (RollCall::for_access(store, locations).await?, Instant::now());
    args.roll.marks(store).await?;
    loop {
        let silent = call.silent().await?;
        if silent.is_empty() || call.answers.iter().any(|it| it.refusal.is_some()) {
            return Ok(call.answers);
        }
        let (gone, awaited): (Vec<_>, _) =
            silent.iter().partition(|it| args.roll.is_gone(&it.node));
        if began.elapsed() > Mark::ANSWER_TIME {
            for mark in gone {
                mark.strike(store).await?;
            }
        }
        ensure!(
            awaited.is_empty() || began.elapsed() < args.wait,
            "these nodes have not answered: {}; name those that have died with --gone",
            addresses(awaited.into_iter().map(|mark| &mark.node))
        );
        sleep(LOOK_GAP).await;
    }
}

fn location(text: &str) -> fencepost_core::Result<String> {
    S3Options { url: text.trim().into(), ..S3Options::default() }.place()
}
