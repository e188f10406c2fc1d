//! Serves HTTP on a bounded number of connections, so that no client can lock another one out.

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use futures_util::Stream;
use hyper::service::Service;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{broadcast, mpsc};
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTION_COUNT: u64 = 512;
/// Closes idle connections too. It exceeds the 90 s for which the client library keeps one.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HEADER_LENGTH: usize = 16 * 1024;
/// Keeps the loop from spinning while `accept` fails, as without a free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_QUEUED_ITEM_COUNT: usize = 64;

/// When the connection was accepted, or last had a response.
#[derive(Default)]
struct LastUse(AtomicU64);

impl LastUse {
    fn update(&self) {
        self.0
            .store(nexbridge_node::read_clock().0, Ordering::Relaxed);
    }
}

/// Leaves half of the process's file descriptors to storage and the node.
fn compute_connection_limit() -> usize {
    let descriptor_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    (descriptor_limit.unwrap_or(u64::MAX) / 2).clamp(1, MAX_CONNECTION_COUNT) as usize
}

pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, peer)) if stream.set_nodelay(true).is_ok() => return (stream, peer),
            Ok(_) => {}
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}

/// A connection beyond the limit closes the one that has gone longest without a response. Handlers get
/// the peer's address as `ConnectInfo`. `get_acceptor` returns `None` for plain HTTP.
pub async fn serve_http(
    listener: TcpListener,
    router: Router,
    get_acceptor: impl Fn() -> Option<TlsAcceptor>,
) {
    let connection_limit = compute_connection_limit();
    let mut connections: Vec<(Arc<LastUse>, AbortHandle)> = Vec::new();
    loop {
        let (stream, peer) = accept_connection(&listener).await;
        connections.retain(|(_, task)| !task.is_finished());
        if connections.len() >= connection_limit {
            let oldest_index = (0..connections.len())
                .min_by_key(|index| connections[*index].0.0.load(Ordering::Relaxed))
                .expect("the limit is positive");
            connections.swap_remove(oldest_index).1.abort();
            // The aborted task closes its socket only when it is next polled.
            tokio::task::yield_now().await;
        }
        let last_use = Arc::new(LastUse::default());
        last_use.update();
        let (acceptor, router, task_last_use) = (get_acceptor(), router.clone(), last_use.clone());
        let task = tokio::spawn(async move {
            let Some(acceptor) = acceptor else {
                return serve_connection(stream, peer, router, task_last_use).await;
            };
            if let Ok(Ok(stream)) =
                tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await
            {
                serve_connection(stream, peer, router, task_last_use).await;
            }
        });
        connections.push((last_use, task.abort_handle()));
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: SocketAddr,
    router: Router,
    last_use: Arc<LastUse>,
) {
    let service = TowerToHyperService::new(router);
    let handle_request = |mut request: Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(ConnectInfo(peer));
        let (response, last_use) = (service.call(request), last_use.clone());
        async move {
            let response = response.await;
            last_use.update();
            response
        }
    };
    let outcome = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_LENGTH)
        .serve_connection(
            TokioIo::new(stream),
            hyper::service::service_fn(handle_request),
        )
        .await;
    if let Err(error) = outcome {
        log::debug!("the connection from {peer} has failed: {error}");
    }
}

/// Returns the items of `subscription` for a response body. A body is not polled while its client does not
/// read, so a task of its own drops `subscription` once the client has fallen behind.
pub fn stream_broadcast<T: Clone + Send + 'static>(
    mut subscription: broadcast::Receiver<T>,
) -> impl Stream<Item = T> {
    let (sender, mut items) = mpsc::channel(MAX_QUEUED_ITEM_COUNT);
    tokio::spawn(async move {
        let forward_items = async {
            while let Ok(item) = subscription.recv().await
                && sender.try_send(item).is_ok()
            {}
        };
        tokio::select! {
            () = forward_items => {}
            () = sender.closed() => {}
        }
    });
    futures_util::stream::poll_fn(move |context| items.poll_recv(context))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::StreamExt;

    #[tokio::test]
    async fn stream_that_is_not_read_gives_up_its_subscription() {
        let sender = broadcast::Sender::new(2);
        let stream = stream_broadcast(sender.subscribe());
        for index in 0..=MAX_QUEUED_ITEM_COUNT {
            sender.send(index).unwrap();
            tokio::task::yield_now().await;
        }
        assert_eq!(sender.receiver_count(), 0);
        assert_eq!(stream.count().await, MAX_QUEUED_ITEM_COUNT);
    }
}
