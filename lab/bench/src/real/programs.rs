//! A wallet in a folder, and the product's programs that work on it.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use thistle_fleet::Usage;
use thistle_money::WalletAddress;

use crate::Api;

const PASSPHRASE: &str = "the lab's passphrase";

/// A wallet that only the product's programs touch.
pub struct Folder {
    program: PathBuf,
    path: PathBuf,
    pub address: WalletAddress,
}

/// A running `thistle wallet serve`. Dropping it kills the process.
pub struct Server {
    pub api: Api,
    process: Process,
}

impl Server {
    pub fn usage(&self) -> Usage {
        Usage::of(self.process.0.id())
    }

    /// That of the thread which keeps the wallet.
    pub fn serial_usage(&self) -> Usage {
        Usage::of_first_thread(self.process.0.id())
    }
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn with_wallet(mut command: Command, path: &Path, arguments: &[&str]) -> Command {
    command.args(["wallet", "--json", "--dir"]).arg(path).args(arguments);
    command.env("THISTLE_PASSPHRASE", PASSPHRASE).stdin(Stdio::null());
    command
}

fn run(program: &Path, path: &Path, arguments: &[&str], input: &str) -> Result<Value> {
    let (reader, mut writer) = std::io::pipe()?;
    writer.write_all(input.as_bytes())?;
    drop(writer);
    let output = with_wallet(Command::new(program), path, arguments).stdin(reader).output();
    let output = output.with_context(|| format!("cannot start {}", program.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{}` failed: {}", arguments[0], complaint.trim());
    Ok(serde_json::from_slice(&output.stdout)?)
}

impl Folder {
    pub fn create(program: &Path, path: PathBuf, network_file: &Path) -> Result<Self> {
        Self::make(program, path, network_file, "create", "")
    }

    /// The same by any `command` that makes a wallet from its `input`.
    pub fn make(
        program: &Path,
        path: PathBuf,
        network_file: &Path,
        command: &str,
        input: &str,
    ) -> Result<Self> {
        let network_file = network_file.to_str().context("the folder's name is not UTF-8")?;
        run(program, &path, &[command, "--network", network_file], input)?;
        let mut made = run(program, &path, &["address"], "")?;
        let address = serde_json::from_value(made["address"].take())?;
        Ok(Self { program: program.to_owned(), path, address })
    }

    /// The result of a command that must succeed.
    pub fn run(&self, arguments: &[&str]) -> Result<Value> {
        run(&self.program, &self.path, arguments, "")
    }

    /// The server dies with the calling thread. `lab` is a `thistle-lab` program, which sees to that.
    pub fn serve(&self, lab: &Path) -> Result<Server> {
        let mut command = Command::new(lab);
        command.arg("tethered").arg(&self.program);
        let mut command = with_wallet(command, &self.path, &["serve", "--listen", "127.0.0.1:0"]);
        let mut process = Process(command.stdout(Stdio::piped()).spawn()?);
        let output = BufReader::new(process.0.stdout.as_mut().expect("it is piped"));
        let lines = output.lines().map_while(Result::ok);
        let mut texts = lines.scan(String::new(), |text, line| {
            *text += &line;
            Some(serde_json::from_str::<Value>(text).ok())
        });
        let greeting = texts.find_map(|value| value).context("`serve` ended at once")?;
        let url = greeting["url"].as_str().context("`serve` gave no url")?.to_owned();
        let token = std::fs::read_to_string(self.path.join("shop").join("full.token"))?;
        Ok(Server { api: Api::new(url, token.trim().to_owned()), process })
    }
}
