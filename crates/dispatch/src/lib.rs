//! Offer curves that split a fleet setpoint and balance charge.
