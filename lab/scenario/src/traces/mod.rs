//! The evidence that a run produces, in memory and as an output directory.

mod files;
mod rows;

pub use files::{TraceWriter, read_rows, write_gateway_links, write_rows, write_status};
pub use nexbridge_settlement::rows::{
    AdjustmentRow, Decimal, HeaderRow, LedgerRows, Money, RecordRow, RecordState, SaveRow,
    StatementRow, WattHours,
};
pub use nexbridge_settlement::{AdjustmentCause, Counterparty};
pub use rows::{
    BatteryRow, ExclusionKind, ExclusionRow, GrossPowerRow, OffsetRow, OpeningRow, PowerRow,
    RecoveryRow, ResourceRow, RunFigures, StatusRow, TraceRow, ZoneDeliveryRow, ZonePowerRow,
};

use crate::{Fault, LimitChange, LimitRow, SetpointRow};
use nexbridge_types::NodeId;

/// What the checkers take. An empty list means that the run produced no such evidence.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traces {
    /// Sorted by time.
    pub power: Vec<PowerRow>,
    /// Sorted by time.
    pub batteries: Vec<BatteryRow>,
    /// Submissions at their real times, sorted. Repetitions of a value may be included or omitted.
    pub setpoints: Vec<SetpointRow>,
    /// Sorted by time.
    pub recovery: Vec<RecoveryRow>,
    /// The changes of the cap at their real times, sorted.
    pub limits: Vec<LimitRow>,
    /// The same for the zones' limits.
    pub zone_limits: Vec<LimitChange>,
    /// Those of each zone are sorted by time.
    pub zone_power: Vec<ZonePowerRow>,
    /// Sorted by time.
    pub zone_deliveries: Vec<ZoneDeliveryRow>,
    /// Faults with their real times.
    pub faults: Vec<Fault>,
    /// The periods in which the runner found a host stalled, as pauses of its sites.
    pub stalls: Vec<Fault>,
    /// The same for each core of a single host. Which sites it ran is unknown, so none counts as lost.
    pub core_stalls: Vec<Fault>,
    /// Pairs of gateway and site.
    pub gateway_links: Vec<(NodeId, NodeId)>,
    /// Sorted by time.
    pub status: Vec<StatusRow>,
    pub ledgers: LedgerRows,
    pub exclusions: Vec<ExclusionRow>,
    pub offsets: Vec<OffsetRow>,
    pub openings: Vec<OpeningRow>,
    pub resources: Vec<ResourceRow>,
    pub figures: RunFigures,
}
