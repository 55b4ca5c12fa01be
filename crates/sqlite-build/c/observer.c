/*
** Turns the steps of SQLite's virtual machine into the calls of a connection's observer.
** sql/src/sqlite/observer.rs is the other side, and says what each call means.
*/

struct Observer {
  i64 (*xNow)(Observer*, i64 iClock);
  void (*xRandom)(Observer*, void *aByte, i64 nByte);
  i64 (*xNewRowid)(Observer*, u32 iTree, i64 iLeast);
  void (*xRead)(Observer*, u32 iTree, u64 iRow, u32 iColumn, int bSteers);
  void (*xProbe)(Observer*, u32 iTree, u64 iKey, int bFound);
  void (*xScan)(Observer*, u32 iTree);
  void (*xUpdate)(Observer*, u32 iTree, u64 iRow, const void *aOld, int nOld, const void *aNew, int nNew);
  void (*xAddOrRemove)(Observer*, u32 iTree, const u64 *piKey);
  void (*xClear)(Observer*, u32 iTree);
};

/* In P5 of an OP_Column whose value decides which rows a statement visits, or whether a trigger runs. */
#define OPFLAG_STEERS 0x100

void fencepost_observe(sqlite3 *db, Observer *pObserver){
  db->pObserver = pObserver;
}

/* Marks the columns that have been coded from this address on. */
static void markSteering(Vdbe *v, int iAddr){
  if( v->db->mallocFailed ) return;
  for(; iAddr<v->nOp; iAddr++){
    if( v->aOp[iAddr].opcode==OP_Column ) v->aOp[iAddr].p5 |= OPFLAG_STEERS;
  }
}

/* The schema and sqlite_sequence are SQLite's own affair. */
static int isUsersTree(sqlite3 *db, int iDb, Pgno iRoot){
  Table *pSequence = db->aDb[0].pSchema->pSeqTab;
  return iDb==0 && iRoot>1 && !(pSequence && pSequence->tnum==iRoot);
}

static int isObserved(sqlite3 *db, VdbeCursor *pC){
  return pC && pC->eCurType==CURTYPE_BTREE && !pC->isEphemeral && isUsersTree(db, pC->iDb, pC->pgnoRoot);
}

/* The cursor's index if that is unique. An index that is being created is not in the schema yet. */
static Index *uniqueIndex(sqlite3 *db, VdbeCursor *pC){
  HashElem *p = sqliteHashFirst(&db->aDb[0].pSchema->idxHash);
  for(; p && !pC->pObserved && !pC->isTable; p=sqliteHashNext(p)){
    Index *pIndex = sqliteHashData(p);
    if( pIndex->tnum==pC->pgnoRoot ) pC->pObserved = pIndex;
  }
  return pC->pObserved && IsUniqueIndex(pC->pObserved) ? pC->pObserved : 0;
}

/* Whether the index holds the rows of a table WITHOUT ROWID. */
static int holdsRows(Index *pIndex){
  return pIndex && IsPrimaryKeyIndex(pIndex) && !HasRowid(pIndex->pTable);
}

static u64 mix(u64 h, u64 iValue){
  h = (h ^ iValue) * 0x9e3779b97f4a7c15;
  return h ^ (h>>32);
}

/*
** Keys that are equal under any built-in collation get the same hash, since it ignores letter case
** and spaces. It gives 0 for a key with a NULL, which equals no other.
*/
static int hashKey(const Mem *aField, int nField, u64 *piHash){
  u64 h = 0;
  for(const Mem *p=aField; p<aField+nField; p++){
    if( p->flags & MEM_Null ) return 0;
    if( p->flags & (MEM_Int|MEM_IntReal) ){
      h = mix(h, p->u.i);
    }else if( p->flags & MEM_Real ){
      i64 iWhole = sqlite3RealToI64(p->u.r);
      h = mix(h, (double)iWhole==p->u.r ? iWhole : p->u.i);
    }else{
      for(int i=0; i<p->n; i++){
        u8 c = p->z[i];
        if( c && c!=' ' ) h = mix(h, sqlite3UpperToLower[c]);
      }
    }
    h = mix(h, 1);
  }
  *piHash = h;
  return 1;
}

/* A record of an index, with the hash of its key if that is unique. */
typedef struct Entry {
  UnpackedRecord *pFields;
  u64 iKey;
  int hasKey;
} Entry;

static int openEntry(VdbeCursor *pC, Index *pUnique, const Mem *pRecord, Entry *pEntry){
  memset(pEntry, 0, sizeof(*pEntry));
  if( !pUnique || pRecord->n==0 ) return SQLITE_OK;
  pEntry->pFields = sqlite3VdbeAllocUnpackedRecord(pC->pKeyInfo);
  if( !pEntry->pFields ) return SQLITE_NOMEM_BKPT;
  sqlite3VdbeRecordUnpack(pRecord->n, pRecord->z, pEntry->pFields);
  pEntry->hasKey = pEntry->pFields->nField>=pUnique->nKeyCol
                && hashKey(pEntry->pFields->aMem, pUnique->nKeyCol, &pEntry->iKey);
  return SQLITE_OK;
}

/* A copy of the record under a valid cursor, padded as SQLite's decoders need it. The caller releases it. */
static int readRecord(sqlite3 *db, VdbeCursor *pC, Mem *pRecord){
  u32 nByte = sqlite3BtreePayloadSize(pC->uc.pCursor);
  sqlite3VdbeMemInit(pRecord, db, MEM_Null);
  if( sqlite3BtreeMaxRecordSize(pC->uc.pCursor)<nByte ) return SQLITE_CORRUPT_BKPT;
  if( sqlite3VdbeMemClearAndResize(pRecord, nByte+18) ) return SQLITE_NOMEM_BKPT;
  memset(pRecord->z+nByte, 0, 18);
  pRecord->n = nByte;
  return sqlite3BtreePayload(pC->uc.pCursor, 0, nByte, pRecord->z);
}

/* The rowid under a valid cursor, or the hash of the unique key there. */
static int readKey(sqlite3 *db, VdbeCursor *pC, u64 *piKey, int *pHasKey){
  Index *pUnique = uniqueIndex(db, pC);
  Entry entry = {0};
  Mem record;
  int rc;
  *pHasKey = pC->isTable;
  if( pC->isTable ) *piKey = sqlite3BtreeIntegerKey(pC->uc.pCursor);
  if( !pUnique ) return SQLITE_OK;
  rc = readRecord(db, pC, &record);
  if( rc==SQLITE_OK ) rc = openEntry(pC, pUnique, &record, &entry);
  *piKey = entry.iKey;
  *pHasKey = entry.hasKey;
  sqlite3DbFree(db, entry.pFields);
  sqlite3VdbeMemRelease(&record);
  return rc;
}

static i64 observeNow(sqlite3 *db, i64 iClock){
  return db->pObserver->xNow(db->pObserver, iClock);
}

static void observeRandom(sqlite3 *db, void *aByte, i64 nByte){
  if( db->pObserver ) db->pObserver->xRandom(db->pObserver, aByte, nByte);
}

/* No rowid from iLeast on is taken, and SQLite's cursor stands at the end of the table for any of them. */
static i64 observeNewRowid(sqlite3 *db, VdbeCursor *pC, i64 iLeast){
  i64 iChosen = isObserved(db, pC) ? db->pObserver->xNewRowid(db->pObserver, pC->pgnoRoot, iLeast) : iLeast;
  return MAX(iChosen, iLeast);
}

/* A value from another index needs no call, since a change to it removes that index's entry. */
static int observeColumn(sqlite3 *db, VdbeCursor *pC, VdbeOp *pOp){
  u64 iRow = 0;
  int hasRow = 1, rc = SQLITE_OK;
  if( !isObserved(db, pC) || pC->nullRow ) return SQLITE_OK;
  if( !pC->isTable && !holdsRows(uniqueIndex(db, pC)) ) return SQLITE_OK;
  if( pC->deferredMoveto ){
    iRow = pC->movetoTarget;
  }else{
    rc = sqlite3VdbeCursorRestore(pC);
    if( rc || pC->nullRow || !sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ) return rc;
    rc = readKey(db, pC, &iRow, &hasRow);
  }
  if( rc==SQLITE_OK && hasRow ){
    db->pObserver->xRead(db->pObserver, pC->pgnoRoot, iRow, pOp->p2, (pOp->p5 & OPFLAG_STEERS)!=0);
  }
  return rc;
}

static void observeScan(sqlite3 *db, VdbeCursor *pC){
  if( isObserved(db, pC) ) db->pObserver->xScan(db->pObserver, pC->pgnoRoot);
}

/* A search for entries that start with these fields. With none it is a search for a range. */
static void observeSeek(sqlite3 *db, VdbeCursor *pC, Mem *aField, int nField, int bFound){
  Index *pUnique;
  u64 iKey;
  if( !isObserved(db, pC) ) return;
  pUnique = uniqueIndex(db, pC);
  if( !pUnique || nField<pUnique->nKeyCol ){
    observeScan(db, pC);
  }else if( hashKey(aField, pUnique->nKeyCol, &iKey) ){
    db->pObserver->xProbe(db->pObserver, pC->pgnoRoot, iKey, bFound);
  }else if( sqlite3BtreeCursorHasHint(pC->uc.pCursor, BTREE_SEEK_EQ) ){
    /* A query for IS NULL can have any number of rows. A constraint's search for NULL has none. */
    observeScan(db, pC);
  }
}

static void observeRowidSeek(sqlite3 *db, VdbeCursor *pC, i64 iRowid, int bFound){
  if( isObserved(db, pC) ) db->pObserver->xProbe(db->pObserver, pC->pgnoRoot, iRowid, bFound);
}

/* An UPDATE overwrites the row under its cursor, unless it has deleted that first. */
static int observeInsert(sqlite3 *db, VdbeCursor *pC, i64 iRowid, Mem *pNew, int flags){
  BtCursor *pAt = pC->uc.pCursor;
  u64 iKey = iRowid;
  Mem old;
  int rc;
  if( !isObserved(db, pC) ) return SQLITE_OK;
  /* A deletion can leave the cursor on an inner page, which has keys but no rows. */
  if( !(flags & OPFLAG_ISUPDATE) || !sqlite3BtreeCursorIsValidNN(pAt) || !pAt->pPage->leaf
   || sqlite3BtreeIntegerKey(pAt)!=iRowid ){
    db->pObserver->xAddOrRemove(db->pObserver, pC->pgnoRoot, &iKey);
    return SQLITE_OK;
  }
  rc = readRecord(db, pC, &old);
  if( rc==SQLITE_OK ) db->pObserver->xUpdate(db->pObserver, pC->pgnoRoot, iKey, old.z, old.n, pNew->z, pNew->n);
  sqlite3VdbeMemRelease(&old);
  return rc;
}

/* In a table WITHOUT ROWID, that is also how an UPDATE overwrites the row under its cursor. */
static int observeIndexInsert(sqlite3 *db, VdbeCursor *pC, Mem *pNew, int flags){
  Index *pUnique;
  Entry entry;
  Mem old;
  int isUpdate = 0, rc;
  if( !isObserved(db, pC) ) return SQLITE_OK;
  /* A cell that is copied whole from another table is not in the register. */
  pUnique = flags & OPFLAG_PREFORMAT ? 0 : uniqueIndex(db, pC);
  rc = openEntry(pC, pUnique, pNew, &entry);
  sqlite3VdbeMemInit(&old, db, MEM_Null);
  if( rc==SQLITE_OK && entry.hasKey && holdsRows(pUnique) && sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ){
    rc = readRecord(db, pC, &old);
    entry.pFields->nField = pUnique->nKeyCol;
    entry.pFields->errCode = 0;
    isUpdate = rc==SQLITE_OK && old.n>0 && sqlite3VdbeRecordCompare(old.n, old.z, entry.pFields)==0;
  }
  if( isUpdate ){
    db->pObserver->xUpdate(db->pObserver, pC->pgnoRoot, entry.iKey, old.z, old.n, pNew->z, pNew->n);
  }else if( rc==SQLITE_OK ){
    db->pObserver->xAddOrRemove(db->pObserver, pC->pgnoRoot, entry.hasKey ? &entry.iKey : 0);
  }
  sqlite3DbFree(db, entry.pFields);
  sqlite3VdbeMemRelease(&old);
  return rc;
}

static int observeDelete(sqlite3 *db, VdbeCursor *pC){
  u64 iKey = 0;
  int hasKey = 0, rc;
  if( !isObserved(db, pC) ) return SQLITE_OK;
  /* The deletion would do this next. */
  rc = restoreCursorPosition(pC->uc.pCursor);
  if( rc || !sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ) return rc;
  rc = readKey(db, pC, &iKey, &hasKey);
  if( rc==SQLITE_OK ) db->pObserver->xAddOrRemove(db->pObserver, pC->pgnoRoot, hasKey ? &iKey : 0);
  return rc;
}

static void observeClear(sqlite3 *db, int iDb, Pgno iRoot){
  if( isUsersTree(db, iDb, iRoot) ) db->pObserver->xClear(db->pObserver, iRoot);
}
