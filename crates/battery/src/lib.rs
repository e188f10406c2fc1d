//! Battery model, SunSpec driver and SunSpec server.
