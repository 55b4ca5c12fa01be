//! Builds the SQLite that a node runs, from the source that `libsqlite3-sys` carries.
//! Each file in `patches/` changes that source for a reason that it gives, and `c/` adds to it.
//!
//! `libsqlite3-sys` takes options only from the environment, which no crate that uses it can set.
//! This library is linked before its own and has all the same symbols, so the linker leaves that one out.

use std::path::{Path, PathBuf};
use std::{collections::BTreeSet, env, error::Error, fs};

use diffy::Patch;

const OPTIONS: [&str; 21] = [
    "HAVE_ISNAN",
    "HAVE_LOCALTIME_R",
    "HAVE_USLEEP",
    "SQLITE_DEFAULT_FOREIGN_KEYS",
    // They take one lock for all threads, for each page.
    "SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS",
    "SQLITE_ENABLE_API_ARMOR",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_DBSTAT_VTAB",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS3_PARENTHESIS",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_LOAD_EXTENSION",
    "SQLITE_ENABLE_MATH_FUNCTIONS",
    "SQLITE_ENABLE_PERCENTILE",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_ENABLE_STAT4",
    "SQLITE_FAST_SECURE_DELETE",
    "SQLITE_SOUNDEX",
    "SQLITE_THREADSAFE",
    "SQLITE_USE_URI",
    "_POSIX_THREAD_SAFE_FUNCTIONS",
];

fn main() -> Result<(), Box<dyn Error>> {
    let original = PathBuf::from(env::var("DEP_SQLITE3_INCLUDE")?).join("sqlite3.c");
    for input in [&original, Path::new("patches"), Path::new("c")] {
        println!("cargo::rerun-if-changed={}", input.display());
    }
    let mut source = fs::read_to_string(original)?;
    let patches = fs::read_dir("patches")?.map(|entry| entry.map(|it| it.path()));
    for path in patches.collect::<Result<BTreeSet<_>, _>>()? {
        source = diffy::apply(&source, &Patch::from_str(&fs::read_to_string(&path)?)?)
            .map_err(|error| format!("{} does not fit this SQLite: {error}", path.display()))?;
    }
    let whole = format!(
        "#include \"prelude.h\"\n{source}\n#include \"additions.c\"\n#include \"observer.c\"\n\
         #include \"mathematics.c\"\n"
    );
    let patched = PathBuf::from(env::var("OUT_DIR")?).join("sqlite3.c");
    fs::write(&patched, whole)?;
    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.define(option, "1");
    }
    // Where a processor can multiply and add in one step, the compiler would round only once.
    build.define("FENCEPOST_MATHEMATICS", "1").flag("-ffp-contract=off");
    build.include("c").file(patched).warnings(false).link_lib_modifier("+whole-archive");
    Ok(build.try_compile("fencepost_sqlite3")?)
}
