//! `fencepost upgrade`.

use std::collections::BTreeSet;
use std::io::{Write, stdout};

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use fencepost_bucket::envelope::{FORMAT_VERSION, written_format};
use fencepost_bucket::{Identity, Mark, Store, StoredMark};

use super::output::{printable, remark, show_setting};
use super::store_options::{self, StoreOptions};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// Have the nodes write this release's format. There is then no way back.
    #[arg(long, env = "FENCEPOST_UPGRADE_FINISH", value_parser = BoolishValueParser::new())]
    finish: bool,

    #[command(flatten)]
    roll: Roll,
}

/// The nodes that may be running.
#[derive(clap::Args)]
pub struct Roll {
    /// Leave out the node that is listed with this address, as it has died and will not come back.
    #[arg(long, env = "FENCEPOST_UPGRADE_GONE", value_name = "ADDRESS", value_delimiter = ',')]
    gone: Vec<String>,
}

impl Roll {
    /// All that are listed. It tells of each address in `--gone` that none has, as that may be mistyped.
    pub async fn marks(&self, store: &Store) -> Result<Vec<StoredMark>> {
        let marks = StoredMark::list(store).await?;
        for gone in &self.gone {
            if marks.iter().all(|mark| bare(&mark.node.address) != bare(gone)) {
                remark(format_args!(
                    "No node is listed as {}, so --gone leaves none out for it.",
                    printable(gone)
                ));
            }
        }
        Ok(marks)
    }

    /// Those that are not named as gone.
    pub async fn nodes(&self, store: &Store) -> Result<Vec<Mark>> {
        let nodes = self.marks(store).await?.into_iter().map(|mark| mark.node);
        Ok(nodes.filter(|node| !self.is_gone(node)).collect())
    }

    pub fn is_gone(&self, node: &Mark) -> bool {
        self.gone.iter().any(|gone| bare(gone) == bare(&node.address))
    }
}

/// As `--gone` takes them.
pub fn addresses<'a>(nodes: impl IntoIterator<Item = &'a Mark>) -> String {
    let addresses = BTreeSet::from_iter(nodes.into_iter().map(|node| node.address.as_str()));
    printable(&Vec::from_iter(addresses).join(","))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let (store, _) = args.store.open_to_change().await?;
    let nodes = args.roll.nodes(&store).await?;
    let line = |Mark { address, release, format, .. }: &Mark| {
        format!("{address}  release {release}  reads up to format {format}")
    };
    for line in BTreeSet::from_iter(nodes.iter().map(line)) {
        writeln!(stdout(), "{}", printable(&line))?;
    }
    let finishes = args.finish && written_format() < FORMAT_VERSION;
    if finishes {
        let behind = addresses(nodes.iter().filter(|node| node.format < FORMAT_VERSION));
        ensure!(
            behind.is_empty(),
            "nothing was changed, as these nodes cannot read format {FORMAT_VERSION}: {behind}; \
             upgrade them, or name those that have died with --gone"
        );
        store_options::change(Identity::raise_format(&store)).await?;
    }
    let mut text = match written_format() {
        FORMAT_VERSION => {
            format!("The cluster writes format {FORMAT_VERSION}, this release's own.")
        }
        old => format!(
            "The cluster writes format {old}, so its nodes can still go back. \
             `fencepost upgrade --finish` goes on to format {FORMAT_VERSION}."
        ),
    };
    if finishes {
        text += "\nSQL transactions over HTTP now run side by side while a volume's writers queue. So ids \
                 may have gaps, and BEGIN IMMEDIATE locks only rows, and can get SQLITE_BUSY. \
                 `fencepost transactions serial` keeps them one at a time.";
    }
    show_setting(&text, finishes)
}

/// An address without its scheme.
fn bare(address: &str) -> String {
    let address = address.trim().trim_end_matches('/');
    address.split_once("://").map_or(address, |(_, rest)| rest).to_lowercase()
}
