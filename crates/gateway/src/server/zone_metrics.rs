//! The Prometheus gauges that have a label for the zone.

use nexbridge_api::zone::ZoneStatus;
use prometheus::{GaugeVec, Opts, Registry, Result};

type GetValue = fn(&ZoneStatus) -> Option<f64>;

const GAUGES: [(&str, &str, GetValue); 5] = [
    (
        "zone_power_watts",
        "Net power of a zone that is reported; positive is export",
        |zone| Some(zone.power_w? as f64),
    ),
    (
        "zone_power_age_seconds",
        "Age of the zone's power",
        |zone| zone.age_s,
    ),
    (
        "zone_export_limit_watts",
        "The lowest export limit of a zone; absent without one",
        |zone| Some(zone.export.limit_w? as f64),
    ),
    (
        "zone_import_limit_watts",
        "The lowest import limit of a zone; absent without one",
        |zone| Some(zone.import.limit_w? as f64),
    ),
    (
        "zone_excluded_sites",
        "Sites of a zone that have no envelope",
        |zone| Some(zone.excluded_site_count.into()),
    ),
];

pub(super) fn register_zone_gauges(registry: &Registry, zones: &[ZoneStatus]) -> Result<()> {
    for (name, help, get_value) in GAUGES {
        let gauges = GaugeVec::new(Opts::new(name, help), &["zone"])?;
        for zone in zones {
            if let Some(value) = get_value(zone) {
                gauges.with_label_values(&[&zone.zone]).set(value);
            }
        }
        registry.register(Box::new(gauges))?;
    }
    Ok(())
}
