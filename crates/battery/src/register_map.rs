//! Groups a device's points into reads, and keeps the registers that they returned.

use crate::modbus::{Exception, Request, Response};
use crate::sunspec::ScaleFactor;
use crate::sunspec::discovery::Model;
use crate::{DeviceError, Point};
use nexbridge_types::Instant;
use std::time::Duration;

/// A block without measurements is read again once it is this old, one block per poll.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// When a point is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Schedule {
    EveryPoll,
    BeforeWrite,
    Periodic,
    Once,
}

/// The registers of one point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    model: Option<u16>,
    is_input: bool,
    start: u16,
    end: u16,
    schedule: Schedule,
}

/// Ascending spans that one request reads, with the registers between them.
struct Block {
    spans: Vec<Span>,
    /// Empty if the device refused the read.
    registers: Vec<u16>,
    read_at: Option<Instant>,
}

impl Block {
    fn new(spans: Vec<Span>) -> Self {
        Self {
            spans,
            registers: Vec::new(),
            read_at: None,
        }
    }

    fn has_schedule(&self, schedule: Schedule) -> bool {
        self.spans.iter().any(|span| span.schedule == schedule)
    }

    fn build_request(&self) -> Request {
        let address = self.spans[0].start;
        let count = (self.spans.iter()).fold(0, |count, span| count.max(span.end - address));
        if self.spans[0].is_input {
            Request::ReadInput { address, count }
        } else {
            Request::Read { address, count }
        }
    }

    /// Splits at the widest gap, and of equal gaps at the most central. `None` for a single point.
    fn split_spans(&mut self) -> Option<Self> {
        let spans = &self.spans;
        let index = (1..spans.len())
            .filter(|&index| spans[index].start >= spans[index - 1].end)
            .max_by_key(|&index| {
                let gap = spans[index].start - spans[index - 1].end;
                (gap, index.min(spans.len() - index))
            })?;
        let second_part = Self::new(self.spans.split_off(index));
        *self = Self::new(std::mem::take(&mut self.spans));
        Some(second_part)
    }
}

pub(crate) struct RegisterMap {
    models: Vec<Model>,
    blocks: Vec<Block>,
}

impl RegisterMap {
    /// Skips the points that are outside `models`.
    pub fn new(models: Vec<Model>, points: &[(Point, Schedule)], max_read_count: u16) -> Self {
        let mut map = Self {
            models,
            blocks: Vec::new(),
        };
        let mut spans = Vec::from_iter(points.iter().filter_map(|(point, schedule)| {
            let start = map.find_address(point).ok()?;
            Some(Span {
                model: point.model,
                is_input: point.is_input,
                start,
                end: start.checked_add(point.get_register_count())?,
                schedule: *schedule,
            })
        }));
        spans.sort_unstable();
        spans.dedup();
        for span in spans {
            let has_room = |block: &&mut Block| {
                let first = block.spans[0];
                (first.model, first.is_input) == (span.model, span.is_input)
                    && span.end - first.start <= max_read_count
            };
            match map.blocks.last_mut().filter(has_room) {
                Some(block) => block.spans.push(span),
                None => map.blocks.push(Block::new(vec![span])),
            }
        }
        map
    }

    /// The first instance of a repeated model is used.
    pub fn find_address(&self, point: &Point) -> Result<u16, DeviceError> {
        let Some(id) = point.model else {
            return Ok(point.address);
        };
        let model = self.models.iter().find(|model| model.id == id);
        let model = model.ok_or(DeviceError::MissingModel(id))?;
        if point.address.saturating_add(point.get_register_count()) > model.register_count {
            return Err(DeviceError::InvalidPoint(*point));
        }
        Ok(model.address + point.address)
    }

    /// Fails if the device has the model of none of `points`.
    pub fn require_any_point(&self, points: &[Point]) -> Result<(), DeviceError> {
        if points.iter().all(|point| self.find_address(point).is_err()) {
            self.find_address(&points[0])?;
        }
        Ok(())
    }

    /// The measurements, the blocks that were never read, and the oldest of the others.
    pub fn select_poll_blocks(&self, now: Instant) -> impl Iterator<Item = usize> {
        let oldest_index = (self.blocks.iter().enumerate())
            .filter(|(_, block)| {
                !block.has_schedule(Schedule::EveryPoll) && !block.has_schedule(Schedule::Once)
            })
            .filter_map(|(index, block)| Some((block.read_at?, index)))
            .filter(|&(read_at, _)| now - read_at >= MIN_REFRESH_INTERVAL)
            .min()
            .map(|(_, index)| index);
        (0..self.blocks.len()).filter(move |&index| {
            let block = &self.blocks[index];
            block.read_at.is_none()
                || block.has_schedule(Schedule::EveryPoll)
                || Some(index) == oldest_index
        })
    }

    pub fn select_scale_blocks(&self) -> impl Iterator<Item = usize> {
        (0..self.blocks.len())
            .filter(|&index| self.blocks[index].has_schedule(Schedule::BeforeWrite))
    }

    pub fn build_request(&self, block_index: usize) -> Request {
        self.blocks[block_index].build_request()
    }

    /// Returns false if the device refused the range, whose two parts must then be read instead.
    pub fn store_response(&mut self, now: Instant, block_index: usize, response: Response) -> bool {
        let block = &mut self.blocks[block_index];
        if let Err(Exception::ILLEGAL_ADDRESS | Exception::ILLEGAL_VALUE) = response
            && let Some(second_part) = block.split_spans()
        {
            self.blocks.push(second_part);
            return false;
        }
        block.registers = response.unwrap_or_default();
        block.read_at = Some(now);
        true
    }

    /// Returns the index of the block with `point`, and the point's registers.
    fn find_registers(&self, point: &Point) -> Option<(usize, &[u16])> {
        let address = self.find_address(point).ok()?;
        self.blocks.iter().enumerate().find_map(|(index, block)| {
            let first = Some(block.spans[0]).filter(|span| span.is_input == point.is_input)?;
            let start = usize::from(address.checked_sub(first.start)?);
            let end = start + usize::from(point.get_register_count());
            Some((index, block.registers.get(start..end)?))
        })
    }

    pub fn get_read_time(&self, point: &Point) -> Option<Instant> {
        self.blocks[self.find_registers(point)?.0].read_at
    }

    pub fn get_unscaled_value(&self, point: &Point) -> Option<f64> {
        point.decode_registers(self.find_registers(point)?.1)
    }

    pub fn get_scale_factor(&self, point: &Point) -> Result<ScaleFactor, DeviceError> {
        let Some(scale_point) = point.get_scale_point() else {
            return Ok(ScaleFactor(0));
        };
        (self.get_unscaled_value(&scale_point))
            .filter(|exponent| exponent.abs() <= 10.0)
            .map(|exponent| ScaleFactor(exponent as i16))
            .ok_or(DeviceError::InvalidScaleFactor(*point))
    }

    /// Whether the scale factor of `point` comes from another read than its value.
    pub fn is_scale_separate(&self, point: &Point) -> bool {
        let find_block_index = |point: &Point| Some(self.find_registers(point)?.0);
        (point.get_scale_point())
            .is_some_and(|scale_point| find_block_index(&scale_point) != find_block_index(point))
    }

    /// Returns the value in watts, watt-hours or percent.
    pub fn get_value(&self, point: &Point) -> Result<f64, DeviceError> {
        self.find_address(point)?;
        let value = self.get_unscaled_value(point);
        let value = value.ok_or(DeviceError::InvalidPoint(*point))?;
        Ok(self.get_scale_factor(point)?.decode(value) * point.factor)
    }

    /// Returns the first of `points` that the device implements, or why `points[0]` is not.
    pub fn find_implemented_point<'a>(
        &self,
        points: &'a [Point],
    ) -> Result<(&'a Point, f64), DeviceError> {
        let get_value = |point| Ok((point, self.get_value(point)?));
        let mut results = points.iter().map(get_value);
        (results.find(Result::is_ok)).unwrap_or_else(|| get_value(&points[0]))
    }

    /// The magnitude of one step of the register.
    pub fn get_step(&self, point: &Point) -> Result<f64, DeviceError> {
        Ok(self.get_scale_factor(point)?.decode(point.factor.abs()))
    }

    /// The text up to the first NUL, without control characters.
    pub fn get_text(&self, point: &Point) -> String {
        let (_, registers) = self.find_registers(point).unwrap_or_default();
        let bytes = registers.iter().flat_map(|value| value.to_be_bytes());
        String::from_utf8_lossy(&Vec::from_iter(bytes.take_while(|&byte| byte != 0)))
            .trim()
            .replace(char::is_control, "\u{fffd}")
    }
}
