//! A proxy that cannot pass a call on is named, and is not tried until the timeout.

use axum::http::StatusCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use super::{wire::Wire, *};

async fn is_named<F>(cause: &str, serve: impl FnOnce(TcpListener) -> F) -> fencepost::Error
where
    F: Future<Output = ()> + Send + 'static,
{
    let cluster = start(StoreKind::Memory, 1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let _server = AbortOnDropHandle::new(tokio::spawn(serve(listener)));
    let wire = Wire::with_grpc_at(cluster.node(0), &address).await;
    let import = async |nodes: &str| {
        let options = fencepost::Options { timeout: Duration::MAX, ..Default::default() };
        let (client, page) = (Client::with_options(nodes, options).unwrap(), filled(1));
        let import = client.import("shop", 1, &page[..]);
        tokio::time::timeout(Duration::from_secs(30), import).await.expect("it keeps trying")
    };
    let error = import(&wire.url).await.unwrap_err();
    assert!(error.to_string().contains(cause), "{error:?}");
    assert_eq!(import(&format!("{},{}", wire.url, cluster.node(0).url())).await.unwrap(), Lsn(1));
    error
}

#[tokio::test]
async fn a_proxy_that_speaks_only_http_1_is_named() {
    is_named("speaks only HTTP/1.1", async |listener| {
        while let Ok((mut client, _)) = listener.accept().await {
            // The preface, and a part of the call that follows it.
            drop(client.read_exact(&mut [0; 100]).await);
            drop(client.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await);
            drop(client.read_to_end(&mut Vec::new()).await);
        }
    })
    .await;
}

#[tokio::test]
async fn a_proxy_that_limits_requests_is_named() {
    let refuse = async |_: Bytes| (StatusCode::PAYLOAD_TOO_LARGE, "<html>too large</html>");
    let named = is_named("limits the size", async move |listener| {
        axum::serve(listener, axum::Router::new().fallback(refuse)).await.unwrap();
    });
    assert_eq!(named.await.code(), "unavailable");
}

#[tokio::test]
async fn a_balancers_own_page_is_waited_out_while_its_node_is_away() {
    let cluster = start(StoreKind::Memory, 1).await;
    let node = cluster.node(0).url().replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::with_options(&url, Default::default()).unwrap();
    let serve = async |mut pages: u32| {
        let mut connections = tokio::task::JoinSet::new();
        loop {
            let (mut from, node, is_away) =
                (listener.accept().await.unwrap().0, node.clone(), pages > 0);
            pages = pages.saturating_sub(1);
            connections.spawn(async move {
                if is_away {
                    from.read_exact(&mut [0; 24]).await?;
                    from.write_all(b"HTTP/1.1 503 Sorry\r\ncontent-length: 0\r\n\r\n").await?;
                    return from.read_to_end(&mut Vec::new()).await.map(drop);
                }
                let mut to = tokio::net::TcpStream::connect(node).await?;
                tokio::io::copy_bidirectional(&mut from, &mut to).await.map(drop)
            });
        }
    };
    for pages in [0, 4] {
        tokio::select! {
            read = client.read("shop", At::Head, &[0]) => {
                assert_eq!(read.unwrap_err().code(), "no_such_volume");
            }
            _ = serve(pages) => {}
        }
    }
}

/// A balancer in HTTP/1.1, which has no node for its first upgrades, and passes no gRPC.
async fn balance(listener: TcpListener, node: String, mut pages: u32) {
    let mut connections = tokio::task::JoinSet::new();
    while let Ok((mut from, _)) = listener.accept().await {
        let mut method = [0; 3];
        drop(from.peek(&mut method).await);
        let status = match &method {
            b"PRI" => Some(400),
            _ => pages.checked_sub(1).inspect(|left| pages = *left).map(|_| 503),
        };
        let node = node.clone();
        connections.spawn(async move {
            let Some(status) = status else {
                let mut to = tokio::net::TcpStream::connect(node).await?;
                return tokio::io::copy_bidirectional(&mut from, &mut to).await.map(drop);
            };
            from.read_exact(&mut [0; 24]).await?;
            let page = format!("HTTP/1.1 {status} Sorry\r\ncontent-length: 0\r\n\r\n");
            from.write_all(page.as_bytes()).await?;
            from.read_to_end(&mut Vec::new()).await.map(drop)
        });
    }
}

#[tokio::test]
async fn a_command_waits_out_a_balancers_page_whether_one_comes_or_several() {
    let cluster = start(StoreKind::Memory, 1).await;
    let node = cluster.node(0).url().replace("http://", "");
    for pages in [1, 4] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let _server = AbortOnDropHandle::new(tokio::spawn(balance(listener, node.clone(), pages)));
        let error = client.waiting_for_start().head("shop").await.unwrap_err();
        assert_eq!(error.code(), "no_such_volume", "{error}");
    }
}

#[tokio::test]
async fn so_it_does_with_a_page_in_http_2() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = impatient(&format!("http://{}", listener.local_addr().unwrap()));
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let page = async move || {
        sender.send(()).unwrap();
        (StatusCode::SERVICE_UNAVAILABLE, "<html>sorry</html>")
    };
    let serve = axum::serve(listener, axum::Router::new().fallback(page));
    let _server = AbortOnDropHandle::new(tokio::spawn(serve.into_future()));
    let error = client.waiting_for_start().consumers().await.unwrap_err();
    assert!(error.to_string().contains("cannot reach one (503)"), "{error}");
    assert!(requests.recv_many(&mut Vec::new(), 100).await > 1);
}
