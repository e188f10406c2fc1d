//! The dashboard's files, embedded in the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
/// Path, content type and content.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html", include_str!("../../dashboard/index.html")),
    (
        "/dashboard.css",
        "text/css",
        include_str!("../../dashboard/dashboard.css"),
    ),
    (
        "/dashboard.js",
        "text/javascript",
        include_str!("../../dashboard/dashboard.js"),
    ),
    (
        "/chart.js",
        "text/javascript",
        include_str!("../../dashboard/chart.js"),
    ),
    (
        "/format.js",
        "text/javascript",
        include_str!("../../dashboard/format.js"),
    ),
    (
        "/mesh.js",
        "text/javascript",
        include_str!("../../dashboard/mesh.js"),
    ),
    (
        "/poll.js",
        "text/javascript",
        include_str!("../../dashboard/poll.js"),
    ),
    (
        "/status.js",
        "text/javascript",
        include_str!("../../dashboard/status.js"),
    ),
    (
        "/zones.js",
        "text/javascript",
        include_str!("../../dashboard/zones.js"),
    ),
];

pub(super) fn build_dashboard_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS
        .iter()
        .fold(Router::new(), |router, &(path, content_type, content)| {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, content)))
        })
}
