//! Masked push-sum epochs over integer lanes.
