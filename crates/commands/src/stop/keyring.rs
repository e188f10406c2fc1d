//! The keys that may sign and countersign orders, now and in earlier revisions of the manifest.

use nexbridge_types::FleetParameters;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::stop::{KeyHistory, KeyRemoval};
use serde::{Deserialize, Serialize};

/// The first 64 bits of the BLAKE3 hash of the keys of a [`Voters`].
pub type VotersId = [u8; 8];

/// The gateways of one or more revisions.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Voters {
    pub id: VotersId,
    pub keys: Vec<SignerKey>,
}

impl Voters {
    fn new(keys: &[SignerKey]) -> Self {
        let hash = blake3::hash(&Vec::from_iter(keys.iter().flat_map(|key| key.0)));
        Self {
            id: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"),
            keys: keys.to_vec(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyStatus {
    Current,
    /// With the first revision that lacks the key.
    Removed(u64),
    /// A later revision may add it. Or version 0.2.0 has removed it before this node was installed.
    Unknown,
}

/// It is stored with the orders and forgets no key, so a node never has to judge its own orders without theirs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keyring {
    pub fleet_id: [u8; 16],
    /// The newest that the node has applied.
    pub revision: u64,
    operator_keys: Vec<SignerKey>,
    removals: Vec<KeyRemoval>,
    pub current_voters: Voters,
    /// The current ones included.
    pub known_voters: Vec<Voters>,
}

impl Keyring {
    pub fn apply_parameters(&mut self, parameters: &FleetParameters) {
        if parameters.revision < self.revision {
            return;
        }
        (self.fleet_id, self.revision) = (parameters.fleet_id, parameters.revision);
        for key in std::mem::replace(&mut self.operator_keys, parameters.operator_keys.clone()) {
            self.add_former_key(key);
        }
        self.current_voters = Voters::new(&parameters.gateway_keys);
        self.add_voters(&parameters.gateway_keys);
    }

    /// Takes a key that an earlier revision has listed. [`Self::apply_history`] tells which revision removed it.
    pub fn add_former_key(&mut self, key: SignerKey) {
        if self.get_status(key) == KeyStatus::Unknown {
            let revision = self.revision;
            self.removals.push(KeyRemoval { key, revision });
        }
    }

    pub fn apply_history(&mut self, history: &KeyHistory) {
        for removal in &history.removals {
            match (self.removals.iter_mut()).find(|own| own.key == removal.key) {
                Some(own) => *own = *removal,
                None => self.removals.push(*removal),
            }
        }
        for keys in &history.gateway_keys {
            self.add_voters(keys);
        }
    }

    fn add_voters(&mut self, keys: &[SignerKey]) {
        if self.known_voters.iter().all(|voters| voters.keys != keys) {
            self.known_voters.push(Voters::new(keys));
        }
    }

    /// Whether both judge every order alike.
    pub fn has_same_keys(&self, other: &Self) -> bool {
        let has_same_status = |key: &SignerKey| self.get_status(*key) == other.get_status(*key);
        self.operator_keys == other.operator_keys
            && self.operator_keys.iter().all(has_same_status)
            && self.removals == other.removals
            && self.current_voters == other.current_voters
            && self.known_voters == other.known_voters
    }

    /// A removal counts once the node has its update, which can be seconds before it applies the revision.
    pub fn get_status(&self, key: SignerKey) -> KeyStatus {
        let is_listed = self.operator_keys.contains(&key);
        match self.removals.iter().find(|removal| removal.key == key) {
            Some(removal) if !is_listed || removal.revision > self.revision => {
                KeyStatus::Removed(removal.revision)
            }
            _ if is_listed => KeyStatus::Current,
            _ => KeyStatus::Unknown,
        }
    }
}
