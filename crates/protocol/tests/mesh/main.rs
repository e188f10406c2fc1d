//! A few nodes on an in-memory network that the tests control datagram by datagram.

mod links;
mod network;
mod rounds;
mod setpoints;
