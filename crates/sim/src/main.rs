//! Runs a range of simulator seeds, tells the story of one, or runs a scenario at the peak.

use std::{num::NonZero, process::ExitCode, time::Instant};

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Fencepost's engine on virtual time under seeded faults. Exits 1 on any violation.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and count what happened in them
    Run {
        /// How many
        seeds: u64,
        /// The first seed
        #[arg(long, env = "FENCEPOST_SIM_FROM", default_value_t = 0)]
        from: u64,
        /// Threads [default: one for each core]
        #[arg(long, env = "FENCEPOST_SIM_THREADS")]
        threads: Option<NonZero<usize>>,
        /// Stop after this many seeds have failed
        #[arg(long, env = "FENCEPOST_SIM_FAILURES", default_value = "20")]
        failures: NonZero<usize>,
    },
    /// Print every call, fault, store request and log line of one seed
    Replay {
        /// The seed
        seed: u64,
    },
    /// Run the benchmark's traffic on limited machines. Exits 1 too if it misses a target
    Peak(fencepost_sim::peak::Options),
}

fn main() -> ExitCode {
    let clean = match Arguments::parse().command {
        Command::Run { seeds, from, threads, failures } => {
            let threads = threads.or(std::thread::available_parallelism().ok());
            run(from..from.saturating_add(seeds), threads.map_or(1, NonZero::get), failures.get())
        }
        Command::Replay { seed } => {
            let trace = fencepost_sim::run_seed(seed, true);
            println!("{}seed {seed}: {} violations", trace.story, trace.violations.len());
            trace.violations.is_empty()
        }
        Command::Peak(options) => {
            let began = Instant::now();
            let report = options.run();
            println!("{report}\nIt took {:.0} s.", began.elapsed().as_secs_f64());
            report.violations.is_empty() && report.misses().is_empty()
        }
    };
    if clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(seeds: std::ops::Range<u64>, threads: usize, failures_max: usize) -> bool {
    let began = Instant::now();
    let sweep = fencepost_sim::sweep(seeds, threads, failures_max);
    println!("{:>12} {:>8}  what happened", "times", "seeds");
    for (what, times) in &sweep.totals {
        println!("{times:>12} {:>8}  {what}", sweep.seeds_with[what]);
    }
    for (seed, violation) in &sweep.failures {
        println!("seed {seed} failed: {violation}");
    }
    let (failed, seconds) = (sweep.failures.len(), began.elapsed().as_secs_f64());
    println!("{failed} of {} seeds failed, in {seconds:.0} s on {threads} threads", sweep.seeds);
    failed == 0
}
