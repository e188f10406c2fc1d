//! Answers the sites' requests, and holds those whose answer has to wait for the log.

use super::certificates::Certifier;
use super::inbox::Inbox;
use super::links::{Links, PeerMessage};
use super::replies::{Query, Situation, build_reply};
use super::store::Store;
use super::tables::HEADERS;
use crate::transport::message::{MAX_HEADER_BATCH_COUNT, Reply, Request, RequestId};
use crate::{Certified, Header};
use nexbridge_types::{Instant, Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

pub(super) struct Context<'a, S> {
    pub now: Instant,
    pub store: &'a S,
    pub manifest: &'a Manifest,
    pub newest_header: Option<&'a Certified<Header>>,
    pub is_current: bool,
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
            Request::Report { .. } | Request::Restore(_)
                if context.manifest.parameters.log_generation == 0 =>
            {
                return Ok(());
            }
            Request::Report {
                site,
                last_sequence,
                headers,
            } => {
                restore_headers(context, &headers)?;
                Query::NextRestore {
                    site,
                    last_sequence,
                    restored_sequence: None,
                }
            }
            Request::Restore(restored) => {
                let acknowledgement = restored.acknowledgement.value;
                restore_headers(context, &restored.headers)?;
                context
                    .inbox
                    .push_restored_receipt(context.manifest, restored);
                Query::NextRestore {
                    site: acknowledgement.site,
                    last_sequence: None,
                    restored_sequence: Some(acknowledgement.sequence),
                }
            }
        };
        let mut reply = find_reply(context, &query, true)?;
        let is_for_receipts = !matches!(query, Query::Headers { .. } | Query::NextRestore { .. });
        if is_for_receipts && !context.is_current && matches!(reply, None | Some(Reply::Missing)) {
            (context.links).send_to_gateways(&PeerMessage::SiteQuery(peer, id, query.clone()));
        }
        if let Some(receipt) = submitted.filter(|_| reply == Some(Reply::Missing)) {
            context.inbox.push_receipt(context.now, receipt);
            reply = None;
        }
        if let Some(reply) = reply {
            context.links.send_reply(peer, id, &reply);
        } else if let Some(site) = query
            .get_site()
            .filter(|site| context.manifest.find_member(*site).is_some())
        {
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
                match find_reply(context, &waiter.query, false)? {
                    Some(reply) => context.links.send_reply(waiter.peer, waiter.id, &reply),
                    None => self.waiters.entry(site).or_default().push(waiter),
                }
            }
        }
        Ok(())
    }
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

pub(super) fn find_reply(
    context: &mut Context<impl Store>,
    query: &Query,
    requests_signatures: bool,
) -> io::Result<Option<Reply>> {
    let situation = Situation {
        newest_header: context.newest_header,
        is_current: context.is_current,
        is_pending: matches!(*query, Query::Receipt { site, receipt_hash, .. } if context.inbox.is_pending(context.now, site, &receipt_hash)),
    };
    let mut certifier = Certifier::new(context.store, &context.manifest.parameters);
    let reply = build_reply(&mut certifier, &situation, query)?
        .filter(|_| certifier.incomplete_subjects.is_empty());
    if requests_signatures {
        context
            .links
            .requested_subjects
            .extend(certifier.incomplete_subjects);
    }
    Ok(reply)
}
