//! A few nodes on an in-memory network that the tests control datagram by datagram.

mod fleet_time;
mod leases;
mod levels;
mod links;
mod local_use;
mod loss_series;
mod masks;
mod network;
mod paths;
mod probes;
mod pruning;
mod ratio;
mod rounds;
mod setpoints;
mod streams;
