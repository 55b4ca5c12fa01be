/*
** Turns the steps of SQLite's virtual machine into the calls of a connection's observer.
** sql/src/sqlite/observer.rs is the other side, and says what each call means.
*/

/* A tree, and whether a statement reaches it itself, through a trigger, or by a write to a virtual table. */
typedef struct Site { u32 iTree; u32 eVia; } Site;
#define VIA_TRIGGER 1
#define VIA_MODULE 2

struct Observer {
  i64 (*xNow)(Observer*, i64 iClock);
  void (*xRandom)(Observer*, void *aByte, i64 nByte);
  i64 (*xNewRowid)(Observer*, u32 iTree, i64 iLeast, int isAutoincrement);
  void (*xRead)(Observer*, Site, u64 iRow, u32 iColumn, int bSteers);
  void (*xProbe)(Observer*, Site, u64 iKey, int bFound);
  void (*xVisit)(Observer*, Site, u64 iRow, int bByKey);
  void (*xScan)(Observer*, Site);
  void (*xUpdate)(Observer*, Site, u64 iRow, const void *aOld, int nOld, const void *aNew, int nNew);
  void (*xCheck)(Observer*, Site, u64 iRow, u64 mColumns, double rBefore, double rAfter);
  void (*xNewRow)(Observer*, Site, i64 iRowid);
  void (*xAddOrRemove)(Observer*, Site, const u64 *piKey);
  void (*xClear)(Observer*, Site);
};

/* A search by more fields of an index than this, but not by a whole unique key, counts as one by this many. */
#define PREFIX_FIELDS_MAX 2

/* In P5 of an OP_Column whose value decides which rows a statement visits. */
#define OPFLAG_STEERS 0x100

void fencepost_observe(sqlite3 *db, Observer *pObserver){
  db->pObserver = pObserver;
}

static int canRaise(const VdbeOp *aOp, int nOp){
  for(const VdbeOp *pOp=aOp; pOp<aOp+nOp; pOp++){
    if( pOp->opcode==OP_Halt && (pOp->p1==SQLITE_CONSTRAINT_TRIGGER || pOp->p2==OE_Ignore) ) return 1;
  }
  return 0;
}

/* Whether one of the statement's triggers has a RAISE. */
int fencepost_can_raise(sqlite3_stmt *pStatement){
  SubProgram *p = ((Vdbe*)pStatement)->pProgram;
  while( p && !canRaise(p->aOp, p->nOp) ) p = p->pNext;
  return p!=0;
}

static void observeCursor(Vdbe *v, VdbeCursor *pC){
  pC->eVia = v->db->nModuleWrite ? VIA_MODULE : v->pFrame ? VIA_TRIGGER : 0;
}

static Site siteOf(VdbeCursor *pC){
  return (Site){ pC->pgnoRoot, pC->eVia };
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

/* An index that is being created is not in the schema yet. */
static Index *indexOf(sqlite3 *db, VdbeCursor *pC){
  HashElem *p = sqliteHashFirst(&db->aDb[0].pSchema->idxHash);
  for(; p && !pC->pObserved && !pC->isTable; p=sqliteHashNext(p)){
    Index *pIndex = sqliteHashData(p);
    if( pIndex->tnum==pC->pgnoRoot ) pC->pObserved = pIndex;
  }
  return pC->pObserved;
}

/* How many of the first `nField` fields count in a search of the index. */
static int keyFields(Index *pIndex, int nField){
  nField = MIN(nField, pIndex->nKeyCol);
  return IsUniqueIndex(pIndex) && nField==pIndex->nKeyCol ? nField : MIN(nField, PREFIX_FIELDS_MAX);
}

/* Whether each column of one index's key is in that of another. */
static int isWithin(Index *pNarrow, Index *pWide){
  for(int i=0; i<pNarrow->nKeyCol; i++){
    int iField = sqlite3TableColumnToIndex(pWide, pNarrow->aiColumn[i]);
    if( iField<0 || iField>=pWide->nKeyCol ) return 0;
  }
  return 1;
}

/* Whether a search by so many fields says who a row is, and tests nothing else of it. */
static int namesRow(Index *pIndex, int nField){
  if( !IsUniqueIndex(pIndex) || pIndex->pPartIdxWhere || nField<pIndex->nKeyCol ) return 0;
  /* Its entries have the primary key's columns too, and no call tells of a test of those. */
  if( !HasRowid(pIndex->pTable) && !IsPrimaryKeyIndex(pIndex) ) return 0;
  for(int i=0; i<pIndex->nKeyCol && pIndex->nKeyCol>1; i++){
    if( pIndex->aiColumn[i]==XN_ROWID || pIndex->aiColumn[i]==pIndex->pTable->iPKey ) return 0;
  }
  for(Index *p=pIndex->pTable->pIndex; p; p=p->pNext){
    if( IsUniqueIndex(p) && p->nKeyCol<pIndex->nKeyCol && isWithin(p, pIndex) ) return 0;
  }
  return 1;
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
** and spaces. It gives 0 for a key with a NULL, which equals no other. A lone integer is its own hash,
** so a foreign key is the same number as the rowid that it refers to.
*/
static int hashKey(const Mem *aField, int nField, u64 *piHash){
  u64 h = 0;
  for(const Mem *p=aField; p<aField+nField; p++){
    if( p->flags & MEM_Null ) return 0;
    if( p->flags & (MEM_Int|MEM_IntReal|MEM_Real) ){
      i64 iNumber = p->u.i;
      if( !(p->flags & (MEM_Int|MEM_IntReal)) && (double)sqlite3RealToI64(p->u.r)==p->u.r ){
        iNumber = sqlite3RealToI64(p->u.r);
      }
      if( nField==1 ){
        h = iNumber;
        break;
      }
      h = mix(h, iNumber);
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

static int openEntry(VdbeCursor *pC, Index *pIndex, const Mem *pRecord, Entry *pEntry){
  memset(pEntry, 0, sizeof(*pEntry));
  if( !pIndex || pRecord->n==0 ) return SQLITE_OK;
  pEntry->pFields = sqlite3VdbeAllocUnpackedRecord(pC->pKeyInfo);
  if( !pEntry->pFields ) return SQLITE_NOMEM_BKPT;
  sqlite3VdbeRecordUnpack(pRecord->n, pRecord->z, pEntry->pFields);
  pEntry->hasKey = IsUniqueIndex(pIndex) && pEntry->pFields->nField>=pIndex->nKeyCol
                && hashKey(pEntry->pFields->aMem, pIndex->nKeyCol, &pEntry->iKey);
  return SQLITE_OK;
}

/* Tells of each key by which a search would find the entry. */
static void addOrRemoveEntry(sqlite3 *db, VdbeCursor *pC, Entry *pEntry){
  int nKey = 0;
  for(int n=1; pEntry->pFields && n<=pEntry->pFields->nField; n++){
    u64 iKey;
    if( keyFields(pC->pObserved, n)==n && hashKey(pEntry->pFields->aMem, n, &iKey) ){
      db->pObserver->xAddOrRemove(db->pObserver, siteOf(pC), &iKey);
      nKey++;
    }
  }
  if( nKey==0 ) db->pObserver->xAddOrRemove(db->pObserver, siteOf(pC), 0);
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

/* The entry under a valid cursor of an index, and the record into which that points. */
static int readEntry(sqlite3 *db, VdbeCursor *pC, Mem *pRecord, Entry *pEntry){
  int rc = readRecord(db, pC, pRecord);
  memset(pEntry, 0, sizeof(*pEntry));
  return rc ? rc : openEntry(pC, indexOf(db, pC), pRecord, pEntry);
}

static void closeEntry(sqlite3 *db, Mem *pRecord, Entry *pEntry){
  sqlite3DbFree(db, pEntry->pFields);
  sqlite3VdbeMemRelease(pRecord);
}

#include "checks.h"

static void observeUpdate(sqlite3 *db, VdbeCursor *pC, u64 iRow, Mem *pOld, Mem *pNew){
  Table *pTable = pC->isTable ? 0 : pC->pObserved->pTable;
  for(HashElem *p=sqliteHashFirst(&db->aDb[0].pSchema->tblHash); p && !pTable; p=sqliteHashNext(p)){
    Table *pOne = sqliteHashData(p);
    if( pOne->tnum==pC->pgnoRoot ) pTable = pOne;
  }
  db->pObserver->xUpdate(db->pObserver, siteOf(pC), iRow, pOld->z, pOld->n, pNew->z, pNew->n);
  for(int i=0; pTable && pTable->pCheck && i<pTable->pCheck->nExpr; i++){
    observeCheck(&(Update){ db, pTable, siteOf(pC), iRow, { pOld, pNew } }, pTable->pCheck->a[i].pExpr);
  }
}

static i64 observeNow(sqlite3 *db, i64 iClock){
  return db->pObserver->xNow(db->pObserver, iClock);
}

static void observeRandom(sqlite3 *db, void *aByte, i64 nByte){
  if( db->pObserver ) db->pObserver->xRandom(db->pObserver, aByte, nByte);
}

/* No rowid from iLeast on is taken, and SQLite's cursor stands at the end of the table for any of them. */
static i64 observeNewRowid(sqlite3 *db, VdbeCursor *pC, i64 iLeast, int isAutoincrement){
  if( !isObserved(db, pC) ) return iLeast;
  i64 iChosen = db->pObserver->xNewRowid(db->pObserver, pC->pgnoRoot, iLeast, isAutoincrement);
  return MAX(iChosen, iLeast);
}

/* A value from another index needs no call, since a change to it removes the entry that was visited. */
static int observeColumn(sqlite3 *db, VdbeCursor *pC, VdbeOp *pOp){
  u64 iRow = 0;
  int hasRow = 1, rc = SQLITE_OK;
  if( !isObserved(db, pC) || pC->nullRow ) return SQLITE_OK;
  if( !pC->isTable && !holdsRows(indexOf(db, pC)) ) return SQLITE_OK;
  if( pC->deferredMoveto ){
    iRow = pC->movetoTarget;
  }else{
    rc = sqlite3VdbeCursorRestore(pC);
    if( rc || pC->nullRow || !sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ) return rc;
    if( pC->isTable ){
      iRow = sqlite3BtreeIntegerKey(pC->uc.pCursor);
    }else{
      Mem record;
      Entry entry;
      rc = readEntry(db, pC, &record, &entry);
      iRow = entry.iKey;
      hasRow = entry.hasKey;
      closeEntry(db, &record, &entry);
    }
  }
  if( rc==SQLITE_OK && hasRow ){
    db->pObserver->xRead(db->pObserver, siteOf(pC), iRow, pOp->p2, (pOp->p5 & OPFLAG_STEERS)!=0);
  }
  return rc;
}

/* The hash of the primary key that an entry has, in an index of a table WITHOUT ROWID. */
static int hashPrimaryKey(sqlite3 *db, Index *pIndex, UnpackedRecord *pFields, u64 *piKey){
  Index *pPrimary = sqlite3PrimaryKeyIndex(pIndex->pTable);
  Mem *aKey = sqlite3DbMallocZero(db, pPrimary->nKeyCol * sizeof(Mem));
  if( !aKey ) return SQLITE_NOMEM_BKPT;
  for(int i=0; i<pPrimary->nKeyCol; i++){
    int iField = sqlite3TableColumnToIndex(pIndex, pPrimary->aiColumn[i]);
    if( iField>=0 && iField<pFields->nField ) aKey[i] = pFields->aMem[iField];
  }
  hashKey(aKey, pPrimary->nKeyCol, piKey);
  sqlite3DbFree(db, aKey);
  return SQLITE_OK;
}

/*
** A cursor has come to an entry. If that is of an index, this tells of the table's row, which the statement
** may never open. pNext runs next. If it tests for the end of a range, it makes this call for an entry within.
*/
static int observeVisit(sqlite3 *db, VdbeCursor *pC, const VdbeOp *pNext){
  int eNext = pNext ? pNext->opcode : OP_Noop, rc;
  Index *pIndex;
  u64 iRow = 0;
  if( !isObserved(db, pC) || pC->isTable || !sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ) return SQLITE_OK;
  if( eNext==OP_IdxGT || eNext==OP_IdxGE || eNext==OP_IdxLT || eNext==OP_IdxLE ) return SQLITE_OK;
  pIndex = indexOf(db, pC);
  if( !pIndex ) return SQLITE_OK;
  if( HasRowid(pIndex->pTable) ){
    rc = sqlite3VdbeIdxRowid(db, pC->uc.pCursor, (i64*)&iRow);
  }else{
    Mem record;
    Entry entry;
    rc = readEntry(db, pC, &record, &entry);
    if( rc==SQLITE_OK && entry.pFields ) rc = hashPrimaryKey(db, pIndex, entry.pFields, &iRow);
    closeEntry(db, &record, &entry);
  }
  if( rc==SQLITE_OK ){
    db->pObserver->xVisit(db->pObserver, (Site){ pIndex->pTable->tnum, pC->eVia }, iRow, pC->isByKey);
  }
  return rc;
}

/* A pass over an index shows its rows as visits. A pass over a table counts for all of them. */
static void observeScan(sqlite3 *db, VdbeCursor *pC){
  if( !isObserved(db, pC) ) return;
  pC->isByKey = 0;
  db->pObserver->xScan(db->pObserver, siteOf(pC));
}

/* SQLite counts a table's rows in its smallest index, and visits none of them. */
static void observeCount(sqlite3 *db, VdbeCursor *pC){
  Index *pIndex = isObserved(db, pC) ? indexOf(db, pC) : 0;
  if( pIndex ){
    db->pObserver->xScan(db->pObserver, (Site){ pIndex->pTable->tnum, pC->eVia });
  }else{
    observeScan(db, pC);
  }
}

/* Whether an OP_Found or its like is no constraint's search. That of a foreign key is followed by its failure. */
static int isOfQuery(const VdbeOp *pOp){
  return pOp->opcode==OP_NotFound
      || (pOp->opcode==OP_Found && pOp[1].opcode!=OP_Halt && pOp[1].opcode!=OP_FkCounter);
}

/* A virtual table may answer from memory, so a search of it counts as a pass over its own tables. */
static void observeModule(sqlite3 *db, VdbeCursor *pC, sqlite3_vtab *pVtab){
  Hash *pTables = &db->aDb[0].pSchema->tblHash;
  for(HashElem *p=sqliteHashFirst(pTables); p; p=sqliteHashNext(p)){
    Table *pVirtual = sqliteHashData(p);
    VTable *pOpen = IsVirtual(pVirtual) ? sqlite3GetVTable(db, pVirtual) : 0;
    for(HashElem *q=sqliteHashFirst(pTables); q && pOpen && pOpen->pVtab==pVtab; q=sqliteHashNext(q)){
      Table *pOwn = sqliteHashData(q);
      if( sqlite3IsShadowTableOf(db, pVirtual, pOwn->zName) ){
        db->pObserver->xScan(db->pObserver, (Site){ pOwn->tnum, pC->eVia });
      }
    }
  }
}

/* A search for some of the entries that start with these fields. It counts as one for the fields before a NULL. */
static void observeRange(sqlite3 *db, VdbeCursor *pC, Mem *aField, int nField){
  Index *pIndex = isObserved(db, pC) ? indexOf(db, pC) : 0;
  u64 iKey;
  for(; pIndex && nField>0; nField--){
    if( hashKey(aField, keyFields(pIndex, nField), &iKey) ){
      pC->isByKey = 0;
      db->pObserver->xProbe(db->pObserver, siteOf(pC), iKey, 0);
      return;
    }
  }
  observeScan(db, pC);
}

/* A search for all entries that start with these fields. */
static void observeSeek(sqlite3 *db, VdbeCursor *pC, Mem *aField, int nField, int bFound){
  Index *pIndex;
  u64 iKey;
  if( !isObserved(db, pC) ) return;
  pIndex = indexOf(db, pC);
  if( !pIndex || nField==0 ){
    observeScan(db, pC);
  }else if( hashKey(aField, keyFields(pIndex, nField), &iKey) ){
    pC->isByKey = namesRow(pIndex, nField);
    db->pObserver->xProbe(db->pObserver, siteOf(pC), iKey, bFound);
  }else if( sqlite3BtreeCursorHasHint(pC->uc.pCursor, BTREE_SEEK_EQ) ){
    /* A query for IS NULL can have any number of rows. A constraint's search for NULL has none. */
    observeRange(db, pC, aField, nField);
  }
}

/* The seek that starts a loop. Its P5 says how many fields are the same throughout, as in `a = ? AND b > ?`. */
static void observeLoop(sqlite3 *db, VdbeCursor *pC, VdbeOp *pOp, Mem *aField, int isExact, int bFound){
  if( isExact ){
    observeSeek(db, pC, aField, pOp->p4.i, bFound);
  }else{
    observeRange(db, pC, aField, pOp->p5);
  }
}

/* A query searches by OP_SeekRowid, and a constraint by OP_NotExists. */
static void observeRowidSeek(sqlite3 *db, VdbeCursor *pC, VdbeOp *pOp, i64 iRowid, int bFound){
  if( !isObserved(db, pC) ) return;
  db->pObserver->xProbe(db->pObserver, siteOf(pC), iRowid, bFound);
  if( bFound && pOp->opcode==OP_SeekRowid ) db->pObserver->xVisit(db->pObserver, siteOf(pC), iRowid, 1);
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
    db->pObserver->xNewRow(db->pObserver, siteOf(pC), iRowid);
    db->pObserver->xAddOrRemove(db->pObserver, siteOf(pC), &iKey);
    return SQLITE_OK;
  }
  rc = readRecord(db, pC, &old);
  if( rc==SQLITE_OK ) observeUpdate(db, pC, iKey, &old, pNew);
  sqlite3VdbeMemRelease(&old);
  return rc;
}

/* In a table WITHOUT ROWID, that is also how an UPDATE overwrites the row under its cursor. */
static int observeIndexInsert(sqlite3 *db, VdbeCursor *pC, Mem *pNew, int flags){
  Index *pIndex;
  Entry entry;
  Mem old;
  int isUpdate = 0, rc;
  if( !isObserved(db, pC) ) return SQLITE_OK;
  /* A cell that is copied whole from another table is not in the register. */
  pIndex = flags & OPFLAG_PREFORMAT ? 0 : indexOf(db, pC);
  rc = openEntry(pC, pIndex, pNew, &entry);
  sqlite3VdbeMemInit(&old, db, MEM_Null);
  if( rc==SQLITE_OK && entry.hasKey && holdsRows(pIndex) && sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ){
    rc = readRecord(db, pC, &old);
    entry.pFields->nField = pIndex->nKeyCol;
    entry.pFields->errCode = 0;
    isUpdate = rc==SQLITE_OK && old.n>0 && sqlite3VdbeRecordCompare(old.n, old.z, entry.pFields)==0;
  }
  if( isUpdate ){
    observeUpdate(db, pC, entry.iKey, &old, pNew);
  }else if( rc==SQLITE_OK ){
    addOrRemoveEntry(db, pC, &entry);
  }
  closeEntry(db, &old, &entry);
  return rc;
}

static int observeDelete(sqlite3 *db, VdbeCursor *pC){
  Entry entry;
  Mem record;
  int rc;
  if( !isObserved(db, pC) ) return SQLITE_OK;
  /* The deletion would do this next. */
  rc = restoreCursorPosition(pC->uc.pCursor);
  if( rc || !sqlite3BtreeCursorIsValidNN(pC->uc.pCursor) ) return rc;
  if( pC->isTable ){
    u64 iKey = sqlite3BtreeIntegerKey(pC->uc.pCursor);
    db->pObserver->xAddOrRemove(db->pObserver, siteOf(pC), &iKey);
    return SQLITE_OK;
  }
  rc = readEntry(db, pC, &record, &entry);
  if( rc==SQLITE_OK ) addOrRemoveEntry(db, pC, &entry);
  closeEntry(db, &record, &entry);
  return rc;
}

static void observeClear(sqlite3 *db, int iDb, Pgno iRoot){
  if( isUsersTree(db, iDb, iRoot) ) db->pObserver->xClear(db->pObserver, (Site){ iRoot, 0 });
}
