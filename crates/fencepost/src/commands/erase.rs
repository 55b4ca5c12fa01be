//! `fencepost erase`.

mod nodes;

use std::{collections::BTreeMap, mem::discriminant, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fencepost_bucket::{Mark, RollCall, Store, StoredMark, probe_versions};
use fencepost_consumers::{Consumers, Erased, begin_erasing, end_erasing, retention};
use fencepost_core::{Error, Head, Lsn, VolumeName};
use fencepost_history::Pin;
use fencepost_log::{Holder, Remains, lasting_fork, read_states};
use fencepost_sql::limits::CHANGED_PAGES_MAX;
use tokio::time::{Instant, sleep};

use self::nodes::Cluster;
use super::connect::Connect;
use super::migrate::dry_runs_fork;
use super::output::{printable, remark, show_setting};
use super::schemas::{Doubts, Traces, find_deleted_rows};
use super::store_options::{self, StoreOptions};
use super::upgrade::{Roll, addresses};
use super::{signals::interruption, values};

const LOOK_GAP: Duration = Duration::from_secs(3);
const ROLL_CALL_GAP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.hide(true)))]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// The volumes whose history is to go.
    #[arg(required = true, value_parser = values::item::<VolumeName>)]
    volumes: Vec<VolumeName>,

    /// With one volume, the oldest state to keep [default: the head, after a VACUUM if it needs one]
    #[arg(long, env = "FENCEPOST_ERASE_LSN")]
    lsn: Option<u64>,

    /// How long to wait for the nodes.
    #[arg(long, env = "FENCEPOST_ERASE_WAIT", default_value = "15m", value_parser = values::duration)]
    wait: Duration,

    /// Do not compare the full-text index or R-tree of this name with its table, as it is known to
    /// hold no deleted row.
    #[arg(long, env = "FENCEPOST_ERASE_TRUST_INDEX", value_name = "NAME", value_delimiter = ',')]
    trust_index: Vec<String>,

    /// Neither look for traces of deleted rows, nor clear them. Only the history goes.
    #[arg(long, env = "FENCEPOST_ERASE_WITHOUT_VACUUM")]
    without_vacuum: bool,

    /// Go on although the bucket has versioning, as its lifecycle rule will expire the old versions.
    #[arg(long, env = "FENCEPOST_ERASE_TRUST_LIFECYCLE")]
    trust_lifecycle: bool,

    #[command(flatten)]
    roll: Roll,

    #[command(flatten)]
    connect: Connect,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    ensure!(args.lsn.is_none() || args.volumes.len() == 1, "--lsn is for one volume");
    let (store, _) = args.store.open_to_change().await?;
    refuse_old_nodes(&store, &args.roll).await?;
    let began = Instant::now();
    let is_late = || began.elapsed() > args.wait;
    ensure!(
        args.trust_lifecycle || !patiently(is_late, async || probe_versions(&store).await).await?,
        "nothing was erased, as the bucket has versioning, or once had, and would keep the erased \
         states in old versions of its objects; see that a lifecycle rule expires those, and pass \
         --trust-lifecycle"
    );
    let mut states = states_to_keep(&store, &args, is_late).await?;
    let fork = patiently(is_late, async || lasting_fork(&store, &states).await).await?;
    if let Some(fork) = fork.map(Holder::Fork) {
        bail!("nothing was erased: {}", describe(&store, &states, &fork).await);
    }
    tokio::select! {
        cleared = clear_deleted_rows(&store, &mut states, &args, is_late) => cleared?,
        // The copies of the volumes are then removed.
        () = interruption()? => bail!("interrupted, and nothing was erased"),
    }
    let mut remains =
        Remains::new(&store, states.iter().map(|(of, it)| (of.clone(), it.lsn)).collect());
    let everywhere = async {
        erase_in_bucket(&store, &states, &mut remains, is_late).await?;
        erase_in_nodes(&store, &states, &args.roll, is_late).await
    };
    let ended = tokio::select! {
        ended = everywhere => ended,
        () = interruption()? => Err(anyhow!(
            "interrupted, but the nodes may go on erasing, and nothing takes that back; run this \
             again to see it through"
        )),
    };
    ended.inspect_err(|_| tell_how_to_resume(&args, &states))?;
    let mut lines = Vec::new();
    for volume in &args.volumes {
        lines.push(format!(
            "The bucket has no state of {volume} before LSN {}.",
            states[volume].lsn
        ));
        for Pin { parent, at, .. } in
            patiently(is_late, async || remains.parents(volume).await).await?
        {
            lines.push(format!("It is a fork, so {parent} keeps what it had at LSN {at}."));
        }
    }
    if args.trust_lifecycle {
        lines
            .push("Old versions of its objects stay until the lifecycle rule expires them.".into());
    }
    if args.lsn.is_some() {
        remark("Note: a row that was deleted after that LSN stays in the history.");
    }
    show_setting(&lines.join("\n"), true)
}

fn tell_how_to_resume(args: &Args, states: &Erased) {
    let option = if args.without_vacuum { " --without-vacuum" } else { "" };
    let each = |it| format!("\n  fencepost erase {it} --lsn {}{option}", states[it].lsn);
    remark(format_args!(
        "Without --lsn, another run also erases all that is committed until then. To wait for only \
         this erasure, use:{}",
        String::from_iter(args.volumes.iter().map(each))
    ));
}

/// Sees to it that no state has a byte of a deleted row. It replaces one that may by that of a `VACUUM`.
async fn clear_deleted_rows(
    store: &Store,
    states: &mut Erased,
    args: &Args,
    is_late: impl Fn() -> bool,
) -> Result<()> {
    let need_proof = Vec::from_iter(states.keys().filter(|_| !args.without_vacuum));
    // Only the bucket's errors may pass, and not those of this machine's disk.
    let find = async || match find_deleted_rows(store, states, &args.trust_index, &need_proof).await
    {
        Err(error) => error.downcast::<Error>().map_or_else(|other| Ok(Err(other)), Err),
        found => Ok(found),
    };
    let doubts = patiently(&is_late, find).await??;
    let (mut lines, cluster) = (String::new(), Cluster { store, connect: &args.connect });
    let line = |volume: &VolumeName, text: &str| format!("\nIn {volume}, {}.", printable(text));
    for (volume, Doubts { indexes, .. }) in &doubts {
        lines.extend(indexes.iter().map(|it| line(volume, it)));
    }
    let renumbering =
        patiently(&is_late, async || nodes_that_renumber(store, &args.roll).await).await?;
    for (volume, doubts) in doubts.iter().filter(|_| args.lsn.is_none()) {
        let is_at_risk = !renumbering.is_empty() && !is_clean(states[volume], doubts, false);
        if let Some(table) = doubts.keyless_table.as_ref().filter(|_| is_at_risk) {
            let harm = format!(
                "a VACUUM on a node of release 0.7 would renumber the rows of {table:?}; create an \
                 index on that table, or upgrade these nodes: {renumbering}"
            );
            lines += &line(volume, &harm);
        }
    }
    // No shop is vacuumed for a command that will refuse anyway.
    let will_refuse = !lines.is_empty();
    for (volume, doubts) in doubts.iter().filter(|_| !will_refuse) {
        let state = states[volume];
        let cause = match args.lsn {
            _ if is_clean(state, doubts, args.lsn.is_some()) => continue,
            Some(_) => format!("LSN {} is not shown to be the work of a VACUUM", state.lsn),
            None => match cluster.vacuum(volume, state, &is_late).await {
                Ok(vacuumed) => {
                    states.insert(volume.clone(), vacuumed);
                    continue;
                }
                Err(error) => format!("no node has run a VACUUM for this command ({error:#})"),
            },
        };
        let other = doubts.last_vacuum.or(is_clean(state, doubts, true).then_some(state));
        let other = other.filter(|it| args.lsn != Some(it.lsn.0));
        lines += &line(volume, &advice(volume, &cause, other));
    }
    ensure!(lines.is_empty(), "nothing was erased, as a deleted row may stay.{lines}");
    Ok(())
}

/// Another SQLite's `VACUUM` is known by both its result and its commit. That is a little weaker than
/// a proof, so it counts only where no node can vacuum: in a large shop, or if the state `is_named`.
fn is_clean(state: Head, doubts: &Doubts, is_named: bool) -> bool {
    let is_vacuums = doubts.last_vacuum == Some(state);
    match doubts.traces {
        Traces::None => true,
        // An erasure that has begun may have dropped that commit.
        Traces::AsAfterVacuum if is_named => is_vacuums || doubts.is_oldest,
        Traces::AsAfterVacuum => is_vacuums && state.page_count as usize > CHANGED_PAGES_MAX,
        Traces::Possible => false,
    }
}

fn advice(volume: &VolumeName, cause: &str, last_vacuum: Option<Head>) -> String {
    let last = last_vacuum.map_or(String::new(), |Head { lsn, time, .. }| {
        format!(
            ". The last one seems to be LSN {lsn}, of {time}. If you deleted the rows before that, \
             run `fencepost erase {volume} --lsn {lsn}`"
        )
    });
    format!(
        "deleted rows may have left traces, and {cause}; run one yourself after the deletion and \
         pass its LSN with --lsn, or pass --without-vacuum if only the history is to go{last}"
    )
}

async fn erase_in_bucket(
    store: &Store,
    states: &Erased,
    remains: &mut Remains,
    is_late: impl Fn() -> bool,
) -> Result<()> {
    let mut told = None;
    while let Some(holder) = patiently(&is_late, async || remains.holder().await).await? {
        let is_final = matches!(holder, Holder::Fork(_)) || is_late();
        match holder {
            // Each time, since another command that ends takes its own states off the setting.
            Holder::History(..) => store_options::change(begin_erasing(store, states)).await?,
            _ if is_final => end_erasing(store, states).await?,
            _ => begin_erasing(store, states).await?,
        }
        if is_final {
            let why = describe(store, states, &holder).await;
            bail!(
                "the bucket still has old states: {why}. The nodes go on, so run this again later"
            );
        }
        if told.replace(discriminant(&holder)) != told {
            remark(format_args!("Waiting: {}.", describe(store, states, &holder).await));
        }
        sleep(LOOK_GAP).await;
    }
    Ok(end_erasing(store, states).await?)
}

/// Waits until every node has forgotten the erased states. One that is paused would serve them when
/// it wakes, so only the operator may say that a silent node is gone.
async fn erase_in_nodes(
    store: &Store,
    states: &Erased,
    roll: &Roll,
    is_late: impl Fn() -> bool,
) -> Result<()> {
    let mut call =
        patiently(&is_late, async || RollCall::begin(store, states.keys()).await).await?;
    let (began, mut told) = (Instant::now(), None);
    loop {
        let silent = patiently(&is_late, async || call.silent().await).await?;
        if silent.is_empty() {
            return Ok(());
        }
        if began.elapsed() > Mark::ANSWER_TIME {
            let (gone, awaited): (Vec<_>, _) = silent.iter().partition(|it| roll.is_gone(&it.node));
            for mark in gone {
                mark.strike(store).await?;
            }
            let awaited = addresses(awaited.into_iter().map(|mark| &mark.node));
            if !awaited.is_empty() {
                let why = format!(
                    "these nodes have not confirmed the erasure, and may have old states in \
                     memory: {awaited}; name once with --gone each that has died, or has crashed \
                     and come back after a reboot or without its disk"
                );
                ensure!(!is_late(), "the bucket has no old states, but {why}");
                if told.replace(awaited) != told {
                    remark(format_args!("Waiting: {why}."));
                }
            }
        }
        sleep(ROLL_CALL_GAP).await;
    }
}

/// Repeats a read for as long as it fails in a way that may pass, such as on a shard that is in doubt.
async fn patiently<T>(
    is_late: impl Fn() -> bool,
    mut read: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let mut told = None;
    loop {
        match read().await {
            Err(error) if error.is_transient() && !is_late() => {
                if told.replace(error.clone()) != told {
                    remark(format_args!("Waiting: {error}."));
                }
            }
            outcome => return outcome,
        }
        sleep(LOOK_GAP).await;
    }
}

/// They would never confirm the erasure.
async fn refuse_old_nodes(store: &Store, roll: &Roll) -> Result<()> {
    let mut old = roll.marks(store).await?;
    old.retain(|mark| !mark.node.confirms_erasures);
    let running = addresses(old.iter().map(|mark| &mark.node).filter(|node| !roll.is_gone(node)));
    ensure!(
        running.is_empty(),
        "nothing was erased, as these nodes are of release 0.6 or earlier: {running}; upgrade \
         them, or name once with --gone each that has died, or crashed before its upgrade"
    );
    for mark in old {
        mark.strike(store).await?;
    }
    Ok(())
}

/// The addresses of those whose `VACUUM` is SQLite's own, and keeps no rowids.
async fn nodes_that_renumber(store: &Store, roll: &Roll) -> Result<String, Error> {
    let marks = StoredMark::list(store).await?;
    let nodes = marks.iter().map(|mark| &mark.node);
    Ok(addresses(nodes.filter(|node| node.release.starts_with("0.7.") && !roll.is_gone(node))))
}

/// They include those of dry runs' forks, whose histories have the same rows.
async fn states_to_keep(store: &Store, args: &Args, is_late: impl Fn() -> bool) -> Result<Erased> {
    let mut wanted = BTreeMap::new();
    for volume in &args.volumes {
        wanted.insert(dry_runs_fork(volume).parse()?, None);
        wanted.insert(volume.clone(), args.lsn.map(Lsn));
    }
    let read = || patiently(&is_late, async || read_states(store, &wanted).await);
    let mut states = read().await?;
    for volume in &args.volumes {
        ensure!(
            states.contains_key(volume),
            Error::NoSuchVolume { volume: volume.clone(), head: Lsn::EMPTY }
        );
    }
    if let (Some(_), [volume]) = (args.lsn, &args.volumes[..])
        && let Some(begun) = retention(store).await?.erased.get(volume)
    {
        ensure!(
            (begun.time, begun.lsn) <= (states[volume].time, states[volume].lsn),
            "an earlier command is already erasing all of {volume} before LSN {lsn}, and goes on \
             even if it was interrupted; to wait for its end, use `--lsn {lsn}`",
            lsn = begun.lsn
        );
    }
    let mut forks = states.clone();
    forks.retain(|fork, head| head.exists() && !args.volumes.contains(fork));
    for (fork, head) in &forks {
        let deleted = Cluster { store, connect: &args.connect }.delete(fork, *head).await;
        deleted.with_context(|| {
            format!("nothing was erased: {fork} is the fork of a dry run, and cannot be deleted")
        })?;
    }
    if !forks.is_empty() {
        states = read().await?;
    }
    Ok(states)
}

async fn describe(store: &Store, states: &Erased, holder: &Holder) -> String {
    match holder {
        Holder::Fork(Pin { parent, at, child, .. }) => format!(
            "{child} is or was a fork of {parent} at LSN {at}; delete it or cut it loose, and then \
             run `fencepost erase {child} {parent}`"
        ),
        Holder::History(volume, oldest) => {
            let roll = Consumers::new(store.clone()).list().await.unwrap_or_default();
            let mut roll = roll.iter().map(|(name, packed)| (name, packed.unpack()));
            let behind = roll.find(|(_, standing)| match standing.cursors.get(volume) {
                Some(cursor) => *cursor < states[volume].lsn,
                None => standing.has_prefix_of(volume),
            });
            match behind {
                Some((name, _)) => {
                    format!(
                        "the consumer {name} has not reached LSN {} of {volume}",
                        states[volume].lsn
                    )
                }
                None => {
                    format!("{volume} has its history from LSN {oldest} on, until a node drops it")
                }
            }
        }
        Holder::Pinned(volume, at) => {
            format!("LSN {at} of {volume} was kept for a fork, and has yet to go")
        }
        Holder::Object(key) => format!("{key} has yet to be deleted"),
    }
}
