//! The text of a request's query.

use crate::failure::{Code, Failure};

/// Refuses bytes that a query's parser would replace, and so turn an id into another.
pub fn check_query(query: &str) -> Result<(), Failure> {
    let decoded = percent_encoding::percent_decode_str(query).decode_utf8();
    decoded.map(drop).map_err(|_| Code::Invalid.because("the query is not percent-encoded UTF-8"))
}
