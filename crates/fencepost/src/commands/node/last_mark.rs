//! Remembers on this machine which marks its node has left in the bucket, so that a restart can
//! delete that of a process which crashed.
//!
//! A running node must never lose its mark, and neither an address nor a disk's content proves that
//! a process has ended: nodes may share the one, and the other may be a clone. A lock does. Each
//! process locks the note while it runs. So whoever gets the lock on the very same file, under the
//! same boot of the kernel, knows that all who wrote to it there have ended.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use fencepost_node::Membership;

/// Differs between any two machines, and after each reboot.
pub fn boot_id() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().into())
}

/// Each line names the lock that a process held, and then its mark.
pub struct Note {
    file: File,
    own_line: String,
    ended: Vec<u128>,
}

impl Note {
    /// Takes the lock, and adds this process's mark.
    pub fn open(cache_dir: &Path, membership: &Membership) -> io::Result<Self> {
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(cache_dir.join("fencepost-marks"))?;
        file.try_lock()?;
        let metadata = file.metadata()?;
        let lock = format!("{} {} {} ", boot_id()?, metadata.dev(), metadata.ino());
        // A damaged note is begun again.
        let text = io::read_to_string(&file).unwrap_or_default();
        let ended = text.lines().filter_map(|it| it.strip_prefix(&lock)?.parse().ok()).collect();
        let own_line = format!("{lock}{}\n", membership.mark());
        file.write_all(own_line.as_bytes())?;
        Ok(Self { file, own_line, ended })
    }

    /// Deletes the marks of processes that have ended. If that fails, the next start tries again.
    pub async fn delete_ended(&mut self, membership: &Membership) -> io::Result<()> {
        if self.ended.is_empty() || membership.delete(&self.ended).await {
            self.file.set_len(0)?;
            self.file.write_all(self.own_line.as_bytes())?;
        }
        Ok(())
    }
}
