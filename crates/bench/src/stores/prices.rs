//! Head office pushes new prices to every store, while they sell.

use futures::{StreamExt, TryStreamExt, stream};

use super::sales::saved_at;
use super::tills::Till;
use super::{Statement, Store, Stores, shop, spawned};
use crate::clock::{self, Micros};
use crate::latencies::{Latencies, NEVER};
use crate::ledger::STALL_MAX;
use crate::rig::Rig;

/// How many prices each store gets. One with fewer items gets a price for each.
pub const PUSHED: u64 = 2000;
const STORES_AT_ONCE: usize = 32;

impl Stores {
    /// Sends each store one batch with an id, through the nodes in turn. Gives how long each took.
    pub async fn push_prices(&self, rig: &Rig) -> anyhow::Result<Latencies> {
        let pushes = self.all.iter().enumerate().map(|(number, store)| {
            let till = self.wiring.http_till(&store.ledger.name, number % rig.urls.len());
            let store = store.clone();
            spawned(async move { store.push_prices(till).await })
        });
        let waits: Vec<_> =
            stream::iter(pushes).buffer_unordered(STORES_AT_ONCE).try_collect().await?;
        Ok(waits.into_iter().collect())
    }
}

impl Store {
    async fn push_prices(&self, mut till: Till) -> Micros {
        let mut batch = shop::begin(shop::Form::Batch, till.new_id(&self.ledger));
        batch.extend(self.shop.price_update());
        batch.push(Statement::new("COMMIT", &[]));
        let began = clock::now();
        let deadline = began + clock::micros(STALL_MAX.as_secs_f64());
        let lsn = saved_at(&self.transact(&mut till, &batch, true, deadline).await.0);
        self.books.lock().repriced_at = lsn;
        lsn.map_or(NEVER, |_| clock::now() - began)
    }
}
