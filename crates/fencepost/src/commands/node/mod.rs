//! `fencepost node`.

mod disk;
mod first_token;
mod hangup;
mod identity;
mod last_mark;
mod last_witness;
mod log;
mod memory;
mod options;
mod predecessors;

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use fencepost_access::{Gate, Keys, Tokens};
use fencepost_bucket::{
    Identity, Mark, Store, check_format, probe_listing, probe_size, prove_conditions,
};
use fencepost_core::{Error, Lane};
use fencepost_engine::{Config, Disk, Engine, Tuning};
use fencepost_log::Manifest;
use fencepost_node::{Membership, Parts, PeerNetwork, Server, hear_of_ended_tokens};
use fencepost_sql::{modes, reports, time_zone};
use futures::future::try_join;
use tokio::task::JoinHandle;

pub use options::Args;

const RETRY_WAIT: Duration = Duration::from_millis(50);
const RETRY_WAIT_MAX: Duration = Duration::from_secs(2);

pub fn run(args: Args) -> anyhow::Result<()> {
    let _log = log::start().context("cannot start the log's thread")?;
    fencepost_bucket::raise_open_file_limit();
    args.store.s3().warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
    check_cache_dir(&args)?;
    let memory = args.memory.plan()?;
    let threads = args.threads(memory.memory_bytes);
    let mut runtime = match threads {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    let runtime =
        fencepost_bucket::with_lasting_threads(runtime.worker_threads(threads).enable_all())?;
    let result = runtime.block_on(serve(args, memory));
    // All that was acknowledged is in the bucket, so nothing here is worth waiting for. The runtime
    // lasts until the process ends, as SQL's threads would panic if their timers stopped first.
    std::mem::forget(runtime);
    result
}

/// A wrong path would leave the node without a disk cache for good. A full disk may get better, and
/// must not keep a node from starting.
fn check_cache_dir(args: &Args) -> anyhow::Result<()> {
    let is_wanted = args.disk_cache_size.is_none_or(|size| size.as_u64() > 0);
    match disk::Folder::make(&args.cache_dir) {
        Err(error) if is_wanted && !matches!(error.kind(), StorageFull | QuotaExceeded) => bail!(
            "cannot make the cache folder in {}: {error}; correct --cache-dir, or pass \
             --disk-cache-size 0 to do without",
            args.cache_dir.display()
        ),
        _ => Ok(()),
    }
}

async fn serve(args: Args, memory: memory::Plan) -> anyhow::Result<()> {
    let hangups = hangup::Hangups::catch()?;
    let mut stop = super::signals::interruption()?;
    memory.log();
    memory.keep()?;
    let host =
        fencepost_bucket::SystemHost::with_loop().context("cannot start the loop's thread")?;
    let store = args.store.open_on(host)?;
    let server = Server::bind(args.listen, memory.budgets)
        .with_context(|| format!("cannot listen on {}", args.listen))?;
    let address = args.address(server.address());
    let zone = args.zone.clone().unwrap_or_default();
    let membership = match args.exclusive_address {
        true => predecessors::membership(&store, &address, zone),
        false => Membership::in_zone(store.clone(), zone),
    };
    // A node without a disk does without it, and after a crash it must be named with --gone.
    let mut note = last_mark::Note::open(&args.cache_dir, &membership);
    let (identity, tokens, witness) = tokio::select! {
        joined = join(&args, &store, &membership, &address) => joined?,
        () = &mut stop => return Ok(()),
    };
    let keys = Keys::new(&identity);
    let tls = args.tls(&keys)?;
    tokio::spawn(store.clone().follow_clock());
    tokio::spawn(time_zone::follow(store.clone()));
    modes::follow(store.clone());
    tokio::spawn(hangups.reload(tls.clone()));
    let network = PeerNetwork::new(address.clone(), keys.clone(), tls.clone(), membership.clone());
    let network = Arc::new(network);
    let engine =
        Engine::start(config(&args, &memory, &address, &identity), store.clone(), network.clone());
    let (service, peer) = (engine.clone(), engine.clone());
    let gate = Arc::new(Gate::new(store.clone(), tokens, args.is_guarded()));
    first_token::remember(&args.cache_dir, &identity, &gate);
    tokio::spawn(hear_of_ended_tokens(network, engine.clone(), gate.clone(), keys.clone()));
    let keeping = keep_mark(&address, membership.mark(), &store, &engine);
    if args.exclusive_address {
        tokio::spawn(predecessors::strike(store.clone(), address.clone(), membership.mark()));
    }
    if let Some(time_max) = args.report_time {
        reports::allow(time_max, args.cache_dir.clone());
    }
    server.open(Parts {
        service,
        peer,
        store: store.clone(),
        address,
        keys: keys.clone(),
        tls,
        gate: gate.clone(),
        membership: membership.clone(),
        spills_past: args.many_volumes,
    });
    tokio::spawn(witness.clone().keep());
    let scheme = if args.demands_tls() { "https" } else { "http" };
    tracing::info!("serving {} at {scheme}://{}", args.store.store, server.address());
    if let Ok(note) = &mut note {
        _ = note.delete_ended(&membership).await;
    }
    let ending = tokio::select! {
        () = stop => Ok(()),
        outdated = identity::follow(&store, &keys, &gate) => Err(outdated.into()),
    };
    if ending.is_ok() {
        server.drain(args.drain).await;
    }
    tracing::info!("stopping: handing lanes over and finishing the requests in flight");
    engine.stop().await;
    server.stop().await;
    keeping.abort();
    _ = keeping.await;
    tokio::join!(membership.leave(), witness.close());
    ending
}

fn keep_mark(address: &str, id: u128, store: &Store, engine: &Arc<Engine>) -> JoinHandle<()> {
    let (mark, store, engine) = (Mark::new(address), store.clone(), engine.clone());
    let forget = move |volumes: Vec<_>| {
        let forgotten = engine.clone().forget_erased(volumes.clone());
        async move {
            forgotten.await?;
            reports::end_erased(&volumes).await;
            Ok(())
        }
    };
    tokio::spawn(async move { mark.keep(&store, id, forget).await })
}

fn config(args: &Args, memory: &memory::Plan, address: &str, identity: &Identity) -> Config {
    let opened = disk::Folder::open(&args.cache_dir).and_then(|folder| {
        let bytes = args.disk_cache_size.map_or(folder.default_bytes()?, |size| size.as_u64());
        Ok((Arc::new(folder) as Arc<dyn Disk>, bytes))
    });
    // The cache is disposable, so a full or broken disk only makes the node slower.
    let dir = args.cache_dir.display();
    let warn = |error: &_| tracing::warn!("going on without a disk cache in {dir}: {error}");
    let (disk, disk_bytes) = opened.inspect_err(warn).ok().unzip();
    let mut tuning = Tuning::default();
    tuning.lane_aim = args.lane_rate.map_or(tuning.lane_aim, |rate| rate.get().into());
    tuning.quiet_past = args.many_volumes.or(tuning.quiet_past);
    let defaults = Config::new(address.into());
    Config {
        tuning,
        machine: machine(args),
        cache_bytes: memory.usable_cache_bytes() as usize,
        memory_bytes: memory.memory_bytes as usize,
        window_bytes: memory.window_bytes as usize,
        sequences: !args.no_lanes,
        zone: args.zone.clone().unwrap_or_default(),
        lanes_min: args.min_lanes.into(),
        lane_puts: args.lane_puts.and_then(std::num::NonZeroU32::new).unwrap_or(defaults.lane_puts),
        disk,
        disk_bytes: disk_bytes.unwrap_or(0),
        store_id: identity.id,
        ..defaults
    }
}

/// The start of the kernel's boot id, which containers on one machine share. A cluster on loopback has
/// no other machine to replace its sequencers during a pause.
fn machine(args: &Args) -> Option<u32> {
    if args.listen.ip().to_canonical().is_loopback() {
        return None;
    }
    u32::from_str_radix(last_mark::boot_id().ok()?.get(..8)?, 16).ok()
}

/// Waits for the store, however long it is away. It gives up on one that is unfit or too new, or
/// that refuses this node's keys. Also reads what it says about tokens.
async fn join(
    args: &Args,
    store: &Store,
    membership: &Membership,
    address: &str,
) -> anyhow::Result<(Identity, Tokens, Arc<last_witness::Note>)> {
    let (manifest, mut wait) = (Manifest::key(Lane::FIRST), RETRY_WAIT);
    loop {
        let settle = async {
            probe_listing(store).await?;
            try_join(Identity::establish(store), Tokens::read(store)).await
        };
        let (format, trial, size, log, settled, ()) = tokio::join!(
            check_format(store, &manifest),
            prove_conditions(store),
            probe_size(store),
            super::log_access::check_node(store),
            settle,
            time_zone::refresh(store)
        );
        let trial = size.and(trial).and(log);
        let errors = [format.as_ref().err(), trial.as_ref().err(), settled.as_ref().err()];
        // An error that waiting cannot cure counts before one that it can.
        let error = errors.into_iter().flatten().min_by_key(|error| error.is_transient()).cloned();
        // The mark comes last, so that a node which exits here leaves none.
        let enter = async {
            let (identity, tokens) = error.map_or(settled, Err)?;
            let witness = last_witness::Note::check(args, store, &identity);
            let (.., witness) =
                futures::try_join!(membership.enter(address), store.read_clock(), witness)?;
            Ok((identity, tokens, witness))
        };
        match enter.await {
            Ok(joined) => return Ok(joined),
            Err(Error::Unavailable(cause)) => tracing::warn!("waiting for the store: {cause}"),
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(wait + store.host().jitter(wait)).await;
        wait = RETRY_WAIT_MAX.min(wait * 2);
    }
}
