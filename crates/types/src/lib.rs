//! Quantities, keys, manifests and setpoints that every Nexbridge crate shares.

pub mod baseline;
pub mod battery;
mod cause;
mod encoded;
pub mod inlets;
pub mod inverter;
pub mod keys;
pub mod level;
pub mod limit;
pub mod manifest;
mod meter_id;
pub mod node_id;
pub mod service;
pub mod setpoint;
pub mod signed;
pub mod stop;
pub mod time;
pub mod units;
pub mod zone;

pub use battery::{BatteryReading, Nameplate, OffsetCharge};
pub use encoded::Encoded;
pub use keys::{PublicKeys, SecretKey};
pub use level::{Level, LevelRange, SUPPORTED_LEVELS};
pub use manifest::{FleetParameters, Manifest, Member, NodeManifest};
pub use meter_id::{MeterId, MeterSource};
pub use node_id::{GatewaySet, NodeId};
pub use service::{Channel, RoundReport, Service, ServiceEvent, ServiceOutput};
pub use setpoint::{Setpoint, SetpointTimes};
pub use signed::Signed;
pub use stop::StopState;
pub use time::{FleetTime, Instant, MeshTime};
pub use units::{Energy, Power};
