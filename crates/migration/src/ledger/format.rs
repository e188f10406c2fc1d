//! The Borsh structures that release 0.1.0 stored. The field order is the format, so fields that
//! nothing reads any more are still declared, with a leading underscore.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::AddAssign;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::{Signature, is_valid_signature};
use std::collections::{BTreeMap, BTreeSet};

const RECORD_DOMAIN: &[u8] = b"nexbridge flow record v1\0";
const SUMMARY_VERSION: u8 = 1;
/// The value of `Summary::links` for a link that has not been compared with the counterparty.
const CATCHING_UP: u8 = 0;

type Hash = [u8; 32];

/// What one site owes a neighbor for one interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FlowRecord {
    pub fleet_id: [u8; 16],
    /// The counterparty with the lower id.
    pub site_a: u32,
    pub site_b: u32,
    pub interval: u32,
    /// Positive means that `site_a` is paid.
    pub energy_wh: i64,
    pub tariff_micros_per_kwh: i64,
    /// The hash of the link's preceding record, or all zero for its first.
    pub previous_hash: Hash,
}

impl FlowRecord {
    fn to_signed_bytes(self) -> Vec<u8> {
        let bytes = borsh::to_vec(&self).expect("encoding into a Vec is infallible");
        [RECORD_DOMAIN, &bytes].concat()
    }

    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&self.to_signed_bytes()).into()
    }

    pub fn is_signed_by(&self, signer: &SignerKey, signature: &[u8; 64]) -> bool {
        is_valid_signature(
            self.to_signed_bytes(),
            Signature::from_bytes(signature),
            signer,
        )
    }

    pub fn get_counterparty(&self, site: u32) -> u32 {
        if site == self.site_a {
            self.site_b
        } else {
            self.site_a
        }
    }

    /// The energy for which `site` is paid.
    pub fn get_receivable_wh(&self, site: u32) -> i64 {
        if site == self.site_a {
            self.energy_wh
        } else {
            self.energy_wh.saturating_neg()
        }
    }

    /// The money that `site` is paid, in billionths of the currency unit.
    pub fn get_receivable_nanos(&self, site: u32) -> i128 {
        i128::from(self.get_receivable_wh(site)) * i128::from(self.tariff_micros_per_kwh)
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SignedRecord {
    pub record: FlowRecord,
    pub signature_a: [u8; 64],
    pub signature_b: [u8; 64],
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SavedRecord {
    pub signed: SignedRecord,
    pub saved_at_ms: Option<u64>,
}

/// The plaintext of a row of the table `backups`, which its owner has sealed.
#[derive(BorshDeserialize)]
pub enum Backup {
    Statement(Box<Statement>),
    Record(Box<SavedRecord>),
}

/// A site's former key. It may have been disclosed, so it vouches only for intervals before `end_interval`.
#[derive(Clone, Copy, PartialEq, BorshDeserialize)]
pub struct StoredKey {
    pub signer: [u8; 32],
    pub sealing_key: [u8; 16],
    pub end_interval: u32,
}

#[derive(Clone, Copy, Default, AddAssign, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// Discharged minus charged energy.
    pub metered_wh: i64,
    pub accrued_share_wh: i64,
    pub service_kwh_s: i64,
    reported_position_wh: i64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct MeterSample {
    pub time_ms: u64,
    _power_w: i32,
    /// Discharged and charged energy.
    pub registers_wh: [i64; 2],
    _distance_ms: u32,
    _estimates: [(u32, u32); 2],
}

/// The site's cumulative totals over a span of fleet time.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    _start_ms: u64,
    _end_ms: u64,
    _observed_ms: u64,
    pub has_samples: bool,
    /// The first and the last. `totals.metered_wh` reaches exactly to the last one's registers.
    pub samples: [MeterSample; 2],
    _forecast_ms: u16,
    pub totals: Totals,
    _boundaries: BTreeMap<u32, Totals>,
    _outage: Option<([u64; 3], Totals)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    _process_id: u64,
    pub segment: Segment,
    _undated_segment: Option<Box<Segment>>,
}

/// A site's own account of one interval.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub interval: u32,
    pub totals: Totals,
    /// The change in this site's part of the fleet's metered energy minus its accrued shares.
    pub correction_wh: i64,
    _outcome: (u32, u32, bool, [i64; 3]),
    /// By counterparty, the amount that the link was to record.
    pub flows_wh: Vec<(u32, i64)>,
    checkpoint: Checkpoint,
}

impl Statement {
    pub fn get_fair_share_wh(&self) -> i64 {
        self.totals.accrued_share_wh + self.correction_wh
    }

    pub fn get_position_wh(&self) -> i64 {
        self.totals.metered_wh - self.get_fair_share_wh()
    }
}

/// One end's state of a link.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    saved_head: Option<(u32, Hash)>,
    pub saved_record: Option<FlowRecord>,
    /// The sum of the saved records, positive if this end is paid.
    pub saved_wh: i64,
    /// It has both signatures, but the counterparty had not confirmed storing it.
    pub unconfirmed: Option<SignedRecord>,
    /// An amount that was stored but not signed by both ends.
    agreement: Option<(FlowRecord, [u8; 32])>,
}

impl Chain {
    pub fn get_saved_interval(&self) -> Option<u32> {
        self.saved_head.map(|(interval, _)| interval)
    }

    pub fn get_pending_record(&self) -> Option<FlowRecord> {
        let unconfirmed = self.unconfirmed.map(|signed| signed.record);
        unconfirmed.or(self.agreement.map(|(record, _)| record))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct HeldBackups {
    _owner_key: [u8; 32],
    /// The newest interval by subject. That of the statements is the owner.
    pub heads: BTreeMap<u32, u32>,
    _checkpoint: Option<Vec<u8>>,
    /// The last field is a sealed `Vec<StoredKey>`.
    pub keyring: Option<(u8, [u8; 32], Vec<u8>)>,
}

/// The only row of the table `summary`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub fleet_id: [u8; 16],
    pub site: u32,
    pub origin_ms: u64,
    pub interval_ms: u64,
    pub first_statement: Option<u32>,
    pub last_statement: Option<u32>,
    /// The sums over all statements.
    pub totals: Totals,
    correction_wh: i64,
    _corrected_discrepancy_wh: i64,
    /// From the newest statement, or the meter's baseline before the first.
    pub checkpoint: Option<Checkpoint>,
    /// By counterparty, former neighbors included.
    pub chains: BTreeMap<u32, Chain>,
    /// The keys are the current neighbors. A pending record with any other site was released.
    pub links: BTreeMap<u32, u8>,
    /// By owner.
    pub backups: BTreeMap<u32, HeldBackups>,
    _copied_intervals: BTreeMap<u32, u32>,
    _flows: BTreeMap<u32, BTreeMap<u32, (Option<i64>, bool)>>,
    _lost_backup_owners: BTreeSet<u32>,
}

impl Summary {
    /// `bytes` is a version byte, the value and a BLAKE3 checksum of both.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let value = content.strip_prefix(&[SUMMARY_VERSION])?;
        if blake3::hash(content) != *checksum {
            return None;
        }
        borsh::from_slice(value).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes =
            borsh::to_vec(&(SUMMARY_VERSION, self)).expect("encoding into a Vec is infallible");
        bytes.extend(blake3::hash(&bytes).as_bytes());
        bytes
    }

    pub fn add_link(&mut self, peer: u32) {
        self.links.entry(peer).or_insert(CATCHING_UP);
    }

    /// Returns false unless `statement` is the first or follows the last. Its totals are differences.
    pub fn append_statement(&mut self, statement: &Statement) -> bool {
        let interval = statement.interval;
        if self
            .last_statement
            .is_some_and(|last| interval.checked_sub(1) != Some(last))
        {
            return false;
        }
        self.totals += statement.totals;
        self.correction_wh += statement.correction_wh;
        self.first_statement.get_or_insert(interval);
        self.last_statement = Some(interval);
        self.checkpoint = Some(statement.checkpoint.clone());
        true
    }

    /// Returns false unless `record` extends the hash chain of its link.
    pub fn append_record(&mut self, record: &FlowRecord) -> bool {
        let peer = record.get_counterparty(self.site);
        let head = self.chains.get(&peer).and_then(|chain| chain.saved_head);
        if record.previous_hash != head.map_or([0; 32], |(_, hash)| hash) {
            return false;
        }
        let chain = self.chains.entry(peer).or_default();
        *chain = Chain {
            saved_head: Some((record.interval, record.compute_hash())),
            saved_record: Some(*record),
            saved_wh: chain.saved_wh + record.get_receivable_wh(self.site),
            ..Chain::default()
        };
        true
    }

    /// Reverts [`Self::append_record`] for `newest`, which follows `previous` on its link.
    pub fn mark_pending(&mut self, newest: SignedRecord, previous: Option<FlowRecord>) {
        let peer = newest.record.get_counterparty(self.site);
        let chain = self.chains.entry(peer).or_default();
        *chain = Chain {
            saved_head: previous.map(|record| (record.interval, record.compute_hash())),
            saved_record: previous,
            saved_wh: chain.saved_wh - newest.record.get_receivable_wh(self.site),
            unconfirmed: Some(newest),
            agreement: None,
        };
    }

    /// The statements' positions minus the saved records, which is pending plus carried energy.
    pub fn get_unsaved_wh(&self) -> i64 {
        let saved_wh: i64 = self.chains.values().map(|chain| chain.saved_wh).sum();
        self.totals.metered_wh - self.totals.accrued_share_wh - self.correction_wh - saved_wh
    }

    /// The newest interval that is saved on every current link.
    pub fn get_saved_interval(&self) -> Option<u32> {
        let get_interval = |peer| self.chains.get(peer)?.get_saved_interval();
        let oldest = self.links.keys().map(get_interval).min();
        oldest.unwrap_or(self.last_statement)
    }
}
