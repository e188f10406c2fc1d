//! Register offsets from each model's id register, named after the SunSpec points.

/// "SunS", which precedes the first model.
pub const MARKER: [u16; 2] = [0x5375, 0x6e53];
pub const BASE_ADDRESS: u16 = 40_000;
pub const END_MODEL_ID: u16 = 0xffff;

pub const UNIMPLEMENTED_UNSIGNED: u16 = 0xffff;
/// Also the high word of an unimplemented `int32`, and an unimplemented scale factor.
pub const UNIMPLEMENTED_SIGNED: u16 = 0x8000;

/// Model 1, Common.
pub mod common {
    use std::ops::Range;

    pub const ID: u16 = 1;
    pub const MN: Range<usize> = 2..18;
    pub const MD: Range<usize> = 18..34;
    pub const OPT: Range<usize> = 34..42;
    pub const VR: Range<usize> = 42..50;
    pub const SN: Range<usize> = 50..66;
    pub const DA: usize = 66;
    pub const PAD: usize = 67;
    pub const SIZE: usize = 68;
}

/// Model 701, DER AC Measurement.
pub mod measurement {
    pub const ID: u16 = 701;
    pub const AC_TYPE: usize = 2;
    pub const ST: usize = 3;
    pub const INV_ST: usize = 4;
    pub const CONN_ST: usize = 5;
    pub const W: usize = 10;
    pub const TOT_WH_INJ: usize = 19;
    pub const TOT_WH_ABS: usize = 23;
    pub const W_SF: usize = 116;
    pub const TOT_WH_SF: usize = 120;
    pub const SIZE: usize = 155;

    pub const AC_TYPE_THREE_PHASE: u16 = 2;
    pub const INV_ST_RUNNING: u16 = 3;
    pub const INV_ST_FAULT: u16 = 6;
}

/// Model 702, DER Capacity.
pub mod capacity {
    pub const ID: u16 = 702;
    pub const W_MAX_RTG: usize = 2;
    pub const W_CHA_RTE_MAX_RTG: usize = 10;
    pub const W_DIS_CHA_RTE_MAX_RTG: usize = 11;
    pub const CTRL_MODES: usize = 23;
    pub const W_SF: usize = 45;
    pub const SIZE: usize = 52;

    pub const CTRL_MODES_FIXED_W: u16 = 1 << 1;
}

/// Model 704, DER AC Controls.
pub mod controls {
    pub const ID: u16 = 704;
    pub const W_SET_ENA: usize = 22;
    pub const W_SET_MOD: usize = 23;
    pub const W_SET: usize = 24;
    pub const W_SET_RVRT: usize = 26;
    pub const W_SET_PCT: usize = 28;
    pub const W_SET_PCT_RVRT: usize = 29;
    pub const W_SET_ENA_RVRT: usize = 30;
    pub const W_SET_RVRT_TMS: usize = 31;
    pub const W_SET_RVRT_REM: usize = 33;
    pub const VAR_SET: usize = 38;
    pub const VAR_SET_RVRT: usize = 40;
    pub const VAR_SET_PCT: usize = 42;
    pub const VAR_SET_PCT_RVRT: usize = 43;
    pub const PF_SF: usize = 53;
    pub const W_SET_SF: usize = 55;
    pub const VAR_SET_PCT_SF: usize = 58;
    pub const SIZE: usize = 67;

    pub const ENABLED: u16 = 1;
    pub const W_SET_MOD_WATTS: u16 = 1;
}

/// Model 713, DER Storage Capacity.
pub mod storage {
    pub const ID: u16 = 713;
    pub const WH_RTG: usize = 2;
    pub const SOC: usize = 4;
    pub const STA: usize = 6;
    pub const WH_SF: usize = 7;
    pub const PCT_SF: usize = 8;
    pub const SIZE: usize = 9;
}
