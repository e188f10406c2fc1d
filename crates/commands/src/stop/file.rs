//! The format of `stop.bin`.

use super::entry::Entry;
use super::register::Register;
use anyhow::{Result, ensure};
use nexbridge_types::FleetParameters;

/// A file without it is one signed order, as releases up to 0.2.0 stored it.
const PREFIX: &[u8] = b"nexbridge stop orders v2\n";

pub fn encode_register(register: &Register) -> Vec<u8> {
    postcard::to_extend(register, PREFIX.to_vec()).expect("encoding into a Vec is infallible")
}

pub fn decode_register(content: &[u8], parameters: &FleetParameters) -> Result<Register> {
    let register = match content.strip_prefix(PREFIX) {
        Some(content) => postcard::from_bytes(content)?,
        None => Register {
            entries: vec![Entry::from_stored_order(postcard::from_bytes(content)?)],
            ..Register::default()
        },
    };
    ensure!(
        (register.entries.iter()).all(|entry| entry.is_authentic(parameters)),
        "an order is damaged or belongs to another fleet"
    );
    Ok(register)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_of_release_0_2_0_opens_in_its_own_fleet_only() {
        let content = include_bytes!("../../../../tests/fixtures/release-0.2.0-stop.bin");
        let mut parameters = FleetParameters::default();
        assert!(decode_register(content, &parameters).is_err());
        parameters.fleet_id = *content.first_chunk().unwrap();
        let register = decode_register(content, &parameters).unwrap();
        assert!(register.summarize_orders().unwrap().state.is_stopped);
    }
}
