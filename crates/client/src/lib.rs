//! Blocking clients of the HTTP API. Do not call them from an asynchronous task.

mod baseline;
mod environment;
mod gateway_reports;
mod hold;
mod issuer;
mod limits;
mod operator;
mod orders;
mod receipt;
#[cfg(test)]
mod request_tests;
mod settlement;
#[cfg(test)]
mod tests;
mod transmission;

pub use baseline::{BaselineEdit, UnverifiedBaselineError, edit_baseline};
pub use environment::{Environment, Reply};
pub use hold::{Hold, HoldEnd, RENEWAL_INTERVAL};
pub use limits::{LimitClient, LimitSigner, select_replaced_limits};
pub use operator::{OperatorClient, Submission};
pub use receipt::{OperatorKeys, Outcome, Receipt};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nexbridge_api::{
    Event, HistoryTable, ManifestReceipt, OutageList, Refusal, Status, get_variant_name,
    is_loopback_host,
};
use reqwest::{Certificate, Method, RequestBuilder, Url};
use serde::de::DeserializeOwned;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Runtime;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MANIFEST_UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
const EXPORT_TIMEOUT: Duration = Duration::from_secs(3_600);
/// For the response head of an export, and for each chunk of its body.
const EXPORT_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct ClientOptions {
    /// Base URLs, such as `http://127.0.0.1:8470`.
    pub urls: Vec<String>,
    pub access_token: Option<String>,
    /// PEM certificates to trust besides the public authorities.
    pub ca_certificates: Option<Vec<u8>>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{0}")]
    InvalidOptions(String),
    /// The request was never sent.
    #[error("cannot connect: {0}")]
    Unreachable(String),
    #[error("not sent: {0}")]
    NotSent(&'static str),
    /// The gateway may have acted on the request.
    #[error("no answer: {0}")]
    Transport(String),
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("no gateway answered: {0}")]
    NoGateway(String),
}

fn describe_root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error
        .source()
        .map_or_else(|| error.to_string(), describe_root_cause)
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_connect() {
            Self::Unreachable(describe_root_cause(&error))
        } else {
            Self::Transport(describe_root_cause(&error))
        }
    }
}

/// One gateway and its pool of persistent connections.
#[derive(Clone)]
struct Endpoint {
    http: reqwest::Client,
    url: Url,
    access_token: Option<String>,
}

impl Endpoint {
    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = self
            .url
            .join(path)
            .expect("API paths are valid relative URLs");
        let request = self.http.request(method, url);
        match &self.access_token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        send_request(self.build_request(Method::GET, path)).await
    }
}

async fn send_request<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, ClientError> {
    Ok(fetch_response(request).await?.json().await?)
}

/// Each reply comes with its gateway's index. The requests outlive the result, which keeps their
/// connections in the pool.
fn spawn_requests<F: Future<Output: Send> + Send + 'static>(
    gateway_count: usize,
    send: impl Fn(usize) -> F,
) -> FuturesUnordered<tokio::task::JoinHandle<(usize, F::Output)>> {
    let spawn_request = |index| {
        let request = send(index);
        tokio::spawn(async move { (index, request.await) })
    };
    (0..gateway_count).map(spawn_request).collect()
}

async fn fetch_response(request: RequestBuilder) -> Result<reqwest::Response, ClientError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    Err(response.json().await.map_or_else(
        |_| ClientError::Transport(format!("HTTP status {status}")),
        ClientError::Refused,
    ))
}

fn parse_base_url(text: &str, has_access_token: bool) -> Result<Url, ClientError> {
    let mut url = (Url::parse(text).ok())
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| {
            ClientError::InvalidOptions(format!(
                "gateway URL `{text}` is not of the form http://HOST:PORT or https://HOST:PORT"
            ))
        })?;
    if has_access_token && url.scheme() == "http" && !url.host_str().is_some_and(is_loopback_host) {
        return Err(ClientError::InvalidOptions(format!(
            "gateway URL `{text}` would send the access token unencrypted; use https"
        )));
    }
    // `Url::join` replaces a last segment that has no trailing slash.
    url.set_path(&format!("{}/", url.path().trim_end_matches('/')));
    Ok(url)
}

/// Connections to all gateways of a fleet. Clones share them.
#[derive(Clone)]
pub struct GatewayClient {
    runtime: Arc<Runtime>,
    endpoints: Arc<[Endpoint]>,
    export_idle_timeout: Duration,
}

impl GatewayClient {
    /// Validates `options`. It opens no connection, so the gateways need not be running yet.
    pub fn new(options: &ClientOptions) -> Result<Self, ClientError> {
        if options.urls.is_empty() {
            return Err(ClientError::InvalidOptions(
                "the list of gateway URLs is empty".into(),
            ));
        }
        let build_error = |error: &(dyn std::error::Error + 'static)| {
            ClientError::InvalidOptions(format!(
                "cannot create the HTTP client: {}",
                describe_root_cause(error)
            ))
        };
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .timeout(REQUEST_TIMEOUT);
        let pem = options.ca_certificates.as_deref().unwrap_or_default();
        for certificate in Certificate::from_pem_bundle(pem).map_err(|error| build_error(&error))? {
            builder = builder.add_root_certificate(certificate);
        }
        let http = builder.build().map_err(|error| build_error(&error))?;
        let endpoints = (options.urls.iter())
            .map(|text| {
                Ok(Endpoint {
                    http: http.clone(),
                    url: parse_base_url(text, options.access_token.is_some())?,
                    access_token: options.access_token.clone(),
                })
            })
            .collect::<Result<_, ClientError>>()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .map_err(|error| build_error(&error))?;
        Ok(Self {
            runtime: Arc::new(runtime),
            endpoints,
            export_idle_timeout: EXPORT_IDLE_TIMEOUT,
        })
    }

    /// The runtime of the client's requests, on which a hold or a station can run too.
    pub fn get_runtime(&self) -> &tokio::runtime::Handle {
        self.runtime.handle()
    }

    pub fn get_gateway_count(&self) -> usize {
        self.endpoints.len()
    }

    pub fn get_url(&self, gateway_index: usize) -> &str {
        self.endpoints[gateway_index].url.as_str()
    }

    /// Returns every gateway's status, in the order of `ClientOptions::urls`. A paused gateway
    /// delays the call by the request timeout of 2 s.
    pub fn fetch_all_statuses(&self) -> Vec<Result<Status, ClientError>> {
        let requests = self
            .endpoints
            .iter()
            .map(|endpoint| endpoint.fetch_json("v1/status"));
        self.runtime
            .block_on(futures_util::future::join_all(requests))
    }

    /// Returns the index and status of the first gateway that answers and holds the command. If
    /// none does, it returns the choice of [`Status::select_best`].
    pub fn fetch_best_status(&self) -> Result<(usize, Status), ClientError> {
        self.runtime.block_on(self.select_best_status(|index| {
            let endpoint = self.endpoints[index].clone();
            async move { endpoint.fetch_json("v1/status").await }
        }))
    }

    async fn select_best_status<F>(
        &self,
        request_status: impl Fn(usize) -> F,
    ) -> Result<(usize, Status), ClientError>
    where
        F: Future<Output = Result<Status, ClientError>> + Send + 'static,
    {
        let mut replies = spawn_requests(self.endpoints.len(), request_status);
        let (mut statuses, mut failures) = (Vec::new(), Vec::new());
        while let Some(Ok((index, reply))) = replies.next().await {
            match reply {
                Ok(status) if status.holds_command => return Ok((index, status)),
                Ok(status) => statuses.push((index, status)),
                Err(error) => failures.push(format!("{} ({error})", self.get_url(index))),
            }
        }
        let (indexes, statuses): (Vec<_>, Vec<_>) = statuses.into_iter().unzip();
        Status::select_best(&statuses)
            .map(|(position, status)| (indexes[position], status))
            .ok_or_else(|| ClientError::NoGateway(failures.join(", ")))
    }

    pub fn fetch_outages(&self, gateway_index: usize) -> Result<OutageList, ClientError> {
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json("v1/outages"))
    }

    /// Lists at most `limit` links and as many sites.
    pub fn fetch_zones(
        &self,
        gateway_index: usize,
    ) -> Result<nexbridge_api::zone::ZoneList, ClientError> {
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json("v1/zones"))
    }

    pub fn fetch_mesh(
        &self,
        gateway_index: usize,
        limit: usize,
    ) -> Result<nexbridge_api::mesh::MeshStatus, ClientError> {
        let path = format!("v1/mesh?limit={limit}");
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json(&path))
    }

    pub fn fetch_releases(
        &self,
        gateway_index: usize,
    ) -> Result<nexbridge_api::releases::ReleaseList, ClientError> {
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json("v1/releases"))
    }

    /// Returns the newest `limit` stored events, oldest first.
    pub fn fetch_events(
        &self,
        gateway_index: usize,
        limit: usize,
    ) -> Result<Vec<Event>, ClientError> {
        let path = format!("v1/events/history?limit={limit}");
        self.runtime
            .block_on(self.endpoints[gateway_index].fetch_json(&path))
    }

    /// Writes the rows of `table` whose times are in `range_ms` as CSV. A failure leaves no partial line.
    pub fn export_history(
        &self,
        gateway_index: usize,
        table: HistoryTable,
        range_ms: Range<i64>,
        output: &mut impl std::io::Write,
    ) -> anyhow::Result<()> {
        let (table, Range { start, end }) = (get_variant_name(table), range_ms);
        let path = format!("v1/history.csv?table={table}&from_ms={start}&to_ms={end}");
        let request = self.endpoints[gateway_index].build_request(Method::GET, &path);
        self.runtime.block_on(async {
            let response = fetch_response(request.timeout(EXPORT_TIMEOUT));
            let mut response = self.limit_idle_time(response).await??;
            let mut pending = Vec::new();
            while let Some(chunk) =
                (self.limit_idle_time(response.chunk()).await?).map_err(ClientError::from)?
            {
                pending.extend_from_slice(&chunk);
                if let Some(index) = pending.iter().rposition(|byte| *byte == b'\n') {
                    output.write_all(pending.drain(..=index).as_slice())?;
                }
            }
            output.write_all(&pending)?;
            Ok(output.flush()?)
        })
    }

    async fn limit_idle_time<T>(&self, read: impl Future<Output = T>) -> Result<T, ClientError> {
        let timeout = self.export_idle_timeout;
        (tokio::time::timeout(timeout, read).await)
            .map_err(|_| ClientError::Transport(format!("no data for {timeout:?}")))
    }

    /// Submits an encoded manifest update and returns the newest revision that the gateway has stored.
    pub fn submit_manifest_update(
        &self,
        gateway_index: usize,
        update: &[u8],
    ) -> Result<u64, ClientError> {
        let request = self.endpoints[gateway_index]
            .build_request(Method::POST, "v1/manifest-updates")
            .header(reqwest::header::CONTENT_TYPE, "application/octet-stream")
            .timeout(MANIFEST_UPDATE_TIMEOUT)
            .body(update.to_vec());
        let receipt: ManifestReceipt = self.runtime.block_on(send_request(request))?;
        Ok(receipt.revision)
    }
}
