//! Asking the server that holds a wallet's folder, for the commands that only read.

use std::io::{BufReader, Read};
use std::path::PathBuf;

use anyhow::{Context, Result};
use http::Response;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thistle_embed::Error;
use thistle_embed::local::Directory;
use thistle_teller::failure::Code;

use crate::Session;
use crate::failure::{because, unless_coded};

const SILENCE: &str = "a server holds this wallet, and gave no answer through shop/server.sock. \
    It must run on this machine, and be of release 0.8.0 or later";

/// Who can answer for a wallet.
pub(crate) enum Source {
    Folder(Box<Session>),
    Server(Server),
}

pub(crate) struct Server {
    folder: PathBuf,
}

#[derive(Deserialize)]
struct Refusal {
    code: Code,
    message: String,
}

impl Source {
    pub fn open(directory: Directory) -> Result<Source> {
        let folder = directory.path().to_owned();
        match Session::open_in(directory) {
            Ok(session) => Ok(Source::Folder(session.into())),
            Err(error) if matches!(error.downcast_ref(), Some(Error::HeldByServer { .. })) => {
                Ok(Source::Server(Server { folder }))
            }
            Err(error) => Err(error),
        }
    }
}

impl Server {
    pub fn get(&self, path: &str, query: &impl Serialize) -> Result<Response<impl Read>> {
        let target = format!("/v1/{path}?{}", serde_urlencoded::to_string(query)?);
        let response = thistle_serve::ask(&self.folder, &target);
        let response = response.context(SILENCE).map_err(unless_coded(Code::Unavailable))?;
        if response.status().is_success() {
            return Ok(response);
        }
        let Refusal { code, message } = parse(response)?;
        Err(because(code, message))
    }

    pub fn get_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        parse(self.get(path, query)?)
    }
}

fn parse<T: DeserializeOwned>(response: Response<impl Read>) -> Result<T> {
    let parsed = serde_json::from_reader(BufReader::new(response.into_body()));
    parsed.context(SILENCE).map_err(unless_coded(Code::Unavailable))
}
