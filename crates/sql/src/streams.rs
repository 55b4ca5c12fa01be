//! What Hrana's streams keep between requests.
//!
//! A stream with no open transaction and no stored SQL lives in its baton alone. So it never
//! expires, and it survives the loss of its node.

use std::sync::Arc;

use fencepost_core::{Error, Head, VolumeName};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::limits::{IDLE_TIME_MAX, STREAMS_MAX};
use crate::meters::{METERS, Open};
use crate::patience::Patience;
use crate::session::Session;
use crate::source::Remote;
use crate::sqlite::{memory::Charge, out_of_memory};
use crate::words::only_roll_back;
use crate::{Failure, Request};

/// What a client sends in order to go on with a stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Baton {
    /// All that there is to the stream. Any node can go on with it.
    Free(Settings),
    /// This node holds it. The rest of the baton lets any node roll it back if it expires.
    Held {
        /// The random number under which it is held. Each is good for one request.
        number: u128,
        /// Its settings.
        settings: Settings,
        /// The state that its open transaction has shown, if that may not be saved.
        provisional: Option<Head>,
        /// Whether it has an open transaction.
        is_open: bool,
    },
}

impl Default for Baton {
    fn default() -> Self {
        Self::Free(Settings::AT_FIRST)
    }
}

/// What a connection is told of a stream before each request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub(crate) foreign_keys: bool,
    pub(crate) last_insert_rowid: i64,
}

impl Settings {
    const AT_FIRST: Self = Self { foreign_keys: true, last_insert_rowid: 0 };
}

#[derive(Clone)]
pub struct Stream {
    pub settings: Settings,
    /// Stored SQL, by its id.
    pub texts: FxHashMap<i32, Arc<str>>,
    pub text_bytes: usize,
    pub is_closed: bool,
    /// Set if it stands in for one that has expired, whose client has yet to roll back.
    pub expired: Option<Expired>,
}

/// What became of the state that an expired transaction has shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expired {
    OnSavedState,
    OnUnsavedState,
}

impl Stream {
    fn new(settings: Settings) -> Self {
        let texts = FxHashMap::default();
        Self { settings, texts, text_bytes: 0, is_closed: false, expired: None }
    }
}

struct Held {
    volume: VolumeName,
    stream: Stream,
    /// The connection with its open transaction.
    session: Option<Session>,
    since: Instant,
    _open: Option<Open>,
    _texts: Charge,
    _expiry: AbortOnDropHandle<()>,
}

#[derive(Clone, Default)]
pub struct Streams {
    held: Arc<Mutex<FxHashMap<u128, Held>>>,
    patience: Arc<Mutex<Patience>>,
}

impl Streams {
    /// A stream that has expired can still be rolled back. libSQL's Python client keeps its baton
    /// after an error, and has no other way to go on.
    pub async fn resume(
        &self,
        request: &Request,
        remote: &Remote,
    ) -> Result<(Stream, Option<Session>), Failure> {
        let (number, settings, provisional) = match request.baton {
            Baton::Free(settings) => return Ok((Stream::new(settings), None)),
            Baton::Held { number, settings, provisional, .. } => (number, settings, provisional),
        };
        let (mut held, now) = (self.held.lock().remove(&number), Instant::now());
        let expires_at = held.as_mut().and_then(|held| held.session.as_mut()?.expires_at());
        let is_in_time = expires_at.is_none_or(|end| now < end);
        let stream = match held.filter(|held| held.volume == request.volume && is_in_time) {
            Some(Held { stream, session, since, .. }) => {
                if expires_at.is_some() {
                    self.patience.lock().learn(&request.volume, now - since, now);
                }
                // One that has given way need not run again only to be rolled back.
                let has_given_way = session.as_ref().is_some_and(Session::has_given_way);
                if !has_given_way || !only_roll_back(&request.requests) {
                    return Ok((stream, session));
                }
                stream
            }
            None if only_roll_back(&request.requests) => Stream::new(settings),
            None => return Err(Failure::expired()),
        };
        let expired = match provisional {
            Some(state) if !remote.has_saved(state).await? => Expired::OnUnsavedState,
            _ => Expired::OnSavedState,
        };
        Ok((Stream { expired: Some(expired), ..stream }, None))
    }

    /// Refuses a request that would leave one stream too many. It comes before that commits.
    pub fn check_room(&self, stream: &Stream, is_open: bool) -> Result<Charge, Failure> {
        let mut texts = Charge::default();
        if stream.is_closed || (stream.texts.is_empty() && !is_open) {
            return Ok(texts);
        }
        if self.held.lock().len() >= STREAMS_MAX {
            let message = format!("this node has {STREAMS_MAX} open transactions; try again later");
            return Err(Error::Overloaded(message).into());
        }
        if texts.add(stream.text_bytes) { Ok(texts) } else { Err(out_of_memory()) }
    }

    /// Keeps what the next request needs. If that does not come, an open transaction first gives
    /// way to other writers, and is later rolled back.
    pub fn suspend(
        &self,
        volume: &VolumeName,
        stream: Stream,
        mut session: Option<Session>,
        texts: Charge,
    ) -> Option<Baton> {
        if stream.is_closed || (stream.texts.is_empty() && session.is_none()) {
            return (!stream.is_closed).then_some(Baton::Free(stream.settings));
        }
        let since = Instant::now();
        let expires_at =
            session.as_mut().and_then(Session::expires_at).unwrap_or(since + IDLE_TIME_MAX);
        let gives_way_at = since + self.patience.lock().of(volume, since);
        let provisional = session.as_mut().and_then(Session::provisional_state);
        let (settings, is_open) = (stream.settings, session.is_some());
        let _open = is_open.then(|| METERS.open());
        let (number, all, mut locked) = (rand::random(), self.held.clone(), self.held.lock());
        let _expiry = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep_until(gives_way_at.min(expires_at)).await;
            let turn =
                all.lock().get_mut(&number).and_then(|held| held.session.as_mut()?.give_way());
            METERS.gave_way.inc_by(turn.is_some().into());
            drop(turn);
            sleep_until(expires_at).await;
            let held = all.lock().remove(&number);
            METERS.expired.inc_by(held.is_some_and(|held| held.session.is_some()).into());
        }));
        locked.insert(
            number,
            Held { volume: volume.clone(), stream, session, since, _open, _texts: texts, _expiry },
        );
        Some(Baton::Held { number, settings, provisional, is_open })
    }
}
