//! The HTTP listener, with or without TLS.

use super::access::AccessPolicy;
use super::routes::build_router;
use super::state::GatewayState;
use anyhow::{Context, Result, ensure};
use axum::Extension;
use axum::middleware::AddExtension;
use axum_server::accept::Accept;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use std::future::{Ready, ready};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower_layer::Layer;

/// Closes idle connections too. It exceeds the 90 s for which the client library keeps one.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Leaves half of the usual limit of 1,024 file descriptors to the storage thread and the node.
const MAX_CONNECTION_COUNT: usize = 512;

/// Closes a new connection if no permit is left. The connection's service holds the permit.
#[derive(Clone)]
struct BoundedAcceptor(Arc<Semaphore>);

impl<S> Accept<TcpStream, S> for BoundedAcceptor {
    type Stream = TcpStream;
    type Service = AddExtension<S, Arc<OwnedSemaphorePermit>>;
    type Future = Ready<io::Result<(TcpStream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        let permit = self.0.clone().try_acquire_owned().map_err(io::Error::other);
        ready(
            (stream.set_nodelay(true).and(permit))
                .map(|permit| (stream, Extension(Arc::new(permit)).layer(service))),
        )
    }
}

pub struct TlsFiles {
    /// A PEM certificate chain.
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
}

pub struct HttpOptions {
    /// An address beyond loopback requires both `tls` and `access_token`.
    pub address: SocketAddr,
    pub tls: Option<TlsFiles>,
    pub access_token: Option<String>,
}

pub(super) struct Listener {
    pub url: String,
    socket: std::net::TcpListener,
    tls: Option<RustlsConfig>,
    policy: AccessPolicy,
}

impl Listener {
    pub async fn bind(options: &HttpOptions) -> Result<Self> {
        let address = options.address;
        ensure!(
            address.ip().is_loopback() || (options.tls.is_some() && options.access_token.is_some()),
            "--http {address} is not a loopback address, so it requires --tls-certificate, --tls-key and --token-file"
        );
        let tls = match &options.tls {
            Some(files) => Some(load_tls_configuration(files).await?),
            None => None,
        };
        let socket = std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot listen for HTTP on {address}"))?;
        socket.set_nonblocking(true)?;
        let mut local_address = socket.local_addr()?;
        if local_address.ip().is_unspecified() {
            local_address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Ok(Self {
            url: format!(
                "{}://{local_address}",
                if tls.is_some() { "https" } else { "http" }
            ),
            socket,
            tls,
            policy: (options.access_token.as_ref()).map_or(AccessPolicy::Loopback, |token| {
                AccessPolicy::Token(blake3::hash(token.as_bytes()))
            }),
        })
    }

    /// Serves until the runtime shuts down. A failure stops the node, since it is of no use without the API.
    pub async fn serve(self, state: Arc<GatewayState>) {
        let service = build_router(state.clone(), self.policy).into_make_service();
        let serve = async {
            let mut server = axum_server::from_tcp(self.socket)?.http1_only();
            (server.http_builder().http1())
                .timer(hyper_util::rt::TokioTimer::new())
                .header_read_timeout(HEADER_READ_TIMEOUT);
            let acceptor = BoundedAcceptor(Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)));
            match self.tls {
                Some(tls) => {
                    server
                        .acceptor(RustlsAcceptor::new(tls).acceptor(acceptor))
                        .serve(service)
                        .await
                }
                None => server.acceptor(acceptor).serve(service).await,
            }
        };
        if let Err(error) = serve.await {
            log::error!("the HTTP server has failed: {error}");
            state.node.stop();
        }
    }
}

async fn load_tls_configuration(
    TlsFiles {
        certificate_path,
        key_path,
    }: &TlsFiles,
) -> Result<RustlsConfig> {
    let loaded = RustlsConfig::from_pem_file(certificate_path, key_path)
        .await
        .with_context(|| {
            format!(
                "cannot load the TLS certificate {} with the key {}",
                certificate_path.display(),
                key_path.display()
            )
        })?;
    let mut configuration = rustls::ServerConfig::clone(&loaded.get_inner());
    configuration.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(RustlsConfig::from_config(Arc::new(configuration)))
}
