//! Finds the SunSpec marker and follows the model chain, one request at a time.

use super::Model;
use super::points::normalize_model_id;
use crate::modbus::{Exception, Request, Response};
use crate::register_map::RegisterMap;
use crate::{DeviceError, Point};

/// "SunS", which precedes the first model.
const MARKER: [u16; 2] = [0x5375, 0x6e53];
/// The addresses at which the marker may be, in the order in which they are tried.
const BASE_ADDRESSES: [u16; 3] = [40_000, 0, 50_000];
const END_MODEL_ID: u16 = 0xffff;
const MAX_MODEL_COUNT: usize = 128;

/// The header after the last model.
#[derive(Clone)]
pub(crate) struct ChainEnd {
    pub point: Point,
    /// Empty if the device refused the read.
    registers: Vec<u16>,
}

impl ChainEnd {
    pub fn has_end_model(&self) -> bool {
        self.registers.first() == Some(&END_MODEL_ID)
    }

    /// Whether `map` has new content at this header, so that the device has other models now.
    pub fn has_changed(&self, map: &RegisterMap) -> bool {
        (map.get_registers(&self.point)).is_some_and(|registers| {
            registers != self.registers && (registers[0] != 0 || self.has_end_model())
        })
    }
}

#[derive(Default)]
pub(crate) struct Discovery {
    base_index: usize,
    /// The address of the next model, once the marker is found.
    next_address: Option<u16>,
    models: Vec<Model>,
    /// The latest header that was no model.
    end: Option<ChainEnd>,
}

impl Discovery {
    pub fn build_request(&self) -> Request {
        Request::Read {
            address: self.next_address.unwrap_or(BASE_ADDRESSES[self.base_index]),
            count: 2,
        }
    }

    pub fn get_chain_end(&self) -> Option<ChainEnd> {
        self.end.clone()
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
        let point = Point::from_range(address, 2);
        let registers = response.clone().unwrap_or_default();
        let previous_end = self.end.replace(ChainEnd { point, registers });
        // Any other exception may be a single failure, so the read is repeated once.
        if matches!(response, Err(exception) if *exception != Exception::ILLEGAL_ADDRESS)
            && previous_end.is_none_or(|end| end.point != point)
        {
            return Ok(None);
        }
        Ok(Some(std::mem::take(&mut self.models)))
    }
}
