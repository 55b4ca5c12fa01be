//! The computation in one step of a merge: blocks of several segments in, blocks of one out.

use std::collections::BTreeMap;

use bytes::Bytes;
use fencepost_core::{Lsn, Result, VolumeName};

use super::{part::PartWriter, patches::Patches};
use crate::Tuning;
use crate::format::{
    Block, Cuts, Entry, Extent, LogBlock, Point, Row, RowBlock, Section, Stairs, frame,
};

type Frames = BTreeMap<Extent, Bytes>;

/// One step, with all its input in memory.
pub struct Work {
    pub runs: Vec<RunWork>,
    /// A block of the log that is not among them stays where it is.
    pub frames: Frames,
}

/// One volume's blocks in one section.
pub struct RunWork {
    pub section: Section,
    pub volume: VolumeName,
    /// Oldest segment first.
    pub entries: Vec<Entry>,
    /// Rows outside these bounds belong to the step before or after.
    pub from: Option<Point>,
    pub until: Option<Point>,
    /// Under retention, the oldest LSN to keep readable.
    pub oldest: Option<Lsn>,
    /// Under retention, the states that stay of those up to there, ascending.
    pub folds: Vec<Lsn>,
    pub context: Context,
}

#[derive(Default)]
pub struct Context {
    /// All of the volume's cuts in the inputs.
    pub cuts: Cuts,
    /// The chain of the page at `from`, as the steps before have written it.
    pub earlier: Vec<Row>,
    /// The uploaded patches that any of the rows refer to.
    pub patches: Patches,
}

pub fn rewrite(Work { runs, frames }: Work, tuning: Tuning) -> Result<PartWriter> {
    let mut writer = PartWriter::new(tuning);
    for run in runs {
        match run.section {
            Section::Log => run.log(&frames, &mut writer, tuning)?,
            Section::Cuts => run.cuts(&frames, &mut writer)?,
            Section::Pages => run.pages(&frames, &mut writer)?,
        }
    }
    Ok(writer)
}

fn open<B: Block>(frames: &Frames, volume: &VolumeName, entry: &Entry) -> Result<B> {
    let block = frame::open(entry.extent, &frames[&entry.extent])?;
    frame::Owner::check(&block, volume, entry.extent).map(|()| block)
}

impl RunWork {
    fn log(self, frames: &Frames, writer: &mut PartWriter, tuning: Tuning) -> Result<()> {
        let mut commits = Vec::new();
        for entry in &self.entries {
            let frame = frames.get(&entry.extent);
            if frame.is_none() || (self.oldest.is_none() && is_passed_on(entry, tuning)) {
                writer.log(&self.volume, &std::mem::take(&mut commits))?;
                match frame.cloned() {
                    Some(frame) => writer.block(Section::Log, &self.volume, (entry.about, frame)),
                    None => writer.leave(&self.volume, *entry),
                }
            } else {
                let block = open::<LogBlock>(frames, &self.volume, entry)?.0.into_iter();
                commits.extend(block.filter(|logged| Some(logged.commit.lsn()) > self.oldest));
            }
        }
        writer.log(&self.volume, &commits)
    }

    fn cuts(self, frames: &Frames, writer: &mut PartWriter) -> Result<()> {
        let mut cuts = Vec::new();
        for entry in &self.entries {
            cuts.extend(open::<Cuts>(frames, &self.volume, entry)?.0);
        }
        let stairs = self.stairs();
        cuts.retain(|cut| Some(cut.lsn) > self.oldest || stairs.iter().any(|it| it.has(cut)));
        writer.cuts(&self.volume, &cuts);
        Ok(())
    }

    fn pages(self, frames: &Frames, writer: &mut PartWriter) -> Result<()> {
        let stairs = self.stairs();
        let Context { cuts, earlier, mut patches } = self.context;
        let rows = rows_within(frames, &self.volume, &self.entries, (self.from, self.until))?;
        patches.oldest = self.oldest;
        let mut blocks = writer.rows(&self.volume, earlier, &cuts);
        let mut copied = Vec::new();
        for chain in rows.chunk_by(|a, b| a.page == b.page) {
            // Retention leaves of the expired rows only what shows in the states that stay.
            for (expired, stairs) in by_fold(chain, &self.folds).zip(&stairs) {
                let folded = patches.fold(expired, stairs.last_cut(chain[0].page))?;
                folded.into_iter().for_each(|row| blocks.push(row));
            }
            for row in &chain[chain.partition_point(|row| Some(row.lsn) <= self.oldest)..] {
                patches.copy_in(row.clone(), &mut copied)?;
                copied.drain(..).for_each(|row| blocks.push(row));
            }
        }
        blocks.finish();
        Ok(())
    }

    fn stairs(&self) -> Vec<Stairs> {
        self.folds.iter().map(|at| self.context.cuts.between(Lsn::EMPTY, *at)).collect()
    }
}

/// For each of `folds`, the rows of a chain that lead to it from the one before.
pub fn by_fold<'a>(mut chain: &'a [Row], folds: &[Lsn]) -> impl Iterator<Item = &'a [Row]> {
    folds.iter().map(move |at| {
        let rows;
        (rows, chain) = chain.split_at(chain.partition_point(|row| row.lsn <= *at));
        rows
    })
}

/// The rows of one volume's blocks that belong to a step, by page and LSN.
pub fn rows_within<'a>(
    frames: &Frames,
    volume: &VolumeName,
    entries: impl IntoIterator<Item = &'a Entry>,
    step: (Option<Point>, Option<Point>),
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for entry in entries {
        let block = open::<RowBlock>(frames, volume, entry)?.rows.into_iter();
        rows.extend(block.filter(|row| is_within(row, step)));
    }
    rows.sort_by_key(|row| row.page);
    Ok(rows)
}

/// Whether a block of the log is too large to be worth joining to others.
pub fn is_passed_on(entry: &Entry, tuning: Tuning) -> bool {
    entry.about.weight_bytes as usize >= tuning.block_bytes
}

/// Whether a row belongs to the step with these bounds.
pub fn is_within(row: &Row, (from, until): (Option<Point>, Option<Point>)) -> bool {
    Some(row.point()) >= from && until.is_none_or(|until| row.point() < until)
}
