# The manual promised an update for `REPLACE`

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** `INSERT OR REPLACE` of 100 prices with a `TEXT` key gave 100 deletes and 100 inserts. The manual said that this happens only to a rowid that is the key.
- **Cause:** `REPLACE` gives each row another rowid, and a feed matches rows by their place in the tree. Every release has done so, and the manual of 0.4 said it. An edit that shortened the page got it wrong.
- **Fix:** The manual says again what happens, and names the upsert, which gives one update.
- **Not taken:** Pairing the rows by key. A client that is cut off inside a commit drops as many rows as it has had, so each release must give a commit the same rows. In a rolling upgrade, fewer rows would lose changes. It would also hold all of a commit's deleted rows in memory.
- **Test:** `replace_gives_a_delete_and_an_insert_where_an_upsert_gives_an_update` holds the manual's sentence. It passes on 0.5 too, as no code changed.
- **Cost:** None.

## Why the feed is right

- In such a table, `REPLACE` is no update. SQLite deletes the old row and inserts another, with a new rowid that `SELECT rowid` shows. It fires no trigger for an update, and `ON DELETE CASCADE` takes the old row's children.
- `sqlites_own_triggers_see_replace_as_those_deletes_and_inserts` compares the feed with SQLite's triggers, for a price that changes and one that does not. Both give the same four changes.
- A key's delete comes before its insert, so a copy that applies the rows in order is exact. That test checks this too, as do all on its rig.

If the key is the rowid, or the table has none, the pages of a `REPLACE` are those of an update, and the feed gives that.
