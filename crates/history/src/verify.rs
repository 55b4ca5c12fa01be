//! Checks a whole history, in memory that does not grow with a volume's size.
//!
//! Every frame must pass its checksum, and each volume's log must be one chain. Each segment's rows
//! must be the log's writes again, which a sum of hashes shows without sorting them. Each carry
//! must be the fold of the rows before it.
//!
//! Each object is read once, whole and ahead of its check, as round trips would otherwise be nearly
//! all of the time. So a row that refers to an uploaded whole page is compared by that reference.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_core::{
    Bulk, Checksum, ContentHasher, Error, Head, Lsn, PageNo, PageSet, Result, VolumeName, WriteRef,
};
use fencepost_wire::segments::Segment;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::fetch::Requester;
use crate::format::{
    Block, Content, Cut, Cuts, Entry, Extent, Heads, Layout, Leaf, Ledger, LogBlock, Logged,
    ObjectId, Row, RowBlock, Run, Section, fold, frame,
};
use crate::read::Visit;
use crate::write::few_at_once;
use crate::{History, Part, Priority, ShardHistory};

/// Objects are read in waves of about this size, and two waves are under way at once.
const WAVE_BYTES: usize = 16 << 20;
/// Blocks that lie outside their part are read by range, this many at a time.
const WAVE_BLOCKS: usize = 512;

/// What the log says that the other sections of a segment hold for one volume.
#[derive(Default)]
struct Account {
    /// The hashes of the log's writes, less those of the rows seen so far.
    balance: u128,
    /// The commits whose writes only the rows have.
    paged: BTreeMap<Lsn, Paged>,
    cuts: Cuts,
    /// How many of those the cuts section has shown.
    cuts_seen: usize,
    /// The rows so far of the page at which the last block ended.
    chain: Vec<Row>,
}

/// Rows come by page and offset, which is the order in which a commit's writes are hashed.
struct Paged {
    logged: (PageSet, Checksum),
    pages: Vec<PageNo>,
    content: ContentHasher,
}

impl Account {
    fn is_settled(&self) -> bool {
        let adds_up = |it: &Paged| {
            it.logged.0.iter().eq(it.pages.iter().copied()) && it.logged.1 == it.content.finish()
        };
        self.balance == 0 && self.cuts_seen == self.cuts.0.len() && self.paged.values().all(adds_up)
    }
}

/// What a check has found whole, so that one of a later history of the shard need not read it again:
/// the oldest segments, each with the heads at its end.
#[derive(Default)]
pub struct Verified(Vec<(Segment, Heads)>);

/// An object whose frames have passed their checksums.
struct Whole(ObjectId, Bytes);

impl Whole {
    fn open<B: Block>(&self, at: Extent) -> Result<B> {
        frame::open(at, self.frame(at)?)
    }

    fn frame(&self, at: Extent) -> Result<&[u8]> {
        let Self(object, bytes) = self;
        let range = at.range().start as usize..at.range().end as usize;
        let frame = bytes.get(range).filter(|_| at.object == *object);
        frame.ok_or_else(|| object.damaged("it is cut short"))
    }
}

/// Whole objects, in the order in which they were asked for.
struct ReadAhead(BoxStream<'static, Result<Whole>>);

impl ReadAhead {
    fn new(history: &History, parts: impl IntoIterator<Item = Part>) -> Self {
        let (mut waves, mut wave_bytes) = (Vec::<Vec<Part>>::new(), WAVE_BYTES);
        for part in parts {
            wave_bytes += part.size_bytes();
            match waves.last_mut().filter(|_| wave_bytes <= WAVE_BYTES) {
                Some(wave) => wave.push(part),
                None => {
                    wave_bytes = part.size_bytes();
                    waves.push(vec![part]);
                }
            }
        }
        let history = history.clone();
        let read = move |wave: Vec<Part>| {
            let (history, host) = (history.clone(), history.store().host().clone());
            let reads = async move {
                let history = &history;
                let read = |part: Part| async move {
                    Ok::<_, Error>(Whole(part.object, history.read_checked(part).await?))
                };
                try_join_all(Vec::from_iter(wave.into_iter().map(read))).await
            };
            async move { host.run(reads).await.map(|wave| stream::iter(wave).map(Ok)) }
        };
        Self(stream::iter(waves).map(read).buffered(2).try_flatten().boxed())
    }

    async fn next(&mut self) -> Result<Whole> {
        self.0.next().await.expect("no more is taken than was asked for")
    }

    async fn sizes(self) -> Result<BTreeMap<ObjectId, u64>> {
        self.0.map_ok(|Whole(object, bytes)| (object, bytes.len() as u64)).try_collect().await
    }
}

struct Audit<'a> {
    history: &'a History,
    ledger: &'a Ledger,
    parts: BTreeSet<ObjectId>,
    /// Those of the uploads that no commit in the log may lead to.
    sizes: BTreeMap<ObjectId, u64>,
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
        Verified(done): &mut Verified,
    ) -> Result<Vec<(VolumeName, Head)>> {
        let same = done.iter().zip(&shard.segments).take_while(|((old, _), new)| old == *new);
        done.truncate(same.count());
        let rest = &shard.segments[done.len()..];
        let roots = few_at_once(rest.iter().map(|it| self.root(it, Requester::LIVE)).collect());
        let ledgers = few_at_once(rest.iter().map(|it| self.ledger(it)).collect());
        let (roots, ledgers) = futures::try_join!(roots, ledgers)?;
        let parts =
            Vec::from_iter(rest.iter().zip(&roots).map(|(it, root)| Part::all_of(it, root)));
        let mut objects = ReadAhead::new(self, parts.concat());
        let mut heads = Heads(done.last().map(|(_, it)| it.0.clone()).unwrap_or_default());
        for (((segment, root), ledger), parts) in rest.iter().zip(roots).zip(ledgers).zip(parts) {
            // At level 0 a segment has the heads of its own volumes only.
            let mut stored = if segment.level == 0 { heads.0.clone() } else { BTreeMap::new() };
            heads.0.extend(ledger.oldest.0.clone());
            heads.0.retain(|_, head| head.lsn != Lsn::EMPTY);
            let expired = ledger.uploads.iter().filter(|_| segment.trim.is_some());
            let sizes =
                ReadAhead::new(self, expired.copied().map(Part::unmeasured)).sizes().await?;
            let (ledger, accounts) = (&*ledger, BTreeMap::new());
            let own = parts.iter().map(|part| part.object).collect();
            let mut audit =
                Audit { history: self, ledger, parts: own, sizes, heads: &mut heads, accounts };
            for _ in parts {
                let whole = objects.next().await?;
                for leaf in root.leaves.iter().filter(|leaf| leaf.object == whole.0) {
                    audit.part(&whole, *leaf).await?;
                }
                if whole.0 == segment.id() {
                    stored.extend(whole.open::<Heads>(segment.heads)?.0);
                }
            }
            if let Some((volume, _)) = audit.accounts.iter().find(|(_, it)| !it.is_settled()) {
                let reason = format!("the pages of {volume} differ from its commits");
                return Err(segment.id().damaged(reason));
            }
            let has_cut = |(child, lsn): &(VolumeName, Lsn)| {
                let cut = Cut { lsn: *lsn, page_count: 0 };
                audit.accounts.get(child).is_some_and(|account| account.cuts.0.contains(&cut))
            };
            if !ledger.forks.keys().all(has_cut) {
                return Err(segment.id().damaged("its forks are not those of its commits"));
            }
            if stored != heads.0 {
                return Err(segment.id().damaged("its heads are not those of its commits"));
            }
            done.push((segment.clone(), Heads(stored)));
        }
        let merges = ShardHistory { merges: shard.merges.clone(), ..ShardHistory::default() };
        let unfinished = self.needed_parts(&merges, |_| false).await?;
        ReadAhead::new(self, unfinished.into_iter().filter(|it| !it.is_upload())).sizes().await?;
        for (key, (volume, commit)) in self.quarantined(shard).await? {
            let head = heads.0.entry(volume.clone()).or_default();
            if commit.follows(head) {
                *head = commit.head;
                if let Some(bulk) = commit.changes.bulk() {
                    self.verify_upload(&volume, bulk).await?;
                }
            } else if commit.lsn() > head.lsn {
                let reason =
                    format!("LSN {} of {volume} does not follow {}", commit.lsn(), head.lsn);
                return Err(Error::damaged(key, reason));
            }
        }
        Ok(heads.0.into_iter().collect())
    }

    /// Checks that an upload has the writes that its commit claims.
    pub async fn verify_upload(&self, volume: &VolumeName, bulk: &Bulk) -> Result<()> {
        self.hash_upload(volume, bulk, Lsn::EMPTY).await.map(drop)
    }

    /// The same, and gives the sum of the hashes of the rows that stand for it.
    async fn hash_upload(&self, volume: &VolumeName, bulk: &Bulk, lsn: Lsn) -> Result<u128> {
        let layout = Layout::of(volume, bulk)?;
        let mut parts = ReadAhead::new(self, Part::of_upload(volume, bulk)?);
        let (mut content, mut sum) = (ContentHasher::default(), 0u128);
        let (mut part, mut open) = (None::<Whole>, None::<(Extent, RowBlock)>);
        for page in bulk.pages.iter() {
            let (at, is_whole) = layout.block_of(page);
            let block = match &open {
                Some((opened, block)) if *opened == at => block,
                _ => {
                    while part.as_ref().is_none_or(|part| part.0 != at.object) {
                        part = Some(parts.next().await?);
                    }
                    tokio::task::consume_budget().await;
                    &open.insert((at, part.as_ref().expect("it was just read").open(at)?)).1
                }
            };
            for write in block.uploaded(at, page)?.iter().filter_map(Row::to_write) {
                content.add(&write);
                let hash = if is_whole {
                    hash_reference(lsn, page, at)
                } else {
                    hash(lsn, write.borrowed())
                };
                sum = sum.wrapping_add(hash);
            }
        }
        match layout.parts().next().filter(|_| content.finish() != bulk.content) {
            Some(first) => Err(first.damaged("the upload has other writes than its commit")),
            None => Ok(sum),
        }
    }
}

impl Audit<'_> {
    async fn part(&mut self, whole: &Whole, leaf: Extent) -> Result<()> {
        let runs = whole.open::<Leaf>(leaf)?.runs()?;
        let blocks = runs.iter().flat_map(|run| run.blocks.iter().map(move |entry| (run, entry)));
        let blocks = Vec::from_iter(blocks);
        for wave in blocks.chunks(WAVE_BLOCKS) {
            let extents = wave.iter().map(|(_, entry)| entry.extent);
            let elsewhere = Vec::from_iter(extents.filter(|at| at.object != whole.0));
            let is_listed = |it| self.ledger.uploads.contains(it) || self.parts.contains(it);
            if !elsewhere.iter().all(|at| is_listed(&at.object)) {
                return Err(whole
                    .0
                    .damaged("it refers to an object that its segment does not keep"));
            }
            let frames = self.history.loader.source.frames_once(elsewhere).await?;
            for (run, entry) in wave {
                let frame = frames.get(&entry.extent).map(|frame| Ok(&frame[..]));
                self.block(run, entry, frame.unwrap_or_else(|| whole.frame(entry.extent))?).await?;
                tokio::task::consume_budget().await;
            }
        }
        Ok(())
    }

    async fn block(&mut self, run: &Run<Entry>, entry: &Entry, bytes: &[u8]) -> Result<()> {
        let (volume, at) = (&run.volume, entry.extent);
        let (sound, ends) = match run.section {
            Section::Log => {
                let block: LogBlock = frame::open(at, bytes)?;
                let ends = block.0.first().zip(block.0.last()).map(|(a, b)| (a.point(), b.point()));
                (self.log(volume, &block).await?, ends)
            }
            Section::Cuts => {
                let Cuts(cuts) = frame::open(at, bytes)?;
                let account = self.accounts.entry(volume.clone()).or_default();
                // Those that have expired come first, and the log knows nothing of them.
                let expired = cuts.iter().take_while(|it| it.lsn <= self.ledger.oldest(volume).lsn);
                let seen = account.cuts_seen.min(account.cuts.0.len());
                account.cuts.0.splice(seen..seen, expired.copied());
                let expected =
                    account.cuts.0.get(account.cuts_seen..account.cuts_seen + cuts.len());
                account.cuts_seen += cuts.len();
                let ends = cuts.first().zip(cuts.last()).map(|(a, b)| (a.point(), b.point()));
                (expected == Some(&cuts), ends)
            }
            Section::Pages => {
                let block: RowBlock = frame::open(at, bytes)?;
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
        let account = self.accounts.entry(volume.clone()).or_default();
        let head = self.heads.0.entry(volume.clone()).or_default();
        for Logged { commit, paged } in &block.0 {
            let (before, lsn) = (std::mem::replace(head, commit.head), commit.lsn());
            let follows = match paged {
                None => commit.follows(&before),
                Some(paged) => {
                    let logged = (paged.pages.clone(), paged.content);
                    let (pages, content) = Default::default();
                    account.paged.insert(lsn, Paged { logged, pages, content });
                    *head == before.next(paged.content, head.page_count, head.deleted, head.time)
                        && commit.page_count_before == before.page_count
                }
            };
            if !follows || commit.changes.fork() != self.ledger.forks.get(&(volume.clone(), lsn)) {
                return Ok(false);
            }
            let uploaded = match commit.changes.bulk() {
                Some(bulk) => self.history.hash_upload(volume, bulk, lsn).await?,
                None => 0,
            };
            let hashes = commit.changes.inline().map(|patch| {
                let (write, len) = (patch.new_bytes(), patch.pushed);
                let push = (len > 0).then_some([write.offset, write.span().end as u16, len]);
                hash(lsn, write)
                    .wrapping_add(push.map_or(0, |it| hash_reference(lsn, write.page, it)))
            });
            account.balance = hashes.chain([uploaded]).fold(account.balance, u128::wrapping_add);
            account.cuts.0.extend(Cut::of(commit));
        }
        Ok(true)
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

        let (oldest, mut patches) = (self.ledger.oldest(volume).lsn, Vec::new());
        for row in block.rows.iter().filter(|row| row.lsn > oldest) {
            let hash = match (row.to_write(), account.paged.get_mut(&row.lsn), &row.content) {
                (Some(write), Some(paged), _) => {
                    paged.pages.extend((paged.pages.last() != Some(&row.page)).then_some(row.page));
                    paged.content.add(&write);
                    continue;
                }
                (Some(write), None, _) => hash(row.lsn, write.borrowed()),
                (.., &Content::Move { from, to, len }) => {
                    hash_reference(row.lsn, row.page, [from, to, len])
                }
                (.., &Content::Upload { block, whole: true }) => {
                    hash_reference(row.lsn, row.page, block)
                }
                _ => {
                    patches.push(row.clone());
                    continue;
                }
            };
            account.balance = account.balance.wrapping_sub(hash);
        }
        // The first merge copies these into rows, so only their bytes can be compared.
        patches.sort_by_key(|row| row.lsn);
        let lsns = patches.iter().map(|row| row.lsn).collect();
        let subtract: Visit<(Vec<Lsn>, u128)> = |(lsns, balance), position, rows| {
            for write in rows.iter().filter_map(Row::to_write) {
                *balance = balance.wrapping_sub(hash(lsns[position], write.borrowed()));
            }
        };
        let (reader, patches) = (
            self.history.reader(volume, Priority::Live),
            patches.into_iter().enumerate().collect(),
        );
        (_, account.balance) = reader.visit(patches, (lsns, account.balance), subtract).await?;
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

fn hash(lsn: Lsn, write: WriteRef) -> u128 {
    let place = u64::from(write.page) << 16 | u64::from(write.offset);
    let seed = xxh3_128_with_seed(&lsn.0.to_le_bytes(), place) as u64;
    xxh3_128_with_seed(write.data, seed)
}

fn hash_reference(lsn: Lsn, page: PageNo, source: impl serde::Serialize) -> u128 {
    let mut buffer = [0; 96];
    let row = postcard::to_slice(&(lsn, page, source), &mut buffer).expect("a reference is short");
    xxh3_128_with_seed(row, 0)
}
