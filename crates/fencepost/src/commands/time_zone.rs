//! `fencepost time-zone`.

use fencepost_sql::time_zone::{LEASE, TimeZone};

use super::output::{remark, show_setting};
use super::store_options::{self, StoreOptions};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreOptions,

    /// A name from the IANA database, such as Europe/London or UTC. Without it, this shows the setting.
    name: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let Some(name) = args.name else {
        let (store, _) = args.store.open_existing().await?;
        let unset = "not set, so nodes in UTC use that, and others refuse 'localtime' and 'utc'";
        let zone = TimeZone::load(&store).await?.map_or(unset.into(), |zone| zone.name);
        return show_setting(&format!("time zone: {zone}"), false);
    };
    let zone = TimeZone::named(&name)?;
    let (store, _) = args.store.open_existing().await?;
    store_options::change(zone.save(&store)).await?;
    remark(format!("Waiting {} s for every node to follow.", LEASE.as_secs()));
    tokio::time::sleep(LEASE).await;
    show_setting(&format!("time zone: {}", zone.name), true)
}
