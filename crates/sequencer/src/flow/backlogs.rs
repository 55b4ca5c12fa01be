//! What a link is owed while it has no credit.
//!
//! Nothing here holds a commit. Each volume has a cursor and its unanswered questions, and the volumes
//! take turns, so a busy one delays a quiet one by a single piece.

use std::{collections::VecDeque, time::Duration};

use fencepost_core::{Lsn, VolumeName};
use rustc_hash::FxHashMap;

use crate::{Question, sequencer::Asker};

#[derive(Default)]
pub(crate) struct Backlog {
    /// The last LSN that was sent, if later ones are held back.
    pub cursor: Option<Lsn>,
    /// Those whose answers bring commits, the oldest first.
    pub questions: VecDeque<(Asker, Question)>,
}

#[derive(Default)]
pub(crate) struct Backlogs {
    volumes: FxHashMap<VolumeName, Backlog>,
    /// The order in which they are served.
    rotation: VecDeque<VolumeName>,
}

impl Backlogs {
    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    /// A volume's backlog. A new one goes behind all others.
    pub fn open(&mut self, volume: &VolumeName) -> &mut Backlog {
        self.volumes.entry(volume.clone()).or_insert_with(|| {
            self.rotation.push_back(volume.clone());
            Backlog::default()
        })
    }

    pub fn cursor(&self, volume: &VolumeName) -> Option<Lsn> {
        self.volumes.get(volume)?.cursor
    }

    pub fn set_cursor(&mut self, volume: &VolumeName, cursor: Option<Lsn>) {
        if cursor.is_some() || self.volumes.contains_key(volume) {
            self.open(volume).cursor = cursor;
        }
    }

    /// The volumes whose commits are held back.
    pub fn behind(&self) -> impl Iterator<Item = &VolumeName> {
        self.rotation.iter().filter(|volume| self.cursor(volume).is_some())
    }

    /// The volume whose turn it is, and its oldest question. It then goes behind all others.
    pub fn next(&mut self) -> Option<(VolumeName, Option<(Asker, Question)>)> {
        loop {
            let volume = self.rotation.pop_front()?;
            let backlog = self.volumes.get_mut(&volume).expect("each in the rotation has one");
            if backlog.cursor.is_some() || !backlog.questions.is_empty() {
                self.rotation.push_back(volume.clone());
                return Some((volume, backlog.questions.pop_front()));
            }
            self.volumes.remove(&volume);
        }
    }

    /// Takes out the questions that were asked before this time.
    pub fn expire(&mut self, before: Duration) -> impl Iterator<Item = Asker> {
        self.volumes.values_mut().flat_map(move |Backlog { questions, .. }| {
            let old = questions.partition_point(|(asker, _)| asker.asked_at < before);
            questions.drain(..old).map(|(asker, _)| asker)
        })
    }
}
