//! The clocks, tasks and requests on which the command path runs. The simulator supplies virtual ones.

use super::{ClientError, Endpoint, send_request};
use futures_util::future::BoxFuture;
use nexbridge_api::{Acknowledgement, Status};
use nexbridge_commands::MAX_COMMAND_AGE;
use nexbridge_types::{FleetTime, Instant};
use reqwest::{Method, header};
use std::sync::Arc;
use std::time::Duration;

/// This long after its `issued_at_ms`, no gateway accepts a setpoint, even with a clock that is slightly behind.
pub(super) const COMMAND_TIMEOUT: Duration =
    MAX_COMMAND_AGE.saturating_add(Duration::from_millis(500));

pub type Reply<T> = BoxFuture<'static, Result<T, ClientError>>;

/// The command path applies its own timeout to every reply.
pub trait Environment: Send + Sync {
    fn get_gateway_count(&self) -> usize;

    /// A monotonic clock that counts a suspend.
    fn read_clock(&self) -> Instant;

    fn read_wall_clock(&self) -> FleetTime;

    fn draw_random_number(&self) -> u64;

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;

    fn spawn_task(&self, task: BoxFuture<'static, ()>);

    fn fetch_status(&self, gateway_index: usize) -> Reply<Status>;

    /// `body` is JSON, and `source` is for the gateway's command log.
    fn post_command(
        &self,
        gateway_index: usize,
        path: &'static str,
        body: Vec<u8>,
        source: &str,
    ) -> Reply<Acknowledgement>;
}

/// It does not own the runtime, because a task of that runtime may drop it.
pub(super) struct HttpEnvironment {
    pub endpoints: Arc<[Endpoint]>,
    pub runtime: tokio::runtime::Handle,
    pub clock: fn() -> Instant,
}

impl Environment for HttpEnvironment {
    fn get_gateway_count(&self) -> usize {
        self.endpoints.len()
    }

    fn read_clock(&self) -> Instant {
        (self.clock)()
    }

    fn read_wall_clock(&self) -> FleetTime {
        nexbridge_node::read_wall_clock(None)
    }

    fn draw_random_number(&self) -> u64 {
        rand::random()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn fetch_status(&self, gateway_index: usize) -> Reply<Status> {
        let request = self.endpoints[gateway_index].build_request(Method::GET, "v1/status");
        Box::pin(send_request(request.timeout(COMMAND_TIMEOUT)))
    }

    fn post_command(
        &self,
        gateway_index: usize,
        path: &'static str,
        body: Vec<u8>,
        source: &str,
    ) -> Reply<Acknowledgement> {
        let request = (self.endpoints[gateway_index].build_request(Method::POST, path))
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, source)
            .timeout(COMMAND_TIMEOUT);
        Box::pin(send_request(request.body(body)))
    }
}
