//! Key and manifest files. Each starts with the line `nexbridge <kind> v<version>`.

use crate::validate::{validate_manifest, validate_node_manifest};
use anyhow::{Context, Result, bail, ensure};
use nexbridge_migration::manifest::{version_1, version_2, version_3};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::{Signable, Signature, is_valid_signature};
use nexbridge_types::{FleetParameters, Manifest, NodeManifest, SecretKey, Signed};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use tempfile::NamedTempFile;

/// A file format and its size limit.
pub(crate) struct Format {
    pub kind: &'static str,
    /// The version that this program writes. It also reads the earlier ones.
    pub version: u32,
    pub max_length: u64,
}

const SECRET_KEY: Format = Format {
    kind: "secret key",
    version: 1,
    max_length: 1 << 10,
};
const MANIFEST: Format = Format {
    kind: "fleet manifest",
    version: 4,
    max_length: 1 << 30,
};
pub(crate) const NODE_MANIFEST: Format = Format {
    kind: "node manifest",
    version: 3,
    max_length: 1 << 16,
};

impl Format {
    pub fn format_header(&self) -> String {
        format!("nexbridge {} v{}\n", self.kind, self.version)
    }

    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        postcard::to_extend(value, self.format_header().into_bytes())
            .expect("encoding into a Vec is infallible")
    }

    /// Decodes a signed document whose layout is `Stored`, and verifies its bytes with the key that `select_key` returns.
    pub fn decode_signed<Stored: DeserializeOwned + Signable + Into<T>, T>(
        &self,
        body: &[u8],
        select_key: impl Fn(&T) -> SignerKey,
    ) -> Result<Signed<T>> {
        let Signed::<Stored> { value, signature } = self.decode_body(body)?;
        let value = value.into();
        let key = select_key(&value);
        let value_bytes = &body[..body.len() - Signature::BYTE_SIZE];
        ensure!(
            is_valid_signature(
                [Stored::DOMAIN.as_bytes(), value_bytes].concat(),
                signature,
                &key
            ),
            "the signature does not match the authority key {}",
            hex::encode(key.0)
        );
        Ok(Signed { value, signature })
    }

    fn decode_body<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            _ => bail!("the {} is truncated or corrupt", self.kind),
        }
    }

    pub fn strip_header<'a>(&self, content: &'a [u8]) -> Result<&'a [u8]> {
        Ok(self.parse_header(content)?.1)
    }

    /// Returns the version and the content after the header.
    pub fn parse_header<'a>(&self, content: &'a [u8]) -> Result<(u32, &'a [u8])> {
        let expected_kind = self.kind;
        let mut parts = content.splitn(2, |byte| *byte == b'\n');
        let (kind, version) = (parts.next().and_then(|line| str::from_utf8(line).ok()))
            .and_then(|line| {
                line.trim_end()
                    .strip_prefix("nexbridge ")?
                    .rsplit_once(" v")
            })
            .with_context(|| format!("the content is not a nexbridge {expected_kind}"))?;
        ensure!(
            kind == expected_kind,
            "the content has type `{kind}`, expected `{expected_kind}`"
        );
        let Some(version) = version
            .parse()
            .ok()
            .filter(|version| (1..=self.version).contains(version))
        else {
            bail!(
                "the {kind} has format version {version}, but this program reads up to version {}",
                self.version
            );
        };
        ensure!(
            content.len() as u64 <= self.max_length,
            "the {kind} exceeds the limit of {} bytes",
            self.max_length
        );
        Ok((version, parts.next().unwrap_or_default()))
    }

    /// Passes the content of `path` to `parse` and adds the path to any error.
    pub fn read_file<T>(&self, path: &Path, parse: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        let mut content = Vec::new();
        File::open(path)
            .and_then(|file| file.take(self.max_length + 1).read_to_end(&mut content))
            .map_err(anyhow::Error::from)
            .and_then(|_| parse(&content))
            .with_context(|| format!("cannot read the {} {}", self.kind, path.display()))
    }
}

pub fn generate_secret_key() -> SecretKey {
    SecretKey::from_bytes(rand::random())
}

/// Refuses a file that grants any permission to its group or to other users.
pub fn read_secret_key(path: &Path) -> Result<SecretKey> {
    SECRET_KEY.read_file(path, |content| {
        let digits = SECRET_KEY.strip_header(content)?.trim_ascii();
        let mode = fs::metadata(path)?.permissions().mode() & 0o777;
        ensure!(
            mode & 0o077 == 0,
            "mode {mode:04o} grants access to other users; run `chmod 600` on the file"
        );
        // The error of `hex` would quote a character of the secret.
        let bytes = hex::FromHex::from_hex(digits)
            .ok()
            .context("expected 64 hexadecimal digits")?;
        Ok(SecretKey::from_bytes(bytes))
    })
}

/// Creates the file durably with mode 0600. Never overwrites a file.
pub fn write_secret_key(path: &Path, secret: &SecretKey) -> Result<()> {
    create_secret_key_file(path, secret)?.sync_all()?;
    Ok(File::open(get_parent_directory(path))?.sync_all()?)
}

/// Like `write_secret_key`, for a caller that synchronizes many files at once.
pub(crate) fn create_secret_key_file(path: &Path, secret: &SecretKey) -> Result<File> {
    let content = SECRET_KEY.format_header() + &hex::encode(secret.expose_bytes()) + "\n";
    (File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path))
    .and_then(|mut file| file.write_all(content.as_bytes()).map(|()| file))
    .with_context(|| format!("cannot create the secret key {}", path.display()))
}

/// Checks the signature against the manifest's own authority key, and validates the structure.
/// The signature of an older file covers its version's encoding, not the returned value.
pub fn read_manifest(path: &Path) -> Result<Signed<Manifest>> {
    MANIFEST.read_file(path, |content| {
        let select_key = |manifest: &Manifest| manifest.parameters.authority_key;
        let manifest = match MANIFEST.parse_header(content)? {
            (1, body) => MANIFEST.decode_signed::<version_1::Manifest, _>(body, select_key),
            (2, body) => MANIFEST.decode_signed::<version_2::Manifest, _>(body, select_key),
            (3, body) => MANIFEST.decode_signed::<version_3::Manifest, _>(body, select_key),
            (_, body) => MANIFEST.decode_signed::<Manifest, _>(body, select_key),
        }?;
        validate_manifest(&manifest.value)?;
        Ok(manifest)
    })
}

/// Decodes only the leading parameters of a fleet manifest, so it cannot check the signature. The
/// operator's commands use it, because [`read_manifest`] would delay every setpoint of a large fleet.
pub fn read_fleet_parameters(path: &Path) -> Result<FleetParameters> {
    MANIFEST.read_file(path, |content| {
        let parameters = match MANIFEST.parse_header(content)? {
            (1, body) => postcard::from_bytes::<version_1::FleetParameters>(body).map(Into::into),
            (2 | 3, body) => {
                postcard::from_bytes::<version_2::FleetParameters>(body).map(Into::into)
            }
            (_, body) => postcard::from_bytes(body),
        };
        parameters.context("it is truncated or corrupt")
    })
}

/// Checks the signature against the manifest's own authority key, and validates the structure.
/// The signature of an older file covers its version's encoding, not the returned value.
pub fn read_node_manifest(path: &Path) -> Result<Signed<NodeManifest>> {
    NODE_MANIFEST.read_file(path, |content| {
        let select_key = |manifest: &NodeManifest| manifest.parameters.authority_key;
        let manifest = match NODE_MANIFEST.parse_header(content)? {
            (1, body) => {
                NODE_MANIFEST.decode_signed::<version_1::NodeManifest, _>(body, select_key)
            }
            (2, body) => {
                NODE_MANIFEST.decode_signed::<version_2::NodeManifest, _>(body, select_key)
            }
            (_, body) => NODE_MANIFEST.decode_signed::<NodeManifest, _>(body, select_key),
        }?;
        validate_node_manifest(&manifest.value)?;
        Ok(manifest)
    })
}

pub fn write_manifest(path: &Path, manifest: &Signed<Manifest>) -> Result<()> {
    replace_file(path, &MANIFEST.encode(manifest))
}

pub fn write_node_manifest(path: &Path, manifest: &Signed<NodeManifest>) -> Result<()> {
    replace_file(path, &NODE_MANIFEST.encode(manifest))
}

/// Creates or replaces a world-readable file atomically and durably.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_file_with_mode(path, content, 0o644)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Like [`replace_file`], with the permission bits `mode`.
pub fn replace_file_with_mode(path: &Path, content: &[u8], mode: u32) -> std::io::Result<()> {
    let file = write_temporary_file(path, content, mode)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(get_parent_directory(path))?.sync_all()
}

/// Like [`replace_file`], but does not wait for the disk, so a power loss may leave any content.
pub fn replace_volatile_file(path: &Path, content: &[u8]) -> Result<()> {
    write_temporary_file(path, content, 0o644)
        .and_then(|file| Ok(file.persist(path).map(drop)?))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn write_temporary_file(path: &Path, content: &[u8], mode: u32) -> std::io::Result<NamedTempFile> {
    let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(mode)))
        .tempfile_in(get_parent_directory(path))?;
    file.write_all(content)?;
    Ok(file)
}

/// The current directory for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    (path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty()))
    .unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests;
