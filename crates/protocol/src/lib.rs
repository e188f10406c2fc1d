//! Encrypted links, rounds and setpoint flooding, free of I/O.
