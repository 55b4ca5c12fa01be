//! The list of a node's functions follows the SQLite that nodes are built with.

use fencepost_dbfile::functions::BUILT_IN;

#[test]
fn the_list_has_just_the_functions_that_an_index_can_call() {
    fencepost_sqlite_build::install();
    let db = rusqlite::Connection::open_in_memory().unwrap();
    let query = "SELECT group_concat(name, ' ' ORDER BY name) FROM (
        SELECT DISTINCT name FROM pragma_function_list
        WHERE builtin AND type = 's' AND flags & 0x800 AND name GLOB '[a-z]*')";
    assert_eq!(db.query_one(query, [], |row| row.get::<_, String>(0)).unwrap(), BUILT_IN);
}
