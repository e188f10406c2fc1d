//! One row type per file of an output directory.

use nexbridge_settlement::rows::{AdjustmentRow, HeaderRow, RecordRow, SaveRow, StatementRow};
use nexbridge_types::NodeId;
use nexbridge_types::zone::{Direction, ZoneId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A row of a CSV trace. The header is written even if there are no rows.
pub trait TraceRow: Serialize + DeserializeOwned {
    const FILE_NAME: &'static str;
    const HEADER: &'static str;
    /// Whether the row nests a struct, whose columns `csv` can read only by position.
    const IS_NESTED: bool = false;
}

macro_rules! trace_row {
    ($file_name:literal, $(#[$attribute:meta])* $name:ident {
        $first:ident: $first_type:ty, $($(#[$field_attribute:meta])* $field:ident: $field_type:ty,)*
    }) => {
        #[doc = concat!("A row of `", $file_name, "`.")]
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
        pub struct $name {
            pub $first: $first_type,
            $($(#[$field_attribute])* pub $field: $field_type,)*
        }

        impl TraceRow for $name {
            const FILE_NAME: &'static str = $file_name;
            const HEADER: &'static str = concat!(stringify!($first), $(",", stringify!($field)),*);
        }
    };
}

/// A row of `power.csv`: the sum over all battery models, every 10 ms.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PowerRow {
    pub time_s: f64,
    pub total_power_w: f64,
    /// From the [`GrossPowerRow`] of the same time. A run on several hosts has none.
    #[serde(skip)]
    pub gross_power_w: Option<f64>,
}

impl TraceRow for PowerRow {
    const FILE_NAME: &'static str = "power.csv";
    const HEADER: &'static str = "time_s,total_power_w";
}

impl PowerRow {
    pub fn to_gross_row(&self) -> Option<GrossPowerRow> {
        Some(GrossPowerRow {
            time_s: self.time_s,
            gross_power_w: self.gross_power_w?,
        })
    }
}

trace_row! { "gross_power.csv",
    /// The sum of the magnitudes of the powers in each [`PowerRow`].
    GrossPowerRow { time_s: f64, gross_power_w: f64, }
}

trace_row! { "zone_power.csv",
    /// Optional: the extremes of a zone's net power over the samples from `time_s` to `end_s`. `zone_id` counts the rows
    /// of `zones.csv` from 0.
    ZonePowerRow { time_s: f64, end_s: f64, zone_id: ZoneId, min_power_w: f64, max_power_w: f64, }
}

trace_row! { "zone_deliveries.csv",
    /// Optional: when a gateway first called an operator's limit delivered.
    ZoneDeliveryRow { time_s: f64, zone_id: ZoneId, direction: Direction, limit_w: i64, }
}

trace_row! { "recovery.csv",
    /// A value of the recovery, and when the status first showed it.
    RecoveryRow { time_s: f64, announced_s: f64, power_w: i64, }
}

trace_row! { "batteries.csv",
    /// Every site at every whole second. A thinned trace keeps all sites at fewer times, which must
    /// include time 0 and the ends of the settlement intervals.
    BatteryRow {
        time_s: f64,
        site_id: NodeId,
        power_w: f64,
        soc_percent: f64,
        /// Discharged minus charged energy.
        net_energy_wh: f64,
    }
}

impl TraceRow for RecordRow {
    const FILE_NAME: &'static str = "records.csv";
    const HEADER: &'static str = "holder,site_a,site_b,interval,energy_wh,state,clearing,money";
}

impl TraceRow for StatementRow {
    const FILE_NAME: &'static str = "statements.csv";
    const HEADER: &'static str = "site_id,interval,metered_wh,fair_share_wh,carried_wh,throughput_wh,fair_throughput_wh,money";
}

impl TraceRow for AdjustmentRow {
    const FILE_NAME: &'static str = "adjustments.csv";
    const HEADER: &'static str =
        "site_id,interval,filing_interval,cause,discharged_wh,charged_wh,money,rounding";
}

impl TraceRow for SaveRow {
    const FILE_NAME: &'static str = "saves.csv";
    const HEADER: &'static str =
        "time_s,holder,site_a,site_b,interval,energy_wh,state,clearing,money";
    const IS_NESTED: bool = true;
}

impl TraceRow for HeaderRow {
    const FILE_NAME: &'static str = "headers.csv";
    const HEADER: &'static str = "interval,period,price_per_mwh,throughput_price_per_mwh,share_wh_per_kwh,throughput_wh_per_kwh";
}

trace_row! { "offsets.csv",
    /// Optional: each site's secret charge offset, sorted by site. P2's reference needs it under large commands.
    OffsetRow { site_id: NodeId, offset_percent: f64, }
}

trace_row! { "openings.csv",
    /// Optional: the range of a battery's net energy over the readings that its site's opening receipt can state.
    /// Sorted by site.
    OpeningRow { site_id: NodeId, min_energy_wh: f64, max_energy_wh: f64, }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExclusionKind {
    Named,
    Suspended,
    LinkCut,
}

trace_row! { "exclusions.csv",
    /// A verdict of an audit, from when a gateway's status first showed it.
    ExclusionRow {
        time_s: f64,
        kind: ExclusionKind,
        site_id: NodeId,
        /// The other end of a cut link.
        peer_site_id: Option<NodeId>,
        /// `None` means until the end of the run.
        duration_s: Option<f64>,
    }
}

trace_row! { "resources.csv",
    /// Optional: the mean cost of one site process during the run.
    ResourceRow {
        site_id: NodeId,
        /// Of one core.
        cpu_percent: Option<f64>,
        pss_bytes: Option<f64>,
        /// IP and UDP headers included.
        sent_bytes_per_s: Option<f64>,
    }
}

/// A line of `status.jsonl`. `None` means that the gateway reported no such figure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatusRow {
    pub time_s: f64,
    pub commanded_w: Option<i64>,
    pub delivered_w: Option<i64>,
    pub shortfall_w: Option<i64>,
    pub reachable_site_count: Option<u32>,
    pub unreachable_site_count: Option<u32>,
    pub unreachable_capacity_wh: Option<i64>,
    pub age_s: Option<f64>,
    /// Whether the gateway reported that balancing is limited by power, or by the cap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_balancing_power_limited: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ratio_mean_site_count: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_curve_from_ratio: Option<bool>,
    /// The lowest cap on circulating power that the gateway called delivered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delivered_limit_w: Option<i64>,
}

/// Optional `run.json`: figures of the whole run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunFigures {
    /// From the launch of the first process until the fleet was up.
    pub startup_s: Option<f64>,
    /// The wall time of time 0 in a run on one host, which relates the logs to the traces.
    pub origin_unix_s: Option<f64>,
    /// Setpoints beyond a power or charge limit that the battery models received.
    pub limit_violation_count: Option<u64>,
    /// Processes that exited without an injected fault.
    pub unexpected_exit_count: Option<u64>,
    /// Epoch results that the simulator compared with the sum of their inputs.
    pub audited_result_count: Option<u64>,
    /// Audited results that differed from the sum of their inputs.
    pub wrong_result_count: Option<u64>,
    /// Further figures by name, which the report shows unchanged.
    pub other: std::collections::BTreeMap<String, f64>,
}
