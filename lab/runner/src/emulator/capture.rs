//! A pcap file of chosen links.

use anyhow::Context;
use etherparse::PacketBuilder;
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};
use std::collections::HashSet;
use std::fs::File;
use std::net::SocketAddrV4;
use std::path::Path;
use std::sync::Mutex;
use std::time::SystemTime;

const TIME_TO_LIVE: u8 = 64;

/// Records datagrams in both directions as they are sent, before loss and delay, with the relay
/// addresses of their endpoints. The two directions may be interleaved up to one tick out of order.
pub struct Capture {
    links: HashSet<(usize, usize)>,
    writer: Mutex<PcapWriter<File>>,
}

impl Capture {
    /// `links` holds pairs of node indexes.
    pub fn create(path: &Path, links: &[(usize, usize)]) -> anyhow::Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let header = PcapHeader {
            datalink: DataLink::RAW,
            ..PcapHeader::default()
        };
        Ok(Self {
            links: links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect(),
            writer: Mutex::new(PcapWriter::with_header(file, header)?),
        })
    }

    pub(super) fn includes_link(&self, source_index: usize, destination_index: usize) -> bool {
        self.links.contains(&(source_index, destination_index))
    }

    pub(super) fn write_datagram(
        &self,
        time: SystemTime,
        source: SocketAddrV4,
        destination: SocketAddrV4,
        payload: &[u8],
    ) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        PacketBuilder::ipv4(
            source.ip().octets(),
            destination.ip().octets(),
            TIME_TO_LIVE,
        )
        .udp(source.port(), destination.port())
        .write(&mut bytes, payload)?;
        let unix_time = time.duration_since(SystemTime::UNIX_EPOCH)?;
        let packet = PcapPacket::new(unix_time, bytes.len() as u32, &bytes);
        let mut writer = self.writer.lock().expect("no writer panics");
        (writer.write_packet(&packet)).context("cannot write the packet capture")?;
        Ok(())
    }
}
