//! The listener's TLS certificate, which is reloaded when its files change.

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio_rustls::TlsAcceptor;

#[derive(Clone)]
pub struct TlsFiles {
    /// A PEM certificate chain.
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
}

struct LoadedCertificate {
    /// Of the two files.
    contents: [Vec<u8>; 2],
    acceptor: TlsAcceptor,
    expires_at_ms: u64,
}

pub(super) struct Certificate {
    files: TlsFiles,
    loaded: Mutex<LoadedCertificate>,
}

/// Clients refuse the chain as soon as any of its certificates has expired.
fn find_earliest_expiry_ms(chain: &[CertificateDer]) -> Result<u64> {
    let read_expiry_ms = |bytes: &CertificateDer| {
        let (_, certificate) = x509_parser::parse_x509_certificate(bytes)?;
        Ok(certificate.validity().not_after.timestamp().max(0) as u64 * 1000)
    };
    let expiries_ms = chain
        .iter()
        .map(read_expiry_ms)
        .collect::<Result<Vec<_>>>()?;
    expiries_ms
        .into_iter()
        .min()
        .context("the file has no PEM certificate")
}

impl TlsFiles {
    fn load_certificate(&self) -> Result<LoadedCertificate> {
        let load = || -> Result<_> {
            let contents = [
                std::fs::read(&self.certificate_path)?,
                std::fs::read(&self.key_path)?,
            ];
            let chain =
                CertificateDer::pem_slice_iter(&contents[0]).collect::<Result<Vec<_>, _>>()?;
            let expires_at_ms = find_earliest_expiry_ms(&chain)?;
            #[allow(
                deprecated,
                reason = "the HTTP client uses ring too, which has no post-quantum key exchange"
            )]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let mut configuration = rustls::ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, PrivateKeyDer::from_pem_slice(&contents[1])?)?;
            configuration.alpn_protocols = vec![b"http/1.1".to_vec()];
            Ok(LoadedCertificate {
                contents,
                acceptor: Arc::new(configuration).into(),
                expires_at_ms,
            })
        };
        load().with_context(|| {
            format!(
                "cannot load the TLS certificate {} with the key {}",
                self.certificate_path.display(),
                self.key_path.display()
            )
        })
    }
}

impl Certificate {
    pub fn load(files: TlsFiles) -> Result<Self> {
        Ok(Self {
            loaded: Mutex::new(files.load_certificate()?),
            files,
        })
    }

    fn lock_loaded(&self) -> MutexGuard<'_, LoadedCertificate> {
        self.loaded.lock().expect("no holder of the lock panics")
    }

    pub fn get_acceptor(&self) -> TlsAcceptor {
        self.lock_loaded().acceptor.clone()
    }

    pub fn get_expiry_ms(&self) -> u64 {
        self.lock_loaded().expires_at_ms
    }

    /// Returns whether the files have changed. After an error, such as a new certificate beside the
    /// old key, the previous certificate stays in use.
    pub fn reload_files(&self) -> Result<bool> {
        let current = self.files.load_certificate()?;
        let mut loaded = self.lock_loaded();
        let is_changed = current.contents != loaded.contents;
        if is_changed {
            *loaded = current;
        }
        Ok(is_changed)
    }
}
