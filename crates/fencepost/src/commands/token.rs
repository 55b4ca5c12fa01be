//! `fencepost token`.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use fencepost_access::{self as access, Grant, Keys, Scope};
use fencepost_bucket::Store;
use fencepost_core::{Author, VolumeName};

use super::{
    output::show_setting,
    store_options::{StoreOptions, change},
    values,
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
#[command(group = clap::ArgGroup::new("grant")
    .args(["subject", "till", "write", "consumer", "expires"])
    .multiple(true)
    .conflicts_with_all(["revoke", "revoke_subject", "rotate", "retire"]))]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// Cover this one volume.
    #[arg(long, env = "FENCEPOST_TOKEN_VOLUME", group = "what")]
    volume: Option<VolumeName>,

    /// Cover the volumes whose names start with this. Note that store-7 covers store-70.
    #[arg(long, env = "FENCEPOST_TOKEN_PREFIX", group = "what")]
    prefix: Option<VolumeName>,

    /// Cover every volume, the metrics and the status.
    #[arg(long, env = "FENCEPOST_TOKEN_ALL", group = "what", value_parser = BoolishValueParser::new())]
    all: bool,

    /// Cover the metrics and nothing else, as Prometheus needs.
    #[arg(long, env = "FENCEPOST_TOKEN_METRICS", group = "what", value_parser = BoolishValueParser::new())]
    #[arg(conflicts_with_all = ["till", "write", "consumer"])]
    metrics: bool,

    /// Print no token, but the certificates that clients must trust for TLS.
    #[arg(long, env = "FENCEPOST_TOKEN_CA", group = "what", value_parser = BoolishValueParser::new())]
    ca: bool,

    /// Issue no token, but have every node refuse this one. It takes about 20 seconds.
    #[arg(long, env = "FENCEPOST_TOKEN_REVOKE", group = "what", value_name = "TOKEN")]
    #[arg(hide_env_values = true)]
    revoke: Option<String>,

    /// The same for every token that this subject has been given so far.
    #[arg(long, env = "FENCEPOST_TOKEN_REVOKE_SUBJECT", group = "what", value_name = "NAME")]
    revoke_subject: Option<Author>,

    /// Issue no token, but replace the cluster's secret and its certificate authority.
    #[arg(long, env = "FENCEPOST_TOKEN_ROTATE", group = "what", requires = "overlap")]
    #[arg(value_parser = BoolishValueParser::new())]
    rotate: bool,

    /// How long the tokens and the authority from before --rotate go on working, such as 30d.
    #[arg(long, env = "FENCEPOST_TOKEN_OVERLAP", requires = "rotate", value_parser = values::period)]
    overlap: Option<Duration>,

    /// Issue no token, but end that overlap. It takes about 20 seconds.
    #[arg(long, env = "FENCEPOST_TOKEN_RETIRE", group = "what", value_parser = BoolishValueParser::new())]
    retire: bool,

    /// Whose token it is. Its commits have this as their author.
    #[arg(long, env = "FENCEPOST_TOKEN_SUBJECT", value_name = "NAME")]
    subject: Option<Author>,

    /// Allow commits, but no deletion, restore or import.
    #[arg(long, env = "FENCEPOST_TOKEN_TILL", conflicts_with = "write")]
    #[arg(value_parser = BoolishValueParser::new())]
    till: bool,

    /// Allow commits of every kind.
    #[arg(long, env = "FENCEPOST_TOKEN_WRITE", value_parser = BoolishValueParser::new())]
    write: bool,

    /// Allow saving this named consumer's cursors.
    #[arg(long, env = "FENCEPOST_TOKEN_CONSUMER", value_name = "NAME")]
    consumer: Option<VolumeName>,

    /// How long the token lasts, such as 90s, 12h or 30d.
    #[arg(long, env = "FENCEPOST_TOKEN_EXPIRES", default_value = "24h", value_parser = values::duration)]
    expires: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    if args.ca {
        let keys = Keys::new(&args.store.open_existing().await?.1);
        return Ok(write!(stdout(), "{}", access::authorities_pem(&keys)?)?);
    }
    let (store, identity) = args.store.open_to_change().await?;
    let keys = Keys::new(&identity);
    if let Some(token) = args.revoke {
        change(access::revoke(&store, &keys, token.trim()))
            .await
            .context("cannot revoke the token")?;
        return settle_last_commits(&store).await;
    }
    if let Some(subject) = args.revoke_subject {
        change(access::revoke_subject(&store, &subject))
            .await
            .context("cannot revoke the tokens")?;
        settle_last_commits(&store).await?;
        // Only now, so that a stolen token ends even if its subject is not on record.
        anyhow::ensure!(
            access::is_subject_recorded(&store, &subject).await?,
            "no token is on record for the subject {:?}, so check its spelling in `fencepost log`. \
             If it is right, its tokens are from release 0.7 or earlier, or from before a recovery, \
             and they are now revoked",
            subject.as_str()
        );
        return Ok(());
    }
    if let Some(overlap) = args.overlap.filter(|_| args.rotate) {
        let end = change(access::rotate(&store, &identity, overlap)).await?;
        let text = format!(
            "The secret is replaced. By {end}, give each client a new token, and what \
             `fencepost token --ca` prints now."
        );
        return show_setting(&text, true);
    }
    if args.retire {
        change(access::retire(&store, &identity)).await?;
        settle_last_commits(&store).await?;
        return show_setting("Nodes now accept only the newest secret.", true);
    }
    let scope = match (args.volume, args.prefix) {
        (Some(volume), _) => Scope::Volume(volume),
        (_, Some(prefix)) => Scope::Prefix(prefix.to_string()),
        _ if args.all => Scope::Prefix(String::new()),
        _ if args.metrics => Scope::metrics(),
        // A variable that is set to false satisfies the parser.
        _ => {
            anyhow::bail!("say what the token covers, with --volume, --prefix, --all or --metrics")
        }
    };
    access::await_known(&identity, store.host().now()).await;
    access::guard(&store)
        .await
        .context("cannot record in the bucket that the store has issued a token")?;
    let expires = Duration::from_micros(store.host().now().0) + args.expires;
    let after_revocation = match &args.subject {
        Some(subject) => {
            let recorded = access::record_subject(&store, subject).await;
            recorded.context("cannot record the subject under subjects/ in the bucket")?;
            access::last_revocation(&store, subject).await?
        }
        None => 0,
    };
    let grant = Grant {
        write: args.write,
        consumer: args.consumer.map(|name| name.to_string()),
        till: args.till,
        subject: args.subject,
        after_revocation,
        ..Grant::new(scope, expires.as_secs_f64().ceil() as u64)
    };
    Ok(writeln!(stdout(), "{}", keys.issue(&grant))?)
}

/// A request that has timed out may have left its commit on the way to the bucket.
async fn settle_last_commits(store: &Store) -> anyhow::Result<()> {
    fencepost_log::drain_lanes(store).await.context(
        "nodes now refuse new requests, but a commit that was sent earlier may still be saved, so \
         run this again once the bucket is in order",
    )
}
