//! The HTTP listener, with or without TLS.

use super::access::AccessPolicy;
use super::routes::build_router;
use super::state::GatewayState;
use anyhow::{Context, Result, ensure};
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Closes idle connections too. It exceeds the 90 s for which the client library keeps one.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(120);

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
            match self.tls {
                Some(tls) => {
                    server
                        .acceptor(RustlsAcceptor::new(tls).acceptor(NoDelayAcceptor))
                        .serve(service)
                        .await
                }
                None => server.acceptor(NoDelayAcceptor).serve(service).await,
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
