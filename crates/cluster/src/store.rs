//! The cluster's object store.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fencepost_bucket::S3Options;
use fencepost_devstore::Control;

use crate::process::{Process, isolated};
use crate::{Options, StoreKind, port::Port};

const BUCKET: &str = "fencepost";
const REGION: &str = "us-east-1";
const PREFIX: &str = "dev";
const MINIO_KEY_ID: &str = "fencepost";
/// No secret: the store listens on loopback only.
const SECRET: &str = "fencepost-local";

/// The stand-in's processes, and MinIO if it is behind them.
pub struct Store {
    options: Options,
    dir: PathBuf,
    ports: Vec<Port>,
    processes: Vec<Process>,
    minio: Option<(Port, Process)>,
    control: Control,
}

impl Store {
    pub(crate) async fn start(
        options: &Options,
        dir: &Path,
        http: &reqwest::Client,
    ) -> Result<Self> {
        ensure!(options.store_processes > 0, "a store needs at least one process");
        let ports = (0..options.store_processes).map(|_| Port::reserve(0));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let minio = match options.store {
            StoreKind::Minio => Some(start_minio(dir, http).await?),
            StoreKind::Memory | StoreKind::Disk => None,
        };
        let control = Control::new(&endpoints(&ports))?;
        let (options, processes) = (options.clone(), Vec::new());
        let mut store = Self { options, dir: dir.into(), ports, processes, minio, control };
        store.restart(http).await?;
        Ok(store)
    }

    pub(crate) async fn restart(&mut self, http: &reqwest::Client) -> Result<()> {
        self.processes.clear();
        for (index, port) in self.ports.iter().enumerate() {
            let name = if index == 0 { "store".into() } else { format!("store-{index}") };
            let mut command = isolated(&self.options.binary);
            command.args(["store", "--listen", &port.address.to_string()]);
            command.args(["--latency", &self.options.latency.to_string()]);
            command.env("FENCEPOST_TAIL", self.options.tail.to_string());
            match (&self.minio, self.options.store) {
                (Some((minio, _)), _) => command.args(["--upstream", &minio.url()]),
                (None, StoreKind::Disk) => command.arg("--dir").arg(self.dir.join(&name)),
                (None, _) => command.arg("--memory"),
            };
            let process = Process::spawn(command, &self.dir.join(format!("{name}.log")))?;
            process.wait_for(http, &format!("{}/_control/stats", port.url())).await?;
            self.processes.push(process);
        }
        Ok(())
    }

    /// The value for `--store`.
    pub fn url(&self) -> String {
        format!("s3://{BUCKET}/{PREFIX}")
    }

    /// The value for `AWS_ENDPOINT_URL`.
    pub fn endpoint(&self) -> String {
        endpoints(&self.ports)
    }

    /// The access key id and secret for a client called `name`.
    pub fn keys(&self, name: &str) -> (String, String) {
        (if self.minio.is_some() { MINIO_KEY_ID } else { name }.into(), SECRET.into())
    }

    /// The `AWS_` variables for a client called `name`.
    pub fn env(&self, name: &str) -> [(&'static str, String); 4] {
        let (id, secret) = self.keys(name);
        [
            ("AWS_ENDPOINT_URL", self.endpoint()),
            ("AWS_REGION", REGION.into()),
            ("AWS_ACCESS_KEY_ID", id),
            ("AWS_SECRET_ACCESS_KEY", secret),
        ]
    }

    /// How a client called `name` in this process reaches the bucket.
    pub fn s3_options(&self, name: &str) -> S3Options {
        S3Options {
            url: self.url(),
            endpoint: Some(self.endpoint()),
            region: Some(REGION.into()),
            keys: Some(self.keys(name)),
            ..S3Options::default()
        }
    }

    /// Sets faults and reads counts.
    pub fn control(&self) -> &Control {
        &self.control
    }

    /// The stand-in's processes.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }
}

fn endpoints(ports: &[Port]) -> String {
    ports.iter().map(Port::url).collect::<Vec<_>>().join(",")
}

async fn start_minio(dir: &Path, http: &reqwest::Client) -> Result<(Port, Process)> {
    let (port, data) = (Port::reserve(0)?, dir.join("minio"));
    // MinIO takes a folder in its data directory for a bucket.
    fs::create_dir_all(data.join(BUCKET))?;
    let mut command = isolated(std::env::var_os("FENCEPOST_MINIO").unwrap_or("minio".into()));
    command.args(["server", "--quiet", "--address", &port.address.to_string()]);
    command.arg("--certs-dir").arg(dir.join("minio-certs")).arg(data);
    command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
    command.envs([("MINIO_ROOT_USER", MINIO_KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET)]);
    let process = Process::spawn(command, &dir.join("minio.log"))
        .context("MinIO is needed: put it on the PATH, or name it in FENCEPOST_MINIO")?;
    process.wait_for(http, &format!("{}/minio/health/cluster", port.url())).await?;
    Ok((port, process))
}
