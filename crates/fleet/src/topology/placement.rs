//! Maps sites to hosts, so that the failure of a host takes few neighbors of any surviving site.

use super::graph::Graph;
use anyhow::{Result, ensure};
use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use std::collections::BTreeSet;

const MAX_SWAP_CANDIDATE_COUNT: usize = 256;
const UNASSIGNED: usize = usize::MAX;

/// Returns a host index per site, in the order of the site ids. The result is deterministic.
///
/// No host gets more than its even share, rounded up, and linked sites get different hosts where a
/// greedy coloring and one pass of swaps achieve that.
pub fn assign_hosts(
    ids: impl IntoIterator<Item = NodeId>,
    links: &[Link],
    host_count: usize,
) -> Result<Vec<usize>> {
    ensure!(host_count > 0, "the list of hosts is empty");
    let graph = Graph::new(ids, links)?;
    let site_count = graph.ids.len();
    let count_conflicts = |hosts: &[usize], vertex: usize, host| {
        graph.neighbors[vertex]
            .iter()
            .filter(|&&neighbor| hosts[neighbor] == host)
            .count()
    };
    let mut hosts = vec![UNASSIGNED; site_count];
    let mut loads: BTreeSet<_> = (0..host_count).map(|host| (0, host)).collect();
    for vertex in 0..site_count {
        // Of one more host than the site has neighbors, at least one has no conflict.
        let (load, host) = *(loads.iter().take(graph.get_degree(vertex) + 1))
            .min_by_key(|&&(_, host)| count_conflicts(&hosts, vertex, host))
            .expect("the hosts' shares cover all sites");
        hosts[vertex] = host;
        loads.remove(&(load, host));
        if load + 1 < site_count.div_ceil(host_count) {
            loads.insert((load + 1, host));
        }
    }
    for vertex in 0..site_count {
        for offset in 1..site_count.min(MAX_SWAP_CANDIDATE_COUNT) {
            if count_conflicts(&hosts, vertex, hosts[vertex]) == 0 {
                break;
            }
            let other = (vertex + offset) % site_count;
            let count_both = |hosts: &[usize]| {
                count_conflicts(hosts, vertex, hosts[vertex])
                    + count_conflicts(hosts, other, hosts[other])
            };
            let conflict_count = count_both(&hosts);
            hosts.swap(vertex, other);
            if count_both(&hosts) >= conflict_count {
                hosts.swap(vertex, other);
            }
        }
    }
    Ok(hosts)
}
