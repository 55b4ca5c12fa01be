//! Lets only a few transactions start in each round of the node's tasks.
//!
//! Every connection is a task. With thousands of them ready, each step of a commit would wait for all
//! of them, and run out of time with its work half done. Requests that wait here cost nothing. A node
//! with time to spare ends a round at once.

use std::{sync::Arc, time::Duration};

use axum::{extract::Request, extract::State, middleware::Next};
use fencepost_core::Error;
use tokio::sync::{Notify, Semaphore};
use tokio::{runtime::Handle, task::yield_now, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::Answer;
use crate::api;

/// The starts in one round, for each of the node's threads.
const IN_A_ROUND: usize = 8;
/// A start that has waited this long has too little time left.
const WAIT_MAX: Duration = Duration::from_secs(5);

pub struct Starts {
    round: Arc<Round>,
    _renews: AbortOnDropHandle<()>,
}

struct Round {
    places: Semaphore,
    begun: Notify,
}

impl Starts {
    pub fn new() -> Arc<Self> {
        let places = IN_A_ROUND * Handle::current().metrics().num_workers();
        let round = Arc::new(Round { places: Semaphore::new(places), begun: Notify::new() });
        let renews = AbortOnDropHandle::new(tokio::spawn(round.clone().renew(places)));
        Arc::new(Self { round, _renews: renews })
    }
}

impl Round {
    /// Places are made anew and never given back, so a connection that has stalled keeps none.
    async fn renew(self: Arc<Self>, places: usize) {
        loop {
            self.begun.notified().await;
            yield_now().await;
            self.places.add_permits(places.saturating_sub(self.places.available_permits()));
        }
    }

    async fn enter(&self) {
        self.begun.notify_one();
        self.places.acquire().await.expect("it is never closed").forget();
        self.begun.notify_one();
    }
}

/// For routes that commit nothing. A read at an LSN belongs to work that has started, and passes.
pub async fn admit(State(starts): State<Arc<Starts>>, request: Request, next: Next) -> Answer {
    let query = request.uri().query().unwrap_or_default();
    if query.split('&').any(|pair| pair.starts_with("lsn=")) {
        return Ok(next.run(request).await);
    }
    let began = Instant::now();
    let answer = async {
        starts.round.enter().await;
        if began.elapsed() > WAIT_MAX {
            return Err(Error::Overloaded(
                "this node is short of CPU; wait, then try again".into(),
            ));
        }
        Ok(next.run(request).await)
    };
    Ok(api::since(began, answer).await?)
}
