//! Chooses the range of keys for one step of a merge, and loads all that the step needs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_core::{PAGE_BYTES, PageNo, Result, VolumeName};
use fencepost_wire::segments::{Merge, Segment};
use futures::future::{try_join, try_join_all};

use super::rewrite::{Context, RunWork, Work, by_fold, is_passed_on, is_within, rows_within};
use super::{
    few_at_once,
    patches::{Patches, is_copied_in},
};
use crate::fetch::Requester;
use crate::format::{Entry, Extent, Key, Leaf, Ledger, Point, Role, Row, RowBlock, Run, Section};
use crate::{History, Priority, Tuning};

/// What a step holds for each block besides its content, so that tiny blocks fill it too.
const BLOCK_OVERHEAD_BYTES: usize = 256;

/// Blocks of uploads, by volume.
type Copies = BTreeMap<VolumeName, BTreeSet<Extent>>;

/// A block of an input.
struct Candidate {
    first: Key,
    /// The position of its segment among the inputs.
    input: usize,
    entry: Entry,
    /// Whether the output will refer to it where it is.
    stays: bool,
    /// Its share of a step.
    weight_bytes: usize,
}

impl History {
    /// The work of the next step, and the key at which it stops, unless it reaches the end.
    pub(super) async fn load_step(
        &self,
        inputs: &[Segment],
        begun: Option<&Merge>,
        trim: Option<&Ledger>,
    ) -> Result<(Work, Option<Key>)> {
        let (source, resume) = (&self.loader.source, begun.map(|begun| &begun.resume));
        let upcoming = inputs.iter().enumerate();
        let upcoming = upcoming.map(|(i, input)| self.upcoming(i, input, resume, trim.is_some()));
        let (candidates, unseen): (Vec<_>, Vec<_>) =
            try_join_all(upcoming).await?.into_iter().unzip();
        let oldest = |volume: &VolumeName| trim.map(|ledger| ledger.oldest(volume).lsn);
        let needs_cuts = |volume: &VolumeName| trim.is_some_and(|ledger| ledger.needs_cuts(volume));
        let expired = |Candidate { first, entry, .. }: &Candidate| {
            let is_needed = match first.section {
                Section::Log => false,
                Section::Cuts => needs_cuts(&first.volume),
                Section::Pages => true,
            };
            !is_needed && Some(entry.about.last.lsn) <= oldest(&first.volume)
        };
        let candidates = candidates.into_iter().flatten().filter(|c| !expired(c)).collect();
        let unseen = unseen.into_iter().flatten().min();
        let (mut chosen, mut stop) = choose(candidates, resume, unseen, self.tuning.step_bytes);
        let has_uploads = inputs.iter().any(|input| input.ledger.is_some());
        let mut copies = Copies::default();
        if let Some(ledger) = trim.filter(|_| has_uploads).cloned() {
            let rows = chosen.iter().filter(|block| block.first.section == Section::Pages);
            let frames = source.frames_once(rows.map(|block| block.entry.extent).collect()).await?;
            let (from, step_bytes) = (resume.cloned(), self.tuning.step_bytes);
            let plan = move || {
                let copies = plan_copies(&chosen, &frames, &ledger, (from, &mut stop), step_bytes)?;
                chosen.retain(|block| stop.as_ref().is_none_or(|stop| block.first < *stop));
                Result::Ok((copies, chosen, stop))
            };
            (copies, chosen, stop) = self.budget().compute(plan).await?;
        }

        let run = |blocks: &[Candidate]| {
            let Key { section, volume, .. } = blocks[0].first.clone();
            let within = |key| point_in(key, &blocks[0].first);
            let (from, until, oldest) = (within(resume), within(stop.as_ref()), oldest(&volume));
            let entries: Vec<_> = blocks.iter().map(|block| block.entry).collect();
            let copied = copies.get(&volume).cloned().unwrap_or_default();
            let folds = trim.map(|ledger| ledger.folds(&volume)).unwrap_or_default();
            async move {
                let context = match section {
                    Section::Pages => {
                        self.context((inputs, begun), &volume, &entries, (from, until), copied)
                            .await?
                    }
                    Section::Cuts if needs_cuts(&volume) => {
                        let cuts = self.reader(&volume, Priority::Live).cuts(inputs).await?;
                        Context { cuts, ..Context::default() }
                    }
                    Section::Log | Section::Cuts => Context::default(),
                };
                Ok(RunWork { section, volume, entries, from, until, oldest, folds, context })
            }
        };
        let runs = few_at_once(chosen.chunk_by(same_run).map(run).collect());
        let extents = chosen.iter().filter(|block| !block.stays).map(|block| block.entry.extent);
        let (runs, frames) = try_join(runs, source.frames_to_merge(extents.collect())).await?;
        Ok((Work { runs, frames }, stop))
    }

    /// An input's blocks that reach `resume`, from two parts, and the first key beyond those.
    async fn upcoming(
        &self,
        input: usize,
        segment: &Segment,
        resume: Option<&Key>,
        trims: bool,
    ) -> Result<(Vec<Candidate>, Option<Key>)> {
        let root = self.root(segment, Requester::LIVE).await?;
        let start = root.bounds.partition_point(|bound| Some(bound) <= resume);
        let end = root.leaves.len().min(start + 2);
        let requester = Requester::LIVE.for_leaves_of(segment);
        let leaves = self.loader.load::<Leaf>(&root.leaves[start..end], requester).await?;
        let mut candidates = Vec::new();
        for leaf in leaves {
            let (part, runs) = (leaf.last.object, leaf.runs()?);
            let part_stays = is_worth_keeping(leaf.last, &runs, self.tuning);
            for run in &runs {
                let key = |point| Key { section: run.section, volume: run.volume.clone(), point };
                for &entry in run.blocks.iter().filter(|it| Some(&key(it.about.last)) >= resume) {
                    let stays = !trims
                        && run.section == Section::Log
                        && (entry.extent.object != part
                            || (part_stays && is_passed_on(&entry, self.tuning)));
                    // A block that stays takes no memory, but a cold read must load its leaf.
                    let weight_bytes = match stays {
                        true => self.tuning.block_bytes / 4,
                        false => entry.about.weight_bytes as usize + BLOCK_OVERHEAD_BYTES,
                    };
                    let first = key(entry.about.first);
                    candidates.push(Candidate { first, input, entry, stays, weight_bytes });
                }
            }
        }
        Ok((candidates, root.bounds.get(end - 1).cloned()))
    }

    /// What rewriting a volume's rows needs beside the rows.
    async fn context(
        &self,
        (inputs, begun): (&[Segment], Option<&Merge>),
        volume: &VolumeName,
        entries: &[Entry],
        (from, until): (Option<Point>, Option<Point>),
        mut copied: BTreeSet<Extent>,
    ) -> Result<Context> {
        let reader = self.reader(volume, Priority::Live);
        let cuts = reader.cuts(inputs).await?;
        let mut earlier = Vec::new();
        if let Some((Point { place, lsn }, Merge { output, .. })) = from.zip(begun) {
            let (at, page) = (lsn.previous(), [place as PageNo]);
            earlier = reader.chains(inputs, at, &page).await?.concat();
            // Only the output says what was copied in, as an earlier release may have written it.
            if earlier.iter().any(|row| row.upload().is_some()) {
                earlier = reader.chains(std::slice::from_ref(output), at, &page).await?.concat();
            }
        }
        let referring: Vec<_> =
            entries.iter().filter(|e| e.about.refers_to_patches).copied().collect();
        let blocks = reader.blocks::<RowBlock>(&referring).await?;
        let rows = blocks.iter().flat_map(|block| &block.rows);
        let rows = rows.filter(|row| row.refers_to_patches() && is_within(row, (from, until)));
        copied.extend(rows.filter_map(Row::upload));
        let extents = Vec::from_iter(copied);
        let packed = self.loader.load(&extents, Requester::LIVE).await?;
        let packed = extents.into_iter().zip(packed).collect();
        Ok(Context { cuts, earlier, patches: Patches::new(packed, self.tuning.decoded_bytes()) })
    }
}

/// Whether a part is large, and mostly log that a merge would only copy. Young parts never stay, since
/// one node reads them for all.
fn is_worth_keeping(last: Extent, runs: &[Run<Entry>], tuning: Tuning) -> bool {
    let part = last.object;
    let log = runs.iter().filter(|run| run.section == Section::Log);
    let own = log.flat_map(|run| &run.blocks).filter(|entry| entry.extent.object == part);
    let passed_on = own.filter(|entry| is_passed_on(entry, tuning));
    let kept_bytes: u64 = passed_on.map(|entry| u64::from(entry.extent.len)).sum();
    part.role == Role::Old
        && kept_bytes >= tuning.step_bytes as u64 / 16
        && kept_bytes >= last.range().end / 4 * 3
}

/// The uploaded blocks of whole pages that retention copies in. The index says nothing of their
/// weight, so this reads the rows, and moves `stop` forward to where they fill a step.
fn plan_copies(
    chosen: &[Candidate],
    frames: &BTreeMap<Extent, Bytes>,
    ledger: &Ledger,
    (from, stop): (Option<Key>, &mut Option<Key>),
    step_bytes: usize,
) -> Result<Copies> {
    let (mut copies, mut weight_bytes) = (Copies::new(), 0);
    for blocks in chosen.chunk_by(same_run).filter(|run| run[0].first.section == Section::Pages) {
        let run = &blocks[0].first;
        let (oldest, entries) = (ledger.oldest(&run.volume).lsn, blocks.iter().map(|it| &it.entry));
        let step = (point_in(from.as_ref(), run), point_in(stop.as_ref(), run));
        let mut rows = rows_within(frames, &run.volume, entries, step)?;
        rows.retain(|row| row.lsn <= oldest);
        let folds = ledger.folds(&run.volume);
        for chain in rows.chunk_by(|a, b| a.page == b.page) {
            if weight_bytes >= step_bytes {
                *stop = Some(Key { point: chain[0].point(), ..run.clone() });
                return Ok(copies);
            }
            let images =
                by_fold(chain, &folds).flat_map(|it| it.iter().rfind(|row| row.is_whole()));
            for block in images.filter(|row| is_copied_in(row, Some(oldest))).flat_map(Row::upload)
            {
                let is_new = copies.entry(run.volume.clone()).or_default().insert(block);
                weight_bytes += PAGE_BYTES + if is_new { block.len as usize } else { 0 };
            }
        }
    }
    Ok(copies)
}

fn same_run(a: &Candidate, b: &Candidate) -> bool {
    point_in(Some(&a.first), &b.first).is_some()
}

/// A key's point, if it has the section and the volume of `run`.
fn point_in(key: Option<&Key>, run: &Key) -> Option<Point> {
    key.filter(|key| (key.section, &key.volume) == (run.section, &run.volume)).map(|key| key.point)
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
    let count = candidates.iter().position(|block| {
        // Blocks that the last step began do not count, so that every step gets somewhere.
        let full = weight_bytes >= step_bytes;
        if Some(&block.first) >= resume {
            weight_bytes += block.weight_bytes;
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
