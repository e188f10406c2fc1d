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

fn xor_into(target: &mut [u8; 32], operand: &[u8; 32]) {
    (target.iter_mut().zip(operand)).for_each(|(byte, other)| *byte ^= other);
}

/// Returns one share for each of `peers`, or none for a single peer, whose share would be the key.
/// Every process of a site computes the same shares.
pub(super) fn split_replica_key(secret: &SecretKey, peers: &[NodeId]) -> Vec<KeyShare> {
    if peers.len() < 2 {
        return Vec::new();
    }
    let mut stream = blake3::Hasher::new_keyed(&secret.derive_secret("nexbridge v3 key shares"))
        .update(&crate::encode(&peers))
        .finalize_xof();
    let mut last = KeyShare {
        set_id: [0; 8],
        bytes: StatementRoot::from_secret(secret).derive_replica_key(),
    };
    stream.fill(&mut last.set_id);
    let mut shares = vec![last; peers.len() - 1];
    for share in &mut shares {
        stream.fill(&mut share.bytes);
        xor_into(&mut last.bytes, &share.bytes);
    }
    shares.push(last);
    shares
}

/// Returns one key per set. That of an incomplete or altered set opens no replica.
pub(super) fn combine_shares<'a>(shares: impl Iterator<Item = &'a KeyShare>) -> Vec<[u8; 32]> {
    let mut keys = BTreeMap::<_, [u8; 32]>::new();
    for share in shares {
        xor_into(keys.entry(share.set_id).or_default(), &share.bytes);
    }
    keys.into_values().collect()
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
