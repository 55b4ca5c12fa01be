//! What a node does for other nodes outside links.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_log::Manifest;
use fencepost_service::{Connection, Peer};
use futures::{StreamExt, future::select};
use tokio::time::timeout;

use crate::transport::{Call, Opening, Pipe, Testimony, connect, encode, take};
use crate::{Engine, homes::read_ban};

/// How long a connection may take to say what it wants, and a tunnel to be set up.
const HELLO_PATIENCE: Duration = Duration::from_secs(3);

#[async_trait]
impl Peer for Engine {
    fn accept(&self, mut connection: Connection) {
        let (env, lanes, replicas) = (self.env.clone(), self.lanes.clone(), self.replicas.clone());
        self.env.host.detach(async move {
            let Ok(Some(frame)) = timeout(HELLO_PATIENCE, connection.stream.next()).await else {
                return;
            };
            match take(&frame) {
                None => {}
                Some(Opening::Link(hello)) => {
                    lanes.attach(hello, Pipe::over(connection)).await;
                }
                Some(Opening::Commits(volume, after)) => {
                    let relay = async move { replicas.relay(&volume, after, connection).await };
                    env.host.spawn_on_loop(Box::pin(relay));
                }
                Some(Opening::Tunnel(onward, opening)) => {
                    if let Ok(Some(far)) =
                        timeout(HELLO_PATIENCE, connect(&*env.network, &onward, opening)).await
                    {
                        let up = connection.stream.map(Ok).forward(far.sink);
                        select(up, far.stream.map(Ok).forward(connection.sink)).await;
                    }
                }
            }
        });
    }

    async fn answer(&self, question: Bytes) -> Bytes {
        match take(&question) {
            None => Bytes::new(),
            Some(Call::Ping) => self.env.detector.pong(),
            Some(Call::IsBanned(id)) => encode(&read_ban(&self.env.store, &id).await.ok()),
            Some(Call::Testify(lane)) => {
                let link = self.routes.link_of(lane).filter(|link| link.hears_directly());
                encode(&match link.map(|link| link.report()) {
                    Some(report) => Testimony::Hears(report.epoch, report.sequencer.clone()),
                    None if self.lanes.has(lane) => Testimony::Taking,
                    None => Testimony::Deaf,
                })
            }
            Some(Call::Open(lane)) => {
                if let Ok(manifest) = Manifest::load(&self.env.store, lane).await
                    && self.lanes.take(manifest).await.is_err()
                {
                    // Otherwise the planner would choose this node again and again.
                    self.lanes.fitness.try_writing(&self.env.store, lane).await;
                }
                encode(&self.lanes.settled(lane).await.is_some())
            }
            Some(Call::Order(lane, order)) => {
                self.lanes.settled(lane).await.inspect(|running| running.order(order));
                encode(&())
            }
            Some(Call::Receive(lane)) => encode(&self.lanes.receive(lane).await),
            Some(Call::Pages(volume, at, pages)) => {
                encode(&self.pages.cached_pages(&volume, at, &pages).await)
            }
            Some(Call::Rows { volume, commits, may_decode }) => {
                encode(&self.feeds.keepers.answer(&volume, &commits, may_decode).await)
            }
            Some(Call::History(question)) => self.env.history.answer(question).await,
        }
    }
}
