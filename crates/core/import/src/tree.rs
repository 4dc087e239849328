//! A view of one object that remembers which of its fields have been read.
//!
//! Only taking a value out marks it. So a field that no reader knows, or whose value has an unexpected
//! shape, is left over, and [`Object::finish`] reports it.

use std::{cell::RefCell, collections::BTreeSet};

use serde_json::Value;

use crate::{Note, Weight, advice};

/// A Compose service or a Kubernetes object.
pub(crate) struct Object {
    pub name: String,
    value: Value,
    /// The addresses of the values that were read, which stay put while the object is borrowed.
    read: RefCell<BTreeSet<usize>>,
    notes: RefCell<Vec<Note>>,
}

/// A field of one, which may be absent.
#[derive(Clone)]
pub(crate) struct Node<'a> {
    object: &'a Object,
    path: String,
    value: &'a Value,
}

fn address(value: &Value) -> usize {
    std::ptr::from_ref(value).addr()
}

impl Object {
    pub fn new(name: String, value: Value) -> Self {
        Self { name, value, read: RefCell::default(), notes: RefCell::default() }
    }

    pub fn root(&self) -> Node<'_> {
        Node { object: self, path: String::new(), value: &self.value }
    }

    /// The notes on it, and one for each field that was not read.
    pub fn finish(&self) -> Vec<Note> {
        self.root().report_unread();
        self.notes.take()
    }
}

impl<'a> Node<'a> {
    fn child(&self, key: &str, value: &'a Value) -> Self {
        let dot = if self.path.is_empty() || key.starts_with('[') { "" } else { "." };
        Self { object: self.object, path: format!("{}{dot}{key}", self.path), value }
    }

    pub fn key(&self, key: &str) -> Self {
        self.child(key, self.value.get(key).unwrap_or(&Value::Null))
    }

    /// The field at a path with dots.
    pub fn at(&self, path: &str) -> Self {
        path.split('.').fold(self.clone(), |node, key| node.key(key))
    }

    pub fn object(&self) -> &'a str {
        &self.object.name
    }

    pub fn is_present(&self) -> bool {
        !self.value.is_null()
    }

    pub fn is_list(&self) -> bool {
        self.value.is_array()
    }

    /// The items of a list. A single value counts as a list of one.
    pub fn items(&self) -> Vec<Self> {
        match self.value {
            Value::Array(items) => items
                .iter()
                .enumerate()
                .map(|(at, it)| self.child(&format!("[{at}]"), it))
                .collect(),
            Value::Null => Vec::new(),
            _ => vec![self.clone()],
        }
    }

    pub fn entries(&self) -> Vec<(&'a str, Self)> {
        let entries = self.value.as_object().into_iter().flatten();
        entries.map(|(key, value)| (key.as_str(), self.child(key, value))).collect()
    }

    /// Its text, without marking it as read.
    pub fn peek(&self) -> Option<String> {
        match self.value {
            Value::String(text) => Some(text.clone()),
            Value::Number(_) | Value::Bool(_) => Some(self.value.to_string()),
            _ => None,
        }
    }

    /// What `convert` makes of its text. It is marked as read only if that is something.
    pub fn parse<T>(&self, convert: impl FnOnce(&str) -> Option<T>) -> Option<T> {
        convert(&self.peek()?).inspect(|_| self.pass())
    }

    pub fn text(&self) -> Option<String> {
        self.parse(|text| Some(text.to_owned()))
    }

    pub fn number<T: std::str::FromStr>(&self) -> Option<T> {
        self.parse(|text| text.trim().parse().ok())
    }

    /// Whether it is one of `words`, which marks it as read.
    pub fn is(&self, words: &[&str]) -> bool {
        self.parse(|text| words.iter().find(|it| it.eq_ignore_ascii_case(text))).is_some()
    }

    /// Marks all of it as read.
    pub fn pass(&self) {
        if self.is_present() {
            self.object.read.borrow_mut().insert(address(self.value));
        }
    }

    /// Says what became of all of it.
    pub fn note(&self, weight: Weight, text: impl Into<String>) {
        self.pass();
        self.remark(weight, text);
    }

    /// Says something of it, and leaves its unread fields to be reported.
    pub fn remark(&self, weight: Weight, text: impl Into<String>) {
        let (object, field) = (self.object.name.clone(), self.path.clone());
        self.object.notes.borrow_mut().push(Note { object, weight, field, text: text.into() });
    }

    fn is_read(&self) -> bool {
        self.object.read.borrow().contains(&address(self.value))
    }

    fn children(&self) -> Vec<Self> {
        match self.is_list() {
            true => self.items(),
            false => self.entries().into_iter().map(|it| it.1).collect(),
        }
    }

    pub fn is_touched(&self) -> bool {
        self.is_read() || self.children().iter().any(Self::is_touched)
    }

    fn report_unread(&self) {
        let is_empty = self.peek().is_none() && self.children().is_empty();
        if self.is_read() || is_empty {
            return;
        }
        if self.is_touched() || self.path.is_empty() {
            return self.children().iter().for_each(Self::report_unread);
        }
        let (weight, text) = advice::on(&self.path);
        self.remark(weight, text);
    }
}
