//! Serves the web dashboard's files. They hold no data: the page calls the API with its user's token.

use axum::{Router, http::header, routing::get};

/// Forbids inline and foreign code, as a second guard behind the page's use of text nodes only.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; \
                      form-action 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($path:literal $file:literal $kind:literal,)*) => {
        [$(($path, concat!($kind, "; charset=utf-8"), include_str!(concat!("../dashboard/", $file))),)*]
    };
}

/// The routes of the embedded files.
pub fn router() -> Router {
    let files = files![
        "/" "index.html" "text/html",
        "/ui/style.css" "style.css" "text/css",
        "/ui/main.js" "main.js" "text/javascript",
        "/ui/api.js" "api.js" "text/javascript",
        "/ui/dom.js" "dom.js" "text/javascript",
        "/ui/format.js" "format.js" "text/javascript",
        "/ui/overview.js" "overview.js" "text/javascript",
        "/ui/heatmap.js" "heatmap.js" "text/javascript",
        "/ui/job.js" "job.js" "text/javascript",
        "/ui/output.js" "output.js" "text/javascript",
        "/ui/chart.js" "chart.js" "text/javascript",
        "/ui/address.js" "address.js" "text/javascript",
        "/ui/morph.js" "morph.js" "text/javascript",
        "/ui/freshness.js" "freshness.js" "text/javascript",
        "/ui/events.js" "events.js" "text/javascript",
        "/ui/latency.js" "latency.js" "text/javascript",
        "/ui/capacity.js" "capacity.js" "text/javascript",
        "/ui/routes.js" "routes.js" "text/javascript",
        "/ui/versions.js" "versions.js" "text/javascript",
        "/ui/team.js" "team.js" "text/javascript",
        "/ui/calls.js" "calls.js" "text/javascript",
        "/ui/forecast.js" "forecast.js" "text/javascript",
        "/ui/savings.js" "savings.js" "text/javascript",
        "/ui/host.js" "host.js" "text/javascript",
    ];
    files.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}
