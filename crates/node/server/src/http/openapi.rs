//! The OpenAPI document, generated from the route table and the body types.

use schemars::{SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};
use tailbound_api::ErrorBody;

use super::{Access, Route};

/// Describes `routes` in OpenAPI 3.1.
pub fn document(routes: &[Route]) -> Value {
    let mut schemas = SchemaSettings::draft2020_12()
        .with(|settings| {
            settings.definitions_path = "/components/schemas".into();
            settings.meta_schema = None;
        })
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

fn operation(route: &Route, schemas: &mut SchemaGenerator) -> Value {
    let content = |schema| json!({"application/json": {"schema": schema}});
    let mut operation = json!({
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

fn parameters(route: &Route, schemas: &mut SchemaGenerator) -> Vec<Value> {
    let text = |name, place, description| {
        json!({"name": name, "in": place, "required": place == "path",
               "description": description, "schema": {"type": "string"}})
    };
    let mut parameters = Vec::new();
    if route.path.contains("{name}") {
        parameters.push(text("name", "path", "The name of the thing addressed."));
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
