//! The OpenAPI document, generated from the route table and the body types.

use schemars::{Schema, SchemaGenerator, generate::SchemaSettings, transform::RecursiveTransform};
use serde_json::{Map, Value, json};
use tailbound_api::ErrorBody;

use super::{Access, Route, scope::TEAM};

/// Describes `routes` in OpenAPI 3.1.
pub fn document(routes: &[Route]) -> Value {
    let mut schemas = SchemaSettings::draft2020_12()
        .with(|settings| {
            settings.definitions_path = "/components/schemas".into();
            settings.meta_schema = None;
        })
        .with_transform(RecursiveTransform(merge_constants))
        .into_generator();
    let mut paths = json!({});
    for route in routes {
        paths[route.path][route.method.as_str().to_lowercase()] = operation(route, &mut schemas);
    }
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Tailbound",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "CPU is in cores, memory in bytes and times in Unix seconds.",
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "schemas": schemas.take_definitions(true),
        },
    })
}

/// Turns a choice of documented constants into one `enum`. A generated client would try only the first.
fn merge_constants(schema: &mut Schema) {
    let constant = |choice: &Value| {
        let (name, meaning) = (choice["const"].as_str()?, choice["description"].as_str()?);
        Some((name.to_owned(), format!("\n- `{name}`: {meaning}")))
    };
    let choices = schema.get("oneOf").and_then(Value::as_array);
    let constants: Option<(Vec<_>, String)> =
        choices.and_then(|it| it.iter().map(constant).collect());
    let Some((names, meanings)) = constants else { return };
    let summary = schema.get("description").and_then(Value::as_str).unwrap_or_default();
    *schema = schemars::json_schema!({
        "type": "string", "enum": names, "description": format!("{summary}\n{meanings}"),
    });
}

fn operation(route: &Route, schemas: &mut SchemaGenerator) -> Value {
    let content = |schema| json!({"application/json": {"schema": schema}});
    let mut operation = json!({
        "operationId": operation_id(route),
        "summary": route.summary,
        "parameters": parameters(route, schemas),
        "responses": {
            "200": {"description": "Done."},
            "default": {
                "description": "504: the outcome is unknown. Any other status: not applied.",
                "content": content(schemas.subschema_for::<ErrorBody>()),
            },
        },
    });
    if let Some(answer) = route.answer {
        operation["responses"]["200"]["content"] = content(answer(schemas));
    }
    if let Some(body) = route.body {
        operation["requestBody"] = json!({"content": content(body(schemas))});
    }
    match route.access.role() {
        Some(role) => operation["x-role"] = json!(role),
        None => operation["security"] = json!([]),
    }
    operation
}

/// A name for generated clients: `GET /v1/jobs/{name}/why` is `get_job_why`.
fn operation_id(route: &Route) -> String {
    let path = route.path.trim_start_matches("/v1").replace("s/{name}", "");
    let words = path.split(|it: char| !it.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    words.fold(route.method.as_str().to_lowercase(), |id, word| format!("{id}_{word}"))
}

fn parameters(route: &Route, schemas: &mut SchemaGenerator) -> Vec<Value> {
    let text = |name, place, description| {
        json!({"name": name, "in": place, "required": place == "path",
               "description": description, "schema": {"type": "string"}})
    };
    let mut parameters = Vec::new();
    if route.path.contains("{name}") {
        parameters.push(text("name", "path", "The name of the thing addressed."));
    }
    if route.is_for_teams {
        let team = "The team that the request is about; by default the token's.";
        parameters.push(text(TEAM, "query", team));
    }
    if matches!(route.access, Access::Write(_)) {
        let key = "A repeat with the same key gets the first outcome, and is not applied again.";
        parameters.push(text("Idempotency-Key", "header", key));
        if route.path.starts_with("/v1/jobs/") {
            let version = "The version that the job must have; 0 if it must not exist.";
            parameters.push(text("If-Match", "header", version));
        }
    }
    let query = route.query.map(|query| query(schemas));
    let fields = query.as_ref().and_then(|query| query.get("properties")?.as_object());
    parameters.extend(fields.into_iter().flat_map(Map::iter).map(|(name, schema)| {
        json!({"name": name, "in": "query", "description": schema["description"], "schema": schema})
    }));
    parameters
}
