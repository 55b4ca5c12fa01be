//! Runs clients' transactions on replicas, and takes their commits to the sequencers.
//!
//! Every decision about attempts, turns and resends is made by the [`fencepost_edge::Edge`],
//! which [`drive`] steps. The rest is what such a machine cannot wait for: reading an
//! attempt's pages ([`transaction`], [`excerpts`], [`preview`]) and uploading a large commit's
//! ([`commits`]).

mod commits;
mod drive;
mod excerpts;
mod preview;
mod transaction;

use std::sync::Arc;

use fencepost_core::VolumeName;

use crate::{env::Env, links::Routes, pages::Pages, reads::Reads, replicas::Replicas};
use drive::Driver;

pub struct Transactions {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    pages: Arc<Pages>,
    driver: Arc<Driver>,
}

impl Transactions {
    pub fn start(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        reads: Arc<Reads>,
        pages: Arc<Pages>,
    ) -> Arc<Self> {
        let driver = Driver::start(env.clone(), routes.clone(), replicas.clone(), pages.clone());
        Arc::new(Self { env, routes, replicas, reads, pages, driver })
    }

    /// How many of them wait for the volume's turn.
    pub fn waiting(&self, volume: &VolumeName) -> usize {
        self.driver.waiting(volume)
    }
}
