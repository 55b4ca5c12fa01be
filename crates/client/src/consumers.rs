//! Named consumers, whose cursors the bucket keeps.

use fencepost_proto::{self as proto, ConsumersRequest, SaveCursorsRequest};

use crate::{Client, Cursor, Lsn, Result, VolumeName};

/// A named consumer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Consumer {
    /// The name that it saves its cursors under.
    pub name: String,
    /// Where it is in each of its volumes.
    pub positions: Vec<Position>,
}

/// A consumer's place in one volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    /// The volume.
    pub volume: VolumeName,
    /// The last LSN that the consumer has handled.
    pub after: Lsn,
    /// The volume's head.
    pub head: Lsn,
}

impl Client {
    /// Saves a consumer's cursors in the bucket. Its cursors in other volumes stay.
    ///
    /// Each is an [`Lsn`], or a [`Cursor`], which is refused unless the history has its checksum.
    pub async fn save_cursors(
        &self,
        consumer: &str,
        cursors: impl IntoIterator<Item = (VolumeName, impl Into<Cursor>)>,
    ) -> Result<()> {
        let cursors = cursors.into_iter().map(|(volume, cursor)| (volume, Some(cursor.into())));
        let cursors = cursors.map(|(volume, at)| proto::Cursor::new(volume.as_str(), at)).collect();
        let request = &SaveCursorsRequest { consumer: consumer.into(), cursors };
        let saved = self.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.save_cursors(request.clone()).await)
        });
        saved.await.map(drop)
    }

    /// Every named consumer.
    pub async fn consumers(&self) -> Result<Vec<Consumer>> {
        self.find_consumers(&ConsumersRequest::default()).await
    }

    /// One named consumer, if it has saved cursors.
    pub async fn consumer(&self, name: &str) -> Result<Option<Consumer>> {
        Ok(self.find_consumers(&only(name)?).await?.pop())
    }

    async fn find_consumers(&self, request: &ConsumersRequest) -> Result<Vec<Consumer>> {
        let reply = self.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.consumers(request.clone()).await)
        });
        let mut consumers = Vec::new();
        for consumer in reply.await?.consumers {
            let positions = consumer.positions.into_iter().map(|position| {
                let (after, head) = (Lsn(position.after), Lsn(position.head));
                Ok(Position { volume: position.volume.parse()?, after, head })
            });
            let positions = positions.collect::<Result<_>>()?;
            consumers.push(Consumer { name: consumer.name, positions });
        }
        Ok(consumers)
    }

    /// Forgets a named consumer.
    pub async fn remove_consumer(&self, name: &str) -> Result<()> {
        let request = &only(name)?;
        let removed = self.nodes.ask(|this| {
            this.node.call(this.by, async |mut rpc| rpc.remove_consumer(request.clone()).await)
        });
        removed.await.map(drop)
    }
}

/// Checks the name, as an empty one would mean all consumers. They are named like volumes.
fn only(name: &str) -> Result<ConsumersRequest> {
    Ok(ConsumersRequest { consumer: name.parse::<VolumeName>()?.to_string() })
}
