//! Reads heads from the buckets beside running nodes, as a backup does, and checks them.

use std::{cell::RefCell, collections::BTreeMap};

use fencepost_core::{Head, VolumeName};
use fencepost_log::read_states;

use crate::Clients;
use crate::world::trace;

/// The heads that each look has found.
#[derive(Default)]
pub struct Surveys(RefCell<Vec<BTreeMap<VolumeName, Head>>>);

impl Surveys {
    /// A look may fail, but it must not miss a commit that was acknowledged before it began.
    pub async fn look(&self, clients: &Clients, volumes: &[VolumeName]) {
        let owed = Vec::from_iter(volumes.iter().map(|it| (it, clients.acknowledged(it))));
        let wanted = volumes.iter().map(|volume| (volume.clone(), None)).collect();
        let Ok(heads) = read_states(&clients.cluster.operator(), &wanted).await else {
            return trace::count("survey: failed");
        };
        trace::count("survey: ok");
        for (volume, owed) in owed {
            if heads.get(volume).map(|head| head.lsn).unwrap_or_default() < owed {
                trace::violation(format_args!("a survey has missed LSN {owed} of {volume}"));
            }
        }
        self.0.borrow_mut().push(heads);
    }

    /// Each head that was found must be a state of the history that the audit has read.
    pub fn check(&self, clients: &Clients) {
        for (volume, head) in self.0.take().into_iter().flatten() {
            if clients.archived_head(&volume, head.lsn).map(|it| it.checksum) != Some(head.checksum)
            {
                trace::violation(format_args!(
                    "a survey found {head:?} of {volume}, which never was"
                ));
            }
        }
    }
}
