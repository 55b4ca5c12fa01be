//! Rows are checked against what SQLite itself reads from the same file.

mod cases;
mod catch_up;
mod copy;
mod damage;
mod random;
mod rig;
