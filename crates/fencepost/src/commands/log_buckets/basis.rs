//! The setting from which the command starts. It is stored only once nothing can refuse the command.

use anyhow::{Result, ensure};
use fencepost_bucket::Store;
use fencepost_core::Error;
use fencepost_log::{LogSetting, Provenance};

use super::Args;
use crate::commands::log_access::{answers, check_original};
use crate::commands::{output::remark, store_options::change};

pub struct Basis {
    pub setting: LogSetting,
    /// The stored setting is damaged, and this one comes from the manifests.
    pub is_rebuilt: bool,
    /// `None` if the object that tells it is damaged.
    pub provenance: Option<Provenance>,
    /// A node or the operator has vouched for an address that the setting lacks.
    has_new_address: bool,
}

impl Basis {
    /// Unless the command is a salvage, it refuses a prefix that may be a copy.
    pub async fn read(store: &Store, args: &Args) -> Result<Self> {
        let (setting, is_rebuilt) = match LogSetting::load(store).await {
            Err(Error::Damaged { .. }) if args.switches() => {
                (LogSetting::rebuild(store).await?, true)
            }
            loaded => (loaded?, false),
        };
        let found = match setting.provenance(store).await {
            Err(Error::Damaged { .. }) if args.salvage => None,
            // It may have named log buckets that no manifest does.
            Ok(Provenance::Original) if is_rebuilt => Some(Provenance::Unknown),
            found => Some(found?),
        };
        let has_new_address = found == Some(Provenance::Unknown)
            && (args.moved || (!args.salvage && !answers(store).await?.is_empty()));
        let provenance = if has_new_address { Some(Provenance::Original) } else { found };
        if let Some(provenance) = provenance.filter(|_| !args.salvage) {
            ensure!(
                !is_rebuilt || provenance != Provenance::Unknown,
                "nothing was changed, as the setting is damaged and no node answers, so this prefix \
                 may be a snapshot. If it is the original, add --moved. If it is a copy, give it a \
                 log of its own with `fencepost log-buckets --salvage --copy`"
            );
            check_original(store, provenance)?;
        }
        Ok(Self { setting, is_rebuilt, provenance, has_new_address })
    }

    /// Stores what [`Basis::read`] has found out.
    pub async fn save(&self, store: &Store) -> Result<()> {
        if self.is_rebuilt {
            change(self.setting.mend(store)).await?;
            remark(format_args!(
                "The setting was damaged, and has been made anew from the lanes' manifests. It no \
                 longer names any former log bucket that no lane needs, so destroy those."
            ));
        }
        if self.has_new_address {
            change(LogSetting::vouch(store, &[store.address()])).await?;
        }
        Ok(())
    }
}
