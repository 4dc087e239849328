//! An old value as a tree of named fields, which can be edited before today's type reads it.

pub use ciborium::Value;
use serde::{Serialize, de::DeserializeOwned};

/// Why old data cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It is not what its format says.
    #[error(transparent)]
    Decode(#[from] postcard::Error),
    /// No release wrote this format here.
    #[error("its format is not one that can be here")]
    Format,
    /// A conversion is missing.
    #[error("{0} cannot hold data of an earlier release: {1}")]
    Convert(&'static str, String),
}

/// Turns a frozen value into today's type. After `convert`, every field must have a place there.
pub fn hand_over<Now: Serialize + DeserializeOwned>(
    then: &impl Serialize,
    convert: impl FnOnce(&mut Value),
) -> Result<Now, Error> {
    let mut tree = tree(then);
    convert(&mut tree);
    let now = try_carry_over(&tree)?;
    debug_assert_eq!(
        dropped(&tree, &self::tree(&now)),
        None,
        "convert.rs must convert or remove it"
    );
    Ok(now)
}

/// The path of a field that `then` has and `now` lacks.
fn dropped(then: &Value, now: &Value) -> Option<String> {
    match (then, now) {
        (Value::Map(then), Value::Map(now)) => {
            then.iter().enumerate().find_map(|(at, (key, then))| {
                // A table's entries keep their order, so only a struct's are searched for.
                let same = now.get(at).into_iter().chain(now).find(|(same, _)| same == key);
                let rest = same.map_or(Some(String::new()), |(_, now)| dropped(then, now))?;
                Some(format!("{}.{rest}", key.as_text().unwrap_or("*")))
            })
        }
        (Value::Array(then), Value::Array(now)) => {
            then.iter().zip(now).find_map(|(then, now)| dropped(then, now))
        }
        _ => None,
    }
}

/// Turns a value into another type that has fields of the same names, and drops the other fields.
pub fn try_carry_over<To: DeserializeOwned>(from: &impl Serialize) -> Result<To, Error> {
    ciborium::from_reader(&named(from)[..])
        .map_err(|error| Error::Convert(std::any::type_name::<To>(), error.to_string()))
}

/// As [`try_carry_over`], between frozen types that are known to fit.
pub fn carry_over<To: DeserializeOwned>(from: &impl Serialize) -> To {
    try_carry_over(from).expect("the types fit")
}

fn named(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).expect("memory can be written");
    bytes
}

/// A struct is a map from its fields' names. A variant is its name, or a map from that to its contents.
pub fn tree(value: &impl Serialize) -> Value {
    Value::serialized(value).expect("any stored type makes a tree")
}

/// Edits of a tree. The trees come from frozen types, so a name that is missing is a mistake, and panics.
pub trait Edit {
    /// A field of a struct.
    fn field(&mut self, name: &str) -> &mut Value;
    /// Removes a field, and returns it.
    fn remove(&mut self, name: &str) -> Value;
    /// Adds or replaces a field.
    fn set(&mut self, name: &str, value: impl Serialize);
    /// What an `Option` holds.
    fn some(&mut self) -> Option<&mut Value>;
    /// What an enum holds, if it is this variant.
    fn variant(&mut self, name: &str) -> Option<&mut Value>;
    /// The items of a list, set or tuple, or the values of a map.
    fn items(&mut self) -> Vec<&mut Value>;
    /// The value as any type of its shape.
    fn read<T: DeserializeOwned>(&self) -> T;
}

impl Edit for Value {
    fn field(&mut self, name: &str) -> &mut Value {
        self.variant(name).unwrap_or_else(|| panic!("there is no field {name}"))
    }

    fn remove(&mut self, name: &str) -> Value {
        let value = std::mem::replace(self.field(name), Value::Null);
        fields(self).retain(|(key, _)| key.as_text() != Some(name));
        value
    }

    fn set(&mut self, name: &str, value: impl Serialize) {
        match self.variant(name) {
            Some(field) => *field = tree(&value),
            None => fields(self).push((name.into(), tree(&value))),
        }
    }

    fn some(&mut self) -> Option<&mut Value> {
        (!self.is_null()).then_some(self)
    }

    fn variant(&mut self, name: &str) -> Option<&mut Value> {
        let found = self.as_map_mut()?.iter_mut().find(|(key, _)| key.as_text() == Some(name));
        found.map(|(_, value)| value)
    }

    fn items(&mut self) -> Vec<&mut Value> {
        match self {
            Value::Array(items) => items.iter_mut().collect(),
            map => fields(map).iter_mut().map(|(_, value)| value).collect(),
        }
    }

    fn read<T: DeserializeOwned>(&self) -> T {
        carry_over(self)
    }
}

fn fields(value: &mut Value) -> &mut Vec<(Value, Value)> {
    value.as_map_mut().expect("it is a struct or a map")
}
