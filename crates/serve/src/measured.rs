//! A body whose length was stated before it was read.
//!
//! The HTTP library stops at the stated length, so a text that has grown since would pass for whole.

use futures_util::stream::{Stream, TryStreamExt, try_unfold};

/// `parts`, but for an error in the place of the last unless they have exactly `bytes`.
pub(crate) fn exactly(
    bytes: u64,
    parts: impl Stream<Item = anyhow::Result<String>>,
) -> impl Stream<Item = anyhow::Result<String>> {
    try_unfold((Box::pin(parts), bytes), async |(mut parts, left)| {
        if left == 0 {
            return Ok(None);
        }
        let changed = || anyhow::anyhow!("the text has changed since it was measured");
        let part = parts.try_next().await?.ok_or_else(changed)?;
        let left = left.checked_sub(part.len() as u64).ok_or_else(changed)?;
        if left == 0 && parts.try_next().await?.is_some() {
            return Err(changed());
        }
        Ok(Some((part, (parts, left))))
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use axum::body::Body;
    use axum::routing::get;
    use futures_util::stream::iter;

    use super::*;

    /// Whether a client of HTTP/1.0 gets all of a body that was measured at 4 bytes.
    fn seems_whole(parts: &'static [&'static str]) -> bool {
        let answer = async move || {
            let parts = iter(parts.iter().map(|it| Ok(it.to_string())));
            ([("content-length", "4")], Body::from_stream(exactly(4, parts)))
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let socket = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let mut link = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
        runtime.spawn(crate::listener::serve(
            socket,
            1,
            axum::Router::new().route("/", get(answer)),
        ));
        link.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
        let mut text = String::new();
        link.read_to_string(&mut text).is_ok()
            && text.split_once("\r\n\r\n").is_some_and(|(_, body)| body.len() == 4)
    }

    #[test]
    fn a_text_that_has_changed_its_length_never_passes_for_whole() {
        assert!(seems_whole(&["a\n", "b\n"]));
        for parts in [&["a\n", "bb\n"][..], &["aaa\n", "b\n"], &["a\n"]] {
            assert!(!seems_whole(parts), "{parts:?} is cut, and passes");
        }
    }
}
