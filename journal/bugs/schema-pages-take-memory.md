# Pages beside a connection were outside the budget for SQL

**Found by** an independent test of the guards, by a model, and by reading.

**How it showed.** One wrong pointer at the end of a long `CREATE TABLE` made each connection keep a blob of 30 MB, which nothing counted.

**Cause.** `Schema::read` followed a chain until a pointer of 0, where SQLite stops at the row's size. `Disk` did not count those pages, and went on
keeping a writer's pages after the budget had said no.

**Fix.** A chain ends with its row. The schema's pages are charged as they are read. A writer keeps pages only while there is room, and no more than its cache's size.

**Test.** `a_chain_ends_with_its_row_whatever_its_last_page_points_to`.

**Cost.** A writer keeps up to 32 MiB of pages between commits, where it kept 64. Not measured.
