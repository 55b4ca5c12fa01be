//! Cleans the environment as a file of settings leaves it, for all its readers: the options, the
//! libraries, and the processes that a command starts.

use clap::builder::{BoolishValueParser, TypedValueParser};
use clap::{ArgAction, Command};

/// Were it taken for unset, a period that is meant for one shop would cut every shop's history.
const REFUSED_IF_EMPTY: &str = "FENCEPOST_RETENTION_PREFIX";

/// Takes off the carriage returns of CRLF line ends, and unsets options that are empty or false.
///
/// # Safety
/// The process must have no other thread.
pub unsafe fn clean(command: &Command) {
    for (name, value) in std::env::vars_os() {
        let Some((name, value)) = name.to_str().zip(value.to_str()) else { continue };
        let trimmed = match name.starts_with("FENCEPOST_") {
            true => value.trim(),
            false => value.trim_end_matches('\r'),
        };
        if name != REFUSED_IF_EMPTY && gives_nothing(command, name, trimmed) {
            // SAFETY: the caller has no other thread.
            unsafe { std::env::remove_var(name) };
        } else if trimmed != value {
            // SAFETY: as above.
            unsafe { std::env::set_var(name, trimmed) };
        }
    }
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
