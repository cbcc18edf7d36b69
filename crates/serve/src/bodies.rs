//! Reading the long bodies, in little more memory than they have themselves.

use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::{Json, RequestExt};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;

use crate::failure::{Code, Failure};

/// Room for the longest id, with every byte escaped.
const MAX_STRING_BYTES: usize = 16 * 1024;

/// The length that a request states, which the router has checked, or else `most`.
pub(crate) fn length_of(request: &Request, most: usize) -> usize {
    request.body().size_hint().upper().map_or(most, |it| it as usize)
}

pub(crate) async fn bytes(request: Request) -> Result<Bytes, Failure> {
    let mut whole = Vec::with_capacity(length_of(&request, 0));
    let mut body = request.into_limited_body();
    while let Some(frame) = body.frame().await {
        let frame =
            frame.map_err(|it| Code::Invalid.because(format!("cannot read the body: {it}")))?;
        whole.extend_from_slice(&frame.into_data().unwrap_or_default());
    }
    Ok(whole.into())
}

/// Reads the body, and gives a function that parses it.
pub(crate) async fn json<T: DeserializeOwned>(
    request: Request,
    max_rows: usize,
) -> Result<impl FnOnce() -> Result<T, Failure>, Failure> {
    let (head, body) = request.into_parts();
    let json = bytes(Request::from_parts(head.clone(), body)).await?;
    Ok(move || {
        check_sizes(&json, max_rows)?;
        let parsed = Json::from_request(Request::from_parts(head, json.into()), &());
        Ok(parsed.now_or_never().expect("the body is in memory")?.0)
    })
}

/// Many rows or a long string would take many times their size to parse, or to quote in an error.
fn check_sizes(json: &[u8], max_rows: usize) -> Result<(), Failure> {
    let (mut bytes, mut lists) = (json.iter(), 0);
    while let Some(byte) = bytes.next() {
        lists += usize::from(matches!(byte, b'[' | b'{'));
        let before = bytes.len();
        if *byte == b'"' {
            while let Some(inner) = bytes.next().filter(|it| **it != b'"') {
                if *inner == b'\\' {
                    bytes.next();
                }
            }
        }
        // The body itself is one, and so is its list of rows.
        if lists > max_rows + 2 || before - bytes.len() > MAX_STRING_BYTES + 1 {
            return Err(Code::Invalid.because(format!(
                "a body has at most {max_rows} rows, and {MAX_STRING_BYTES} bytes in a string"
            )));
        }
    }
    Ok(())
}
