//! Finds the commits to undo in a volume's log, and reads their rows.

use anyhow::{Result, bail, ensure};
use fencepost_client::limits::NOTE_BYTES_MAX;
use fencepost_client::{At, ErrorKind, Event, Follow, Head, Lsn, Origin, Row, VolumeName};
use fencepost_sql::hrana::Stmt;
use fencepost_sql_client::{Stream, error_code};

use super::Revert;
use super::schema::Schema;
use crate::rows;

const LOG_COMMITS: u32 = 1000;
/// One request holds the values that a commit changed, and must end in 5 s.
const VALUES_MAX: usize = 200_000;
const VALUE_BYTES_MAX: usize = 5 << 20;
/// The command holds the whole rows.
const ROW_BYTES_MAX: usize = 256 << 20;
const NOTE_START: &str = "revert of LSN ";

/// The commits that have the note.
#[derive(Default)]
pub struct Found {
    /// Those that are not undone, the oldest first.
    pub due: Vec<Head>,
    pub earlier: usize,
}

/// One that is to be undone.
pub struct Commit {
    pub head: Head,
    pub rows: Vec<Row>,
    /// At that time.
    pub schema: Schema,
}

/// The id of the transaction that undoes a commit. Nodes look for it after `base`.
pub fn id_of_undo(base: Lsn, commit: &Head) -> String {
    format!("{base}-revert{}", commit.checksum)
}

pub fn note_of_undo(commit: Lsn, its_note: &str) -> String {
    let mut note = format!("{NOTE_START}{commit}: {its_note}");
    note.truncate(note.floor_char_boundary(NOTE_BYTES_MAX));
    note
}

/// The commit that one with this note has undone.
pub fn undone_by(note: &str) -> Option<Lsn> {
    note.strip_prefix(NOTE_START)?.split_once(':')?.0.parse().ok().map(Lsn)
}

impl Revert<'_> {
    pub(super) async fn search(&self, volume: &VolumeName) -> Result<Found> {
        let (client, name) = (self.client, volume.as_str());
        let head = client.head(name).await?.lsn;
        let mut after = match self.settings.since {
            None => Lsn::EMPTY,
            Some(time) => match client.snapshot(name, At::Time(time)).await {
                Ok(state) => state.lsn(),
                Err(error) if matches!(error.kind(), ErrorKind::Expired { .. }) => Lsn::EMPTY,
                Err(error) => return Err(error.into()),
            },
        };
        let (mut noted, mut expired) = (Vec::new(), None);
        while after < head {
            let commits = match client.log(name, after, LOG_COMMITS).await {
                Ok(commits) => commits,
                Err(error) => match *error.kind() {
                    ErrorKind::Expired { oldest } if oldest > after => {
                        (after, expired) = (oldest, Some(oldest));
                        continue;
                    }
                    _ => return Err(error.into()),
                },
            };
            after = commits.last().map_or(head, |last| last.head.lsn);
            for Event { head, note, .. } in commits {
                if head.deleted {
                    noted.clear();
                } else if note == self.settings.note {
                    noted.push(head);
                } else if !note.is_empty() && is_similar(&note, &self.settings.note) {
                    self.similar.replace(Some(note));
                }
            }
        }
        if let Some(oldest) = expired.filter(|_| noted.is_empty()) {
            let time = client.snapshot(name, At::Lsn(oldest)).await?.head().time;
            bail!(
                "no commit after {time} has that note, and earlier ones have expired; if it cannot \
                 be among those, give --since"
            );
        }
        let mut found = Found::default();
        for commit in noted {
            match self.is_undone(volume, &commit).await? {
                true => found.earlier += 1,
                false => found.due.push(commit),
            }
        }
        Ok(found)
    }

    /// Only a transaction can ask whether an id is saved. This one ends with its request, unsaved.
    async fn is_undone(&self, volume: &VolumeName, commit: &Head) -> Result<bool> {
        let ask = format!("SELECT fencepost_id('{}')", id_of_undo(commit.lsn, commit));
        let all = ["BEGIN", &ask, "ROLLBACK"].map(|sql| Stmt::new(sql, false));
        match Stream::new(self.nodes.clone(), volume.clone()).query(&all).await {
            Err(error) if error_code(&error) == "already_saved" => Ok(true),
            asked => asked.map(|_| false),
        }
    }

    /// Fails if it is not a commit that can be undone.
    pub(super) async fn read(&self, volume: &VolumeName, head: Head) -> Result<Commit> {
        let before = Lsn(head.lsn.0 - 1);
        let (old, schema) =
            futures::try_join!(self.schema(volume, before), self.schema(volume, head.lsn))?;
        ensure!(
            old.declared == schema.declared,
            "it changed the schema, so write a migration that undoes it"
        );
        for table in &self.settings.tables {
            let is_known = schema.declared.iter().any(|(name, _)| name.eq_ignore_ascii_case(table));
            ensure!(is_known, "there was no table {table}");
        }
        let follow = Follow::new().volume(volume.as_str(), Some(before));
        let follow = self.settings.tables.iter().fold(follow, |it, table| it.table(table));
        let (mut rows, mut values, mut value_bytes, mut row_bytes) = (Vec::new(), 0, 0, 0);
        let take = |part: Event| {
            ensure!(
                !matches!(part.rows.origin, Some(Origin::Import | Origin::Restore)),
                "it replaced the whole database, which `fencepost restore` undoes"
            );
            for row in rows::of_users(part) {
                let columns = Vec::from_iter(super::change::changed(&row));
                let sides = row.before.iter().chain(&row.after);
                let sent = sides.flat_map(|side| columns.iter().map(|&at| &side.values[at]));
                value_bytes += sent.chain(&row.key.values).map(bytes).sum::<usize>();
                values += row.key.values.len() + columns.len();
                row_bytes += row.weight_bytes();
                rows.push(row);
            }
            ensure!(
                values <= VALUES_MAX
                    && value_bytes <= VALUE_BYTES_MAX
                    && row_bytes <= ROW_BYTES_MAX,
                "it is too large to undo in one transaction: the limits are {VALUES_MAX} values and \
                 keys, {} MiB of those, and rows of {} MiB",
                VALUE_BYTES_MAX >> 20,
                ROW_BYTES_MAX >> 20
            );
            Ok(())
        };
        rows::read(self.client, follow, head.lsn, take).await?;
        Ok(Commit { head, rows, schema })
    }

    async fn schema(&self, volume: &VolumeName, lsn: Lsn) -> Result<Schema> {
        if lsn == Lsn::EMPTY {
            return Ok(Schema::default());
        }
        let mut stream = Stream::new(self.nodes.clone(), volume.clone()).at(At::Lsn(lsn));
        Ok(Schema::new(&stream.query(&Vec::from_iter(Schema::queries())).await?))
    }
}

fn bytes(value: &fencepost_client::Value) -> usize {
    use fencepost_client::Value::{Blob, InvalidText, Text};
    match value {
        Text(text) => text.len(),
        Blob(bytes) | InvalidText(bytes) => bytes.len(),
        _ => 0,
    }
}

/// As when a user types a script's file name, or another letter case.
fn is_similar(note: &str, wanted: &str) -> bool {
    let (note, wanted) = (note.trim().to_lowercase(), wanted.trim().to_lowercase());
    note == wanted.strip_suffix(".sql").unwrap_or(&wanted)
}
