//! The volumes on which this node's transactions meet rivals. A quiet volume has no entry.

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;

use crate::step::{Owner, Step};
use crate::turns::Turns;

/// One of a volume's two queues. Those who run inside this node's reservation have their own, as all
/// others wait for that to end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Queue {
    pub volume: VolumeName,
    pub is_reserved: bool,
}

impl Queue {
    pub fn ordinary(volume: VolumeName) -> Self {
        Self { volume, is_reserved: false }
    }
}

#[derive(Default)]
pub struct Volumes(FxHashMap<Queue, Turns>);

impl Volumes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, queue: &Queue) -> Option<&Turns> {
        self.0.get(queue)
    }

    /// The one way to change a volume's turns. It keeps their timer in step, and drops an unused entry.
    pub fn with<T>(
        &mut self,
        queue: &Queue,
        step: &mut Step,
        change: impl FnOnce(&mut Turns, &mut Step) -> T,
    ) -> T {
        let turns = self.0.entry(queue.clone()).or_insert_with(|| Turns::new(queue.clone()));
        step.shard = queue.volume.shard();
        let was_due_at = turns.due_at();
        let outcome = change(turns, step);
        step.move_timer(Owner::Turns(queue.clone()), was_due_at, turns.due_at());
        if turns.is_unused() {
            self.0.remove(queue);
        }
        outcome
    }
}
