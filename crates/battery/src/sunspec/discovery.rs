//! Finds the SunSpec marker and follows the model chain, one request at a time.

use super::points::{
    BASE_ADDRESSES, END_MODEL_ID, MARKER, capacity, common, controls, measurement, storage,
};
use super::{DeviceError, DeviceMap, Registers};
use crate::modbus::{Exception, Request, Response};

const MAX_MODEL_COUNT: usize = 128;

/// The required models, each with the offset of the last register that the client reads.
const REQUIRED_MODELS: [(u16, usize); 5] = [
    (common::ID, common::SN.end - 1),
    (measurement::ID, measurement::TOT_WH_SF),
    (capacity::ID, capacity::W_SF),
    (controls::ID, controls::W_SET_SF),
    (storage::ID, storage::PCT_SF),
];

/// The registers of one model that the client reads, starting at the model's id.
#[derive(Clone, Copy, Debug)]
pub struct ModelRange {
    pub address: u16,
    count: u16,
}

impl ModelRange {
    pub fn build_read_request(self) -> Request {
        Request::Read {
            address: self.address,
            count: self.count,
        }
    }
}

enum Stage {
    Marker { base_index: usize },
    ModelHeader { address: u16, model_count: usize },
    Controls,
}

pub enum DiscoveryStep {
    Send(Request),
    Complete(DeviceMap),
}

pub struct Discovery {
    stage: Stage,
    /// In the order of `REQUIRED_MODELS`. The first instance of a repeated model is used.
    ranges: [Option<ModelRange>; 5],
}

impl Discovery {
    /// Returns the state and its first request.
    pub fn start() -> (Self, Request) {
        let discovery = Self {
            stage: Stage::Marker { base_index: 0 },
            ranges: [None; 5],
        };
        (
            discovery,
            Request::Read {
                address: BASE_ADDRESSES[0],
                count: 2,
            },
        )
    }

    pub fn handle_response(&mut self, response: Response) -> Result<DiscoveryStep, DeviceError> {
        match (&self.stage, response.as_deref()) {
            (&Stage::Marker { base_index }, Ok(registers)) if registers == MARKER => {
                Ok(self.request_model_header(BASE_ADDRESSES[base_index] + 2, 0))
            }
            (&Stage::Marker { base_index }, _) => {
                let base_index = base_index + 1;
                let address = *BASE_ADDRESSES
                    .get(base_index)
                    .ok_or(DeviceError::MissingMarker)?;
                self.stage = Stage::Marker { base_index };
                Ok(DiscoveryStep::Send(Request::Read { address, count: 2 }))
            }
            (
                &Stage::ModelHeader {
                    address,
                    model_count,
                },
                Ok(&[id, length]),
            ) if id != END_MODEL_ID => {
                let Some(next_address) = length
                    .checked_add(2)
                    .and_then(|size| address.checked_add(size))
                else {
                    return self.request_controls();
                };
                for (range, (required_id, last_offset)) in
                    self.ranges.iter_mut().zip(REQUIRED_MODELS)
                {
                    if id == required_id && last_offset < usize::from(length) + 2 {
                        range.get_or_insert(ModelRange {
                            address,
                            count: last_offset as u16 + 1,
                        });
                    }
                }
                if self.get_ranges().is_ok() || model_count == MAX_MODEL_COUNT {
                    return self.request_controls();
                }
                Ok(self.request_model_header(next_address, model_count + 1))
            }
            // Some devices omit the end model and reject the read instead.
            (Stage::ModelHeader { .. }, Ok(_) | Err(&Exception::ILLEGAL_ADDRESS)) => {
                self.request_controls()
            }
            (Stage::Controls, Ok(registers)) => {
                DeviceMap::new(self.get_ranges()?, Registers(registers))
                    .map(DiscoveryStep::Complete)
            }
            (_, Err(&exception)) => Err(exception.into()),
        }
    }

    fn request_model_header(&mut self, address: u16, model_count: usize) -> DiscoveryStep {
        self.stage = Stage::ModelHeader {
            address,
            model_count,
        };
        DiscoveryStep::Send(Request::Read { address, count: 2 })
    }

    fn request_controls(&mut self) -> Result<DiscoveryStep, DeviceError> {
        let [.., controls, _] = self.get_ranges()?;
        self.stage = Stage::Controls;
        Ok(DiscoveryStep::Send(controls.build_read_request()))
    }

    fn get_ranges(&self) -> Result<[ModelRange; 5], DeviceError> {
        let get_range = |index: usize| {
            self.ranges[index].ok_or(DeviceError::MissingModel(REQUIRED_MODELS[index].0))
        };
        Ok([
            get_range(0)?,
            get_range(1)?,
            get_range(2)?,
            get_range(3)?,
            get_range(4)?,
        ])
    }
}
