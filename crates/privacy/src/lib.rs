//! Estimators that attack recorded link traffic.
