//! The link layer of one IEC 60870-5-104 connection, at the controlled station. It has no I/O.
//!
//! The sequence numbers belong to the connection, so they continue across STOPDT and STARTDT. The
//! parameters are the standard's defaults.

use nexbridge_types::Instant;
use std::collections::VecDeque;
use std::time::Duration;

const START_BYTE: u8 = 0x68;
const CONTROL_LENGTH: usize = 4;
const MAX_APDU_LENGTH: usize = 253;
const SEQUENCE_MODULUS: u16 = 1 << 15;
/// The parameter k.
const MAX_UNACKNOWLEDGED_COUNT: usize = 12;
/// The parameter t1.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(15);
/// The parameter t3.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_QUEUED_ASDU_COUNT: usize = 1024;

const SUPERVISORY: u8 = 0x01;
const STARTDT_ACT: u8 = 0x07;
const STARTDT_CON: u8 = 0x0b;
const STOPDT_ACT: u8 = 0x13;
const STOPDT_CON: u8 = 0x23;
const TESTFR_ACT: u8 = 0x43;
const TESTFR_CON: u8 = 0x83;

/// Each of these ends the connection.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum LinkError {
    #[error("the frame is not an IEC 104 APDU")]
    Malformed,
    #[error("an I-frame arrived while data transfer was stopped")]
    NotStarted,
    #[error("N(S) is {actual}, expected {expected}")]
    OutOfSequence { actual: u16, expected: u16 },
    #[error("N(R) is {0}, which acknowledges a frame that was not sent")]
    InvalidAcknowledgement(u16),
    #[error("a frame was not acknowledged within {ACKNOWLEDGEMENT_TIMEOUT:?}")]
    Timeout,
    #[error("{MAX_QUEUED_ASDU_COUNT} replies are waiting to be sent")]
    Overflow,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Transfer {
    Stopped,
    Started,
    /// STOPDT is confirmed once the master has acknowledged every frame.
    Stopping,
}

pub(super) struct ReceivedAsdu {
    pub bytes: Vec<u8>,
    /// When the oldest frame that the master had not received by then was sent.
    pub unacknowledged_since: Option<Instant>,
    /// When the newest frame that the master had received by then was sent.
    pub acknowledged_until: Option<Instant>,
}

pub(super) struct Link {
    transfer: Transfer,
    send_sequence: u16,
    receive_sequence: u16,
    is_acknowledgement_due: bool,
    /// When each unacknowledged I-frame was sent, oldest first.
    send_times: VecDeque<Instant>,
    acknowledged_until: Option<Instant>,
    received_at: Instant,
    test_sent_at: Option<Instant>,
    queued_asdus: VecDeque<Vec<u8>>,
    input: Vec<u8>,
    output: Vec<u8>,
    /// The number of STARTDT requests so far.
    pub start_count: u64,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            transfer: Transfer::Stopped,
            send_sequence: 0,
            receive_sequence: 0,
            is_acknowledgement_due: false,
            send_times: VecDeque::new(),
            acknowledged_until: None,
            received_at: now,
            test_sent_at: None,
            queued_asdus: VecDeque::new(),
            input: Vec::new(),
            output: Vec::new(),
            start_count: 0,
        }
    }

    /// Whether an ASDU would be sent at once.
    pub fn is_writable(&self) -> bool {
        self.transfer == Transfer::Started
            && self.send_times.len() + self.queued_asdus.len() < MAX_UNACKNOWLEDGED_COUNT
    }

    /// Returns the ASDUs that `bytes` complete.
    pub fn handle_bytes(
        &mut self,
        now: Instant,
        bytes: &[u8],
    ) -> Result<Vec<ReceivedAsdu>, LinkError> {
        self.input.extend(bytes);
        let mut asdus = Vec::new();
        while let [start, length, remainder @ ..] = &self.input[..] {
            let length = usize::from(*length);
            if *start != START_BYTE || !(CONTROL_LENGTH..=MAX_APDU_LENGTH).contains(&length) {
                return Err(LinkError::Malformed);
            } else if remainder.len() < length {
                break;
            }
            let frame: Vec<_> = self.input.drain(..2 + length).skip(2).collect();
            self.received_at = now;
            asdus.extend(self.handle_frame(&frame)?);
        }
        Ok(asdus)
    }

    fn handle_frame(&mut self, frame: &[u8]) -> Result<Option<ReceivedAsdu>, LinkError> {
        let (control, asdu) = frame.split_at(CONTROL_LENGTH);
        let read_sequence =
            |index: usize| u16::from_le_bytes([control[index], control[index + 1]]) >> 1;
        if control[0] & 1 == 0 {
            let (actual, expected) = (read_sequence(0), self.receive_sequence);
            if self.transfer != Transfer::Started {
                return Err(LinkError::NotStarted);
            } else if actual != expected {
                return Err(LinkError::OutOfSequence { actual, expected });
            }
            self.receive_sequence = (expected + 1) % SEQUENCE_MODULUS;
            self.is_acknowledgement_due = true;
            self.handle_acknowledgement(read_sequence(2))?;
            return Ok(Some(ReceivedAsdu {
                bytes: asdu.to_vec(),
                unacknowledged_since: self.send_times.front().copied(),
                acknowledged_until: self.acknowledged_until,
            }));
        }
        match control[0] {
            _ if !asdu.is_empty() => return Err(LinkError::Malformed),
            SUPERVISORY => self.handle_acknowledgement(read_sequence(2))?,
            STARTDT_ACT => {
                self.transfer = Transfer::Started;
                self.start_count += 1;
                self.write_unnumbered(STARTDT_CON);
            }
            STOPDT_ACT => self.transfer = Transfer::Stopping,
            TESTFR_ACT => self.write_unnumbered(TESTFR_CON),
            TESTFR_CON => self.test_sent_at = None,
            _ => return Err(LinkError::Malformed),
        }
        if self.transfer == Transfer::Stopping && self.send_times.is_empty() {
            self.transfer = Transfer::Stopped;
            self.write_due_acknowledgement();
            self.write_unnumbered(STOPDT_CON);
        }
        Ok(None)
    }

    fn handle_acknowledgement(&mut self, sequence: u16) -> Result<(), LinkError> {
        let remaining_count =
            usize::from(self.send_sequence.wrapping_sub(sequence) % SEQUENCE_MODULUS);
        let acknowledged_count = (self.send_times.len().checked_sub(remaining_count))
            .ok_or(LinkError::InvalidAcknowledgement(sequence))?;
        let newest = self.send_times.drain(..acknowledged_count).next_back();
        self.acknowledged_until = newest.or(self.acknowledged_until);
        Ok(())
    }

    /// While data transfer is stopped, `asdu` waits for the next STARTDT.
    pub fn queue_asdu(&mut self, asdu: Vec<u8>) {
        assert!(CONTROL_LENGTH + asdu.len() <= MAX_APDU_LENGTH);
        self.queued_asdus.push_back(asdu);
    }

    /// Returns the bytes to send. Call it after every input, and at least once a second.
    pub fn poll_output(&mut self, now: Instant) -> Result<Vec<u8>, LinkError> {
        let oldest_times = [self.send_times.front().copied(), self.test_sent_at];
        if (oldest_times.into_iter().flatten())
            .any(|sent_at| now - sent_at >= ACKNOWLEDGEMENT_TIMEOUT)
        {
            return Err(LinkError::Timeout);
        } else if self.queued_asdus.len() > MAX_QUEUED_ASDU_COUNT {
            return Err(LinkError::Overflow);
        }
        if self.test_sent_at.is_none() && now - self.received_at >= IDLE_TIMEOUT {
            self.test_sent_at = Some(now);
            self.write_unnumbered(TESTFR_ACT);
        }
        while self.transfer == Transfer::Started
            && self.send_times.len() < MAX_UNACKNOWLEDGED_COUNT
            && let Some(asdu) = self.queued_asdus.pop_front()
        {
            self.write_frame([self.send_sequence << 1, self.receive_sequence << 1], &asdu);
            self.send_sequence = (self.send_sequence + 1) % SEQUENCE_MODULUS;
            self.send_times.push_back(now);
            self.is_acknowledgement_due = false;
        }
        // Acknowledging at once satisfies every w and t2, and keeps the master's window open.
        self.write_due_acknowledgement();
        Ok(std::mem::take(&mut self.output))
    }

    fn write_due_acknowledgement(&mut self) {
        if std::mem::take(&mut self.is_acknowledgement_due) {
            self.write_frame([SUPERVISORY.into(), self.receive_sequence << 1], &[]);
        }
    }

    fn write_unnumbered(&mut self, function: u8) {
        self.write_frame([function.into(), 0], &[]);
    }

    fn write_frame(&mut self, control: [u16; 2], asdu: &[u8]) {
        self.output
            .extend([START_BYTE, (CONTROL_LENGTH + asdu.len()) as u8]);
        self.output
            .extend(control.iter().flat_map(|word| word.to_le_bytes()));
        self.output.extend(asdu);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(first: u16, second: u16, asdu: &[u8]) -> Vec<u8> {
        let header = [START_BYTE, 4 + asdu.len() as u8];
        [
            &header[..],
            &first.to_le_bytes(),
            &second.to_le_bytes(),
            asdu,
        ]
        .concat()
    }

    fn encode_unnumbered(function: u8) -> Vec<u8> {
        encode_frame(function.into(), 0, &[])
    }

    fn exchange_bytes(link: &mut Link, time_s: u64, bytes: &[u8]) -> Result<Vec<u8>, LinkError> {
        let now = Instant(time_s * 1_000_000);
        link.handle_bytes(now, bytes)?;
        link.poll_output(now)
    }

    #[test]
    fn stop_waits_for_acknowledgements_and_sequence_numbers_continue() {
        let mut link = Link::new(Instant(0));
        exchange_bytes(&mut link, 0, &encode_unnumbered(STARTDT_ACT)).unwrap();
        link.queue_asdu(vec![1]);
        assert_eq!(
            exchange_bytes(&mut link, 0, &[]),
            Ok(encode_frame(0, 0, &[1]))
        );
        let command_and_stop = [encode_frame(0, 0, &[9]), encode_unnumbered(STOPDT_ACT)].concat();
        assert_eq!(
            exchange_bytes(&mut link, 0, &command_and_stop),
            Ok(encode_frame(1, 2, &[]))
        );
        link.queue_asdu(vec![2]);
        let reply = exchange_bytes(&mut link, 0, &encode_frame(1, 2, &[]));
        assert_eq!(reply, Ok(encode_unnumbered(STOPDT_CON)));
        let reply = exchange_bytes(&mut link, 0, &encode_unnumbered(STARTDT_ACT));
        assert_eq!(
            reply,
            Ok([encode_unnumbered(STARTDT_CON), encode_frame(2, 2, &[2])].concat())
        );
    }

    #[test]
    fn standby_connection_stays_open_while_it_answers_tests() {
        let mut link = Link::new(Instant(0));
        for time_s in [20, 40, 60] {
            assert_eq!(exchange_bytes(&mut link, time_s - 1, &[]), Ok(Vec::new()));
            assert_eq!(
                exchange_bytes(&mut link, time_s, &[]),
                Ok(encode_unnumbered(TESTFR_ACT))
            );
            exchange_bytes(&mut link, time_s, &encode_unnumbered(TESTFR_CON)).unwrap();
        }
        exchange_bytes(&mut link, 80, &[]).unwrap();
        assert_eq!(exchange_bytes(&mut link, 95, &[]), Err(LinkError::Timeout));
    }

    #[test]
    fn window_holds_12_frames_and_sequence_numbers_wrap() {
        let mut link = Link::new(Instant(0));
        exchange_bytes(&mut link, 0, &encode_unnumbered(STARTDT_ACT)).unwrap();
        link.queue_asdu(vec![0]);
        for round in 0..3_000_u16 {
            (0..12).for_each(|_| link.queue_asdu(vec![0]));
            let sequence = round * 12 % SEQUENCE_MODULUS;
            let output =
                exchange_bytes(&mut link, 0, &encode_frame(1, sequence << 1, &[])).unwrap();
            assert_eq!(output.len(), 12 * 7);
            assert_eq!(output[..7], encode_frame(sequence << 1, 0, &[0]));
        }
    }

    #[test]
    fn protocol_violations_end_the_connection() {
        let out_of_sequence = LinkError::OutOfSequence {
            actual: 1,
            expected: 0,
        };
        for (is_started, bytes, expected_error) in [
            (false, encode_frame(0, 0, &[1]), LinkError::NotStarted),
            (true, encode_frame(2, 0, &[1]), out_of_sequence),
            (
                true,
                encode_frame(1, 2, &[]),
                LinkError::InvalidAcknowledgement(1),
            ),
            (true, b"GET /".to_vec(), LinkError::Malformed),
            (true, vec![START_BYTE, 3], LinkError::Malformed),
        ] {
            let mut link = Link::new(Instant(0));
            if is_started {
                exchange_bytes(&mut link, 0, &encode_unnumbered(STARTDT_ACT)).unwrap();
            }
            assert_eq!(exchange_bytes(&mut link, 0, &bytes), Err(expected_error));
        }
    }
}
