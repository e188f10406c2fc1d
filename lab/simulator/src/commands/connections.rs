//! The clients' requests, from their arrival at a gateway until its answer. A gateway serves a request even
//! if its client has given up.

use super::executor::{ReplySender, Request, SentRequest};
use crate::Simulation;
use crate::clock::NEVER;
use crate::host::requests::ProcessState;
use nexbridge_api::Acknowledgement;
use nexbridge_client::ClientError;
use nexbridge_gateway::view::PendingAnswer;
use nexbridge_types::{Instant, NodeId};
use std::time::Duration;

/// Less than the shortest time for which a plan keeps a process dead, so no request outlives its process.
const POLL_PERIOD: Duration = Duration::from_millis(10);

enum Stage {
    InTransit(Request),
    /// In the socket of a paused process.
    Queued(Request),
    Accepted(PendingAnswer, ReplySender<Acknowledgement>),
}

struct Connection {
    gateway_id: NodeId,
    poll_at: Instant,
    stage: Stage,
}

#[derive(Default)]
pub struct Connections(Vec<Connection>);

impl Connections {
    pub fn add_requests(&mut self, requests: Vec<SentRequest>) {
        self.0.extend(requests.into_iter().map(|sent| Connection {
            gateway_id: sent.gateway_id,
            poll_at: sent.arrives_at,
            stage: Stage::InTransit(sent.request),
        }));
    }

    pub fn get_next_deadline(&self) -> Instant {
        let deadlines = self.0.iter().map(|connection| connection.poll_at);
        deadlines.min().unwrap_or(NEVER)
    }

    pub fn serve_requests(&mut self, simulation: &mut Simulation) {
        let now = simulation.get_time().0;
        let due = Vec::from_iter(
            self.0
                .extract_if(.., |connection| connection.poll_at <= now),
        );
        for connection in due {
            let gateway_id = connection.gateway_id;
            let stage = advance_connection(simulation, connection);
            self.0.extend(stage.map(|stage| Connection {
                gateway_id,
                poll_at: now + POLL_PERIOD,
                stage,
            }));
        }
    }
}

/// Returns `None` once the connection has ended.
fn advance_connection(simulation: &mut Simulation, connection: Connection) -> Option<Stage> {
    use ProcessState::{Dead, Paused, Running};
    let (id, time) = (connection.gateway_id, simulation.get_time());
    simulation.update_host(id, |host, _| {
        match (connection.stage, host.get_process_state()) {
            (Stage::InTransit(request), Dead) => {
                let error = ClientError::Unreachable("connection refused".into());
                match request {
                    Request::Status(sender) => drop(sender.send(Err(error))),
                    Request::Command { sender, .. } => drop(sender.send(Err(error))),
                }
            }
            (_, Dead) => {}
            (Stage::InTransit(request), Paused) => return Some(Stage::Queued(request)),
            (stage, Paused) => return Some(stage),
            (Stage::InTransit(request) | Stage::Queued(request), Running) => match request {
                Request::Status(sender) => drop(sender.send(Ok(host.fetch_status(time.0)?))),
                Request::Command { path, body, sender } => {
                    match host.submit_command(time, path, &body) {
                        Ok(pending) => return Some(Stage::Accepted(pending, sender)),
                        Err(refusal) => drop(sender.send(Err(ClientError::Refused(refusal)))),
                    }
                }
            },
            (Stage::Accepted(pending, sender), Running) => match host.poll_answer(time.0, &pending)
            {
                Some(acknowledgement) => drop(sender.send(Ok(acknowledgement))),
                None => return Some(Stage::Accepted(pending, sender)),
            },
        }
        None
    })
}
