//! The handshake, a data datagram and a sealed message, from fixed keys.

use super::{Identity, Link, seal_message};
use crate::wire::MAX_DATAGRAM_LENGTH;
use crate::wire::datagram::{Header, LinkHeader};
use nexbridge_fixtures::GoldenBytes;
use nexbridge_types::{Instant, Member, NodeId, SecretKey};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

#[test]
fn datagrams_are_unchanged() {
    let (now, rng) = (Instant(0), &mut ChaCha12Rng::seed_from_u64(0));
    let address = ([127, 0, 0, 1], 1).into();
    let secrets = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
    let identities = [0, 1].map(|end| Identity {
        id: NodeId(end),
        fleet_id: [7; 16],
        link_secret: secrets[end as usize].derive_link_secret(),
    });
    let keys = secrets.map(|secret| secret.derive_public_keys());
    let mut links = [0, 1].map(|end| {
        let peer = Member::new(
            identities[1 - end].id,
            keys[1 - end],
            Some(address),
            Default::default(),
        );
        Link::new(now, &identities[end], peer, rng)
    });
    let (mut golden, mut buffer) = (GoldenBytes::default(), [0; MAX_DATAGRAM_LENGTH]);
    links[0].handle_timeout(now, &identities[0], rng);
    for (sender, recipient) in [(0, 1), (1, 0)] {
        let (_, length) = links[sender].poll_queued_datagram(&mut buffer).unwrap();
        let datagram = &buffer[..length];
        golden.add_bytes("handshake", datagram);
        let input = (
            address,
            Header::decode(&mut &*datagram).unwrap().kind,
            datagram,
        );
        (links[recipient].handle_datagram(now, &identities[recipient], input, &mut [], rng))
            .unwrap();
    }
    let plaintext = &mut [0; LinkHeader::LENGTH];
    let (_, length) = links[0]
        .seal_datagram(now, &identities[0], plaintext, &mut buffer)
        .unwrap();
    let sealed = seal_message(&identities[0], &keys[1].link, &[7], rng).unwrap();
    golden
        .add_bytes("data", &buffer[..length])
        .add_bytes("sealed", &sealed)
        .assert_unchanged("datagrams");
}
