//! Runs `fencepost sink` on the stores, and checks its files against their sales.

use std::collections::HashMap;
use std::fs::File;

use anyhow::{Result, ensure};
use fencepost_check::Rule;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use parquet::schema::types::Type;
use tempfile::TempDir;
use tokio::process::Command;

use super::Stores;
use super::backlog::Cursors;
use crate::clock::{self, Micros, SECOND};
use crate::rig::Rig;
use crate::traffic::volume_prefix;

/// A sink is level once it is no further behind than its files are apart by default.
const LAG_MAX: Micros = 10 * SECOND;

pub struct Sink {
    folder: TempDir,
    /// It has every sale since its start that was acknowledged before this.
    until: Micros,
}

impl Sink {
    /// Makes a target that starts at the stores' heads.
    pub async fn start(rig: &Rig) -> Result<Self> {
        let folder = TempDir::with_prefix("fencepost-sink-")?;
        let mut sink = Self { folder, until: 0 };
        sink.pass(rig).await?;
        Ok(sink)
    }

    /// Runs the sink again and again, until it is level.
    pub async fn catch_up(&mut self, rig: &Rig) -> Result<()> {
        loop {
            self.pass(rig).await?;
            if clock::now() - self.until <= LAG_MAX {
                return Ok(());
            }
        }
    }

    async fn pass(&mut self, rig: &Rig) -> Result<()> {
        let mut command = Command::new(rig.options.binary()?);
        command.arg("sink").arg(self.folder.path()).args(["--once", "--start-at-head"]);
        command.args(["--prefix", &volume_prefix(rig.seed), "--node", &rig.route(0).join(",")]);
        command.envs(rig.access.token.as_ref().map(|token| ("FENCEPOST_TOKEN", token)));
        command.envs(rig.access.ca_file.as_ref().map(|path| ("FENCEPOST_CA_FILE", path)));
        self.until = clock::now();
        let output = command.kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "the sink: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Notes in the books of each store whose sales are not in the files once each.
    pub fn check(&self, stores: &Stores, start: &Cursors) -> Result<()> {
        let mut found = self.sales()?;
        for ((store, (name, first)), (_, last)) in
            stores.all.iter().zip(start).zip(stores.cursors(self.until))
        {
            let lsns = found.remove(name.as_str()).unwrap_or_default();
            if !has_each_once(lsns, first.0 + 1..=last.0) {
                let what = format!("the sink lacks or repeats a sale after LSN {first}");
                store.books.lock().report(Rule::Feed, what);
            }
        }
        Ok(())
    }

    /// The LSN of each row of the table `sales`, by volume.
    fn sales(&self) -> Result<HashMap<String, Vec<u64>>> {
        let mut found = HashMap::<_, Vec<_>>::new();
        for entry in self.folder.path().join("sales").read_dir()? {
            let file = SerializedFileReader::new(File::open(entry?.path())?)?;
            let schema = file.metadata().file_metadata().schema();
            let field = |name| schema.get_fields().iter().find(|field| field.name() == name);
            let fields = ["volume", "lsn"].into_iter().filter_map(field).cloned().collect();
            let projection = Type::group_type_builder(schema.name()).with_fields(fields).build()?;
            for row in file.get_row_iter(Some(projection))? {
                let row = row?;
                found.entry(row.get_string(0)?.clone()).or_default().push(row.get_long(1)? as u64);
            }
        }
        Ok(found)
    }
}

/// Whether `lsns` has no repeat and no gap, and includes all of `owed`.
fn has_each_once(mut lsns: Vec<u64>, mut owed: std::ops::RangeInclusive<u64>) -> bool {
    lsns.sort_unstable();
    lsns.windows(2).all(|pair| pair[0] + 1 == pair[1])
        && owed.all(|lsn| lsns.binary_search(&lsn).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_or_repeated_sale_is_found() {
        assert!(has_each_once(vec![5, 3, 4, 2], 3..=4));
        for wrong in [vec![3], vec![3, 4, 4], vec![3, 4, 6], vec![]] {
            assert!(!has_each_once(wrong, 3..=4));
        }
    }
}
