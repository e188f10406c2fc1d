//! Writes the receipts of a ring of sites directly, as sites and gateways would sign them. So a test
//! chooses every reading and mask, and can make a site lie.

use nexbridge_fleet::generate::GeneratedFleet;
use nexbridge_fleet::{FleetSettings, FleetSpecification};
use nexbridge_ledger::{Identity, LedgerReader, LedgerWriter, Owner};
use nexbridge_settlement::store::StoreRequest;
use nexbridge_settlement::{
    Acknowledgement, Amount, Certified, ChainStart, Entry, Header, LinkCommitment, PeriodOpening,
    Price, Reading, Receipt, RecordSecret, Registers, Schedule, Statement, merge_weight_ranges,
};
use nexbridge_types::signed::Signable;
use nexbridge_types::{Energy, FleetTime, Nameplate, NodeId, Power, SecretKey, Signed};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// 2025-01-01T00:00:00Z.
const ORIGIN: FleetTime = FleetTime(1_735_689_600_000);
pub const MONTH: &str = "2025-01";
pub const THROUGHPUT_PRICE: Price = Price(20_000);

pub fn build_amount(energy_kwh: i64, price: Price) -> Amount {
    let energy_mwh = energy_kwh * 1_000_000;
    Amount {
        energy_mwh,
        money_picos: price.compute_value(energy_mwh),
    }
}

#[derive(Default)]
pub struct Clearing {
    pub price: Price,
    /// The gateways' estimate of the fleet's net discharge and throughput.
    pub estimated_kwh: i64,
    /// Net discharge by site. A site that is absent files no receipt.
    pub metered_kwh: BTreeMap<u32, i64>,
    pub is_period_end: bool,
    /// It makes each of its links pay it 100 GWh, and files no residual that would cancel them.
    pub mask_thief: Option<u32>,
    /// It computes its position with a weight of 1 kWh.
    pub misweighted_site: Option<u32>,
    /// Zero stands for the first revision, in both.
    pub weight_revision: u64,
    pub next_weight_revision: u64,
    pub final_sites: BTreeSet<u32>,
    pub chain_starts: BTreeMap<u32, ChainStart>,
    /// The evidence and the adjustments that a site states, and what it records for them.
    pub adjusted_statements: BTreeMap<u32, (Statement, Amount)>,
}

pub struct Books {
    pub fleet: GeneratedFleet,
    pub headers: Vec<Certified<Header>>,
    /// By site.
    pub entries: Vec<Vec<Entry>>,
    pub directory: TempDir,
}

impl Books {
    /// Every site is rated at 1 MW, and an interval lasts an hour.
    pub fn new(capacities_kwh: &[i64]) -> Self {
        let site_count = capacities_kwh.len() as u32;
        let build_site = |(id, capacity_kwh): (u32, &i64)| {
            let nameplate = Nameplate {
                capacity: Energy(capacity_kwh * 1000),
                max_charge: Power(1_000_000),
                max_discharge: Power(1_000_000),
            };
            (NodeId(id), nameplate)
        };
        let specification = FleetSpecification {
            sites: (0..).zip(capacities_kwh).map(build_site).collect(),
            links: (0..site_count)
                .map(|id| (NodeId(id), NodeId((id + 1) % site_count)))
                .collect(),
            gateway_count: 1,
            settings: FleetSettings {
                settlement_interval_s: 3600,
                ..FleetSettings::new(ORIGIN)
            },
            zoning: Default::default(),
            key_seed: Some(1),
        };
        // No socket is ever opened.
        let fleet = specification.generate_fleet(|id| {
            Some(
                (
                    [127, 0, 0, 1],
                    1 + id.0 as u16 + 9_000 * u16::from(id.is_gateway()),
                )
                    .into(),
            )
        });
        Self::open_fleet(
            fleet.unwrap(),
            vec![Statement::default(); capacities_kwh.len()],
        )
    }

    /// `openings` has the statement of each site's opening receipt.
    pub fn open_fleet(fleet: GeneratedFleet, openings: Vec<Statement>) -> Self {
        let mut books = Self {
            fleet,
            headers: Vec::new(),
            entries: vec![Vec::new(); openings.len()],
            directory: tempfile::tempdir().unwrap(),
        };
        for (site, statement) in (0..).zip(openings) {
            books.file_receipt(site, statement, Vec::new(), false);
        }
        books
    }

    pub fn get_secret(&self, site: u32) -> &SecretKey {
        &self.fleet.secrets[site as usize]
    }

    fn get_weight_kwh(&self, site: u32) -> u32 {
        self.fleet.manifest.get_weight_kwh(NodeId(site), 1) as u32
    }

    pub fn certify<T: Signable + Copy>(&self, value: T) -> Certified<T> {
        let secrets = &self.fleet.secrets[self.entries.len()..];
        let signatures = secrets
            .iter()
            .map(|secret| Signed::new(value, secret).signature);
        Certified {
            path: Vec::new(),
            value,
            signatures: (0..).zip(signatures).collect(),
        }
    }

    fn add_header(&mut self, clearing: &Clearing) -> Header {
        let previous = self.headers.last().map(|header| header.value);
        let total_weight_kwh = self.fleet.manifest.parameters.total_capacity.0 / 1000;
        let share_index = clearing.estimated_kwh * 1_000_000 / total_weight_kwh;
        let mut header = Header {
            fleet_id: self.fleet.manifest.parameters.fleet_id,
            interval: self.headers.len() as u32,
            period: previous.map_or(0, |header| header.period + u32::from(header.is_period_end)),
            is_period_end: clearing.is_period_end,
            energy_price: clearing.price,
            throughput_price: THROUGHPUT_PRICE,
            share_index,
            throughput_index: share_index.abs(),
            weight_revision: clearing.weight_revision.max(1),
            next_weight_revision: clearing.next_weight_revision.max(1),
            total_weight_kwh: total_weight_kwh as u64,
            ..Header::default()
        };
        header.totals = header.compute_totals(previous.as_ref());
        self.headers.push(self.certify(header));
        header
    }

    /// A site that was absent must stay so.
    pub fn add_clearing(&mut self, clearing: &Clearing) {
        let header = self.add_header(clearing);
        let site_count = self.entries.len() as u32;
        for (&site, &metered_kwh) in &clearing.metered_kwh {
            let metered = Registers {
                discharged_wh: metered_kwh.max(0) * 1000,
                charged_wh: (-metered_kwh).max(0) * 1000,
            };
            let weight_kwh = if clearing.misweighted_site == Some(site) {
                1
            } else {
                self.get_weight_kwh(site)
            };
            let (template, adjusted) = clearing
                .adjusted_statements
                .get(&site)
                .cloned()
                .unwrap_or_default();
            let mut statement = Statement {
                weight_kwh,
                metered: vec![metered],
                chain_start: clearing.chain_starts.get(&site).copied(),
                ..template
            };
            let mut residual = header.compute_position(weight_kwh, metered).amount + adjusted;
            let peers = BTreeSet::from([1, site_count - 1].map(|step| (site + step) % site_count));
            let peers = peers
                .into_iter()
                .filter(|peer| clearing.metered_kwh.contains_key(peer));
            let mut links = Vec::new();
            for peer in peers {
                let secret = build_link_secret(clearing, header.interval, site, peer);
                let opening = secret.to_link_opening(NodeId(site), NodeId(peer));
                links.push(LinkCommitment {
                    peer: NodeId(peer),
                    commitment: opening.compute_commitment(),
                });
                statement.links.push(secret);
                residual -= secret.amount;
            }
            if clearing.mask_thief != Some(site) {
                statement.residual.amount = residual;
            }
            self.file_receipt(site, statement, links, clearing.final_sites.contains(&site));
        }
    }

    fn file_receipt(
        &mut self,
        site: u32,
        mut statement: Statement,
        links: Vec<LinkCommitment>,
        is_final: bool,
    ) {
        let (id, parameters) = (NodeId(site), &self.fleet.manifest.parameters);
        let previous = self.entries[site as usize].last();
        let header = self.headers.last().map(|header| header.value);
        let (period, next_interval) = header.map_or((0, 0), |h| (h.period, h.interval + 1));
        let mut total = statement.residual.to_residual_opening();
        for (link, secret) in links.iter().zip(&statement.links) {
            let opening = secret.to_link_opening(id, link.peer);
            total += if id < link.peer { opening } else { -opening };
        }
        if let Some(previous) = previous {
            statement.previous_key = previous.statement_key;
            let mut weights_kwh = [statement.weight_kwh; 2];
            if previous.acknowledgement.as_ref().unwrap().value.period == period {
                let earlier = previous.open_statement().unwrap();
                total += earlier.period_total.unwrap();
                weights_kwh =
                    (earlier.period_weights_kwh.into_iter()).fold(weights_kwh, merge_weight_ranges);
            }
            statement.period_weights_kwh = Some(weights_kwh);
        }
        statement.period_total = Some(total);
        let period_opening = PeriodOpening {
            fleet_id: parameters.fleet_id,
            site: id,
            period,
            next_interval,
            opening: total,
            weights_kwh: statement.period_weights_kwh,
            chain_start: statement.chain_start,
            approvals: statement.approvals,
        };
        let sequence = self.entries[site as usize].len() as u32;
        let receipt = Receipt {
            fleet_id: parameters.fleet_id,
            site: id,
            sequence,
            intervals: next_interval.saturating_sub(1)..next_interval,
            links,
            residual: statement
                .residual
                .to_residual_opening()
                .compute_commitment(),
            statement: statement.seal(self.get_secret(site), [sequence as u8; 16]),
            is_final,
            period_opening: (period_opening.seal(&parameters.authority_key, [7; 32]))
                .filter(|_| is_final || header.is_some_and(|header| header.is_period_end)),
        };
        let acknowledgement = Acknowledgement {
            fleet_id: parameters.fleet_id,
            site: id,
            sequence,
            receipt_hash: receipt.compute_hash(),
            matched_links: (1 << receipt.links.len()) - 1,
            period,
            period_sum: total.compute_commitment(),
            next_interval,
            next_weight_kwh: self.get_weight_kwh(site),
        };
        let entry = Entry {
            statement_key: receipt.statement.derive_key(self.get_secret(site)),
            receipt: Signed::new(receipt, self.get_secret(site)),
            headers: self.headers.last().cloned().into_iter().collect(),
            acknowledgement: Some(self.certify(acknowledgement)),
            peer_signatures: Vec::new(),
        };
        self.entries[site as usize].push(entry);
    }

    pub fn get_owner(&self, site: u32) -> Owner {
        let parameters = &self.fleet.manifest.parameters;
        Owner {
            identity: Identity {
                fleet_id: parameters.fleet_id,
                site: NodeId(site),
                schedule: Schedule::new(parameters),
            },
            signing_key: self.get_secret(site).derive_public_keys().signing,
        }
    }

    pub fn get_data_path(&self, site: u32) -> PathBuf {
        self.directory.path().join(site.to_string())
    }

    pub fn open_writer(&self, site: u32, directory: &Path) -> LedgerWriter {
        std::fs::create_dir_all(directory).unwrap();
        let opened = LedgerWriter::open(directory, self.get_owner(site), Price(0));
        opened.unwrap().0
    }

    /// Stores the site's entries and `readings` in its data directory.
    pub fn write_ledger(&self, site: u32, readings: Vec<Reading>) -> LedgerReader {
        let request = StoreRequest {
            entries: self.entries[site as usize].clone(),
            readings,
            ..StoreRequest::default()
        };
        let path = self.get_data_path(site);
        self.open_writer(site, &path)
            .execute_request(&request)
            .unwrap();
        LedgerReader::open(&path).unwrap()
    }
}

/// Both ends compute opposite amounts, which are far larger than any position.
fn build_link_secret(clearing: &Clearing, interval: u32, site: u32, peer: u32) -> RecordSecret {
    let seed = (site.min(peer) * 7 + site.max(peer) * 3 + interval) % 251;
    let receivable_kwh = if clearing.mask_thief == Some(site) {
        100_000_000
    } else if clearing.mask_thief == Some(peer) {
        -100_000_000
    } else {
        site.cmp(&peer) as i64 * (5_000 + 131 * i64::from(seed))
    };
    RecordSecret {
        amount: build_amount(receivable_kwh, Price(100_000)),
        blinding_seed: [seed as u8; 16],
    }
}

/// Four sites with weights 1:1:2:4, and two intervals that end a period.
///
/// | Site | Energy at 0.10 | Energy at -0.05 | Throughput at 0.02 | Exact amount |
/// |---|---|---|---|---|
/// | 0 | 300 - 100 | -50 + 50 | 350 - 150 | 24.00 |
/// | 1 | 0 - 100 | 0 + 50 | 0 - 150 | -15.50 |
/// | 2 | 100 - 200 | -250 + 100 | 350 - 300 | -1.50 |
/// | 3 | 400 - 400 | -100 + 200 | 500 - 600 | -7.00 |
///
/// The gateways' first estimate is 80 kWh too low, so the pool pays each site 1.20 per 1,000 kWh of
/// weight too much until it is shared out.
pub fn build_example(change: impl Fn(usize, &mut Clearing)) -> Books {
    let mut books = Books::new(&[1000, 1000, 2000, 4000]);
    let intervals = [
        (100_000, 720, [300, 0, 100, 400]),
        (-50_000, -400, [-50, 0, -250, -100]),
    ];
    for (index, (price, estimated_kwh, metered_kwh)) in intervals.into_iter().enumerate() {
        let mut clearing = Clearing {
            price: Price(price),
            estimated_kwh,
            metered_kwh: (0..).zip(metered_kwh).collect(),
            is_period_end: index == 1,
            ..Clearing::default()
        };
        change(index, &mut clearing);
        books.add_clearing(&clearing);
    }
    books
}
