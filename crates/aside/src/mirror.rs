//! A local copy of the volume, which its feed keeps current. It only ever has durable states.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fencepost_client::{Client, Detail, Feed, Follow, Head, Lsn, PageNo, Snapshot};
use fencepost_dbfile::Schema;
use futures::TryStreamExt;

use crate::Stop;
use crate::layer::{Layer, Pages};
use crate::rivals::Rivals;
use crate::table::Table;

pub struct Mirror {
    pub layer: Arc<Layer>,
    pub head: Head,
    pub table: Table,
    /// The pages that commits other than the build's own have written.
    pub foreign: Pages,
    /// The build's last commit.
    pub own: Lsn,
    /// How many pages others have written, each counted once for each commit.
    pub pages_written: usize,
    pub rivals: Rivals,
    feed: Feed,
    schema: Schema,
    /// Whether some parts of a commit are applied, and others not yet.
    is_torn: bool,
}

pub async fn download(snapshot: &Snapshot) -> Result<Arc<Layer>> {
    let (layer, mut batches) = (Layer::over(None)?, snapshot.export());
    while let Some(pages) = batches.try_next().await? {
        let written = layer.write(layer.page_count(), &pages.concat());
        written.context("cannot copy the database to the temporary folder, which TMPDIR names")?;
    }
    Ok(layer)
}

impl Mirror {
    /// `base` is the volume at `head`.
    pub async fn new(
        client: &Client,
        volume: &str,
        base: &Arc<Layer>,
        head: Head,
        table: Table,
    ) -> Result<Self> {
        let feed = client
            .follow(Follow::new().resume(volume, head.into()).detail(Detail::Changes))
            .await?;
        let (layer, schema) = (Layer::over(Some(base))?, schema(base)?);
        let (foreign, own) = (Pages::default(), Lsn::EMPTY);
        Ok(Self {
            layer,
            head,
            table,
            foreign,
            own,
            pages_written: 0,
            rivals: Rivals::default(),
            feed,
            schema,
            is_torn: false,
        })
    }

    /// Applies the commits up to `lsn`. It is safe to give up waiting, and to call it again.
    pub async fn reach(&mut self, lsn: Lsn) -> Result<()> {
        while self.head.lsn < lsn || self.is_torn {
            let event = self.feed.next().await?.filter(|event| !event.head.deleted);
            let event = event.context("the volume was deleted while the index was built")?;
            ensure!(
                event.head.page_count >= self.head.page_count,
                Stop::Overtaken("a VACUUM, a restore or an import shrank the database")
            );
            self.rivals.note(&event);
            self.layer.grow_to(event.head.page_count);
            for writes in event.writes.chunk_by(|one, next| one.page == next.page) {
                let (page, old) = (writes[0].page, self.layer.read(writes[0].page)?);
                self.table.will_write(page, &old)?;
                let mut new = old.to_vec();
                for write in writes {
                    new[write.offset.into()..][..write.data.len()].copy_from_slice(&write.data);
                }
                self.layer.write(page, &new)?;
                if event.head.lsn != self.own {
                    self.foreign.insert(page);
                    self.pages_written += 1;
                }
            }
            self.is_torn = event.more;
            if !event.more {
                self.head = event.head;
            }
        }
        ensure!(self.schema.survives(&schema(&self.layer)?), Stop::Overtaken("the schema changed"));
        Ok(())
    }
}

fn schema(layer: &Layer) -> Result<Schema> {
    let read = |page: PageNo| (page < layer.page_count()).then(|| layer.read(page)).transpose();
    Ok(Schema::read(read)?)
}
