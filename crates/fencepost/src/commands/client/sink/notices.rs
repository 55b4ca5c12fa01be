//! Prints what the sink's library logs, as plain lines on standard error.

use std::fmt::Debug;

use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::{filter::Targets, util::SubscriberInitExt};

use crate::commands::output::{printable, remark};

struct Printer;

pub fn print_from_now() -> anyhow::Result<()> {
    let of_sink = Targets::new().with_target("fencepost_sink", Level::INFO);
    Ok(tracing_subscriber::registry().with(Printer).with(of_sink).try_init()?)
}

impl<S: Subscriber> Layer<S> for Printer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let label = if *event.metadata().level() == Level::INFO { "" } else { "Warning: " };
        event.record(&mut |_: &Field, message: &dyn Debug| {
            remark(format_args!("{label}{}", printable(&format!("{message:?}"))));
        });
    }
}
