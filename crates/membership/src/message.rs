//! The messages of the membership channel, encoded with postcard.

use crate::link_monitor::LinkFault;
use nexbridge_types::{FleetTime, LevelRange, NodeId};
use serde::{Deserialize, Serialize};

/// An entry or a link fault takes at most 22 bytes, so a page and its header fit `MAX_RELIABLE_MESSAGE_LENGTH`.
pub(super) const PAGE_ENTRY_COUNT: usize = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SiteState {
    /// A neighbor's report that their link went down.
    Offline,
    /// The same during a drain, before the battery was idle.
    OfflineDraining,
    /// The same after a drain.
    OfflineDrained,
    InService,
    /// Still in service, while it hands over its power.
    Draining,
    /// Reachable, but without a working battery.
    OutOfService,
    /// The same without a reading, so the battery may hold its last setpoint.
    Unmetered,
    Drained,
    /// Drained, but no reading has shown the battery idle.
    UnmeteredDrained,
    /// A neighbor's report of a site whose battery had no watchdog, under local control or since the site's start.
    OfflineUncontrolled,
}

impl SiteState {
    /// Whether the site itself reports the state.
    pub fn is_reachable(self) -> bool {
        !matches!(
            self,
            Self::Offline
                | Self::OfflineDraining
                | Self::OfflineDrained
                | Self::OfflineUncontrolled
        )
    }

    pub fn may_deliver_unmetered_power(self) -> bool {
        matches!(
            self,
            Self::Offline
                | Self::OfflineDraining
                | Self::OfflineUncontrolled
                | Self::Unmetered
                | Self::UnmeteredDrained
        )
    }
}

/// Major, minor and patch number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SoftwareVersion(pub [u8; 3]);

impl SoftwareVersion {
    pub fn get_current() -> Self {
        let numbers = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self(numbers.map(|number| number.parse().expect("version numbers are below 256")))
    }
}

impl std::fmt::Display for SoftwareVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// What a running site says about itself, apart from its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SiteDetails {
    pub version: SoftwareVersion,
    pub levels: LevelRange,
    /// The time without writes after which the battery idles. `None` if it keeps its last setpoint.
    pub watchdog_timeout_s: Option<u16>,
    /// The commissioned time between two updates of the power register, in tenths of a second.
    pub refresh_period_ds: u8,
    /// Whether this process has had a reading. Otherwise it does not know `watchdog_timeout_s`.
    pub has_read_battery: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SiteReport {
    pub state: SiteState,
    /// `None` in a neighbor's report.
    pub details: Option<SiteDetails>,
    /// The fleet time in seconds at which `state` began, or 0 if that is unknown.
    #[serde(with = "postcard::fixint::le")]
    pub since_s: u32,
}

impl SiteReport {
    pub fn get_start_time(&self) -> Option<FleetTime> {
        (self.since_s > 0).then(|| FleetTime(u64::from(self.since_s) * 1000))
    }

    /// Keeps the site's own report, or else that of the neighbor that heard from it last.
    pub(super) fn merge(&mut self, other: Self) {
        *self = std::cmp::max_by_key(*self, other, |report| {
            (report.state.is_reachable(), report.since_s, *report)
        });
    }
}

pub(super) type Entry = (NodeId, SiteReport);

/// The aggregate of a set of sites. Its size is constant, because its values can depend on charge levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    #[serde(with = "postcard::fixint::le")]
    pub site_count: u32,
    /// The wrapping sum of the hashes of the sites' ids and reports.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    /// Sites that have saved the query's `interval` on all of their links.
    #[serde(with = "postcard::fixint::le")]
    pub saved_site_count: u32,
    /// The newest interval that all of the sites have saved on all of their links.
    #[serde(with = "fixed_size_option")]
    pub newest_saved_interval: Option<u64>,
}

mod fixed_size_option {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        (value.is_some(), value.unwrap_or(0).to_le_bytes()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<u64>, D::Error> {
        let (is_some, bytes) = <(bool, [u8; 8])>::deserialize(deserializer)?;
        Ok(is_some.then_some(u64::from_le_bytes(bytes)))
    }
}

impl Summary {
    pub(super) fn from_site(entry: Entry, saved_interval: Option<u64>, query: &Query) -> Self {
        Self {
            site_count: 1,
            digest: hash_entry(entry),
            saved_site_count: u32::from(
                query.interval.is_some() && saved_interval >= query.interval,
            ),
            newest_saved_interval: saved_interval,
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        if self.site_count == 0 {
            *self = *other;
        } else if other.site_count > 0 {
            self.site_count = self.site_count.saturating_add(other.site_count);
            self.digest = self.digest.wrapping_add(other.digest);
            self.saved_site_count = self.saved_site_count.saturating_add(other.saved_site_count);
            self.newest_saved_interval =
                self.newest_saved_interval.min(other.newest_saved_interval);
        }
    }
}

fn hash_entry((id, report): Entry) -> u64 {
    let bytes = postcard::to_stdvec(&(id, report.state, report.details))
        .expect("encoding into a Vec is infallible");
    let hash = blake3::hash(&bytes);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Identifies a census and says what it collects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Query {
    pub gateway_index: u8,
    /// A later census of the same gateway replaces an earlier one.
    pub started_at: FleetTime,
    pub interval: Option<u64>,
    pub is_listing: bool,
    /// A node forwards requests only once in this period, at a phase of its own. Zero means at once.
    pub forwarding_period_ms: u16,
}

/// Part of the result of a subtree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Page {
    pub entries: Vec<Entry>,
    pub link_faults: Vec<LinkFault>,
    /// Present on the last page only.
    pub summary: Option<Summary>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// Carries only `Message::offline_state`.
    Notice,
    Request {
        query: Query,
        time_to_live_ms: u16,
    },
    Reply {
        query: Query,
        page: Page,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Message {
    /// What the sender's neighbors report once it is offline.
    pub offline_state: SiteState,
    pub body: Body,
}
