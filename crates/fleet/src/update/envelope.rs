//! The frozen envelope of an update, which every release can verify, store and relay.

use super::ManifestUpdate;
use crate::files::Format;
use anyhow::{Context, Result, ensure};
use nexbridge_migration::manifest::{version_1, version_2, version_3};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, Level, SUPPORTED_LEVELS, SecretKey, Signed};
use serde::{Deserialize, Serialize};

/// Limit of an encoded, signed update in bytes. It is frozen, and fits one reliable message.
pub const MAX_UPDATE_LENGTH: usize = 1_000_000;

pub(super) const UPDATE: Format = Format {
    kind: "manifest update",
    version: 4,
    max_length: MAX_UPDATE_LENGTH as u64,
};

#[derive(Serialize, Deserialize)]
pub(super) struct Envelope {
    pub revision: u64,
    /// BLAKE3 hash of the previous encoded update, or zero in the first update.
    pub previous_digest: [u8; 32],
    /// The fleet's protocol level from this revision on.
    pub level: Level,
    /// The lowest level to whose body `level` only appends. A node with at least that level applies the update.
    pub base_level: Level,
    /// A [`ManifestUpdate`], and the fields that later levels append.
    pub body: Vec<u8>,
}

impl Signable for Envelope {
    const DOMAIN: &'static str = "nexbridge manifest update v4\0";
}

pub(crate) fn encode_update(
    update: &ManifestUpdate,
    previous_digest: [u8; 32],
    authority: &SecretKey,
) -> Vec<u8> {
    let envelope = Envelope {
        revision: update.parameters.revision,
        previous_digest,
        level: update.parameters.protocol_level,
        base_level: Level::FIRST,
        body: postcard::to_stdvec(update).expect("encoding into a Vec is infallible"),
    };
    UPDATE.encode(&Signed::new(envelope, authority))
}

/// An update of any format version, which the authority has signed.
pub(crate) struct VerifiedUpdate {
    pub revision: u64,
    pub previous_digest: [u8; 32],
    pub level: Level,
    /// `None` if this release cannot read it.
    pub body: Option<ManifestUpdate>,
}

impl VerifiedUpdate {
    pub fn new(update: ManifestUpdate, previous_digest: [u8; 32]) -> Self {
        Self {
            revision: update.parameters.revision,
            previous_digest,
            level: update.parameters.protocol_level,
            body: Some(update),
        }
    }

    pub fn decode(content: &[u8], authority_key: SignerKey) -> Result<Self> {
        let select_key = |_: &Self| authority_key;
        let signed = match UPDATE.parse_header(content)? {
            (1, body) => UPDATE.decode_signed::<version_1::ManifestUpdate, _>(body, select_key)?,
            (2, body) => UPDATE.decode_signed::<version_2::ManifestUpdate, _>(body, select_key)?,
            (3, body) => UPDATE.decode_signed::<version_3::ManifestUpdate, _>(body, select_key)?,
            (_, body) => {
                let signed = UPDATE.decode_signed::<Envelope, _>(body, |_| authority_key)?;
                return Self::open_envelope(signed.value);
            }
        };
        Ok(signed.value)
    }

    fn open_envelope(envelope: Envelope) -> Result<Self> {
        let Envelope {
            revision,
            previous_digest,
            level,
            ..
        } = envelope;
        let mut body = None;
        if envelope.base_level <= SUPPORTED_LEVELS.highest {
            let update: ManifestUpdate = postcard::from_bytes(&envelope.body)
                .with_context(|| format!("the body of revision {revision} is corrupt"))?;
            ensure!(
                (update.parameters.revision, update.parameters.protocol_level) == (revision, level),
                "the body of revision {revision} has another revision or level than its envelope"
            );
            body = Some(update);
        }
        Ok(Self {
            revision,
            previous_digest,
            level,
            body,
        })
    }

    /// An update that this release cannot read changes only the revision and the level of `previous`.
    pub fn into_update(self, previous: &FleetParameters) -> ManifestUpdate {
        self.body.unwrap_or_else(|| ManifestUpdate {
            parameters: FleetParameters {
                revision: self.revision,
                protocol_level: self.level,
                ..previous.clone()
            },
            ..ManifestUpdate::default()
        })
    }
}
