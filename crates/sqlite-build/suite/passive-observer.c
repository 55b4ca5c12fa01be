/*
** For scripts/test-sqlite: gives each connection an observer that changes nothing. SQLite's tests
** then run through all of c/observer.c, also on corrupt files.
*/

static i64 keepTime(Observer *p, i64 iClock){ return iClock; }
static void keepRandom(Observer *p, void *aByte, i64 nByte){}
static i64 keepRowid(Observer *p, u32 iTree, i64 iLeast, int isAutoincrement){ return iLeast; }
static void ignoreRead(Observer *p, Site site, u64 iRow, u32 iColumn, int bSteers){}
static void ignoreProbe(Observer *p, Site site, u64 iKey, int bFound){}
static void ignoreVisit(Observer *p, Site site, u64 iRow, int bByKey){}
static void ignoreTree(Observer *p, Site site){}
static void ignoreCheck(Observer *p, Site site, u64 iRow, u64 mColumns, double rBefore, double rAfter){}
static void ignoreRow(Observer *p, Site site, i64 iRowid){}
static void ignoreKey(Observer *p, Site site, const u64 *piKey){}

/* A node makes slices of both records, so all of their bytes must be there. */
static void readRecords(Observer *p, Site site, u64 iRow, const void *aOld, int nOld, const void *aNew, int nNew){
  volatile u8 last;
  assert( aOld && aNew && nOld>=0 && nNew>=0 );
  if( nOld ) last = ((const u8*)aOld)[nOld-1];
  if( nNew ) last = ((const u8*)aNew)[nNew-1];
}

static Observer passiveObserver = {
  .xNow = keepTime,
  .xRandom = keepRandom,
  .xNewRowid = keepRowid,
  .xRead = ignoreRead,
  .xProbe = ignoreProbe,
  .xVisit = ignoreVisit,
  .xScan = ignoreTree,
  .xUpdate = readRecords,
  .xCheck = ignoreCheck,
  .xNewRow = ignoreRow,
  .xAddOrRemove = ignoreKey,
  .xClear = ignoreTree,
};

int observePassively(sqlite3 *db){
  fencepost_observe(db, &passiveObserver);
  return SQLITE_OK;
}
