//! After a trouble, a feed delivers the commit that it cut short from the start. What has been
//! printed cannot be taken back, so it is left out then.

use std::collections::HashMap;

use fencepost::{Cursor, Event, VolumeName};

/// The commits that are printed in part.
#[derive(Default)]
pub struct Repeats(HashMap<VolumeName, Begun>);

struct Begun {
    commit: Cursor,
    parts_printed: u64,
    rows_printed: usize,
    /// Since the last trouble.
    rows_received: usize,
}

impl Repeats {
    pub fn note_trouble(&mut self, volume: &VolumeName) {
        if let Some(begun) = self.0.get_mut(volume) {
            begun.rows_received = 0;
        }
    }

    /// Takes out of an event what has been printed, and numbers the part unless nothing is left.
    pub fn trim(&mut self, event: &mut Event) -> Option<u64> {
        let (commit, count) = (Cursor::from(event.head), event.rows.rows.len());
        let mut begun = match self.0.remove(&event.volume).filter(|it| it.commit == commit) {
            Some(begun) => {
                event.rows.schema.clear();
                begun
            }
            None => Begun { commit, parts_printed: 0, rows_printed: 0, rows_received: 0 },
        };
        let repeated = count.min(begun.rows_printed - begun.rows_received);
        event.rows.rows.drain(..repeated);
        begun.rows_printed += count - repeated;
        begun.rows_received += count;
        let is_spent = repeated > 0 && repeated == count;
        let is_void = is_spent && event.more && event.pages.is_empty() && event.writes.is_empty();
        let part = (!is_void).then_some(begun.parts_printed);
        begun.parts_printed += u64::from(!is_void);
        if event.more {
            self.0.insert(event.volume.clone(), begun);
        }
        part
    }
}
