//! Quantities, keys, manifests and setpoints that every Nexbridge crate shares.

pub mod battery;
pub mod inverter;
pub mod keys;
pub mod manifest;
pub mod node_id;
pub mod service;
pub mod setpoint;
pub mod signed;
pub mod stop;
pub mod time;
pub mod units;

pub use battery::{BatteryReading, Nameplate, OffsetCharge};
pub use keys::{PublicKeys, SecretKey};
pub use manifest::{FleetParameters, Manifest, Member, NodeManifest};
pub use node_id::{GatewaySet, NodeId};
pub use service::{Channel, RoundReport, Service, ServiceEvent, ServiceOutput};
pub use setpoint::Setpoint;
pub use signed::Signed;
pub use stop::{StopOrder, StopState};
pub use time::{FleetTime, Instant};
pub use units::{Energy, Power};

pub static VARIANT: std::sync::atomic::AtomicI64 = std::sync::atomic::AtomicI64::new(0);
