//! Verdicts, as `report.json` holds them and as a terminal shows them.

use super::{FAULT_COST_RULES, Figures};
use serde::Serialize;
use std::fmt;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Verdict {
    Pass,
    Fail,
    /// The run contains no case to which the rule applies, or recorded stalls excuse most of them.
    NotApplicable,
}

/// One testable statement of a promise. It passes only after at least one successful check.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Rule {
    pub name: &'static str,
    pub verdict: Verdict,
    /// The first violation, or why the rule does not apply. Empty for a pass.
    pub reason: String,
    pub check_count: u64,
    pub violation_count: u64,
    /// The first five violations.
    pub violations: Vec<String>,
    /// The start and end of each period with violations, for the rules that check power, charge or status.
    pub failing_periods_s: Vec<(f64, f64)>,
}

impl Rule {
    pub(super) fn new(name: &'static str, not_applicable_reason: &str) -> Self {
        Self {
            name,
            verdict: Verdict::NotApplicable,
            reason: not_applicable_reason.to_owned(),
            check_count: 0,
            violation_count: 0,
            violations: Vec::new(),
            failing_periods_s: Vec::new(),
        }
    }

    pub fn is_fault_cost(&self) -> bool {
        FAULT_COST_RULES.contains(&self.name)
    }

    /// Like `expect`, for a condition that concerns the time from `start_s` to `end_s`.
    pub(super) fn expect_during(
        &mut self,
        (start_s, end_s): (f64, f64),
        condition: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        const MAX_MERGED_GAP_S: f64 = 1.5;
        self.expect(condition, describe_violation);
        match self.failing_periods_s.last_mut() {
            _ if condition => {}
            Some(last) if (last.0..=last.1 + MAX_MERGED_GAP_S).contains(&start_s) => {
                last.1 = last.1.max(end_s)
            }
            _ => self.failing_periods_s.push((start_s, end_s)),
        }
    }

    pub(super) fn expect(&mut self, condition: bool, describe_violation: impl FnOnce() -> String) {
        self.check_count += 1;
        if !condition {
            self.violation_count += 1;
            self.verdict = Verdict::Fail;
            if self.violations.len() < MAX_EXAMPLE_COUNT {
                self.violations.push(describe_violation());
                self.reason.clone_from(&self.violations[0]);
            }
        } else if self.verdict == Verdict::NotApplicable {
            self.verdict = Verdict::Pass;
            self.reason.clear();
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Promise {
    pub id: &'static str,
    pub name: &'static str,
    pub verdict: Verdict,
    /// The reason of the rule that determines the verdict. Empty for a pass.
    pub reason: String,
    pub rules: Vec<Rule>,
}

impl Promise {
    /// Passes if no rule fails and one of the first `primary_rule_count` rules passes.
    pub(super) fn new(
        id: &'static str,
        name: &'static str,
        rules: Vec<Rule>,
        primary_rule_count: usize,
    ) -> Self {
        let failed = rules.iter().find(|rule| rule.verdict == Verdict::Fail);
        let passed = rules[..primary_rule_count]
            .iter()
            .find(|rule| rule.verdict == Verdict::Pass);
        let Rule {
            verdict, reason, ..
        } = failed.or(passed).unwrap_or(&rules[0]).clone();
        Self {
            id,
            name,
            verdict,
            reason,
            rules,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub site_count: usize,
    pub duration_s: f64,
    pub promises: Vec<Promise>,
    pub figures: Figures,
}

impl Report {
    pub fn has_failure(&self) -> bool {
        self.promises
            .iter()
            .any(|promise| promise.verdict == Verdict::Fail)
    }

    /// Whether a rule other than [`FAULT_COST_RULES`] fails.
    pub fn has_failure_besides_fault_cost(&self) -> bool {
        (self.iterate_rules()).any(|rule| rule.verdict == Verdict::Fail && !rule.is_fault_cost())
    }

    pub fn iterate_rules(&self) -> impl Iterator<Item = &Rule> + Clone {
        self.promises.iter().flat_map(|promise| &promise.rules)
    }

    pub fn find_rule(&self, name: &str) -> Option<&Rule> {
        self.iterate_rules().find(|rule| rule.name == name)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Promise {
            id,
            name,
            verdict,
            reason,
            rules,
        } in &self.promises
        {
            write!(formatter, "{id} {name:<11} {verdict}")?;
            if *verdict == Verdict::NotApplicable {
                write!(formatter, ": {reason}")?;
            }
            writeln!(formatter)?;
            for rule in rules.iter().filter(|rule| rule.verdict == Verdict::Fail) {
                let Rule {
                    name,
                    violation_count,
                    check_count,
                    reason,
                    ..
                } = rule;
                writeln!(
                    formatter,
                    "   {name} ({violation_count} of {check_count} checks): {reason}"
                )?;
            }
        }
        for (label, value) in self.figures.format_rows() {
            write!(formatter, "\n{label:<40} {value}")?;
        }
        Ok(())
    }
}
