//! Rows are checked against what SQLite itself reads from the same file.

mod brief;
mod cases;
mod catch_up;
mod copy;
mod damage;
mod orders;
mod random;
mod rig;
mod stale_pages;
mod writers;
