//! Asking the server that holds a wallet's folder, for the commands that only read.

use std::fs;
use std::io::Read;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thistle_embed::local::Directory;
use thistle_teller::failure::Code;
use ureq::http::Response;
use ureq::{Agent, Body};

use crate::Session;
use crate::failure::{because, unless_coded};

/// Beyond all that a server itself waits for.
const PATIENCE: Duration = Duration::from_secs(60);

/// Who can answer for a wallet.
pub(crate) enum Source {
    Folder(Box<Session>),
    Server(Server),
}

pub(crate) struct Server {
    url: String,
    token: String,
}

#[derive(Deserialize)]
struct Refusal {
    code: Code,
    message: String,
}

impl Source {
    pub fn open(directory: Directory) -> Result<Source> {
        let token_file = directory.path().join("shop/read.token");
        let error = match Session::open_in(directory) {
            Ok(session) => return Ok(Source::Folder(session.into())),
            Err(error) => error,
        };
        let Some(thistle_embed::Error::HeldByServer { url }) = error.downcast_ref() else {
            return Err(error);
        };
        let token = fs::read_to_string(&token_file).with_context(|| {
            format!("a server holds this wallet, and {} cannot be read", token_file.display())
        })?;
        Ok(Source::Server(Server { url: url.clone(), token: token.trim().to_owned() }))
    }
}

impl Server {
    pub fn get(&self, path: &str, query: &impl Serialize) -> Result<Response<Body>> {
        let ask = || {
            // The token must go to no proxy, and to no other place.
            let config = Agent::config_builder().proxy(None).max_redirects(0);
            let config = config.http_status_as_error(false).timeout_connect(Some(PATIENCE));
            let agent = config.timeout_recv_response(Some(PATIENCE)).build().new_agent();
            let url = format!("{}/v1/{path}?{}", self.url, serde_urlencoded::to_string(query)?);
            let response = agent.get(url).header("authorization", format!("Bearer {}", self.token));
            anyhow::Ok(response.call()?)
        };
        let response =
            ask().with_context(|| self.silence()).map_err(unless_coded(Code::Unavailable))?;
        if response.status().is_success() {
            return Ok(response);
        }
        let Refusal { code, message } = self.parse(response)?;
        Err(because(code, message))
    }

    pub fn get_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        self.parse(self.get(path, query)?)
    }

    fn parse<T: DeserializeOwned>(&self, response: Response<Body>) -> Result<T> {
        let text = response.into_body().into_reader().take(1 << 20);
        serde_json::from_reader(text)
            .with_context(|| self.silence())
            .map_err(unless_coded(Code::Unavailable))
    }

    fn silence(&self) -> String {
        format!("a server holds this wallet, and gave no answer at {}", self.url)
    }
}
