//! What a search has found out so far, and what follows from it.

use std::{collections::BTreeMap, time::Duration};

use fencepost_log::Epoch;
use tokio::time::Instant;

use super::Hints;
use crate::transport::Testimony;

/// What has had no answer for this long was cut off, and not merely late.
const OUTAGE_MIN: Duration = Duration::from_secs(2);

pub struct Inquiry {
    pub hints: Hints,
    me: String,
    may_sequence: bool,
    /// Other nodes, drawn from the whole cluster.
    sample: Vec<String>,
    /// When the search began, or learned of the last epoch.
    pub since: Instant,
    /// Whether a dial to that epoch's sequencer has failed or is overdue.
    pub unreached: bool,
    /// How often the network has come back since the search began.
    pub returns: u32,
    /// The last word of each watcher that has been asked, or since when it has not answered.
    words: BTreeMap<String, Result<Testimony, Instant>>,
}

impl Inquiry {
    pub fn new(hints: Hints, me: String, may_sequence: bool, sample: Vec<String>) -> Self {
        Self {
            hints,
            me,
            may_sequence,
            sample,
            since: Instant::now(),
            unreached: false,
            returns: 0,
            words: BTreeMap::new(),
        }
    }

    /// Says whether it was news.
    pub fn learn(&mut self, epoch: Epoch, sequencer: Option<&String>) -> bool {
        // A node that reaches no watcher will not reach the new sequencer either.
        let is_cut_off = self.is_unanswered() && self.jury().next().is_some();
        let is_news = self.hints.learn(epoch, sequencer);
        if is_news {
            (self.since, self.unreached) = (Instant::now(), is_cut_off);
        }
        is_news
    }

    pub fn record(&mut self, watcher: &str, word: Option<Testimony>) {
        let absent_since = self.words.get(watcher).and_then(|word| word.as_ref().err()).copied();
        if let Some(since) = absent_since.filter(|_| word.is_some()) {
            self.is_back(since);
        }
        self.words
            .insert(watcher.into(), word.clone().ok_or(absent_since.unwrap_or(Instant::now())));
        if let Some(Testimony::Hears(epoch, sequencer)) = word {
            self.learn(epoch, Some(&sequencer));
        }
    }

    /// A watcher or the bucket answers again. After an outage, the sequencer may be back as well,
    /// so the dials that failed meanwhile are no reason for a detour.
    pub fn is_back(&mut self, absent_since: Instant) {
        let has_failed = self.unreached || self.is_unanswered();
        if has_failed && absent_since.max(self.since).elapsed() >= OUTAGE_MIN {
            (self.since, self.unreached) = (Instant::now(), false);
            self.returns += 1;
            self.words.clear();
        }
    }

    pub fn sequencer(&self) -> Option<&String> {
        self.hints.sequencer.as_ref().map(|(_, address)| address)
    }

    /// The sequencer of `epoch` says that it has left. It may hear of its successor first.
    pub fn has_left(&mut self, epoch: Epoch, node: &String) {
        self.hints.abandoned = Some(epoch);
        if !self.hints.watchers.contains(node) {
            self.hints.watchers.push(node.clone());
        }
    }

    pub fn is_abandoned(&self) -> bool {
        self.hints.abandoned.is_some() && self.hints.abandoned == self.hints.epoch()
    }

    /// The watchers to ask.
    pub fn jury(&self) -> impl Iterator<Item = &String> {
        let is_other = |node: &&String| {
            **node != self.me && (Some(*node) != self.sequencer() || self.is_abandoned())
        };
        self.hints.watchers.iter().filter(is_other)
    }

    /// The nodes that may run the lane now, or soon.
    pub fn likely_homes(&self) -> Vec<String> {
        let known = [&self.me].into_iter().chain(self.sequencer()).chain(&self.hints.heirs);
        known.chain(self.takers()).cloned().collect()
    }

    /// The watchers that hear the sequencer.
    pub fn hearers(&self) -> impl Iterator<Item = &String> {
        let epoch = self.hints.epoch().filter(|_| !self.is_abandoned());
        self.who(move |word| matches!(word, Testimony::Hears(heard, _) if Some(*heard) == epoch))
    }

    /// The watchers that are taking the lane.
    pub fn takers(&self) -> impl Iterator<Item = &String> {
        self.who(|word| matches!(word, Testimony::Taking))
    }

    /// Whether every watcher has been asked, and none knows of a sequencer, present or coming.
    pub fn is_unclaimed(&self) -> bool {
        self.jury().all(|node| self.words.contains_key(node))
            && self.hearers().chain(self.takers()).next().is_none()
    }

    /// Whether this node had a direct link, no watcher that answers has one, and the fault is not
    /// this node's: it reaches most watchers, or else most of its sample. A lost zone can take most
    /// of so few watchers with it.
    pub fn is_lost_to_most(&self) -> bool {
        let has_answered = |node: &&String| matches!(self.words.get(*node), Some(Ok(_)));
        self.hints.direct == self.hints.epoch()
            && self.is_unclaimed()
            && (self.who(|_| true).count() * 2 > self.jury().count()
                || self.sample.iter().filter(has_answered).count() * 2 > self.sample.len())
    }

    /// The nodes of the sample that an heir has yet to ask, once too few watchers are left.
    pub fn unasked_sample(&self) -> impl Iterator<Item = &String> {
        let absent = self.jury().filter(|node| self.is_absent(node)).count();
        let is_wanted = self.is_next() && absent > 0 && absent * 2 >= self.jury().count();
        self.sample.iter().filter(move |node| is_wanted && !self.words.contains_key(*node))
    }

    /// Whether the sequencer cannot be dialled, or has left.
    pub fn is_missing(&self) -> bool {
        self.unreached || self.is_abandoned()
    }

    /// Whether it is missing, and no watcher answers either.
    pub fn is_unanswered(&self) -> bool {
        self.is_missing() && self.jury().all(|node| self.is_absent(node))
    }

    /// How many heirs come before this node, if it is one.
    pub fn rank(&self) -> Option<usize> {
        self.hints.heirs.iter().position(|heir| *heir == self.me)
    }

    /// The same, but every other hub comes after the last heir.
    pub fn place_in_line(&self) -> Option<usize> {
        let heirs = self.hints.heirs.len();
        self.rank().or((self.may_sequence && heirs > 0).then_some(heirs))
    }

    /// Whether no node that is there comes before this one.
    pub fn is_next(&self) -> bool {
        let before = self.place_in_line().map(|place| &self.hints.heirs[..place]);
        before.is_some_and(|heirs| heirs.iter().all(|heir| self.is_absent(heir)))
    }

    pub fn is_absent(&self, watcher: &str) -> bool {
        matches!(self.words.get(watcher), Some(Err(_)))
    }

    fn who(&self, says: impl Fn(&Testimony) -> bool) -> impl Iterator<Item = &String> {
        self.jury()
            .filter(move |node| matches!(self.words.get(*node), Some(Ok(word)) if says(word)))
    }
}
