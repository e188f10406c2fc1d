//! The gateways' answers to one command, and the outcome that follows from them.

use super::{ClientError, GatewayClient};
use crate::api::{Acknowledgement, RefusalCode};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// A gateway whose component has the gateway majority has forwarded the command.
    Delivered,
    /// No gateway has accepted the command, and none will.
    Refused,
    /// A gateway has not answered, or has accepted the command without a majority.
    Unknown,
}

#[derive(Clone, Debug, Default)]
pub struct Receipt {
    pub sequence: u64,
    /// In the order of `ClientOptions::urls`. `None` while a gateway has not answered.
    pub replies: Vec<Option<Result<Acknowledgement, ClientError>>>,
    /// Whether a gateway may have accepted the command before it was signed again.
    pub has_unresolved_attempt: bool,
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

    pub fn has_refusal(&self, code: RefusalCode) -> bool {
        (self.replies.iter().flatten()).any(
            |reply| matches!(reply, Err(ClientError::Refused(refusal)) if refusal.code == code),
        )
    }

    pub fn get_outcome(&self) -> Outcome {
        let is_negative = |reply: &Option<Result<_, _>>| {
            matches!(
                reply,
                Some(Err(ClientError::Refused(_) | ClientError::Unreachable(_)))
            )
        };
        if self.is_delivered() {
            Outcome::Delivered
        } else if self.replies.iter().all(is_negative) && !self.has_unresolved_attempt {
            Outcome::Refused
        } else {
            Outcome::Unknown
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
