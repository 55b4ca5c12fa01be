//! Finds out whether a volume was deleted between the two states of a replay.

use fencepost_core::Lsn;

use crate::Failure;
use crate::disk::Disk;
use crate::source::Remote;

/// The commits after `after` and up to `upto`, among which a connection has found no deletion. A busy
/// shop's replays look at nearly the same commits.
#[derive(Default)]
pub struct Deletions {
    after: Lsn,
    upto: Lsn,
}

impl Deletions {
    /// Whether there is one after `earlier`, in the state that `disk` shows, which is saved up to
    /// `durable`.
    pub fn lie_after(&mut self, earlier: Lsn, durable: Lsn, disk: &Disk) -> Result<bool, Failure> {
        if !(self.after..=self.upto).contains(&earlier) {
            *self = Self { after: earlier, upto: earlier };
        }
        while self.upto < durable {
            let read =
                async |it: &Remote| it.service.attributes(&it.volume, self.upto, durable).await;
            let commits = disk.wait(read)?;
            match commits.last() {
                Some((last, _)) if !commits.iter().any(|(head, _)| head.deleted) => {
                    self.upto = last.lsn
                }
                _ => return Ok(true),
            }
        }
        let turn = disk.source.as_ref().and_then(|source| source.turn.as_ref());
        Ok(turn.is_some_and(|turn| {
            turn.unsaved.iter().any(|it| it.head.deleted && it.lsn() > earlier)
        }))
    }
}
