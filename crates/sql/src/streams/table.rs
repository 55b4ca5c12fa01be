//! The streams that wait for their clients' next requests, and the one task that ends those that wait
//! for too long.

use std::collections::BTreeSet;

use fencepost_core::VolumeName;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::{Number, Share, Stream};
use crate::limits::IDLE_TIME_MAX;
use crate::meters::Open;
use crate::session::Session;

pub struct Held {
    /// That of the one baton with which it can go on.
    pub number: Number,
    pub volume: VolumeName,
    pub stream: Stream,
    /// The connection with its open transaction.
    pub session: Option<Box<Session>>,
    pub expires_at: Instant,
    pub _share: Share,
    pub _open: Option<Open>,
}

#[derive(Default)]
pub struct Table {
    state: Mutex<State>,
    /// Tells that a stream expires before the alarm.
    is_early: Notify,
}

#[derive(Default)]
struct State {
    /// By their [transactions](Number::transaction).
    held: FxHashMap<u128, Held>,
    expiries: BTreeSet<(Instant, u128)>,
    /// When [`Table::next_expired`] looks again.
    alarm: Option<Instant>,
}

impl State {
    fn remove(&mut self, transaction: u128) -> Option<Held> {
        let held = self.held.remove(&transaction)?;
        self.expiries.remove(&(held.expires_at, transaction));
        Some(held)
    }
}

impl Table {
    pub fn insert(&self, held: Held) {
        let (transaction, mut state) = (held.number.transaction(), self.state.lock());
        if state.alarm.take_if(|alarm| held.expires_at < *alarm).is_some() {
            self.is_early.notify_one();
        }
        state.expiries.insert((held.expires_at, transaction));
        state.held.insert(transaction, held);
    }

    /// The stream of that number's transaction. It stays, and this fails, if it is another volume's.
    pub fn take(&self, volume: &VolumeName, number: Number) -> Result<Option<Held>, ()> {
        let mut state = self.state.lock();
        match state.held.get(&number.transaction()) {
            Some(held) if held.volume != *volume => Err(()),
            _ => Ok(state.remove(number.transaction())),
        }
    }

    /// Waits until a stream has expired, and takes it. Only one task may call this.
    pub async fn next_expired(&self) -> Held {
        loop {
            let alarm = {
                let (now, mut state) = (Instant::now(), self.state.lock());
                match state.expiries.first().copied() {
                    Some((at, transaction)) if at <= now => match state.remove(transaction) {
                        Some(held) => return held,
                        None => unreachable!("each expiry has its stream"),
                    },
                    first => *state.alarm.insert(first.map_or(now + IDLE_TIME_MAX, |it| it.0)),
                }
            };
            _ = timeout_at(alarm, self.is_early.notified()).await;
        }
    }
}
