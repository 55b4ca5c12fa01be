//! Clusters under an open-loop load, on links that have a capacity. Times are virtual.
//!
//! With `--nocapture` each test prints a table with a row for each second.
//! `FENCEPOST_SIM_FROM` chooses another seed.

mod catching_up;
mod chain;
mod failures;
mod full_links;
mod growth;
mod heirs;
mod homes;
mod large;
mod late_nodes;
mod peak;
mod short_cpu;
mod slow_hubs;
mod spares;
