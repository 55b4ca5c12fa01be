//! The next message of a stream of feeds, and what each open feed may add to it.

use std::task::{Context, Poll, Waker, ready};
use std::{mem, sync::Arc};

use bytes::Bytes;
use fencepost_core::{Commit, Error};
use fencepost_proto::{FeedBatch, FeedShare};
use fencepost_service::Offer;
use prost::Message;
use rustc_hash::FxHashMap;

use crate::api::{Caller, Delivery, Detail, Part, RowPart, Step};
use crate::grpc::feed::{cursors, encoded_event, trouble};
use crate::observe::Watch;

/// With the largest event on top, a message stays under gRPC's usual 4 MiB.
const MESSAGE_BYTES: usize = 256 << 10;
/// The same for a commit that is being offered to one feed after another.
const OFFERED_MESSAGE_BYTES: usize = 4 * MESSAGE_BYTES;
/// What each step of a feed costs in credit beside its bytes, for the client's queue.
const STEP_BYTES: usize = 128;
/// What a step adds to a message at most, beside its event.
const PLACE_BYTES: usize = 32;

#[derive(Default)]
pub struct Outbox {
    batch: Batch,
    feeds: FxHashMap<u64, Open>,
}

struct Open {
    credit_bytes: i64,
    form: Form,
    /// A commit's parts come in a row, so no other volume's commit may be offered meanwhile.
    is_inside_commit: bool,
    /// Once the feed has started: what wakes it for credit or its closing, and what notes its progress.
    started: Option<(Waker, Arc<Watch>)>,
}

/// How a feed wants its events.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Form {
    pub detail: Detail,
    pub is_packed: bool,
    pub has_rows: bool,
}

#[derive(Default)]
struct Batch {
    message: FeedBatch,
    bytes: usize,
    /// Where in the message each whole commit is. Holding its part keeps the key's addresses unique.
    places: FxHashMap<EventKey, (u32, Part)>,
}

/// A form, and the addresses of a commit and of its rows.
type EventKey = (Form, usize, usize);

impl Outbox {
    pub fn has_room(&self) -> bool {
        self.batch.bytes < MESSAGE_BYTES
    }

    /// Half of each message is for the feeds themselves, or on a full link they would never get to send.
    pub fn has_room_for_offers(&self) -> bool {
        self.batch.bytes < MESSAGE_BYTES / 2
    }

    /// The feed starts without credit. It takes room, as its refusal will wait for a message too.
    pub fn open(&mut self, number: u64, form: Form) {
        self.batch.bytes += size_of::<FeedShare>();
        self.feeds
            .insert(number, Open { credit_bytes: 0, form, is_inside_commit: false, started: None });
    }

    pub fn add_credit(&mut self, number: u64, bytes: u32) {
        let Some(feed) = self.feeds.get_mut(&number) else { return };
        if feed.credit_bytes <= 0 {
            feed.wake();
        }
        feed.credit_bytes = feed.credit_bytes.saturating_add(bytes.into());
    }

    pub fn close(&mut self, number: u64) {
        self.feeds.remove(&number).inspect(Open::wake);
    }

    /// Adds a feed's last share.
    pub fn end(&mut self, number: u64, error: Option<Error>) {
        let failure = error.map(Into::into);
        let share = FeedShare { number, ended: true, failure, ..FeedShare::default() };
        self.batch.bytes += share.encoded_len().max(size_of::<FeedShare>());
        self.batch.message.shares.push(share);
        self.close(number);
    }

    pub fn take_message(&mut self) -> Option<FeedBatch> {
        self.batch.places.clear();
        self.batch.bytes = 0;
        Some(mem::take(&mut self.batch.message)).filter(|message| !message.shares.is_empty())
    }

    /// Adds the first of these commits to a feed that is current, and says how many.
    pub fn take_offer(
        &mut self,
        Offer { feed: number, volume, commits }: Offer,
        caller: &Caller,
    ) -> usize {
        let Some(feed) = self.feeds.get_mut(&number).filter(|it| !it.is_inside_commit) else {
            return 0;
        };
        let (batch, mut share) = (&mut self.batch, FeedShare { number, ..FeedShare::default() });
        for commit in commits {
            if share.bytes as i64 >= feed.credit_bytes || batch.bytes >= OFFERED_MESSAGE_BYTES {
                break;
            }
            let place = batch.find(key(feed.form, commit, None)).or_else(|| {
                let part = Part::whole(volume, commit, feed.form.detail)?;
                let rows = match feed.form.has_rows {
                    true => Some(caller.attached_rows(volume, commit)?),
                    false => None,
                };
                Some(batch.place_of(part, rows.as_deref(), feed.form))
            });
            let Some(place) = place else { break };
            batch.add_step(&mut share, Some(place));
        }
        let taken = share.events.len();
        if let (Some((_, watch)), Some(last)) = (&feed.started, commits[..taken].last()) {
            watch.sent(volume, last.lsn(), taken);
        }
        batch.add_share(share, feed);
        taken
    }

    /// Adds what a feed has ready. It is done when the feed has ended or been closed.
    pub fn poll_feed(
        &mut self,
        number: u64,
        steps: &mut Delivery,
        cx: &mut Context<'_>,
    ) -> Poll<()> {
        let Some(feed) = self.feeds.get_mut(&number) else { return Poll::Ready(()) };
        feed.started.get_or_insert_with(|| (cx.waker().clone(), steps.watch.clone()));
        let (batch, mut share) = (&mut self.batch, FeedShare { number, ..FeedShare::default() });
        let ending = loop {
            if share.bytes as i64 >= feed.credit_bytes {
                break Poll::Pending;
            }
            // A feed that is behind gives way to the others.
            if share.bytes >= steps.batch_bytes() as u64 || batch.bytes >= MESSAGE_BYTES {
                cx.waker().wake_by_ref();
                break Poll::Pending;
            }
            let Poll::Ready(step) = steps.poll_step(cx) else { break Poll::Pending };
            let place = match step {
                None => break Poll::Ready(None),
                Some(Step::Failed(error)) => break Poll::Ready(Some(error)),
                Some(Step::Heartbeat) => None,
                Some(Step::Started(started, snapshots)) => {
                    share.started = cursors(&started, &snapshots);
                    batch.bytes += share.encoded_len();
                    None
                }
                Some(Step::Trouble(volume, error)) => {
                    Some(batch.add_event(trouble(volume, error).encode_to_vec().into()))
                }
                Some(Step::Part(part)) => {
                    feed.is_inside_commit = part.more;
                    Some(batch.place_of(part, None, feed.form))
                }
            };
            batch.add_step(&mut share, place);
        };
        batch.add_share(share, feed);
        self.end(number, ready!(ending));
        Poll::Ready(())
    }
}

impl Open {
    fn wake(&self) {
        self.started.iter().for_each(|(waker, _)| waker.wake_by_ref());
    }
}

impl Batch {
    fn find(&self, key: EventKey) -> Option<u32> {
        self.places.get(&key).map(|(place, _)| *place)
    }

    /// Encodes a part, unless another feed has put the same into this message.
    fn place_of(&mut self, part: Part, attached_rows: Option<&[u8]>, form: Form) -> u32 {
        let key = part.is_whole_commit().then(|| key(form, &part.commit, part.rows.as_ref()));
        key.and_then(|key| self.find(key)).unwrap_or_else(|| {
            let place = self.add_event(encoded_event(&part, attached_rows, form.is_packed));
            self.places.extend(key.map(|key| (key, (place, part))));
            place
        })
    }

    fn add_event(&mut self, event: Bytes) -> u32 {
        self.bytes += event.len();
        self.message.events.push(event);
        self.message.events.len() as u32 - 1
    }

    /// `place` is that of the step's event, if it has one.
    fn add_step(&mut self, share: &mut FeedShare, place: Option<u32>) {
        let event_bytes = place.map_or(0, |place| self.message.events[place as usize].len());
        share.events.extend(place);
        share.bytes += (STEP_BYTES + event_bytes) as u64;
        self.bytes += PLACE_BYTES;
    }

    fn add_share(&mut self, share: FeedShare, feed: &mut Open) {
        if share.bytes > 0 {
            feed.credit_bytes -= share.bytes as i64;
            self.message.shares.push(share);
        }
    }
}

fn key(form: Form, commit: &Arc<Commit>, rows: Option<&Arc<RowPart>>) -> EventKey {
    (form, Arc::as_ptr(commit).addr(), rows.map_or(0, |rows| Arc::as_ptr(rows).addr()))
}
