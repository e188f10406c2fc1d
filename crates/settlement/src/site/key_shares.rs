//! Splits the key of a site's replicas among its neighbors, for the loss of both its disk and its secret.
//!
//! Only all shares together reveal anything, and all neighbors together see the site's positions anyway.
//! That key opens no statement, because the shares also go to whoever the authority enrolls under the site's id.

use crate::StatementRoot;
use nexbridge_types::{NodeId, SecretKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeyShare {
    /// Equal in the shares of one secret for one set of neighbors.
    set_id: [u8; 8],
    bytes: [u8; 32],
}

/// Multiplies in GF(256).
fn multiply_bytes(mut left: u8, right: u8) -> u8 {
    (0..8).fold(0, |product, bit| {
        let term = left * (right >> bit & 1);
        left = left << 1 ^ (0x1b * (left >> 7));
        product ^ term
    })
}

fn divide_bytes(dividend: u8, divisor: u8) -> u8 {
    (0..254).fold(dividend, |product, _| multiply_bytes(product, divisor))
}

/// Returns Shamir shares, of which one may be missing if there are at least three. The last byte of `set_id` is the abscissa.
pub(super) fn split_replica_key(secret: &SecretKey, peers: &[NodeId]) -> Vec<KeyShare> {
    if peers.len() < 2 {
        return Vec::new();
    }
    let mut stream = blake3::Hasher::new_keyed(&secret.derive_secret("nexbridge v4 key shares"))
        .update(&crate::encode(&peers))
        .finalize_xof();
    let (mut set_id, mut coefficients) = ([0; 8], vec![[0; 32]; (peers.len() - 1).max(2) - 1]);
    stream.fill(&mut set_id);
    coefficients.iter_mut().for_each(|bytes| stream.fill(bytes));
    coefficients.push(StatementRoot::from_secret(secret).derive_replica_key());
    let build_share = |x: u8| {
        set_id[7] = x;
        let bytes = std::array::from_fn(|index| {
            (coefficients.iter()).fold(0, |sum, bytes| multiply_bytes(sum, x) ^ bytes[index])
        });
        KeyShare { set_id, bytes }
    };
    (1..=peers.len() as u8).map(build_share).collect()
}

/// Returns one key per set. That of an incomplete or altered set opens no replica.
pub(super) fn combine_shares<'a>(shares: impl Iterator<Item = &'a KeyShare>) -> Vec<[u8; 32]> {
    let mut sets = BTreeMap::<_, BTreeMap<u8, [u8; 32]>>::new();
    for share in shares {
        let set = sets.entry(share.set_id[..7].to_vec()).or_default();
        set.insert(share.set_id[7], share.bytes);
    }
    let interpolate_key = |points: BTreeMap<u8, [u8; 32]>| {
        points.iter().fold([0; 32], |key, (x, bytes)| {
            let others = points.keys().filter(|other| *other != x);
            let factor = others.fold(1, |product, other| {
                divide_bytes(multiply_bytes(product, *other), other ^ x)
            });
            std::array::from_fn(|index| key[index] ^ multiply_bytes(bytes[index], factor))
        })
    };
    sets.into_values().map(interpolate_key).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_all_shares_of_several_peers_give_the_key() {
        let secret = SecretKey::from_bytes([1; 32]);
        let expected = StatementRoot::from_secret(&secret).derive_replica_key();
        let shares = split_replica_key(&secret, &[1, 2, 3].map(NodeId));
        for mask in 1..8 {
            let subset = (0..3).filter(|index| mask >> index & 1 == 1);
            let keys = combine_shares(subset.map(|index| &shares[index]));
            assert_eq!(keys[0] == expected, mask == 7, "mask = {mask}");
        }
        assert!(split_replica_key(&secret, &[NodeId(1)]).is_empty());
    }
}
