//! The cluster's object store.

use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs};

use anyhow::{Context, Result, ensure};
use fencepost_bucket::S3Options;
use fencepost_devstore::Control;

use crate::process::{Process, isolated};
use crate::{Options, StoreKind, port::Port};

const BUCKET: &str = "fencepost";
const LOG_BUCKETS: [&str; 3] = ["log-a", "log-b", "log-c"];
/// Every process has this name at the log buckets.
const LOG_CLIENT: &str = "log-client";
const LOG_ACCESS_FILE: &str = "log-access.json";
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
    bucket: String,
    /// The main store's log buckets.
    logs: Vec<Self>,
}

impl Store {
    pub(crate) async fn start(
        options: &Options,
        dir: &Path,
        http: &reqwest::Client,
    ) -> Result<Self> {
        let mut store = Self::start_one(options, BUCKET, dir, http).await?;
        if let Some(latency) = options.log_latency {
            let options = Options { latency, tail: false, ..options.clone() };
            let mut access = BTreeMap::new();
            for name in LOG_BUCKETS {
                fs::create_dir_all(dir.join(name))?;
                let log = Self::start_one(&options, name, &dir.join(name), http).await?;
                access.insert(log.url(), BTreeMap::from(log.env(LOG_CLIENT)));
                store.logs.push(log);
            }
            fs::write(dir.join(LOG_ACCESS_FILE), serde_json::to_vec_pretty(&access)?)?;
        }
        Ok(store)
    }

    async fn start_one(
        options: &Options,
        bucket: &str,
        dir: &Path,
        http: &reqwest::Client,
    ) -> Result<Self> {
        ensure!(options.store_processes > 0, "a store needs at least one process");
        let ports = (0..options.store_processes).map(|_| Port::reserve(0));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let minio = match options.store {
            StoreKind::Minio => Some(start_minio(bucket, dir, http).await?),
            StoreKind::Memory | StoreKind::Disk => None,
        };
        let control = Control::new(&endpoints(&ports))?;
        let (options, processes) = (options.clone(), Vec::new());
        let (bucket, logs) = (bucket.into(), Vec::new());
        let mut store =
            Self { options, dir: dir.into(), ports, processes, minio, control, bucket, logs };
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
        format!("s3://{}/{PREFIX}", self.bucket)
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

    /// The stores that can be its log buckets, if [`Options::log_latency`] is given.
    pub fn logs(&self) -> &[Self] {
        &self.logs
    }

    pub(crate) fn log_mut(&mut self, index: usize) -> &mut Self {
        &mut self.logs[index]
    }

    /// The variable that gives a process access to those.
    pub fn log_env(&self) -> Option<(&'static str, String)> {
        let file = self.dir.join(LOG_ACCESS_FILE).display().to_string();
        (!self.logs.is_empty()).then_some(("FENCEPOST_LOG_ACCESS", file))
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

async fn start_minio(bucket: &str, dir: &Path, http: &reqwest::Client) -> Result<(Port, Process)> {
    let (port, data) = (Port::reserve(0)?, dir.join("minio"));
    // MinIO takes a folder in its data directory for a bucket.
    fs::create_dir_all(data.join(bucket))?;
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
