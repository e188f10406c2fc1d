//! `nexbridge iec104` against a master that sends what a library would not.
//! `tests/python/test_iec104.py` tests it against lib60870.

use crate::harness::{TestFleet, send_signal, wait_until};
use nexbridge_fleet::ProcessSet;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

const STARTDT_ACT: u8 = 0x07;
const STARTDT_CON: u8 = 0x0b;
const STOPDT_ACT: u8 = 0x13;
const STOPDT_CON: u8 = 0x23;
const SETPOINT_TYPE: u8 = 50;
const CONFIRMATION: u8 = 7;
const TERMINATION: u8 = 10;
const NEGATIVE_CONFIRMATION: u8 = 0x47;

struct Master {
    stream: TcpStream,
    send_sequence: u16,
    receive_sequence: u16,
    /// The cause and the power in MW of each reply to a setpoint.
    replies: Vec<(u8, f32)>,
}

impl Master {
    fn open_connection(address: &str) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(Duration::from_secs(60)))?;
        Ok(Self {
            stream,
            send_sequence: 0,
            receive_sequence: 0,
            replies: Vec::new(),
        })
    }

    fn connect(address: &str) -> io::Result<Self> {
        let mut master = Self::open_connection(address)?;
        master.exchange_function(STARTDT_ACT, STARTDT_CON)?;
        Ok(master)
    }

    fn send_function(&mut self, function: u8) -> io::Result<()> {
        self.stream.write_all(&[0x68, 4, function, 0, 0, 0])
    }

    fn exchange_function(&mut self, request: u8, confirmation: u8) -> io::Result<()> {
        self.send_function(request)?;
        while self.receive_frame()? != confirmation {}
        Ok(())
    }

    fn send_setpoint(&mut self, power_mw: f32) {
        let sequences =
            [self.send_sequence, self.receive_sequence].map(|number| (number << 1).to_le_bytes());
        let header = [SETPOINT_TYPE, 1, 6, 0, 1, 0, 1, 0, 0];
        let frame = [
            &[0x68, 18],
            sequences.as_flattened(),
            &header,
            &power_mw.to_le_bytes(),
            &[0],
        ]
        .concat();
        self.stream.write_all(&frame).unwrap();
        self.send_sequence += 1;
    }

    /// Checks and acknowledges an I-frame. Returns the first control byte.
    fn receive_frame(&mut self) -> io::Result<u8> {
        let mut header = [0; 2];
        self.stream.read_exact(&mut header)?;
        let mut frame = vec![0; header[1].into()];
        self.stream.read_exact(&mut frame)?;
        if frame[0] & 1 == 0 {
            assert_eq!(frame[..2], (self.receive_sequence << 1).to_le_bytes());
            self.receive_sequence += 1;
            let [low, high] = (self.receive_sequence << 1).to_le_bytes();
            self.stream.write_all(&[0x68, 4, 1, 0, low, high])?;
            if frame[4] == SETPOINT_TYPE {
                (self.replies).push((
                    frame[6],
                    f32::from_le_bytes(frame[13..17].try_into().unwrap()),
                ));
            }
        }
        Ok(frame[0])
    }

    fn wait_for_reply(&mut self, cause: u8, power_mw: f32) {
        while !self.replies.contains(&(cause, power_mw)) {
            self.receive_frame().unwrap();
        }
    }
}

fn start_station(fleet: &TestFleet) -> (ProcessSet<&'static str>, String) {
    let port = fleet.first_port;
    let address = format!("127.0.0.1:{}", port + 20);
    let arguments = format!("iec104 --listen {address} --url http://127.0.0.1:{port} --hold 10min");
    let mut processes = ProcessSet::new().unwrap();
    (processes.spawn("station", fleet.build_command(&arguments))).unwrap();
    (processes, address)
}

fn wait_for_master(address: &str) -> Master {
    let mut master = None;
    wait_until("the station takes a connection", || {
        master = Master::connect(address).ok();
        master.is_some()
    });
    master.unwrap()
}

#[test]
fn station_serves_16_connections_and_reuses_the_permit_of_a_closed_one() {
    let fleet = TestFleet::create(5, "");
    let (_processes, address) = start_station(&fleet);
    let mut masters = Vec::from_iter((0..16).map(|_| wait_for_master(&address)));
    assert!(Master::connect(&address).is_err());
    masters.pop();
    wait_for_master(&address);
}

#[test]
fn newest_command_wins_and_none_runs_late_or_after_a_negative_confirmation() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    let (processes, address) = start_station(&fleet);
    let mut master = wait_for_master(&address);
    (0..19).for_each(|_| master.send_setpoint(9.0));
    master.send_setpoint(0.0);
    master.wait_for_reply(TERMINATION, 0.0);
    let confirmations = master.replies.iter().filter(|reply| reply.0 != TERMINATION);
    assert_eq!(confirmations.count(), 20);
    assert_eq!(fleet.wait_for_power(0).commanded_w, 0);

    // STOPDT is confirmed while the gateway has not answered, and the reply follows the next STARTDT.
    fleet.send_signal("g0", "STOP");
    master.send_setpoint(3.0);
    master.exchange_function(STOPDT_ACT, STOPDT_CON).unwrap();
    master.exchange_function(STARTDT_ACT, STARTDT_CON).unwrap();
    master.wait_for_reply(NEGATIVE_CONFIRMATION, 3.0);
    fleet.send_signal("g0", "CONT");
    assert_eq!(
        fleet
            .wait_for_status("g0 has resumed", |_| true)
            .commanded_w,
        0
    );

    // A command that waited in the socket of a paused station is discarded with its connection.
    let station_id = processes.get_process_id(&"station").unwrap();
    send_signal("STOP", station_id);
    master.send_setpoint(4.0);
    // So is one on a connection that was made during the pause.
    let mut waiting_master = Master::open_connection(&address).unwrap();
    waiting_master.send_function(STARTDT_ACT).unwrap();
    waiting_master.send_setpoint(4.0);
    std::thread::sleep(Duration::from_secs(4));
    send_signal("CONT", station_id);
    while master.receive_frame().is_ok() {}
    assert!(waiting_master.receive_frame().is_err());
    let mut master = wait_for_master(&address);
    master.send_setpoint(1.0);
    master.wait_for_reply(CONFIRMATION, 1.0);
    fleet.wait_for_power(1_000_000);
    let commands = fleet.run("history commands");
    let is_late = |line: &&str| line.contains(",3000000,") || line.contains(",4000000,");
    assert!(
        commands
            .lines()
            .filter(is_late)
            .all(|line| line.ends_with("stale_time")),
        "{commands}"
    );
}
