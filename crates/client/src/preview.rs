//! The commits that a node sends ahead while a client waits for its turn.

use std::sync::Arc;

use fencepost_cache::{Held, PageCache, View};
use parking_lot::Mutex;

use crate::{Client, VolumeName, session::Previewer};

/// What the previews of one start have made of the cache.
pub struct Previewed {
    cache: PageCache,
    volume: VolumeName,
    held: Held,
    view: Mutex<Option<View>>,
}

impl Previewed {
    pub fn new(client: &Client, volume: &VolumeName, held: &Held) -> Arc<Self> {
        let (cache, view) = (client.cache.clone(), Mutex::default());
        Arc::new(Self { cache, volume: volume.clone(), held: held.clone(), view })
    }

    pub fn previewer(self: Arc<Self>) -> Previewer {
        Arc::new(move |update| {
            let Self { cache, volume, held, view } = &*self;
            let view = &mut *view.lock();
            // After a malformed one the next fits nothing, and the cache starts afresh.
            if let Ok(update) = update.try_into() {
                *view = Some(cache.update_again(volume, held, view.take(), update));
            }
        })
    }

    pub fn take(&self) -> Option<View> {
        self.view.lock().take()
    }
}
