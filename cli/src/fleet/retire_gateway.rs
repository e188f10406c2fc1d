//! A gateway keeps its links until the others can continue the settlement log without it.

use super::change::{ChangeOptions, commit_locked_change};
use anyhow::{Result, ensure};
use nexbridge_client::GatewayClient;
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_settlement::gateway::{MAX_READ_INDEX_AGE, Membership, is_quorum};
use nexbridge_types::{GatewaySet, NodeId};
use std::time::{Duration, Instant};

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// For an election and a change of the voters.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(20);

pub fn retire_gateway(id: NodeId, options: &ChangeOptions) -> Result<()> {
    let directory = FleetDirectory::new(&options.connection.fleet);
    let mut checked_membership = None;
    loop {
        let authority = Authority::open(&directory)?;
        let membership = Membership::new(authority.get_manifest());
        // Another command may have changed the gateways during the check, which does not hold the lock.
        if checked_membership.replace(membership) == Some(membership) {
            return commit_locked_change(authority, Change::Retire(id), options);
        }
        drop(authority);
        wait_for_remaining_quorum(id, membership, options)?;
    }
}

fn wait_for_remaining_quorum(
    id: NodeId,
    membership: Membership,
    options: &ChangeOptions,
) -> Result<()> {
    let retiring = GatewaySet::from_iter([id]);
    let client = match options.connection.create_client() {
        // The change itself refuses to remove the last gateway.
        _ if membership.gateways == retiring => return Ok(()),
        Err(_) if options.no_publish => return Ok(()),
        client => client?,
    };
    let deadline = Instant::now() + QUORUM_TIMEOUT;
    poll_for_quorum(id, membership, options.no_publish, deadline, || {
        fetch_reports(&client)
    })
}

fn poll_for_quorum(
    id: NodeId,
    membership: Membership,
    allows_silence: bool,
    deadline: Instant,
    mut fetch_reports: impl FnMut() -> Vec<LogReport>,
) -> Result<()> {
    let retiring = GatewaySet::from_iter([id]);
    let mut safe_since = None;
    loop {
        let reports = fetch_reports();
        let Some(known) = reports.iter().find(|report| !report.voter_sets.is_empty()) else {
            ensure!(
                allows_silence || reports.len() == membership.gateways.iterate_indexes().count(),
                "no gateway with the settlement log answers, so it may stop without {id}; repeat the command once one does, or pass --force"
            );
            return Ok(());
        };
        let now = Instant::now();
        safe_since = can_continue_without(retiring, &reports, membership.retired)
            .then_some(safe_since.unwrap_or(now));
        // A gateway that has just lost its links still counts as responsive, and may answer over HTTP.
        if safe_since.is_some_and(|since| now - since > MAX_READ_INDEX_AGE) {
            return Ok(());
        }
        ensure!(
            now < deadline || safe_since.is_some(),
            "the settlement log would stop without {id}: its voters are {}, and {} take part in it; start the other gateways and repeat the command once they are `running`, or pass --force",
            format_gateways(known.voter_sets[0]),
            format_gateways(known.responsive)
        );
        std::thread::sleep(POLL_PERIOD);
    }
}

/// What one gateway says about the log.
struct LogReport {
    /// Contains only that gateway.
    sender: GatewaySet,
    /// Empty if it has no log.
    voter_sets: Vec<GatewaySet>,
    responsive: GatewaySet,
}

fn fetch_reports(client: &GatewayClient) -> Vec<LogReport> {
    let parse_gateways = |names: &Vec<String>| {
        GatewaySet::from_iter(names.iter().filter_map(|name| name.parse().ok()))
    };
    let statuses = client.fetch_all_statuses().into_iter().enumerate();
    Vec::from_iter(statuses.filter_map(|(index, status)| {
        let sender = parse_gateways(&vec![status.ok()?.gateway]);
        let status = client.fetch_settlement_status(index).ok()?;
        Some(LogReport {
            sender,
            voter_sets: status.voter_sets.iter().map(parse_gateways).collect(),
            responsive: parse_gateways(&status.responsive_gateways),
        })
    }))
}

fn format_gateways(gateways: GatewaySet) -> String {
    let ids = gateways.iterate_indexes().map(NodeId::from_gateway_index);
    match Vec::from_iter(ids.map(|id| id.to_string())).join(", ") {
        names if names.is_empty() => "none".into(),
        names => names,
    }
}

fn find_log_holders(reports: &[LogReport]) -> GatewaySet {
    let holders = reports
        .iter()
        .filter(|report| !report.voter_sets.is_empty());
    GatewaySet(holders.fold(0, |bits, report| bits | report.sender.0))
}

/// Whether a gateway shows a quorum without `retiring`, and none has a quorum only with it.
fn can_continue_without(retiring: GatewaySet, reports: &[LogReport], retired: GatewaySet) -> bool {
    let has_quorum = |report: &LogReport, available_bits: u16, retired_bits: u16| {
        let available = GatewaySet(available_bits & !retired_bits);
        !report.voter_sets.is_empty()
            && (report.voter_sets.iter())
                .all(|voters| is_quorum(available, *voters, GatewaySet(retired_bits)))
    };
    let is_running =
        (reports.iter()).any(|report| (report.sender.0 | report.responsive.0) & retiring.0 != 0);
    // After their reboot, the others take no part until a lost gateway is retired.
    let waiting_bits = if is_running {
        0
    } else {
        find_log_holders(reports).0
    };
    let can_continue = |report: &LogReport| {
        has_quorum(
            report,
            report.responsive.0 | waiting_bits,
            retired.0 | retiring.0,
        )
    };
    reports.iter().any(can_continue)
        && (reports.iter()).all(|report| {
            can_continue(report) || !has_quorum(report, report.responsive.0, retired.0)
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retirement_is_refused_if_a_needed_gateway_has_just_lost_its_links() {
        let all = GatewaySet(0b111);
        let membership = Membership {
            gateways: all,
            retired: GatewaySet(0),
            waived: GatewaySet(0),
            generation: 0,
        };
        let mut responsive_bits = [0b111; 3];
        let fetch_reports = || {
            let current_bits = std::mem::replace(&mut responsive_bits, [0b011, 0b011, 0b100]);
            Vec::from_iter((0..3).map(|index| LogReport {
                sender: GatewaySet(1 << index),
                voter_sets: vec![all],
                responsive: GatewaySet(current_bits[index]),
            }))
        };
        let id = NodeId::from_gateway_index(0);
        let error = poll_for_quorum(id, membership, false, Instant::now(), fetch_reports);
        let message = error.unwrap_err().to_string();
        assert!(message.contains("would stop without g0"), "{message}");
    }

    #[test]
    fn g0_can_retire_only_while_the_others_are_a_quorum() {
        for (senders, voters, responsive, retired, is_expected) in [
            (0b011, 0b001, 0b011, 0b000, false),
            (0b011, 0b011, 0b011, 0b000, true),
            (0b011, 0b111, 0b011, 0b000, false),
            (0b111, 0b111, 0b111, 0b100, false),
            (0b110, 0b111, 0b110, 0b000, true),
            (0b100, 0b111, 0b100, 0b000, false),
            // It is the only voter that runs.
            (0b001, 0b111, 0b001, 0b000, false),
            // The others have rebooted, and wait for it.
            (0b110, 0b111, 0b000, 0b000, true),
            (0b111, 0b111, 0b000, 0b000, false),
        ] {
            let reports =
                Vec::from_iter(
                    GatewaySet(senders)
                        .iterate_indexes()
                        .map(|index| LogReport {
                            sender: GatewaySet(1 << index),
                            voter_sets: vec![GatewaySet(voters)],
                            responsive: GatewaySet(responsive),
                        }),
                );
            assert_eq!(
                can_continue_without(GatewaySet(1), &reports, GatewaySet(retired)),
                is_expected,
                "{senders:b}, {voters:b}, {responsive:b}, {retired:b}"
            );
        }
    }
}
