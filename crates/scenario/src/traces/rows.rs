//! One row type per file of an output directory.

use nexbridge_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A row of a CSV trace. The header is written even if there are no rows.
pub trait TraceRow: Serialize + DeserializeOwned {
    const FILE_NAME: &'static str;
    const HEADER: &'static str;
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

trace_row! { "power.csv",
    /// The sum over all battery models, every 10 ms.
    PowerRow { time_s: f64, total_power_w: f64, }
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RecordState {
    Saved,
    Pending,
}

trace_row! { "records.csv",
    /// The copy of a flow record in the ledger of `holder`, at the end of the run.
    RecordRow {
        holder: NodeId,
        site_a: NodeId,
        site_b: NodeId,
        interval: u64,
        /// Positive means that `site_a` is paid.
        energy_wh: i64,
        state: RecordState,
    }
}

trace_row! { "statements.csv",
    StatementRow {
        site_id: NodeId,
        interval: u64,
        metered_wh: i64,
        fair_share_wh: i64,
        /// The balance after the records of this interval.
        carried_wh: i64,
    }
}

trace_row! { "saves.csv",
    /// Optional: `holder` reported a record as saved at `time_s`. A record may occur repeatedly.
    SaveRow {
        time_s: f64,
        holder: NodeId,
        site_a: NodeId,
        site_b: NodeId,
        interval: u64,
        energy_wh: i64,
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
    /// Whether the gateway reported that balancing is limited by power.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_balancing_power_limited: Option<bool>,
}

/// Optional `run.json`: figures of the whole run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunFigures {
    /// From the launch of the first process until the fleet was up.
    pub startup_s: Option<f64>,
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
