//! The options and the socket of the gateway's HTTP listener.

use super::access::AccessPolicy;
use super::routes::build_router;
use super::state::GatewayState;
use super::tls::{Certificate, TlsFiles};
use anyhow::{Context, Result, ensure};
use nexbridge_http_server::serve_http;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use tokio::net::TcpListener;

pub struct HttpOptions {
    /// An address beyond loopback requires both `tls` and `access_token`.
    pub address: SocketAddr,
    pub tls: Option<TlsFiles>,
    pub access_token: Option<String>,
}

pub(super) struct Listener {
    pub url: String,
    pub certificate: Option<Arc<Certificate>>,
    socket: TcpListener,
    policy: AccessPolicy,
}

impl Listener {
    pub async fn bind(options: &HttpOptions) -> Result<Self> {
        let address = options.address;
        ensure!(
            address.ip().is_loopback() || (options.tls.is_some() && options.access_token.is_some()),
            "--http {address} is not a loopback address, so it requires --tls-certificate, --tls-key and --token-file"
        );
        let certificate = options.tls.clone().map(Certificate::load).transpose()?;
        let socket = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen for HTTP on {address}"))?;
        let mut local_address = socket.local_addr()?;
        if local_address.ip().is_unspecified() {
            local_address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let scheme = if certificate.is_some() {
            "https"
        } else {
            "http"
        };
        Ok(Self {
            url: format!("{scheme}://{local_address}"),
            certificate: certificate.map(Arc::new),
            socket,
            policy: (options.access_token.as_ref()).map_or(AccessPolicy::Loopback, |token| {
                AccessPolicy::Token(blake3::hash(token.as_bytes()))
            }),
        })
    }

    /// Serves until the runtime shuts down.
    pub async fn serve(self, state: Arc<GatewayState>) {
        let get_acceptor = || self.certificate.as_deref().map(Certificate::get_acceptor);
        serve_http(self.socket, build_router(state, self.policy), get_acceptor).await;
    }
}
