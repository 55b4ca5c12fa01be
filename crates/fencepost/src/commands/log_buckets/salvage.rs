//! `fencepost log-buckets --salvage`.

use anyhow::{Context, Result, ensure};
use fencepost_bucket::Store;
use fencepost_consumers::mark_put_back;
use fencepost_core::Error;
use fencepost_log::{LogSetting, Loss, Provenance, Salvage, UNDECIDED};

use super::{Args, basis::Basis, call_roll};
use crate::commands::output::{printable, remark};
use crate::commands::{log_access::answers, store_options::change, upgrade::addresses};

const UNREAD: &str = "nothing was changed; run this again, and name a bucket that is gone for good \
                      with --lost";

pub async fn run(store: &Store, args: &Args, basis: &Basis) -> Result<()> {
    let Basis { setting, is_rebuilt, provenance, .. } = basis;
    let locations = Vec::from_iter(setting.locations().map(String::as_str)).join(", ");
    ensure!(
        *is_rebuilt || !locations.is_empty(),
        "nothing was salvaged, as this cluster has no log buckets"
    );
    // A setting that is rebuilt knows no address, so that is no sign of a copy.
    let is_copy = args.copy
        || *provenance == Some(Provenance::Copy)
        || (*provenance == Some(Provenance::Unknown) && !is_rebuilt);
    if !args.dry_run {
        refuse_running_nodes(store, args, is_copy).await?;
    }
    // Nodes go on emptying former log buckets, so only a cluster that is surely the original keeps any.
    let keeps_buckets = !is_copy
        && *provenance == Some(Provenance::Original)
        && loss(store, args, setting).await? == Loss::Buckets;
    let salvage = advise(Salvage::plan(store, setting, &args.lost).await)?;
    show(&salvage);
    if !keeps_buckets && !locations.is_empty() {
        remark(format_args!(
            "The cluster gives up {}, so `erase` no longer looks there. Unless another cluster uses \
             them, empty them.",
            printable(&locations)
        ));
    }
    if args.dry_run {
        return Ok(());
    }
    basis.save(store).await?;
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

async fn loss(store: &Store, args: &Args, setting: &LogSetting) -> Result<Loss> {
    advise(Salvage::loss(store, setting, &args.lost).await)?.context(
        "nothing was salvaged, as every lane's log is whole. If this prefix is a copy, such as a \
         cloned machine's, add --copy. To put the original's log in its main bucket, use --main",
    )
}

fn advise<T>(read: fencepost_core::Result<T>) -> Result<T> {
    match read {
        Err(Error::Damaged { .. }) => read.context("nothing was changed, as no salvage mends this"),
        Err(Error::Unavailable(ref why)) if why.ends_with(UNDECIDED) => read
            .context("nothing was salvaged, as two log buckets are left, and a node needs no more"),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bucket_that_cannot_be_read_is_to_be_named_as_lost() {
        let advice = |why| format!("{:#}", advise::<()>(Err(Error::Unavailable(why))).unwrap_err());
        assert!(advice("s3://log-a cannot be read".into()).contains("--lost"));
        assert!(!advice(format!("a slot {UNDECIDED}")).contains("--lost"));
    }
}
