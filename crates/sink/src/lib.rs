//! Copies changed rows to Parquet files, each row once, or to Kafka or a web hook, at least once.
//!
//! `fencepost sink` is a thin shell around [`run()`], and `fencepost skip --sink` around [`skip()`].
//! A sink waits out an outage, and says so through `tracing`.
//!
//! ```no_run
//! use fencepost_sink::{CancellationToken, Settings};
//!
//! async fn copy_sales(client: &fencepost_client::Client) -> anyhow::Result<()> {
//!     let settings = Settings { prefix: Some("shop-".into()), once: true, ..Settings::new("lake") };
//!     fencepost_sink::run(&settings, client, CancellationToken::new(), &|_rows| ()).await
//! }
//! ```

mod audit;
mod backfill;
mod batch;
mod bucket;
mod checkpoint;
mod columns;
mod folder;
mod goal;
mod run;
mod selection;
mod skip;
mod stream;
mod table;
mod target;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fencepost_client::{
    Client, ErrorKind, Feed, Follow, HUNG_AFTER, Lease, Lsn, Share, VolumeName,
};
use tokio::time::sleep;
pub use tokio_util::sync::CancellationToken;

use self::checkpoint::{Role, TableOptions};
pub use self::skip::skip;
pub use self::stream::{Codec, Login, Mechanism, StreamSettings};
use self::{run::Sink, selection::Selection, target::Target};

/// The wait after no node answered at the start, or after the bucket failed.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What a sink takes, and where it puts that. [`Settings::new`] gives the defaults.
pub struct Settings {
    /// A folder, `s3://BUCKET/PREFIX`, `kafka://BROKERS/TOPIC`, the same with `kafka+tls://`, or a
    /// web hook's URL.
    pub target: PathBuf,
    /// The volumes that it takes by name.
    pub volumes: Vec<VolumeName>,
    /// It also takes every volume whose name starts with this, those made later included.
    pub prefix: Option<String>,
    /// Without any, it takes all tables.
    pub tables: Vec<String>,
    /// How long rows wait for others to share their files.
    pub every: Duration,
    /// It saves its cursors under this name. Kafka, a web hook and a worker need one.
    pub consumer: Option<VolumeName>,
    /// A new target starts from now, and not from the first commits.
    pub start_at_head: bool,
    /// Each volume that the target lacks starts with its current rows.
    pub snapshot: bool,
    /// It shares the target and the volumes with the consumer's other workers.
    pub worker: bool,
    /// A worker that waits this long for the target gives its volumes to the others.
    pub hung_after: Duration,
    /// It stops once it has written every commit that was acknowledged before the start.
    pub once: bool,
    /// Without keys for the bucket, it asks the cloud's metadata service for this machine's role.
    pub role_credentials: bool,
    /// For Kafka or a web hook.
    pub stream: StreamSettings,
}

/// Copies rows until it is `interrupted`, or with [`Settings::once`] until it has caught up.
///
/// A sink to files tells `on_rows` how many rows each of its steps has written.
pub async fn run(
    settings: &Settings,
    client: &Client,
    interrupted: CancellationToken,
    on_rows: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    settings.check()?;
    let Settings { target, role_credentials, .. } = settings;
    if let Some(target) = stream::Target::parse(&target.to_string_lossy(), &settings.stream)? {
        return stream::run(settings, target, client, interrupted).await;
    }
    settings.check_is_for_files()?;
    let give_up = interrupted.child_token();
    if settings.once {
        give_up.cancel();
    }
    let role = if settings.worker { Role::Worker } else { Role::Alone };
    let options = TableOptions {
        tables: Selection::named(&settings.tables),
        backfills: !settings.start_at_head,
    };
    let target = Target::open(target, role, Some(options), *role_credentials, give_up).await;
    let target = target.with_context(|| settings.cannot_write())?;
    settings.declare(client, &interrupted).await?;
    let lease = settings.join(client, &interrupted).await?;
    let notes = run::Notes::default();
    let sink =
        Sink { settings, client, on_rows, target, lease: lease.as_ref(), interrupted, notes };
    let written = sink.run().await;
    let Some(lease) = lease else { return written };
    let left = lease.leave().await;
    written.and(left.map_err(Into::into))
}

impl Settings {
    /// Takes no volume yet, so set `volumes` or `prefix`.
    pub fn new(target: impl Into<PathBuf>) -> Self {
        Self {
            target: target.into(),
            volumes: Vec::new(),
            prefix: None,
            tables: Vec::new(),
            every: Duration::from_secs(10),
            consumer: None,
            start_at_head: false,
            snapshot: false,
            worker: false,
            hung_after: HUNG_AFTER,
            once: false,
            role_credentials: false,
            stream: StreamSettings::default(),
        }
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.volumes.is_empty() || self.prefix.is_some(), "give a volume or a prefix");
        ensure!(!(self.snapshot && self.start_at_head), "start with a snapshot or at the head");
        fencepost_core::check_tables(&self.tables)?;
        ensure!(!self.worker || self.consumer.is_some(), "a worker needs a consumer");
        ensure!(!(self.worker && self.once), "a worker cannot run once");
        Ok(())
    }

    /// A hook or a broker whose URL lacks its scheme would be taken for a folder. The consumer's cursors
    /// would then move past rows that it never got.
    fn check_is_for_files(&self) -> Result<()> {
        let StreamSettings { target_ca_file, login, compression, authorization } = &self.stream;
        let has_options = target_ca_file.is_some()
            || login.is_some()
            || compression.is_some()
            || authorization.is_some();
        let (target, advice) = (
            target::shown(&self.target),
            "start a web hook's URL with http:// or https://, and Kafka's with kafka://",
        );
        ensure!(
            !has_options,
            "{target} would get files, and some options are only for Kafka or a web hook; {advice}"
        );
        let text = self.target.to_string_lossy();
        let host = text.split('/').next().unwrap_or_default();
        let has_port = host.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        let is_host = host.eq_ignore_ascii_case("localhost") || host.find('.') > Some(0);
        let would_move_cursors = self.consumer.is_some() && !Path::new(host).is_dir();
        ensure!(
            !(has_port || is_host && would_move_cursors),
            "{target} looks like an address; {advice}, or a folder's name with ./"
        );
        Ok(())
    }

    fn cannot_write(&self) -> String {
        format!("cannot write to {}", target::shown(&self.target))
    }

    /// Fails unless the feed can go on after this error, which is no volume's trouble, and the sink has time for that.
    fn bear(&self, error: fencepost_client::Error) -> fencepost_client::Result<()> {
        if self.once || !(error.is_partial() || error.kind().is_transient()) {
            return Err(error);
        }
        match error.is_partial() {
            true => tracing::warn!("{error}; that shard's volumes wait, and the others go on"),
            false => warn(&error),
        }
        Ok(())
    }

    /// Has the consumer record the prefix, so that its lag counts the volumes made later. The sink's
    /// own feeds cannot: they name no consumer, as they start from the target's cursors.
    async fn declare(&self, client: &Client, interrupted: &CancellationToken) -> Result<()> {
        let (Some(name), Some(prefix)) = (&self.consumer, &self.prefix) else { return Ok(()) };
        let of_nothing = Follow::new().consumer(name.as_str()).prefix(prefix).share(Share(0));
        self.persist(interrupted, || client.follow(of_nothing.clone())).await.map(drop)
    }

    /// `None` for a sink that is no worker, or that was interrupted first.
    async fn join(
        &self,
        client: &Client,
        interrupted: &CancellationToken,
    ) -> Result<Option<Lease>> {
        let Some(name) = self.consumer.as_ref().filter(|_| self.worker) else { return Ok(None) };
        self.persist(interrupted, || client.join(name.as_str(), self.hung_after)).await
    }

    /// Calls until a node answers, unless the sink runs once. `None` if it was interrupted first.
    async fn persist<T, F: Future<Output = fencepost_client::Result<T>>>(
        &self,
        interrupted: &CancellationToken,
        call: impl Fn() -> F,
    ) -> Result<Option<T>> {
        while !interrupted.is_cancelled() {
            match call().await {
                Err(error) if error.kind().is_transient() && !self.once => warn(&error),
                answer => return Ok(Some(answer?)),
            }
            sleep(RETRY_AFTER).await;
        }
        Ok(None)
    }

    fn takes(&self, volume: &VolumeName) -> bool {
        let has_prefix = self.prefix.as_ref().is_some_and(|it| volume.as_str().starts_with(it));
        has_prefix || self.volumes.contains(volume)
    }

    /// A feed whose cursors are the volumes' heads.
    fn heads(&self) -> Follow {
        let named =
            self.volumes.iter().fold(Follow::new(), |all, name| all.volume(name.as_str(), None));
        self.prefix.iter().fold(named, |all, prefix| all.prefix_from_now(prefix))
    }
}

fn warn(error: &impl std::fmt::Display) {
    tracing::warn!("{error}; still trying");
}

/// Starts a feed from now. A lone volume that is deleted starts at its deletion, as among several.
async fn follow_heads(client: &Client, request: Follow) -> fencepost_client::Result<Feed> {
    let feed = client.follow(request).await;
    match feed.as_ref().map_err(fencepost_client::Error::kind) {
        Err(ErrorKind::NoSuchVolume { volume, head }) if *head > Lsn::EMPTY => {
            client.follow(Follow::new().volume(volume.as_str(), Some(*head))).await
        }
        _ => feed,
    }
}
