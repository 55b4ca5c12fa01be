//! Rows are checked against what SQLite itself reads from the same file.

mod cases;
mod damage;
mod random;
mod rig;
