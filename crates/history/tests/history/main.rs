//! Compacted history against a plain model, and in the ways that such systems have failed.

mod bucket;
mod collection;
mod damage;
mod decoders;
mod leftovers;
mod model;
mod periods;
mod random;
mod requests;
mod sizes;
mod uploads;
mod world;
