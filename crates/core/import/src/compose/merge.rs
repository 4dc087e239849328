//! Lays one Compose file or service over another.

use serde_json::{Map, Value};

/// Fields that may be a list of `name=value` or a table, and are merged by name.
const BY_NAME: [&str; 4] = ["environment", "labels", "depends_on", "networks"];
/// Lists that are replaced. The others are joined.
const WHOLE: [&str; 3] = ["command", "entrypoint", "test"];

pub(super) fn merge(base: &mut Value, over: Value) {
    let (Value::Object(base), Value::Object(over)) = (&mut *base, &over) else {
        return *base = over;
    };
    for (key, mut value) in over.clone() {
        let Some(old) = base.get_mut(&key).filter(|_| !WHOLE.contains(&&*key)) else {
            base.insert(key, value);
            continue;
        };
        if BY_NAME.contains(&&*key) {
            [&mut *old, &mut value].into_iter().for_each(make_table);
        }
        match (old, value) {
            (Value::Array(old), Value::Array(more)) => old.extend(more),
            (Value::Object(_), Value::Null) => {}
            (old, value) => merge(old, value),
        }
    }
}

fn make_table(value: &mut Value) {
    let Value::Array(items) = value else { return };
    let entry = |item: &Value| {
        let text = item.as_str()?;
        Some(
            text.split_once('=')
                .map_or((text.into(), Value::Null), |(name, it)| (name.into(), it.into())),
        )
    };
    if let Some(table) = items.iter().map(entry).collect::<Option<Map<_, _>>>() {
        *value = table.into();
    }
}
