//! Remembers on this machine which marks its node has left in the bucket, so that a restart can
//! delete that of a process which crashed. The address alone cannot tell, as nodes may share one.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use fencepost_node::Membership;

/// Locked while the node runs, so that no other takes a living process for its predecessor.
pub struct Note {
    file: File,
    own_line: String,
    earlier: Vec<u128>,
}

impl Note {
    /// Adds this process's mark. Lines of other addresses are from a disk that was cloned.
    pub fn open(cache_dir: &Path, address: &str, membership: &Membership) -> io::Result<Self> {
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(cache_dir.join("fencepost-marks"))?;
        file.try_lock()?;
        let mark = |line: &str| line.strip_prefix(address)?.strip_prefix(' ')?.parse().ok();
        // A damaged note is begun again.
        let text = io::read_to_string(&file).unwrap_or_default();
        let earlier = text.lines().filter_map(mark).collect::<Vec<u128>>();
        let own_line = format!("{address} {}\n", membership.mark());
        file.write_all(own_line.as_bytes())?;
        Ok(Self { file, own_line, earlier })
    }

    /// Deletes the marks of earlier processes. If that fails, the next start tries again.
    pub async fn delete_earlier(&mut self, membership: &Membership) -> io::Result<()> {
        if self.earlier.is_empty() || membership.delete(&self.earlier).await {
            self.file.set_len(0)?;
            self.file.write_all(self.own_line.as_bytes())?;
        }
        Ok(())
    }
}
