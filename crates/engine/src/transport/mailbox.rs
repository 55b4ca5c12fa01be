//! A connection made of objects, for a node that reaches the bucket and no peer.
//!
//! The node announces it in the lane's inbox, which the sequencer polls. Each direction is then a
//! run of numbered letters. All of it lies in one epoch's folder, so that no other sequencer reads
//! a letter again, and is collected with that epoch.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_bucket::{Race, Store, envelope::Stored};
use fencepost_core::{Error, Lane, Result};
use fencepost_log::{Epoch, Manifest};
use fencepost_service::{Connection, PEER_PROTOCOL};
use futures::{SinkExt, StreamExt, channel::mpsc, stream, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::{Hello, decode, encode};
use crate::config::Env;

/// Letters leave at most this often, so that a reader who takes one at a time keeps up.
const LETTER_GAP: Duration = Duration::from_millis(60);
const LETTER_FRAMES_MAX: usize = 64;
/// A letter is looked for this often, with this many reads under way at most.
const POLL_GAP: Duration = Duration::from_millis(25);
const POLLS_MAX: usize = 3;
/// A node polls this many mailboxes at that pace. More share it, each up to this many times slower.
const MAILBOXES_AT_PACE: usize = 4;
const SLOWDOWN_MAX: usize = 8;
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
    fn poll_gap(&self) -> Duration {
        let open = Arc::strong_count(&self.0) - 1;
        POLL_GAP * open.div_ceil(MAILBOXES_AT_PACE).clamp(1, SLOWDOWN_MAX) as u32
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
    /// A node that its peers refuse for its protocol comes here next.
    protocol: u32,
    mailbox: u64,
    /// A [`Hello`] of that protocol.
    hello: Bytes,
}

impl Ring {
    fn hello(&self, key: &str) -> Result<Hello> {
        if self.protocol != PEER_PROTOCOL {
            let reason = format!(
                "a node speaks peer protocol {}, and this one {PEER_PROTOCOL}; upgrade the older node",
                self.protocol
            );
            tracing::warn!("{reason}");
            return Err(Error::damaged(key, reason));
        }
        decode(&self.hello).ok_or_else(|| Error::damaged(key, "its greeting does not decode"))
    }
}

impl Stored for Ring {
    const KIND: [u8; 4] = *b"FPIN";
}

#[derive(Serialize, Deserialize)]
struct Letter(Vec<Bytes>);

impl Stored for Letter {
    const KIND: [u8; 4] = *b"FPML";
}

/// Announces a new connection to the sequencer that the manifest names.
pub async fn ring(
    env: &Env,
    manifest: &Manifest,
    hello: Hello,
    crowded_pause: Duration,
) -> Result<Rung> {
    let store = &env.store;
    let (lane, epoch, mailbox) = (manifest.lane, manifest.epoch, store.host().random());
    let ring = Ring { protocol: PEER_PROTOCOL, mailbox, hello: encode(&hello) }.seal();
    // An error ends the attempt: in two entries, the mailbox would be read twice.
    let (mut entry, mut began) = (manifest.inbox, Instant::now());
    while let Race::Lost(_) = store.create(&inbox_key(lane, epoch, entry), ring.clone()).await? {
        // When many nodes ring at once, racing for each entry costs the square of their number.
        if entry >= manifest.inbox + RACES_UNPAUSED {
            sleep(store.host().jitter(crowded_pause)).await;
        }
        (entry, began) = (entry + 1, Instant::now());
    }
    let (up, down) = (folder(lane, epoch, mailbox, "up"), folder(lane, epoch, mailbox, "down"));
    let read_after = ENTRY_TIME * entry.saturating_sub(manifest.inbox + RACES_UNPAUSED) as u32;
    Ok(Rung { connection: open(env, up, down), put_time: began.elapsed(), read_after })
}

/// The connection announced in one entry of the inbox, if that is there yet.
pub async fn answer(
    env: &Env,
    lane: Lane,
    epoch: Epoch,
    entry: u64,
) -> Result<Option<(Hello, Connection)>> {
    let key = inbox_key(lane, epoch, entry);
    let Some((ring, _)) = env.store.load::<Ring>(&key).await? else { return Ok(None) };
    let [down, up] = ["down", "up"].map(|way| folder(lane, epoch, ring.mailbox, way));
    Ok(Some((ring.hello(&key)?, open(env, down, up))))
}

fn inbox_key(lane: Lane, epoch: Epoch, entry: u64) -> String {
    format!("{}inbox/{entry:012}", epoch.folder(lane))
}

fn folder(lane: Lane, epoch: Epoch, mailbox: u64, direction: &str) -> String {
    format!("{}mail/{mailbox:016x}/{direction}/", epoch.folder(lane))
}

fn letter_key(folder: &str, number: u64) -> String {
    format!("{folder}{number:012}")
}

fn open(env: &Env, outgoing: String, incoming: String) -> Connection {
    let (sink, frames) = mpsc::channel(LETTER_FRAMES_MAX);
    env.host.detach(write(env.store.clone(), outgoing, frames));
    let start = (env.store.clone(), env.mailboxes.clone(), incoming, 0);
    let letters = stream::unfold(start, |(store, all, folder, number)| async move {
        let letter = read(&store, &folder, number, all.poll_gap()).await.ok()?;
        Some((stream::iter(letter.0), (store, all, folder, number + 1)))
    });
    Connection {
        sink: Box::pin(sink.sink_map_err(io::Error::other)),
        stream: letters.flatten().boxed(),
    }
}

async fn write(store: Store, folder: String, frames: mpsc::Receiver<Bytes>) {
    let mut letters = frames.ready_chunks(LETTER_FRAMES_MAX).zip(stream::iter(0..));
    while let Some((frames, number)) = letters.next().await {
        let (store, key) = (store.clone(), letter_key(&folder, number));
        // A letter that fails leaves a gap, at which the reader stops and the link falls silent.
        store
            .host()
            .clone()
            .detach(async move { drop(store.create(&key, Letter(frames).seal()).await) });
        sleep(LETTER_GAP).await;
    }
}

async fn read(store: &Store, folder: &str, number: u64, gap: Duration) -> Result<Letter> {
    if number > 0 && number.is_multiple_of(DELETE_LETTERS) {
        let keys: Vec<_> =
            (number - DELETE_LETTERS..number).map(|n| letter_key(folder, n)).collect();
        let store = store.clone();
        store.host().clone().detach(async move { drop(store.delete(&keys).await) });
    }
    let (key, mut polls) = (letter_key(folder, number), FuturesUnordered::new());
    let mut ticks = interval(gap);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(found) = polls.next() => {
                if let Some((letter, _)) = found? {
                    return Ok(letter);
                }
            }
            _ = ticks.tick(), if polls.len() < POLLS_MAX => polls.push(store.load(&key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::Path;

    #[test]
    fn many_mailboxes_share_the_polls_of_a_few() {
        let node = Mailboxes::default();
        let gap_ms = |open| vec![node.clone(); open][0].poll_gap().as_millis();
        assert_eq!([1, 4, 16, 400].map(gap_ms), [25, 25, 100, 200]);
    }

    #[test]
    fn a_greeting_is_read_only_in_this_protocol() {
        let hello = Hello { lane: Lane::FIRST, from: "a".into(), path: Path::Inbox, onward: None };
        let ring = |protocol| Ring { protocol, mailbox: 7, hello: encode(&hello) };
        assert_eq!(ring(PEER_PROTOCOL).hello("key").unwrap().from, "a");
        let refusal = ring(PEER_PROTOCOL + 1).hello("key").unwrap_err();
        assert!(refusal.to_string().contains("upgrade the older node"), "{refusal}");
    }
}
