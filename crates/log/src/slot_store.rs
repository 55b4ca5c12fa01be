//! Sends requests to the buckets that hold an epoch's slots, and waits for a majority.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{pin::Pin, sync::Arc, time::Duration};

use fencepost_bucket::{Listed, Race, RequestKind, Store, envelope::Stored};
use fencepost_core::{Error, Lane, Result};
use futures::FutureExt;
use futures::future::{join_all, select_all};
use tokio::time::{sleep, timeout};

use crate::{LogBucket, Position, Slot, majority::majority, member::Member};

/// A request to the last bucket goes on for so long after a majority has answered.
const STRAGGLER_TIME: Duration = Duration::from_secs(2);

/// How the damage begins from which only a salvage leads on.
pub const TWO_LOST: &str = "two of its log buckets may have lost commits";

/// The buckets that hold one epoch's slots: the main bucket alone, or its log buckets.
#[derive(Clone)]
pub struct SlotStore {
    main: Store,
    members: Arc<[Member]>,
}

/// What a sequencer knows of a request while it is under way.
pub trait Sender: Clone + Send + Sync + 'static {
    /// Whether a request that is late, or has failed, should be sent again.
    fn is_wanted(&self) -> bool;
    /// Whether the sequencer holds its lease now. If so, an answer needs no look at the identity.
    fn is_leased(&self) -> bool;
}

/// For a sender that has no lease, and wants each request to its end.
#[derive(Clone, Copy)]
pub struct Unleased;

impl Sender for Unleased {
    fn is_wanted(&self) -> bool {
        true
    }

    fn is_leased(&self) -> bool {
        false
    }
}

impl SlotStore {
    /// These log buckets, or with none the main bucket. It sends no request.
    pub fn new(main: &Store, buckets: &[LogBucket]) -> Self {
        let members = match buckets {
            [] => [Member::main(main)].into(),
            _ => buckets.iter().map(|bucket| Member::log(main, bucket)).collect(),
        };
        Self { main: main.clone(), members }
    }

    /// Whether the slots lie in the main bucket.
    pub fn is_main(&self) -> bool {
        self.members[0].bucket().is_none()
    }

    /// The log buckets, of which there are none for the main bucket.
    pub fn buckets(&self) -> impl Iterator<Item = &LogBucket> {
        self.members.iter().filter_map(Member::bucket)
    }

    /// The stores that this process can reach, whatever their identities.
    pub fn stores(&self) -> impl Iterator<Item = &Store> {
        self.members.iter().filter_map(Member::reached)
    }

    /// The time within which a majority finishes nearly all small requests of a kind.
    pub fn usual_time(&self, kind: RequestKind) -> Duration {
        let times = || self.stores().map(|store| store.usual_time(kind));
        let is_enough =
            |time: &Duration| times().filter(|it| it <= time).count() >= self.majority();
        times().filter(is_enough).min().unwrap_or_else(|| self.main.usual_time(kind))
    }

    /// Creates a slot in each bucket. It is true once a majority holds it, and false once any
    /// bucket has something else there.
    pub async fn create(&self, slot: &Slot, lane: Lane, sender: impl Sender) -> Result<bool> {
        let (key, bytes) = (slot.position.key(lane), slot.seal());
        let create = move |store: Store| async move {
            Ok(matches!(store.create(&key, bytes).await?, Race::Won(_)))
        };
        let is_decided = Arc::<AtomicBool>::default();
        let mut puts = self.send(&sender, &is_decided, create);
        let is_stored = self.agree(lane, &mut puts).await;
        is_decided.store(true, Relaxed);
        // The third copy is what lets readers and successors do without any one bucket.
        if is_stored == Ok(true) && !puts.0.is_empty() {
            self.main.host().detach(timeout(STRAGGLER_TIME, join_all(puts.0)).map(drop));
        }
        is_stored
    }

    /// It is true once a majority lacks a slot, and false once any bucket has it.
    pub async fn lacks(&self, at: Position, lane: Lane, sender: impl Sender) -> Result<bool> {
        let lacks =
            move |store: Store| async move { Ok(store.get(&at.key(lane)).await?.is_none()) };
        self.agree(lane, &mut self.send(&sender, &Arc::default(), lacks)).await
    }

    /// Makes a request of each bucket, and gives the answers of a majority.
    pub async fn ask<T, F>(&self, lane: Lane, request: impl Fn(Store) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let answers = self.ask_each(lane, Duration::ZERO, |_, store| request(store)).await?;
        Ok(answers.into_iter().map(|(_, answer)| answer).collect())
    }

    /// The same with each bucket's number. The others get the time of `linger` to answer too.
    pub(crate) async fn ask_each<T, F>(
        &self,
        lane: Lane,
        linger: Duration,
        request: impl Fn(usize, Store) -> F,
    ) -> Result<Vec<(usize, T)>>
    where
        F: Future<Output = Result<T>>,
    {
        let (mut asked, request) = (Unanswered(Vec::new()), &request);
        for (number, member) in self.members.iter().enumerate() {
            let answer = member.ask(move |store| request(number, store));
            asked.0.push(Box::pin(answer.map(move |it| (number, it))));
        }
        let (mut answers, mut failures) = (Vec::new(), Failures::new(self, lane));
        while answers.len() < self.majority() {
            match asked.next().await.expect("too many failures end the wait") {
                (number, Ok(answer)) => answers.push((number, answer)),
                (number, Err(error)) => failures.note(number, error)?,
            }
        }
        if !linger.is_zero() && !asked.0.is_empty() {
            let rest = async {
                while let Some((number, answer)) = asked.next().await {
                    answers.extend(answer.ok().map(|answer| (number, answer)));
                }
            };
            drop(timeout(linger, rest).await);
        }
        Ok(answers)
    }

    /// What a majority has in a lane's folder, each listing with its store.
    pub(crate) async fn list(&self, lane: Lane) -> Result<Vec<(Store, Vec<Listed>)>> {
        let list = |store: Store| async move {
            let listed = store.list_soon(&format!("lanes/{lane}/")).await?;
            Ok((store, listed))
        };
        self.ask(lane, list).await
    }

    /// Sees that a majority of all buckets is among these, and has its identities now.
    pub(crate) async fn confirm(&self, lane: Lane, numbers: &[usize]) -> Result<()> {
        assert!(numbers.len() >= self.majority(), "only a majority is worth confirming");
        let confirm = |&number: &usize| {
            Box::pin(self.members[number].confirm().map(move |answer| (number, answer)))
        };
        let (mut asked, mut failures) = (Unanswered(numbers.iter().map(confirm).collect()), vec![]);
        let mut confirmed = 0;
        while confirmed < self.majority() {
            match asked.next().await.expect("too many failures end the wait") {
                (_, Ok(())) => confirmed += 1,
                (number, Err(error)) => failures.push((number, error)),
            }
            if numbers.len() - failures.len() < self.majority() {
                return Err(self.blame(lane, &failures));
            }
        }
        Ok(())
    }

    /// Deletes objects from every bucket. What fails is tried again in the background.
    pub async fn delete(&self, keys: &[String]) {
        join_all(self.stores().map(|store| store.delete(keys))).await;
    }

    pub(crate) fn main(&self) -> &Store {
        &self.main
    }

    pub(crate) fn members(&self) -> &[Member] {
        &self.members
    }

    pub(crate) fn majority(&self) -> usize {
        majority(self.members.len())
    }

    /// Sends a sequencer's request, whose answer `true` is a sign that it is still in charge.
    ///
    /// A bucket that lags gets it only if the others have not decided it in their usual time. So
    /// requests do not pile up at one that is frozen, and it still counts as soon as it is needed.
    fn send<F, S, R>(
        &self,
        sender: &S,
        is_decided: &Arc<AtomicBool>,
        request: R,
    ) -> Unanswered<impl Future<Output = (usize, Result<bool>)> + Send + use<F, S, R>>
    where
        F: Future<Output = Result<bool>> + Send + 'static,
        S: Sender,
        R: FnOnce(Store) -> F + Clone + Send + 'static,
    {
        let send = |(number, member): (usize, &Member)| {
            let (member, sender, asker) = (member.clone(), sender.clone(), sender.clone());
            let (request, is_decided) = (request.clone(), is_decided.clone());
            let delay = member.is_lagging().then(|| self.usual_time(RequestKind::Put));
            let answer = async move {
                if let Some(delay) = delay {
                    sleep(delay).await;
                    if is_decided.load(Relaxed) {
                        return Err(Error::Unavailable("it lags".into()));
                    }
                }
                let _owed = member.owe();
                let store = member.known_store().await?.repeating_while(move || asker.is_wanted());
                let is_in_charge = request(store).await?;
                if is_in_charge && member.bucket().is_some() && !sender.is_leased() {
                    member.confirm().await?;
                }
                Ok(is_in_charge)
            };
            Box::pin(answer.map(move |answer| (number, answer)))
        };
        Unanswered(self.members.iter().enumerate().map(send).collect())
    }

    /// It is true once a majority has said so, and false once any bucket has not.
    async fn agree(
        &self,
        lane: Lane,
        answers: &mut Unanswered<impl Future<Output = (usize, Result<bool>)>>,
    ) -> Result<bool> {
        let (mut agreed, mut failures) = (0, Failures::new(self, lane));
        while agreed < self.majority() {
            match answers.next().await.expect("too many failures end the wait") {
                (_, Ok(true)) => agreed += 1,
                (_, Ok(false)) => return Ok(false),
                (number, Err(error)) => failures.note(number, error)?,
            }
        }
        Ok(true)
    }

    /// The error of a request that these buckets have failed.
    fn blame(&self, lane: Lane, failures: &[(usize, Error)]) -> Error {
        let is_damage = |(_, error): &&(usize, Error)| matches!(error, Error::Damaged { .. });
        if let Some((_, error)) = failures.iter().find(|it| self.is_main() || is_damage(it)) {
            return error.clone();
        }
        let buckets = Vec::from_iter(self.buckets());
        let cause =
            |(number, error): &(usize, Error)| format!("{}: {error}", buckets[*number].location);
        let causes = Vec::from_iter(failures.iter().map(cause)).join("; ");
        if self.members.iter().filter(|member| !member.is_wiped()).count() < self.majority() {
            let reason = format!("{TWO_LOST} ({causes})");
            return Error::damaged(format!("lanes/{lane}/"), reason);
        }
        Error::Unavailable(format!("too few log buckets can be used ({causes})"))
    }
}

/// One request to each of a few buckets. A `FuturesUnordered` would wake its task once more for each put.
struct Unanswered<F>(Vec<Pin<Box<F>>>);

impl<F: Future> Unanswered<F> {
    /// The next answer. If this is cancelled, so are the requests.
    async fn next(&mut self) -> Option<F::Output> {
        let requests = Some(std::mem::take(&mut self.0)).filter(|it| !it.is_empty())?;
        let (answer, _, rest) = select_all(requests).await;
        self.0 = rest;
        Some(answer)
    }
}

/// The buckets that have failed one request.
pub(crate) struct Failures<'a> {
    slots: &'a SlotStore,
    lane: Lane,
    errors: Vec<(usize, Error)>,
}

impl<'a> Failures<'a> {
    pub fn new(slots: &'a SlotStore, lane: Lane) -> Self {
        Self { slots, lane, errors: Vec::new() }
    }

    /// Fails once the other buckets are no majority.
    pub fn note(&mut self, number: usize, error: Error) -> Result<()> {
        if self.errors.iter().all(|(failed, _)| *failed != number) {
            self.errors.push((number, error));
        }
        match self.slots.members.len() - self.errors.len() >= self.slots.majority() {
            true => Ok(()),
            false => Err(self.slots.blame(self.lane, &self.errors)),
        }
    }
}
