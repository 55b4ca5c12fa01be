//! Takes erased volumes off the disk.
//!
//! The disk keeps each page as it once was, and its index has the writes since. So any of a volume's
//! files may hold an erased row, and they all go. The cache then fills again from the head.

use fencepost_core::{Error, Result, VolumeName};

use super::Pages;

impl Pages {
    /// Call it once their old states are refused, so that none of those is written again.
    pub async fn clear_disk_of(&self, volumes: &[VolumeName]) -> Result<()> {
        let Some(disk) = &self.disk else { return Ok(()) };
        for volume in volumes {
            let unavailable = |why| Error::Unavailable(format!("the disk cache of {volume} {why}"));
            let _alone = disk.access.write().await;
            if disk.has(volume) {
                disk.remove(volume).await;
            }
            if disk.has(volume) {
                return Err(unavailable("cannot be deleted"));
            }
            let Some(replica) = self.replicas.get(volume) else { continue };
            replica.forget_stored();
            // It would bring an older index back.
            if self.volume(&replica).recovery.lock().is_under_way() {
                return Err(unavailable("is being recovered"));
            }
        }
        Ok(())
    }
}
