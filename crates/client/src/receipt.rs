//! The gateways' answers to one command, and the outcome that follows from them.

use super::{ClientError, GatewayClient, HoldEnd};
use nexbridge_api::{Acknowledgement, ActiveStop, Refusal, RefusalCode};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The command has reached the component that has the gateway majority.
    Delivered,
    /// No gateway has accepted the command, and none will.
    Refused,
    /// A gateway has not answered, or has accepted the command without a majority, or the client repeats it.
    Unknown,
}

/// The operator keys of the newest manifest revision that a client knows.
#[derive(Clone, Debug, Default)]
pub struct OperatorKeys {
    pub(super) revision: u64,
    /// In hexadecimal.
    pub(super) keys: Vec<String>,
}

impl OperatorKeys {
    /// Whether the cause of `refusal` is the command of a key whose removal that gateway has missed.
    fn is_caused_by_removed_key(&self, refusal: &Refusal) -> bool {
        (refusal.manifest_revision).is_some_and(|revision| revision < self.revision)
            && (refusal.superseding_key.as_deref())
                .is_some_and(|key| self.keys.iter().all(|other| other != key))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Receipt {
    pub sequence: u64,
    /// In the order of `ClientOptions::urls`. `None` while a gateway has not answered.
    pub replies: Vec<Option<Result<Acknowledgement, ClientError>>>,
    /// Whether a gateway may have accepted the command before it was signed again.
    pub has_unresolved_attempt: bool,
    /// Whether the client sends the command again even if no gateway accepts it now.
    pub is_repeated: bool,
    /// Whether this is a renewal of a command that a gateway has acknowledged.
    pub was_acknowledged: bool,
    /// By gateway index, the sequence of the first acknowledgement of the command or a renewal.
    pub first_sequences: BTreeMap<usize, u64>,
    /// The stops that a release names.
    pub named_stops: Vec<ActiveStop>,
    /// As of the newest reply.
    pub operator_keys: OperatorKeys,
}

impl Receipt {
    pub fn iter_acknowledgements(&self) -> impl Iterator<Item = &Acknowledgement> {
        self.replies.iter().flatten().flatten()
    }

    pub fn is_acknowledged(&self) -> bool {
        self.iter_acknowledgements().next().is_some()
    }

    pub fn is_delivered(&self) -> bool {
        self.iter_acknowledgements()
            .any(|acknowledgement| acknowledgement.holds_command)
    }

    fn iter_refusals(&self, code: RefusalCode) -> impl Iterator<Item = &Refusal> {
        (self.replies.iter().flatten()).filter_map(move |reply| match reply {
            Err(ClientError::Refused(refusal)) if refusal.code == code => Some(refusal),
            _ => None,
        })
    }

    pub fn has_refusal(&self, code: RefusalCode) -> bool {
        self.iter_refusals(code).next().is_some()
    }

    /// Whether a gateway has or may have accepted one of the requests.
    pub(super) fn may_be_accepted(&self) -> bool {
        use ClientError::{NotSent, Refused, Unreachable};
        self.has_unresolved_attempt
            || (self.replies.iter())
                .any(|reply| !matches!(reply, Some(Err(Refused(_) | Unreachable(_) | NotSent(_)))))
    }

    /// Returns why the setpoint must not be sent again.
    pub(super) fn find_hold_end(&self) -> Option<HoldEnd> {
        let is_accepted = self.was_acknowledged || self.is_acknowledged();
        let is_valid = |refusal: &Refusal, code| {
            refusal.code == code && !self.operator_keys.is_caused_by_removed_key(refusal)
        };
        // A gateway that is cut off may have missed the release of a stop that preceded the setpoint. Its stop is
        // the later command if it has taken this setpoint or a newer one before.
        let is_stopped = self.replies.iter().enumerate().any(|(index, reply)| {
            let Some(Err(ClientError::Refused(refusal))) = reply else {
                return false;
            };
            let first_sequence = self.first_sequences.get(&index).copied();
            let highest_rank = refusal.ticket.as_ref().map(|ticket| ticket.highest_rank);
            let is_stop_later = highest_rank >= first_sequence.or(self.sequence.checked_add(1));
            is_valid(refusal, RefusalCode::Stopped)
                && (is_stop_later
                    || !is_accepted
                    || (refusal.holds_command != Some(false) && !self.is_delivered()))
        });
        let is_superseded = [RefusalCode::StaleSequence, RefusalCode::ManualControl]
            .into_iter()
            .any(|code| {
                self.iter_refusals(code)
                    .any(|refusal| is_valid(refusal, code))
            });
        if is_stopped {
            Some(HoldEnd::Stopped)
        } else if is_superseded && !self.is_delivered() {
            Some(HoldEnd::Superseded)
        } else if self.has_refusal(RefusalCode::ExceedsRating) && !is_accepted {
            Some(HoldEnd::Refused)
        } else {
            None
        }
    }

    pub fn get_outcome(&self) -> Outcome {
        if self.is_delivered() {
            Outcome::Delivered
        } else if self.may_be_accepted() || (self.is_repeated && self.find_hold_end().is_none()) {
            Outcome::Unknown
        } else {
            Outcome::Refused
        }
    }

    /// Names the outcome, the gateways that have acknowledged the command, and why the others have not.
    pub fn describe_replies(&self, client: &GatewayClient) -> String {
        let names = self.iter_acknowledgements().map(|reply| &*reply.gateway);
        let names = names.collect::<Vec<_>>().join(", ");
        let mut parts = vec![match self.get_outcome() {
            Outcome::Delivered => format!("delivered, acknowledged by {names}"),
            Outcome::Refused => "REFUSED".into(),
            Outcome::Unknown if self.is_acknowledged() => format!(
                "OUTCOME UNKNOWN: acknowledged by {names}, but NOT DELIVERED unless a gateway majority returns"
            ),
            Outcome::Unknown if !self.may_be_accepted() => {
                "OUTCOME UNKNOWN: not accepted, and repeated during its hold".into()
            }
            Outcome::Unknown => "OUTCOME UNKNOWN".into(),
        }];
        // Gateways that fail for the same reason share a part.
        let mut failures: Vec<(Vec<&str>, String)> = Vec::new();
        for (index, reply) in self.replies.iter().enumerate() {
            let reason = match reply {
                Some(Ok(_)) => continue,
                Some(Err(error)) => error.to_string(),
                None => "no answer yet".into(),
            };
            match failures.iter_mut().find(|failure| failure.1 == reason) {
                Some((urls, _)) => urls.push(client.get_url(index)),
                None => failures.push((vec![client.get_url(index)], reason)),
            }
        }
        let failures = failures.into_iter();
        parts.extend(failures.map(|(urls, reason)| format!("{} {reason}", urls.join(", "))));
        parts.join("; ")
    }
}
