//! The SunSpec register map of one simulated battery.

use super::TransportFaults;
use super::points::{
    BASE_ADDRESS, END_MODEL_ID, MARKER, UNIMPLEMENTED_SIGNED, UNIMPLEMENTED_UNSIGNED, capacity,
    common, controls, measurement, storage,
};
use crate::BatteryModel;
use crate::model::{CHARGE_SCALE, Command};
use nexbridge_battery::Measurement;
use nexbridge_battery::modbus::{Exception, Request, Response};
use nexbridge_battery::sunspec::ScaleFactor;
use nexbridge_types::{NodeId, Power};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

// The index of each model's id register, relative to the base address.
const COMMON: usize = MARKER.len();
const MEASUREMENT: usize = COMMON + common::SIZE;
const CAPACITY: usize = MEASUREMENT + measurement::SIZE;
const CONTROLS: usize = CAPACITY + capacity::SIZE;
const STORAGE: usize = CONTROLS + controls::SIZE;
const END: usize = STORAGE + storage::SIZE;
const REGISTER_COUNT: usize = END + 2;

/// The writable points of model 704, `WSetEna` to `WSetRvrtTms`.
const WRITABLE: Range<usize> = controls::W_SET_ENA..controls::W_SET_RVRT_REM;

/// Offsets of the `int16` and `sunssf` points of model 701.
const MEASUREMENT_SIGNED: [Range<usize>; 5] = [10..15, 35..46, 64..69, 87..92, 113..123];
/// Offset of `MnAlrmInfo`, the string that ends model 701.
const MEASUREMENT_ALARM_INFO: usize = 123;

type RegisterImage = [u16; REGISTER_COUNT];

/// The registers that are equal on all devices. Other points read as "not implemented".
static TEMPLATE: LazyLock<RegisterImage> = LazyLock::new(|| {
    let mut image = [UNIMPLEMENTED_UNSIGNED; REGISTER_COUNT];
    image[..COMMON].copy_from_slice(&MARKER);
    image[END..].copy_from_slice(&[END_MODEL_ID, 0]);
    for (start, id, size) in [
        (COMMON, common::ID, common::SIZE),
        (MEASUREMENT, measurement::ID, measurement::SIZE),
        (CAPACITY, capacity::ID, capacity::SIZE),
        (CONTROLS, controls::ID, controls::SIZE),
        (STORAGE, storage::ID, storage::SIZE),
    ] {
        image[start..start + 2].copy_from_slice(&[id, size as u16 - 2]);
    }

    let model = &mut image[COMMON..];
    encode_string(&mut model[common::MN], "Nexbridge");
    encode_string(&mut model[common::MD], "Simulated battery");
    encode_string(&mut model[common::OPT], "");
    encode_string(&mut model[common::VR], env!("CARGO_PKG_VERSION"));
    model[common::PAD] = UNIMPLEMENTED_SIGNED;

    let model = &mut image[MEASUREMENT..CAPACITY];
    for range in MEASUREMENT_SIGNED {
        model[range].fill(UNIMPLEMENTED_SIGNED);
    }
    encode_string(&mut model[MEASUREMENT_ALARM_INFO..], "");
    model[measurement::AC_TYPE] = measurement::AC_TYPE_THREE_PHASE;
    model[measurement::TOT_WH_SF] = 0;

    let model = &mut image[CAPACITY..CONTROLS];
    model[capacity::W_SF..].fill(UNIMPLEMENTED_SIGNED);
    encode_integer::<2>(
        model,
        capacity::CTRL_MODES,
        capacity::CTRL_MODES_FIXED_W.into(),
    );

    let model = &mut image[CONTROLS..STORAGE];
    encode_integer::<2>(model, controls::VAR_SET, i32::MIN.into());
    encode_integer::<2>(model, controls::VAR_SET_RVRT, i32::MIN.into());
    model[controls::VAR_SET_PCT..=controls::VAR_SET_PCT_RVRT].fill(UNIMPLEMENTED_SIGNED);
    model[controls::PF_SF..=controls::VAR_SET_PCT_SF].fill(UNIMPLEMENTED_SIGNED);
    model[controls::W_SET_SF] = 0;

    image[STORAGE + storage::STA] = 0;
    image[STORAGE + storage::PCT_SF] = CHARGE_SCALE.0.cast_unsigned();
    image
});

fn encode_string(registers: &mut [u16], text: &str) {
    let mut bytes = text.bytes();
    let mut next_byte = || bytes.next().unwrap_or(0);
    registers.fill_with(|| u16::from_be_bytes([next_byte(), next_byte()]));
}

fn encode_integer<const COUNT: usize>(model: &mut [u16], offset: usize, value: i64) {
    for (index, register) in model[offset..offset + COUNT].iter_mut().rev().enumerate() {
        *register = (value >> (16 * index)) as u16;
    }
}

/// Encodes ratings that share the scale factor at `scale_offset`, rounded down.
fn encode_ratings(model: &mut [u16], scale_offset: usize, ratings: &[(usize, i64)]) {
    let max_value = ratings.iter().map(|&(_, value)| value).max().unwrap_or(0);
    let scale = ScaleFactor::fit(max_value, i64::from(UNIMPLEMENTED_UNSIGNED - 1));
    model[scale_offset] = scale.0.cast_unsigned();
    for &(offset, value) in ratings {
        model[offset] = scale.encode(value as f64) as u16;
    }
}

/// The register state of one device. Its physical state is in the [`BatteryModel`].
pub(super) struct Device {
    image: RegisterImage,
    pub faults: TransportFaults,
    rng: SmallRng,
}

impl Device {
    pub fn new(site_id: NodeId, unit_id: u8, battery: &BatteryModel) -> Self {
        let mut image = *TEMPLATE;
        encode_string(&mut image[COMMON..][common::SN], &format!("site-{site_id}"));
        image[COMMON + common::DA] = unit_id.into();
        image[MEASUREMENT + measurement::W_SF] = battery.get_power_scale().0.cast_unsigned();
        let nameplate = battery.get_nameplate();
        let power_ratings = [
            (capacity::W_MAX_RTG, nameplate.max_discharge.0),
            (capacity::W_CHA_RTE_MAX_RTG, nameplate.max_charge.0),
            (capacity::W_DIS_CHA_RTE_MAX_RTG, nameplate.max_discharge.0),
        ];
        encode_ratings(&mut image[CAPACITY..], capacity::W_SF, &power_ratings);
        encode_ratings(
            &mut image[STORAGE..],
            storage::WH_SF,
            &[(storage::WH_RTG, nameplate.capacity.0)],
        );
        let model = &mut image[CONTROLS..];
        model[WRITABLE].fill(0);
        model[controls::W_SET_MOD] = controls::W_SET_MOD_WATTS;
        model[controls::W_SET_PCT..=controls::W_SET_PCT_RVRT].fill(UNIMPLEMENTED_SIGNED);
        Self {
            image,
            faults: TransportFaults::default(),
            rng: SmallRng::seed_from_u64(site_id.0.into()),
        }
    }

    /// Returns the response and, for an accepted write, the command for the battery.
    ///
    /// `battery` must have been advanced to the present, and `state` is its measurement.
    pub fn handle_request(
        &mut self,
        request: &Request,
        battery: &BatteryModel,
        state: Measurement,
    ) -> (Response, Option<Command>) {
        self.update_registers(battery, state);
        let is_busy = self.rng.random::<f64>() < self.faults.busy_percent / 100.0;
        let max_read_count = self.faults.max_read_count.unwrap_or(u16::MAX);
        let result = match request {
            _ if is_busy => Err(Exception::BUSY),
            Request::ReadInput { .. } => Err(Exception::ILLEGAL_FUNCTION),
            Request::Read { count, .. } if *count > max_read_count => Err(Exception::ILLEGAL_VALUE),
            Request::Read { address, count } => resolve_range(*address, usize::from(*count))
                .map(|range| (self.image[range].to_vec(), None)),
            Request::Write { address, values } => resolve_range(*address, values.len())
                .and_then(|range| self.write_controls(range, values))
                .map(|command| (Vec::new(), Some(command))),
        };
        result.map_or_else(
            |exception| (Err(exception), None),
            |(values, command)| (Ok(values), command),
        )
    }

    fn update_registers(&mut self, battery: &BatteryModel, state: Measurement) {
        let model = &mut self.image[MEASUREMENT..];
        model[measurement::ST] = state.is_operating.into();
        model[measurement::CONN_ST] = state.is_operating.into();
        model[measurement::INV_ST] = if state.is_operating {
            measurement::INV_ST_RUNNING
        } else {
            measurement::INV_ST_FAULT
        };
        encode_integer::<1>(
            model,
            measurement::W,
            battery.get_power_scale().encode(state.power.0 as f64) as i64,
        );
        encode_integer::<4>(model, measurement::TOT_WH_INJ, state.discharged_energy.0);
        encode_integer::<4>(model, measurement::TOT_WH_ABS, state.charged_energy.0);
        self.image[STORAGE + storage::SOC] =
            CHARGE_SCALE.encode(state.charge.expose_percent()).round() as u16;

        let model = &mut self.image[CONTROLS..];
        let remaining_time = battery.get_remaining_revert_time();
        model[controls::W_SET_SF] = self.faults.setpoint_scale.min(4).into();
        let was_timer_running = decode_u32(model, controls::W_SET_RVRT_REM) > 0;
        if was_timer_running && remaining_time.is_none() {
            model[controls::W_SET_ENA] = model[controls::W_SET_ENA_RVRT];
            model.copy_within(controls::W_SET_RVRT..controls::W_SET_PCT, controls::W_SET);
        }
        let remaining_seconds = remaining_time.map_or(0, |time| time.as_secs_f64().ceil() as i64);
        encode_integer::<2>(model, controls::W_SET_RVRT_REM, remaining_seconds);
    }

    /// Applies all of `values` or none. Every accepted write restarts the revert timer.
    fn write_controls(
        &mut self,
        range: Range<usize>,
        values: &[u16],
    ) -> Result<Command, Exception> {
        if range.start < CONTROLS + WRITABLE.start || range.end > CONTROLS + WRITABLE.end {
            return Err(Exception::ILLEGAL_ADDRESS);
        }
        let has_unimplemented = range.start <= CONTROLS + controls::W_SET_PCT_RVRT
            && range.end > CONTROLS + controls::W_SET_PCT;
        if has_unimplemented && self.faults.refuses_unimplemented {
            return Err(Exception::ILLEGAL_ADDRESS);
        }
        let mut model = [0; controls::SIZE];
        model.copy_from_slice(&self.image[CONTROLS..STORAGE]);
        model[range.start - CONTROLS..range.end - CONTROLS].copy_from_slice(values);
        model[controls::W_SET_PCT..=controls::W_SET_PCT_RVRT].fill(UNIMPLEMENTED_SIGNED);
        let mut command = decode_command(&model).ok_or(Exception::ILLEGAL_VALUE)?;
        command
            .revert_timeout
            .take_if(|_| self.faults.ignores_revert_timer);
        let revert_seconds = command
            .revert_timeout
            .map_or(0, |timeout| timeout.as_secs() as i64);
        encode_integer::<2>(&mut model, controls::W_SET_RVRT_REM, revert_seconds);
        self.image[CONTROLS..STORAGE].copy_from_slice(&model);
        Ok(command)
    }
}

fn resolve_range(address: u16, count: usize) -> Result<Range<usize>, Exception> {
    address
        .checked_sub(BASE_ADDRESS)
        .map(|start| usize::from(start)..usize::from(start) + count)
        .filter(|range| range.end <= REGISTER_COUNT)
        .ok_or(Exception::ILLEGAL_ADDRESS)
}

fn decode_u32(model: &[u16], offset: usize) -> u32 {
    u32::from(model[offset]) << 16 | u32::from(model[offset + 1])
}

/// `None` if a point has an unsupported value.
fn decode_command(model: &[u16]) -> Option<Command> {
    let decode_power = |enable_offset: usize, power_offset| {
        let is_enabled = i64::from(model[enable_offset]);
        let register = decode_u32(model, power_offset).cast_signed();
        let step_w = 10_i64.pow(model[controls::W_SET_SF].into());
        (is_enabled <= 1 && register != i32::MIN)
            .then(|| Power(is_enabled * i64::from(register) * step_w))
    };
    let revert_seconds = decode_u32(model, controls::W_SET_RVRT_TMS);
    if model[controls::W_SET_MOD] != controls::W_SET_MOD_WATTS || revert_seconds == u32::MAX {
        return None;
    }
    let has_timer = revert_seconds > 0 && model[controls::W_SET_ENA] == controls::ENABLED;
    Some(Command {
        power: decode_power(controls::W_SET_ENA, controls::W_SET)?,
        revert_timeout: has_timer.then(|| Duration::from_secs(revert_seconds.into())),
        revert_power: decode_power(controls::W_SET_ENA_RVRT, controls::W_SET_RVRT)?,
    })
}
