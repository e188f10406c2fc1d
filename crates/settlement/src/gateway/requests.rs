//! Answers the sites' requests, and holds those whose answer has to wait for the log.

use super::book::Book;
use super::certificates::{BatchCache, Certifier};
use super::exclusion_list::verify_exclusion_replica;
use super::inbox::Inbox;
use super::links::{Links, PeerMessage};
use super::receipt_replicas::is_replica_needed;
use super::replies::{Query, Situation, build_reply};
use super::store::{Store, Unavailable};
use super::tables::HEADERS;
use crate::transport::message::{MAX_HEADER_BATCH_COUNT, Reply, Request, RequestId};
use crate::transport::{LogReplica, LogReplicaKey};
use crate::{
    AcknowledgedReceipt, Acknowledgement, Certified, GatewayKeys, Header, Sequence, decode,
};

use nexbridge_types::{Instant, Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

pub(super) struct Context<'a, S> {
    pub now: Instant,
    pub store: &'a S,
    pub book: &'a Book,
    pub manifest: &'a Manifest,
    pub newest_header: Option<&'a Certified<Header>>,
    pub is_current: bool,

    pub batches: &'a mut BatchCache,
    pub inbox: &'a mut Inbox,
    pub links: &'a mut Links,
}

struct Waiter {
    peer: NodeId,
    id: RequestId,
    query: Query,
}

#[derive(Default)]
pub(super) struct Requests {
    /// The latest request of each kind, by member. A site repeats one that another has displaced.
    waiters: BTreeMap<NodeId, Vec<Waiter>>,
    /// Sites with a new decision or signature.
    pub changed_sites: BTreeSet<NodeId>,
}

impl Requests {
    pub fn handle_request(
        &mut self,
        context: &mut Context<impl Store>,
        peer: NodeId,
        id: RequestId,
        request: Request,
    ) -> io::Result<()> {
        let mut submitted = None;
        let query = match request {
            Request::Headers { first_interval } => Query::Headers { first_interval },
            Request::Poll {
                site,
                sequence,
                receipt_hash,
            } => Query::Receipt {
                site,
                sequence,
                receipt_hash,
            },
            Request::Acknowledgement { site } => Query::Acknowledgement { site },
            Request::History {
                site,
                gaps,
                max_count,
            } => Query::History {
                site,
                gaps,
                max_count,
            },
            Request::Submit(receipt) => {
                let receipt = &submitted.insert(receipt).value;
                Query::Receipt {
                    site: receipt.site,
                    sequence: receipt.sequence,
                    receipt_hash: receipt.compute_hash(),
                }
            }
            // The site repeats its request until the log has reached its generation.
            Request::Report { generation, .. } | Request::Replica { generation, .. }
                if generation > context.book.progress.generation =>
            {
                return Ok(());
            }
            Request::Report { .. } | Request::Skip { .. }
                if context.book.progress.generation == 0 =>
            {
                return Ok(());
            }
            Request::Skip { site, sequence } => {
                submit_report(context, site, sequence.checked_sub(1))?
            }
            Request::Report {
                site,
                last_sequence,
                headers,
                exclusions,
                price_sequence,
                ..
            } => {
                restore_headers(context, &headers)?;
                // The list decides which other reports the log awaits, so it must come first.
                if let Some(replica) = &exclusions {
                    restore_exclusion_list(context, replica);
                }
                // New prices are accepted once all sites have reported, and older ones are then ignored.
                // Prices need a started log, which without any header needs the reports.
                let progress = &context.book.progress;
                if price_sequence > progress.price_sequence
                    && (progress.cursor.is_some() || !headers.is_empty())
                {
                    return Ok(());
                }
                submit_report(context, site, last_sequence)?
            }
            Request::Replica { replica, .. } => match restore_replica(context, &replica)? {
                Some(query) => query,
                None => {
                    context.links.send_reply(peer, id, &Reply::ReplicaAccepted);
                    return Ok(());
                }
            },
            Request::Restore(restored) => {
                let acknowledgement = restored.acknowledgement.value;
                restore_receipt(context, restored)?;
                Query::Restore {
                    site: acknowledgement.site,
                    sequence: acknowledgement.sequence,
                }
            }
        };
        let reply = Unavailable::catch(find_reply(context, &query, true))?;
        let is_complete = context.is_current && reply.is_some();
        let mut reply = reply.flatten();
        let is_for_receipts = !matches!(
            query,
            Query::Headers { .. }
                | Query::Report { .. }
                | Query::Restore { .. }
                | Query::Replica { .. }
        );
        // A gateway that is only behind must still take the receipt.
        if let Some(receipt) =
            submitted.take_if(|_| matches!(reply, Some(Reply::SavedReceiptRequired(_))))
        {
            context.inbox.push_receipt(context.now, receipt);
        }
        if is_for_receipts && !is_complete && matches!(reply, None | Some(Reply::Missing)) {
            (context.links).send_to_gateways(&PeerMessage::SiteQuery(peer, id, query.clone()));
        }
        if let Some(receipt) = submitted.filter(|_| reply == Some(Reply::Missing)) {
            context.inbox.push_receipt(context.now, receipt);
            reply = None;
        }
        if let Some(reply) = reply {
            context.links.send_reply(peer, id, &reply);
        } else if let Some(site) = query.get_site().filter(|site| {
            matches!(query, Query::Replica { .. }) || context.manifest.find_member(*site).is_some()
        }) {
            let waiters = self.waiters.entry(site).or_default();
            waiters.retain(|other| {
                std::mem::discriminant(&other.query) != std::mem::discriminant(&query)
            });
            waiters.push(Waiter { peer, id, query });
        }
        Ok(())
    }

    pub fn answer_waiters(&mut self, context: &mut Context<impl Store>) -> io::Result<()> {
        for site in std::mem::take(&mut self.changed_sites) {
            for waiter in self.waiters.remove(&site).unwrap_or_default() {
                // The other gateways' signatures are normally on their way.
                match Unavailable::catch(find_reply(context, &waiter.query, false))?.flatten() {
                    Some(reply) => context.links.send_reply(waiter.peer, waiter.id, &reply),
                    None => self.waiters.entry(site).or_default().push(waiter),
                }
            }
        }
        Ok(())
    }
}

fn submit_report(
    context: &mut Context<impl Store>,
    site: NodeId,
    last_sequence: Option<Sequence>,
) -> io::Result<Query> {
    if context.manifest.find_member(site).is_some()
        && context
            .book
            .is_new_report(context.store, site, last_sequence)?
    {
        context
            .inbox
            .push_report(context.manifest, site, last_sequence);
    }
    Ok(Query::Report {
        site,
        last_sequence,
    })
}

/// Returns the query that awaits the receipt in `replica`, or `None` if the log does not need it.
fn restore_replica(
    context: &mut Context<impl Store>,
    replica: &LogReplica,
) -> io::Result<Option<Query>> {
    let Some(saved) = decode::<AcknowledgedReceipt>(&replica.body) else {
        return Ok(None);
    };
    let Acknowledgement {
        site,
        period,
        sequence,
        ..
    } = saved.acknowledgement.value;
    let key = LogReplicaKey::Receipt(site, period);
    let is_restored = is_replica_needed(
        context.store,
        context.book,
        context.manifest,
        key,
        sequence.into(),
    )? && restore_receipt(context, saved)?;
    Ok(is_restored.then_some(Query::Replica { site, sequence }))
}

pub(super) fn restore_exclusion_list(context: &mut Context<impl Store>, replica: &LogReplica) {
    let manifest = context.manifest;
    if replica.sequence > context.book.exclusions.list.sequence
        && let Some(list) = verify_exclusion_replica(
            replica,
            manifest.parameters.fleet_id,
            &GatewayKeys::list_history(manifest),
        )
    {
        context.inbox.push_exclusion_list(manifest, list);
    }
}

/// Returns whether `restored` is genuine.
pub(super) fn restore_receipt(
    context: &mut Context<impl Store>,
    restored: AcknowledgedReceipt,
) -> io::Result<bool> {
    restore_headers(context, &restored.headers)?;
    Ok(context
        .inbox
        .push_restored_receipt(context.manifest, restored))
}

fn restore_headers(
    context: &mut Context<impl Store>,
    headers: &[Certified<Header>],
) -> io::Result<()> {
    for header in headers.iter().take(MAX_HEADER_BATCH_COUNT) {
        if HEADERS
            .get(context.store, [header.value.interval, 0])?
            .is_none()
        {
            context.inbox.push_restored_header(context.manifest, header);
        }
    }
    Ok(())
}

/// May fail with [`Unavailable`].
pub(super) fn find_reply(
    context: &mut Context<impl Store>,
    query: &Query,
    requests_signatures: bool,
) -> io::Result<Option<Reply>> {
    let situation = Situation {
        book: context.book,
        newest_header: context.newest_header,
        is_current: context.is_current,
        is_pending: matches!(*query, Query::Receipt { site, receipt_hash, .. } if context.inbox.is_pending(context.now, site, &receipt_hash)),
    };
    let mut certifier = Certifier::new(context.store, &context.manifest.parameters);
    certifier.batches = std::mem::take(context.batches);
    let reply = build_reply(&mut certifier, &situation, query);
    *context.batches = certifier.batches;
    let reply = reply?.filter(|_| certifier.incomplete_subjects.is_empty());
    if requests_signatures {
        context
            .links
            .requested_subjects
            .extend(certifier.incomplete_subjects);
    }
    Ok(reply)
}
