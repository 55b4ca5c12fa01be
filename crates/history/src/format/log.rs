//! Blocks of consecutive commits of one volume.
//!
//! Only the first commit's head is stored. The others are computed from it, which saves an
//! incompressible checksum for each commit.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use fencepost_core::limits::FORMAT_PAGES_MAX;
use fencepost_core::{
    Attributes, Bulk, Changes, Checksum, Commit, Fork, Head, Lsn, PAGE_BYTES, PageNo, PageSet,
    Patch, Timestamp, VolumeName, Write, Writes,
};
use serde::{Deserialize, Serialize};

use super::frame::{self, Data, Owner};
use super::{About, Block, Extent, Point, Row};

/// A commit as the log holds it.
#[derive(Clone)]
pub struct Logged {
    /// It has no writes if `paged` is set.
    pub commit: Arc<Commit>,
    pub paged: Option<Box<Paged>>,
}

/// Stands for the writes of a large commit, which are stored once, as rows of the same segment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Paged {
    pub pages: PageSet,
    pub content: Checksum,
}

impl Logged {
    /// Leaves the writes out if they have `paged_bytes` or more.
    pub fn new(commit: &Arc<Commit>, paged_bytes: usize) -> Self {
        let changes = &commit.changes;
        if changes.uncarried().is_some()
            || changes.weight_bytes() < paged_bytes
            || changes.inline().has_shifts()
        {
            return Self { commit: commit.clone(), paged: None };
        }
        let paged = Paged { pages: commit.changes.pages(), content: commit.changes.content() };
        let bare = Commit { changes: Changes::default(), ..Commit::clone(commit) };
        Self { commit: Arc::new(bare), paged: Some(paged.into()) }
    }

    pub fn point(&self) -> Point {
        Point { place: self.commit.head.time.0, lsn: self.commit.lsn() }
    }

    pub fn weight_bytes(&self) -> usize {
        let paged = self.paged.as_ref().map_or(0, |paged| size_of_val(paged.pages.runs()));
        self.commit.weight_bytes() + paged
    }

    /// The most memory that it takes once its writes are filled in.
    pub fn full_weight_bytes(&self) -> usize {
        self.weight_bytes() + self.paged.as_ref().map_or(0, |paged| paged.pages.len() * PAGE_BYTES)
    }
}

/// Never empty.
pub struct LogBlock(pub Vec<Logged>, Option<Owner>);

#[derive(Serialize, Deserialize)]
struct Fields<'a> {
    first: Head,
    page_count_before: u32,
    records: Vec<Record<'a>>,
    /// Random bytes are kept apart, so that they do not spoil the compression of the rest.
    digests: Vec<[u8; 8]>,
    #[serde(borrow)]
    ids: Vec<&'a str>,
}

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    /// Microseconds since the commit before.
    delay: u64,
    /// The volume's size after it.
    page_count: u32,
    deleted: bool,
    attributes: Cow<'a, Attributes>,
    body: Body<'a>,
}

#[derive(Serialize, Deserialize)]
enum Body<'a> {
    /// The page, offset and length of each write.
    Inline(Vec<(PageNo, u16, u16)>),
    Paged(Cow<'a, Paged>),
    Bulk(Cow<'a, Bulk>),
    /// As `Inline`, and for each write the number of bytes that it pushes along.
    Shifted(Vec<(PageNo, u16, u16)>, Vec<u16>),
    Fork(Cow<'a, Fork>),
}

impl LogBlock {
    /// `commits` must be consecutive, and at least one.
    pub fn seal(volume: &VolumeName, commits: &[Logged]) -> (About, Bytes) {
        let all = || commits.iter().map(|logged| &*logged.commit);
        let (first, last) = (&commits[0], &commits[commits.len() - 1]);
        let mut time = first.commit.head.time;
        let records = commits.iter().map(|Logged { commit, paged }| Record {
            delay: commit.head.time.0 - std::mem::replace(&mut time, commit.head.time).0,
            page_count: commit.head.page_count,
            deleted: commit.head.deleted,
            attributes: Cow::Borrowed(&commit.attributes),
            body: match (paged, &commit.changes) {
                (Some(paged), _) => Body::Paged(Cow::Borrowed(paged)),
                (None, Changes::Bulk(bulk)) => Body::Bulk(Cow::Borrowed(bulk)),
                (None, Changes::Fork(fork)) => Body::Fork(Cow::Borrowed(fork)),
                (None, Changes::Inline(writes)) => {
                    let shapes = writes.iter().map(|w| (w.page, w.offset, w.bytes.len() as u16));
                    match writes.iter().has_shifts() {
                        true => Body::Shifted(
                            shapes.collect(),
                            writes.iter().map(|w| w.pushed).collect(),
                        ),
                        false => Body::Inline(shapes.collect()),
                    }
                }
            },
        });
        let fields = Fields {
            first: first.commit.head,
            page_count_before: first.commit.page_count_before,
            records: records.collect(),
            digests: all().map(|commit| commit.digest.to_le_bytes()).collect(),
            ids: all().map(|commit| commit.id.as_str()).collect(),
        };
        let about = About {
            first: first.point(),
            last: last.point(),
            earliest: first.commit.lsn(),
            weight_bytes: commits.iter().map(Logged::weight_bytes).sum::<usize>() as u32,
            refers_to_patches: false,
        };
        let data = all().flat_map(|commit| commit.changes.inline()).map(|write| write.bytes);
        let Owner(owner) = Owner::of(volume);
        (about, frame::seal::<Self>(&fields, data.chain([&owner[..]])))
    }

    /// What the index says of the [rows](Self::rows) of these commits' block, if they have any.
    pub fn about_rows(commits: &[Logged]) -> Option<About> {
        let about = |Logged { commit, .. }: &Logged| {
            let (writes, lsn) = (commit.changes.inline(), commit.lsn());
            Some(About {
                first: Point { place: writes.pages().next()?.into(), lsn },
                last: Point { place: writes.pages().next_back()?.into(), lsn },
                earliest: lsn,
                weight_bytes: (writes.len() * Row::OVERHEAD_BYTES + writes.data_bytes()) as u32,
                refers_to_patches: false,
            })
        };
        commits.iter().filter_map(about).reduce(|all, next| About {
            first: all.first.min(next.first),
            last: all.last.max(next.last),
            weight_bytes: all.weight_bytes + next.weight_bytes,
            ..all
        })
    }

    /// A block's inline writes, by page and LSN.
    pub fn rows(plain: &Bytes) -> Option<(Vec<Row>, Option<Owner>)> {
        let (Fields { first, records, .. }, mut data) = Data::after(plain)?;
        let mut rows = Vec::new();
        for (lsn, record) in (first.lsn.0..=u64::MAX).zip(records) {
            for ((page, offset, len), pushed) in record.body.shapes()? {
                let write =
                    Write { page, offset, data: data.take(offset.checked_add(pushed)?, len)? };
                rows.extend(Row::pushing(Lsn(lsn), write, pushed));
            }
        }
        rows.sort_by_cached_key(|row| row.page);
        Some((rows, data.owner()))
    }
}

impl Body<'_> {
    /// The page, offset and length of each write that the block holds, and the bytes that it pushes.
    fn shapes(&self) -> Option<impl Iterator<Item = ((PageNo, u16, u16), u16)> + Clone> {
        let (shapes, pushed) = match self {
            Self::Inline(shapes) => (shapes, &[][..]),
            Self::Shifted(shapes, pushed) => (shapes, &pushed[..]),
            Self::Paged(_) | Self::Bulk(_) | Self::Fork(_) => return None,
        };
        Some(shapes.iter().copied().zip(pushed.iter().copied().chain(std::iter::repeat(0))))
    }

    fn decode(self, data: &mut Data) -> Option<(Changes, Option<Box<Paged>>)> {
        let (changes, paged) = match self {
            Self::Inline(_) | Self::Shifted(..) => {
                let shapes = self.shapes()?;
                let all =
                    data.take_all(shapes.clone().map(|((.., len), _)| usize::from(len)).sum())?;
                let writes = shapes.scan(&all[..], |rest, ((page, offset, len), pushed)| {
                    Some(Patch { page, offset, bytes: rest.split_off(..usize::from(len))?, pushed })
                });
                (Changes::Inline(Writes::pack(writes).ok()?), None)
            }
            Self::Paged(paged) => (Changes::default(), Some(Box::new(paged.into_owned()))),
            Self::Bulk(bulk) => (Changes::Bulk(bulk.into_owned().into()), None),
            Self::Fork(fork) => (Changes::Fork(fork.into_owned().into()), None),
        };
        let end = paged.as_ref().map_or(changes.end(), |paged| paged.pages.end());
        (end <= FORMAT_PAGES_MAX).then_some((changes, paged))
    }
}

impl Block for LogBlock {
    const KIND: u8 = b'L';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        let (fields, mut data): (Fields, _) = Data::after(plain)?;
        let mut commits: Vec<Logged> = Vec::with_capacity(fields.records.len());
        for ((record, digest), id) in fields.records.into_iter().zip(fields.digests).zip(fields.ids)
        {
            let (changes, paged) = record.body.decode(&mut data)?;
            let (head, page_count_before) = match commits.last().map(|last| &last.commit.head) {
                None => (fields.first, fields.page_count_before),
                Some(before) => {
                    let content = paged.as_ref().map_or_else(|| changes.content(), |p| p.content);
                    let time = Timestamp(before.time.0.checked_add(record.delay)?);
                    (
                        before.next(content, record.page_count, record.deleted, time),
                        before.page_count,
                    )
                }
            };
            let (id, digest, attributes) =
                (id.parse().ok()?, u64::from_le_bytes(digest), record.attributes.into_owned());
            let commit =
                Arc::new(Commit { head, page_count_before, id, digest, attributes, changes });
            commits.push(Logged { commit, paged });
        }
        (!commits.is_empty()).then_some(Self(commits, data.owner()))
    }

    fn owner(&self) -> Option<Owner> {
        self.1
    }

    fn weight_bytes(&self) -> usize {
        self.0.iter().map(Logged::weight_bytes).sum()
    }
}
