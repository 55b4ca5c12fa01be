//! The edge's hard cases, each as what it is told and what it does then.

mod chains;
mod doubts;
mod random;
mod rig;
mod turns;
