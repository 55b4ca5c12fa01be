//! Runs clients' transactions on replicas, and takes their commits to the sequencers.
//!
//! Every decision about attempts, turns and resends is made by a [`fencepost_edge::Edge`], one for
//! each shard, which [`drive`] steps. The rest is what such a machine cannot wait for: reading an
//! attempt's pages ([`transaction`], [`excerpts`], [`preview`]) and uploading a large commit's
//! ([`commits`]).

mod commits;
mod drive;
mod excerpts;
mod preview;
mod transaction;

use std::sync::Arc;

use fencepost_core::{Shard, VolumeName};

use crate::{env::Env, links::Routes, pages::Pages, reads::Reads, replicas::Replicas};
use drive::Driver;

pub struct Transactions {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    pages: Arc<Pages>,
    /// By shard.
    drivers: Vec<Arc<Driver>>,
}

impl Transactions {
    pub fn start(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        reads: Arc<Reads>,
        pages: Arc<Pages>,
    ) -> Arc<Self> {
        let start = |shard| {
            Driver::start(env.clone(), routes.clone(), replicas.clone(), pages.clone(), shard)
        };
        let drivers = Shard::all().map(start).collect();
        Arc::new(Self { env, routes, replicas, reads, pages, drivers })
    }

    fn driver(&self, volume: &VolumeName) -> &Arc<Driver> {
        &self.drivers[volume.shard().index()]
    }
}
