//! The secrets that hide a site's charge level. They derive from its first key and outlast it, because
//! the fleet's totals would show the difference between two draws.

use crate::key_material::store_key_material;
use nexbridge_battery::ChargeOffset;
use nexbridge_dispatch::StatusNoise;
use nexbridge_node::StateFile;
use nexbridge_types::SecretKey;
use serde::{Deserialize, Serialize};
use std::path::Path;

pub(crate) const FILE_NAME: &str = "privacy.json";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PrivacySeeds {
    pub charge_offset: [u8; 32],
    pub status_noise: [u8; 32],
}

impl PrivacySeeds {
    /// The copy in `data_directory` outlasts the key. Any later key gets one beside it, which outlasts the directory.
    pub fn load_or_create(
        secret: &SecretKey,
        key_path: &Path,
        data_directory: Option<&Path>,
    ) -> Self {
        let derived = Self {
            charge_offset: ChargeOffset::derive_seed(secret),
            status_noise: StatusNoise::derive_seed(secret),
        };
        let paths = [
            Some(key_path.with_extension(FILE_NAME)),
            data_directory.map(|directory| directory.join(FILE_NAME)),
        ];
        let [key_copy, data_copy] = paths
            .clone()
            .map(|path| StateFile::<Self>::new(path?).read_value());
        let seeds = key_copy.or(data_copy).unwrap_or(derived);
        let content = serde_json::to_vec(&seeds).expect("the seeds have only string keys");
        for (path, copy) in paths
            .iter()
            .flatten()
            .zip([key_copy.or(Some(derived)), data_copy])
        {
            if copy != Some(seeds)
                && let Err(error) = store_key_material(path, &content, seeds == derived)
            {
                log::warn!(
                    "cannot store the charge offset in {}: {error}",
                    path.display()
                );
            }
        }
        seeds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seeds_of_the_first_key_outlast_a_rekey_and_an_emptied_data_directory() {
        let [keys, data, empty_data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let build_secret = |key_byte| SecretKey::from_bytes([key_byte; 32]);
        let load_seeds = |key_byte: u8, data_directory: &Path| {
            let key_path = keys.path().join(format!("{key_byte}.key"));
            PrivacySeeds::load_or_create(&build_secret(key_byte), &key_path, Some(data_directory))
        };
        let first = load_seeds(1, data.path());
        assert_eq!(
            first.charge_offset,
            ChargeOffset::derive_seed(&build_secret(1))
        );
        assert!(load_seeds(2, data.path()) == first);
        assert!(load_seeds(2, empty_data.path()) == first);
    }

    #[test]
    fn start_after_a_power_loss_rewrites_the_truncated_seeds() {
        let [keys, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let load_seeds = |key_byte: u8| {
            let secret = SecretKey::from_bytes([key_byte; 32]);
            PrivacySeeds::load_or_create(&secret, &keys.path().join("7.key"), Some(data.path()))
        };
        let first = load_seeds(1);
        std::fs::write(data.path().join(FILE_NAME), "").unwrap();
        assert!(load_seeds(1) == first);
        assert!(load_seeds(2) == first);
    }
}
