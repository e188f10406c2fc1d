//! The part of a model that survives a restart of the battery simulator.

use super::{BatteryModel, LimitViolations};
use serde::{Deserialize, Serialize};

/// Charge, meters and violation counts. Setpoints and active misbehaviors are not saved.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SavedState {
    stored_wh: f64,
    discharged_wh: f64,
    charged_wh: f64,
    meter_origins_wh: [i64; 2],
    violations: LimitViolations,
}

impl BatteryModel {
    pub(crate) fn save_state(&self) -> SavedState {
        SavedState {
            stored_wh: self.dynamics.stored_wh,
            discharged_wh: self.dynamics.discharged_wh,
            charged_wh: self.dynamics.charged_wh,
            meter_origins_wh: self.misbehaviors.meter_origins_wh,
            violations: self.violations,
        }
    }

    /// The stored energy is clamped to this model's capacity.
    pub(crate) fn restore_state(&mut self, state: SavedState) {
        self.dynamics.stored_wh = state.stored_wh.clamp(0.0, self.dynamics.capacity_wh);
        self.dynamics.discharged_wh = state.discharged_wh;
        self.dynamics.charged_wh = state.charged_wh;
        self.misbehaviors.meter_origins_wh = state.meter_origins_wh;
        self.violations = state.violations;
        self.update_target();
    }
}
