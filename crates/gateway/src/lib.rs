//! HTTP API, dashboard, metrics and operator clients.
