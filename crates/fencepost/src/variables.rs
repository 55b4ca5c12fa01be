//! Cleans the environment as a file of settings leaves it, for all its readers: the options, the
//! libraries, and the processes that a command starts.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use clap::builder::{BoolishValueParser, TypedValueParser};
use clap::{ArgAction, ArgMatches, Command, parser::ValueSource};

/// These may be empty, as a template of settings leaves them, and then count as unset. Without any
/// other, a command might change more than was meant, take another state, or drop a protection.
const HARMLESS_IF_EMPTY: [&str; 17] = [
    "ADVERTISE",
    "CACHE_DIR",
    "CACHE_SIZE",
    "CSV",
    "DISK_CACHE_SIZE",
    "FEED_WINDOW",
    "JSON",
    "LOG_ACCESS",
    "MEMORY",
    "PREFIX",
    "THREADS",
    "TIMEOUT",
    "TLS_NAME",
    "TOKEN",
    "TOKEN_FILE",
    "VOLUME",
    "ZONE",
];

/// The variables that were empty and must not be, as when a script sets one from its own unset one.
pub struct Empty(BTreeSet<String>);

impl Empty {
    /// Fails if one is for an option of the command that was called, and the command line lacks it.
    pub fn refuse(&self, command: &Command, given: &ArgMatches) -> Result<()> {
        for option in command.get_arguments() {
            let Some(name) = option.get_env().and_then(|name| name.to_str()) else { continue };
            let source = given.value_source(option.get_id().as_str());
            if self.0.contains(name) && source != Some(ValueSource::CommandLine) {
                let option = option.get_long().map_or(option.to_string(), |it| format!("--{it}"));
                bail!(
                    "{name} is empty, so nothing was done; give it a value for {option}, or unset it"
                );
            }
        }
        let called = given.subcommand();
        let called = called.and_then(|(name, given)| Some((command.find_subcommand(name)?, given)));
        called.map_or(Ok(()), |(command, given)| self.refuse(command, given))
    }
}

/// Takes off the carriage returns of CRLF line ends, and unsets options that are empty or false.
///
/// # Safety
/// The process must have no other thread.
pub unsafe fn clean(command: &Command) -> Empty {
    let mut empty = BTreeSet::new();
    for (name, value) in std::env::vars_os() {
        let Some((name, value)) = name.to_str().zip(value.to_str()) else { continue };
        let trimmed = match name.starts_with("FENCEPOST_") {
            true => value.trim(),
            false => value.trim_end_matches('\r'),
        };
        if gives_nothing(command, name, trimmed) {
            let is_harmless = HARMLESS_IF_EMPTY.contains(&name.trim_start_matches("FENCEPOST_"));
            empty.extend((trimmed.is_empty() && !is_harmless).then(|| name.to_owned()));
            // SAFETY: the caller has no other thread.
            unsafe { std::env::remove_var(name) };
        } else if trimmed != value {
            // SAFETY: as above.
            unsafe { std::env::set_var(name, trimmed) };
        }
    }
    Empty(empty)
}

/// The parser counts an option as given whenever its variable exists.
fn gives_nothing(command: &Command, name: &str, value: &str) -> bool {
    let is_false =
        || BoolishValueParser::new().parse_ref(command, None, value.as_ref()).is_ok_and(|on| !on);
    let mut options = command.get_arguments().filter(|it| it.get_env() == Some(name.as_ref()));
    options
        .any(|it| value.is_empty() || matches!(it.get_action(), ArgAction::SetTrue) && is_false())
        || command.get_subcommands().any(|command| gives_nothing(command, name, value))
}
