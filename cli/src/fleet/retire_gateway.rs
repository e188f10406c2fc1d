//! A gateway keeps its links until the others can continue the settlement log without it.

use super::change::ChangeOptions;
use anyhow::{Result, ensure};
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::authority::Authority;
use nexbridge_settlement::gateway::{Membership, is_quorum};
use nexbridge_types::{GatewaySet, NodeId};
use std::time::{Duration, Instant};

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// For an election and a change of the voters.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(20);

pub fn wait_for_remaining_quorum(id: NodeId, options: &ChangeOptions) -> Result<()> {
    let directory = FleetDirectory::new(&options.connection.fleet);
    let membership = Membership::new(Authority::open(&directory)?.get_manifest());
    let retiring = GatewaySet::from_iter([id]);
    let client = match options.connection.create_client() {
        // The change itself refuses to remove the last gateway.
        _ if membership.gateways == retiring => return Ok(()),
        Err(_) if options.no_publish => return Ok(()),
        client => client?,
    };
    let parse_gateways = |names: &Vec<String>| {
        GatewaySet::from_iter(names.iter().filter_map(|name| name.parse().ok()))
    };
    let deadline = Instant::now() + QUORUM_TIMEOUT;
    loop {
        let statuses = Vec::from_iter(
            (0..client.get_gateway_count())
                .filter_map(|index| client.fetch_settlement_status(index).ok()),
        );
        // A gateway that has not copied the log knows no voters.
        let are_voters_known = statuses.len() == client.get_gateway_count()
            || statuses.iter().any(|status| !status.voter_sets.is_empty());
        ensure!(
            are_voters_known || options.no_publish,
            "no gateway with the settlement log answers, so it may stop without {id}; repeat the command once one does, or pass --force"
        );
        let Some(status) = statuses.iter().find(|status| {
            let voter_sets = Vec::from_iter(status.voter_sets.iter().map(parse_gateways));
            is_needed_for_quorum(
                retiring,
                &voter_sets,
                parse_gateways(&status.responsive_gateways),
                membership.retired,
            )
        }) else {
            return Ok(());
        };
        ensure!(
            Instant::now() < deadline,
            "the settlement log would stop without {id}: its voters are {}, and {} take part in it; start the other gateways and repeat the command once they are `running`, or pass --force",
            status.voter_sets[0].join(", "),
            status.responsive_gateways.join(", ")
        );
        std::thread::sleep(POLL_PERIOD);
    }
}

/// A log that has no quorum as it is does not depend on `retiring`.
fn is_needed_for_quorum(
    retiring: GatewaySet,
    voter_sets: &[GatewaySet],
    responsive: GatewaySet,
    retired: GatewaySet,
) -> bool {
    let has_quorum = |retired_bits: u16| {
        (voter_sets.iter()).all(|voters| {
            is_quorum(
                GatewaySet(responsive.0 & !retired_bits),
                *voters,
                GatewaySet(retired_bits),
            )
        })
    };
    has_quorum(retired.0) && !has_quorum(retired.0 | retiring.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn g0_is_needed_only_while_the_others_are_no_quorum() {
        for (voters, responsive, retired, is_expected) in [
            (0b001, 0b011, 0b000, true),
            (0b011, 0b011, 0b000, false),
            (0b111, 0b011, 0b000, true),
            (0b111, 0b111, 0b100, true),
            (0b111, 0b110, 0b000, false),
            (0b111, 0b100, 0b000, false),
        ] {
            let is_needed = is_needed_for_quorum(
                GatewaySet(1),
                &[GatewaySet(voters)],
                GatewaySet(responsive),
                GatewaySet(retired),
            );
            assert_eq!(
                is_needed, is_expected,
                "{voters:b}, {responsive:b}, {retired:b}"
            );
        }
    }
}
