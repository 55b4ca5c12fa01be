//! Erasing drops commits that are seconds old, whose writers may not have learnt their outcome. So it
//! keeps their receipts, until the volume's retention drops a later commit.
//!
//! Each block is an object that the ledger lists as an upload. So a later pass need not copy it, and
//! backups and sweeps of any release treat it rightly.

use fencepost_bucket::Pace;
use fencepost_core::{Lsn, Receipt, Result, VolumeName};

use crate::fetch::Requester;
use crate::format::{Ledger, ObjectId, ReceiptBlock, ReceiptRun, Role, frame};
use crate::{History, Periods, Priority, ShardHistory};

/// A volume keeps this many. It bounds what the first step of a pass reads.
const RECEIPTS_MAX: u64 = 250_000;

impl History {
    /// Some of the receipts that follow `after`. None if the next commit is in the log, or has expired.
    pub async fn receipts(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        after: Lsn,
    ) -> Result<Vec<Receipt>> {
        let ledger = self.trimmed(shard).await?;
        let mut runs = ledger.receipts.get(volume).into_iter().flatten();
        let Some(run) = runs.find(|run| (run.after..run.through).contains(&after)) else {
            return Ok(Vec::new());
        };
        let block = self.loader.one::<ReceiptBlock>(run.extent, Requester::LIVE).await?;
        match block.0.get(after.since(run.after) as usize..) {
            Some(rest @ [next, ..]) if next.head.lsn == after.next() => Ok(rest.to_vec()),
            _ => Err(run.extent.object.damaged("it has other receipts than its ledger says")),
        }
    }

    /// Adds to a pass's ledger the receipts that stay, and stores those of the commits that it erases.
    /// `output` is the pass's first object.
    pub(crate) async fn plan_receipts(
        &self,
        shard: &ShardHistory,
        periods: &Periods,
        output: ObjectId,
        planned: &mut Ledger,
    ) -> Result<()> {
        let kept = self.trimmed(shard).await?;
        for (volume, oldest) in &planned.oldest.0 {
            let before = kept.oldest(volume).lsn;
            if before < oldest.lsn && !periods.erased.contains_key(volume) {
                continue;
            }
            let start = Lsn(oldest.lsn.0.saturating_sub(RECEIPTS_MAX));
            let mut runs = kept.receipts.get(volume).cloned().unwrap_or_default();
            runs.retain(|run| run.through > start);
            let mut after = start.max(before);
            while after < oldest.lsn {
                let through = oldest.lsn.min(Lsn(after.0 + self.tuning.block_receipts()));
                runs.push(self.store_receipts(shard, volume, (after, through), output).await?);
                after = through;
            }
            planned.uploads.extend(runs.iter().map(|run| run.extent.object));
            planned.receipts.extend((!runs.is_empty()).then(|| (volume.clone(), runs)));
        }
        Ok(())
    }

    async fn store_receipts(
        &self,
        shard: &ShardHistory,
        volume: &VolumeName,
        (after, through): (Lsn, Lsn),
        output: ObjectId,
    ) -> Result<ReceiptRun> {
        let (reader, mut receipts) = (self.reader(volume, Priority::CatchUp), Vec::new());
        let mut reached = after;
        while reached < through {
            let logged = reader.logged(shard, reached.next()..=through).await?;
            let lacks =
                || shard.segments[0].id().damaged(format!("{volume} ends at LSN {reached}"));
            reached = logged.last().ok_or_else(lacks)?.1.commit.lsn();
            receipts.extend(logged.iter().map(|(_, logged)| Receipt::from(&*logged.commit)));
        }
        let object = self.new_object(output.shard, output.tenure, Role::Upload(0));
        let seal = move || {
            let (frame, mut bytes) = (frame::seal::<ReceiptBlock>(&receipts, []), Vec::new());
            (frame::append(&mut bytes, &frame, object, false), bytes)
        };
        let (extent, bytes) = self.budget().compute(seal).await;
        self.put(object, bytes.into(), Pace::default()).await?;
        Ok(ReceiptRun { after, through, extent })
    }
}
