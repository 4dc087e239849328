//! One row of the route table, from which both the router and the OpenAPI document are built.

use std::sync::Arc;

use axum::{
    Router,
    handler::Handler,
    http::{Method, StatusCode, Uri},
    middleware,
    response::Response,
    routing::{MethodFilter, MethodRouter, on},
};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use tailbound_api::Role;

use super::{ApiError, preflight};
use crate::replica::Replica;

const OF_A_JOB: &str = "/v1/jobs/{name}";

type SchemaOf = fn(&mut SchemaGenerator) -> Schema;

/// Who may call a route, and which server answers it.
#[derive(Clone, Copy)]
pub enum Access {
    /// Anyone; no quorum is needed.
    Open,
    /// As `Read`, but without a quorum it is answered from what this replica has applied.
    Local(Role),
    /// Answered by any replica, after it has confirmed the quorum and caught up.
    Read(Role),
    /// As `Read`, but answered by the leader, whose measurements would decide the write.
    Rehearsal(Role),
    /// Committed by the leader.
    Write(Role),
}

impl Access {
    /// The least role that may call the route.
    pub fn role(self) -> Option<Role> {
        match self {
            Self::Open => None,
            Self::Local(role) | Self::Read(role) | Self::Rehearsal(role) | Self::Write(role) => {
                Some(role)
            }
        }
    }
}

/// A handler with its access rule and its description.
pub struct Route {
    pub request: &'static str,
    pub method: Method,
    pub path: &'static str,
    pub access: Access,
    /// Whether a token that is confined to a team may call it.
    pub is_for_teams: bool,
    /// Whether it is answered while the servers wait for their relays.
    pub mends_relays: bool,
    pub summary: &'static str,
    pub query: Option<SchemaOf>,
    pub body: Option<SchemaOf>,
    pub answer: Option<SchemaOf>,
    handler: MethodRouter<Arc<Replica>>,
}

impl Route {
    /// `request` is a method and a path, such as `GET /v1/jobs/{name}`.
    pub fn new<T: 'static>(
        request: &'static str,
        access: Access,
        handler: impl Handler<T, Arc<Replica>>,
    ) -> Self {
        let (method, path) = request.split_once(' ').expect("a method, a space and a path");
        let method: Method = method.parse().expect("a method");
        let handler = on(MethodFilter::try_from(method.clone()).expect("a known method"), handler);
        Self {
            request,
            method,
            path,
            access,
            is_for_teams: path.starts_with(OF_A_JOB),
            mends_relays: false,
            summary: "",
            query: None,
            body: None,
            answer: None,
            handler,
        }
    }

    /// Opens it to tokens that are confined to a team. Its writes are checked, and an answer with a
    /// schema is screened. Its handler must keep any other answer to the caller's `Scope`.
    pub fn for_teams(self) -> Self {
        Self { is_for_teams: true, ..self }
    }

    pub fn mends_relays(self) -> Self {
        Self { mends_relays: true, ..self }
    }

    /// Whether its path names one job.
    pub fn is_of_a_job(&self) -> bool {
        self.path.starts_with(OF_A_JOB)
    }

    pub fn summary(self, summary: &'static str) -> Self {
        Self { summary, ..self }
    }

    pub fn query<T: JsonSchema>(self) -> Self {
        Self { query: Some(T::json_schema), ..self }
    }

    pub fn body<T: JsonSchema>(self) -> Self {
        Self { body: Some(SchemaGenerator::subschema_for::<T>), ..self }
    }

    pub fn answer<T: JsonSchema>(self) -> Self {
        Self { answer: Some(SchemaGenerator::subschema_for::<T>), ..self }
    }
}

/// Puts each route behind its preflight.
pub fn router(routes: Vec<Route>, replica: &Arc<Replica>) -> Router {
    let checked = routes.into_iter().fold(Router::new(), |router, route| {
        let preflight = preflight::Preflight::new(replica, &route);
        let layer = middleware::from_fn_with_state(Arc::new(preflight), preflight::pass);
        router.route(route.path, route.handler.route_layer(layer))
    });
    checked.fallback(no_route).method_not_allowed_fallback(no_method).with_state(replica.clone())
}

async fn no_route(uri: Uri) -> Response {
    let message = format!("there is no route {}; GET /v1/openapi.json lists them", uri.path());
    ApiError::new(StatusCode::NOT_FOUND, "no_route", message).closing()
}

async fn no_method(method: Method, uri: Uri) -> Response {
    let message =
        format!("{} does not take {method}; use a method in the Allow header", uri.path());
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", message).closing()
}
