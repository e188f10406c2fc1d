//! The operator's changes of the limits. Like a user of `nexbridge limit`, it repeats each one until
//! the gateways have confirmed it.

use super::Simulation;
use crate::host::requests::ProcessState;
use crate::schedule::Action;
use nexbridge_api::{LimitId, LimitRequest};
use nexbridge_client::LimitSigner;
use nexbridge_scenario::LimitChange;
use nexbridge_types::NodeId;
use nexbridge_types::limit::LimitKind;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const RETRY_PERIOD: Duration = Duration::from_millis(250);

/// Those of one kind of limit.
#[derive(Default)]
struct Orders {
    unconfirmed: Option<LimitRequest>,
    newest_id: Option<LimitId>,
    /// The limits whose release is not confirmed.
    replaced_ids: Vec<LimitId>,
}

#[derive(Default)]
pub struct LimitChanges {
    orders: BTreeMap<LimitKind, Orders>,
    is_retry_scheduled: bool,
    /// The zones' limits that the traces list as delivered.
    pub delivered_ids: BTreeSet<[u8; 16]>,
}

impl Simulation<'_> {
    fn build_limit_signer(&self) -> LimitSigner {
        LimitSigner {
            fleet_id: self.world.manifest.parameters.fleet_id,
            secret: self.operator.secret.clone(),
        }
    }

    pub(super) fn change_limit(&mut self, row: LimitChange) {
        let (signer, nonce) = (self.build_limit_signer(), row.time_s.to_bits());
        let (id, request) = (row.to_limit().map(|limit| signer.sign_limit(limit, nonce))).unzip();
        let changes = self.limit_changes.orders.entry(row.kind).or_default();
        (changes.replaced_ids).extend(std::mem::replace(&mut changes.newest_id, id));
        changes.unconfirmed = request;
        self.submit_limit_orders();
    }

    pub(super) fn retry_limit_orders(&mut self) {
        self.limit_changes.is_retry_scheduled = false;
        self.submit_limit_orders();
    }

    /// Returns whether all of `orders` are confirmed.
    fn submit_orders(&mut self, orders: &mut Orders) -> bool {
        (orders.unconfirmed).take_if(|request| self.post_order("v1/limits", request));
        if orders.unconfirmed.is_some() {
            return false;
        }
        let releases = (self.build_limit_signer()).sign_releases(&orders.replaced_ids);
        if (releases.iter()).all(|request| self.post_order("v1/limits/release", request)) {
            orders.replaced_ids.clear();
        }
        orders.replaced_ids.is_empty()
    }

    fn submit_limit_orders(&mut self) {
        let (mut orders, mut is_confirmed) = (std::mem::take(&mut self.limit_changes.orders), true);
        for orders in orders.values_mut() {
            is_confirmed &= self.submit_orders(orders);
        }
        self.limit_changes.orders = orders;
        if !is_confirmed && !std::mem::replace(&mut self.limit_changes.is_retry_scheduled, true) {
            self.schedule_retry(Action::RetryLimitOrders);
        }
    }

    pub(super) fn schedule_retry(&mut self, action: Action) {
        let time = self.now + RETRY_PERIOD;
        let index = self.actions.partition_point(|(other, _)| *other <= time);
        self.actions.insert(index, (time, action));
    }

    /// Returns whether a gateway has confirmed the order at once, as it does a repetition.
    pub(super) fn post_order(&mut self, path: &str, request: &impl serde::Serialize) -> bool {
        let body = serde_json::to_vec(request).expect("a request is valid JSON");
        let (now, time_base) = self.get_time();
        let mut is_confirmed = false;
        for id in (0..self.scenario.settings.gateway_count).map(NodeId::from_gateway_index) {
            is_confirmed |= self.update_host(id, |host, _| {
                host.get_process_state() == ProcessState::Running
                    && (host.submit_command((now, time_base), path, &body).ok())
                        .and_then(|pending| host.poll_answer(now, &pending))
                        .is_some_and(|acknowledgement| acknowledgement.holds_command)
            });
        }
        is_confirmed
    }
}
