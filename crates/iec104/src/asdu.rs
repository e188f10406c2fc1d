//! Application service data units, with the field sizes that IEC 60870-5-104 fixes.

use jiff::civil::DateTime;
use jiff::tz::Offset;

pub(super) mod type_id {
    pub const M_SP_NA_1: u8 = 1;
    pub const M_ME_NC_1: u8 = 13;
    pub const M_ME_TF_1: u8 = 36;
    pub const C_SC_NA_1: u8 = 45;
    pub const C_SE_NC_1: u8 = 50;
    pub const C_SC_TA_1: u8 = 58;
    pub const C_SE_TC_1: u8 = 63;
    pub const C_IC_NA_1: u8 = 100;
    pub const C_RD_NA_1: u8 = 102;
    pub const C_CS_NA_1: u8 = 103;
    pub const C_TS_TA_1: u8 = 107;
}

/// Causes of transmission.
pub(super) mod cause {
    pub const SPONTANEOUS: u8 = 3;
    pub const REQUEST: u8 = 5;
    pub const ACTIVATION: u8 = 6;
    pub const ACTIVATION_CONFIRMATION: u8 = 7;
    pub const DEACTIVATION: u8 = 8;
    pub const DEACTIVATION_CONFIRMATION: u8 = 9;
    pub const ACTIVATION_TERMINATION: u8 = 10;
    pub const UNKNOWN_TYPE: u8 = 44;
    pub const UNKNOWN_CAUSE: u8 = 45;
    pub const UNKNOWN_COMMON_ADDRESS: u8 = 46;
    pub const UNKNOWN_OBJECT_ADDRESS: u8 = 47;
}

const NEGATIVE_FLAG: u8 = 0x40;
const TEST_FLAG: u8 = 0x80;
const TIME_INVALID_FLAG: u8 = 0x80;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Asdu {
    pub type_id: u8,
    /// The variable structure qualifier, which is the object count unless its top bit is set.
    pub structure: u8,
    pub cause: u8,
    pub is_negative: bool,
    pub is_test: bool,
    pub originator: u8,
    pub common_address: u16,
    /// Each object is an address of 3 bytes and the elements of its type.
    pub objects: Vec<u8>,
}

impl Asdu {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[type_id, structure, cause, originator, low, high], objects) =
            bytes.split_first_chunk()?;
        Some(Self {
            type_id,
            structure,
            cause: cause & !(NEGATIVE_FLAG | TEST_FLAG),
            is_negative: cause & NEGATIVE_FLAG != 0,
            is_test: cause & TEST_FLAG != 0,
            originator,
            common_address: u16::from_le_bytes([low, high]),
            objects: objects.to_vec(),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let flags = u8::from(self.is_negative) * NEGATIVE_FLAG + u8::from(self.is_test) * TEST_FLAG;
        let header = [
            self.type_id,
            self.structure,
            self.cause | flags,
            self.originator,
        ];
        [
            &header[..],
            &self.common_address.to_le_bytes(),
            &self.objects,
        ]
        .concat()
    }

    /// Returns the address and the elements of the only object.
    pub fn get_single_object(&self) -> Option<(u32, &[u8])> {
        let (&[low, middle, high], elements) = self.objects.split_first_chunk()?;
        (self.structure & 0x7f == 1)
            .then_some((u32::from_le_bytes([low, middle, high, 0]), elements))
    }

    pub fn build_reply(&self, cause: u8, is_negative: bool) -> Self {
        Self {
            cause,
            is_negative,
            ..self.clone()
        }
    }
}

/// Returns the CP56Time2a of `time_ms` in UTC, which is flagged unless `is_valid`.
pub(super) fn encode_time(time_ms: u64, is_valid: bool) -> [u8; 7] {
    let timestamp = jiff::Timestamp::from_millisecond(time_ms as i64).unwrap_or_default();
    let time = Offset::UTC.to_datetime(timestamp);
    let [low, high] = (time.second() as u16 * 1_000 + time.millisecond() as u16).to_le_bytes();
    [
        low,
        high,
        time.minute() as u8 | (u8::from(!is_valid) * TIME_INVALID_FLAG),
        time.hour() as u8,
        time.day() as u8,
        time.month() as u8,
        time.year().rem_euclid(100) as u8,
    ]
}

/// Returns a CP56Time2a as milliseconds since the Unix epoch, taking it for UTC, or `None` if it is invalid.
pub(super) fn decode_time(bytes: &[u8]) -> Option<i64> {
    let &[low, high, minute, hour, day, month, year] = bytes else {
        return None;
    };
    let millisecond = i32::from(u16::from_le_bytes([low, high]));
    let time = DateTime::new(
        2000 + i16::from(year & 0x7f),
        (month & 0x0f) as i8,
        (day & 0x1f) as i8,
        (hour & 0x1f) as i8,
        (minute & 0x3f) as i8,
        (millisecond / 1000) as i8,
        millisecond % 1000 * 1_000_000,
    );
    let timestamp = Offset::UTC.to_timestamp(time.ok()?).ok()?;
    (minute & TIME_INVALID_FLAG == 0).then(|| timestamp.as_millisecond())
}
