//! Runs clients' transactions on replicas, and takes their commits to the sequencers.

mod commits;
mod peeks;
mod preview;
mod table;
mod transaction;
mod turns;
mod view;

use std::sync::Arc;

use crate::{env::Env, links::Routes, pages::Pages, reads::Reads, replicas::Replicas};
pub use {peeks::Peekers, turns::Waiting};

pub struct Edge {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    pages: Arc<Pages>,
}

impl Edge {
    pub fn new(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        reads: Arc<Reads>,
        pages: Arc<Pages>,
    ) -> Arc<Self> {
        Arc::new(Self { env, routes, replicas, reads, pages })
    }
}
