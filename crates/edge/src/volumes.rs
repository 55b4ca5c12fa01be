//! The volumes on which this node's transactions meet rivals. A quiet volume has no entry.

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;

use crate::step::{Owner, Step};
use crate::turns::Turns;

#[derive(Default)]
pub struct Volumes(FxHashMap<VolumeName, Turns>);

impl Volumes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, volume: &VolumeName) -> Option<&Turns> {
        self.0.get(volume)
    }

    /// The one way to change a volume's turns. It keeps their timer in step, and drops an unused entry.
    pub fn with<T>(
        &mut self,
        volume: &VolumeName,
        step: &mut Step,
        change: impl FnOnce(&mut Turns, &mut Step) -> T,
    ) -> T {
        let turns = self.0.entry(volume.clone()).or_insert_with(|| Turns::new(volume.clone()));
        step.shard = volume.shard();
        let was_due_at = turns.due_at();
        let outcome = change(turns, step);
        step.move_timer(Owner::Turns(volume.clone()), was_due_at, turns.due_at());
        if turns.is_unused() {
            self.0.remove(volume);
        }
        outcome
    }
}
