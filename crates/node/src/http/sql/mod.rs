//! SQL over HTTP, in libSQL's protocol.

mod baton;
mod cursor;
pub mod diagnosis;
mod door;
mod draining;
mod forward;
mod ongoing;
mod overview;
mod packing;
mod past;
mod probe;
mod refusal;
mod replays;
mod requests;
mod results;
mod routes;
mod searched;
mod unanswered;

use std::{convert::Infallible, sync::Arc, sync::atomic::AtomicBool};

use axum::body::Body;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use fencepost_access::Keys;
use fencepost_bucket::{Store, again_if_unfit, leave_loop};
use fencepost_core::{Author, CommitId, Error, Lsn, VolumeName};
use fencepost_outcome::stream::Verb;
use fencepost_service::{At, Deferrable, Service};
use fencepost_sql::hrana::PipelineReqBody;
use fencepost_sql::reports::{self, AsReport};
use fencepost_sql::{
    Baton, Failure, Reply, Request, Runner, Terms, intent, limits::BODY_BYTES_MAX, plainly_writes,
    verb, will_write,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Duration, Instant, timeout};

use super::LSN_HEADER;
use super::request::{self, Params};
use crate::api::{Caller, stopping};
use crate::bounds::{
    Budget, Budgets, Hold, LOOP_BYTES_MAX, Priority, SMALL_BYTES_MAX, Starts, Ticket,
};
use crate::{Parts, PeerNetwork};
pub use door::Door;
pub use ongoing::goes_on;
pub use refusal::refuse_at;
use refusal::{Outline, refuse_unread};
use routes::Route;
pub use routes::{Usual, router, suits_loop, volume_in};
use searched::{BATON_KEY, SQL_KEY, Searched, first_field};
use unanswered::{Missing, Unanswered};

/// Names the node that ran a request.
const HOME_HEADER: &str = "fencepost-home";
/// How long a refusal waits to name the head.
const HEAD_TIME_MAX: Duration = Duration::from_secs(1);
/// A request with so many statements is no sale, and gives way to those, unless it may hold a lock.
const LONG_BATCH_STATEMENTS: usize = 256;
/// Answers on their way from other nodes take this part of the budget for transfers, on top of it.
const ARRIVING_SHARE: usize = 2;
/// A large answer goes to its connection in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;

/// What all SQL requests to one node share.
pub struct Sql {
    runner: Arc<Runner>,
    service: Arc<dyn Service>,
    store: Store,
    starts: Arc<Starts>,
    requests: Budget,
    address: String,
    keys: Keys,
    network: PeerNetwork,
    is_draining: AtomicBool,
    is_closing: AtomicBool,
    missing: Missing,
    name: probe::SignedName,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Endpoint {
    Pipeline,
    Cursor,
}

/// A client's request, once its token has been checked.
#[derive(Clone, Serialize, Deserialize)]
struct Call {
    endpoint: Endpoint,
    volume: VolumeName,
    may_write: Result<(), Error>,
    past: Option<Lsn>,
    author: Option<Author>,
    shows_unsaved: bool,
    /// It travels at the end of a question, where an older node ignores it.
    #[serde(skip)]
    may_drop_stream: bool,
    /// So does this.
    #[serde(skip)]
    as_report: AsReport,
    id: CommitId,
    body: Bytes,
}

impl Call {
    /// Whether its first statement shows that it needs a home which may commit. The body need not be valid.
    fn starts_as_writer(&self) -> bool {
        let shows_it = |sql: String| plainly_writes(&sql) || verb(&sql) == Verb::Begin;
        self.may_write.is_ok() && first_field(&self.body, SQL_KEY).flatten().is_some_and(shows_it)
    }
}

/// The answer to a [`Call`].
#[derive(Serialize, Deserialize)]
struct Answered {
    body: Bytes,
    lsn: Option<Lsn>,
    has_saved: bool,
    /// The address of the node that ran it.
    home: String,
}

/// A call's request, and the node that holds its stream, if one does.
struct Decoded {
    request: Request,
    holder: Option<String>,
    sent_baton: Option<String>,
    _ticket: Ticket,
}

/// A call that has its share of the node's time and memory.
enum Admitted {
    /// It starts a stream, and plainly writes or begins a transaction. That is enough to pass it on,
    /// so only the node that runs it decodes it.
    Undecoded(Ticket),
    /// The same for one whose baton shows an open transaction, and the other node that holds it.
    HeldElsewhere(Ticket, Baton, String),
    Decoded(Box<Decoded>),
}

impl Sql {
    pub fn new(
        parts: &Parts,
        budgets: &Budgets,
        starts: Arc<Starts>,
        attach: Arc<fencepost_sql::Attach>,
    ) -> Arc<Self> {
        let Parts { service, address, keys, tls, membership, .. } = parts;
        fencepost_sql::limits::set_memory(budgets.sql);
        Arc::new(Self {
            runner: Runner::new(service.clone(), attach).into(),
            service: service.clone(),
            store: parts.store.clone(),
            starts,
            requests: Budget::new(budgets.sql_requests),
            address: address.clone(),
            keys: keys.clone(),
            is_draining: false.into(),
            is_closing: false.into(),
            missing: Missing::default(),
            name: probe::SignedName::default(),
            network: PeerNetwork::new(
                address.clone(),
                keys.clone(),
                tls.clone(),
                membership.clone(),
            )
            .reading_within(budgets.transfers / ARRIVING_SHARE),
        })
    }

    async fn serve(
        self: Arc<Self>,
        Route { endpoint, shows_unsaved, may_drop_stream }: Route,
        caller: Caller,
        params: Params,
        body: Body,
    ) -> Response {
        let began = Instant::now();
        let volume = match params.volume().and_then(|it| caller.grant().may_ask(&it).map(|()| it)) {
            Ok(volume) => volume,
            Err(error) => return refuse_unread(endpoint, body, error).await,
        };
        let (may_write, id) =
            (caller.grant().may_write(&volume), CommitId::from_random(rand::random()));
        let mut call = Call {
            endpoint,
            volume: volume.clone(),
            may_write,
            past: None,
            author: caller.grant().subject().cloned(),
            shows_unsaved,
            may_drop_stream,
            as_report: reports::time_max().map_or(AsReport::Never, |_| AsReport::IfNeeded),
            id,
            body: Bytes::new(),
        };
        let searched = Searched::new(body);
        let unanswered = Unanswered::new(&self, &call, &searched);
        let read = async {
            let at = params.in_path("at").map(String::from);
            params.finish()?;
            let body = Body::new(searched.clone());
            let whole = request::bytes(&caller, body, BODY_BYTES_MAX, "send several");
            let (body, hold) = unanswered.during(whole).await?;
            let arrived_at = Instant::now();
            let baton = searched.clone().baton().await;
            call.body = body.into();
            let ticket = self.admit(&call, baton.as_deref(), Priority::New).await?;
            if let Some(at) = &at {
                call.past = Some(Box::pin(past::lsn_of(&caller, &volume, at)).await?);
            }
            let has_gap = baton.as_ref().is_some_and(|baton| self.missing.has(baton))
                && !Box::pin(self.end_stream(call.clone(), searched.clone())).await;
            // Its token may have ended meanwhile.
            let lapse = match caller.grant().may_read(&volume) {
                Err(lapse) if lapse.is_transient() => Some(lapse),
                allowed => allowed.map(|()| None)?,
            };
            call.may_write = if at.is_some() {
                Err(past::read_only())
            } else {
                caller.grant().may_write(&volume)
            };
            let is_closing = self.is_closing();
            let is_plain = call.body.len() <= SMALL_BYTES_MAX && lapse.is_none() && !has_gap;
            match baton.as_deref().filter(|_| is_plain).map(|it| self.other_holder(&call.body, it))
            {
                Some(Some((baton, holder))) => {
                    return Ok((Admitted::HeldElsewhere(ticket, baton, holder), hold, arrived_at));
                }
                None if is_plain && !is_closing && call.starts_as_writer() => {
                    return Ok((Admitted::Undecoded(ticket), hold, arrived_at));
                }
                _ => {}
            }
            let decoded = self.decode(&call, Admitted::Undecoded(ticket)).await?;
            let gap = || Error::Unavailable("an earlier request with this baton broke off".into());
            let is_too_late = is_closing && decoded.request.opens_transaction();
            match lapse.or(has_gap.then(gap)).or(is_too_late.then(stopping)) {
                Some(lapse) => Err(decoded.request.put_off(lapse)),
                None => Ok::<_, Failure>((Admitted::Decoded(decoded.into()), hold, arrived_at)),
            }
        };
        let (admitted, _hold, arrived_at) = match read.await {
            Ok(read) => read,
            Err(failure) => {
                Box::pin(self.end_stream(call.clone(), searched.clone())).await;
                let outline = Outline::guess(endpoint, searched, &call.body).await;
                Box::pin(door::pause_before(&failure, &call.body, caller.client(), began)).await;
                return unanswered.answer(outline.refuse(failure, Some(&self.keys)));
            }
        };
        let outline = match &admitted {
            Admitted::Undecoded(_) | Admitted::HeldElsewhere(..) => None,
            Admitted::Decoded(it) => {
                Some(Outline::of(endpoint, &it.request.requests, it.sent_baton.clone()))
            }
        };
        let body = call.body.clone();
        let again = (call.as_report == AsReport::IfNeeded).then(|| Box::new(call.clone()));
        let answered = match (self.route(call, admitted, arrived_at).await, again) {
            (Err(failure), Some(call)) if failure.needs_report() => {
                Box::pin(self.run_past_limits(&caller, *call, arrived_at)).await
            }
            (answered, _) => answered,
        };
        let responded = answered.and_then(|it| self.respond(&caller, &volume, it, began));
        unanswered.answer(match responded {
            Ok(response) => response,
            Err(failure) => {
                let outline = match outline {
                    Some(outline) => outline,
                    None => Outline::of_body(endpoint, searched, &body).await,
                };
                let aim = refusal::aim(endpoint, &body).await;
                Box::pin(door::pause_before(&failure, &body, caller.client(), began)).await;
                let lsn = Box::pin(self.lsn_for_next_id(&volume, &failure)).await;
                let header = lsn.map(|lsn| [(LSN_HEADER, lsn.0)]);
                (header, Outline { aim, ..outline }.refuse(failure, Some(&self.keys)))
                    .into_response()
            }
        })
    }

    /// Runs it as a report. If it then turns out to write, it runs once more within the usual limits.
    async fn run_past_limits(
        self: &Arc<Self>,
        caller: &Caller,
        call: Call,
        began: Instant,
    ) -> Result<Answered, Failure> {
        match self.run_report(caller, call.clone(), began).await {
            Err(Failure { error: Error::Conflict { .. }, .. }) => {
                let call = Call { as_report: AsReport::Never, ..call };
                let admitted = self.admit(&call, None, Priority::PassedOn).await;
                let admitted = Admitted::Undecoded(admitted?);
                self.route(call, admitted, Instant::now()).await
            }
            answered => answered,
        }
    }

    /// It runs here, and not at the volume's home, so that it ends with its client or its token.
    async fn run_report(
        self: &Arc<Self>,
        caller: &Caller,
        call: Call,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let call = Call { as_report: AsReport::Now, ..call };
        let admitted = Admitted::Undecoded(self.admit(&call, None, Priority::PassedOn).await?);
        tokio::select! {
            answered = self.run(call.endpoint, self.decode(&call, admitted).await?, began) => answered,
            ended = caller.ended() => Err(ended.into()),
        }
    }

    /// A till makes its ids from the last LSN that it was told. If that is of no use, as after a
    /// recovery, only a refusal can tell it another.
    async fn lsn_for_next_id(&self, volume: &VolumeName, failure: &Failure) -> Option<Lsn> {
        let head = failure.is_unsearchable().then(|| self.service.head(volume, At::Head))?;
        match timeout(HEAD_TIME_MAX, head).await.ok()? {
            Err(Error::NoSuchVolume { head, .. }) => Some(head),
            head => Some(head.ok()?.lsn),
        }
    }

    fn respond(
        &self,
        caller: &Caller,
        volume: &VolumeName,
        answered: Answered,
        began: Instant,
    ) -> Result<Response, Failure> {
        let (length, has_only_read) =
            (answered.body.len(), answered.lsn.is_some() && !answered.has_saved);
        let body = match (length > SMALL_BYTES_MAX).then(|| caller.client().transfer(length)) {
            Some(Ok(hold)) => in_pieces(answered.body, hold),
            // As with pages, only a large read is refused, so that downloads do not stop sales.
            Some(Err(error)) if has_only_read => return Err(error.into()),
            Some(Err(_)) | None => answered.body.into(),
        };
        let headers = [
            (header::CONTENT_TYPE, HeaderValue::from_static("application/json")),
            (header::CONTENT_LENGTH, length.into()),
        ];
        let mut response = (headers, body).into_response();
        response.headers_mut().insert(probe::NODE_HEADER, self.signed_name());
        if let Ok(home) = answered.home.try_into() {
            response.headers_mut().insert(HOME_HEADER, home);
        }
        if let Some(lsn) = answered.lsn {
            response.headers_mut().insert(LSN_HEADER, lsn.0.into());
            self.service.homes().inspect(|homes| homes.note_lsn(volume, lsn));
        }
        if answered.has_saved {
            caller.count_commit(began);
        }
        Ok(response)
    }

    /// A request that goes on with a transaction does not wait, as that may keep others waiting.
    async fn admit(
        &self,
        call: &Call,
        baton: Option<&str>,
        priority: Priority,
    ) -> Result<Ticket, Failure> {
        let admit = async {
            let is_held = baton.is_some_and(baton::seems_held);
            if !is_held {
                self.starts.admit(priority, Some(call.volume.as_str())).await?;
            }
            let (body, is_large) = (call.body.clone(), call.body.len() > SMALL_BYTES_MAX);
            let bytes = off_thread_if(is_large, move || requests::decoded_bytes(&body)).await?;
            match is_held && bytes <= LOOP_BYTES_MAX {
                true => self.requests.admit(bytes),
                false => self.requests.admit_on(&call.volume, bytes),
            }
        };
        admit.await.map_err(Failure::from).inspect_err(fencepost_sql::meters::count_unread)
    }

    async fn decode_for_peer(self: &Arc<Self>, call: &Call) -> Result<Decoded, Failure> {
        let baton = first_field(&call.body, BATON_KEY).flatten();
        let ticket = self.admit(call, baton.as_deref(), Priority::PassedOn).await?;
        self.decode(call, Admitted::Undecoded(ticket)).await
    }

    async fn decode(self: &Arc<Self>, call: &Call, admitted: Admitted) -> Result<Decoded, Failure> {
        let _ticket = match admitted {
            Admitted::Undecoded(ticket) | Admitted::HeldElsewhere(ticket, ..) => ticket,
            Admitted::Decoded(decoded) => return Ok(*decoded),
        };
        let decoded = if call.body.len() > SMALL_BYTES_MAX {
            let (sql, call) = (self.clone(), call.clone());
            off_thread_if(true, move || sql.request_of(&call)).await
        } else {
            // On the loop, SQLite may give up judging whether the texts write.
            again_if_unfit(|| self.request_of(call)).await
        };
        let decoded =
            decoded.map_err(Failure::from).inspect_err(fencepost_sql::meters::count_unread);
        decoded.map(|(request, holder, sent_baton)| Decoded {
            request,
            holder,
            sent_baton,
            _ticket,
        })
    }

    /// Also gives the holder of its stream, and its baton as it was sent.
    fn request_of(&self, call: &Call) -> Result<(Request, Option<String>, Option<String>), Error> {
        let PipelineReqBody { baton: sent_baton, requests } =
            requests::decode(call.endpoint, &call.body)?;
        let will_write = call.may_write.is_ok() && will_write(&requests);
        let intent = intent(&requests, will_write);
        let sent_baton = sent_baton.map(|it| baton::on_arrival(&self.keys, it, intent));
        let opened = sent_baton.as_ref().map(|text| baton::open(&self.keys, text));
        let (baton, holder) = opened.transpose()?.unwrap_or_default();
        // Any node can tell such a request what became of its transaction.
        let holder = holder.filter(|_| baton.state().may_resume(intent));
        let request = Request {
            volume: call.volume.clone(),
            may_write: call.may_write.clone(),
            past: call.past,
            author: call.author.clone(),
            will_write,
            shows_unsaved: call.shows_unsaved,
            may_drop_stream: call.may_drop_stream,
            as_report: call.as_report,
            id: baton.commit_id().unwrap_or_else(|| call.id.clone()),
            baton,
            requests,
            intent,
            terms: Terms::Any,
        };
        Ok((request, holder, sent_baton))
    }

    async fn run(
        &self,
        endpoint: Endpoint,
        decoded: Decoded,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let statements = fencepost_sql::count_statements(&decoded.request.requests);
        if statements >= LONG_BATCH_STATEMENTS && matches!(decoded.request.baton, Baton::Free(_)) {
            self.service.await_spare_time(Deferrable::Statements(statements)).await;
        }
        let reply = self.runner.run(decoded.request, began).await?;
        let holder =
            matches!(reply.baton, Some(Baton::Held { .. })).then_some(self.address.as_str());
        let baton = reply.baton.map(|baton| baton::seal(&self.keys, baton, holder));
        if reply.bytes() > LOOP_BYTES_MAX {
            leave_loop().await;
        }
        let (is_large, home) = (reply.bytes() > SMALL_BYTES_MAX, self.address.clone());
        Ok(off_thread_if(is_large, move || encode(endpoint, baton, reply, home)).await)
    }
}

/// The answer counts as a transfer until its last piece has left, and the pieces as buffers. They
/// are copies, so that the last keeps no more than itself.
fn in_pieces(answer: Bytes, hold: Hold) -> Body {
    hold.wait();
    let pieces = (0..answer.len()).step_by(PIECE_BYTES).map(move |start| {
        let piece = &answer[start..answer.len().min(start + PIECE_BYTES)];
        hold.moved(piece.len());
        Ok::<_, Infallible>(Bytes::copy_from_slice(piece))
    });
    Body::from_stream(futures::stream::iter(pieces))
}

fn encode(endpoint: Endpoint, baton: Option<String>, mut reply: Reply, home: String) -> Answered {
    let (results, lsn) = (std::mem::take(&mut reply.results), reply.lsn);
    let body = match endpoint {
        Endpoint::Pipeline => results::encode(baton, &results, lsn, reply.bytes()),
        Endpoint::Cursor => cursor::lines(baton, results).expect("results are plain JSON"),
    };
    Answered { body: body.into(), lsn, has_saved: reply.has_saved, home }
}

/// Keeps long work off the threads that serve requests.
async fn off_thread_if<T: Send + 'static>(
    is_long: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if !is_long {
        return work();
    }
    leave_loop().await;
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // The runtime is shutting down, and this request ends with it.
        Err(_) => std::future::pending().await,
    }
}
