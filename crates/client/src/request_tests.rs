//! Base URLs and history exports against a scripted gateway.

use super::*;
use axum::body::Body;
use axum::routing::get;
use futures_util::stream;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

fn start_gateway(runtime: &Runtime, router: axum::Router, path_prefix: &str) -> GatewayClient {
    let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
    let url = format!("http://{}{path_prefix}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, router).into_future());
    let options = ClientOptions {
        urls: vec![url],
        ..ClientOptions::default()
    };
    GatewayClient {
        export_idle_timeout: IDLE_TIMEOUT,
        ..GatewayClient::new(&options).unwrap()
    }
}

#[test]
fn path_prefix_of_the_base_url_is_kept() {
    let runtime = Runtime::new().unwrap();
    let get_status = async || axum::Json(Status::default());
    let router = axum::Router::new().route("/fleets/north/v1/status", get(get_status));
    for path_prefix in ["/fleets/north/", "/fleets/north"] {
        let outcome = start_gateway(&runtime, router.clone(), path_prefix).fetch_best_status();
        assert!(outcome.is_ok(), "{path_prefix}: {outcome:?}");
    }
}

#[test]
fn export_from_a_paused_gateway_fails_after_its_last_complete_row() {
    let runtime = Runtime::new().unwrap();
    // The gateway resumes long after the idle timeout.
    let pause = || tokio::time::sleep(IDLE_TIMEOUT * 3);
    let pause_in_body = get(async move || {
        let chunks = stream::iter(["time,power\n1,", "10\n2,2"]).chain(stream::once(async move {
            pause().await;
            "0\n"
        }));
        Body::from_stream(chunks.map(std::io::Result::Ok))
    });
    for (route, expected_output) in [(pause_in_body, "time,power\n1,10\n"), (get(pause), "")] {
        let router = axum::Router::new().route("/v1/history.csv", route);
        let (client, mut output) = (start_gateway(&runtime, router, ""), Vec::new());
        let outcome = client.export_history(0, HistoryTable::Power, 0..1, &mut output);
        assert!(outcome.unwrap_err().to_string().contains("no data for"));
        assert_eq!(String::from_utf8(output).unwrap(), expected_output);
    }
}
