# A build outside a checkout lacked SQLite's mathematical functions

**Found by** a review of earlier records, by a model.

**How it showed.** After `cargo install --git`, SQL with `sqrt` or `median` failed, and a table whose `CHECK` used one could not be written.

**Cause.** The options came from `.cargo/config.toml`, which Cargo reads only inside a checkout. `libsqlite3-sys` takes them in no other way.

**Fix.** `crates/account/build.rs` compiles that crate's source with the node's options, and is linked first. Writing the functions again in Rust would have risked other results than SQLite's.

**Tests.** `scripts/check-install`. The checkout sets no option now, so the test of those functions in `test_sql_migrations.py` covers the same build.

**Cost.** SQLite is compiled twice. A new version of it may need new edits, and the build then stops and says which.
