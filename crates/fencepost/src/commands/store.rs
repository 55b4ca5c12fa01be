//! `fencepost store`: the stand-in for S3, alone.

use std::io::{Write, stdout};
use std::net::ToSocketAddrs;
use std::path::PathBuf;

use anyhow::Context;
use fencepost_devstore::{Backend, Config, Delay, Latency, Server};

#[derive(clap::Args)]
pub struct Args {
    /// The address to serve on.
    #[arg(long, env = "FENCEPOST_STORE_LISTEN", default_value = "127.0.0.1:7399")]
    listen: String,
    #[command(flatten)]
    place: Place,
    /// Makes each request take this many milliseconds, such as 20-80, or as long as on Amazon S3: s3.
    #[arg(long, env = "FENCEPOST_LATENCY", default_value = "0")]
    latency: Latency,
    /// Makes 1% of requests take 200-800 ms more.
    #[arg(long, env = "FENCEPOST_TAIL", value_parser = clap::builder::BoolishValueParser::new())]
    tail: bool,
    /// Makes all requests take 200 ms more, for 250 ms in every 5 s.
    #[arg(long, env = "FENCEPOST_SPELLS", value_parser = clap::builder::BoolishValueParser::new())]
    spells: bool,
    /// Demands this secret key, with any access key id. Needed beyond loopback.
    #[arg(long, env = "FENCEPOST_STORE_SECRET_KEY", hide_env_values = true)]
    secret_key: Option<String>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Place {
    /// Keeps the objects in this directory.
    #[arg(long, env = "FENCEPOST_STORE_DIR")]
    dir: Option<PathBuf>,
    /// Keeps the objects in memory, and loses them at exit.
    #[arg(long, env = "FENCEPOST_STORE_MEMORY", value_parser = clap::builder::BoolishValueParser::new())]
    memory: bool,
    /// Passes requests on to the S3 server at this URL.
    #[arg(long, env = "FENCEPOST_STORE_UPSTREAM")]
    upstream: Option<String>,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    fencepost_bucket::raise_open_file_limit();
    let listen = args.listen.trim().to_socket_addrs().ok().and_then(|mut found| found.next());
    let listen = listen.with_context(|| format!("--listen is HOST:PORT; got {:?}", args.listen))?;
    let backend = match args.place {
        Place { dir: Some(dir), .. } => Backend::Dir(dir),
        Place { upstream: Some(url), .. } => Backend::Upstream(url),
        Place { memory: true, .. } => Backend::Memory,
        _ => anyhow::bail!("pass one of --dir, --memory and --upstream"),
    };
    let delay = Delay { latency: args.latency, tail: args.tail, spells: args.spells };
    let server = Server::bind(Config { listen, backend, delay, secret: args.secret_key })?;
    _ = writeln!(stdout(), "The store listens on {}", server.url());
    server.run().await;
    Ok(())
}
