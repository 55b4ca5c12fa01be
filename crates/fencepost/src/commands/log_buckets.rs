//! `fencepost log-buckets`.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::BoolishValueParser;
use fencepost_bucket::{Identity, S3Options, Store, any_data, refuse_nesting};
use fencepost_bucket::{Mark, RollCall, probe_size, prove_conditions};
use fencepost_log::{LogBucket, LogSetting, salvage};
use futures::future::{join_all, try_join};
use tokio::time::{Instant, sleep};

use super::output::{printable, remark, show_setting};
use super::store_options::{StoreOptions, change};
use super::{log_access::refuse_a_copy, upgrade::Roll, upgrade::addresses, values};

const LOOK_GAP: Duration = Duration::from_millis(500);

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

    /// A former log bucket that is gone for good. Erasing no longer looks there.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_LOST", value_name = "s3://BUCKET/PREFIX", value_delimiter = ',', value_parser = location)]
    lost: Vec<String>,

    /// How long to wait for the nodes.
    #[arg(long, env = "FENCEPOST_LOG_BUCKETS_WAIT", default_value = "2m", value_parser = values::duration)]
    wait: Duration,

    #[command(flatten)]
    roll: Roll,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let count = args.urls.len();
    ensure!([0, LogSetting::COUNT].contains(&count), "give three log buckets, not {count}");
    let (store, _) = args.store.open_even_a_copy().await?;
    let old = match args.salvage {
        true => LogSetting::load(&store).await?,
        false => refuse_a_copy(&store).await?,
    };
    let switches = count > 0 || args.main || args.salvage;
    for lost in &args.lost {
        ensure!(old.locations().any(|it| it == lost), "{lost} is no log bucket of this cluster");
        let stays = if switches { args.urls.contains(lost) } else { !old.former.contains(lost) };
        ensure!(!stays, "{lost} is in use; name another bucket in its place");
    }
    if args.salvage {
        salvage_lanes(&store, &args).await?;
    }
    if switches && (count > 0 || old.locations().next().is_some()) {
        let buckets = admit(&store, &args, &old).await?;
        change(LogSetting::switch(&store, &buckets)).await?;
    }
    for lost in &args.lost {
        change(LogSetting::forget(&store, lost)).await?;
    }
    if switches {
        see_through(&store, &args).await?;
    }
    let (text, are_whole) = describe(&store).await?;
    show_setting(&text, switches || !args.lost.is_empty())?;
    ensure!(are_whole || switches, "not all log buckets can be used");
    Ok(())
}

/// The buckets that the arguments name, once the new ones have passed every check.
async fn admit(store: &Store, args: &Args, old: &LogSetting) -> Result<Vec<LogBucket>> {
    if args.urls.is_empty() {
        return Ok(Vec::new());
    }
    LogSetting::require_format()?;
    let access = args.store.log_access().context("name a file with their keys in --log-access")?;
    let options = args.urls.iter().map(|url| access.options(url));
    let options = options.collect::<fencepost_core::Result<Vec<_>>>()?;
    let name = |it: &S3Options| (it.endpoint.clone(), it.url.split('/').nth(2).map(str::to_owned));
    let same = "two of these are one bucket, and would be lost together";
    ensure!(BTreeSet::from_iter(options.iter().map(name)).len() == options.len(), same);
    let mut buckets = Vec::new();
    for (location, options) in args.urls.iter().zip(&options) {
        // One that stays need not be reached, or no bucket could be replaced while another is down.
        buckets.push(match old.buckets.iter().find(|it| it.location == *location) {
            Some(staying) => staying.clone(),
            None => try_new(store, location, options).await.with_context(|| {
                format!("nothing was changed, as {location} cannot be a log bucket")
            })?,
        });
    }
    ensure!(BTreeSet::from_iter(buckets.iter().map(|it| it.identity)).len() == buckets.len(), same);
    let is_new = |url: &&String| old.buckets.iter().all(|it| it.location != **url);
    let new = Vec::from_iter(args.urls.iter().filter(is_new).cloned());
    if !new.is_empty() {
        confirm_access(store, args, new).await.context("nothing was changed")?;
    }
    Ok(buckets)
}

/// A node without access could not take a lane, and would hold up the failover of any.
async fn confirm_access(store: &Store, args: &Args, locations: Vec<String>) -> Result<()> {
    let (mut call, deadline) =
        (RollCall::for_access(store, locations).await?, Instant::now() + args.wait);
    loop {
        let mut silent = Vec::from_iter(call.silent().await?.into_iter().map(|mark| mark.node));
        silent.retain(|node| !args.roll.is_gone(node));
        if let Some(Mark { address, refusal: Some(why), .. }) = call.refusals.first() {
            bail!("{}", printable(&format!("the node at {address} has no access: {why}")));
        }
        if silent.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "these nodes have not confirmed their access: {}; name those that have died with --gone",
            addresses(&silent)
        );
        sleep(LOOK_GAP).await;
    }
}

async fn try_new(store: &Store, location: &str, options: &S3Options) -> Result<LogBucket> {
    let log = store.elsewhere(location)?;
    refuse_nesting(options).await?;
    if log.get(Identity::KEY).await?.is_none()
        && let Some(key) = any_data(&log).await?
    {
        bail!("it has {key}, which may be another cluster's; choose an empty prefix");
    }
    try_join(prove_conditions(&log), probe_size(&log)).await?;
    Ok(LogBucket::establish(store, location).await?)
}

async fn salvage_lanes(store: &Store, args: &Args) -> Result<()> {
    // A copy has the marks of the original's nodes.
    if !LogSetting::load(store).await?.is_of_a_copy(store).await? {
        let nodes = args.roll.nodes(store).await?;
        ensure!(
            nodes.is_empty(),
            "nothing was changed, as these nodes may be running: {}; stop them, or name those that \
             have died with --gone",
            addresses(&nodes)
        );
    }
    let salvaged = salvage(store, &args.lost).await;
    let advice = "run this again, and name a bucket that is gone for good with --lost";
    for (lane, commits) in salvaged.context(advice)? {
        remark(format_args!("Lane {lane} keeps {commits} commits that were not compacted."));
    }
    Ok(())
}

/// Waits until the lanes have moved, and then empties the buckets that they have left.
async fn see_through(store: &Store, args: &Args) -> Result<()> {
    let deadline = Instant::now() + args.wait;
    let setting = loop {
        let setting = LogSetting::load(store).await?;
        let lanes = setting.lanes_elsewhere(store).await?;
        if lanes.is_empty() || args.roll.nodes(store).await?.is_empty() {
            break setting;
        }
        let lanes = Vec::from_iter(lanes.iter().map(ToString::to_string)).join(", ");
        ensure!(
            Instant::now() < deadline,
            "the setting is stored, but these lanes have yet to follow it: {lanes}; look at the \
             nodes' logs, and run this again"
        );
        sleep(LOOK_GAP).await;
    };
    // What stays is shown, with the way to end it.
    join_all(setting.former.iter().map(|it| LogSetting::retire(store, it))).await;
    Ok(())
}

/// Also says whether every bucket in use is whole.
async fn describe(store: &Store) -> Result<(String, bool)> {
    let setting = LogSetting::load(store).await?;
    let healths = join_all(setting.buckets.iter().map(|bucket| bucket.is_whole(store))).await;
    let mut lines = Vec::new();
    for (LogBucket { location, .. }, health) in setting.buckets.iter().zip(&healths) {
        lines.push(match health {
            Ok(true) => format!("{location}  whole"),
            Ok(false) => {
                format!("{location}  has lost its objects; a running node has it join again")
            }
            Err(error) => format!("{location}  cannot be reached: {error}"),
        });
    }
    if lines.is_empty() {
        lines.push("The log is in the main bucket.".into());
    }
    for lane in setting.lanes_elsewhere(store).await? {
        lines.push(format!("Lane {lane} has yet to move there, which takes a running node."));
    }
    for location in &setting.former {
        lines.push(format!(
            "{location} is a former log bucket that may still hold commits, so `erase` needs it. Give \
             the setting again in a minute, or destroy that bucket and name it with --lost."
        ));
    }
    let lines = Vec::from_iter(lines.iter().map(|line| printable(line)));
    Ok((lines.join("\n"), healths.iter().all(|health| *health == Ok(true))))
}

fn location(text: &str) -> fencepost_core::Result<String> {
    S3Options { url: text.trim().into(), ..S3Options::default() }.place()
}
