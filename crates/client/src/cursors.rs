//! How far a feed has delivered, and the check that each event follows on. No I/O.

use fencepost_proto as proto;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Checksum, Cursor, ErrorKind, Event, Lsn, PAGE_BYTES, PageNo, Trouble, VolumeName};

pub struct Cursors {
    volumes: FxHashMap<VolumeName, Progress>,
    /// A volume with this prefix that has no cursor was made after the feed started.
    prefix: Option<String>,
    troubles: FxHashMap<VolumeName, Trouble>,
    /// The volumes whose last event was not its commit's last.
    unfinished: FxHashSet<VolumeName>,
    /// Whether the last trouble came after parts of its volume's commit.
    pub has_discarded_parts: bool,
    /// Rises whenever a cursor moves.
    pub moves: u64,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The last commit delivered whole.
    after: Cursor,
    /// The byte of the volume up to which parts of the next commit have been delivered.
    part_end: u64,
    /// How many of that commit's rows have been delivered, and how many this stream has brought.
    rows_delivered: usize,
    rows_received: usize,
    /// The checksum after that commit, while only parts of it have been delivered.
    part_checksum: Option<Checksum>,
    /// Whether a commit was delivered, and left the volume in being.
    seen_alive: bool,
    /// Set while a snapshot is due: its LSN, or 0 before its first part.
    snapshot: Option<Lsn>,
    /// Whether it may have no other snapshot than that, which can be none.
    is_fixed: bool,
    /// [`Cursors::moves`] when `after` last moved.
    moved: u64,
}

impl Cursors {
    pub fn new(prefix: Option<String>) -> Self {
        let (volumes, troubles, unfinished) = Default::default();
        Self { volumes, prefix, troubles, unfinished, has_discarded_parts: false, moves: 0 }
    }

    /// Takes the cursors that a node starts from. It may add volumes, but move none.
    pub fn start(&mut self, started: Vec<proto::Cursor>, first: bool) -> Result<(), ErrorKind> {
        self.volumes.reserve(started.len().saturating_sub(self.volumes.len()));
        for cursor in started {
            let (volume, after) = cursor.parse()?;
            let after = after.unwrap_or_default();
            let progress = self.volumes.entry(volume.clone()).or_default();
            if !first && progress.after.lsn != after.lsn {
                return Err(gap(volume.as_str(), progress.after.lsn, after.lsn.next()));
            }
            if let Some(lsn) = cursor.snapshot.filter(|_| first) {
                (progress.snapshot, progress.is_fixed) = ((lsn > 0).then_some(Lsn(lsn)), true);
            }
            progress.rows_received = 0;
            progress.after =
                Cursor { checksum: progress.after.checksum.or(after.checksum), ..after };
        }
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&VolumeName, Cursor)> {
        self.volumes.iter().map(|(volume, cursor)| (volume, cursor.after))
    }

    pub fn len(&self) -> usize {
        self.volumes.len()
    }

    /// Those that have moved since [`Cursors::moves`] was this.
    pub fn moved_after(&self, moves: u64) -> impl Iterator<Item = (&VolumeName, Cursor)> {
        let moved = self.volumes.iter().filter(move |(_, cursor)| cursor.moved > moves);
        moved.map(|(volume, cursor)| (volume, cursor.after))
    }

    /// Counts a volume as moved, since its consumer may not have its cursor.
    pub fn note_named(&mut self, volume: &str) {
        self.moves += 1;
        self.volumes.get_mut(volume).into_iter().for_each(|cursor| cursor.moved = self.moves);
    }

    /// Lets each volume that is at 0 start with a snapshot.
    pub fn await_snapshots(&mut self, request: &proto::FollowRequest) -> Result<(), ErrorKind> {
        // A volume without a cursor starts at 0, unless the node took it to start from now.
        let given = request.cursors.iter().filter(|cursor| cursor.after() > 0).count();
        let moved = self.iter().filter(|(_, at)| at.lsn > Lsn::EMPTY).count();
        if moved > given && request.consumer.is_empty() {
            return Err(no_snapshots());
        }
        let new = self.volumes.values_mut().filter(|cursor| cursor.after.lsn == Lsn::EMPTY);
        new.filter(|cursor| !cursor.is_fixed).for_each(|cursor| cursor.snapshot = Some(Lsn::EMPTY));
        Ok(())
    }

    /// The same for one volume, if the feed has it. With `lsn` 0 it may be of any state.
    pub fn await_snapshot(&mut self, volume: &str, lsn: Lsn) {
        if let Some(cursor) = self.volumes.get_mut(volume).filter(|cursor| !cursor.is_fixed) {
            (cursor.snapshot, cursor.is_fixed) = (Some(lsn), lsn > Lsn::EMPTY);
        }
    }

    /// The LSN of the volume's snapshot, if one is due that cannot change.
    pub fn fixed_snapshot(&self, volume: &VolumeName) -> Option<Lsn> {
        self.volumes.get(volume).filter(|cursor| cursor.is_fixed)?.snapshot
    }

    /// The volumes that are inside a commit, each with the LSN before it.
    pub fn unfinished(&self) -> impl Iterator<Item = (&VolumeName, Lsn)> {
        self.unfinished.iter().map(|volume| (volume, self.volumes[volume].after.lsn))
    }

    /// Goes on inside the commits that an earlier feed had begun, and gives those that it does not have.
    pub fn succeed(&mut self, earlier: &Self) -> Vec<(VolumeName, Lsn)> {
        let mut cut = Vec::new();
        for (volume, after) in earlier.unfinished() {
            let begun = earlier.volumes[volume];
            match self.volumes.get_mut(volume) {
                Some(own) if (own.after.lsn, own.snapshot) == (after, begun.snapshot) => {
                    *own = Progress { rows_received: 0, ..begun };
                    self.unfinished.insert(volume.clone());
                }
                _ => cut.push((volume.clone(), after)),
            }
        }
        cut
    }

    /// The cursors from which another stream goes on.
    pub fn resumption(&self) -> Vec<proto::Cursor> {
        let cursor = |(name, progress): (&VolumeName, &Progress)| proto::Cursor {
            snapshot: progress.snapshot.map(|lsn| lsn.0),
            ..proto::Cursor::new(name.as_str(), Some(progress.after))
        };
        self.volumes.iter().map(cursor).collect()
    }

    pub fn troubles(&self) -> impl Iterator<Item = &Trouble> {
        self.troubles.values()
    }

    pub fn is_inside_commit(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn is_inside_commit_of_another(&self, volume: &str) -> bool {
        self.is_inside_commit() && !self.unfinished.contains(volume)
    }

    /// Takes a report of trouble, and returns it unless nothing of the volume came since the last.
    pub fn note_trouble(&mut self, volume: VolumeName, cause: ErrorKind) -> Option<Trouble> {
        let after = self.volumes.get(&volume).map_or(Lsn::EMPTY, |cursor| cursor.after.lsn);
        let trouble = Trouble { volume: volume.clone(), after, cause };
        self.has_discarded_parts = self.unfinished.remove(&volume);
        // The consumer discards the parts that it has, so all of them are due again.
        if let Some(progress) = self.volumes.get_mut(&volume) {
            let Progress { after, seen_alive, snapshot, is_fixed, moved, .. } = *progress;
            let snapshot = snapshot.map(|lsn| if is_fixed { lsn } else { Lsn::EMPTY });
            *progress =
                Progress { after, seen_alive, snapshot, is_fixed, moved, ..Progress::default() };
        }
        self.troubles.insert(volume, trouble.clone()).is_none().then_some(trouble)
    }

    /// Whether a node may rightly end the feed now.
    pub fn may_end(&self) -> bool {
        self.prefix.is_none() && !self.volumes.values().any(|cursor| cursor.seen_alive)
    }

    /// Moves the cursor past an event, and returns what is new in it.
    pub fn deliver(&mut self, mut event: Event) -> Result<Option<Event>, ErrorKind> {
        let has_prefix = |prefix: &String| event.volume.as_str().starts_with(prefix);
        let cursor = match self.volumes.get_mut(&event.volume) {
            Some(cursor) => cursor,
            None if self.prefix.as_ref().is_some_and(has_prefix) => {
                self.volumes.entry(event.volume.clone()).or_default()
            }
            None => return Err(ErrorKind::Unavailable("the feed has a stray volume".into())),
        };
        let is_snapshot = event.rows.origin == Some(crate::Origin::Snapshot);
        let is_due = match cursor.snapshot {
            Some(lsn) if is_snapshot => lsn == Lsn::EMPTY || lsn == event.head.lsn,
            Some(_) if cursor.is_fixed => return Err(no_snapshots()),
            _ => !is_snapshot && event.head.lsn == cursor.after.lsn.next(),
        };
        if !is_due {
            return Err(gap(event.volume.as_str(), cursor.after.lsn, event.head.lsn));
        }
        cursor.snapshot = is_snapshot.then_some(event.head.lsn);
        let repeated = cursor.rows_delivered - cursor.rows_received.min(cursor.rows_delivered);
        cursor.rows_received += event.rows.rows.len();
        if cursor.part_checksum.is_some() {
            // The cursor says nothing of this commit, which may itself have been lost.
            Cursor { lsn: event.head.lsn, checksum: cursor.part_checksum }
                .check(&event.volume, &event.head)?;
            drop_before(&mut event, cursor.part_end);
            event.rows.rows.drain(..repeated.min(event.rows.rows.len()));
            event.rows.schema.clear();
        }
        self.troubles.remove(&event.volume);
        if !event.more {
            self.unfinished.remove(&event.volume);
            self.moves += 1;
            *cursor = Progress {
                moved: self.moves,
                after: event.head.into(),
                seen_alive: !event.head.deleted,
                ..Progress::default()
            };
            return Ok(Some(event));
        }
        let written_end = event.writes.last().map(|last| byte(last.page, last.span().end));
        let end = written_end.unwrap_or(byte(event.pages.end(), 0));
        cursor.part_end = cursor.part_end.max(end);
        cursor.part_checksum = Some(event.head.checksum);
        cursor.rows_delivered += event.rows.rows.len();
        let has_rows = !(event.rows.rows.is_empty() && event.rows.schema.is_empty());
        if end != 0 || has_rows {
            self.unfinished.insert(event.volume.clone());
        }
        Ok((end != 0 || has_rows).then_some(event))
    }
}

/// After a reconnection a node sends the commit from its start, maybe in other parts.
fn drop_before(event: &mut Event, end: u64) {
    event.writes.retain(|write| byte(write.page, write.span().start) >= end);
    let first = (end / PAGE_BYTES as u64) as PageNo;
    event.pages = event.pages.runs().iter().map(|run| run.start.max(first)..run.end).collect();
}

fn byte(page: PageNo, offset: usize) -> u64 {
    u64::from(page) * PAGE_BYTES as u64 + offset as u64
}

/// A node of 0.2 ignores a request for a snapshot.
fn no_snapshots() -> ErrorKind {
    ErrorKind::Invalid("the node is too old to send a snapshot; upgrade the nodes first".into())
}

/// Another node may do better, so this counts as a passing failure.
fn gap(volume: &str, after: Lsn, found: Lsn) -> ErrorKind {
    ErrorKind::Unavailable(format!("the feed of {volume} went from LSN {after} to {found}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Head;

    impl Cursors {
        fn receive(&mut self, event: proto::Event) -> Result<Option<Event>, ErrorKind> {
            self.deliver(Event::decode(event.volume.parse()?, event)?)
        }
    }

    fn started(prefix: Option<&str>) -> Cursors {
        let mut cursors = Cursors::new(prefix.map(Into::into));
        cursors.start(vec![at("a", 4)], true).unwrap();
        cursors
    }

    fn at(volume: &str, after: u64) -> proto::Cursor {
        proto::Cursor::new(volume, Some(Lsn(after).into()))
    }

    fn event(volume: &str, lsn: u64) -> proto::Event {
        let state = Some(Head { lsn: Lsn(lsn), ..Head::default() }.into());
        proto::Event { volume: volume.into(), state, ..Default::default() }
    }

    #[test]
    fn a_skipped_repeated_or_stray_commit_is_not_delivered() {
        let mut cursors = started(Some("b"));
        for (volume, lsn) in [("a", 4), ("a", 6), ("b", 2), ("c", 1)] {
            assert!(cursors.receive(event(volume, lsn)).is_err(), "{volume} {lsn}");
        }
        for (volume, lsn) in [("a", 5), ("b", 1), ("a", 6)] {
            assert!(cursors.receive(event(volume, lsn)).unwrap().is_some());
        }
    }

    #[test]
    fn a_node_that_ignores_a_request_for_a_snapshot_is_refused() {
        let from_now = crate::Follow::new().volume("a", None).snapshot();
        assert_eq!(started(None).await_snapshots(&from_now.0), Err(no_snapshots()));
        let mut cursors = Cursors::new(None);
        cursors.start(vec![at("a", 0)], true).unwrap();
        cursors.await_snapshot("a", Lsn(3));
        assert_eq!(cursors.receive(event("a", 1)), Err(no_snapshots()));
    }

    #[test]
    fn a_worker_asks_for_the_same_snapshots_after_a_trouble_or_a_reconnection() {
        for (fixed, asked) in [(7, Some(7)), (0, None)] {
            let mut cursors = Cursors::new(None);
            cursors
                .start(vec![proto::Cursor { snapshot: Some(fixed), ..at("a", 0) }], true)
                .unwrap();
            cursors.await_snapshots(&Default::default()).unwrap();
            cursors.note_trouble("a".parse().unwrap(), ErrorKind::TooLarge("a row".into()));
            assert_eq!(cursors.resumption()[0].snapshot, asked);
        }
    }

    #[test]
    fn a_reconnection_moves_no_cursor() {
        let mut cursors = started(Some("b"));
        assert!(cursors.start(vec![at("a", 5)], false).is_err());
        assert!(cursors.start(vec![at("b", 3)], false).is_err());
        cursors.start(vec![at("a", 4), at("b", 0)], false).unwrap();
    }

    #[test]
    fn parts_that_come_again_in_other_sizes_are_delivered_once() {
        let spots = [(1, 0), (1, 10), (1, 11), (2, 0), (7, 3)];
        let writes =
            spots.map(|(page, at)| proto::Write { page, offset: Some(at), data: "x".into() });
        let part = |range: std::ops::Range<usize>| proto::Event {
            more: range.end < writes.len(),
            writes: writes[range].to_vec(),
            ..event("a", 5)
        };
        let mut cursors = started(None);
        let sent = [0..2, 0..1, 1..4, 0..5].map(|range| cursors.receive(part(range)).unwrap());
        assert_eq!(sent[1], None);
        let got = sent.into_iter().flatten().flat_map(|event| event.writes);
        assert_eq!(Vec::from_iter(got.map(|write| (write.page, write.offset.into()))), spots);
    }

    #[test]
    fn rows_that_come_again_after_a_reconnection_are_delivered_once() {
        let row = |number: usize| proto::Row {
            table: number.to_string(),
            key: Some(Default::default()),
            ..Default::default()
        };
        let part = |range: std::ops::Range<usize>| {
            let schema = Vec::from_iter(range.contains(&0).then(Default::default));
            let (more, columns, rows) =
                (range.end < 6, vec![Default::default()], range.map(row).collect());
            let rows = Some(proto::Rows { origin: 0, schema, columns, rows });
            proto::Event { more, rows, ..event("a", 5) }
        };
        let (mut cursors, mut got) = (started(None), Vec::new());
        for stream in [vec![0..2, 2..3], vec![0..1, 1..2], vec![0..4, 4..6]] {
            cursors.start(vec![at("a", 4)], false).unwrap();
            got.extend(
                stream.into_iter().filter_map(|range| cursors.receive(part(range)).unwrap()),
            );
        }
        let tables = got.iter().flat_map(|event| &event.rows.rows).map(|row| &*row.table);
        assert_eq!(String::from_iter(tables), "012345");
        assert_eq!(got.iter().flat_map(|event| &event.rows.schema).count(), 1);
    }

    #[test]
    fn a_commit_whose_parts_were_discarded_at_a_trouble_comes_whole() {
        let part = |rows: usize, more| {
            let row = proto::Row { key: Some(Default::default()), ..Default::default() };
            let (columns, rows) = (vec![Default::default()], vec![row; rows]);
            let rows = Some(proto::Rows { columns, rows, ..Default::default() });
            proto::Event { more, rows, ..event("a", 5) }
        };
        let mut cursors = started(None);
        for _ in 0..2 {
            assert!(cursors.receive(part(2, true)).unwrap().is_some());
            assert!(
                cursors
                    .note_trouble("a".parse().unwrap(), ErrorKind::TooLarge("a row".into()))
                    .is_some()
            );
            cursors.start(vec![at("a", 4)], false).unwrap();
        }
        assert_eq!(cursors.receive(part(3, false)).unwrap().unwrap().rows.rows.len(), 3);
    }

    #[test]
    fn parts_of_two_commits_with_one_lsn_are_not_joined() {
        let part = |end, checksum| proto::Event {
            state: Some(
                Head { lsn: Lsn(5), checksum: Checksum([checksum; 16]), ..Head::default() }.into(),
            ),
            pages: vec![proto::PageRun { start: 0, end }],
            more: true,
            ..event("a", 5)
        };
        let mut cursors = started(None);
        cursors.receive(part(3, 1)).unwrap();
        assert!(matches!(
            cursors.receive(part(5, 2)),
            Err(ErrorKind::Diverged { lsn: Lsn(5), .. })
        ));
    }

    #[test]
    fn page_numbers_that_come_again_are_delivered_once() {
        let part = |end, more| proto::Event {
            pages: vec![proto::PageRun { start: 0, end }],
            more,
            ..event("a", 5)
        };
        let mut cursors = started(None);
        cursors.receive(part(3, true)).unwrap();
        let rest = cursors.receive(part(5, false)).unwrap().unwrap();
        assert_eq!(Vec::from_iter(rest.pages.iter()), [3, 4]);
    }
}
