//! Runs one sale through the client library, and says what the audit must know of it.

use fencepost_check::{Answer, Attempt, Pages};
use fencepost_client::{Client, Transaction};
use fencepost_core::{PAGE_BYTES, Page, Result, VolumeName, Write};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::clock::{self, Micros};
use crate::ledger::Ledger;
use crate::traffic::{Content, Sale};

/// What became of a sale.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    /// Each attempt, with the time from the sale's start to its sending.
    pub attempts: Vec<(Micros, Attempt, Answer)>,
    /// How often the sale ran.
    pub result: Result<u32>,
    /// From the sale's start to its last answer, on the till's clock.
    pub took: Micros,
}

impl Receipt {
    /// Enters it in the volume's record. The sale started at `began` or later.
    pub fn file(self, ledger: &Ledger, began: Micros) -> Result<u32> {
        for (sent, attempt, answer) in self.attempts {
            ledger.answered(began + sent, attempt, answer);
        }
        if let Err(error) = &self.result {
            ledger.record().head(began..clock::now(), None, Err(error.clone()));
        }
        self.result
    }
}

pub async fn sell(client: &Client, volume: &VolumeName, sale: &Sale, content: Content) -> Receipt {
    let (attempts, unanswered) = (&Mutex::new(Vec::new()), &Mutex::new(None));
    let settle = &|answer| {
        let last: Option<(Micros, Attempt)> = unanswered.lock().take();
        attempts.lock().extend(last.map(|(sent, attempt)| (sent, attempt, answer)));
    };
    let began = clock::now();
    let run = async move |transaction: &mut Transaction| {
        settle(Answer::Again);
        let seen = transaction.read_many(sale.reads()).await?;
        let writes = sale.writes(&seen, content);
        for write in &writes {
            transaction.patch(write.page, write.offset.into(), &write.data)?;
        }
        let attempt = Attempt::leaving(transaction.id().as_str(), left(&seen, &writes));
        *unanswered.lock() = Some((clock::now() - began, attempt.having_read(read(sale, &seen))));
        Ok::<_, fencepost_client::Error>(())
    };
    let result = client.transact(volume.as_str(), run).await;
    let took = clock::now() - began;
    let result = result.map_err(fencepost_client::Error::into_kind);
    settle(Answer::of(&result.as_ref().map(|saved| saved.lsn).map_err(Clone::clone)));
    let attempts = std::mem::take(&mut *attempts.lock());
    Receipt { attempts, result: result.map(|saved| saved.attempts), took }
}

pub fn read(sale: &Sale, seen: &[Page]) -> Pages {
    sale.reads().iter().copied().zip(seen).collect()
}

/// The written pages as [`Sale::writes`] leaves them.
pub fn left(seen: &[Page], writes: &[Write]) -> Pages {
    let (mut pages, mut content) = (Pages::default(), [0; PAGE_BYTES]);
    for (position, write) in writes.iter().enumerate() {
        if !write.is_whole() {
            content.copy_from_slice(&seen[position]);
        }
        write.apply(&mut content);
        pages.add(write.page, &content);
    }
    pages
}
