//! The owner's control socket in the data directory: one JSON line in, one JSON line out.

use crate::battery_report::BatteryReport;
use crate::owner_service::OwnerService;
use crate::settings::SettingsStore;
use crate::{OwnerSettings, SettingsChange};
use anyhow::{Context, Result, anyhow};
use nexbridge_dispatch::Device;
use nexbridge_membership::SiteStateHandle;
use nexbridge_node::{Runtime, RuntimeHandle};
use nexbridge_protocol::{Counters, Node};
use nexbridge_types::{Instant, Power};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const MAX_LINE_LENGTH: u64 = 65_536;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub enum Request {
    GetStatus,
    ChangeSettings(SettingsChange),
    ClearLatch,
}

#[derive(Serialize, Deserialize)]
pub struct LinkReport {
    pub peer: String,
    pub is_up: bool,
    pub round_trip_ms: u64,
    /// In bytes, while the path drops longer datagrams.
    pub max_datagram_length: Option<usize>,
}

/// It contains no charge level.
#[derive(Serialize, Deserialize)]
pub struct SiteStatus {
    pub site_id: String,
    pub manifest_revision: u64,
    /// Set while the release lacks the fleet's protocol level.
    pub outdated_reason: Option<String>,
    pub settings: OwnerSettings,
    /// Whether the site has handed its share to the others and can stop.
    pub is_handover_complete: bool,
    /// Whether, after that, the current readings show the battery idle.
    pub is_drain_complete: bool,
    pub is_in_service: bool,
    /// Whether the site's part of the mesh has the gateway majority that delivers the command.
    pub holds_command: bool,
    pub reachable_site_count: Option<u32>,
    pub fleet_site_count: u32,
    pub fleet_setpoint_w: Option<Power>,
    /// `None` while the battery does not answer.
    pub battery_power_w: Option<Power>,
    pub is_battery_operating: bool,
    pub battery: BatteryReport,
    pub is_commissioned: bool,
    pub links: Vec<LinkReport>,
    pub counters: Counters,
}

/// Sends a request to the site that runs on `data_directory`, and returns its status afterward.
pub fn send_request(data_directory: &Path, request: &Request) -> Result<SiteStatus> {
    // Every release takes `GetStatus`, so a site of another one is recognized before anything changes.
    if !matches!(request, Request::GetStatus) {
        fetch_status_fields::<SiteStatus>(data_directory)?;
    }
    exchange_request(data_directory, request)
}

/// Returns the fields of a [`SiteStatus`] that `T` has, which a site of another release may have too.
pub fn fetch_status_fields<T: DeserializeOwned>(data_directory: &Path) -> Result<T> {
    exchange_request(data_directory, &Request::GetStatus)
}

fn exchange_request<T: DeserializeOwned>(data_directory: &Path, request: &Request) -> Result<T> {
    let stream = (File::open(data_directory)
        .and_then(|directory| UnixStream::connect(build_socket_path(&directory))))
    .with_context(|| {
        format!(
            "no site is running on the data directory {}",
            data_directory.display()
        )
    })?;
    write_line(&stream, request)?;
    let status = read_line::<Result<serde_json::Value, String>>(&stream)
        .context("the site did not answer")?
        .map_err(|message| anyhow!(message))?;
    serde_json::from_value(status).with_context(|| {
        format!(
            "the site on the data directory {} runs another release than this command, {}, and nothing was changed; \
             restart the site with this release (SIGTERM drains it first), or use the command of its own release",
            data_directory.display(),
            env!("CARGO_PKG_VERSION")
        )
    })
}

/// Goes through the directory's descriptor, because a socket path may have only 107 bytes.
fn build_socket_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/control.sock", directory.as_raw_fd()).into()
}

fn write_line(mut stream: &UnixStream, value: &impl Serialize) -> Result<()> {
    Ok(stream.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}

fn read_line<T: DeserializeOwned>(stream: &UnixStream) -> Result<T> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE_LENGTH)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

pub(crate) struct ControlServer {
    pub data_directory: PathBuf,
    pub settings_store: SettingsStore,
    pub settings: OwnerSettings,
    pub runtime: RuntimeHandle,
    pub observer: OwnerService,
    pub membership: SiteStateHandle,
    /// Set on the node's thread once a shutdown drains the site, which no setting then undoes.
    pub is_stopping: Arc<AtomicBool>,
}

impl ControlServer {
    /// Serves requests on another thread, so that storing the settings never delays a round.
    /// `locked_directory` shows that no other site uses the socket file.
    pub fn start(mut self, runtime: &mut Runtime, locked_directory: &File) -> Result<()> {
        self.apply_settings()?;
        let path = build_socket_path(locked_directory);
        fs::remove_file(&path).ok();
        let listener = UnixListener::bind(&path).with_context(|| {
            format!(
                "cannot create control.sock in {}",
                self.data_directory.display()
            )
        })?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        Ok(runtime.serve_connections(listener, move |stream| {
            let response = read_line(&stream).and_then(|request| self.handle_request(request));
            write_line(&stream, &response.map_err(|error| format!("{error:#}"))).ok();
        })?)
    }

    fn handle_request(&mut self, request: Request) -> Result<SiteStatus> {
        match request {
            Request::GetStatus => {}
            Request::ChangeSettings(change) => {
                let settings = self.settings.apply_change(change);
                (self.settings_store).store_settings(&settings, &self.settings)?;
                self.settings = settings;
                self.apply_settings()?;
            }
            Request::ClearLatch => self.runtime.submit(|node, _| {
                log::info!("battery: the owner has cleared the latch and the learned limits");
                get_device(node).clear_latch();
            })?,
        }
        let (settings, observer) = (self.settings, self.observer.clone());
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        self.runtime.submit(move |node, now| {
            drop(sender.send(build_status(node, now, settings, &observer)))
        })?;
        Ok(receiver.recv_timeout(TIMEOUT)?)
    }

    fn apply_settings(&self) -> Result<()> {
        let mut settings = self.settings;
        let (membership, is_stopping) = (self.membership.clone(), self.is_stopping.clone());
        Ok(self.runtime.submit(move |node, _| {
            settings.is_drained |= is_stopping.load(Ordering::Relaxed);
            membership.set_drained(settings.is_drained);
            settings.apply(node);
        })?)
    }
}

pub(crate) fn get_device(node: &mut Node) -> &mut Device {
    let controller = node.get_controller_mut().expect("a site has a controller");
    controller.get_device_mut()
}

fn build_status(
    node: &mut Node,
    now: Instant,
    settings: OwnerSettings,
    observer: &OwnerService,
) -> SiteStatus {
    let observations = observer.get_observations();
    let links = node.get_link_statuses().into_iter().map(|link| LinkReport {
        peer: link.peer.to_string(),
        is_up: link.is_up,
        round_trip_ms: link.round_trip.as_millis() as u64,
        max_datagram_length: link.max_datagram_length,
    });
    let links = links.collect();
    let is_handover_complete =
        (node.get_controller_mut()).is_some_and(|controller| controller.is_drained());
    SiteStatus {
        is_handover_complete,
        is_drain_complete: is_handover_complete && get_device(node).has_stayed_idle(now),
        site_id: node.get_manifest().member.id.to_string(),
        manifest_revision: node.get_manifest().parameters.revision,
        outdated_reason: node.get_manifest().parameters.describe_outdated_release(),
        settings,
        is_in_service: observations.round.is_some_and(|round| round.is_in_service),
        holds_command: observations.round.is_some_and(|round| round.holds_command),
        reachable_site_count: observations.round.map(|round| round.site_count),
        fleet_site_count: node.get_manifest().parameters.site_count,
        fleet_setpoint_w: node.get_commanded_power(now),
        battery_power_w: observations.battery.map(|(power, _)| power),
        is_battery_operating: observations
            .battery
            .is_some_and(|(_, is_operating)| is_operating),
        links,
        battery: BatteryReport {
            condition: get_device(node).get_condition(now),
            ..observations.battery_report.unwrap_or_default()
        },
        is_commissioned: get_device(node).get_profile().is_some(),
        counters: node.get_counters(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn site_of_another_release_gets_no_change_and_the_error_names_the_remedy() {
        let directory = tempfile::tempdir().unwrap();
        let path = File::open(directory.path()).unwrap();
        let listener = UnixListener::bind(build_socket_path(&path)).unwrap();
        let site = std::thread::spawn(move || {
            let (stream, _) = listener.accept().unwrap();
            let request: Request = read_line(&stream).unwrap();
            write_line(&stream, &serde_json::json!({"Ok": {"site_id": "0"}})).unwrap();
            request
        });
        let error = send_request(directory.path(), &Request::ClearLatch)
            .err()
            .unwrap();
        assert!(
            error
                .to_string()
                .contains("restart the site with this release"),
            "{error:#}"
        );
        assert!(matches!(site.join().unwrap(), Request::GetStatus));
    }
}
