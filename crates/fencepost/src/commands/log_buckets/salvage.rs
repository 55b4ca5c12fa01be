//! `fencepost log-buckets --salvage`.

use anyhow::{Context, Result, ensure};
use fencepost_bucket::Store;
use fencepost_log::{LogSetting, Provenance, Salvage};

use super::{Args, call_roll};
use crate::commands::output::{printable, remark};
use crate::commands::{log_access::provenance, store_options::change, upgrade::addresses};

pub async fn run(store: &Store, args: &Args, setting: &LogSetting) -> Result<()> {
    // A copy has the marks of the original's nodes.
    let is_copy = provenance(store, setting).await? != Provenance::Original;
    if !is_copy && !args.dry_run {
        refuse_running_nodes(store, args).await?;
    }
    if !is_copy && !Salvage::is_needed(store, &args.lost).await? {
        remark(format_args!("No lane has lost commits, so none is salvaged."));
        return Ok(());
    }
    let advice = "run this again, and name a bucket that is gone for good with --lost";
    let salvage = Salvage::plan(store, &args.lost).await.context(advice)?;
    for lane in &salvage.lanes {
        let (number, kept) = (lane.lane(), lane.kept());
        remark(format_args!("Lane {number} keeps {kept} commits that were not compacted."));
        for (volume, count) in &lane.dropped {
            let volume = printable(volume.as_str());
            remark(format_args!("{volume} loses {count} more, which rest on one that is lost."));
        }
    }
    for fork in &salvage.orphans {
        remark(format_args!(
            "{} is a fork of a state that is lost, so the pages that it has not written are damaged. \
             Delete it, and then erase it.",
            printable(fork.as_str())
        ));
    }
    if !args.dry_run {
        change(salvage.carry_out(store)).await?;
        if is_copy {
            change(LogSetting::disown(store)).await?;
        }
    }
    Ok(())
}

/// A salvage fences nobody, so a sequencer would go on acknowledging commits that it leaves out.
async fn refuse_running_nodes(store: &Store, args: &Args) -> Result<()> {
    let listed = args.roll.nodes(store).await?;
    ensure!(
        listed.is_empty(),
        "nothing was changed, as these nodes may be running: {}; stop them, or name those that have \
         died with --gone",
        addresses(&listed)
    );
    let running = call_roll(store, args, &[]).await.context("nothing was changed")?;
    ensure!(
        running.is_empty(),
        "nothing was changed, as these nodes are running: {}; stop them",
        addresses(&running)
    );
    Ok(())
}
