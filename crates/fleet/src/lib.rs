//! Fleet creation, topology checks, manifest updates and process launch.
