//! The signing exchange on one link. `tests/exchange_model.rs` model-checks it.
//!
//! | Step | Site | Stores | Then announces |
//! |---|---|---|---|
//! | 1 | a | | `Offer`: its flow |
//! | 2 | b | the amount: the flow if it equals its own, otherwise zero | `Agreement` |
//! | 3 | a | the amount | `Signature` |
//! | 4 | b | both signatures | the signed record |
//! | 5 | a | the record as saved | its new head |
//! | 6 | b | the record as saved | |
//!
//! Both ends hold the amount durably before either releases a signature, so an end that loses its
//! disk learns from the other what it may have signed. The caller must store the [`Chain`] before it
//! sends anything derived from it.

use crate::keys::Approval;
use crate::{FlowRecord, Hash, Interval, SignedRecord, SiteId, SiteKeys};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::keys::SignerKey;

/// One end of a link.
pub struct Party<'a> {
    pub keys: &'a SiteKeys,
    /// This end's former keys, each with the first interval for which it does not vouch.
    pub former_signers: Vec<(SignerKey, Interval)>,
    pub fleet_id: [u8; 16],
    pub site: SiteId,
    pub peer: SiteId,
    pub peer_key: SignerKey,
}

impl Party<'_> {
    pub fn is_site_a(&self) -> bool {
        self.site < self.peer
    }

    /// Returns this end's signature, then the peer's.
    fn split_signatures<'a>(&self, signed: &'a SignedRecord) -> (&'a [u8; 64], &'a [u8; 64]) {
        match self.is_site_a() {
            true => (&signed.signature_a, &signed.signature_b),
            false => (&signed.signature_b, &signed.signature_a),
        }
    }

    fn has_signed(&self, signed: &SignedRecord) -> bool {
        let (record, signature) = (&signed.record, self.split_signatures(signed).0);
        record.is_signed_by(&self.keys.get_signer_key(), signature)
            || (self.former_signers.iter())
                .any(|(key, end)| record.interval < *end && record.is_signed_by(key, signature))
    }
}

/// The amount that an epoch assigned to a link, as one end computed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    pub interval: Interval,
    /// Positive means that this end is paid.
    pub receivable_wh: i64,
    pub tariff_micros_per_kwh: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub interval: Interval,
    pub hash: Hash,
}

/// An amount that is not yet signed by both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Agreement {
    pub record: FlowRecord,
    /// Issued by the peer and returned to it with every later proposal.
    peer_approval: Approval,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Proposal {
    Offer {
        record: FlowRecord,
        approval_a: Approval,
    },
    Agreement {
        record: FlowRecord,
        approval_a: Approval,
        approval_b: Approval,
    },
    Signature {
        record: FlowRecord,
        approval_b: Approval,
        signature_a: [u8; 64],
    },
}

/// One end's durable state of a link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub saved_head: Option<Head>,
    /// The record of `saved_head`.
    saved_record: Option<FlowRecord>,
    /// The sum of the saved records, positive if this end is paid.
    pub saved_wh: i64,
    /// Follows `saved_head`. It has both signatures, but the peer has not confirmed storing it.
    pub unconfirmed: Option<SignedRecord>,
    /// Follows `saved_head`. Excludes `unconfirmed`.
    pub agreement: Option<Agreement>,
}

fn build_head(record: &FlowRecord) -> Head {
    Head {
        interval: record.interval,
        hash: record.compute_hash(),
    }
}

impl Chain {
    /// The newest record with both signatures.
    pub fn get_head(&self) -> Option<Head> {
        (self.unconfirmed.map(|signed| build_head(&signed.record))).or(self.saved_head)
    }

    pub fn get_saved_interval(&self) -> Option<Interval> {
        self.saved_head.map(|head| head.interval)
    }

    pub fn get_pending_record(&self) -> Option<FlowRecord> {
        (self.unconfirmed.map(|signed| signed.record))
            .or(self.agreement.map(|agreement| agreement.record))
    }

    /// The newest interval that has a saved or pending record.
    pub fn get_recorded_interval(&self) -> Option<Interval> {
        (self.get_pending_record().map(|record| record.interval)).or(self.get_saved_interval())
    }

    /// What this end announces. `next_flow` is the oldest flow after the head, if there is one.
    pub fn build_proposal(&self, party: &Party, next_flow: Option<Flow>) -> Option<Proposal> {
        match (self.agreement, party.is_site_a()) {
            (Some(agreement), true) => Some(Proposal::Signature {
                record: agreement.record,
                approval_b: agreement.peer_approval,
                signature_a: party.keys.sign_record(&agreement.record),
            }),
            (Some(agreement), false) => Some(Proposal::Agreement {
                record: agreement.record,
                approval_a: agreement.peer_approval,
                approval_b: party.keys.approve_record(&agreement.record),
            }),
            (None, true) => next_flow.map(|flow| {
                let record = self.build_record(party, flow);
                let approval_a = party.keys.approve_record(&record);
                Proposal::Offer { record, approval_a }
            }),
            (None, false) => None,
        }
    }

    /// Takes the next step, if the peer's proposal allows one, and returns whether `self` changed.
    ///
    /// `find_flow` returns this end's flow for an interval: zero if it has none, and `None` if it
    /// has not yet decided that interval.
    pub fn handle_proposal(
        &mut self,
        party: &Party,
        proposal: &Proposal,
        find_flow: impl Fn(Interval) -> Option<Flow>,
    ) -> bool {
        let (Proposal::Offer { record, .. }
        | Proposal::Agreement { record, .. }
        | Proposal::Signature { record, .. }) = *proposal;
        if self.unconfirmed.is_some() || !self.is_successor(party, &record) {
            return false;
        }
        let flow = find_flow(record.interval);
        let is_verified = |approval| {
            party.keys.has_approved(&record, approval) || (record.energy_wh == 0 && flow.is_some())
        };
        let zeroed = FlowRecord {
            energy_wh: 0,
            ..record
        };
        let (record, peer_approval) = match (proposal, party.is_site_a(), self.agreement) {
            (Proposal::Offer { approval_a, .. }, false, None) => match flow {
                Some(flow) if self.build_record(party, flow) == record => (record, *approval_a),
                Some(_) => (zeroed, *approval_a),
                None => return false,
            },
            (
                Proposal::Agreement {
                    approval_a,
                    approval_b,
                    ..
                },
                true,
                None,
            ) => match flow {
                _ if is_verified(approval_a) => (record, *approval_b),
                // Site a has changed its key since the offer, and cannot verify the amount.
                Some(_) => (zeroed, *approval_b),
                None => return false,
            },
            (
                Proposal::Signature {
                    approval_b,
                    signature_a,
                    ..
                },
                false,
                agreement,
            ) => {
                let is_agreed = agreement.is_some_and(|agreement| agreement.record == record);
                if !(is_agreed || is_verified(approval_b))
                    || !record.is_signed_by(&party.peer_key, signature_a)
                {
                    return false;
                }
                self.agreement = None;
                self.unconfirmed = Some(SignedRecord {
                    record,
                    signature_a: *signature_a,
                    signature_b: party.keys.sign_record(&record),
                });
                return true;
            }
            _ => return false,
        };
        self.agreement = Some(Agreement {
            record,
            peer_approval,
        });
        true
    }

    /// Returns the record that is now saved, if the peer's durable head shows that it has it.
    pub fn handle_peer_head(&mut self, party: &Party, head: Option<Head>) -> Option<SignedRecord> {
        let signed = self.unconfirmed.filter(|_| head == self.get_head())?;
        self.append_saved_record(party, &signed).then_some(signed)
    }

    /// Returns the record that is now saved, if `signed` follows it. An old disk can end with an
    /// unconfirmed record that the peer's head has long passed.
    pub fn confirm_predecessor(
        &mut self,
        party: &Party,
        signed: &SignedRecord,
    ) -> Option<SignedRecord> {
        let head = build_head(&self.unconfirmed?.record);
        let is_confirmed = head.hash == signed.record.previous_hash && party.has_signed(signed);
        self.handle_peer_head(party, Some(head).filter(|_| is_confirmed))
    }

    /// Signs the unconfirmed record again if this end has changed its key, because the peer accepts
    /// only the current one. Returns whether `self` changed.
    pub fn renew_signature(&mut self, party: &Party) -> bool {
        self.unconfirmed.as_mut().is_some_and(|signed| {
            let signature = party.keys.sign_record(&signed.record);
            std::mem::replace(&mut signed.signature_b, signature) != signature
        })
    }

    /// Saves a record that the peer holds durably, if it is authentic and extends the chain.
    ///
    /// Until `is_caught_up`, a pending record may come from an old disk and be long saved.
    pub fn handle_peer_record(
        &mut self,
        party: &Party,
        signed: &SignedRecord,
        is_caught_up: bool,
    ) -> bool {
        let record = &signed.record;
        // A restored record may carry a former key of the peer, which this site no longer knows.
        // Its own signature suffices to show that it accepted the amount.
        let is_authentic = || {
            if self.get_pending_record() == Some(*record) {
                record.is_signed_by(&party.peer_key, party.split_signatures(signed).1)
                    || (!is_caught_up && party.has_signed(signed))
            } else {
                party.has_signed(signed)
            }
        };
        self.is_successor(party, record)
            && is_authentic()
            && self.append_saved_record(party, signed)
    }

    /// Appends a record that is known to be saved, if it extends the chain.
    pub fn append_saved_record(&mut self, party: &Party, signed: &SignedRecord) -> bool {
        let is_successor = self.is_successor(party, &signed.record);
        if is_successor {
            self.set_head(party, signed.record);
        }
        is_successor
    }

    /// Whether this end has also signed a record that follows another one for the head's interval.
    pub fn is_contradicted_by(&self, party: &Party, signed: &SignedRecord) -> bool {
        self.get_head().is_some_and(|head| {
            head.interval.checked_add(1) == Some(signed.record.interval)
                && head.hash != signed.record.previous_hash
                && party.has_signed(signed)
        })
    }

    /// Resolves a fork of one record, which only a loss of both disks can cause: the longer chain wins,
    /// or else that of site a. Returns the record that the peer's has replaced.
    pub fn replace_head(
        &mut self,
        party: &Party,
        signed: &SignedRecord,
        peer_head: Head,
    ) -> Option<FlowRecord> {
        let own = (self.unconfirmed.map(|signed| signed.record)).or(self.saved_record)?;
        let is_alternative = own != signed.record
            && own
                == FlowRecord {
                    energy_wh: own.energy_wh,
                    ..signed.record
                };
        let has_peer_won = (peer_head.interval, !party.is_site_a()) > (own.interval, false);
        (is_alternative && has_peer_won && party.has_signed(signed)).then(|| {
            if self.unconfirmed.is_none() {
                self.saved_wh -= own.get_receivable_wh(party.site);
            }
            self.set_head(party, signed.record);
            own
        })
    }

    fn set_head(&mut self, party: &Party, record: FlowRecord) {
        *self = Self {
            saved_head: Some(build_head(&record)),
            saved_record: Some(record),
            saved_wh: self.saved_wh + record.get_receivable_wh(party.site),
            unconfirmed: None,
            agreement: None,
        };
    }

    fn is_successor(&self, party: &Party, record: &FlowRecord) -> bool {
        let flow = Flow {
            interval: record.interval,
            receivable_wh: record.get_receivable_wh(party.site),
            tariff_micros_per_kwh: record.tariff_micros_per_kwh,
        };
        Some(record.interval) > self.get_saved_interval()
            && *record == self.build_record(party, flow)
    }

    fn build_record(&self, party: &Party, flow: Flow) -> FlowRecord {
        let sign = if party.is_site_a() { 1 } else { -1 };
        FlowRecord {
            fleet_id: party.fleet_id,
            site_a: party.site.min(party.peer),
            site_b: party.site.max(party.peer),
            interval: flow.interval,
            energy_wh: flow.receivable_wh.saturating_mul(sign),
            tariff_micros_per_kwh: flow.tariff_micros_per_kwh,
            previous_hash: self.saved_head.map_or([0; 32], |head| head.hash),
        }
    }
}
