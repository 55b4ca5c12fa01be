//! Seeded runs, and hard cases told as scripts. Times are virtual, so they can be asserted.

mod addresses;
mod compaction;
mod crowds;
mod damage;
mod disk;
mod feeds;
mod frozen;
mod inbox;
mod lanes;
mod listings;
mod outages;
mod overlap;
mod past;
mod peeks;
mod planted;
mod recovery;
mod relays;
mod resends;
mod retention;
mod seeds;
mod stage;
mod takeovers;
mod throttling;
mod uploads;
mod warming;
mod writers;
