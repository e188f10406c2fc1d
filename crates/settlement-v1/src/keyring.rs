//! What a site keeps of its former keys, so that its neighbors' backups stay usable after a change.
//!
//! The old key file may be lost, so the store keeps the current sealing key. At the first start with
//! another key, that becomes a former key, and the neighbors get the former keys sealed with the new one.

use crate::keys::{SealingKey, open_value};
use crate::{Interval, SiteKeys};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::keys::SignerKey;

/// So many fit in a message. A further change drops them all, and the site seals its history again.
const MAX_FORMER_KEY_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredKey {
    signer: [u8; 32],
    sealing_key: SealingKey,
    /// A former key may have been disclosed, so it vouches only for intervals before this one.
    end_interval: Interval,
}

/// Secret. It is not part of the ledger, whose copies go to auditors and backups.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keyring {
    current: StoredKey,
    /// Oldest first.
    former: Vec<StoredKey>,
}

/// The former keys, for a neighbor to hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedKeyring {
    pub(crate) key_count: u8,
    /// Backups that the neighbor received under this signing key stay usable.
    pub(crate) previous_signer: [u8; 32],
    pub(crate) sealed_keys: Vec<u8>,
}

impl std::fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Keyring").finish_non_exhaustive()
    }
}

impl Keyring {
    pub(crate) fn new(keys: &SiteKeys, stored: Option<&Self>) -> Self {
        let current = StoredKey {
            signer: keys.get_signer_key().0,
            sealing_key: keys.sealing_key,
            end_interval: Interval::MAX,
        };
        let mut former: Vec<_> = (stored.into_iter())
            .flat_map(|stored| stored.former.iter().chain([&stored.current]).copied())
            .filter(|key| key.signer != current.signer)
            .collect();
        if former.len() > MAX_FORMER_KEY_COUNT {
            former.clear();
        }
        Self { current, former }
    }

    pub(crate) fn count_former_keys(&self) -> u8 {
        self.former.len() as u8
    }

    /// Limits the former keys to the intervals that had ended at this start. Returns whether `self`
    /// changed.
    pub(crate) fn expire_former_keys(&mut self, ended_count: Interval) -> bool {
        let unlimited = (self.former.iter_mut()).filter(|key| key.end_interval == Interval::MAX);
        unlimited.fold(false, |_, key| {
            key.end_interval = ended_count;
            true
        })
    }

    pub(crate) fn seal_former_keys(
        &self,
        keys: &SiteKeys,
        rng: &mut impl rand::Rng,
    ) -> Option<SealedKeyring> {
        Some(SealedKeyring {
            key_count: self.count_former_keys(),
            previous_signer: self.former.last()?.signer,
            sealed_keys: keys.seal_value(&self.former, rng),
        })
    }

    /// Adopts the keys that a neighbor has returned if they are more. Returns whether `self` changed.
    pub(crate) fn restore_former_keys(&mut self, keys: &SiteKeys, held: &SealedKeyring) -> bool {
        (keys.open_value::<Vec<StoredKey>>(&held.sealed_keys))
            .filter(|former| former.len() > self.former.len())
            .map(|former| self.former = former)
            .is_some()
    }

    /// Decrypts `sealed` with any key that vouches for the interval of the result.
    pub(crate) fn open_entry<T: BorshDeserialize>(
        &self,
        sealed: &[u8],
        get_interval: impl Fn(&T) -> Interval,
    ) -> Option<T> {
        [&self.current]
            .into_iter()
            .chain(&self.former)
            .find_map(|key| {
                open_value(&key.sealing_key, sealed)
                    .filter(|value| get_interval(value) < key.end_interval)
            })
    }

    /// Each with the first interval for which it does not vouch.
    pub(crate) fn list_former_signers(&self) -> Vec<(SignerKey, Interval)> {
        (self
            .former
            .iter()
            .map(|key| (SignerKey(key.signer), key.end_interval)))
        .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::SecretKey;
    use rand::SeedableRng;

    #[test]
    fn former_key_opens_only_earlier_intervals() {
        let [old, new] = [1, 2].map(|byte| SiteKeys::new(&SecretKey::from_bytes([byte; 32])));
        let mut keyring = Keyring::new(&new, Some(&Keyring::new(&old, None)));
        assert!(keyring.expire_former_keys(5));
        assert!(!keyring.expire_former_keys(9));
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(0);
        for (keys, interval, expected) in [(&old, 4, Some(4)), (&old, 5, None), (&new, 5, Some(5))]
        {
            let sealed = keys.seal_value::<Interval>(&interval, &mut rng);
            assert_eq!(keyring.open_entry(&sealed, |value| *value), expected);
        }
    }
}
