//! Deletes a volume and makes it again as a fork, while its other clients go on.

use fencepost_check::{Answer, Pages};
use fencepost_core::{
    Attributes, Changes, Error, Fork, Lsn, Proposal, Resize, Result, VolumeName, Write,
};
use fencepost_service::{At, ForkRequest, Service};
use tokio::time::sleep;

use super::{Clients, sale};
use crate::Node;
use crate::world::{dice, trace};

impl Clients {
    /// The parent may be the volume itself, or a fork.
    pub async fn fork_anew(
        &self,
        node: &Node,
        volume: &VolumeName,
        parent: &VolumeName,
    ) -> Option<()> {
        let behind = dice::pick(&[0, 0, 1, 5, 30]);
        let at = Lsn(self.acknowledged(parent).0.saturating_sub(behind));
        let state = self.head(node, parent, At::Lsn(at)).await?.ok().filter(|it| it.exists())?;
        let base = match self.head(node, volume, At::Head).await? {
            Ok(head) => {
                let (changes, resize) = (Changes::default(), Resize::Delete);
                self.commit(node, &Proposal { changes, resize, ..sale(volume, head.lsn) })
                    .await?
                    .ok()?
            }
            Err(Error::NoSuchVolume { head, .. }) => head,
            Err(_) => return None,
        };
        let expected = Proposal {
            changes: Changes::Fork(Fork::from((parent.clone(), state)).into()),
            resize: Resize::To(state.page_count),
            attributes: Attributes::with_note(format!("fork of {parent} at LSN {at}")),
            ..sale(volume, base)
        };
        let request = ForkRequest {
            volume: volume.clone(),
            base,
            id: expected.id.clone(),
            parent: parent.clone(),
            at: At::Lsn(at),
            checksum: Some(state.checksum),
            author: None,
        };
        let mut node = node.clone();
        loop {
            let (began, fork) = (self.tick(), node.engine.fork(request.clone()));
            let answer = self.ask(&node, ("fork", &request), fork).await;
            let told = answer.as_ref().map_or(Answer::Unknown, Answer::of);
            self.record_sending(began, &expected, Pages::default(), told);
            // A node commits in a fork's place only if that has failed, and its state has expired.
            if self.retains.get() && !matches!(answer, Some(Ok(_))) {
                let fence = Fork::fence(volume, base);
                self.record_sending(began, &fence, Pages::default(), Answer::Unknown);
            }
            if dice::chance(0.6) {
                return Some(());
            }
            sleep(dice::time(0..500)).await;
            node = self.cluster.any_node().await;
        }
    }

    /// The pages of a fork commit. The audit holds them against the parent's history.
    pub(super) async fn forked_pages(
        &self,
        node: &Node,
        (volume, lsn): (&VolumeName, Lsn),
        Fork { parent, state, .. }: &Fork,
    ) -> Option<Result<Vec<Write>>> {
        let (began, numbers) = (self.tick(), Vec::from_iter(0..state.page_count));
        let read = node.engine.read(volume, At::Lsn(lsn), &numbers);
        let pages = match self.ask(node, ("read a fork", &(volume, lsn)), read).await? {
            Ok((_, pages)) => numbers.into_iter().zip(pages),
            Err(error) => return Some(Err(error)),
        };
        self.with(parent, |parent| {
            let (span, at) = (began..self.tick(), state.lsn);
            parent.record.head(span.clone(), Some(at), Ok(*state));
            parent.record.read(span, Some(at), Ok((at, pages.clone().collect())));
        });
        Some(Ok(pages.map(|(number, page)| Write::whole(number, page)).collect()))
    }

    /// Reads every page of each volume that was ever a fork, as of its oldest state and its head.
    pub async fn read_forks(&self, volumes: &[VolumeName]) -> Option<()> {
        let node = &self.cluster.any_node().await;
        let oldest = async |volume| match self.head(node, volume, At::Lsn(Lsn(1))).await {
            Some(Err(Error::Expired { oldest })) => oldest,
            _ => Lsn(1),
        };
        for volume in volumes {
            let last = |it: &mut super::Volume| {
                it.archive.iter().rev().find_map(|whole| whole.commit.changes.fork().cloned())
            };
            let Some(fork) = self.with(volume, last) else { continue };
            if let Some(Err(Error::Expired { .. })) =
                self.head(node, &fork.parent, At::Lsn(fork.state.lsn)).await
            {
                trace::count("a fork outlived its parent's state");
            }
            for at in [At::Lsn(oldest(volume).await), At::Head] {
                let Ok(state) = self.head(node, volume, at).await? else { continue };
                self.read(node, volume, At::Lsn(state.lsn), &Vec::from_iter(0..state.page_count))
                    .await;
            }
        }
        Some(())
    }
}
