//! The paths of SQL over HTTP.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{Method, Uri, Version, request::Parts};
use axum::routing::{delete, get, post};
use axum::{Extension, Router, response::Response};
use futures::future::BoxFuture;

use super::{Endpoint, Sql, diagnosis, overview, probe, replays};
use crate::api::Caller;
use crate::bounds::LOOP_BYTES_MAX;
use crate::http::request::Params;

const VOLUMES: &str = "/v1/volumes/";
/// What may follow the volume's name. A JavaScript client drops the last part of a URL that lacks its
/// final slash. It also refuses a query, so the option is a part of the path.
const BASES: [&str; 5] = ["/sql", "/sql/unsaved", "", "/at/{at}/sql", "/at/{at}"];
const ENDS: [(&str, Endpoint); 3] = [
    ("/v3/pipeline", Endpoint::Pipeline),
    ("/v2/pipeline", Endpoint::Pipeline),
    ("/v3/cursor", Endpoint::Cursor),
];

/// What a request's path asks for.
#[derive(Clone, Copy)]
pub struct Route {
    pub(super) endpoint: Endpoint,
    pub shows_unsaved: bool,
    pub may_drop_stream: bool,
}

impl Route {
    fn of(base: &str, (end, endpoint): (&str, Endpoint)) -> Self {
        // Go's client speaks version 2. Its pool closes streams, and ignores that answer.
        let may_drop_stream = end.starts_with("/v2");
        Self { endpoint, shows_unsaved: base.ends_with("unsaved"), may_drop_stream }
    }
}

/// A request for SQL whose path needs no decoding, and has no value but its volume. It goes past the
/// router, which would cost as much as a short statement.
pub struct Usual(Route, Params);

impl Usual {
    pub fn of(head: &Parts) -> Option<Self> {
        let is_plain = head.method == Method::POST && head.uri.query().is_none();
        let path = head.uri.path().strip_prefix(VOLUMES).filter(|_| is_plain)?;
        let (volume, rest) = path.split_at(path.find('/').filter(|at| *at > 0)?);
        let (base, end) = ENDS.iter().find_map(|end| Some((rest.strip_suffix(end.0)?, *end)))?;
        let is_usual = BASES.contains(&base) && !base.contains('{') && !volume.contains('%');
        is_usual.then(|| Self(Route::of(base, end), Params::of_volume(volume)))
    }

    pub fn serve(self, sql: Arc<Sql>, caller: Caller, body: Body) -> BoxFuture<'static, Response> {
        Box::pin(sql.serve(self.0, caller, self.1, body))
    }
}

/// The volume that a path names, unchecked.
pub fn volume_in(uri: &Uri) -> Option<&str> {
    uri.path().strip_prefix(VOLUMES)?.split('/').next()
}

pub fn runs_sql(head: &Parts) -> bool {
    let is_endpoint = ENDS.iter().any(|(end, _)| head.uri.path().ends_with(end));
    head.method == Method::POST && volume_in(&head.uri).is_some() && is_endpoint
}

pub fn is_pipeline(request: &Request) -> bool {
    let path = request.uri().path();
    request.method() == Method::POST && path.starts_with(VOLUMES) && path.ends_with("/pipeline")
}

/// Whether a request may begin on the loop. In HTTP/2, it would bring its connection's other streams.
pub fn suits_loop(request: &Request) -> bool {
    let is_short = request.body().size_hint().exact().is_some_and(|it| it <= LOOP_BYTES_MAX as u64);
    is_short && request.version() < Version::HTTP_2 && is_pipeline(request)
}

pub fn router(sql: Arc<Sql>) -> Router {
    let mut router = Router::new();
    for base in BASES {
        let path = |end| format!("{VOLUMES}{{volume}}{base}{end}");
        router = router.route(&path("/v2"), get(())).route(&path("/v3"), get(()));
        for end in ENDS {
            let route = Route::of(base, end);
            let answer = move |State(sql): State<Arc<Sql>>, Extension(caller), params, body| {
                // Or each layer around it would copy this large future.
                Box::pin(sql.serve(route, caller, params, body))
            };
            router = router.route(&path(end.0), post(answer));
        }
    }
    router
        .route("/v1/probe", get(probe::answer))
        .route("/v1/volumes/{volume}/replay", get(replays::check))
        .route("/v1/status/volumes", get(overview::report))
        .route("/v1/volumes/{volume}/status", get(diagnosis::report))
        .route("/v1/volumes/{volume}/transactions/{id}", delete(diagnosis::end_transaction))
        .with_state(sql)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_path_that_needs_no_decoding_goes_past_the_router() {
        let options = |rest: &str| {
            let request = Request::post(format!("{VOLUMES}{rest}")).body(()).unwrap();
            let Usual(route, params) = Usual::of(&request.into_parts().0)?;
            assert_eq!(params.in_path("volume"), Some("a"));
            Some((route.shows_unsaved, route.may_drop_stream))
        };
        assert_eq!(options("a/sql/v3/pipeline"), Some((false, false)));
        assert_eq!(options("a/v2/pipeline"), Some((false, true)));
        assert_eq!(options("a/sql/unsaved/v3/cursor"), Some((true, false)));
        for other in ["%61/sql", "", "a/at/7/sql", "a/at/{at}", "a/b/sql", "a/unsaved"] {
            assert_eq!(options(&format!("{other}/v3/pipeline")), None, "{other}");
        }
        assert_eq!(options("a/sql/v3/pipeline?lsn=1"), None);
    }
}
