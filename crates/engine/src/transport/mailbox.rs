//! A connection made of objects, for a node that reaches the bucket and no peer.
//!
//! The node announces it in the lane's inbox, which the sequencer polls. Each direction is then a
//! run of numbered letters. All of it lies in one epoch's folder, so that no other sequencer reads
//! a letter again, and is collected with that epoch.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::{Race, Store, envelope::Stored};
use fencepost_core::{Error, Lane, Result};
use fencepost_log::{Epoch, Manifest};
use fencepost_service::Connection;
use fencepost_wire::encoding::Added;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, SinkExt, StreamExt, channel::mpsc, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::backoff::{crowd, pause};
use super::{Hello, Versions, encode, runs::end_of_run, take};

/// Letters leave at most this often, as each costs a put.
const LETTER_GAP: Duration = Duration::from_millis(60);
/// A letter waits this long for more frames. They come in bursts, and the next letter is a gap away.
const GATHER_TIME: Duration = Duration::from_millis(10);
const LETTER_FRAMES_MAX: usize = 64;
/// A letter is looked for this often, with this many reads under way at most.
const POLL_GAP: Duration = Duration::from_millis(25);
const POLLS_MAX: usize = 3;
/// A reader that is behind asks for up to this many letters after the next. That keeps up with a
/// store whose reads take as long as this many gaps between letters.
const READ_AHEAD_MAX: u64 = 7;
/// Reads of the bucket are dear, so each of a node's mailboxes counts as so many askers. Past this
/// many mailboxes, slower polls would make their links fall silent.
const ASKERS_PER_MAILBOX: usize = 8;
const COUNTED_MAX: usize = 32;
/// Letters that have been read are deleted in batches of this many.
const DELETE_LETTERS: u64 = 200;

/// A node that has lost this many races for the inbox pauses before each further one.
const RACES_UNPAUSED: u64 = 4;
/// A sequencer reads its inbox in order, and gets this long for each further entry.
const ENTRY_TIME: Duration = Duration::from_millis(100);

/// Counts a node's open mailboxes, by its clones.
#[derive(Clone, Default)]
pub struct Mailboxes(Arc<()>);

impl Mailboxes {
    fn poll_gap(&self, waited: Duration) -> Duration {
        let open = Arc::strong_count(&self.0) - 1;
        pause(POLL_GAP, crowd(open.min(COUNTED_MAX) * ASKERS_PER_MAILBOX), waited)
    }
}

/// A connection that has been announced.
pub struct Rung {
    pub connection: Connection,
    /// How long the put that announced it took.
    pub put_time: Duration,
    /// How long the sequencer may need for the entries before it.
    pub read_after: Duration,
}

/// An entry of a lane's inbox.
#[derive(Serialize, Deserialize)]
struct Ring {
    /// The oldest version that the node speaks. One that its peers refuse for that comes here next.
    oldest: u32,
    mailbox: u64,
    /// A [`Hello`] of that version.
    hello: Bytes,
    /// Releases up to 0.4 spoke one version, and their rings end before this.
    newest: Added<u32>,
}

impl Ring {
    fn new(mailbox: u64, hello: &Hello) -> Self {
        let Versions { oldest, newest } = hello.versions;
        Self { oldest, mailbox, hello: encode(hello), newest: Added(newest) }
    }

    fn hello(&self, key: &str) -> Result<Hello> {
        let versions = Versions { oldest: self.oldest, newest: self.newest.0.max(self.oldest) };
        if let Err(why) = Versions::SPOKEN.agree(versions) {
            tracing::warn!("a node that rang through the bucket is refused, as this one {why}");
            return Err(Error::damaged(key, why));
        }
        take(&self.hello).ok_or_else(|| Error::damaged(key, "its greeting does not decode"))
    }
}

impl Stored for Ring {
    const KIND: [u8; 4] = *b"FPIN";
    /// A sequencer of any release must get past it, as that shows the sender that it lives.
    const VERSION: Option<u16> = Some(1);
}

/// Some frames. A letter with none ends the connection, so that its reader stops polling.
#[derive(Serialize, Deserialize)]
struct Letter(Vec<Bytes>);

impl Stored for Letter {
    const KIND: [u8; 4] = *b"FPML";
}

/// Announces a new connection to the sequencer that the manifest names. It tells `crowded` if many
/// others have rung first.
pub async fn ring(
    store: &Store,
    mailboxes: &Mailboxes,
    manifest: &Manifest,
    hello: Hello,
    crowded_pause: Duration,
    crowded: &Notify,
) -> Result<Rung> {
    let (lane, epoch, mailbox) = (manifest.lane, manifest.epoch, store.host().random());
    let ring = Ring::new(mailbox, &hello).seal();
    // An error ends the attempt: in two entries, the mailbox would be read twice.
    let (mut entry, mut began) = (manifest.inbox, Instant::now());
    while let Race::Lost(_) = store.create(&epoch.inbox_key(lane, entry), ring.clone()).await? {
        entry += 1;
        // When many nodes ring at once, racing for each entry costs the square of their number.
        if entry > manifest.inbox + RACES_UNPAUSED {
            crowded.notify_one();
            sleep(store.host().jitter(crowded_pause)).await;
            entry = end_of_run(store, entry, |entry| epoch.inbox_key(lane, entry)).await?;
        }
        began = Instant::now();
    }
    let (up, down) = (folder(lane, epoch, mailbox, "up"), folder(lane, epoch, mailbox, "down"));
    let read_after = ENTRY_TIME * entry.saturating_sub(manifest.inbox + RACES_UNPAUSED) as u32;
    Ok(Rung { connection: open(store, mailboxes, up, down), put_time: began.elapsed(), read_after })
}

/// The connection announced in one entry of the inbox, if that is there yet.
pub async fn answer(
    store: &Store,
    mailboxes: &Mailboxes,
    lane: Lane,
    epoch: Epoch,
    entry: u64,
) -> Result<Option<(Hello, Connection)>> {
    let key = epoch.inbox_key(lane, entry);
    let Some((ring, _)) = store.load::<Ring>(&key).await? else { return Ok(None) };
    let [down, up] = ["down", "up"].map(|way| folder(lane, epoch, ring.mailbox, way));
    Ok(Some((ring.hello(&key)?, open(store, mailboxes, down, up))))
}

fn folder(lane: Lane, epoch: Epoch, mailbox: u64, direction: &str) -> String {
    format!("{}mail/{mailbox:016x}/{direction}/", epoch.folder(lane))
}

fn letter_key(folder: &str, number: u64) -> String {
    format!("{folder}{number:012}")
}

fn open(store: &Store, mailboxes: &Mailboxes, outgoing: String, incoming: String) -> Connection {
    let (sink, frames) = mpsc::channel(LETTER_FRAMES_MAX);
    store.host().detach(write(store.clone(), outgoing, frames));
    let letters =
        stream::unfold(Reader::new(store, mailboxes, incoming), |mut reader| async move {
            let Letter(frames) = reader.next().await.ok()?;
            (!frames.is_empty()).then(|| (stream::iter(frames), reader))
        });
    Connection {
        sink: Box::pin(sink.sink_map_err(io::Error::other)),
        stream: letters.flatten().boxed(),
    }
}

async fn write(store: Store, folder: String, mut frames: mpsc::Receiver<Bytes>) {
    for number in 0.. {
        let first = frames.next().await;
        sleep(GATHER_TIME).await;
        let more = std::iter::from_fn(|| frames.next().now_or_never().flatten());
        let letter = Letter(first.into_iter().chain(more).take(LETTER_FRAMES_MAX).collect());
        let is_last = letter.0.is_empty();
        let (store, key) = (store.clone(), letter_key(&folder, number));
        // A letter that fails leaves a gap, at which the reader stops and the link falls silent.
        store.host().clone().detach(async move { drop(store.create(&key, letter.seal()).await) });
        if is_last {
            return;
        }
        sleep(LETTER_GAP - GATHER_TIME).await;
    }
}

/// Reads one direction's letters in order.
struct Reader {
    store: Store,
    mailboxes: Mailboxes,
    folder: String,
    /// The letter to hand out next.
    next: u64,
    /// How many letters after the next to ask for. It grows while letters are there at the first
    /// try, and falls to 0 on a quiet link, where reading ahead would only cost requests.
    read_ahead: u64,
    reads: FuturesUnordered<BoxFuture<'static, (u64, Result<Option<Letter>>)>>,
    /// The letters that `reads` are for, each once for each read.
    asked: Vec<u64>,
    arrived: BTreeMap<u64, Letter>,
}

impl Reader {
    fn new(store: &Store, mailboxes: &Mailboxes, folder: String) -> Self {
        Self {
            store: store.clone(),
            mailboxes: mailboxes.clone(),
            folder,
            next: 0,
            read_ahead: 0,
            reads: FuturesUnordered::new(),
            asked: Vec::new(),
            arrived: BTreeMap::new(),
        }
    }

    async fn next(&mut self) -> Result<Letter> {
        self.delete_old_letters();
        let mut ticks = interval(self.mailboxes.poll_gap(Duration::ZERO));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (began, mut had_to_wait) = (Instant::now(), false);
        loop {
            if let Some(letter) = self.arrived.remove(&self.next) {
                self.next += 1;
                self.read_ahead = match had_to_wait {
                    true => self.read_ahead / 2,
                    false => READ_AHEAD_MAX.min(self.read_ahead + 1),
                };
                return Ok(letter);
            }
            tokio::select! {
                biased;
                Some((number, found)) = self.reads.next() => {
                    let place = self.asked.iter().position(|asked| *asked == number);
                    self.asked.swap_remove(place.expect("each read is noted"));
                    match found? {
                        Some(letter) if number >= self.next => drop(self.arrived.insert(number, letter)),
                        Some(_) => {}
                        None => had_to_wait |= number == self.next,
                    }
                }
                _ = ticks.tick() => {
                    self.poll(had_to_wait);
                    ticks.reset_after(self.mailboxes.poll_gap(began.elapsed()));
                }
            }
        }
    }

    /// Asks for the next letter once more. Until that is found missing, also for those after it.
    fn poll(&mut self, is_missing: bool) {
        for number in self.next..=self.next + if is_missing { 0 } else { self.read_ahead } {
            let reads = self.asked.iter().filter(|asked| **asked == number).count();
            let reads_max = if number == self.next { POLLS_MAX } else { 1 };
            if reads < reads_max && !self.arrived.contains_key(&number) {
                self.ask(number);
            }
        }
    }

    fn ask(&mut self, number: u64) {
        let (store, key) = (self.store.clone(), letter_key(&self.folder, number));
        let read = async move { Ok(store.load(&key).await?.map(|(letter, _)| letter)) };
        self.reads.push(read.map(move |found| (number, found)).boxed());
        self.asked.push(number);
    }

    fn delete_old_letters(&self) {
        if self.next > 0 && self.next.is_multiple_of(DELETE_LETTERS) {
            let read = self.next - DELETE_LETTERS..self.next;
            let keys: Vec<_> = read.map(|number| letter_key(&self.folder, number)).collect();
            let store = self.store.clone();
            self.store.host().detach(async move { drop(store.delete(&keys).await) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::{Path, decode};

    #[test]
    fn many_mailboxes_share_the_polls_of_a_few() {
        let node = Mailboxes::default();
        let gap_ms = |open| vec![node.clone(); open][0].poll_gap(Duration::ZERO).as_millis();
        assert_eq!([1, 4, 16, 400].map(gap_ms), [25, 25, 100, 200]);
    }

    #[test]
    fn a_greeting_is_read_only_if_a_version_is_shared() {
        let ring = |oldest, newest| {
            let (versions, from) = (Versions { oldest, newest }, "a".into());
            Ring::new(
                7,
                &Hello {
                    versions,
                    lane: Lane::FIRST,
                    from,
                    path: Path::Inbox,
                    zone: Default::default(),
                },
            )
        };
        let Versions { oldest, newest } = Versions::SPOKEN;
        for shared in [ring(oldest, newest), ring(oldest - 1, oldest), ring(newest, newest + 1)] {
            assert_eq!(shared.hello("key").unwrap().from, "a");
        }
        assert_eq!(ring(oldest, newest).seal()[4..6], [1, 0], "release 0.1 reads its envelope");
        let refusal = ring(newest + 1, newest + 2).hello("key").unwrap_err();
        assert!(refusal.to_string().contains("upgrade the older node"), "{refusal}");
    }

    #[test]
    fn this_release_and_those_before_read_the_version_in_each_others_rings() {
        type OldRing = (u32, u64, Bytes);
        let new = Ring { oldest: 5, mailbox: 7, hello: "hi".into(), newest: Added(6) };
        assert_eq!(decode::<OldRing>(&encode(&new)), Some((5, 7, "hi".into())));
        let old: OldRing = (4, 7, "hi".into());
        let refusal = decode::<Ring>(&encode(&old)).unwrap().hello("key").unwrap_err();
        assert!(refusal.to_string().contains("not 4; upgrade the older node"), "{refusal}");
    }
}
