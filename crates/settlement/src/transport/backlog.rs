//! A busy gateway's notice that replies are late, which suspends the sites' repetitions.
//!
//! Links are reliable and report their failures, so a site repeats a request only in case a relay has discarded it.
//! No relay can forge or prolong a notice, so that repetition waits only while a gateway is really busy.

use crate::{FleetId, GatewayKeys};
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetTime, Instant, NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) const NOTICE_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BacklogNotice {
    pub fleet_id: FleetId,
    pub gateway_index: u8,
    pub expires_at: FleetTime,
}

impl Signable for BacklogNotice {
    const DOMAIN: &'static str = "nexbridge backlog notice v4\0";
}

#[derive(Default)]
pub(super) struct BacklogNotices {
    /// A fleet time, and when it was.
    pub clock: Option<(FleetTime, Instant)>,
    /// The expiry of each neighbor's newest notice. Detours can lead a notice in a circle.
    expiry_times: BTreeMap<NodeId, FleetTime>,
}

impl BacklogNotices {
    /// Returns until when `notice` holds, if it is genuine, unexpired and the newest from `peer`.
    pub fn accept_notice(
        &mut self,
        now: Instant,
        peer: NodeId,
        notice: &Signed<BacklogNotice>,
        (fleet_id, keys): (FleetId, &GatewayKeys),
    ) -> Option<Instant> {
        let (time, instant) = self.clock?;
        let expires_at = notice.value.expires_at;
        let lifetime = Duration::from_millis(expires_at.0.checked_sub(time.0)?);
        let lifetime = lifetime.checked_sub(now - instant)?;
        let (_, key) = (keys.0.iter()).find(|(index, _)| *index == notice.value.gateway_index)?;
        // A notice from before a step of the fleet time could otherwise be replayed until it expires.
        let is_accepted = lifetime <= 2 * NOTICE_LIFETIME
            && self.expiry_times.get(&peer) < Some(&expires_at)
            && notice.value.fleet_id == fleet_id
            && notice.is_signed_by(key);
        is_accepted.then(|| {
            self.expiry_times.insert(peer, expires_at);
            now + lifetime
        })
    }
}
