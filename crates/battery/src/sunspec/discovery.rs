//! Finds the SunSpec marker and follows the model chain, one request at a time.

use super::points::normalize_model_id;
use crate::DeviceError;
use crate::modbus::{Request, Response};

/// "SunS", which precedes the first model.
const MARKER: [u16; 2] = [0x5375, 0x6e53];
/// The addresses at which the marker may be, in the order in which they are tried.
const BASE_ADDRESSES: [u16; 3] = [40_000, 0, 50_000];
const END_MODEL_ID: u16 = 0xffff;
const MAX_MODEL_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Model {
    pub id: u16,
    /// The address of the id register.
    pub address: u16,
    /// It includes the id and length registers.
    pub register_count: u16,
}

#[derive(Default)]
pub(crate) struct Discovery {
    base_index: usize,
    /// The address of the next model, once the marker is found.
    next_address: Option<u16>,
    models: Vec<Model>,
}

impl Discovery {
    pub fn build_request(&self) -> Request {
        Request::Read {
            address: self.next_address.unwrap_or(BASE_ADDRESSES[self.base_index]),
            count: 2,
        }
    }

    /// Returns the models once the chain has ended.
    pub fn handle_response(
        &mut self,
        response: &Response,
    ) -> Result<Option<Vec<Model>>, DeviceError> {
        let Some(address) = self.next_address else {
            if response.as_deref() == Ok(&MARKER) {
                self.next_address = Some(BASE_ADDRESSES[self.base_index] + 2);
            } else if self.base_index + 1 < BASE_ADDRESSES.len() {
                self.base_index += 1;
            } else {
                return Err(DeviceError::MissingMarker);
            }
            return Ok(None);
        };
        // Some devices omit the end model, and refuse the read or return zeros instead.
        if let Ok(&[id, length]) = response.as_deref()
            && ![0, END_MODEL_ID].contains(&id)
            && self.models.len() < MAX_MODEL_COUNT
            && let Some(register_count) = length.checked_add(2)
            && let Some(next_address) = address.checked_add(register_count)
        {
            self.models.push(Model {
                id: normalize_model_id(id),
                address,
                register_count,
            });
            self.next_address = Some(next_address);
            return Ok(None);
        }
        Ok(Some(std::mem::take(&mut self.models)))
    }
}
