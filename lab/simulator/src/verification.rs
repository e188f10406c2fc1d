//! Verifies each setpoint once per thread instead of once per site.

use nexbridge_protocol::verify_setpoint;
use nexbridge_types::{Setpoint, Signed};
use std::cell::RefCell;

thread_local! {
    static LAST_VALID: RefCell<Option<Signed<Setpoint>>> = const { RefCell::new(None) };
}

/// Equals [`verify_setpoint`], which depends only on its argument.
pub fn verify_setpoint_memoized(setpoint: &Signed<Setpoint>) -> bool {
    LAST_VALID.with_borrow_mut(|last_valid| {
        let is_valid = last_valid.as_ref() == Some(setpoint) || verify_setpoint(setpoint);
        if is_valid {
            *last_valid = Some(setpoint.clone());
        }
        is_valid
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{FleetTime, GatewaySet, Power, SecretKey};

    #[test]
    fn a_memoized_signature_validates_no_other_setpoint() {
        let secret = SecretKey::from_bytes([7; 32]);
        let setpoint = Setpoint {
            fleet_id: [0; 16],
            sequence: 1,
            power: Power(1_000),
            issued_at: FleetTime(0),
            lifetime_ms: 1_000,
            gateways: GatewaySet(1),
            operator_key: secret.derive_public_keys().signing,
        };
        let valid = Signed::new(setpoint.clone(), &secret);
        let wrongly_signed = Signed::new(setpoint, &SecretKey::from_bytes([8; 32]));
        let mut modified = valid.clone();
        modified.value.power = Power(2_000);
        let inputs = [&valid, &valid, &modified, &modified, &wrongly_signed];
        assert_eq!(
            inputs.map(verify_setpoint_memoized),
            [true, true, false, false, false]
        );
    }
}
