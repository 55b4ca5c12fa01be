//! Sales over SQL, open loop. A shop's share of them is inverse to its rank, as in Zipf's law.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use fencepost_check::Rule;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp, Zipf};
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use url::Url;

use super::chain::{Answer, Chain, ITEMS, Sold};
use crate::clock;
use crate::rig::Rig;
use crate::stores::hrana::{Connections, HranaTill};
use crate::stores::sql::{Cause, Statement};

/// Sells until `closing`, and ends when every sale has its answer. None is sent twice.
pub fn sell(
    rig: &Rig,
    chain: Arc<Chain>,
    per_s: f64,
    closing: CancellationToken,
) -> Result<impl Future<Output = ()> + use<>> {
    let urls = rig.urls.iter().map(|url| url.parse()).collect::<Result<Vec<Url>, _>>()?;
    let (gaps, ranks) = (Exp::new(per_s)?, Zipf::new(chain.shops as f64, 1.0)?);
    let (connections, mut rng) =
        (Connections::new(&rig.access, None), SmallRng::seed_from_u64(rig.seed));
    let causes = Arc::new(parking_lot::Mutex::new(BTreeSet::new()));
    Ok(async move {
        let (tills, mut due) = (TaskTracker::new(), clock::now());
        while !closing.is_cancelled() {
            due += clock::micros(rng.sample(gaps));
            if due > clock::now() {
                sleep(clock::until(due)).await;
            }
            let (shop, item) = (rng.sample(ranks) as usize - 1, rng.random_range(0..ITEMS));
            let volume = chain.name(shop).parse().expect("a shop's name is valid");
            let node = &urls[rng.random_range(0..urls.len())];
            let mut till = HranaTill::new(connections.clone(), std::slice::from_ref(node), &volume);
            let (id, chain, causes) = (chain.begin(shop, item, due), chain.clone(), causes.clone());
            tills.spawn(async move {
                let answer = match till.run(&sale(id, item)).await {
                    Ok(done) => {
                        let (lsn, stock) = (done.lsn, done.integers().first().copied());
                        let (lsn, stock) = (lsn.unwrap_or_default(), stock.unwrap_or_default());
                        Answer::Saved(Sold { lsn, stock })
                    }
                    Err(failure) => {
                        let is_sound = failure.cause != Cause::Corrupt;
                        chain.check(is_sound, Rule::Snapshot, || format!("{volume}: {failure}"));
                        if causes.lock().insert(failure.cause.code()) {
                            eprintln!("a sale in {volume} failed: {failure}");
                        }
                        if failure.cause.leaves_doubt() { Answer::Unknown } else { Answer::Refused }
                    }
                };
                chain.answer(id, answer);
            });
        }
        tills.close();
        tills.wait().await;
    })
}

fn sale(id: usize, item: i64) -> [Statement; 4] {
    [
        Statement::new("BEGIN IMMEDIATE", &[]),
        Statement::new(
            "UPDATE stock SET count = count - 1 WHERE item = ? RETURNING count",
            &[item],
        ),
        Statement::new("INSERT INTO sales VALUES (?, ?)", &[id as i64, item]),
        Statement::new("COMMIT", &[]),
    ]
}
