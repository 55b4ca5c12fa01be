//! `fencepost sink`: writes rows to Parquet files, or sends them to Kafka or a web hook.

mod notices;
pub mod skip;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::builder::BoolishValueParser;
use fencepost::{Client, HUNG_AFTER, VolumeName};
use fencepost_sink::{Codec, Login, Mechanism, Settings, StreamSettings};
use futures::FutureExt;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::{Run, interruption};
use crate::commands::{output::Output, values};

#[derive(clap::Args)]
pub struct Args {
    /// A folder, s3://BUCKET/PREFIX, kafka://BROKERS/TOPIC, kafka+tls://BROKERS/TOPIC, or a web hook's URL.
    ///
    /// A folder or a bucket gets Parquet files for each table, and remembers how far the sink has come.
    /// Kafka and a web hook get each row in Debezium's envelope, at least once, and need --consumer.
    target: PathBuf,
    /// One volume, or several.
    #[arg(required_unless_present = "prefix")]
    volume: Vec<VolumeName>,
    /// Takes every volume whose name starts with this, those made later included.
    #[arg(long, env = "FENCEPOST_PREFIX", value_parser = values::prefix)]
    prefix: Option<String>,
    /// Takes only these tables, with commas between. One that is added later starts with its rows.
    #[arg(long, env = "FENCEPOST_TABLE", value_delimiter = ',', value_parser = values::item::<String>)]
    table: Vec<String>,
    /// How long rows wait for others to share their files.
    #[arg(long, env = "FENCEPOST_EVERY", value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    every: Duration,
    /// Saves its cursors under this name, which shows its lag and holds retention back.
    #[arg(long, env = "FENCEPOST_CONSUMER", value_name = "NAME")]
    consumer: Option<VolumeName>,
    /// Starts from now if the target is new, and not from the first commits.
    #[arg(long, env = "FENCEPOST_START_AT_HEAD", value_parser = BoolishValueParser::new())]
    start_at_head: bool,
    /// Starts each volume that the target lacks with its current rows, and not with its first commit.
    #[arg(long, env = "FENCEPOST_SNAPSHOT", conflicts_with = "start_at_head", value_parser = BoolishValueParser::new())]
    snapshot: bool,
    /// Shares the target and the volumes with the consumer's other workers.
    #[arg(long, env = "FENCEPOST_WORKER", requires = "consumer", conflicts_with = "once", value_parser = BoolishValueParser::new())]
    worker: bool,
    /// A worker that waits this long for the target gives its volumes to the others.
    #[arg(long, env = "FENCEPOST_HUNG_AFTER", value_name = "SECONDS", default_value_t = HUNG_AFTER.as_secs(), value_parser = clap::value_parser!(u64).range(1..))]
    hung_after: u64,
    /// Stops once it has written every commit that was acknowledged before the start.
    #[arg(long, env = "FENCEPOST_ONCE", value_parser = BoolishValueParser::new())]
    once: bool,
    /// Without keys for the bucket, ask the cloud's metadata service for this machine's role.
    #[arg(long, env = "FENCEPOST_ROLE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    role_credentials: bool,
    #[command(flatten)]
    stream: StreamArgs,
}

#[derive(clap::Args)]
struct StreamArgs {
    /// The authorities to trust for the target, in PEM. By default, the system's.
    #[arg(long, env = "FENCEPOST_TARGET_CA_FILE", value_name = "FILE")]
    target_ca_file: Option<PathBuf>,
    /// Logs in to Kafka with this mechanism.
    #[arg(long, env = "FENCEPOST_SASL", ignore_case = true, requires_all = ["sasl_user", "sasl_password"])]
    sasl: Option<Mechanism>,
    /// The user for --sasl.
    #[arg(long, env = "FENCEPOST_SASL_USER", value_name = "NAME", requires = "sasl")]
    sasl_user: Option<String>,
    /// Its password. Prefer the variable, as an option shows in the process list.
    #[arg(long, env = "FENCEPOST_SASL_PASSWORD", hide_env_values = true, requires = "sasl")]
    sasl_password: Option<String>,
    /// How rows for Kafka are compressed. By default, with Zstandard.
    #[arg(long, env = "FENCEPOST_COMPRESSION", ignore_case = true, value_name = "CODEC")]
    compression: Option<Codec>,
    /// The Authorization header for a web hook, such as "Bearer SECRET". Prefer the variable.
    #[arg(long, env = "FENCEPOST_AUTHORIZATION", value_name = "TEXT", hide_env_values = true)]
    authorization: Option<String>,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, up to a day")
}

impl Run for Args {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        notices::print_from_now()?;
        let (interrupted, is_json) = (CancellationToken::new(), out.json);
        // A task of its own, so that it also ends the wait for a bucket that fails.
        let guard = interrupted.clone().drop_guard();
        tokio::spawn(interruption()?.map(move |()| drop(guard)));
        let on_rows = |rows| {
            Output::new(is_json)
                .receipt(json!({"rows": rows}), format_args!("Rows written: {rows}."));
        };
        fencepost_sink::run(&self.into(), client, interrupted, &on_rows).await
    }
}

impl From<Args> for Settings {
    fn from(args: Args) -> Self {
        let StreamArgs {
            target_ca_file,
            sasl,
            sasl_user,
            sasl_password,
            compression,
            authorization,
        } = args.stream;
        let login = sasl.zip(sasl_user.zip(sasl_password));
        let login = login.map(|(mechanism, (user, password))| Login { mechanism, user, password });
        Self {
            target: args.target,
            volumes: args.volume,
            prefix: args.prefix,
            tables: args.table,
            every: args.every,
            consumer: args.consumer,
            start_at_head: args.start_at_head,
            snapshot: args.snapshot,
            worker: args.worker,
            hung_after: Duration::from_secs(args.hung_after),
            once: args.once,
            role_credentials: args.role_credentials,
            stream: StreamSettings { target_ca_file, login, compression, authorization },
        }
    }
}
