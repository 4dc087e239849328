//! Cutting long lists into pages.

use std::{fmt::Display, str::FromStr};

use super::{ApiError, ApiResult};

/// A page of this many items is under half a megabyte, and is built in about a millisecond.
pub const DEFAULT_PAGE: usize = 1_000;

/// The largest `limit`.
pub const MAX_PAGE: usize = 10_000;

/// Reads a `page` parameter: the position of the last item already returned.
pub fn after<K: FromStr>(page: Option<&str>) -> ApiResult<Option<K>> {
    page.map(str::parse)
        .transpose()
        .map_err(|_| ApiError::invalid("page", "pass the `next` of the previous answer, unchanged"))
}

/// Reads a parameter that counts items.
pub fn size(field: &str, given: Option<usize>) -> ApiResult<usize> {
    match given.unwrap_or(DEFAULT_PAGE) {
        size @ 1..=MAX_PAGE => Ok(size),
        _ => Err(ApiError::invalid(field, format!("give a number from 1 to {MAX_PAGE}"))),
    }
}

/// The first `size` items and, if there are more, the position of the last one.
pub fn cut<T, K: Display>(
    mut items: impl Iterator<Item = T>,
    size: usize,
    position: impl FnOnce(&T) -> K,
) -> (Vec<T>, Option<String>) {
    let page: Vec<T> = items.by_ref().take(size).collect();
    let next = items.next().and(page.last()).map(|last| position(last).to_string());
    (page, next)
}
