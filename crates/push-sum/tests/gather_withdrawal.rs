//! Chains of withdrawals on a ring whose links all stay live.

use nexbridge_push_sum::gather::{Gather, LinkSets};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Runs a gather in which every node has the input 1, and node 0 initiates. The first of `links` fails
/// at its first end. Returns the total and the count of withdrawn nodes once no message is left.
fn run_gather(node_count: usize, links: &[(usize, usize)]) -> Option<(i32, u8)> {
    let list_peers = |node: usize| -> Vec<usize> {
        let ends = links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        ends.filter_map(|(end, peer)| (end == node).then_some(peer))
            .collect()
    };
    let build_link_sets = |node: usize| {
        let link_count = list_peers(node).len();
        let up = (1 << link_count) - 1;
        LinkSets {
            link_count,
            up,
            live: up,
            ..LinkSets::default()
        }
    };
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut gathers = vec![None; node_count];
    gathers[0] = Some(Gather::<1>::new(&[1], build_link_sets(0), true, &mut rng));
    for _ in 0..10 * node_count {
        for node in 0..node_count {
            for (link_index, peer) in list_peers(node).into_iter().enumerate() {
                let Some(gather) = &mut gathers[node] else {
                    break;
                };
                if (node, peer) == links[0] {
                    gather.handle_link_failure(link_index, build_link_sets(node));
                }
                let Some(message) = gather.poll_message(link_index) else {
                    continue;
                };
                let peer_link_index = list_peers(peer).iter().position(|other| *other == node);
                gathers[peer]
                    .get_or_insert_with(|| {
                        Gather::new(&[1], build_link_sets(peer), false, &mut rng)
                    })
                    .handle_message(peer_link_index.unwrap(), &message);
            }
        }
    }
    let initiator = gathers[0].as_ref()?;
    Some((initiator.get_total()?[0], initiator.count_withdrawn_nodes()))
}

#[test]
fn chain_of_withdrawals_is_counted_and_ends_at_nodes_with_other_links() {
    // Nodes 0 to 3 are all linked, and the path 1, 4, 5, 6, 7, 2 fails in its middle.
    let links = [
        (5, 6),
        (1, 4),
        (4, 5),
        (6, 7),
        (7, 2),
        (0, 1),
        (0, 2),
        (0, 3),
        (1, 2),
        (1, 3),
        (2, 3),
    ];
    assert_eq!(run_gather(8, &links), Some((4, 4)));
}

#[test]
fn ring_that_would_unravel_yields_no_total() {
    let links = [(2, 3), (0, 1), (1, 2), (3, 4), (4, 5), (5, 0)];
    assert_eq!(run_gather(6, &links), None);
}
