//! Changes many volumes, once each. `fencepost migrate` and `revert` are thin shells around it.
//!
//! [`Migration::plan`] reads the scripts and lists the volumes, and [`Migration::run`] applies them.
//! Each volume records its own steps, so a run may end at any point, and be repeated.
//! A [`Revert`] undoes a migration, or any other commits that have a note.

mod folder;
mod rehearsal;
mod revert;
mod rows;
mod script;
pub mod sharing;
mod shop;
mod step;
mod transactions;
mod undoing;

use std::{cell::Cell, collections::BTreeSet, num::NonZeroUsize, path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use fencepost_client::{Client, VolumeName};
use fencepost_sql_client::Stream;
pub use fencepost_sql_client::{Nodes, error_code};
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::Semaphore;

pub use self::rehearsal::name_for as dry_runs_fork;
pub use self::revert::{Cause, Left, Revert, RevertSettings, Reverted};
pub use self::rows::Counts;
use self::{script::Script, shop::Shop, step::Step};

/// What to run, and where.
pub struct Settings {
    /// SQL files, which run in this order. A folder stands for its `.sql` files, ordered by name.
    pub scripts: Vec<PathBuf>,
    /// The volumes that get them.
    pub volumes: Volumes,
    /// How many volumes to work on at once.
    pub at_once: NonZeroUsize,
    /// How many indexes to build aside at once. Each needs a temporary copy of its volume.
    pub builds: NonZeroUsize,
    /// Runs the scripts on a fork of each volume, and deletes that.
    pub dry_run: bool,
}

/// The volumes of a migration.
pub enum Volumes {
    /// Every volume whose name starts with this.
    Prefix(String),
    /// These, which are created if need be.
    Named(Vec<VolumeName>),
}

/// What a person who watches a migration should hear.
pub enum Notice {
    /// Something that does not stop it, such as a file that is left out.
    Warning(String),
    /// How far a long step has come.
    Progress(String),
}

/// Gets each [`Notice`], on any thread.
pub type Notify = Arc<dyn Fn(Notice) + Send + Sync>;

/// Scripts that have been read and checked, and the volumes that are to get them.
pub struct Migration<'a> {
    client: &'a Client,
    nodes: Arc<Nodes>,
    settings: Settings,
    notify: Notify,
    scripts: Vec<Script>,
    listing: Listing,
}

/// The volumes that some [`Volumes`] stood for.
pub struct Listing {
    /// In the order of their names.
    pub volumes: Vec<VolumeName>,
    /// The damage that may hide other volumes.
    damage: Option<fencepost_client::Error>,
}

/// What became of one volume.
pub struct Migrated {
    /// Whether it lacked a step.
    pub was_behind: bool,
    /// In a dry run, the rows that changed, or why they could not be read.
    pub counts: Option<Result<Counts>>,
}

impl Listing {
    /// Fails if damage may have hidden some of the prefix's volumes. The others can still be changed.
    pub fn check(&self) -> Result<()> {
        let why = "the volumes of a damaged shard could not be listed, and are left out";
        self.damage.clone().map_or(Ok(()), |damage| Err(anyhow::Error::from(damage).context(why)))
    }
}

impl<'a> Migration<'a> {
    /// Changes no volume, but deletes the forks that a killed dry run has left.
    pub async fn plan(
        client: &'a Client,
        nodes: Arc<Nodes>,
        settings: Settings,
        notify: Notify,
    ) -> Result<Self> {
        let scripts = script::load(&settings.scripts, |text| notify(Notice::Warning(text)))?;
        let listing = settings.volumes.list(client).await?;
        if let Err(error) =
            rehearsal::tidy(client, settings.volumes.prefix(), &listing.volumes).await
        {
            notify(Notice::Warning(format!("an earlier dry run may have left forks: {error:#}")));
        }
        Ok(Self { client, nodes, settings, notify, scripts, listing })
    }

    /// The volumes that it works on.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Tells `on_end` what became of each volume, or why it failed. One that fails does
    /// not stop the others. If [`error_code`] gives `outcome_unknown`, its step may be saved.
    ///
    /// After `stop` it starts no more volumes, deletes a dry run's forks, and fails.
    pub async fn run(
        &self,
        stop: impl Future<Output = ()>,
        mut on_end: impl FnMut(&VolumeName, Result<Migrated>),
    ) -> Result<()> {
        let (steps, builds) =
            (Step::all(&self.scripts), Semaphore::new(self.settings.builds.get()));
        let (stop, has_looked) = (stop.shared(), Cell::new(false));
        let migrate = async |volume: VolumeName| {
            let mut shop = Shop {
                stream: Stream::new(self.nodes.clone(), volume.clone()),
                volume: volume.as_str(),
                client: self.client,
                builds: &builds,
                notify: &self.notify,
                steps: &steps,
                was_listed: self.settings.volumes.prefix().is_some(),
            };
            let outcome = shop.migrate().await.inspect(|_| shop.stream.note_done());
            // Shops mostly have one schema, so the first stands for all.
            if matches!(outcome, Ok(true)) && !has_looked.replace(true) {
                shop.warn_of_indexes().await;
            }
            outcome
        };
        let rehearse = async |fork: VolumeName, start| {
            let count = async {
                // A rival with the same scripts may have run them all.
                let was_behind = migrate(fork.clone()).await?
                    || self.client.latest(fork.as_str()).await?.lsn > start;
                let counts = Counts::since(self.client, fork.as_str(), start).await;
                Ok(Migrated { was_behind, counts: Some(counts) })
            };
            let outcome = count.await;
            let is_own = |note: &str| steps.iter().any(|step| step.has_note(note));
            rehearsal::refuse_rivals(self.client, &fork, start, is_own).await.and(outcome)
        };
        let migrate = async |volume: VolumeName| {
            let outcome = match self.settings.dry_run {
                true => rehearsal::on_fork(self.client, &volume, stop.clone(), &rehearse).await,
                false => {
                    let was_behind = migrate(volume.clone()).await;
                    was_behind.map(|was_behind| Migrated { was_behind, counts: None })
                }
            };
            (volume, outcome)
        };
        let volumes = stream::iter(self.listing.volumes.iter().cloned()).take_until(stop.clone());
        let mut outcomes = volumes.map(migrate).buffer_unordered(self.settings.at_once.get());
        while let Some((volume, outcome)) = outcomes.next().await {
            on_end(&volume, outcome);
        }
        let why = if self.settings.dry_run { rehearsal::INTERRUPTED } else { "it was interrupted" };
        ensure!(stop.peek().is_none(), why);
        Ok(())
    }
}

impl Volumes {
    fn prefix(&self) -> Option<&str> {
        match self {
            Self::Prefix(prefix) => Some(prefix),
            Self::Named(_) => None,
        }
    }

    async fn list(&self, client: &Client) -> Result<Listing> {
        let prefix = match self {
            Self::Prefix(prefix) => prefix,
            Self::Named(named) => {
                let volumes = BTreeSet::from_iter(named).into_iter().cloned().collect();
                return Ok(Listing { volumes, damage: None });
            }
        };
        fencepost_sql_client::check_token(client, prefix).await?;
        let (mut listed, damage) = client.list_partly(prefix).await?;
        listed.retain(|(name, _)| !name.as_str().starts_with(rehearsal::PREFIX));
        ensure!(!listed.is_empty() || damage.is_some(), "no volume's name starts with {prefix:?}");
        Ok(Listing { volumes: listed.into_iter().map(|(name, _)| name).collect(), damage })
    }
}
