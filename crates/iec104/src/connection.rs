//! Drives the link and the session of one TCP connection, and executes its commands.

use super::asdu::{Asdu, cause};
use super::link::Link;
use super::order::{Arrival, Pause};
use super::points::{Point, encode_points};
use super::session::{Action, Command, Session};
use super::{MAX_PAUSE, Station, TICK_PERIOD};
use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use nexbridge_api::quantity::format_quantity;
use nexbridge_client::{OperatorClient, Outcome, Receipt, Submission};
use nexbridge_node::{read_clock, read_wall_clock};
use nexbridge_types::Instant;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The ages are sent again if no status has arrived for this long, which just exceeds the poll period.
const AGE_UPDATE_PERIOD: Duration = Duration::from_millis(550);
/// The c104 client misses a reply that arrives before it has begun to wait, as one over loopback can.
const REPLY_DELAY: Duration = Duration::from_millis(1);
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// Only gateways that do not answer let this many accumulate. A master that exceeds it is disconnected,
/// because a command must never wait.
const MAX_PENDING_COMMAND_COUNT: usize = 128;

/// Returns when the master closes the connection. Its commands stay in force until their holds end.
pub(super) async fn serve_connection(
    station: &Station,
    mut stream: TcpStream,
    peer: SocketAddr,
    accepted_at: Instant,
) -> Result<()> {
    let operator = station
        .operator
        .with_source(&format!("nexbridge iec104 for {}", peer.ip()));
    let (mut link, mut session) = (Link::new(read_clock()), Session::new(&station.options));
    let mut snapshots = station.snapshots.subscribe();
    let mut confirmations = FuturesOrdered::new();
    // As of the `start_count` of the link, so that each STARTDT, as in a switchover, sends every point.
    let mut sent_points: (u64, Vec<Point>) = (0, Vec::new());
    let mut buffer = [0; 2048];
    let (mut active_at, mut ages_updated_at) = (accepted_at, accepted_at);
    let mut newest_pause = Pause::default();
    loop {
        let mut received_length = 0;
        tokio::select! {
            length = stream.read(&mut buffer) => match length? {
                0 => return Ok(()),
                length => received_length = length,
            },
            Some(replies) = confirmations.next() => queue_asdus(&mut link, replies),
            _ = snapshots.changed() => {}
            () = tokio::time::sleep(TICK_PERIOD.min(ages_updated_at + AGE_UPDATE_PERIOD - active_at)) => {}
        }
        let now = read_clock();
        let pause = now - std::mem::replace(&mut active_at, now);
        ensure!(pause <= MAX_PAUSE, "the station was paused for {pause:.1?}");
        let waiting_since = newest_pause.record_interval(now - pause..now);

        let snapshot = snapshots.borrow_and_update().clone();
        for asdu in link.handle_bytes(now, &buffer[..received_length])? {
            let request =
                Asdu::decode(&asdu.bytes).context("an ASDU is shorter than its header")?;
            let wall_time_ms = read_wall_clock(None).0 as i64;
            session.stall = now - asdu.unacknowledged_since.unwrap_or(now);
            let mut given_at = waiting_since;
            let mut hold = station.options.hold;
            let is_activation = session.is_activation(&request);
            let mut action =
                session.handle_request(now, wall_time_ms, request, &snapshot.list_points(now));
            if let Action::Execute(Command::Setpoint(_) | Command::Offset(_), request) = &action {
                let arrival = Arrival {
                    peer,
                    received_at: now,
                    tag: session.find_time_tag(now, wall_time_ms, request),
                    unacknowledged_since: asdu.unacknowledged_since,
                    acknowledged_until: asdu.acknowledged_until,
                };
                let hold_start = given_at;
                given_at = given_at.min(arrival.estimate_given_at());
                // A master that reads late looks like a stalled one. That must not shorten its holds.
                let hold_start =
                    (arrival.tag).map_or(hold_start, |tag| tag.given_at.min(hold_start));
                hold += hold_start - given_at;
                if !station.admit_setpoint(arrival) {
                    let reply = request.build_reply(cause::ACTIVATION_CONFIRMATION, true);
                    action = Action::Refuse(
                        reply,
                        "another connection has sent a newer setpoint".into(),
                    );
                }
            }
            match action {
                Action::Reply(replies) => queue_asdus(&mut link, replies),
                Action::Refuse(reply, reason) => {
                    log::warn!("refused a request from {peer}: {reason}");
                    station.metrics.invalid_requests.inc();
                    if is_activation {
                        station.count_command(Some(Outcome::Refused));
                    }
                    link.queue_asdu(reply.encode());
                }
                Action::Execute(command, request) => {
                    confirmations.push_back(execute_command(
                        station, &operator, command, given_at, hold, request,
                    ));
                    ensure!(
                        confirmations.len() <= MAX_PENDING_COMMAND_COUNT,
                        "{MAX_PENDING_COMMAND_COUNT} commands are waiting for the gateways"
                    );
                }
            }
        }
        if snapshot.exchange.end > ages_updated_at
            || now - ages_updated_at >= AGE_UPDATE_PERIOD
            || sent_points.0 != link.start_count
        {
            ages_updated_at = now;
        }
        if link.is_writable() {
            let points = snapshot.list_points(ages_updated_at);
            let is_sent =
                |point: &Point| sent_points.0 == link.start_count && sent_points.1.contains(point);
            let changed: Vec<_> = points
                .iter()
                .filter(|point| !is_sent(point))
                .cloned()
                .collect();
            let common_address = station.options.common_address;
            queue_asdus(
                &mut link,
                encode_points(&changed, cause::SPONTANEOUS, 0, common_address),
            );
            sent_points = (link.start_count, points);
        }
        let output = link.poll_output(now)?;
        if received_length > 0 && confirmations.is_empty() && !output.is_empty() {
            tokio::time::sleep(REPLY_DELAY).await;
        }
        (tokio::time::timeout(WRITE_TIMEOUT, stream.write_all(&output)).await)
            .context("the master does not read")??;
    }
}

fn queue_asdus(link: &mut Link, asdus: Vec<Asdu>) {
    asdus.iter().for_each(|asdu| link.queue_asdu(asdu.encode()));
}

/// Sends `command` at once. It then runs without the connection, and the future gives its replies.
fn execute_command(
    station: &Station,
    operator: &OperatorClient,
    command: Command,
    given_at: Instant,
    hold: Duration,
    request: Asdu,
) -> impl Future<Output = Vec<Asdu>> + use<> {
    let (mut submission, hold, name) = match command {
        Command::Stop => (operator.submit_stop(), None, "stop".into()),
        Command::Setpoint(power) | Command::Offset(power) => {
            let operator = operator.with_offsets(matches!(command, Command::Offset(_)));
            let hold = operator.start_delayed_hold(power, hold, given_at);
            (
                hold.submission.clone(),
                Some(hold),
                format_quantity(power.0, "W"),
            )
        }
    };
    let (client, metrics) = (operator.get_client().clone(), station.metrics.clone());
    let (snapshots, number) = (station.snapshots.clone(), station.count_command(None));
    let set_outcome = move |outcome| {
        snapshots.send_modify(|snapshot| {
            if snapshot.command_count == number {
                snapshot.outcome = Some(outcome);
            }
        });
    };
    let task = tokio::spawn(async move {
        let receipt = submission.receive_receipt().await;
        let outcome = receipt.get_outcome();
        let level = if outcome == Outcome::Delivered {
            log::Level::Debug
        } else {
            log::Level::Warn
        };
        log::log!(level, "{name}: {}", receipt.describe_replies(&client));
        metrics.count_outcome(outcome);
        set_outcome(outcome);
        // A command that is confirmed negatively is never renewed.
        if let Some(hold) = hold.filter(|_| receipt.is_acknowledged()) {
            tokio::spawn(hold.renew_until_end(move |renewal: Submission| {
                if renewal.get_receipt().is_delivered() {
                    set_outcome(Outcome::Delivered);
                }
            }));
        }
        build_confirmations(&request, &receipt)
    });
    async { task.await.expect("the command's task does not panic") }
}

/// The confirmation says whether a gateway has accepted the command, and the termination whether the
/// fleet has received it.
fn build_confirmations(request: &Asdu, receipt: &Receipt) -> Vec<Asdu> {
    let mut replies =
        vec![request.build_reply(cause::ACTIVATION_CONFIRMATION, !receipt.is_acknowledged())];
    if receipt.is_acknowledged() {
        replies.push(request.build_reply(cause::ACTIVATION_TERMINATION, !receipt.is_delivered()));
    }
    replies
}
