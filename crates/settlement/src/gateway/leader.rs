//! Chooses the commands that the log's leader proposes.

use super::attendance::Attendance;
use super::book::Book;
use super::command::{Command, Item};
use super::delivery::Delivery;
use super::prices::{PriceList, verify_price_list};
use super::store::Store;
use super::tables::Cursor;
use crate::codec::compute_encoded_length;
use crate::{ClearingTimes, Header, Interval, Price, Schedule, encode};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use nexbridge_log::MAX_COMMAND_LENGTH;
use nexbridge_types::{FleetParameters, Instant, Manifest, NodeId, Signed};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

/// More than a gateway's work per receipt. It extends the clearing's timeout above 100,000 sites.
const MATCH_TIMEOUT_PER_SITE: Duration = Duration::from_micros(200);
/// A restoration ends once no site has returned a newer receipt for this long.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(15);
/// Of one command. A header takes under 200 bytes.
const MAX_HEADER_COUNT: usize = 256;
/// Further items wait in the inbox.
const MAX_QUEUED_ITEM_COUNT: usize = 10_000;

/// What the leader reads to choose a command.
pub(super) struct View<'a, S> {
    pub store: &'a S,
    pub book: &'a Book,
    pub manifest: &'a Manifest,
    /// When this gateway applied the header of each open interval, or started.
    pub header_times: &'a BTreeMap<Interval, Instant>,
    /// The newest revision that a command may name.
    pub shared_revision: u64,
    pub is_log_confirmed: bool,
    /// See [`Book::list_awaited_sites`].
    pub awaited_sites: &'a [NodeId],
    pub attendance: &'a Attendance,
}

/// The state of one term.
pub(super) struct Leader {
    pub term: u64,
    /// Once this index is applied, so is everything from the earlier terms.
    pub first_index: u64,
    /// The index of the last command other than `Items`. Each of those is built from the applied state,
    /// so the next one waits for it.
    pub control_index: u64,
    /// Each with the length of its encoding, and a hash that identifies it.
    queue: VecDeque<(Item, usize, [u8; 32])>,
    /// The hashes of the items in `queue`. Gateways forward an item again while it is not in the log.
    queued_hashes: BTreeSet<[u8; 32]>,
    price_lists: BTreeMap<u64, Signed<PriceList>>,
    restoration_deadline: Instant,
    has_proposed_test_command: bool,
}

impl Leader {
    pub fn new(now: Instant, term: u64, first_index: u64) -> Self {
        Self {
            term,
            first_index,
            control_index: 0,
            queue: VecDeque::new(),
            queued_hashes: BTreeSet::new(),
            price_lists: BTreeMap::new(),
            restoration_deadline: now + RESTORATION_TIMEOUT,
            has_proposed_test_command: false,
        }
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < MAX_QUEUED_ITEM_COUNT
    }

    pub fn push_item(&mut self, item: Item) {
        let hash = match &item {
            Item::Receipt(claim, _) => claim.receipt_hash,
            item => blake3::hash(&encode(item)).into(),
        };
        if self.queued_hashes.insert(hash) {
            let length = compute_encoded_length(&item);
            self.queue.push_back((item, length, hash));
        }
    }

    pub fn push_price_list(&mut self, list: Signed<PriceList>) {
        self.price_lists.insert(list.value.sequence, list);
    }

    /// Returns the next batch of the items that would change the applied state.
    pub fn take_items(
        &mut self,
        now: Instant,
        view: &View<impl Store>,
    ) -> io::Result<Option<Command>> {
        let progress = &view.book.progress;
        if progress.generation < view.manifest.parameters.log_generation
            || ((progress.cursor.is_none() || !view.is_log_confirmed) && !progress.is_restoring)
        {
            return Ok(None);
        }
        let mut items = Vec::new();
        // Leaves room for the command's level, tag and count.
        let mut length = 16;
        while let Some((item, item_length, hash)) = (self.queue)
            .pop_front_if(|(_, item_length, _)| length + *item_length <= MAX_COMMAND_LENGTH)
        {
            self.queued_hashes.remove(&hash);
            let has_body =
                (item.get_claim()).is_none_or(|claim| view.store.has_bundle(claim.body.bundle));
            if !has_body || !view.book.is_acceptable(view.store, &item)? {
                continue;
            }
            // The site submits each of these again. After a final receipt, it would lose its links.
            if let Item::Receipt(receipt, _) = &item
                && receipt.is_final
                && view
                    .book
                    .has_unreturned_receipts(view.store, receipt.site)?
            {
                continue;
            }
            if let Item::Receipt(receipt, _) = &item
                && receipt.sequence == 0
                && view
                    .book
                    .is_first_interval_unknown(view.store, view.manifest, receipt.site)?
            {
                continue;
            }
            if let Item::RestoredReceipt(receipt, _) = &item
                && (view.store.get_state().find_last_receipt(receipt.site))
                    .is_none_or(|last| last.acknowledgement.sequence < receipt.sequence)
            {
                self.restoration_deadline = now + RESTORATION_TIMEOUT;
            }
            length += item_length;
            items.push(item);
        }
        Ok((!items.is_empty()).then_some(Command::Items(items)))
    }

    /// Returns the next command other than `Items`. The caller polls at every heartbeat, and at the end
    /// of the cursor's interval.
    pub fn take_control_command(
        &mut self,
        now: Instant,
        view: &View<impl Store>,
        delivery: &mut Delivery,
    ) -> io::Result<Option<Command>> {
        let (progress, parameters) = (&view.book.progress, &view.manifest.parameters);
        let weight_revision = view.shared_revision;
        let has_site_majority = 2 * delivery.reachable_site_count > parameters.site_count;
        if progress.generation < parameters.log_generation {
            self.restoration_deadline = now + RESTORATION_TIMEOUT;
            return Ok(Some(Command::BeginReportedRestoration {
                generation: parameters.log_generation,
            }));
        }
        // A list that is returned or published during a restoration precedes the headers of the outage.
        while progress.cursor.is_some()
            && let Some((_, list)) = self.price_lists.pop_first()
        {
            if list.value.is_replica(view.manifest) {
                if list.value.sequence > progress.price_sequence {
                    return Ok(Some(Command::Prices(list)));
                }
                if view.book.lacks_prices(view.store, &list.value)? {
                    return Ok(Some(Command::LostPrices(list)));
                }
                continue;
            }
            // Its gateway repeats it. Prices that a site returns after it would be ignored.
            let has_returned_prices = if progress.is_restoring {
                view.awaited_sites.is_empty()
            } else {
                view.is_log_confirmed
            };
            // The gateway that has verified it may have had an older manifest.
            if has_returned_prices && verify_price_list(&list, parameters).is_ok() {
                return Ok(Some(Command::Publication(list)));
            }
        }
        let current_interval = delivery.find_running_interval(now);
        if progress.is_restoring {
            if !has_site_majority || !view.awaited_sites.is_empty() {
                self.restoration_deadline = now + RESTORATION_TIMEOUT;
            }
            if now < self.restoration_deadline {
                return Ok(None);
            }
            if progress.cursor.is_some() {
                return Ok(Some(Command::EndRestoration { weight_revision }));
            }
            // No site has a header. Their prices need a started log, and precede its first header.
            self.restoration_deadline = now + RESTORATION_TIMEOUT;
            let weight_revision = match progress.restored_interval {
                Some(interval) => find_start_revision(view, interval),
                None => weight_revision,
            };
            let interval = progress.restored_interval.or(current_interval);
            return Ok(interval.map(|interval| Command::Start {
                interval,
                weight_revision,
            }));
        }
        if !view.is_log_confirmed {
            return Ok(None);
        }
        let Some(cursor) = progress.cursor else {
            let interval = current_interval.filter(|_| delivery.reachable_site_count > 0);
            return Ok(interval.map(|interval| Command::Start {
                interval,
                weight_revision,
            }));
        };
        if let Some(end_interval) = current_interval.filter(|current| *current > cursor.interval) {
            return build_header_command(view, cursor, end_interval, delivery).map(Some);
        }
        if let Some(command) = view.attendance.build_command(now, &view.book.exclusions) {
            return Ok(Some(command));
        }
        if parameters.protocol_level.is_test()
            && !std::mem::replace(&mut self.has_proposed_test_command, true)
        {
            return Ok(Some(Command::Test));
        }
        let timeout = (ClearingTimes::new(parameters).match_timeout)
            .max(MATCH_TIMEOUT_PER_SITE * parameters.site_count);
        let expired = view
            .header_times
            .iter()
            .take_while(|(_, time)| now >= **time + timeout)
            .last();
        Ok(expired.map(|(interval, _)| Command::Deadline(*interval)))
    }
}

/// Returns the oldest revision of `interval` that has the weights of the restored opening receipts.
fn find_start_revision(view: &View<impl Store>, interval: Interval) -> u64 {
    let manifest = view.manifest;
    let chains = view.store.get_state().get_chains().values();
    let openings = Vec::from_iter(chains.filter_map(|chain| chain.find_row(0)));
    let has_opening_weights = |revision: &u64| {
        (openings.iter().map(|row| row.acknowledgement)).all(|opening| {
            manifest.get_weight_kwh(opening.site, *revision) == u64::from(opening.next_weight_kwh)
        })
    };
    let start_time = Schedule::new(&manifest.parameters).get_start_time(interval);
    let last_revision = find_final_revision(view, interval);
    let mut revisions = manifest.find_revision_before(start_time)..last_revision;
    revisions.find(has_opening_weights).unwrap_or(last_revision)
}

/// Returns the revision at the end of `interval`, so that a late command equals a timely one.
fn find_final_revision(view: &View<impl Store>, interval: Interval) -> u64 {
    let manifest = view.manifest;
    manifest
        .find_revision_before(Schedule::new(&manifest.parameters).get_end_time(interval))
        .min(view.shared_revision)
}

/// Covers the first intervals from that of `cursor` up to `end_interval`.
fn build_header_command(
    view: &View<impl Store>,
    mut cursor: Cursor,
    end_interval: Interval,
    delivery: &mut Delivery,
) -> io::Result<Command> {
    let (mut previous, mut headers) = (view.book.read_newest_header(view.store)?, Vec::new());
    while cursor.interval < end_interval && headers.len() < MAX_HEADER_COUNT {
        let header = build_header(view, cursor, previous, delivery)?;
        (cursor, previous) = (Cursor::follow_header(&header), Some(header));
        headers.push(header);
    }
    Ok(match headers[..] {
        [header] => Command::Header(header),
        _ => Command::Headers(headers),
    })
}

fn build_header(
    view: &View<impl Store>,
    cursor: Cursor,
    previous: Option<Header>,
    delivery: &mut Delivery,
) -> io::Result<Header> {
    let (manifest, parameters) = (view.manifest, &view.manifest.parameters);
    // A new leader's manifest may be older than the previous one's.
    let level = (parameters.get_active_level()).max(previous.unwrap_or_default().level);
    let previous = previous.filter(|header| header.period == cursor.period);
    let total_weight_kwh = previous.map_or_else(
        || manifest.sum_weights_kwh(cursor.weight_revision),
        |header| header.total_weight_kwh,
    );
    let first_interval = previous.map_or(cursor.interval, |header| header.totals.first_interval);
    let revision = find_final_revision(view, cursor.interval).max(cursor.weight_revision);
    let is_period_end = manifest.has_period_end(cursor.weight_revision + 1..=revision)
        || is_scheduled_period_end(parameters, first_interval, cursor.interval);
    let prices = view.book.read_prices(view.store, cursor.interval)?;
    let [share_index, throughput_index] =
        delivery.compute_indexes(cursor.interval, total_weight_kwh);
    let mut header = Header {
        level,
        fleet_id: parameters.fleet_id,
        interval: cursor.interval,
        period: cursor.period,
        is_period_end,
        energy_price: prices
            .energy_price
            .unwrap_or(Price(parameters.tariff_micros_per_kwh)),
        throughput_price: prices
            .throughput_price
            .unwrap_or(Price(parameters.throughput_price_micros_per_kwh)),
        share_index,
        throughput_index,
        weight_revision: cursor.weight_revision,
        next_weight_revision: if is_period_end {
            revision
        } else {
            cursor.weight_revision
        },
        total_weight_kwh,
        totals: Default::default(),
    };
    header.totals = header.compute_totals(previous.as_ref());
    Ok(header)
}

/// An interval belongs to the month in which it starts.
fn is_scheduled_period_end(
    parameters: &FleetParameters,
    first_interval: Interval,
    interval: Interval,
) -> bool {
    if let Some(count) = parameters.period_interval_count {
        return interval - first_interval + 1 >= count.get();
    }
    let get_month = |interval| {
        let time = Timestamp::from_millisecond(
            Schedule::new(parameters)
                .get_start_time(interval)
                .0
                .cast_signed(),
        );
        time.ok()
            .map(|time| TimeZone::UTC.to_datetime(time).date().first_of_month())
    };
    get_month(interval) != get_month(interval + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::FleetTime;

    #[test]
    fn period_ends_with_the_last_interval_that_starts_in_a_month() {
        let origin: Timestamp = "2028-02-29T23:46:00Z".parse().unwrap();
        let parameters = FleetParameters {
            settlement_origin: FleetTime(origin.as_millisecond().cast_unsigned()),
            settlement_interval_s: 300,
            ..FleetParameters::default()
        };
        let ends = Vec::from_iter(
            (0..10_000).filter(|interval| is_scheduled_period_end(&parameters, 0, *interval)),
        );
        assert_eq!(ends, [2, 2 + 31 * 288]);
    }
}
