//! `fencepost transactions`.

use fencepost_core::VolumeName;
use fencepost_sql::modes::{DEFAULT, LEASE, Mode, Modes, Scope};

use super::output::{remark, show_setting};
use super::store_options::{self, StoreOptions};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// How transactions run while a volume's writers queue. Without it, this shows the setting.
    #[arg(ignore_case = true)]
    mode: Option<Setting>,

    /// Set it only for the volumes whose names start with this. The longest prefix decides. Note that
    /// shop-7 covers shop-70.
    #[arg(long, env = "FENCEPOST_TRANSACTIONS_PREFIX", requires = "mode", value_parser = prefix)]
    prefix: Option<String>,

    /// Set it only for this volume, whatever its prefixes have.
    #[arg(
        long,
        env = "FENCEPOST_TRANSACTIONS_VOLUME",
        requires = "mode",
        conflicts_with = "prefix"
    )]
    volume: Option<VolumeName>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Setting {
    /// One at a time, so that ids have no gaps.
    Serial,
    /// Side by side.
    Concurrent,
    /// Takes the setting away.
    Default,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let Some(setting) = args.mode else {
        let (store, _) = args.store.open_existing().await?;
        return show_setting(&describe(&Modes::load(&store).await?), false);
    };
    let mode = match setting {
        Setting::Serial => Some(Mode::Serial),
        Setting::Concurrent => Some(Mode::Concurrent),
        Setting::Default => None,
    };
    let scope = args.volume.map_or(Scope::Prefix(args.prefix.unwrap_or_default()), Scope::Volume);
    let (store, _) = args.store.open_to_change().await?;
    let modes = store_options::change(Modes::set(&store, scope, mode)).await?;
    // A node that is late to go concurrent breaks no promise.
    if mode != Some(Mode::Concurrent) && Modes::apply() {
        remark(format!("Waiting {} s for every node to follow.", LEASE.as_secs()));
        tokio::time::sleep(LEASE).await;
    }
    show_setting(&describe(&modes), true)
}

fn describe(modes: &Modes) -> String {
    let word = |mode: &Mode| if *mode == Mode::Serial { "serial" } else { "concurrent" };
    let all = Scope::Prefix(String::new());
    let mut text = format!("all volumes: {}", word(modes.0.get(&all).unwrap_or(&DEFAULT)));
    for (scope, mode) in modes.0.iter().filter(|(scope, _)| **scope != all) {
        text += &match scope {
            Scope::Prefix(prefix) => format!("\nbut {prefix}*: {}", word(mode)),
            Scope::Volume(volume) => format!("\nbut {volume}: {}", word(mode)),
        };
    }
    if !Modes::apply() {
        text += "\nAll are serial until `fencepost upgrade --finish`.";
    }
    text
}

fn prefix(text: &str) -> anyhow::Result<String> {
    if !text.is_empty() {
        text.parse::<VolumeName>()?;
    }
    Ok(text.into())
}
