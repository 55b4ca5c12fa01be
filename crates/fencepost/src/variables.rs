//! Cleans the environment as a file of settings leaves it, for all its readers: the options, the
//! libraries, and the processes that a command starts.

use clap::builder::{BoolishValueParser, TypedValueParser};
use clap::{ArgAction, Command};

/// A script whose own variable is unset leaves these empty. Without them a command would change more
/// than was meant, or take another state, or drop a protection. So their parsers get to refuse that.
const SAFEGUARDS: [&str; 26] = [
    "AFTER",
    "BASE",
    "CA_FILE",
    "CONSUMER",
    "DIR",
    "DRY_RUN",
    "ERASE_LSN",
    "EXEC",
    "GUARD",
    "ID",
    "LIMIT",
    "LSN",
    "OFFSET",
    "RECOVER_DRY_RUN",
    "RECOVER_TIME",
    "RETENTION_PREFIX",
    "REVERT_NOTE",
    "REVERT_SINCE",
    "REVERT_TABLE",
    "SQL_THEN",
    "STORE_DIR",
    "TARGET_CA_FILE",
    "TIME",
    "TLS_CERT",
    "TLS_KEY",
    "TOKEN_SUBJECT",
];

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
        let is_safeguard = SAFEGUARDS.contains(&name.trim_start_matches("FENCEPOST_"));
        if !(is_safeguard && trimmed.is_empty()) && gives_nothing(command, name, trimmed) {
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
