//! What JavaScript provides, and what it calls. `browser/thistle_web.d.ts` in the page has the same.

use std::io;

use thistle_protocol::Network;
use thistle_store::PlainFile;
use wasm_bindgen::prelude::*;

use crate::device::Device;
use crate::storage::{FILE_NAMES, Storage};

#[wasm_bindgen]
extern "C" {
    /// The Worker's script. None of its methods may call back.
    #[derive(Clone)]
    pub type Owner;
    #[wasm_bindgen(method)]
    pub fn dial(this: &Owner, socket: u32, url: &str);
    #[wasm_bindgen(method, js_name = hangUp)]
    pub fn hang_up(this: &Owner, socket: u32);
    #[wasm_bindgen(method)]
    pub fn send(this: &Owner, socket: u32, message: &[u8]);
    #[wasm_bindgen(method, js_name = unsentBytes)]
    pub fn unsent_bytes(this: &Owner, socket: u32) -> usize;
    #[wasm_bindgen(method)]
    pub fn answer(this: &Owner, call: u32, is_ok: bool, json: &str);

    /// A file of the origin-private file system.
    #[derive(Clone)]
    pub type File;
    #[wasm_bindgen(method, catch, js_name = read)]
    fn try_read(this: &File) -> Result<Vec<u8>, Exception>;
    #[wasm_bindgen(method, catch, js_name = replaceFrom)]
    fn try_replace_from(this: &File, at: usize, bytes: &[u8]) -> Result<(), Exception>;

    type Exception;
    #[wasm_bindgen(method, getter)]
    fn name(this: &Exception) -> String;
    #[wasm_bindgen(method, getter)]
    fn message(this: &Exception) -> String;

    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn log_error(text: &str);
}

impl From<Exception> for io::Error {
    fn from(exception: Exception) -> Self {
        match exception.name().as_str() {
            "QuotaExceededError" => io::ErrorKind::StorageFull.into(),
            _ => Self::other(exception.message()),
        }
    }
}

impl PlainFile for File {
    fn read(&self) -> io::Result<Vec<u8>> {
        self.try_read().map_err(Into::into)
    }

    fn replace_from(&self, at: usize, bytes: &[u8]) -> io::Result<()> {
        self.try_replace_from(at, bytes).map_err(Into::into)
    }
}

/// The files that an [`Engine`] needs. Each network has its own.
#[wasm_bindgen(js_name = fileNames)]
pub fn file_names(network_file: &str) -> Result<Vec<String>, JsError> {
    let network = Network::from_toml(network_file)?.id();
    Ok(FILE_NAMES.map(|name| format!("{network}-{name}")).into())
}

/// The text of a QR code in a camera's picture, which has four bytes a pixel.
#[wasm_bindgen]
pub fn scan(width: usize, pixels: &[u8]) -> Option<String> {
    crate::scan::read(width, pixels)
}

/// The wallet of this device. After any other call, give it a [turn](Self::turn).
#[wasm_bindgen]
pub struct Engine(Device);

#[wasm_bindgen]
impl Engine {
    /// It starts locked.
    #[wasm_bindgen(constructor)]
    pub fn new(network_file: &str, files: Vec<File>, owner: Owner) -> Result<Engine, JsError> {
        std::panic::set_hook(Box::new(|panic| log_error(&panic.to_string())));
        let files = files.try_into().map_err(|_| JsError::new("give a file for each name"))?;
        Ok(Self(Device::new(Network::from_toml(network_file)?, Storage::new(files), owner)))
    }

    /// Takes a call of the page's. `target` is a path of the API, with its query.
    pub fn ask(&mut self, call: u32, target: &str, body: &str) {
        self.0.ask(call, target, body);
    }

    /// A WebSocket has brought a message.
    pub fn receive(&mut self, socket: u32, message: &[u8]) {
        self.0.running.iter_mut().for_each(|it| it.link.receive(socket, message));
    }

    /// A WebSocket has ended, or could not be opened.
    pub fn closed(&mut self, socket: u32) {
        self.0.running.iter_mut().for_each(|it| it.link.closed(socket));
    }

    /// Works, and says in how many milliseconds more is due. After an error the wallet has stopped.
    pub fn turn(&mut self) -> Result<Option<f64>, JsError> {
        Ok(self.0.turn()?.map(|wait| wait.as_secs_f64() * 1000.0))
    }
}
