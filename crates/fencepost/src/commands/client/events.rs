//! How commits are printed, by `log` and `follow` alike.

use std::fmt;

use base64::{Engine, prelude::BASE64_STANDARD};
use fencepost::{Event, PageSet, Record, Rows};
use serde_json::{Value, json};

use crate::commands::output::{Output, json_text, printable};

/// A commit's line names this many runs of pages at most. Its JSON has them all.
const RUNS_SHOWN_MAX: usize = 8;

/// `part` counts the commit's earlier lines.
pub fn print(event: &Event, part: u64, has_rows: bool, out: &mut Output) -> std::io::Result<()> {
    let text = format_args!("{}{}", Line(event), RowLines(&event.rows));
    out.result(|| to_json(event, part, has_rows), text)
}

/// The fields of the HTTP feed.
pub fn to_json(event: &Event, part: u64, has_rows: bool) -> Value {
    let numbers = event.pages.iter().map(|page| json!({"page": page}));
    let writes = event.writes.iter().map(|write| {
        let mut entry = json!({"page": write.page, "data": BASE64_STANDARD.encode(&write.data)});
        if !write.is_whole() {
            entry["offset"] = write.offset.into();
        }
        entry
    });
    let mut json = json!({
        "volume": event.volume,
        "lsn": event.head.lsn,
        "id": event.id,
        "note": event.note,
        "time": event.head.time.to_string(),
        "page_count": event.head.page_count,
        "checksum": event.head.checksum.to_string(),
    });
    if let Some(author) = &event.author {
        json["author"] = json!(author);
    }
    if part > 0 {
        json["part"] = part.into();
    }
    json["pages"] = numbers.chain(writes).collect();
    for (flag, _) in [("deleted", event.head.deleted), ("more", event.more)].iter().filter(|f| f.1)
    {
        json[flag] = true.into();
    }
    let Rows { origin, schema, rows } = &event.rows;
    if has_rows {
        json["rows"] = json!(rows);
    }
    if origin.is_some() {
        json["origin"] = json!(origin);
    }
    if !schema.is_empty() {
        json["schema"] = json!(schema);
    }
    json
}

struct Line<'a>(&'a Event);

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Event { volume, head, id, note, author, pages, writes, more, .. } = self.0;
        write!(f, "{volume}  LSN {}  {}  id {}  ", head.lsn, head.time, printable(id))?;
        if let Some(author) = author {
            write!(f, "by {}  ", printable(author))?;
        }
        let pages = pages.union(&writes.iter().map(|write| write.page).collect());
        match pages.len() {
            _ if head.deleted => f.write_str("deleted")?,
            0 => f.write_str("no page")?,
            1 => write!(f, "page {}", runs(&pages, RUNS_SHOWN_MAX))?,
            _ => write!(f, "pages {}", runs(&pages, RUNS_SHOWN_MAX))?,
        }
        if *more {
            f.write_str(" (goes on)")?;
        }
        if note.is_empty() { Ok(()) } else { write!(f, "  {}", printable(note)) }
    }
}

/// A line for each change. That of an update names only the columns that differ.
struct RowLines<'a>(&'a Rows);

impl fmt::Display for RowLines<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for change in &self.0.schema {
            let dropped = || format!("DROP TABLE {}", change.table);
            write!(f, "\n  {}", printable(&change.after.clone().unwrap_or_else(dropped)))?;
        }
        let text = |value| json_text(&json!(value));
        for row in &self.0.rows {
            write!(f, "\n  {} {}", row.op().as_str(), printable(&row.table))?;
            for (name, value) in row.key.iter() {
                write!(f, " {}={}", printable(name), text(value))?;
            }
            let shown =
                row.after.as_ref().or(row.before.as_ref()).into_iter().flat_map(Record::iter);
            for (name, value) in shown.filter(|(name, _)| row.key.get(name).is_none()) {
                match row
                    .after
                    .as_ref()
                    .and(row.before.as_ref())
                    .and_then(|before| before.get(name))
                {
                    Some(old) if old == value => {}
                    Some(old) => {
                        write!(f, "  {}: {} -> {}", printable(name), text(old), text(value))?
                    }
                    None => write!(f, "  {}: {}", printable(name), text(value))?,
                }
            }
        }
        Ok(())
    }
}

/// Such as `0-3,9`.
pub fn runs(pages: &PageSet, runs_max: usize) -> String {
    let run = |run: &std::ops::Range<u32>| match run.len() {
        1 => run.start.to_string(),
        _ => format!("{}-{}", run.start, run.end - 1),
    };
    let shown = pages.runs().iter().take(runs_max).map(run).collect::<Vec<_>>().join(",");
    if pages.runs().len() > runs_max {
        format!("{shown},... ({} in all)", pages.len())
    } else {
        shown
    }
}
