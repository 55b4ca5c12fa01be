//! Chooses the range of keys for one step of a merge, and loads all that the step needs.

use std::collections::BTreeSet;

use fencepost_core::{Lsn, PageNo, Result, VolumeName};
use fencepost_wire::segments::Segment;
use futures::future::{try_join, try_join_all};

use super::rewrite::{Context, RunWork, Work, is_within};
use super::{few_at_once, patches::Patches};
use crate::fetch::Requester;
use crate::format::{Cuts, Entry, Key, Leaf, Ledger, Point, Row, RowBlock, Section};
use crate::{History, Priority};

/// What a step holds for each block besides its content, so that tiny blocks fill it too.
const BLOCK_OVERHEAD_BYTES: usize = 256;

/// A block of an input.
struct Candidate {
    first: Key,
    /// The position of its segment among the inputs.
    input: usize,
    entry: Entry,
}

impl History {
    /// The work from `resume` on, and the key at which it stops, unless it reaches the end.
    pub(super) async fn load_step(
        &self,
        inputs: &[Segment],
        resume: Option<&Key>,
        trim: Option<&Ledger>,
    ) -> Result<(Work, Option<Key>)> {
        let upcoming = inputs.iter().enumerate().map(|(i, input)| self.upcoming(i, input, resume));
        let (candidates, unseen): (Vec<_>, Vec<_>) =
            try_join_all(upcoming).await?.into_iter().unzip();
        let oldest = |volume: &VolumeName| trim.map(|ledger| ledger.oldest(volume).lsn);
        let expired = |Candidate { first, entry, .. }: &Candidate| {
            first.section != Section::Pages && Some(entry.about.last.lsn) <= oldest(&first.volume)
        };
        let candidates = candidates.into_iter().flatten().filter(|c| !expired(c)).collect();
        let unseen = unseen.into_iter().flatten().min();
        let (chosen, stop) = choose(candidates, resume, unseen, self.tuning.step_bytes);

        let run = |blocks: &[Candidate]| {
            let Key { section, volume, .. } = blocks[0].first.clone();
            let within = |key: Option<&Key>| {
                key.filter(|key| key.section == section && key.volume == volume)
                    .map(|key| key.point)
            };
            let (from, until, oldest) = (within(resume), within(stop.as_ref()), oldest(&volume));
            let entries: Vec<_> = blocks.iter().map(|block| block.entry).collect();
            async move {
                let context = match section {
                    Section::Pages => self.context(inputs, &volume, &entries, from, until).await?,
                    Section::Log | Section::Cuts => Context::default(),
                };
                Ok(RunWork { section, volume, entries, from, until, oldest, context })
            }
        };
        let same_run = |a: &Candidate, b: &Candidate| {
            (a.first.section, &a.first.volume) == (b.first.section, &b.first.volume)
        };
        let runs = few_at_once(chosen.chunk_by(same_run).map(run).collect());
        let frames =
            self.loader.source.frames_once(chosen.iter().map(|c| c.entry.extent).collect());
        let (runs, frames) = try_join(runs, frames).await?;
        Ok((Work { runs, frames }, stop))
    }

    /// An input's blocks that reach `resume`, from two parts, and the first key beyond those.
    async fn upcoming(
        &self,
        input: usize,
        segment: &Segment,
        resume: Option<&Key>,
    ) -> Result<(Vec<Candidate>, Option<Key>)> {
        let root = self.root(segment, Requester::LIVE).await?;
        let start = root.bounds.partition_point(|bound| Some(bound) <= resume);
        let end = root.leaves.len().min(start + 2);
        let leaves = self.loader.load::<Leaf>(&root.leaves[start..end], Requester::LIVE).await?;
        let mut candidates = Vec::new();
        for run in leaves.iter().flat_map(|leaf| &leaf.runs) {
            let key = |point| Key { section: run.section, volume: run.volume.clone(), point };
            let ahead = run.blocks.iter().filter(|entry| Some(&key(entry.about.last)) >= resume);
            candidates.extend(ahead.map(|&entry| Candidate {
                first: key(entry.about.first),
                input,
                entry,
            }));
        }
        Ok((candidates, root.bounds.get(end - 1).cloned()))
    }

    /// What rewriting a volume's rows needs beside the rows.
    async fn context(
        &self,
        inputs: &[Segment],
        volume: &VolumeName,
        entries: &[Entry],
        from: Option<Point>,
        until: Option<Point>,
    ) -> Result<Context> {
        let reader = self.reader(volume, Priority::Live);
        let cuts = inputs.iter().map(|input| reader.cut_entries(input, Lsn(u64::MAX)));
        let cuts = Cuts::join(&reader.blocks(&try_join_all(cuts).await?.concat()).await?);
        let earlier = match from {
            Some(Point { place, lsn }) => {
                reader.chains(inputs, lsn.previous(), &[place as PageNo]).await?.concat()
            }
            None => Vec::new(),
        };
        let referring: Vec<_> =
            entries.iter().filter(|e| e.about.refers_to_patches).copied().collect();
        let blocks = reader.blocks::<RowBlock>(&referring).await?;
        let rows = blocks.iter().flat_map(|block| &block.rows);
        let rows = rows.filter(|row| is_within(row, (from, until))).chain(&earlier);
        let extents = rows.filter(|row| row.refers_to_patches()).filter_map(Row::upload);
        let extents = Vec::from_iter(BTreeSet::from_iter(extents));
        let packed = self.loader.load(&extents, Requester::LIVE).await?;
        let packed = extents.into_iter().zip(packed).collect();
        Ok(Context { cuts, earlier, patches: Patches::new(packed, self.tuning.decoded_bytes()) })
    }
}

/// Takes blocks in order until they weigh `step_bytes`. Returns them by run and then by input,
/// with the first key that they do not cover. Nothing is known of the keys from `unseen` on.
fn choose(
    mut candidates: Vec<Candidate>,
    resume: Option<&Key>,
    unseen: Option<Key>,
    step_bytes: usize,
) -> (Vec<Candidate>, Option<Key>) {
    candidates.retain(|candidate| unseen.as_ref().is_none_or(|unseen| candidate.first < *unseen));
    candidates.sort_by(|a, b| a.first.cmp(&b.first));
    let mut weight_bytes = 0;
    let count = candidates.iter().position(|Candidate { first, entry, .. }| {
        // Blocks that the last step began do not count, so that every step gets somewhere.
        let full = weight_bytes >= step_bytes;
        if Some(first) >= resume {
            weight_bytes += entry.about.weight_bytes as usize + BLOCK_OVERHEAD_BYTES;
        }
        full
    });
    let stop = count.map(|count| candidates[count].first.clone()).or(unseen);
    candidates.truncate(count.unwrap_or(usize::MAX));
    candidates.sort_by(|a, b| {
        (a.first.section, &a.first.volume, a.input).cmp(&(
            b.first.section,
            &b.first.volume,
            b.input,
        ))
    });
    (candidates, stop)
}
