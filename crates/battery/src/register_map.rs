//! Groups a device's points into reads, and keeps the registers that they returned.

use crate::modbus::{Exception, Request, Response};
use crate::sunspec::Model;
use crate::sunspec::ScaleFactor;
use crate::{DeviceError, Point};
use nexbridge_types::Instant;
use std::mem;
use std::time::Duration;

/// A block without measurements is read again once it is this old, one block per poll.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// The same for a block with the identity, which can change behind a gateway that keeps the connection.
const IDENTITY_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A slow device's blocks are read only once in this many request cycles, so that its setpoints wait less.
const REFRESH_CYCLE_COUNT: u32 = 2;

/// When a point is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Schedule {
    EveryPoll,
    /// With every poll, except those that follow each other closely.
    Level,
    BeforeWrite,
    Periodic,
    /// Rarely, and before the first measurement after refused ones.
    Identity,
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
    /// The exception to the latest read.
    exception: Option<Exception>,
}

impl Block {
    fn new(spans: Vec<Span>) -> Self {
        Self {
            spans,
            registers: Vec::new(),
            read_at: None,
            exception: None,
        }
    }

    fn has_schedule(&self, schedule: Schedule) -> bool {
        self.spans.iter().any(|span| span.schedule == schedule)
    }

    fn is_measurement(&self) -> bool {
        self.has_schedule(Schedule::EveryPoll) || self.has_schedule(Schedule::Level)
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

/// The latest values of the points that limit or stop the battery.
pub(crate) type RetainedValues = Vec<(Point, f64)>;

pub(crate) struct RegisterMap {
    models: Vec<Model>,
    blocks: Vec<Block>,
    max_read_count: u16,
    has_split: bool,
    /// Whether the device has both accepted and refused a range, so that the splits may have had a temporary cause.
    has_changed_ranges: bool,
    pub retained: RetainedValues,
}

impl RegisterMap {
    /// Skips the points that are outside `models`.
    pub fn new(models: Vec<Model>, points: &[(Point, Schedule)], max_read_count: u16) -> Self {
        let mut map = Self {
            models,
            blocks: Vec::new(),
            max_read_count,
            has_split: false,
            has_changed_ranges: false,
            retained: Vec::new(),
        };
        let mut spans = Vec::new();
        for (point, schedule) in points {
            if let Ok(address) = map.find_address(point)
                && let Some(end) = address.checked_add(point.get_register_count())
            {
                // Only a string can be longer than a read.
                let starts = (address..end).step_by(max_read_count.into());
                spans.extend(starts.map(|start| Span {
                    model: point.model,
                    is_input: point.is_input,
                    start,
                    end: end.min(start.saturating_add(max_read_count)),
                    schedule: *schedule,
                }));
            }
        }
        map.add_blocks(spans);
        map
    }

    fn add_blocks(&mut self, mut spans: Vec<Span>) {
        spans.sort_unstable();
        spans.dedup();
        for span in spans {
            let has_room = |block: &&mut Block| {
                let first = block.spans[0];
                (first.model, first.is_input) == (span.model, span.is_input)
                    && span.end - first.start <= self.max_read_count
            };
            match self.blocks.last_mut().filter(has_room) {
                Some(block) => block.spans.push(span),
                None => self.blocks.push(Block::new(vec![span])),
            }
        }
    }

    /// Undoes the splits if their cause may have ended. If it returns true, all blocks are unread.
    pub fn merge_blocks(&mut self) -> bool {
        let is_due = mem::take(&mut self.has_changed_ranges) && mem::take(&mut self.has_split);
        if is_due {
            let blocks = mem::take(&mut self.blocks);
            self.add_blocks(blocks.into_iter().flat_map(|block| block.spans).collect());
        }
        is_due
    }

    /// Whether the device has SunSpec model 160, which describes solar inputs.
    pub fn has_solar_inputs(&self) -> bool {
        self.models.iter().any(|model| model.id == 160)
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

    /// The blocks that were never read, the charge level if `has_level`, and the oldest of the others. The power and
    /// the energy come last, so that they are current at the end of the poll.
    pub fn select_poll_blocks(
        &self,
        now: Instant,
        has_level: bool,
        request_cycle: Duration,
    ) -> impl Iterator<Item = usize> {
        let oldest_index = (self.blocks.iter().enumerate())
            .filter(|(_, block)| !block.is_measurement())
            .filter_map(|(index, block)| {
                let interval = if block.has_schedule(Schedule::Identity) {
                    IDENTITY_REFRESH_INTERVAL
                } else {
                    MIN_REFRESH_INTERVAL.max(REFRESH_CYCLE_COUNT * request_cycle)
                };
                let read_at = block.read_at.filter(|time| now - *time >= interval)?;
                Some((read_at, index))
            })
            .min()
            .map(|(_, index)| index);
        let has_power = |index: &usize| self.blocks[*index].has_schedule(Schedule::EveryPoll);
        let others = (0..self.blocks.len()).filter(move |index| {
            let block = &self.blocks[*index];
            !has_power(index)
                && (block.read_at.is_none()
                    || has_level && block.has_schedule(Schedule::Level)
                    || Some(*index) == oldest_index)
        });
        others.chain((0..self.blocks.len()).filter(has_power))
    }

    pub fn select_scale_blocks(&self) -> impl Iterator<Item = usize> {
        (0..self.blocks.len())
            .filter(|&index| self.blocks[index].has_schedule(Schedule::BeforeWrite))
    }

    pub fn build_request(&self, block_index: usize) -> Request {
        self.blocks[block_index].build_request()
    }

    /// Returns false if the read must be repeated: in two parts if the device refused the range, and otherwise once.
    pub fn store_response(&mut self, now: Instant, block_index: usize, response: Response) -> bool {
        let block = &mut self.blocks[block_index];
        let is_range_refusal = |exception| {
            matches!(
                exception,
                Some(Exception::ILLEGAL_ADDRESS | Exception::ILLEGAL_VALUE)
            )
        };
        let exception = response.as_ref().err().copied();
        let previous_exception = mem::replace(&mut block.exception, exception);
        if is_range_refusal(exception) {
            self.has_changed_ranges |= !block.registers.is_empty();
            if let Some(second_part) = block.split_spans() {
                self.blocks.push(second_part);
                self.has_split = true;
                return false;
            }
        } else if exception.is_none() {
            self.has_changed_ranges |= is_range_refusal(previous_exception);
        } else if previous_exception.is_none() {
            block.read_at = None;
            return false;
        }
        let has_recovered = block.is_measurement()
            && block.registers.is_empty()
            && previous_exception.is_some()
            && exception.is_none();
        block.registers = response.unwrap_or_default();
        block.read_at = Some(now);
        let mut is_complete = true;
        for block in &mut self.blocks {
            if has_recovered && block.has_schedule(Schedule::Identity) {
                (block.read_at, is_complete) = (None, false);
            }
        }
        is_complete
    }

    /// Stores the values of `points` for [`Self::get_latest_value`].
    pub fn retain_values<'a>(&mut self, points: impl Iterator<Item = &'a Point>) {
        self.retained = points
            .filter_map(|point| Some((*point, self.get_latest_value(point)?)))
            .collect();
    }

    /// Returns the retained value while `point` or its scale factor cannot be read. `None` if the device reports
    /// `point` as not implemented.
    pub fn get_latest_value(&self, point: &Point) -> Option<f64> {
        if let Some(registers) = self.get_registers(point) {
            point.decode_registers(registers)?;
        }
        self.get_value(point).ok().or_else(|| {
            let (_, value) = self.retained.iter().find(|(other, _)| other == point)?;
            Some(*value)
        })
    }

    pub fn get_registers(&self, point: &Point) -> Option<&[u16]> {
        Some(self.find_registers(point)?.1)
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
        let registers = (0..point.get_register_count()).map_while(|index| {
            let address = self.find_address(point).ok()? + index;
            Some(self.get_registers(&Point::from_range(address, 1))?[0])
        });
        let bytes = registers.flat_map(u16::to_be_bytes);
        String::from_utf8_lossy(&Vec::from_iter(bytes.take_while(|&byte| byte != 0)))
            .trim()
            .replace(char::is_control, "\u{fffd}")
    }
}
