//! The operator's changes of the cap on circulating power. Like a user of `nexbridge limit`, it repeats each one until
//! the gateways have confirmed it.

use super::Simulation;
use crate::host::requests::ProcessState;
use nexbridge_api::{LimitId, LimitRequest};
use nexbridge_client::LimitSigner;
use nexbridge_scenario::LimitRow;
use nexbridge_types::NodeId;
use std::time::Duration;

const RETRY_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct LimitChanges {
    unconfirmed: Option<LimitRequest>,
    newest_id: Option<LimitId>,
    /// The limits whose release is not confirmed.
    replaced_ids: Vec<LimitId>,
    is_retry_scheduled: bool,
}

impl Simulation<'_> {
    fn build_limit_signer(&self) -> LimitSigner {
        LimitSigner {
            fleet_id: self.world.manifest.parameters.fleet_id,
            secret: self.operator.secret.clone(),
        }
    }

    pub(super) fn change_limit(&mut self, row: LimitRow) {
        let (signer, nonce) = (self.build_limit_signer(), row.time_s.to_bits());
        let (id, request) = (row.to_limit().map(|limit| signer.sign_limit(limit, nonce))).unzip();
        let changes = &mut self.limit_changes;
        (changes.replaced_ids).extend(std::mem::replace(&mut changes.newest_id, id));
        changes.unconfirmed = request;
        self.submit_limit_orders();
    }

    pub(super) fn retry_limit_orders(&mut self) {
        self.limit_changes.is_retry_scheduled = false;
        self.submit_limit_orders();
    }

    fn submit_limit_orders(&mut self) {
        if let Some(request) = self.limit_changes.unconfirmed.clone()
            && self.post_limit_order("v1/limits", &request)
        {
            self.limit_changes.unconfirmed = None;
        }
        if self.limit_changes.unconfirmed.is_none() {
            let releases =
                (self.build_limit_signer()).sign_releases(&self.limit_changes.replaced_ids);
            if (releases.iter()).all(|request| self.post_limit_order("v1/limits/release", request))
            {
                self.limit_changes.replaced_ids.clear();
            }
        }
        let changes = &mut self.limit_changes;
        if (changes.unconfirmed.is_some() || !changes.replaced_ids.is_empty())
            && !std::mem::replace(&mut changes.is_retry_scheduled, true)
        {
            let time = self.now + RETRY_PERIOD;
            let index = self.actions.partition_point(|(other, _)| *other <= time);
            (self.actions).insert(index, (time, crate::schedule::Action::RetryLimitOrders));
        }
    }

    /// Returns whether a gateway has confirmed the order at once, as it does a repetition.
    fn post_limit_order(&mut self, path: &str, request: &impl serde::Serialize) -> bool {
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
