//! `fencepost log-buckets --salvage`.

use anyhow::{Context, Result, ensure};
use fencepost_bucket::Store;
use fencepost_consumers::mark_put_back;
use fencepost_core::Error;
use fencepost_log::{LogSetting, Loss, Provenance, Salvage};

use super::{Args, call_roll};
use crate::commands::output::{printable, remark};
use crate::commands::{log_access::answers, store_options::change, upgrade::addresses};

const UNREAD: &str = "nothing was changed; run this again, and name a bucket that is gone for good \
                      with --lost";

pub async fn run(store: &Store, args: &Args, setting: &LogSetting) -> Result<()> {
    let locations = Vec::from_iter(setting.locations().map(String::as_str)).join(", ");
    ensure!(!locations.is_empty(), "nothing was salvaged, as this cluster has no log buckets");
    let provenance = match setting.provenance(store).await {
        Err(Error::Damaged { .. }) => None,
        provenance => Some(provenance?),
    };
    let is_copy = args.copy || provenance.is_some_and(|it| it != Provenance::Original);
    if !args.dry_run {
        refuse_running_nodes(store, args, is_copy).await?;
    }
    // Nodes go on emptying former log buckets, so only a cluster that is surely the original keeps any.
    let keeps_buckets =
        !is_copy && provenance.is_some() && loss(store, args).await? == Loss::Buckets;
    let salvage = advise(Salvage::plan(store, &args.lost).await)?;
    show(&salvage);
    if !keeps_buckets {
        remark(format_args!(
            "The cluster gives up {}, so `erase` no longer looks there. Unless another cluster uses \
             them, empty them.",
            printable(&locations)
        ));
    }
    if args.dry_run {
        return Ok(());
    }
    change(carry_out(store, salvage, keeps_buckets)).await?;
    remark(format_args!(
        "Clients see this as a bucket that is put back. So named consumers wait for `fencepost \
         consumers --confirm-all`, and a backup needs --take-over or a new prefix."
    ));
    Salvage::audit(store).await.context("the log is salvaged, but the audit after that has failed")
}

/// The warnings come first, so that a salvage which is cut short has given them.
async fn carry_out(
    store: &Store,
    salvage: Salvage,
    keeps_buckets: bool,
) -> fencepost_core::Result<()> {
    mark_put_back(store).await?;
    if !keeps_buckets {
        LogSetting::disown(store).await?;
    }
    salvage.carry_out(store).await?;
    match keeps_buckets {
        true => LogSetting::switch(store, &[]).await.map(drop),
        false => LogSetting::clear(store).await,
    }
}

async fn loss(store: &Store, args: &Args) -> Result<Loss> {
    advise(Salvage::loss(store, &args.lost).await)?.context(
        "nothing was salvaged, as every lane's log is whole. If this prefix is a copy, such as a \
         cloned machine's, add --copy. To put the original's log in its main bucket, use --main",
    )
}

fn advise<T>(read: fencepost_core::Result<T>) -> Result<T> {
    match read {
        Err(Error::Damaged { .. }) => read.context("nothing was changed, as no salvage mends this"),
        read => read.context(UNREAD),
    }
}

fn show(salvage: &Salvage) {
    for lane in &salvage.lanes {
        let (number, kept) = (lane.lane(), lane.kept());
        remark(format_args!("Lane {number} keeps {kept} commits that were not compacted."));
        for (volume, count) in &lane.dropped {
            let volume = printable(volume.as_str());
            remark(format_args!("{volume} loses {count} more, which rest on what is lost."));
        }
    }
    for fork in &salvage.orphans {
        remark(format_args!(
            "{} is a fork of a state that is lost, so the pages that it has not written are damaged. \
             Delete it, and then erase it.",
            printable(fork.as_str())
        ));
    }
}

/// A salvage fences nobody, so a sequencer would go on acknowledging commits that it leaves out.
///
/// A copy has the marks of the original's nodes, which never answer there. So it needs no --gone.
async fn refuse_running_nodes(store: &Store, args: &Args, is_copy: bool) -> Result<()> {
    let running = if is_copy {
        answers(store).await?
    } else {
        let listed = args.roll.nodes(store).await?;
        ensure!(
            listed.is_empty(),
            "nothing was changed, as these nodes may be running: {}; stop them, or name those that \
             have died with --gone",
            addresses(&listed)
        );
        call_roll(store, args, &[]).await.context("nothing was changed")?
    };
    ensure!(
        running.is_empty(),
        "nothing was changed, as these nodes are running: {}; stop them",
        addresses(&running)
    );
    Ok(())
}
