# A blank after a comma dropped a table's rows

**Found by** an independent trial of the commands, by a model.

**How it showed.** With `--table "sales, items"`, sinks and `follow` gave no row of `items`, said nothing, and moved their cursors. `table=sales,%20items` did the same over HTTP.

**Cause.** Lists were split and not trimmed, and a table need not exist yet.

**Fix.** Each place that splits a list trims its items. A name that comes as an item of its own, as over gRPC, stays exact.

**Test.** `a_blank_after_a_comma_drops_no_table`.

**Cost.** A table whose name starts or ends with a blank cannot be named in such a list. A target behind Kafka or a hook that has missed rows so needs a new snapshot.
