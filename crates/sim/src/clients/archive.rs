//! Reads each volume's whole history, and holds the record against it.

use fencepost_check::Verdict;
use fencepost_consumers::Consumers;
use fencepost_core::{Error, Head, Lsn, VolumeName};
use fencepost_service::Service;
use futures::future::join_all;

use super::{Clients, Volume};
use crate::Node;
use crate::world::{dice, trace};

impl Clients {
    fn archived(&self, volume: &VolumeName) -> Lsn {
        Lsn(self.with(volume, |volume| volume.archive.len() as u64))
    }

    /// A volume's state at an LSN, if the history has been read that far.
    pub(crate) fn archived_head(&self, volume: &VolumeName, lsn: Lsn) -> Option<Head> {
        let index = lsn.0.checked_sub(1)? as usize;
        self.with(volume, |volume| Some(volume.archive.get(index)?.commit.head))
    }

    /// Reads a volume's history on from where it was left. `Some` once it has reached a fresh head.
    async fn archive(&self, node: &Node, volume: &VolumeName) -> Option<()> {
        loop {
            let after = self.archived(volume);
            let request = node.engine.commits(volume, after, dice::within(1..200));
            let commits = match self.ask(node, ("archive", &(volume, after)), request).await? {
                Ok(commits) if commits.is_empty() => return Some(()),
                Ok(commits) => commits,
                Err(Error::NoSuchVolume { head, .. }) if head == after => return Some(()),
                Err(error) => {
                    if !error.is_transient() {
                        trace::violation(format_args!("{volume} after LSN {after}: {error:?}"));
                    }
                    return None;
                }
            };
            for commit in commits {
                let whole = self.make_whole(node, volume, commit).await?.ok()?;
                self.with(volume, |volume| volume.archive.push(whole));
            }
        }
    }

    /// Acts as a named consumer, whose cursors retention must not pass. Where history expires,
    /// this is how the audit still gets all of it.
    pub async fn consume(&self, node: Option<&Node>, volumes: &[VolumeName]) -> bool {
        for volume in volumes {
            if let Some(node) = node {
                self.archive(node, volume).await;
            }
        }
        let cursors = volumes.iter().map(|volume| (volume.clone(), self.archived(volume)));
        let consumers = Consumers::new(self.cluster.operator());
        let consumers =
            self.spills_past.get().into_iter().fold(consumers, Consumers::spilling_past);
        let saved = consumers.save("auditor", cursors.collect()).await;
        if let Err(error @ (Error::Expired { .. } | Error::ExpiredIn { .. })) = &saved {
            trace::violation(format_args!("a cursor that was kept all along got {error:?}"));
        }
        saved.is_ok()
    }

    /// Checks every recorded answer. No other call may be running.
    pub async fn audit(&self) {
        self.audit_in_groups(1).await;
    }

    /// [`Clients::audit`], reading the histories of so many volumes at once.
    pub async fn audit_in_groups(&self, volumes: usize) {
        let names: Vec<_> = self.volumes.borrow().keys().cloned().collect();
        let mut verdict = Verdict::default();
        for group in names.chunks(volumes) {
            let read = async |name| self.archive(&self.cluster.any_node().await, name).await;
            for (name, read) in group.iter().zip(join_all(group.iter().map(read)).await) {
                if read.is_none() {
                    return trace::violation(format_args!("the history of {name} cannot be read"));
                }
                self.with(name, |Volume { record, archive, .. }| {
                    let mut audit = record.audit();
                    for whole in archive.iter() {
                        match whole.commit.changes.fork() {
                            Some(fork) => audit.replay_fork(whole.event(), fork.state.checksum),
                            None => audit.replay(whole.event()),
                        }
                    }
                    verdict.absorb(name, audit.finish());
                });
            }
        }
        verdict.examples.iter().for_each(trace::violation);
    }
}
