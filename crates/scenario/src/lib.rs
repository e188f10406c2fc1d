//! Scenario input, traces, promise checkers and reports.
