//! The verdicts that commissioning reports.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckKind {
    Precondition,
    Sign,
    Scaling,
    Response,
    RevertTimer,
    Meter,
}

/// The result of one check, with the values that decided it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Check {
    pub kind: CheckKind,
    pub is_passed: bool,
    pub detail: String,
}

impl CheckKind {
    /// Returns the check, as an error if it failed.
    pub(super) fn evaluate(self, is_passed: bool, detail: String) -> Result<Check, Check> {
        let check = Check {
            kind: self,
            is_passed,
            detail,
        };
        if is_passed { Ok(check) } else { Err(check) }
    }

    pub(super) fn build_failure(self, detail: impl Into<String>) -> Check {
        Check {
            kind: self,
            is_passed: false,
            detail: detail.into(),
        }
    }
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self.kind {
            CheckKind::Precondition => "precondition",
            CheckKind::Sign => "sign",
            CheckKind::Scaling => "scaling",
            CheckKind::Response => "response",
            CheckKind::RevertTimer => "revert timer",
            CheckKind::Meter => "meter",
        };
        let verdict = if self.is_passed { "PASS" } else { "FAIL" };
        write!(formatter, "{verdict} {name}: {}", self.detail)
    }
}
