//! Builds one object of a segment in memory: the leaf, the blocks, then what describes the segment.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use bytes::Bytes;
use fencepost_bucket::envelope::written_format;
use fencepost_core::{Result, Timestamp, VolumeName};
use fencepost_wire::segments::{Index, Segment, Trim};

use crate::Tuning;
use crate::format::{
    About, Cut, Cuts, Elsewhere, Entry, Extent, Forks, Heads, Key, Layout, Leaf, Ledger, LogBlock,
    Logged, ObjectId, Root, Row, RowBlock, Run, Section, Shortcuts, fold, frame,
};

/// Takes content in the order of its keys.
pub struct PartWriter {
    tuning: Tuning,
    runs: Vec<Run<(About, Body)>>,
    shortcuts: Shortcuts,
    uploads: BTreeSet<ObjectId>,
    forks: Forks,
}

enum Body {
    Frame(Bytes),
    /// Only in format 5. A merge by release 0.6 copies a large block of the log unread, and would take
    /// its label along.
    Unlabelled(Bytes),
    Elsewhere(Elsewhere),
}

impl Body {
    /// What the part itself holds of the block.
    fn stored_size(&self) -> usize {
        match self {
            Self::Frame(frame) => frame::stored_size(frame),
            Self::Unlabelled(frame) => frame.len(),
            Self::Elsewhere(_) => 0,
        }
    }
}

/// A segment as far as it has been written, and what its next part will say of it.
#[derive(Clone, Default)]
pub struct Draft {
    pub level: u8,
    pub time: Timestamp,
    pub weight_bytes: u64,
    pub has_cuts: bool,
    pub trim: Option<Trim>,
    pub root: Root,
    pub heads: Heads,
    pub ledger: Ledger,
    /// In a flush, where the parts so far have each volume's last block of the log.
    pub earlier_logs: BTreeMap<VolumeName, Extent>,
}

impl PartWriter {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            runs: Default::default(),
            shortcuts: Default::default(),
            uploads: Default::default(),
            forks: Default::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Adds a block that is already framed.
    pub fn block(&mut self, section: Section, volume: &VolumeName, (about, frame): (About, Bytes)) {
        let is_copied =
            section == Section::Log && about.weight_bytes as usize >= self.tuning.block_bytes;
        let needs_no_label = is_copied && written_format() <= 5;
        let body = if needs_no_label { Body::Unlabelled(frame) } else { Body::Frame(frame) };
        self.push(section, volume, (about, body));
    }

    /// Lists a block of the log that stays in the object of an input.
    pub fn leave(&mut self, volume: &VolumeName, Entry { about, extent }: Entry) {
        self.uploads.insert(extent.object);
        self.push(Section::Log, volume, (about, Body::Elsewhere(Elsewhere::At(extent))));
    }

    /// Has the volume's only block of the log stand for its rows too.
    pub fn rows_in_log(&mut self, volume: &VolumeName, about: About) {
        self.push(Section::Pages, volume, (about, Body::Elsewhere(Elsewhere::InLog)));
    }

    fn push(&mut self, section: Section, volume: &VolumeName, block: (About, Body)) {
        match self.runs.last_mut().filter(|run| run.section == section && run.volume == *volume) {
            Some(run) => run.blocks.push(block),
            None => self.runs.push(Run { section, volume: volume.clone(), blocks: vec![block] }),
        }
    }

    /// Adds consecutive commits.
    pub fn log(&mut self, volume: &VolumeName, commits: &[Logged]) -> Result<()> {
        for bulk in commits.iter().filter_map(|logged| logged.commit.changes.bulk()) {
            self.uploads.extend(Layout::of(volume, bulk)?.parts());
        }
        let (mut start, mut weight_bytes) = (0, 0);
        for (end, logged) in (1..).zip(commits) {
            if let Some(fork) = logged.commit.changes.fork() {
                self.forks.insert((volume.clone(), logged.commit.lsn()), fork.clone());
            }
            weight_bytes += logged.weight_bytes();
            if weight_bytes >= self.tuning.long_block_bytes() || end == commits.len() {
                self.block(Section::Log, volume, LogBlock::seal(volume, &commits[start..end]));
                (start, weight_bytes) = (end, 0);
            }
        }
        Ok(())
    }

    pub fn cuts(&mut self, volume: &VolumeName, cuts: &[Cut]) {
        for cuts in cuts.chunks(self.tuning.block_bytes.div_ceil(size_of::<Cut>())) {
            let about = About {
                first: cuts[0].point(),
                last: cuts[cuts.len() - 1].point(),
                earliest: cuts[0].lsn,
                weight_bytes: size_of_val(cuts) as u32,
                refers_to_patches: false,
            };
            self.block(Section::Cuts, volume, (about, frame::seal::<Cuts>(&cuts, [])));
        }
    }

    /// Starts on a volume's rows. `earlier` is the chain so far of the page at which the part
    /// before this one ended, and `cuts` are all of the segment's.
    pub fn rows<'a>(
        &'a mut self,
        volume: &'a VolumeName,
        earlier: Vec<Row>,
        cuts: &'a Cuts,
    ) -> RowWriter<'a> {
        RowWriter { part: self, volume, cuts, earlier, waiting: Vec::new(), waiting_bytes: 0 }
    }

    /// Shares its blocks out among parts that have at most `bytes_max` of them, or only one.
    pub fn split(self, bytes_max: usize) -> Vec<Self> {
        let first = Self { uploads: self.uploads, forks: self.forks, ..Self::new(self.tuning) };
        let (mut parts, mut part, mut bytes) = (Vec::new(), first, 0);
        for Run { section, volume, blocks } in self.runs {
            for block in blocks {
                if bytes > 0 && bytes + block.1.stored_size() > bytes_max {
                    parts.push(mem::replace(&mut part, Self::new(self.tuning)));
                    bytes = 0;
                }
                bytes += block.1.stored_size();
                part.push(section, &volume, block);
            }
        }
        parts.push(part);
        for Self { runs, shortcuts, .. } in &mut parts {
            let with_rows = runs.iter().filter(|run| run.section == Section::Pages);
            *shortcuts = self.shortcuts.of(with_rows.map(|run| &run.volume));
        }
        parts
    }

    /// The object's bytes, and the segment that ends with it. It adds the part to `draft`.
    pub fn finish(&self, object: ObjectId, draft: &mut Draft) -> (Bytes, Segment) {
        let blocks = self.runs.iter().flat_map(|run| &run.blocks);
        let blocks_bytes: usize = blocks.map(|(_, body)| body.stored_size()).sum();
        let mut bytes = Vec::with_capacity(blocks_bytes + blocks_bytes / 16);
        let leaf = frame::append(&mut bytes, &self.leaf(&draft.earlier_logs), object, false);
        let mut extent = leaf;
        for Run { section, volume, blocks } in &self.runs {
            draft.has_cuts |= *section == Section::Cuts;
            for (about, body) in blocks {
                draft.weight_bytes += u64::from(about.weight_bytes);
                match body {
                    Body::Frame(it) => _ = frame::append(&mut bytes, it, object, false),
                    Body::Unlabelled(it) => bytes.extend_from_slice(it),
                    Body::Elsewhere(_) => continue,
                }
                extent = extent.next(body.stored_size() as u32);
                if draft.level == 0 && *section == Section::Log {
                    draft.earlier_logs.insert(volume.clone(), extent);
                }
            }
        }
        let Draft { level, time, weight_bytes, has_cuts, trim, .. } = *draft;
        let Draft { root, heads, ledger, .. } = draft;
        if root.leaves.is_empty() {
            root.leaves.push(leaf);
        } else if let Some(&Run { section, ref volume, ref blocks }) = self.runs.first() {
            root.leaves.push(leaf);
            root.bounds.push(Key { section, volume: volume.clone(), point: blocks[0].0.first });
        }
        ledger.uploads.extend(&self.uploads);
        ledger.forks.extend(self.forks.clone());
        let mut append = |frame: &[u8]| frame::append(&mut bytes, frame, object, false);
        let index = match root.leaves[..] {
            [only] => Index::Leaf(only),
            _ => Index::Root(append(&frame::seal::<Root>(root, []))),
        };
        let heads = append(&frame::seal::<Heads>(heads, []));
        let ledger = (!ledger.is_empty()).then(|| append(&frame::seal::<Ledger>(ledger, [])));
        (bytes.into(), Segment { level, time, weight_bytes, index, has_cuts, heads, ledger, trim })
    }

    fn leaf(&self, earlier_logs: &BTreeMap<VolumeName, Extent>) -> Bytes {
        let (mut runs, mut elsewhere) = (Vec::new(), Vec::new());
        for &Run { section, ref volume, ref blocks } in &self.runs {
            elsewhere.extend(blocks.iter().filter_map(|(_, body)| match *body {
                Body::Frame(_) | Body::Unlabelled(_) => None,
                Body::Elsewhere(place) => {
                    Some(earlier_logs.get(volume).copied().map_or(place, Elsewhere::At))
                }
            }));
            let blocks = blocks.iter().map(|(about, body)| (about, body.stored_size() as u32));
            runs.push(Run { section, volume: volume.clone(), blocks: blocks.collect() });
        }
        let none = Shortcuts::default();
        let shortcuts = if self.shortcuts.are_worth_storing() { &self.shortcuts } else { &none };
        frame::seal::<Leaf>(&(runs, shortcuts, elsewhere), [])
    }
}

/// Takes one volume's rows by page and LSN, and compresses them as they come.
pub struct RowWriter<'a> {
    part: &'a mut PartWriter,
    volume: &'a VolumeName,
    cuts: &'a Cuts,
    /// The chain so far of the page at which the last block ended.
    earlier: Vec<Row>,
    waiting: Vec<Row>,
    waiting_bytes: usize,
}

impl RowWriter<'_> {
    pub fn push(&mut self, row: Row) {
        // No block ends among one commit's writes to a page.
        if self.waiting_bytes >= self.part.tuning.decoded_bytes()
            && self.waiting.last().is_some_and(|last| last.point() != row.point())
        {
            self.seal();
        }
        self.waiting_bytes += row.weight_bytes();
        self.waiting.push(row);
    }

    pub fn finish(mut self) {
        self.seal();
    }

    /// Makes blocks of the rows that wait.
    fn seal(&mut self) {
        let (rows, mut earlier) = (mem::take(&mut self.waiting), mem::take(&mut self.earlier));
        let continued =
            earlier.iter().filter(|row| rows.first().is_some_and(|r| r.page == row.page));
        self.part.shortcuts.add(self.volume, continued.chain(&rows));
        let mut rest = &rows[..];
        while let Some(first) = rest.first() {
            earlier.retain(|row| row.page == first.page);
            let since = earlier.first().map_or(first.lsn, |row| row.lsn);
            let carry = fold(&earlier, self.cuts.between(since, first.lsn).last_cut(first.page));
            let closing = last_commit(rest).filter(|_| !carry.is_empty());
            let (block, later) =
                rest.split_at(self.block_end(rest).min(closing.unwrap_or(rest.len())));
            let uploads = carry.iter().chain(block).filter_map(Row::upload);
            self.part.uploads.extend(uploads.map(|extent| extent.object));
            self.part.block(Section::Pages, self.volume, RowBlock::seal(&carry, block));
            let next_page = later.first().unwrap_or(&block[block.len() - 1]).page;
            earlier = carry.iter().chain(block).filter(|r| r.page == next_page).cloned().collect();
            rest = later;
        }
        (self.earlier, self.waiting_bytes) = (earlier, 0);
    }

    /// A block ends between pages if it can, since an end within a page costs a carry.
    fn block_end(&self, rows: &[Row]) -> usize {
        let (mut block_bytes, mut page_bytes) = (0, 0);
        let full_after = |pair: &[Row]| {
            block_bytes += pair[0].weight_bytes();
            page_bytes += pair[0].weight_bytes();
            if pair[0].page != pair[1].page {
                page_bytes = 0;
                return block_bytes >= self.part.tuning.block_bytes;
            }
            pair[0].lsn != pair[1].lsn && page_bytes >= self.part.tuning.block_bytes
        };
        rows.windows(2).position(full_after).map_or(rows.len(), |last| last + 1)
    }
}

/// Where the last commit to the first page starts, if others come before it. A long chain gives that
/// commit a new block, so that reads of later states fetch a fold and not the chain's end.
fn last_commit(rows: &[Row]) -> Option<usize> {
    let chain = &rows[..rows.partition_point(|row| row.page == rows[0].page)];
    let last = chain.last()?.lsn;
    Some(chain.partition_point(|row| row.lsn < last)).filter(|start| *start > 0)
}
