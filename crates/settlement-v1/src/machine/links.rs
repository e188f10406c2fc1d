//! Keeps a site's links in step with the manifest and with each other.

use super::presence::Presence;
use super::{Environment, Ledger, build_output};
use crate::account::Account;
use crate::link::{Context, Link};
use crate::pacing::Pacing;
use crate::wire::Message;
use crate::{Interval, LinkStatus, SiteId};
use nexbridge_types::ServiceOutput;
use rand::Rng;
use std::collections::VecDeque;
use std::time::Duration;

impl Ledger {
    pub(super) fn find_link(&mut self, peer: SiteId) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.peer == peer)
    }

    /// Makes the links match the manifest. A new link has no record before `first_interval`.
    pub(super) fn update_links(&mut self, environment: &mut Environment, first_interval: Interval) {
        let mut former_links = std::mem::take(&mut self.links);
        let neighbors = environment.manifest.neighbors.iter();
        for neighbor in neighbors.filter(|neighbor| !neighbor.id.is_gateway()) {
            let index = (former_links.iter()).position(|link| link.peer == neighbor.id.0);
            let link = match index.map(|index| former_links.remove(index)) {
                Some(link) if link.peer_key == neighbor.keys.signing => link,
                former => {
                    (self.book).set_link_status(neighbor.id.0, Some(LinkStatus::CatchingUp));
                    let first_interval = former.map_or(first_interval, |_| 0);
                    Link::new(neighbor, environment.rng.random(), first_interval)
                }
            };
            self.links.push(link);
        }
        let peers: Vec<_> = self.book.summary.links.keys().copied().collect();
        for peer in peers {
            match self.find_link(peer) {
                Some(link) => link.is_stale = true,
                None => {
                    self.book.set_link_status(peer, None);
                    (self.clearing).handle_link_failure(environment.now, peer, environment.rng);
                }
            }
        }
    }

    /// Returns how long the next commit may wait for further changes.
    pub(super) fn advance_links(
        &mut self,
        environment: &mut Environment,
        account: &mut Account,
        presence: &Presence,
        messages: &mut VecDeque<ServiceOutput>,
    ) -> Duration {
        // Every exchange advances first, because a saved record is news for its holder's link.
        for index in 0..self.links.len() {
            let peer = self.links[index].peer;
            self.run_on_link(environment, account, peer, Link::advance_exchange);
        }
        self.assign_substitutes(environment.now, presence);
        let mut pacing = Pacing::new(&environment.manifest.parameters).filter(|_| self.is_resumed);
        for index in 0..self.links.len() {
            let peer = self.links[index].peer;
            if presence.is_up(peer) {
                self.run_on_link(environment, account, peer, |link, context| {
                    if let Some((sync, transmission)) = link.poll_message(context) {
                        let message = Message::Sync(Box::new(sync));
                        messages.push_back(build_output(peer, &message, transmission));
                    }
                    pacing = pacing.and_then(|_| link.find_pacing(context));
                });
            }
        }
        let site = self.book.summary.identity.site;
        pacing.map_or(Duration::ZERO, |pacing| pacing.get_commit_delay(site))
    }

    /// Runs `action` on the link with `peer`, if there is one, and tells the links that are affected
    /// by any record that it saved.
    pub(super) fn run_on_link(
        &mut self,
        environment: &mut Environment,
        account: &mut Account,
        peer: SiteId,
        action: impl FnOnce(&mut Link, &mut Context),
    ) {
        let mut context = Context {
            now: environment.now,
            manifest: environment.manifest,
            keys: environment.keys,
            rng: environment.rng,
            account,
            book: &mut self.book,
            grown_chains: Vec::new(),
        };
        if let Some(link) = self.links.iter_mut().find(|link| link.peer == peer) {
            action(link, &mut context);
        }
        for (peer, request) in context.grown_chains {
            if let Some(link) = self.find_link(peer) {
                (link.is_stale, link.required_request) = (true, request);
            }
            let holder = self.book.find_holder(peer);
            for link in &mut self.links {
                link.is_stale |= Some(link.peer) == holder || link.depends_on_other_chains();
            }
        }
    }
}
