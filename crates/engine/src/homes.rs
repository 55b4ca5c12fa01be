//! Chooses the node that runs a volume's SQL, and so holds its pages: its *home*.
//!
//! The volume's sequencer lists a few nodes in the order in which they first needed the volume. A
//! node passes its clients' SQL to the first of them that it can reach. If it can reach none, it
//! joins the list. The second node of a hot volume is its *standby*, and keeps the pages warm.
//! The two change places when the home has a much heavier *burden*: it is shorter of CPU, or is the home
//! of more other hot volumes. If both have, a guest becomes the standby.
//!
//! Nodes may disagree for a while, and then two of them take turns. Only inquiries matter for a
//! right answer, and [`fencepost_outcome`] has their rules.

mod isolation;
mod pace;

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_bucket::Store;
use fencepost_core::{Commit, CommitId, Error, Lsn, Result, VolumeName};
use fencepost_outcome::inquiry::{Event, Step};
use fencepost_outcome::{Inquiry, Permit, Verdict};
use fencepost_sequencer::{Answer, HOME_LAPSE, Question, Request};
use fencepost_service::{Activity, Home, Homes, Reserved};
use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::{Instant, sleep};

use crate::deadline::{in_time, unexpected};
use crate::leases::Leases;
use crate::transport::{Call, Path, decode};
use crate::{env::Env, links::Routes, pages::Pages, reads::Reads, replicas::Replicas};
use isolation::Isolation;
use pace::{Load, Pace};

/// A node that uses a volume asks for its homes this often, which also renews its own place.
const ASK_GAP: Duration = Duration::from_secs(10);
/// The pause between two looks at commits that are on their way to the bucket.
const LOOK_GAP: Duration = Duration::from_millis(20);
/// A hot volume's home and standby ask this often, so that a swap comes soon and rests on fresh figures.
const HOT_ASK_GAP: Duration = Duration::from_secs(2);
/// A standby leaves a new sequencer's first seat to the home for this long.
const HOME_LEAD: Duration = Duration::from_millis(500);
/// A home lets its place lapse when one other node has passed it this many requests since its own
/// clients' last. So a job that visits every shop does not make its node the home of them all.
const GUEST_REQUESTS_MAX: u32 = 32;
/// It also does after this many in a row from other zones, as the shop's tills are then not in its own.
const FAR_REQUESTS_MAX: u32 = 32;

/// A node that has lost only the bucket still holds open transactions, for which their shops wait. So
/// when its own read of a ban has taken this long, it asks a peer too.
const BAN_READ_LEAD: Duration = Duration::from_millis(250);
const BAN_CALL_VERSION: u32 = 7;

pub struct Directory {
    env: Arc<Env>,
    routes: Arc<Routes>,
    replicas: Arc<Replicas>,
    reads: Arc<Reads>,
    pages: Arc<Pages>,
    leases: Arc<Leases>,
    load: Mutex<Load>,
    /// The standbys to which this node has just given a volume, each with when its figure will show that.
    given_to: Mutex<BTreeMap<String, Instant>>,
    isolation: Arc<Isolation>,
    /// With when those that are not in use were last dropped.
    volumes: Mutex<(FxHashMap<VolumeName, Arc<Entry>>, Instant)>,
}

#[derive(Default)]
struct Entry {
    known: Mutex<Known>,
    asking: AsyncMutex<()>,
}

/// What this node knows of one volume.
#[derive(Default)]
struct Known {
    homes: Vec<String>,
    /// Those of them that have failed this node, and not recovered, each with when it may.
    failed: BTreeMap<String, Instant>,
    permit: Permit,
    /// Whether one miss would fetch all of the volume.
    is_small: bool,
    /// When to ask again. `None` if the answer is known to be out of date.
    good_until: Option<Instant>,
    /// How many seats this node wanted to be taken, when it asked.
    asked_for: usize,
    pace: Pace,
    /// The requests that each other node has passed here since this node's own clients' last.
    guests: BTreeMap<String, u32>,
    /// The requests from other zones since the last from this node's.
    far_requests: u32,
    /// If this node has lately given its place as the home to another: the guests that know, and when
    /// all will have asked by themselves.
    told: Option<(BTreeSet<String>, Instant)>,
    is_used: bool,
    /// See [`Isolation::returns`].
    returns: u32,
}

impl Known {
    /// After this node was cut off, the homes that failed it are not to blame, and its own place is lost.
    fn note_use(&mut self, returns: u32) {
        self.is_used = true;
        if std::mem::replace(&mut self.returns, returns) != returns {
            (self.failed, self.good_until) = Default::default();
        }
    }

    fn note_own_request(&mut self) {
        self.guests.clear();
        self.far_requests = 0;
    }

    /// Counts a guest's request, and says whether this node should let its place lapse.
    fn note_guest(&mut self, from: &str, is_far: bool) -> bool {
        let requests = self.guests.entry(from.into()).or_default();
        *requests = requests.saturating_add(1);
        self.far_requests = if is_far { self.far_requests.saturating_add(1) } else { 0 };
        self.far_requests > FAR_REQUESTS_MAX
            || self.guests.values().any(|requests| *requests > GUEST_REQUESTS_MAX)
    }

    /// The seats that must be taken for this node to have a home, and a standby if the volume is hot.
    fn seats_wanted(&self) -> usize {
        1 + self.failed.len() + usize::from(self.is_hot())
    }

    fn is_hot(&self) -> bool {
        self.pace.hot_per_s(Instant::now()).is_some()
    }

    fn is_current(&self) -> bool {
        self.good_until.is_some_and(|until| Instant::now() < until)
            && self.seats_wanted() <= self.asked_for.max(self.homes.len())
    }

    fn choose(&self, me: &str) -> Option<Home> {
        let is_busy = self.pace.is_busy(Instant::now());
        let mut homes = self.homes.iter().filter(|home| !self.failed.contains_key(*home));
        let home = homes.next().filter(|home| *home != me && (is_busy || !self.is_small))?;
        let has_standby_here = self.is_hot() && homes.next().is_some_and(|standby| standby == me);
        Some(Home { address: home.clone(), permit: self.permit, has_standby_here })
    }
}

impl Directory {
    pub fn new(
        env: Arc<Env>,
        routes: Arc<Routes>,
        replicas: Arc<Replicas>,
        reads: Arc<Reads>,
        pages: Arc<Pages>,
    ) -> Self {
        let volumes = Mutex::new((FxHashMap::default(), Instant::now()));
        let leases = Leases::new(env.clone(), routes.clone());
        let (load, given_to, isolation) = Default::default();
        Self { env, routes, replicas, reads, pages, leases, load, given_to, isolation, volumes }
    }

    fn entry(&self, volume: &VolumeName) -> Arc<Entry> {
        let (volumes, swept_at) = &mut *self.volumes.lock();
        if swept_at.elapsed() > HOME_LAPSE {
            *swept_at = Instant::now();
            volumes.retain(|_, entry| std::mem::take(&mut entry.known.lock().is_used));
        }
        let entry = volumes.entry(volume.clone()).or_default().clone();
        entry.known.lock().note_use(self.isolation.returns());
        entry
    }

    /// Asks the sequencer, unless its last answer will do. One that is only old serves meanwhile.
    /// It `is_hosting` if another node takes this one for the home.
    async fn refresh(
        &self,
        volume: &VolumeName,
        entry: &Arc<Entry>,
        is_hosting: bool,
    ) -> Result<()> {
        let _asking = match entry.asking.try_lock() {
            Ok(asking) => asking,
            Err(_) if entry.known.lock().good_until.is_some() => return Ok(()),
            Err(_) => entry.asking.lock().await,
        };
        let me = &self.env.config.address;
        let (seats, only_in, late_percent, is_behind_home) = {
            let known = entry.known.lock();
            if known.is_current() {
                return Ok(());
            }
            // A new sequencer's list is empty. Its seats are left to those who have the pages.
            let is_guest = !known.homes.contains(me) && known.homes.len() > known.failed.len();
            let home = known.choose(me);
            let is_behind_home = !is_hosting && home.as_ref().is_some_and(|it| it.has_standby_here);
            let is_ready = home.map_or_else(
                || self.knows_burden_of(known.homes.get(1)),
                |home| {
                    let is_warm =
                        self.replicas.get(volume).is_some_and(|it| self.pages.is_warm(&it));
                    home.has_standby_here && (is_warm || known.is_small)
                },
            );
            // A guest's figure can only make it the standby.
            let may_swap = (is_ready || is_guest) && known.is_hot();
            let only_in = (is_guest || is_behind_home).then_some(known.permit.tenure);
            (known.seats_wanted(), only_in, may_swap.then(|| self.burden(volume)), is_behind_home)
        };
        let question = Question::Homes { volume: volume.clone(), seats, only_in, late_percent };
        let (homes, tenure, head) = match self.routes.ask(question).await? {
            Answer::Homes(homes, tenure, head) => (homes, tenure, head),
            other => return Err(unexpected(&other)),
        };
        let Known {
            homes: listed,
            failed,
            permit,
            is_small,
            good_until,
            asked_for,
            told,
            pace,
            ..
        } = &mut *entry.known.lock();
        told.take_if(|_| homes.first() == Some(me));
        if listed.first() == Some(me) && homes.get(1) == Some(me) {
            *told = Some((BTreeSet::new(), Instant::now() + ASK_GAP));
            let shown_at = Instant::now() + HOT_ASK_GAP * 3 / 2;
            self.given_to.lock().insert(homes[0].clone(), shown_at);
            let (home, late_percent, burden) =
                (&homes[0], self.env.lateness.percent(), self.burden(volume));
            tracing::info!(%volume, home, late_percent, burden, "the standby has become the home");
        }
        if !homes.is_empty() {
            *listed = homes;
        }
        failed.retain(|home, _| listed.contains(home));
        for (home, _) in failed.iter().filter(|(_, until)| Instant::now() >= **until) {
            self.try_again(entry.clone(), home.clone());
        }
        (*permit, *is_small) = (Permit { tenure, after: head.lsn }, self.pages.is_small(head));
        let (now, has_deferred) = (Instant::now(), is_behind_home && only_in != Some(tenure));
        let may_swap = pace.hot_per_s(now).is_some() && listed.iter().take(2).any(|it| it == me);
        let gap = if may_swap { HOT_ASK_GAP } else { ASK_GAP };
        *good_until = Some(now + if has_deferred { HOME_LEAD } else { gap });
        *asked_for = seats;
        let is_home = listed.iter().find(|home| !failed.contains_key(*home)) == Some(me);
        self.load.lock().note(volume, pace.hot_per_s(now).filter(|_| is_home), now + ASK_GAP);
        Ok(())
    }

    /// Without this, a node would give all its volumes to one standby, which would pass them all on.
    fn knows_burden_of(&self, standby: Option<&String>) -> bool {
        let mut given_to = self.given_to.lock();
        given_to.retain(|_, shown_at| Instant::now() < *shown_at);
        standby.is_none_or(|it| !given_to.contains_key(it))
    }

    /// What a volume would have to put up with here. The sequencer compares it with other nodes'.
    fn burden(&self, volume: &VolumeName) -> u8 {
        let load = self.load.lock().percent_beside(volume, Instant::now());
        self.env.lateness.percent().saturating_add(load)
    }

    fn is_in_other_zone(&self, address: &str) -> bool {
        let own = &self.env.config.zone;
        own.name().is_some()
            && self.routes.members.lock().zone_of(address).is_some_and(|it| it.is_apart_from(own))
    }

    /// Pings a home that has failed, so that no client's request waits to find out about it.
    fn try_again(&self, entry: Arc<Entry>, home: String) {
        let detector = self.env.detector.clone();
        self.env.host.detach(async move {
            if detector.has_recovered(&home).await {
                entry.known.lock().failed.remove(&home);
            }
        });
    }

    fn pass_over(&self, volume: &VolumeName, address: &str, at_least: Duration) {
        let entry = self.entry(volume);
        let known = &mut *entry.known.lock();
        if known.homes.iter().any(|home| home == address) && !known.failed.contains_key(address) {
            tracing::debug!(%volume, home = address, "passing over a home");
            known.failed.insert(address.into(), Instant::now() + at_least);
            known.good_until = None;
        }
    }

    /// Carries out one step of an inquiry. A commit that it finds is put in `found`.
    async fn carry_out(
        &self,
        step: Step,
        volume: &VolumeName,
        id: &CommitId,
        found: &mut Option<Arc<Commit>>,
    ) -> Result<Event> {
        match step {
            Step::AskPermit => self.permit(volume).await.map(Event::Permit),
            Step::Recall(permit) => {
                let (volume, id, tenure, until) =
                    (volume.clone(), id.clone(), permit.tenure, permit.until());
                match self.routes.ask(Question::Recall { volume, id, tenure, until }).await? {
                    Answer::Recalled { tenure, durable, tip } => {
                        Ok(Event::Recalled { tenure, durable, tip })
                    }
                    other => Err(unexpected(&other)),
                }
            }
            Step::Ban => self.ban(id).await.map(|()| Event::Done),
            Step::ProveHead => self.reads.fresh_head(volume).await.map(|_| Event::Done),
            Step::Search { after, upto } => {
                let commits = self.reads.commits(volume, after, upto.since(after) as usize).await?;
                *found = commits.iter().find(|commit| commit.id == *id).cloned();
                match (found, commits.last()) {
                    (Some(commit), _) => Ok(Event::Found(commit.lsn())),
                    (None, Some(last)) => Ok(Event::Absent(last.lsn())),
                    (None, None) => Err(Error::Diverged { volume: volume.clone(), lsn: upto }),
                }
            }
            Step::Pause => {
                sleep(LOOK_GAP).await;
                Ok(Event::Done)
            }
            Step::End(_) => unreachable!("an inquiry that has ended takes no step"),
        }
    }

    /// Has another node read a ban. A sequencer has the bucket, or it would soon leave its lane.
    async fn ask_for_ban(&self, id: &CommitId) -> Option<bool> {
        let links = self.routes.lanes().into_iter().filter_map(|lane| self.routes.link_of(lane));
        let mut reports = links.filter(|it| it.path == Path::Direct).map(|link| link.report());
        let report = reports.find(|report| report.versions.allow(BAN_CALL_VERSION))?;
        decode(&self.env.detector.ask(&report.sequencer, &Call::IsBanned(id.clone())).await?)?
    }

    /// A ban stays for good, as the transaction's holder may be paused for any time.
    async fn ban(&self, id: &CommitId) -> Result<()> {
        let store = &self.env.store;
        let text = format!("Banned by {:016x}.\n", store.host().random());
        store.create(&ban_key(id), text.into()).await.map(drop)
    }
}

#[async_trait]
impl Homes for Directory {
    async fn find(&self, volume: &VolumeName) -> Option<Home> {
        let link = self.routes.link_now(volume.shard());
        if link.as_ref().is_none_or(|link| !link.is_trusted()) {
            self.isolation.suspect(&self.env, &self.routes);
        }
        // A node whose link goes through the bucket reaches no home, and none would reach it.
        if link.is_some_and(|link| link.path == Path::Inbox) {
            return None;
        }
        let (entry, me) = (self.entry(volume), &self.env.config.address);
        entry.known.lock().note_own_request();
        let home = loop {
            in_time(self.refresh(volume, &entry, false)).await.ok()?;
            let home = entry.known.lock().choose(me)?;
            if !self.env.detector.is_unfit(&home.address) {
                break home;
            }
            self.note_failed(volume, &home.address);
        };
        if home.has_standby_here {
            let replica = self.replicas.follow(volume);
            replica.used().inspect(|_| self.pages.keep_warm(&replica));
        }
        Some(home)
    }

    async fn host(&self, volume: &VolumeName, from: &str, permit: Permit) -> bool {
        let (entry, is_far) = (self.entry(volume), self.is_in_other_zone(from));
        {
            let known = &mut *entry.known.lock();
            known.told.take_if(|(_, until)| Instant::now() >= *until);
            if known.told.as_mut().is_some_and(|(told, _)| told.insert(from.into())) {
                return false;
            }
            if known.note_guest(from, is_far) {
                return true;
            }
            known.good_until.take_if(|_| permit.tenure > known.permit.tenure);
        }
        // The request itself will meet whatever is wrong.
        drop(in_time(self.refresh(volume, &entry, true)).await);
        true
    }

    fn note_lsn(&self, volume: &VolumeName, lsn: Lsn) {
        let entry = self.entry(volume);
        let known = &mut *entry.known.lock();
        known.permit.after = known.permit.after.max(lsn);
        known.pace.note(lsn, Instant::now());
    }

    fn note_declined(&self, volume: &VolumeName, permit: Permit) {
        let entry = self.entry(volume);
        let known = &mut *entry.known.lock();
        known.good_until.take_if(|_| permit.tenure == known.permit.tenure);
    }

    fn note_failed(&self, volume: &VolumeName, address: &str) {
        self.isolation.suspect(&self.env, &self.routes);
        self.pass_over(volume, address, Duration::ZERO);
    }

    fn note_no_room(&self, volume: &VolumeName, address: &str) {
        self.pass_over(volume, address, ASK_GAP);
    }

    fn is_cut_off(&self) -> bool {
        self.isolation.is_cut_off()
    }

    async fn suspect(&self, address: &str, grace: Duration) {
        self.env.detector.suspect_after(address, grace).await;
    }

    async fn give_up(&self, address: &str) {
        self.env.detector.give_up(address).await;
    }

    fn note_heard(&self, address: &str) {
        self.env.detector.health(address).heard();
    }

    async fn activity(&self, volume: &VolumeName) -> Result<Activity> {
        match in_time(self.routes.ask(Question::Activity(volume.clone()))).await? {
            Answer::Activity(activity) => Ok(activity),
            other => Err(unexpected(&other)),
        }
    }

    async fn reserve(&self, volume: &VolumeName, id: u64) -> Result<Reserved> {
        // Nodes that reserve it by turns may never reach the rate at which it would get a home.
        self.entry(volume).known.lock().pace.note_busy(Instant::now());
        match self.routes.ask(Question::Reserve(volume.clone(), id)).await? {
            Answer::Reserved(reserved) => Ok(reserved),
            other => Err(unexpected(&other)),
        }
    }

    async fn keep(&self, volume: &VolumeName, id: u64) -> Option<Reserved> {
        match in_time(self.routes.ask(Question::Keep(volume.clone(), id))).await {
            Ok(Answer::Reserved(reserved)) => Some(reserved),
            _ => None,
        }
    }

    async fn lease(&self, volume: &VolumeName, id: u64) -> Result<Option<std::time::Instant>> {
        Ok(in_time(self.leases.confirm(volume, id)).await?.map(Instant::into_std))
    }

    fn release(&self, volume: &VolumeName, id: u64) {
        // It has ended with its link, if there is none.
        if let Some(link) = self.routes.link_now(volume.shard()) {
            link.request(Request::Release(volume.clone(), id));
        }
    }

    async fn permit(&self, volume: &VolumeName) -> Result<Permit> {
        let question =
            Question::Homes { volume: volume.clone(), seats: 0, only_in: None, late_percent: None };
        match in_time(self.routes.ask(question)).await? {
            Answer::Homes(_, tenure, head) => Ok(Permit { tenure, after: head.lsn }),
            other => Err(unexpected(&other)),
        }
    }

    async fn inquire(
        &self,
        volume: &VolumeName,
        id: &CommitId,
        mut inquiry: Inquiry,
    ) -> Result<Option<Arc<Commit>>> {
        in_time(async {
            let mut found = None;
            loop {
                match inquiry.step() {
                    Step::End(Verdict::NotSaved) => return Ok(None),
                    Step::End(Verdict::Saved(_)) => {
                        return Ok(Some(found.expect("a search has found it")));
                    }
                    step => match self.carry_out(step, volume, id, &mut found).await {
                        Ok(event) => inquiry.handle(event),
                        Err(error) if error.is_transient() => sleep(LOOK_GAP).await,
                        Err(error) => return Err(error),
                    },
                }
            }
        })
        .await
    }

    fn last_permit(&self, volume: &VolumeName) -> Permit {
        self.entry(volume).known.lock().permit
    }

    async fn is_banned(&self, id: &CommitId) -> Result<bool> {
        let own = async {
            match read_ban(&self.env.store, id).await {
                Err(error) if error.is_transient() => self.ask_for_ban(id).await.ok_or(error),
                known => known,
            }
        };
        tokio::select! {
            biased;
            known = own => known,
            Some(is_banned) = sleep(BAN_READ_LEAD).then(|()| self.ask_for_ban(id)) => Ok(is_banned),
        }
    }
}

pub async fn read_ban(store: &Store, id: &CommitId) -> Result<bool> {
    Ok(in_time(store.get(&ban_key(id))).await?.is_some())
}

fn ban_key(id: &CommitId) -> String {
    format!("bans/{id}")
}
