# An update from -0.0 to 0.0 gave no row

**Found by** an independent test of the connectors, by a model.

**How it showed.** The commit came with empty `rows`.

**Cause.** Values were compared as numbers.

**Fix.** `Value` compares reals by their bits.

**Test.** `a_zero_that_changes_its_sign_is_an_update` in `crates/rows/tests/rows/orders.rs`.

**Cost.** In Rust, `Value::Real(0.0)` no longer equals `Value::Real(-0.0)`.
