//! What a database's URI and the environment ask for.

use std::{collections::BTreeMap, fmt::Display, str::FromStr, time::Duration};

use bytesize::ByteSize;
use fencepost_client::{At, Checksum, Lsn, VolumeName};

use crate::{
    fault::{Fault, Result},
    pragma,
};

const NODE_DEFAULT: &str = "http://127.0.0.1:7400";
const PAGE_CACHE_DEFAULT: ByteSize = ByteSize::mib(512);
const TURN_DEFAULT: Duration = Duration::from_secs(30);
/// Parameters that SQLite handles itself, and that do no harm on a volume.
const SQLITES_OWN: [&str; 4] = ["vfs", "mode", "psow", "modeof"];

pub struct Options {
    pub volume: VolumeName,
    pub nodes: String,
    pub client: fencepost_client::Options,
    /// Anything but the head is read-only.
    pub at: At,
    /// The one that the state at that LSN must have. It has another in a bucket that was put back.
    pub checksum: Option<Checksum>,
    pub page_cache: ByteSize,
    /// How long a write transaction may keep other writers waiting.
    pub turn: Duration,
    /// Whether a write transaction may see commits that are not in the bucket yet. That takes a busy
    /// volume from one commit for each put to hundreds a second. It is off because no rollback can
    /// fail, so a program could act on a commit that is then lost. Turn it on for one that acts only
    /// after COMMIT or `PRAGMA fencepost_confirm`. See journal/unsaved-commits.md.
    pub shows_unsaved: bool,
}

impl Options {
    pub fn parse(name: &str, parameters: Vec<(String, String)>) -> Result<Self> {
        // SQLite ignores its own parameters in any other letter case, so those stay unknown.
        let fold = |(key, value): (String, String)| match key.to_lowercase() {
            lower if SQLITES_OWN.contains(&lower.as_str()) => (key, value),
            lower => (lower, value),
        };
        let mut given = Parameters(parameters.into_iter().map(fold).collect());
        if !given.0.contains_key("vfs") && !given.0.contains_key("node") {
            return Err(Fault::refused(format!(
                "write ./{name} for a local file, or file:{name}?vfs=fencepost for a volume"
            )));
        }
        if given.take::<String>("cache")?.is_some_and(|cache| cache == "shared") {
            return Err(pragma::shared_cache());
        }
        let at = match (given.take("lsn")?, given.take("time")?) {
            (None, None) => At::Head,
            (Some(lsn), None) => At::Lsn(Lsn(lsn)),
            (None, Some(time)) => At::Time(time),
            (Some(_), Some(_)) => return Err(Fault::refused("give lsn or time, not both")),
        };
        let checksum = given.take("checksum")?;
        if checksum.is_some() && !matches!(at, At::Lsn(_)) {
            return Err(Fault::refused("give checksum only with lsn"));
        }
        let mut client = fencepost_client::Options::default();
        client.token = given.setting("token")?;
        client.ca_file = given.setting("ca_file")?;
        client.timeout = given.setting("timeout")?.map_or(client.timeout, |Seconds(time)| time);
        let options = Self {
            volume: name.parse().map_err(|error| Fault::refused(format!("{error}")))?,
            nodes: given.setting("node")?.unwrap_or_else(|| NODE_DEFAULT.into()),
            client,
            at,
            checksum,
            page_cache: given.setting("page_cache")?.unwrap_or(PAGE_CACHE_DEFAULT),
            turn: given.setting("turn")?.map_or(TURN_DEFAULT, |Seconds(time)| time),
            shows_unsaved: given.take("unsaved")?.is_some_and(|Switch(is_on)| is_on),
        };
        given.refuse_others()?;
        Ok(options)
    }
}

struct Parameters(BTreeMap<String, String>);

impl Parameters {
    fn take<T: FromStr<Err: Display>>(&mut self, key: &str) -> Result<Option<T>> {
        self.0.remove(key).map(|text| parse(key, &text)).transpose()
    }

    /// A parameter that has an environment variable too.
    fn setting<T: FromStr<Err: Display>>(&mut self, key: &str) -> Result<Option<T>> {
        let variable = format!("FENCEPOST_{}", key.to_uppercase());
        match (self.take(key)?, std::env::var(&variable)) {
            (None, Ok(text)) if !text.trim().is_empty() => parse(&variable, &text).map(Some),
            (given, _) => Ok(given),
        }
    }

    /// A misspelt `lsn` would open the head for writing, and `nolock` would skip every turn.
    /// Drivers start their own parameters with an underscore.
    fn refuse_others(self) -> Result<()> {
        let harmless = |key: &String| key.starts_with('_') || SQLITES_OWN.contains(&key.as_str());
        self.0.into_keys().find(|key| !harmless(key)).map_or(Ok(()), |key| {
            Err(Fault::refused(format!(
                "a volume has no parameter {key:?}; it takes node, lsn, checksum, time, token, \
                 ca_file, timeout, turn, unsaved, page_cache and mode"
            )))
        })
    }
}

fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.trim().parse().map_err(|error| Fault::refused(format!("{name} is not valid: {error}")))
}

/// In the words that SQLite takes for its own parameters.
struct Switch(bool);

impl FromStr for Switch {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_lowercase().as_str() {
            "1" | "true" | "yes" | "on" => Ok(Self(true)),
            "0" | "false" | "no" | "off" => Ok(Self(false)),
            _ => Err("give 1 or 0"),
        }
    }
}

struct Seconds(Duration);

impl FromStr for Seconds {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.strip_suffix('s').unwrap_or(text).parse() {
            Ok(seconds @ 0.001..=86_400.0) => Ok(Self(Duration::from_secs_f64(seconds))),
            _ => Err("give a number of seconds from 0.001 to 86400"),
        }
    }
}
