//! The options with which a command reaches the gateways and signs its requests.

use anyhow::{Context, Result, ensure};
use nexbridge_api::Status;
use nexbridge_client::{ClientOptions, GatewayClient, OperatorClient};
use nexbridge_fleet::files::read_fleet_parameters;
use nexbridge_fleet::{FleetDirectory, read_secret_key};
use nexbridge_gateway::server::{URL_FILE_NAME, read_access_token};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{FleetParameters, NodeId};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// The fleet directory
    #[arg(
        long,
        value_name = "DIRECTORY",
        env = "NEXBRIDGE_FLEET",
        default_value = "fleet"
    )]
    pub fleet: PathBuf,
    /// The gateways' base URLs [default: the gateways that have run from the fleet directory]
    #[arg(
        long = "url",
        value_name = "URL",
        env = "NEXBRIDGE_URLS",
        value_delimiter = ','
    )]
    pub urls: Vec<String>,
    /// A file with the gateways' access token
    #[arg(long, value_name = "FILE", env = "NEXBRIDGE_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// PEM certificates to trust besides the public authorities
    #[arg(long, value_name = "FILE", env = "NEXBRIDGE_CA_FILE")]
    ca_file: Option<PathBuf>,
}

impl ConnectionArguments {
    pub fn create_client(&self) -> Result<GatewayClient> {
        let read_certificates = |path: &PathBuf| {
            fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        Ok(GatewayClient::new(&ClientOptions {
            urls: if self.urls.is_empty() {
                self.find_local_urls()?
            } else {
                self.urls.clone()
            },
            access_token: self
                .token_file
                .as_deref()
                .map(read_access_token)
                .transpose()?,
            ca_certificates: self.ca_file.as_ref().map(read_certificates).transpose()?,
        })?)
    }

    /// Returns the index and the status of the gateway that describes the fleet best.
    pub fn select_gateway(&self) -> Result<(GatewayClient, usize, Status)> {
        let client = self.create_client()?;
        let (index, status) = client.fetch_best_status()?;
        ensure!(
            !self.urls.is_empty()
                || status.fleet_id == hex::encode(self.read_parameters()?.fleet_id),
            "the gateway at {} belongs to another fleet than `{}`",
            client.get_url(index),
            self.fleet.display()
        );
        Ok((client, index, status))
    }

    pub fn read_parameters(&self) -> Result<FleetParameters> {
        read_fleet_parameters(&FleetDirectory::new(&self.fleet).get_manifest_path())
    }

    fn find_local_urls(&self) -> Result<Vec<String>> {
        let directory = FleetDirectory::new(&self.fleet);
        let urls: Vec<_> = (0..MAX_GATEWAY_COUNT)
            .map(|index| {
                directory
                    .get_data_path(NodeId::from_gateway_index(index))
                    .join(URL_FILE_NAME)
            })
            .filter_map(|path| {
                Some(
                    fs::read_to_string(path)
                        .ok()?
                        .strip_suffix('\n')?
                        .to_owned(),
                )
            })
            .collect();
        ensure!(
            !urls.is_empty(),
            "no gateway has run from the fleet directory `{}`; start the fleet, or pass --fleet or --url",
            self.fleet.display()
        );
        Ok(urls)
    }
}

/// The options of the commands that sign setpoints and stops.
#[derive(clap::Args)]
pub struct OperatorArguments {
    #[command(flatten)]
    pub connection: ConnectionArguments,
    /// The operator's secret key [default: operator.key in the fleet directory]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl OperatorArguments {
    pub fn create_operator(&self) -> Result<(OperatorClient, FleetParameters)> {
        let client = self.connection.create_client()?;
        let parameters = self.connection.read_parameters()?;
        Ok((
            OperatorClient::new(client, self.read_secret()?, &parameters),
            parameters,
        ))
    }

    pub fn read_secret(&self) -> Result<nexbridge_types::SecretKey> {
        let default_path = FleetDirectory::new(&self.connection.fleet).get_operator_key_path();
        read_secret_key(self.key.as_ref().unwrap_or(&default_path))
    }
}

pub const MAX_HOLD: Duration = Duration::from_secs(366 * 86_400);

/// A number without a unit is in seconds.
pub fn parse_hold(text: &str) -> Result<Duration> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(
        (Duration::from_secs(1)..=MAX_HOLD).contains(&duration),
        "expected 1 second to 366 days"
    );
    Ok(duration)
}
