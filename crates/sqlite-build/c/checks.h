/*
** Tells an observer how far an updated row is from the bounds of its table's CHECK constraints.
** Only observer.c includes it.
*/

typedef struct Update {
  sqlite3 *db;
  Table *pTable;
  Site site;
  u64 iRow;
  Mem *apRecord[2];   /* Before, and after */
  u64 mColumns;       /* Those that the present term names */
} Update;

/* Where a record has the column, or -1. */
static int fieldOf(Table *pTable, int iColumn){
  if( iColumn<0 || (pTable->aCol[iColumn].colFlags & COLFLAG_VIRTUAL) ) return -1;
  if( HasRowid(pTable) ) return sqlite3TableColumnToStorage(pTable, iColumn);
  return sqlite3TableColumnToIndex(sqlite3PrimaryKeyIndex(pTable), iColumn);
}

/* NaN unless the field is a number. */
static double numberIn(const Mem *pRecord, int iField){
  const u8 *a = (const u8*)pRecord->z;
  u32 nHeader, eType = 0, iHeader;
  u64 iEnd;
  Mem value;
  if( iField<0 || pRecord->n<2 ) return NAN;
  iHeader = getVarint32(a, nHeader);
  if( nHeader>(u32)pRecord->n ) return NAN;
  for(iEnd=nHeader; iField>=0 && iHeader<nHeader; iField--){
    iHeader += getVarint32(&a[iHeader], eType);
    iEnd += sqlite3VdbeSerialTypeLen(eType);
  }
  if( iField>=0 || iEnd>(u32)pRecord->n || eType<1 || eType>9 ) return NAN;
  sqlite3VdbeSerialGet(&a[iEnd-sqlite3VdbeSerialTypeLen(eType)], eType, &value);
  return value.flags & MEM_Int ? (double)value.u.i : value.flags & MEM_Real ? value.u.r : NAN;
}

/* NaN unless it is a sum of numbers and columns. */
static double sumOf(Update *p, Expr *pExpr, int isAfter){
  double r = NAN;
  switch( pExpr->op ){
    case TK_COLUMN: return numberIn(p->apRecord[isAfter], fieldOf(p->pTable, pExpr->iColumn));
    case TK_PLUS: return sumOf(p, pExpr->pLeft, isAfter) + sumOf(p, pExpr->pRight, isAfter);
    case TK_MINUS: return sumOf(p, pExpr->pLeft, isAfter) - sumOf(p, pExpr->pRight, isAfter);
    case TK_UMINUS: return -sumOf(p, pExpr->pLeft, isAfter);
    case TK_INTEGER:
    case TK_FLOAT:
      if( ExprHasProperty(pExpr, EP_IntValue) ) return pExpr->u.iValue;
      if( !strpbrk(pExpr->u.zToken, "xX_") ) sqlite3AtoF(pExpr->u.zToken, &r);
  }
  return r;
}

static int noteColumn(Walker *pWalker, Expr *pExpr){
  Update *p = (Update*)pWalker->u.aiCol;
  if( pExpr->op==TK_COLUMN && pExpr->iColumn>=0 ){
    int iField = fieldOf(p->pTable, pExpr->iColumn);
    p->mColumns |= iField<0 ? ~(u64)0 : (u64)1<<MIN(iField, 62);
  }
  return WRC_Continue;
}

/* A term that holds while `pLow` is at most `pHigh`, or is less if `isStrict`. Without them, any other. */
static void observeTerm(Update *p, Expr *pTerm, Expr *pLow, Expr *pHigh, int isStrict){
  Walker walker = { .xExprCallback = noteColumn, .u.aiCol = (int*)p };
  double aLeft[2] = { NAN, NAN };
  p->mColumns = 0;
  sqlite3WalkExpr(&walker, pTerm);
  for(int i=0; pLow && i<2; i++){
    aLeft[i] = sumOf(p, pHigh, i) - sumOf(p, pLow, i) - (isStrict ? 1.0/1024 : 0);
  }
  p->db->pObserver->xCheck(p->db->pObserver, p->site, p->iRow, p->mColumns, aLeft[0], aLeft[1]);
}

static void observeCheck(Update *p, Expr *pExpr){
  switch( pExpr->op ){
    case TK_AND:
      observeCheck(p, pExpr->pLeft);
      observeCheck(p, pExpr->pRight);
      break;
    case TK_BETWEEN:
      observeTerm(p, pExpr, pExpr->x.pList->a[0].pExpr, pExpr->pLeft, 0);
      observeTerm(p, pExpr, pExpr->pLeft, pExpr->x.pList->a[1].pExpr, 0);
      break;
    case TK_LT:
    case TK_LE: observeTerm(p, pExpr, pExpr->pLeft, pExpr->pRight, pExpr->op==TK_LT); break;
    case TK_GT:
    case TK_GE: observeTerm(p, pExpr, pExpr->pRight, pExpr->pLeft, pExpr->op==TK_GT); break;
    default: observeTerm(p, pExpr, 0, 0, 0);
  }
}
