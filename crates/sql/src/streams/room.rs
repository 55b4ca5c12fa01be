//! How many streams a node holds, and how much memory those may take.
//!
//! A stream takes its place before its first statement runs, and keeps it until it ends. So the
//! limit refuses only newcomers.
//!
//! A volume's streams must leave as many places free as they take, and as much of the memory for idle
//! streams. Those of tokens that only read count apart, so that they shut out no writer.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use fencepost_core::{Error, VolumeName};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::line::{Line, Phase};
use super::{Stream, Streams};
use crate::hrana::StreamRequest;
use crate::limits::{ANSWER_TIME_MAX, LINE_TIME_MAX, STREAMS_MAX, node_bytes_max};
use crate::reports::AsReport;
use crate::session::Session;
use crate::sqlite::{memory::Charge, out_of_memory};
use crate::words::{begin_for_writing, close, leave_open, run_statements};
use crate::{Failure, Request, Terms};

/// A stream's first request must leave one part in this many of the memory for idle streams, into which
/// those that have begun can grow.
const GROWTH_SHARE: usize = 4;

/// What all streams of a node take.
#[derive(Default)]
pub struct Room(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    tenants: FxHashMap<Tenant, Tenancy>,
    all: Usage,
    /// The part of those whose tokens only read.
    readers: Usage,
}

/// Those who share a limit.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Tenant {
    volume: VolumeName,
    may_write: bool,
}

#[derive(Default)]
struct Tenancy {
    /// It is forgotten when its last [`Visit`] ends.
    visits: usize,
    usage: Usage,
    /// By whether a transaction may write, and whether its first request leaves it open. So a crowd of
    /// one kind keeps no other kind out.
    lines: [[Option<Arc<Line>>; 2]; 2],
}

#[derive(Clone, Copy, Default)]
struct Usage {
    places: usize,
    idle_bytes: usize,
}

/// A stream's entry in the [`Room`], from its first request to its end.
pub struct Visit {
    room: Arc<Room>,
    tenant: Tenant,
    usage: Mutex<Usage>,
}

/// The memory of a held stream's stored SQL.
#[derive(Default)]
pub struct Share(Charge);

impl Room {
    fn visit(self: &Arc<Self>, tenant: Tenant) -> Visit {
        self.0.lock().tenants.entry(tenant.clone()).or_default().visits += 1;
        Visit { room: self.clone(), tenant, usage: Mutex::default() }
    }
}

impl Ledger {
    fn of(&mut self, tenant: &Tenant) -> &mut Tenancy {
        self.tenants.get_mut(tenant).expect("it has a visit")
    }

    /// Whether a tenant may take so much `more` of what `part` picks.
    fn fits(
        &mut self,
        tenant: &Tenant,
        part: fn(Usage) -> usize,
        more: usize,
        limit: usize,
    ) -> bool {
        let within_share = tenant.may_write || part(self.readers) < limit / 2;
        more == 0 || (part(self.of(tenant).usage) + part(self.all) + more <= limit && within_share)
    }

    fn replace(&mut self, tenant: &Tenant, old: Usage, new: Usage) {
        let replace = |sum: &mut Usage| {
            sum.places = sum.places + new.places - old.places;
            sum.idle_bytes = sum.idle_bytes + new.idle_bytes - old.idle_bytes;
        };
        replace(&mut self.all);
        replace(&mut self.of(tenant).usage);
        if !tenant.may_write {
            replace(&mut self.readers);
        }
    }
}

impl Visit {
    /// A plain `BEGIN` counts as a writer's, as it may come to wait for the same rows.
    fn line(&self, requests: &[StreamRequest], will_write: bool, leaves_open: bool) -> Arc<Line> {
        let writes = will_write || (leaves_open && begin_for_writing(requests));
        let mut ledger = self.room.0.lock();
        let line =
            &mut ledger.of(&self.tenant).lines[usize::from(writes)][usize::from(leaves_open)];
        line.get_or_insert_default().clone()
    }

    /// Takes a place unless it has one, and has `idle_bytes` from now on. Only growth can be refused.
    fn hold(&self, idle_bytes: usize, bytes_max: usize) -> Result<(), Failure> {
        let (mut usage, mut ledger) = (self.usage.lock(), self.room.0.lock());
        if !ledger.fits(&self.tenant, |it| it.places, 1 - usage.places, *STREAMS_MAX) {
            let message = "this node has too many open transactions; try again later";
            return Err(Error::Overloaded(message.into()).into());
        }
        let more = idle_bytes.saturating_sub(usage.idle_bytes);
        if !ledger.fits(&self.tenant, |it| it.idle_bytes, more, bytes_max) {
            return Err(Failure::node_full());
        }
        let new = Usage { places: 1, idle_bytes };
        ledger.replace(&self.tenant, std::mem::replace(&mut *usage, new), new);
        Ok(())
    }

    fn shrink(&self, idle_bytes: usize) {
        let mut usage = self.usage.lock();
        if idle_bytes < usage.idle_bytes {
            let new = Usage { idle_bytes, ..*usage };
            self.room.0.lock().replace(&self.tenant, std::mem::replace(&mut *usage, new), new);
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut ledger = self.room.0.lock();
        ledger.replace(&self.tenant, *self.usage.get_mut(), Usage::default());
        if let Entry::Occupied(mut tenancy) = ledger.tenants.entry(self.tenant.clone()) {
            tenancy.get_mut().visits -= 1;
            if tenancy.get().visits == 0 {
                tenancy.remove();
            }
        }
    }
}

impl Stream {
    /// A transaction that must run again has given its connection up, and may wait long without one.
    pub fn note_connection_gone(&self) {
        if let Some(visit) = &self.visit {
            visit.shrink(self.text_bytes);
        }
    }
}

impl Streams {
    /// Must come before any work on a request. Only one that finds no transaction open can wait here,
    /// or be refused.
    pub(super) async fn admit(
        &self,
        request: &Request,
        stream: &mut Stream,
        is_open: bool,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let is_new = stream.visit.is_none();
        let visit = stream.visit.get_or_insert_with(|| {
            let (volume, may_write) = (request.volume.clone(), request.may_write.is_ok());
            self.0.room.visit(Tenant { volume, may_write }).into()
        });
        if is_open {
            stream.slot.as_ref().inspect(|it| it.set(Phase::Busy));
            return Ok(());
        }
        let requests = &request.requests;
        let leaves_open = leave_open(requests);
        // A report has a queue of its own, and a replay's commit is saved already.
        let is_exempt = request.intent.only_rolls_back
            || request.as_report == AsReport::Now
            || matches!(request.terms, Terms::Replay(_));
        if run_statements(requests) && !is_exempt {
            let until = deadline - (ANSWER_TIME_MAX - LINE_TIME_MAX);
            let line = visit.line(requests, request.will_write, leaves_open);
            stream.slot = Some(line.enter(until).await?.into());
        }
        let stores = || requests.iter().any(|it| matches!(it, StreamRequest::StoreSql(_)));
        if is_new && (leaves_open || (stores() && !close(requests))) {
            visit.hold(0, 0)?;
        }
        Ok(())
    }

    /// Counts what a request leaves of its stream. It comes before that commits.
    ///
    /// A first request whose words did not show that its stream stays takes its place only here.
    pub fn check_room(
        &self,
        stream: &Stream,
        mut open: Option<&mut Session>,
    ) -> Result<Share, Failure> {
        let mut share = Share::default();
        let is_held = !stream.is_closed && (!stream.texts.is_empty() || open.is_some());
        let Some(visit) = stream.visit.as_ref().filter(|_| is_held) else { return Ok(share) };
        // One that holds a turn ends soon.
        let is_idle = open.as_mut().is_none_or(|session| session.expires_at().is_none());
        let bytes = stream.text_bytes + open.map_or(0, |session| session.bytes);
        let kept_free = if stream.run.is_none() { node_bytes_max() / GROWTH_SHARE } else { 0 };
        visit.hold(if is_idle { bytes } else { 0 }, node_bytes_max() - kept_free)?;
        if share.0.add(stream.text_bytes) { Ok(share) } else { Err(out_of_memory()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hrana::{ExecuteStreamReq, Stmt};

    #[test]
    fn all_open_transactions_that_may_write_stand_in_one_line() {
        let tenant = Tenant { volume: "shop".parse().unwrap(), may_write: true };
        let visit = Arc::<Room>::default().visit(tenant);
        let line = |sql: &str, writes| {
            let requests =
                [StreamRequest::Execute(ExecuteStreamReq { stmt: Stmt::new(sql, true) })];
            visit.line(&requests, writes, leave_open(&requests))
        };
        let others = [
            ("BEGIN", false),
            ("BEGIN TRANSACTION READONLY", false),
            ("SELECT 1", false),
            ("DELETE FROM t", true),
        ];
        let shares = others
            .map(|(sql, writes)| Arc::ptr_eq(&line(sql, writes), &line("BEGIN IMMEDIATE", true)));
        assert_eq!(shares, [true, false, false, false]);
    }

    #[test]
    fn a_full_node_refuses_only_streams_that_have_no_place_and_forgets_those_that_end() {
        let room = Arc::<Room>::default();
        let visit = |shop: usize| {
            room.visit(Tenant { volume: format!("shop-{shop}").parse().unwrap(), may_write: true })
        };
        let held = |shop| Some(visit(shop)).filter(|it| it.hold(1, usize::MAX).is_ok());
        let of_one = Vec::from_iter((0..*STREAMS_MAX).filter_map(|_| held(0)));
        let of_others = Vec::from_iter((1..*STREAMS_MAX).filter_map(held));
        assert_eq!([of_one.len(), of_others.len()], [*STREAMS_MAX / 2; 2]);
        assert!(of_one.iter().all(|it| it.hold(1, 0).is_ok()), "it does not grow");
        assert!(of_one[0].hold(2, 0).is_err_and(|failure| failure.is_node_full()));
        drop((of_one, of_others));
        let ledger = room.0.lock();
        assert_eq!((ledger.tenants.len(), ledger.all.places, ledger.all.idle_bytes), (0, 0, 0));
    }
}
