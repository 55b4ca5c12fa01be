//! `fencepost revert`: undoes the commits that have a note, in many volumes.

use anyhow::{Result, bail};
use fencepost::{Timestamp, VolumeName};
use fencepost_migrate::{Cause, Left, Revert, RevertSettings, Reverted};
use serde_json::json;

use super::connect::{Connect, LEFT, Refusal};
use super::output::{json_text, printable};
use super::progress::{Chain, Progress};
use super::values;

const STATES: [(&str, &str); 3] =
    [("reverted", "reverted"), ("done", "reverted before"), ("none", "without that note")];

#[derive(clap::Args)]
pub struct Args {
    /// The note of the commits to undo. A migration's is its script's name, without .sql.
    #[arg(long, env = "FENCEPOST_REVERT_NOTE")]
    note: String,
    /// Looks only at commits after this time, such as 2027-01-05T09:30:00Z [default: all history]
    #[arg(long, env = "FENCEPOST_REVERT_SINCE", value_name = "TIME")]
    since: Option<Timestamp>,
    /// Puts back only these tables' rows.
    #[arg(long, env = "FENCEPOST_REVERT_TABLE", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = values::item::<String>)]
    table: Vec<String>,
    #[command(flatten)]
    chain: Chain,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(Args { note, since, table, chain, connect }: Args) -> Result<()> {
    connect.block_on(async |client| {
        let mut progress = Progress::new(&chain, connect.json, &STATES)?;
        let (volumes, at_once, dry_run) = (chain.volumes(), chain.at_once()?, chain.dry_run);
        let settings =
            RevertSettings { note: note.clone(), since, tables: table, volumes, at_once, dry_run };
        let revert = Revert::plan(client, connect.nodes()?, settings).await?;
        let (stop, count, mut left) = (chain.stop()?, revert.listing().volumes.len(), 0);
        progress.begin(count);
        let on_end = |volume: &VolumeName, reverted: Reverted, outcome: Result<()>| {
            let has_changed = reverted.commits > 0;
            let state = match reverted.earlier {
                _ if has_changed => "reverted",
                0 => "none",
                _ => "done",
            };
            progress.add(volume, outcome.map(|()| state), has_changed.then_some(reverted.counts));
            reverted.left.iter().for_each(|it| print(&mut progress, volume, it));
            left += reverted.left.len();
        };
        revert.run(stop, on_end).await?;
        let is_nowhere = progress.count("none") == count;
        let finished = progress.finish("reverted");
        revert.listing().check().and(finished)?;
        if is_nowhere {
            let hint = revert.similar_note().map(|it| format!("; did you mean {it:?}?"));
            bail!("no commit that was searched has the note {note:?}{}", hint.unwrap_or_default());
        }
        let message =
            format!("not everything was put back: see each line with `left`, {left} in all");
        if left > 0 { Err(Refusal { code: LEFT.into(), message }.into()) } else { Ok(()) }
    })
}

fn print(progress: &mut Progress, volume: &VolumeName, Left { table, key, columns, cause }: &Left) {
    let (name, words) = match cause {
        Cause::Changed => ("changed", "changed since"),
        Cause::Deleted => ("deleted", "deleted since"),
        Cause::Referred => ("referred", "another row refers to it"),
        Cause::Replaced => ("replaced", "its id may have gone to another row"),
        Cause::Parent => {
            ("parent", "the row that it referred to is gone, or may be another by now")
        }
        Cause::Rekeyed => ("rekeyed", "its key may have been changed, and the other key is left"),
        Cause::Trigger => ("trigger", "a trigger has ignored its change"),
        Cause::NewTrigger => ("new_trigger", "a newer trigger writes it, and has not run"),
    };
    let key_json = key.as_ref().map_or(json!({}), |key| json!(key));
    let line = json!({"volume": volume, "left": name, "table": table, "key": key_json, "columns": columns});
    let row = key.as_ref().map(|key| {
        let key = key.iter().map(|(name, value)| format!(" {name}={}", json_text(&json!(value))));
        let columns = if columns.is_empty() { "the row".into() } else { columns.join(", ") };
        format!("{}  {columns}", String::from_iter(key))
    });
    let text = format!("{volume}  left {table}{}: {words}", row.unwrap_or_default());
    progress.print(line, printable(&text));
}
