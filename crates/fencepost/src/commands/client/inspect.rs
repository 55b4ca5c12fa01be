//! The commands that look at volumes: `volumes`, `head`, `log`, `read` and `diff`.

use std::io::{IsTerminal, Write};

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytesize::ByteSize;
use fencepost::{Client, ErrorKind, Lsn, PAGE_BYTES, PageNo};
use serde_json::{Value, json};

use super::{Run, When, events, pages};
use crate::commands::output::{Output, table};
use crate::commands::values;

/// Commits that `log` asks for at once.
const LOG_BATCH_MAX: u64 = 1000;

#[derive(clap::Args)]
pub struct Volumes {
    /// Only those whose names start with this.
    #[arg(long, env = "FENCEPOST_PREFIX", value_parser = values::prefix)]
    prefix: Option<String>,
}

impl Run for Volumes {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let (volumes, damage) =
            client.list_partly(self.prefix.as_deref().unwrap_or_default()).await?;
        let states = volumes.iter().map(|(name, head)| state(name.as_str(), head));
        let rows = volumes.iter().map(|(name, head)| {
            [name.to_string(), head.lsn.to_string(), size(head), head.time.to_string()]
        });
        let text = table(["VOLUME", "HEAD", "SIZE", "LAST COMMIT"], rows);
        out.result(|| json!({"volumes": states.collect::<Value>()}), text)?;
        out.flush()?;
        damage.map_or(Ok(()), |damage| Err(damage.into()))
    }
}

#[derive(clap::Args)]
pub struct Head {
    volume: String,
    #[command(flatten)]
    when: When,
}

impl Run for Head {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let head = *client.snapshot(&self.volume, self.when.at()).await?.head();
        let fencepost::Head { lsn, page_count, checksum, time, deleted } = head;
        let extent = match deleted {
            true => "deleted".into(),
            false => format!("{} ({})", pages(page_count), size(&head)),
        };
        let time = if lsn == Lsn::EMPTY { "-".into() } else { time.to_string() };
        let text = format_args!(
            "volume    {}\nLSN       {lsn}\nsize      {extent}\ntime      {time}\nchecksum  {checksum}",
            self.volume
        );
        Ok(out.result(|| state(&self.volume, &head), text)?)
    }
}

fn state(name: &str, head: &fencepost::Head) -> Value {
    json!({
        "name": name,
        "head": head.lsn,
        "page_count": head.page_count,
        "checksum": head.checksum.to_string(),
        "time": head.time.to_string(),
    })
}

fn size(head: &fencepost::Head) -> String {
    ByteSize(u64::from(head.page_count) * PAGE_BYTES as u64).to_string()
}

#[derive(clap::Args)]
pub struct Log {
    volume: String,
    /// Starts after this LSN. By default, at the oldest commit that is kept.
    #[arg(long, env = "FENCEPOST_AFTER", value_name = "LSN")]
    after: Option<u64>,
    /// Starts after this time, such as 2027-01-05T09:30:00Z.
    #[arg(long, env = "FENCEPOST_TIME", conflicts_with = "after")]
    time: Option<fencepost::Timestamp>,
    /// Stops after this many commits.
    #[arg(long, env = "FENCEPOST_LIMIT")]
    limit: Option<u64>,
}

impl Run for Log {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        // The head is fixed first, so that the list of a busy volume ends.
        let head = client.latest(&self.volume).await?.lsn;
        let mut after = match self.time {
            Some(time) => client.snapshot(&self.volume, fencepost::At::Time(time)).await?.lsn(),
            None => Lsn(self.after.unwrap_or(0)),
        };
        if after >= head {
            // The node refuses a missing volume, and a cursor past the head.
            client.log(&self.volume, after, 1).await?;
        }
        let mut may_skip_expired = self.after.is_none() && self.time.is_none();
        let mut left = self.limit.unwrap_or(u64::MAX);
        while let batch @ 1.. = head.since(after).min(left).min(LOG_BATCH_MAX) {
            let events = match client.log(&self.volume, after, batch as u32).await {
                Ok(events) => events,
                Err(error) => match *error.kind() {
                    ErrorKind::Expired { oldest } if may_skip_expired && oldest > after => {
                        after = oldest;
                        continue;
                    }
                    _ => return Err(error.into()),
                },
            };
            let Some(last) = events.last() else { break };
            (after, left) = (last.head.lsn, left.saturating_sub(events.len() as u64));
            may_skip_expired = false;
            events.iter().try_for_each(|event| events::print(event, 0, false, out))?;
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Read {
    volume: String,
    /// The page's number, from 0.
    page: PageNo,
    #[command(flatten)]
    when: When,
}

impl Run for Read {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { volume, page, when } = self;
        let (head, pages) = client.read(&volume, when.at(), &[page]).await?;
        let content = &pages[0];
        if !out.json && !std::io::stdout().is_terminal() {
            return Ok(out.bytes.write_all(content)?);
        }
        let data = BASE64_STANDARD.encode(content);
        let json = || json!({"volume": volume, "lsn": head.lsn, "page": page, "data": data});
        Ok(out.result(json, hex_dump(content))?)
    }
}

/// Sixteen bytes a line, with `*` for lines that repeat the one before.
fn hex_dump(bytes: &[u8]) -> String {
    let rows: Vec<_> = bytes.chunks(16).collect();
    let (mut lines, mut offset) = (Vec::new(), 0);
    for same in rows.chunk_by(|a, b| a == b) {
        let hex: String = same[0].iter().map(|byte| format!("{byte:02x} ")).collect();
        let shown = |&byte: &u8| if matches!(byte, b' '..=b'~') { char::from(byte) } else { '.' };
        let text: String = same[0].iter().map(shown).collect();
        lines.push(format!("{offset:04x}  {hex} {text}"));
        lines.extend((same.len() > 1).then(|| "*".into()));
        offset += 16 * same.len();
    }
    lines.join("\n")
}

#[derive(clap::Args)]
pub struct Diff {
    volume: String,
    /// One LSN.
    from: u64,
    /// The other LSN.
    to: u64,
}

impl Run for Diff {
    async fn run(self, client: &Client, out: &mut Output) -> Result<()> {
        let Self { volume, from, to } = self;
        let diff = client.diff(&volume, Lsn(from), Lsn(to)).await?;
        let mut text = format!("{} changed from LSN {from} to LSN {to}", pages(diff.pages.len()));
        if !diff.pages.is_empty() {
            text += &format!(": {}", events::runs(&diff.pages, usize::MAX));
        }
        let (before, after) = (diff.from.page_count, diff.to.page_count);
        if before != after {
            text += &format!("\nThe size went from {} to {}.", pages(before), pages(after));
        }
        let json = || {
            json!({
                "volume": volume,
                "from": from,
                "to": to,
                "from_page_count": before,
                "to_page_count": after,
                "pages": diff.pages.iter().collect::<Value>(),
            })
        };
        Ok(out.result(json, text)?)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_hex_dump_folds_repeats_and_shows_no_control_byte() {
        let bytes = [&b"till \x1b[2J\n\xff.done"[..], &[0; 48], &[b'a'; 16]].concat();
        let dump = super::hex_dump(&bytes);
        let lines: Vec<_> = dump.lines().collect();
        assert_eq!(
            lines[0],
            "0000  74 69 6c 6c 20 1b 5b 32 4a 0a ff 2e 64 6f 6e 65  till .[2J...done"
        );
        assert_eq!([&lines[1][..7], lines[2], &lines[3][..8]], ["0010  0", "*", "0040  61"]);
    }
}
