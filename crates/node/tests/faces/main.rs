//! The faces and the peer transport over real sockets, in front of an engine that misbehaves on cue.

mod engine;
mod event_source;
mod frames;
mod heartbeats;
mod leaks;
mod peers;
mod pressure;
mod refusals;

use std::sync::Arc;

use engine::{Scripted, keys};
use fencepost_node::{Budgets, Server};
use fencepost_proto::fencepost_client::FencepostClient;
use tonic::transport::Channel;

struct Node {
    server: Server,
    engine: Arc<Scripted>,
    address: String,
}

impl Node {
    fn start(scheme: &str) -> Self {
        Self::advertising(None, scheme)
    }

    fn advertising(address: Option<std::net::SocketAddr>, scheme: &str) -> Self {
        Self::within(Budgets::MOST, address, scheme)
    }

    fn within(budgets: Budgets, address: Option<std::net::SocketAddr>, scheme: &str) -> Self {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), budgets).unwrap();
        let address = format!("{scheme}{}", address.unwrap_or(server.address()));
        let engine = Scripted::behind(&server, address.clone());
        Self { server, engine, address }
    }

    fn http(&self, method: reqwest::Method, path: &str) -> reqwest::RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        client.request(method, format!("http://{}/v1/volumes/{path}", self.address))
    }

    async fn get(&self, path: &str) -> reqwest::Response {
        self.http(reqwest::Method::GET, path).send().await.unwrap()
    }

    async fn grpc(&self) -> FencepostClient<Channel> {
        FencepostClient::connect(format!("http://{}", self.address)).await.unwrap()
    }
}

/// Polls until `done` holds.
async fn eventually(what: &str, mut done: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !done().await {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(30), poll).await.expect(what);
}
