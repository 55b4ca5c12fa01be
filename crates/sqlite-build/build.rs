//! Builds the SQLite that a node runs, from the source that `libsqlite3-sys` carries.
//!
//! That crate takes options only from the environment, which no crate that uses it can set. This
//! library is linked before its own and has all the same symbols, so the linker leaves that one out.

use std::{env, error::Error, fs, path::PathBuf};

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

/// SQLite looks for an interruption only when it loops, and one row can take minutes. With these, a
/// connection whose limit on patterns is 0 stops at its next instruction, also from within a match,
/// a merge of JSON or a snippet. In each, `@` stands for the text that it replaces.
const EDITS: [(&str, &str); 6] = [
    (
        "for(pOp=&aOp[p->pc]; 1; pOp++){",
        "@ if( IS_STOPPED(db) ){ rc = SQLITE_INTERRUPT; goto abort_due_to_error; }",
    ),
    ("/* true to ignore case differences */", "@ sqlite3 *db;"),
    (
        "/* One past the last escaped input char */",
        "@ if( pInfo->db && IS_STOPPED(pInfo->db) ) return SQLITE_NOWILDCARDMATCH;",
    ),
    (
        "patternCompare(zB, zA, pInfo, escape)",
        "(backupInfo = *pInfo, backupInfo.db = db, pInfo = &backupInfo, @)",
    ),
    ("/* Algorithm line 07 */", "@ if( IS_STOPPED(pTarget->db) ) return JSON_MERGE_OOM;"),
    (
        "*piOff = pCsr->aInst[iIdx*3 + 2];",
        "@ if( IS_STOPPED(((Fts5Table*)pCsr->base.pVtab)->pConfig->db) ) rc = SQLITE_INTERRUPT;",
    ),
];
const IS_STOPPED: &str =
    "#define IS_STOPPED(db) (AtomicLoad(&(db)->aLimit[SQLITE_LIMIT_LIKE_PATTERN_LENGTH])==0)\n";

/// A journal then takes one block for each page, and not four, of the size that cached pages have.
const JOURNAL_PIECES: (&str, &str) =
    ("#define MEMJOURNAL_DFLT_FILECHUNKSIZE 1024", "#define MEMJOURNAL_DFLT_FILECHUNKSIZE 4608");

/// A view that reads no table can vanish from its query's plan. SQLite would then take no lock for
/// that query, and never prepare it again when the view changes.
const VIEWS_READ_THE_SCHEMA: (&str, &str) = (
    "if( sqlite3ViewGetColumnNames(pParse, pTab) ) return WRC_Abort;",
    "@ if( IsView(pTab) ) sqlite3CodeVerifySchema(pParse, sqlite3SchemaToIndex(db, pTab->pSchema));",
);

/// SQLite's own call frees all of a connection's pages, and its pragma must be compiled each time.
const TRIM_CACHE: &str = "
void fencepost_trim_cache(sqlite3 *db, int pages){
  PCache *cache = sqlite3BtreePager(db->aDb[0].pBt)->pPCache;
  int usual = cache->szCache;
  sqlite3PcacheSetCachesize(cache, pages);
  sqlite3PcacheSetCachesize(cache, usual);
}
";

/// Lets `changes()` and `total_changes()` belong to a client, and not to the connection.
const SET_CHANGES: &str = "
void fencepost_set_changes(sqlite3 *db, sqlite3_int64 last, sqlite3_int64 total){
  db->nChange = last;
  db->nTotalChange = total;
}
";

/// For a function that stands in for one of SQLite's own, under the same name in lower case.
const CALL_BUILT_IN: &str = "
void fencepost_call_built_in(sqlite3_context *context, int count, sqlite3_value **arguments){
  FuncDef *standIn = context->pFunc;
  const char *name = standIn->zName;
  FuncDef *real = sqlite3FunctionSearch(SQLITE_FUNC_HASH(name[0], sqlite3Strlen30(name)), name);
  while( real->nArg!=count ) real = real->pNext;
  context->pFunc = real;
  real->xSFunc(context, count, arguments);
  context->pFunc = standIn;
}
";

/// Lets the node say what a local time is, or why it cannot. SQLite would ask the C library.
const LOCAL_TIME: (&str, &str) = (
    "  if( osLocaltime(&t, &sLocal) ){",
    "if( fencepost_local_time ){
       sqlite3_int64 iShifted = t;
       const char *zRefusal = fencepost_local_time(&iShifted);
       if( zRefusal ){
         sqlite3_result_error(pCtx, zRefusal, -1);
         return SQLITE_ERROR;
       }
       t = iShifted;
       gmtime_r(&t, &sLocal);
     }else @",
);
const SET_LOCAL_TIME: &str = "
static const char *(*fencepost_local_time)(long long*);
void fencepost_set_local_time(const char *(*shift)(long long*)){ fencepost_local_time = shift; }
";

/// SQLite evens out an overfull page with two siblings. That rewrites all three and leaves them
/// nearly full, so it soon happens again. With these, the page is split by itself: in halves, or
/// after its last cell if it is its parent's last child and keys are being appended.
///
/// Only a transaction's first 16 splits are made so, which keeps bulk loads and updates of whole
/// tables as dense as SQLite makes them. `journal/split-pages-alone.md` has the measurements.
const SPLIT_ALONE: [(&str, &str); 6] = [
    ("/* Size of last cell written by TransferRow() */", "@ int nSplitAlone;"),
    ("static void btreeEndTransaction(Btree *p){", "@ p->pBt->nSplitAlone = 0;"),
    ("pCur->hints&BTREE_BULKLOAD", "@, pPage"),
    ("/* True if this call is part of a bulk load */", "@, MemPage *pFull"),
    (
        "  nOld = i+1;\n",
        "int bAlone = pFull->nOverflow && !bBulk && pParent->nCell && !pParent->nOverflow
                   && pBt->nSplitAlone<16;
         if( bAlone ){
           pBt->nSplitAlone++;
           nxDiv = iParentIdx;
           i = 0;
           bBulk = iParentIdx==pParent->nCell && pFull->aiOvfl[0]==pFull->nCell;
         } @",
    ),
    // Giving the left half the lower page number would rewrite it too.
    ("if( iB!=i ){", "if( iB!=i && !bAlone ){"),
];

fn main() -> Result<(), Box<dyn Error>> {
    let original = PathBuf::from(env::var("DEP_SQLITE3_INCLUDE")?).join("sqlite3.c");
    println!("cargo::rerun-if-changed={}", original.display());
    let mut source = fs::read_to_string(original)?;
    let single = [JOURNAL_PIECES, VIEWS_READ_THE_SCHEMA, LOCAL_TIME];
    for (old, new) in EDITS.into_iter().chain(SPLIT_ALONE).chain(single) {
        assert_eq!(source.matches(old).count(), 1, "this SQLite needs another edit for `{old}`");
        source = source.replace(old, &new.replace('@', old));
    }
    let edited = PathBuf::from(env::var("OUT_DIR")?).join("sqlite3.c");
    let parts = [IS_STOPPED, SET_LOCAL_TIME, &source, TRIM_CACHE, SET_CHANGES, CALL_BUILT_IN];
    fs::write(&edited, parts.concat())?;
    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.define(option, "1");
    }
    build.file(edited).warnings(false).link_lib_modifier("+whole-archive");
    Ok(build.try_compile("fencepost_sqlite3")?)
}
