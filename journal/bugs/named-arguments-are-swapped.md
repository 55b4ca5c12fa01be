# Named arguments were saved in each other's columns

- **Found by:** a comparison of the drivers on Fencepost and on libSQL's own server, by a model.
- **How it showed:** `execute` of Turso's `compat` driver got `VALUES (:count, :pence)` with `{ pence: 350, count: 2 }`. A count of 350 was saved.
- **Cause:** The driver drops the names, and sends the values in the object's order. The protocol allows values by position for any parameter, but libSQL's own server refuses them for a name.
- **Fix:** A node refuses that too, with `ARGS_INVALID`, also where other values have names. It takes them for a statement's only parameter, and for `?` and `?1`.
- **Wrong guess:** I first let `$1, $2` pass too, as such a name only gives its place. An independent test, by a model, swapped those with `{ $2: ..., $1: ... }`.
- **Open:** The same works with the keys `?2` and `?1`. We recorded the driver's requests for `{ "?2": 2, "?1": "jam" }` and for the right program's `[2, "jam"]`. Their paths, headers and bodies are the same, so no node can tell them apart.
  To refuse both, a node would have to refuse `?1, ?2` with values by position, which is how SQLite's numbered parameters are meant to be used. Only the driver can mend it.
- **Test:** `test_a_value_by_position_is_refused_for_a_name` and `test_the_compat_driver_saves_no_value_under_another_name`.
- **Cost:** Python's `libsql` sends only tuples. A program that gave it one for `:a, :b` must write `?`.
