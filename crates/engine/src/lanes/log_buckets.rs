//! Moves a lane to the log buckets that the setting names, and has a wiped one join again.
//!
//! An epoch stays on the buckets on which it was opened. So either change takes a new epoch.

use std::{sync::Arc, time::Duration};

use fencepost_log::{LogBucket, LogSetting};
use tokio::time::sleep;

use super::{Departure, Running};
use crate::transport::Order;

const SETTING_GAP: Duration = Duration::from_secs(2);
/// A wiped bucket counts for nothing, so until it is noticed the lane has no bucket to spare.
const IDENTITY_GAP: Duration = Duration::from_secs(1);

impl Running {
    pub(super) async fn follow_log_setting(self: Arc<Self>) {
        loop {
            sleep(SETTING_GAP).await;
            let Ok(setting) = LogSetting::load(&self.env.store).await else { continue };
            if !self.slots.buckets().eq(&setting.buckets) {
                match self.with(|core| core.roster.standby().cloned()) {
                    Some(standby) => self.order(Order::HandOver(standby)),
                    None => return self.end(Departure::Relocated),
                }
            }
        }
    }

    pub(super) async fn watch_log_buckets(self: Arc<Self>) {
        let Self { env, lane, slots, .. } = &*self;
        let rejoin = |wiped: LogBucket| async move {
            let location = &wiped.location;
            match LogSetting::rejoin(&env.store, &wiped).await {
                Ok(()) => {
                    tracing::warn!(%lane, location, "a log bucket has lost its objects, and joins again in the next epoch")
                }
                Err(error) => {
                    tracing::warn!(%lane, location, "a log bucket has lost its objects, and cannot join again: {error}")
                }
            }
        };
        slots.watch(IDENTITY_GAP, rejoin).await;
    }
}
