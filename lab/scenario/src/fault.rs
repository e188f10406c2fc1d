//! `faults.csv`.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::MAX_TIME_S;
use nexbridge_tables::input::{MAX_ROW_COUNT, Site, find_site_index};
use nexbridge_tables::table::{
    Columns, Row, format_number, normalize_name, parse_number, read_columns, write_table,
};
use nexbridge_types::NodeId;
use std::ops::RangeInclusive;
use std::path::Path;
use strum::VariantNames;

const COLUMNS: [&str; 5] = ["time_s", "action", "sites", "duration_s", "value"];
/// Upper bound of the sum of the lengths of all `sites` lists, after ranges are expanded.
pub(crate) const MAX_TOTAL_NODE_COUNT: usize = 50_000_000;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
pub enum FaultAction {
    /// SIGKILL, then restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The listed nodes reach only each other.
    Partition,
    /// Kill, then restart with an empty data directory.
    Wipe,
    /// Kill, then restart with the data directory from before the last settlement.
    Rollback,
    /// Like `Kill`, and the battery stops at once instead of holding its power until its timer expires.
    KillWithBattery,
    /// `value` percent loss in both directions of the listed nodes' links.
    Loss,
    /// `value` percent loss of the datagrams that the listed nodes send.
    LossOutbound,
    /// `value` percent loss (default 100) in both directions of the links between two listed nodes.
    LinkLoss,
    /// The same, only from the lower id to the higher one.
    LinkLossOneWay,
    /// The wall clock is offset by `value` seconds.
    ClockSkew,
    /// The site adds `value` MW (default 40) to every knot of its offer and to its metered lane.
    LieOffer,
    /// The same without the metered lane.
    LieCurve,
    /// The site puts 1 in the check lane.
    LieCheck,
    /// The site answers on its links, but never sends its sum.
    LieStall,
    /// The site takes its children's sums, but selects no parent.
    LieSink,
    /// The site removes the gateways from its sum.
    LieQuorum,
    /// The site neither answers nor relays the messages of an audit.
    LieMute,
    /// The site adds `value` seconds (default 0.7) to the age of the announcements that it relays.
    LieAge,
    /// The site relays every setpoint as expired.
    /// The site starts epochs with forged results.
    LieResult,
    /// The site announces a time `value` seconds ahead (default 3,600).
    LieTime,
    /// The treasurer approves `value` Wh more of discharge for the site's newest saved interval. It applies once per site.
    Adjust,
    /// The inverter delivers no power and reports that it is not operating.
    BatteryTrip,
    /// The inverter delivers at most `value` percent of its power limits.
    BatteryDerate,
    /// The inverter accepts setpoints but does not follow them.
    BatteryIgnore,
    /// The inverter does not answer requests.
    BatterySilent,
    /// The charge reading moves in steps of `value` points (default 1).
    ChargeSteps,
    /// The charge reading is 0.
    ChargeZero,
    /// The energy registers read 0, and continue to count.
    MeterZero,
    /// The energy registers hold their values, and continue to count.
    MeterStall,
    /// The energy registers restart from 0 at the start of the fault.
    MeterReset,
    /// The energy registers count modulo 65,536 Wh, and continue without a step at the end.
    MeterRollover,
}

impl FaultAction {
    /// Whether the process is dead for the duration.
    pub fn is_kill(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::Wipe | Self::Rollback | Self::KillWithBattery
        )
    }

    /// Whether [`crate::NetworkModel`] applies the action.
    pub fn is_network(self) -> bool {
        matches!(
            self,
            Self::Partition
                | Self::Loss
                | Self::LossOutbound
                | Self::LinkLoss
                | Self::LinkLossOneWay
        )
    }

    /// Whether the battery model applies the action.
    pub fn is_battery(self) -> bool {
        self >= Self::BatteryTrip
    }

    /// Whether the site is dishonest, which only the simulator supports.
    pub fn is_lie(self) -> bool {
        (Self::LieOffer..=Self::LieTime).contains(&self)
    }

    pub(crate) fn get_default_value(self) -> Option<f64> {
        match self {
            Self::LinkLoss | Self::LinkLossOneWay => Some(100.0),
            Self::ChargeSteps => Some(1.0),
            Self::LieOffer | Self::LieCurve => Some(40.0),
            Self::LieAge => Some(0.7),
            Self::LieTime => Some(3_600.0),
            _ => None,
        }
    }

    /// The valid range of `value`, or `None` if the action takes no value.
    fn get_value_range(self) -> Option<RangeInclusive<f64>> {
        match self {
            Self::Loss
            | Self::LossOutbound
            | Self::LinkLoss
            | Self::LinkLossOneWay
            | Self::BatteryDerate => Some(0.0..=100.0),
            Self::Adjust => Some(1.0..=1e3),
            Self::ChargeSteps => Some(0.001..=100.0),
            Self::ClockSkew | Self::LieAge | Self::LieTime => Some(-1e9..=1e9),
            Self::LieOffer | Self::LieCurve => Some(-1e6..=1e6),
            _ => None,
        }
    }
}

/// A row of `faults.csv`.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub time_s: f64,
    pub action: FaultAction,
    /// Sorted and distinct.
    pub nodes: Vec<NodeId>,
    /// `None` means until the end of the run.
    pub duration_s: Option<f64>,
    /// Present for every action that takes a value.
    pub value: Option<f64>,
}

impl Fault {
    /// Infinite if the fault lasts until the end of the run.
    pub fn get_end_s(&self) -> f64 {
        self.time_s + self.duration_s.unwrap_or(f64::INFINITY)
    }

    pub fn is_active(&self, time_s: f64) -> bool {
        (self.time_s..self.get_end_s()).contains(&time_s)
    }

    /// The nodes as a list such as `3 10-19 g0`.
    pub fn format_nodes(&self) -> String {
        let runs = self
            .nodes
            .chunk_by(|left, right| left.0 + 1 == right.0 && !right.is_gateway());
        let items = runs.map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        items.collect::<Vec<_>>().join(" ")
    }
}

fn parse_nodes(row: &Row, sites: &[Site], gateway_count: u8) -> Result<Vec<NodeId>, FileError> {
    let parse_node = |text: &str| {
        // An export of a numeric column writes a single id as `5.0`.
        let id: NodeId = text.strip_suffix(".0").unwrap_or(text).parse().map_err(|_| {
            let reason = format!(
                "contains `{text:.20}`, which is neither a site id nor a gateway such as g0; if a \
                 spreadsheet converted a range to a date, format the column as text"
            );
            row.reject_value("sites", reason)
        })?;
        let exists = match id.get_gateway_index() {
            Some(index) => index < gateway_count,
            None => find_site_index(sites, id).is_some(),
        };
        if !exists {
            return Err(row.build_error(format!("sites: node `{id}` is not in the fleet")));
        }
        Ok(id)
    };
    let text = row.get_text("sites");
    let grouped_id = parse_number(text, '.').map(|id| NodeId(id as u32));
    if text.contains(',') && grouped_id.is_some_and(|id| find_site_index(sites, id).is_some()) {
        let reason = "is ambiguous: it is one id or a list; remove the thousands separator, or \
                      separate the ids with spaces";
        return Err(row.reject_value("sites", reason));
    }
    let mut ranges = Vec::new();
    let items = text.split(|mark: char| mark.is_whitespace() || ",;".contains(mark));
    for item in items.filter(|item| !item.is_empty()) {
        let (first, last) = item.split_once(['-', '\u{2013}']).unwrap_or((item, item));
        let (first, last) = (parse_node(first)?, parse_node(last)?);
        if first > last || first.is_gateway() != last.is_gateway() {
            let message =
                format!("sites: `{item}` is not an ascending range of sites or of gateways");
            return Err(row.build_error(message));
        }
        ranges.push((first, last));
    }
    ranges.sort_unstable();
    let mut nodes: Vec<NodeId> = Vec::new();
    for (first, last) in ranges {
        let first = nodes
            .last()
            .map_or(first, |listed| first.max(NodeId(listed.0 + 1)));
        if last.is_gateway() {
            nodes.extend((first.0..=last.0).map(NodeId));
        } else {
            let tail = &sites[sites.partition_point(|site| site.id < first)..];
            nodes.extend(tail.iter().map(|site| site.id).take_while(|id| *id <= last));
        }
    }
    if nodes.is_empty() {
        return Err(row.build_error("sites is empty"));
    }
    Ok(nodes)
}

/// Returns the faults sorted by time. `sites` must be sorted by id.
pub fn read_faults(
    path: &Path,
    sites: &[Site],
    gateway_count: u8,
) -> Result<Vec<Fault>, FileError> {
    let mut total_node_count = 0;
    let (required, optional) = COLUMNS.split_at(4);
    let mut faults = read_columns(path, Columns { required, optional }, MAX_ROW_COUNT, |row| {
        let time_s = row.get_number("time_s", 0.0..=MAX_TIME_S)?;
        let action: FaultAction = normalize_name(row.get_text("action"))
            .parse()
            .map_err(|_| {
                let names = FaultAction::VARIANTS.join(", ");
                row.reject_value("action", format!("is not one of {names}"))
            })?;
        let nodes = parse_nodes(row, sites, gateway_count)?;
        total_node_count += nodes.len();
        if total_node_count > MAX_TOTAL_NODE_COUNT {
            let message =
                format!("the faults exceed the limit of {MAX_TOTAL_NODE_COUNT} listed nodes");
            return Err(row.build_error(message));
        }
        let needs_battery = action.is_battery()
            || matches!(action, FaultAction::KillWithBattery | FaultAction::Adjust);
        if needs_battery && nodes.iter().any(|id| id.is_gateway()) {
            return Err(row.reject_value("sites", "lists a gateway, which has no battery"));
        }
        if action.is_lie() && nodes.iter().any(|id| id.is_gateway()) {
            return Err(row.reject_value("sites", "lists a gateway, but only a site can lie"));
        }
        let value = match action.get_value_range() {
            Some(range) if action.get_default_value().is_some() => row
                .get_optional_number("value", range)?
                .or(action.get_default_value()),
            Some(range) => Some(row.get_number("value", range)?),
            None => None,
        };
        let duration_s = row.get_optional_number("duration_s", 0.0..=MAX_TIME_S)?;
        Ok(Fault {
            time_s,
            action,
            nodes,
            duration_s,
            value,
        })
    })?;
    faults.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(faults)
}

pub fn write_faults(path: &Path, faults: &[Fault]) -> Result<(), FileError> {
    let rows = faults.iter().map(|fault| {
        [
            format_number(fault.time_s),
            fault.action.to_string(),
            fault.format_nodes(),
            fault.duration_s.map(format_number).unwrap_or_default(),
            fault.value.map(format_number).unwrap_or_default(),
        ]
    });
    write_table(path, COLUMNS, rows)
}
