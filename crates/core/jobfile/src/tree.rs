//! Values that remember where they were written, and the basic ways of reading them.

use std::ops::{Range, RangeInclusive};

use crate::{
    Error,
    error::quoted,
    fields::{Field, suggestion},
    limits::MAX_TEXT_BYTES,
    quantity,
};

#[derive(Clone)]
pub(crate) struct Node {
    /// The field's dotted name. The items of a list share their list's.
    pub path: String,
    pub span: Range<usize>,
    pub value: Value,
}

#[derive(Clone)]
pub(crate) enum Value {
    Null,
    Flag(bool),
    /// As written, so that `VERSION = 1.10` keeps its last digit.
    Number(String),
    Text(String),
    List(Vec<Node>),
    Table(Vec<Entry>),
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub key: String,
    pub key_span: Range<usize>,
    pub node: Node,
}

/// A table whose keys are all known.
pub(crate) struct Fields<'a>(&'a [Entry]);

impl<'a> Fields<'a> {
    /// JSON's `null` counts as leaving the field out.
    pub fn get(&self, key: &str) -> Option<&'a Node> {
        let node = &self.0.iter().find(|entry| entry.key == key)?.node;
        (!matches!(node.value, Value::Null)).then_some(node)
    }

    pub fn read<T>(
        &self,
        key: &str,
        read: impl FnOnce(&'a Node) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        self.get(key).map(read).transpose()
    }
}

impl Entry {
    pub fn key_error(&self, message: impl Into<String>) -> Error {
        Error::new(&self.node.path, Some(self.key_span.clone()), message)
    }
}

impl Node {
    pub fn error(&self, message: impl Into<String>) -> Error {
        Error::new(&self.path, Some(self.span.clone()), message)
    }

    fn expected(&self, what: &str) -> Error {
        let found = match &self.value {
            Value::Null => "null".to_owned(),
            Value::Flag(flag) => flag.to_string(),
            Value::Number(_) => "a number".to_owned(),
            Value::Text(text) => quoted(text),
            Value::List(_) => "a list".to_owned(),
            Value::Table(_) => "a table".to_owned(),
        };
        self.error(format!("expected {what}, not {found}"))
    }

    /// Any single value, exactly as written.
    pub fn verbatim(&self) -> Result<&str, Error> {
        match &self.value {
            Value::Text(text) if text.contains('\0') => {
                Err(self.error("holds a NUL character, which no program can be given; remove it"))
            }
            Value::Text(text) | Value::Number(text) => Ok(text),
            Value::Flag(flag) => Ok(if *flag { "true" } else { "false" }),
            _ => Err(self.expected("one value, such as text in quotes")),
        }
    }

    /// `true` or `false`. The `advice` ends the error.
    pub fn flag(&self, advice: &str) -> Result<bool, Error> {
        match self.value {
            Value::Flag(flag) => Ok(flag),
            _ => Err(self.error(format!("expected true{advice}"))),
        }
    }

    /// A short value, without the spaces around it.
    pub fn short_text(&self) -> Result<&str, Error> {
        if let Value::Flag(_) = self.value {
            return Err(self.expected("a number or text in quotes"));
        }
        match self.verbatim()?.trim() {
            "" => Err(self.error("is empty; give it a value or leave it out")),
            text if text.len() > MAX_TEXT_BYTES => {
                Err(self.error(format!("is too long; the limit is {MAX_TEXT_BYTES} bytes")))
            }
            text => Ok(text),
        }
    }

    /// Reads a short value with `parse`, whose complaint is then pointed at this value.
    pub fn parse<T, E: ToString>(
        &self,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, Error> {
        parse(self.short_text()?).map_err(|cause| self.error(cause.to_string()))
    }

    pub fn count(&self, range: RangeInclusive<u32>) -> Result<u32, Error> {
        self.parse(|text| quantity::parse_count(text, range))
    }

    /// The items of a list. A single value is a list of one.
    pub fn items(&self, limit: usize) -> Result<&[Node], Error> {
        match &self.value {
            Value::List(items) => self.within(items, limit),
            _ => Ok(std::slice::from_ref(self)),
        }
    }

    /// The entries of a table whose keys the user chooses.
    pub fn entries(&self, limit: usize) -> Result<&[Entry], Error> {
        match &self.value {
            Value::Table(entries) => self.within(entries, limit),
            _ if self.path.is_empty() => Err(self.expected("an object with `name` and `command`")),
            _ => Err(self.expected("a table, written { key = \"value\" }")),
        }
    }

    /// The entries of a table, and none of any other value.
    pub fn entries_mut(&mut self) -> &mut [Entry] {
        match &mut self.value {
            Value::Table(entries) => entries,
            _ => &mut [],
        }
    }

    /// A table that may only have the `known` keys.
    pub fn fields(&self, known: &[Field]) -> Result<Fields<'_>, Error> {
        let entries = self.entries(usize::MAX)?;
        match entries.iter().find(|entry| known.iter().all(|field| field.name != entry.key)) {
            Some(entry)
                if entry.node.path == "job" && matches!(entry.node.value, Value::Table(_)) =>
            {
                Err(entry
                    .key_error("a job's fields stand at the top of its file; remove this line"))
            }
            Some(entry) => {
                Err(entry.key_error(format!("unknown field; {}", suggestion(&entry.key, known))))
            }
            None => Ok(Fields(entries)),
        }
    }

    fn within<'a, T>(&self, items: &'a [T], limit: usize) -> Result<&'a [T], Error> {
        if items.len() > limit {
            return Err(self.error(format!("has {} entries; the limit is {limit}", items.len())));
        }
        Ok(items)
    }
}
