//! The two ways to reach another node over the network.

use bytes::Bytes;
use fencepost_service::{Connection, Network};
use futures::SinkExt;
use serde::de::DeserializeOwned;

use super::{Call, decode, encode};

/// Asks another node one question. It may hang.
pub async fn call<T: DeserializeOwned>(
    network: &dyn Network,
    address: &str,
    call: Call,
) -> Option<T> {
    decode(&network.call(address, encode(&call)).await.ok()?)
}

/// Opens a connection and says what it is for, with an encoded [`Opening`](super::Opening).
/// It may hang.
pub async fn connect(network: &dyn Network, address: &str, opening: Bytes) -> Option<Connection> {
    let mut connection = network.connect(address).await.ok()?;
    connection.sink.send(opening).await.ok()?;
    Some(connection)
}
