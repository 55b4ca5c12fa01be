//! The memory for the blocks that live reads hold while they wait for their others.
//!
//! Reads get it in order of arrival. But an object may hang, so those that wait for any one object
//! have at most half of it, and a read that lacks only that share lets later ones pass.

use std::{collections::VecDeque, sync::Arc};

use futures::channel::oneshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::format::ObjectId;

pub struct Room {
    bytes_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used: Used,
    waiting: VecDeque<(Claim, oneshot::Sender<Taken>)>,
    /// Whether one of them waits for the room as a whole, and so may not be passed.
    is_full: bool,
}

#[derive(Default)]
struct Used {
    bytes: usize,
    by_object: FxHashMap<ObjectId, usize>,
}

/// What a read holds, and the objects that it waits for, each once.
pub struct Claim {
    bytes: usize,
    objects: Vec<ObjectId>,
}

/// Gives its room back when dropped.
pub struct Taken(Arc<Room>, Claim);

impl Room {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max, state: Mutex::default() })
    }

    pub fn claim(&self, bytes: usize, objects: Vec<ObjectId>) -> Claim {
        Claim { bytes: bytes.min(self.bytes_max / 2), objects }
    }

    pub fn try_take(self: &Arc<Self>, claim: Claim) -> Option<Taken> {
        let State { used, is_full, .. } = &mut *self.state.lock();
        self.admit(used, &mut { *is_full }, claim).ok()
    }

    pub async fn take(self: &Arc<Self>, claim: Claim) -> Taken {
        let taken = {
            let State { used, waiting, is_full } = &mut *self.state.lock();
            let claim = match self.admit(used, is_full, claim) {
                Ok(taken) => return taken,
                Err(claim) => claim,
            };
            let (waiter, taken) = oneshot::channel();
            waiting.push_back((claim, waiter));
            taken
        };
        tracing::debug!("a read waited for room");
        taken.await.expect("a waiter leaves the queue only with its room")
    }

    fn admit(
        self: &Arc<Self>,
        used: &mut Used,
        is_full: &mut bool,
        claim: Claim,
    ) -> Result<Taken, Claim> {
        let mut shares = claim.objects.iter().filter_map(|object| used.by_object.get(object));
        if *is_full || shares.any(|bytes| bytes + claim.bytes > self.bytes_max / 2) {
            return Err(claim);
        }
        *is_full = used.bytes + claim.bytes > self.bytes_max;
        if *is_full {
            return Err(claim);
        }
        used.bytes += claim.bytes;
        for object in &claim.objects {
            *used.by_object.entry(*object).or_default() += claim.bytes;
        }
        Ok(Taken(self.clone(), claim))
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        let (Self(room, claim), mut admitted) = (self, Vec::new());
        let mut state = room.state.lock();
        let State { used, waiting, is_full } = &mut *state;
        (used.bytes, *is_full) = (used.bytes - claim.bytes, false);
        for object in &claim.objects {
            let left = used.by_object.remove(object).map(|bytes| bytes - claim.bytes);
            used.by_object.extend(left.filter(|bytes| *bytes > 0).map(|bytes| (*object, bytes)));
        }
        let mut passed = Vec::new();
        while !*is_full && let Some((claim, waiter)) = waiting.pop_front() {
            match (!waiter.is_canceled()).then(|| room.admit(used, is_full, claim)) {
                Some(Ok(taken)) => admitted.push((taken, waiter)),
                Some(Err(claim)) => passed.push((claim, waiter)),
                None => {}
            }
        }
        passed.into_iter().rev().for_each(|waiter| waiting.push_front(waiter));
        // Room that nobody takes comes back, under the same lock.
        drop(state);
        admitted.into_iter().for_each(|(taken, waiter)| drop(waiter.send(taken)));
    }
}
