//! Takes other teams out of an answer, after its handler has built it.
//!
//! The answer is walked beside its schema, so this holds for every route and field, also those to
//! come. An entry that is about another team's job, secret or name is left out of its list, and other
//! teams' jobs lose their names in explanations, unless a file of this team calls them. What users wrote themselves is never changed.

use std::{cell::OnceCell, collections::BTreeSet, sync::Arc};

use axum::{
    Json,
    body::to_bytes,
    http::header,
    response::{IntoResponse, Response},
};
use schemars::SchemaGenerator;
use serde_json::{Map, Value};
use tailbound_api::ErrorBody;
use tailbound_ledger::{EventKind, Ledger};
use tailbound_model::JobKey;

use super::{ApiError, ApiResult, Route, Scope, aside};

/// Fields that hold a task's output, or values from a job's file.
const VERBATIM: [&str; 8] = ["stdout", "stderr", "text", "from", "to", "path", "labels", "changes"];
/// Screened in a few tenths of a millisecond.
const SMALL_ANSWER: usize = 16 << 10;

/// The schemas of one route's answers.
pub struct Screen {
    answer: Option<Value>,
    error: Value,
    definitions: Map<String, Value>,
}

impl Screen {
    pub fn of(route: &Route) -> Arc<Self> {
        let mut schemas = SchemaGenerator::default();
        Arc::new(Self {
            answer: route.answer.map(|answer| answer(&mut schemas).into()),
            error: schemas.subschema_for::<ErrorBody>().into(),
            definitions: schemas.take_definitions(true),
        })
    }

    /// `response` as the team of the request is to see it.
    pub async fn apply(
        self: Arc<Self>,
        ledger: Ledger,
        scope: Scope,
        response: Response,
    ) -> ApiResult<Response> {
        let is_success = response.status().is_success();
        if is_success && self.answer.is_none() {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.map_err(ApiError::internal)?;
        head.headers.remove(header::CONTENT_LENGTH);
        let is_small = body.len() <= SMALL_ANSWER;
        let screen = move || {
            let mut body = serde_json::from_slice(&body).map_err(ApiError::internal)?;
            let (definitions, known) = (&self.definitions, OnceCell::new());
            let walk = Walk { definitions, ledger: &ledger, scope: &scope, known };
            let schema = self.answer.as_ref().filter(|_| is_success).unwrap_or(&self.error);
            match walk.keeps(schema, &mut body) {
                true => Ok((head, Json(body)).into_response()),
                false => Err(ApiError::forbidden("that belongs to another team")),
            }
        };
        if is_small { screen() } else { aside(screen).await }
    }
}

struct Walk<'a> {
    definitions: &'a Map<String, Value>,
    ledger: &'a Ledger,
    scope: &'a Scope,
    /// The jobs that the team's own files name.
    known: OnceCell<BTreeSet<String>>,
}

impl Walk<'_> {
    /// Screens `value`, and returns false if the whole of it is another team's.
    fn keeps(&self, schema: &Value, value: &mut Value) -> bool {
        if let Some(name) = schema["$ref"].as_str().and_then(|path| path.rsplit('/').next()) {
            return match (name, value.as_str()) {
                ("TeamName", Some(team)) => self.scope.shows(team),
                ("JobKey" | "SecretKey", Some(key)) => self.scope.shows(JobKey::team_of(key)),
                _ => self.keeps(&self.definitions[name], value),
            };
        }
        let choices =
            ["anyOf", "oneOf", "allOf"].into_iter().filter_map(|it| schema[it].as_array());
        if !choices.flatten().all(|choice| self.keeps(choice, value)) {
            return false;
        }
        match value {
            Value::Array(items) if schema["items"].is_object() => {
                items.retain_mut(|item| self.keeps(&schema["items"], item));
            }
            Value::Object(fields) => {
                // Its reason is the command that was typed.
                let is_exec = fields.get("kind").is_some_and(|it| it == EventKind::Exec.name());
                return fields
                    .iter_mut()
                    .filter(|(name, _)| !(is_exec && *name == "reason"))
                    .all(|(name, value)| self.keeps_field(schema, name, value));
            }
            Value::String(text) if text.contains('/') => {
                if let Some(team) = self.scope.own() {
                    let known = || self.known.get_or_init(|| self.ledger.named_by(team.as_str()));
                    *text = self.ledger.as_told_to(team.as_str(), |it| known().contains(it), text);
                }
            }
            _ => {}
        }
        true
    }

    /// An object is about its `job`, and about whatever it cannot do without.
    fn keeps_field(&self, object: &Value, name: &str, value: &mut Value) -> bool {
        let schema = object["properties"].get(name).unwrap_or(&object["additionalProperties"]);
        if !schema.is_object() || VERBATIM.contains(&name) || self.keeps(schema, value) {
            return true;
        }
        *value = Value::Null;
        let mut required = object["required"].as_array().into_iter().flatten();
        name != "job" && !required.any(|field| field == name)
    }
}
