//! The `fencepost` command.

#[allow(unsafe_code, reason = "it manages memory")]
mod allocator;
mod commands;
#[allow(unsafe_code, reason = "it changes the environment")]
mod variables;

use clap::{CommandFactory, FromArgMatches, Parser};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// A transactional, versioned page store on S3-compatible object storage.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> anyhow::Result<()> {
    // A broken invariant must stop the node, not one task of it. A build from the packaged crate
    // does not get the workspace's profile, which says so too.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort()
    }));
    keep_freed_memory();
    // SAFETY: the process has no other thread yet.
    #[allow(unsafe_code)]
    let empty = unsafe { variables::clean(&Cli::command()) };
    // An option reads its variable when it is declared, so this must be a new declaration.
    let mut command = Cli::command();
    let given = command.get_matches_mut();
    if let Err(error) = empty.refuse(&command, &given) {
        command.error(clap::error::ErrorKind::InvalidValue, error).exit();
    }
    Cli::from_arg_matches(&given).unwrap_or_else(|error| error.exit()).command.run()
}

/// Buffers come and go at hundreds of MiB a second. If their memory went back to the system after
/// the default second, getting it again would cost more than all other work on a virtual machine.
#[allow(unsafe_code)]
fn keep_freed_memory() {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it stores one integer in the allocator's table of options.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_MS, 60_000) };
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_option_has_a_variable() {
        let mut commands = vec![super::Cli::command()];
        commands[0].clone().debug_assert();
        let (mut options, mut lacking) = (0, Vec::new());
        while let Some(command) = commands.pop() {
            for option in command.get_arguments().filter(|arg| !arg.is_positional()) {
                options += 1;
                let variable = option.get_env().unwrap_or_default().to_string_lossy();
                if !variable.starts_with("FENCEPOST_") {
                    lacking.push(format!("{} {}", command.get_name(), option.get_id()));
                }
            }
            commands.extend(command.get_subcommands().cloned());
        }
        assert!(options > 50 && lacking.is_empty(), "of {options} options: {lacking:?}");
    }
}
