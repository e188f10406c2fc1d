//! The TLS certificate and the access token of gateways that the operator reaches over the network.

use anyhow::Result;
use nexbridge_client::ClientOptions;
use rcgen::{CertificateParams, KeyPair, PKCS_ED25519};
use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;

/// What precedes the 32 secret bytes in the PKCS #8 form of an Ed25519 key (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Every host derives the same credentials, like the fleet's keys.
pub struct ApiCredentials {
    certificate_pem: String,
    key_pem: String,
    access_token: String,
}

impl ApiCredentials {
    pub fn derive(key_seed: u64, addresses: &[SocketAddr]) -> Result<Self> {
        let derive_secret = |context| blake3::derive_key(context, &key_seed.to_le_bytes());
        let key_bytes = [PKCS8_PREFIX, &derive_secret("nexbridge runner TLS key")].concat();
        let key = KeyPair::from_pkcs8_der_and_sign_algo(&key_bytes.into(), &PKCS_ED25519)?;
        let names = addresses.iter().map(|address| address.ip().to_string());
        let certificate = CertificateParams::new(Vec::from_iter(names))?.self_signed(&key)?;
        Ok(Self {
            certificate_pem: certificate.pem(),
            key_pem: key.serialize_pem(),
            access_token: hex::encode(derive_secret("nexbridge runner access token")),
        })
    }

    /// Writes the files to `directory`, and returns the arguments with which a gateway uses them.
    pub fn store_files(&self, directory: &Path) -> Result<Vec<OsString>> {
        let mut arguments = Vec::new();
        for (option, file_name, content) in [
            ("--tls-certificate", "api.crt", &self.certificate_pem),
            ("--tls-key", "api.key", &self.key_pem),
            ("--token-file", "api.token", &self.access_token),
        ] {
            let path = directory.join(file_name);
            fs::write(&path, content)?;
            arguments.extend([option.into(), path.into()]);
        }
        Ok(arguments)
    }

    pub fn build_client_options(&self, addresses: &[SocketAddr]) -> ClientOptions {
        let urls = addresses.iter().map(|address| format!("https://{address}"));
        ClientOptions {
            urls: urls.collect(),
            access_token: Some(self.access_token.clone()),
            ca_certificates: Some(self.certificate_pem.clone().into_bytes()),
        }
    }
}
