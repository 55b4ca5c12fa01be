//! Checks a whole history, in memory that does not grow with a volume's size.
//!
//! Every frame must pass its checksum, and each volume's log must be one chain. Each segment's rows
//! must be the log's writes again, which a sum of hashes shows without sorting them. Each carry
//! must be the fold of the rows before it.

use std::collections::BTreeMap;

use fencepost_core::{Commit, ContentHasher, Error, Head, Lsn, PageSet, Result, VolumeName, Write};
use fencepost_wire::segments::Segment;
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::fetch::Requester;
use crate::format::{
    Block, Cut, Cuts, Entry, Extent, Heads, Leaf, Ledger, LogBlock, ObjectId, Role, Row, RowBlock,
    Run, Section, fold, frame,
};
use crate::read::{Visit, upload_stretches};
use crate::{History, Priority, ShardHistory};

const OBJECTS_AT_ONCE: usize = 4;
/// Blocks of an upload whose writes are held at once.
const UPLOADED_BLOCKS_MAX: usize = 64;

/// What the log says that the other sections of a segment hold for one volume.
#[derive(Default)]
struct Account {
    /// The hashes of the log's writes, less those of the rows seen so far.
    balance: u128,
    cuts: Cuts,
    /// How many of those the cuts section has shown.
    cuts_seen: usize,
    /// The rows so far of the page at which the last block ended.
    chain: Vec<Row>,
}

/// What a check has found whole, so that one of a later history of the shard need not read it again.
#[derive(Default)]
pub struct Verified {
    /// The objects whose frames are whole.
    sizes: BTreeMap<ObjectId, u64>,
    /// The oldest segments, each with the heads at its end.
    segments: Vec<(Segment, Heads)>,
}

struct Audit<'a> {
    history: &'a History,
    segment: &'a Segment,
    ledger: &'a Ledger,
    sizes: &'a BTreeMap<ObjectId, u64>,
    heads: &'a mut Heads,
    accounts: BTreeMap<VolumeName, Account>,
}

impl History {
    /// Reads everything that `shard` refers to, and returns its catalog if all is whole.
    pub async fn verify(&self, shard: &ShardHistory) -> Result<Vec<(VolumeName, Head)>> {
        self.verify_rest(shard, &mut Verified::default()).await
    }

    /// The same without what is in `done`. It adds to that, also if it fails.
    pub async fn verify_rest(
        &self,
        shard: &ShardHistory,
        done: &mut Verified,
    ) -> Result<Vec<(VolumeName, Head)>> {
        let Verified { sizes, segments } = done;
        let mut objects = Vec::from_iter(self.objects(shard).await?);
        objects.retain(|object| !sizes.contains_key(object));
        // A merge may soon delete these, which should not cut the reading of the others short.
        objects.sort_by_key(|object| object.role == Role::Young);
        let checks: Vec<_> = objects.into_iter().map(|object| self.check_frames(object)).collect();
        let mut checks = stream::iter(checks).buffered(OBJECTS_AT_ONCE);
        while let Some((object, size)) = checks.try_next().await? {
            sizes.insert(object, size);
        }
        let same = segments.iter().zip(&shard.segments).take_while(|((old, _), new)| old == *new);
        segments.truncate(same.count());
        let mut heads = Heads(segments.last().map(|(_, it)| it.0.clone()).unwrap_or_default());
        for (position, segment) in shard.segments.iter().enumerate().skip(segments.len()) {
            let ledger = self.ledger(segment).await?;
            heads.0.extend(ledger.oldest.0.clone());
            heads.0.retain(|_, head| head.lsn != Lsn::EMPTY);
            let accounts = BTreeMap::new();
            Audit { history: self, segment, ledger: &ledger, sizes, heads: &mut heads, accounts }
                .run()
                .await?;
            if self.heads(&shard.segments[..=position]).await?.0 != heads.0 {
                return Err(segment.id().damaged("its heads are not those of its commits"));
            }
            segments.push((segment.clone(), Heads(heads.0.clone())));
        }
        for (key, (volume, commit)) in self.quarantined(shard).await? {
            let head = heads.0.entry(volume.clone()).or_default();
            if commit.follows(head) {
                *head = commit.head;
            } else if commit.lsn() > head.lsn {
                let reason =
                    format!("LSN {} of {volume} does not follow {}", commit.lsn(), head.lsn);
                return Err(Error::damaged(key, reason));
            }
        }
        Ok(heads.0.into_iter().collect())
    }

    /// Gives the object with its size.
    async fn check_frames(&self, object: ObjectId) -> Result<(ObjectId, u64)> {
        let bytes = self.store().get(&object.key()).await?.ok_or_else(|| object.missing())?.bytes;
        frame::check_all(object, &bytes)?;
        Ok((object, bytes.len() as u64))
    }
}

impl Audit<'_> {
    async fn run(mut self) -> Result<()> {
        let loader = &self.history.loader;
        for &extent in &self.history.root(self.segment, Requester::LIVE).await?.leaves {
            let leaf = loader.one::<Leaf>(extent, Requester::LIVE).await?;
            let blocks = leaf.runs.iter().flat_map(|run| &run.blocks).map(|entry| entry.extent);
            let frames = loader.source.frames_once(blocks.collect()).await?;
            for run in &leaf.runs {
                for entry in &run.blocks {
                    self.block(run, entry, &frames[&entry.extent]).await?;
                }
            }
        }
        let open = |a: &Account| a.balance != 0 || a.cuts_seen != a.cuts.0.len();
        match self.accounts.iter().find(|(_, account)| open(account)) {
            Some((volume, _)) => Err(self
                .segment
                .id()
                .damaged(format!("the pages of {volume} differ from its commits"))),
            None => Ok(()),
        }
    }

    async fn block(&mut self, run: &Run<Entry>, entry: &Entry, bytes: &[u8]) -> Result<()> {
        async fn open<B: Block>(history: &History, at: Extent, bytes: &[u8]) -> Result<B> {
            let bytes = bytes.to_vec();
            history.budget().compute(move || frame::open(at, &bytes)).await
        }
        let (history, volume, at) = (self.history, &run.volume, entry.extent);
        let (sound, ends) = match run.section {
            Section::Log => {
                let block: LogBlock = open(history, at, bytes).await?;
                let ends = block.0.first().zip(block.0.last()).map(|(a, b)| (a.point(), b.point()));
                (self.log(volume, &block).await?, ends)
            }
            Section::Cuts => {
                let Cuts(cuts) = open(history, at, bytes).await?;
                let account = self.accounts.entry(volume.clone()).or_default();
                let expected =
                    account.cuts.0.get(account.cuts_seen..account.cuts_seen + cuts.len());
                account.cuts_seen += cuts.len();
                let ends = cuts.first().zip(cuts.last()).map(|(a, b)| (a.point(), b.point()));
                (expected == Some(&cuts), ends)
            }
            Section::Pages => {
                let block: RowBlock = open(history, at, bytes).await?;
                let ends = block.rows.first().zip(block.rows.last());
                let ends = ends.map(|(a, b)| (a.point(), b.point()));
                (self.rows(volume, &block).await?, ends)
            }
        };
        if sound && ends == Some((entry.about.first, entry.about.last)) {
            return Ok(());
        }
        let lsn = entry.about.first.lsn;
        Err(at
            .object
            .damaged(format!("the block of {volume} at LSN {lsn} does not fit its history")))
    }

    /// Whether the commits follow on, and their writes have the checksums that they claim.
    async fn log(&mut self, volume: &VolumeName, block: &LogBlock) -> Result<bool> {
        let reader = self.history.reader(volume, Priority::Live);
        for logged in &block.0 {
            let commit = reader.with_writes(self.segment, logged).await?;
            let (content, sum) = self.hash_writes(volume, &commit).await?;
            let before = self.heads.0.insert(volume.clone(), commit.head).unwrap_or_default();
            if !commit.follows(&before) || content.finish() != commit.changes.content() {
                return Ok(false);
            }
            let account = self.accounts.entry(volume.clone()).or_default();
            account.balance = account.balance.wrapping_add(sum);
            account.cuts.0.extend(Cut::of(&commit));
        }
        Ok(true)
    }

    async fn hash_writes(
        &self,
        volume: &VolumeName,
        commit: &Commit,
    ) -> Result<(ContentHasher, u128)> {
        let (mut content, mut sum) = (ContentHasher::default(), 0u128);
        let mut add = |write: &Write| {
            content.add(write);
            sum = sum.wrapping_add(hash(commit.lsn(), write));
        };
        commit.changes.inline().iter().for_each(&mut add);
        if let Some(bulk) = commit.changes.bulk() {
            for pages in upload_stretches(volume, bulk, UPLOADED_BLOCKS_MAX) {
                let pages: PageSet = pages.into_iter().collect();
                self.history.bulk_writes(volume, bulk, &pages).await?.iter().for_each(&mut add);
            }
        }
        Ok((content, sum))
    }

    /// Whether the rows are in order and the carry is right.
    async fn rows(&mut self, volume: &VolumeName, block: &RowBlock) -> Result<bool> {
        // Of a commit that has expired, nothing else reads the uploaded pages that still show.
        let is_cut_off =
            |at: &Extent| self.sizes.get(&at.object).is_some_and(|size| at.range().end > *size);
        let mut uploaded = block.carry.iter().chain(&block.rows).filter_map(Row::upload);
        if let Some(at) = uploaded.find(is_cut_off) {
            return Err(at.object.damaged("it is cut short"));
        }
        let account = self.accounts.entry(volume.clone()).or_default();
        let first = &block.rows[0];
        let ordered =
            account.chain.last().into_iter().chain(&block.rows).is_sorted_by_key(Row::point);
        account.chain.retain(|row| row.page == first.page);
        let since = account.chain.first().map_or(first.lsn, |row| row.lsn);
        let cut = account.cuts.between(since, first.lsn).last_cut(first.page);
        let carried = same_effect(&fold(&account.chain, cut), &fold(&block.carry, None));

        let reader = self.history.reader(volume, Priority::Live);
        let oldest = self.ledger.oldest(volume).lsn;
        let mut kept: Vec<_> = block.rows.iter().filter(|row| row.lsn > oldest).cloned().collect();
        kept.sort_by_key(|row| row.lsn);
        let lsns = kept.iter().map(|row| row.lsn).collect();
        let subtract: Visit<(Vec<Lsn>, u128)> = |(lsns, balance), position, rows| {
            for write in rows.iter().filter_map(Row::to_write) {
                *balance = balance.wrapping_sub(hash(lsns[position], &write));
            }
        };
        let kept = kept.into_iter().enumerate().collect();
        (_, account.balance) = reader.visit(kept, (lsns, account.balance), subtract).await?;
        account.chain =
            block.chain(block.rows[block.rows.len() - 1].page, Lsn(u64::MAX)).cloned().collect();
        let listed =
            |row: &Row| row.upload().is_none_or(|at| self.ledger.uploads.contains(&at.object));
        Ok(ordered && carried && block.carry.iter().chain(&block.rows).all(listed))
    }
}

/// Compares two folded chains, each from its last whole page on.
fn same_effect(a: &[Row], b: &[Row]) -> bool {
    let contents =
        |chain| crate::format::needed(chain, None).0.iter().map(|row: &Row| &row.content);
    contents(a).eq(contents(b))
}

fn hash(lsn: Lsn, write: &Write) -> u128 {
    let place = u64::from(write.page) << 16 | u64::from(write.offset);
    let seed = xxh3_128_with_seed(&lsn.0.to_le_bytes(), place) as u64;
    xxh3_128_with_seed(&write.data, seed)
}
