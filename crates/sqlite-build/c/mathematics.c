/* Indexes whose entries rest on exp(), sin() and their like.
**
** Release 0.6 filled them with its machine's C library, so an entry may differ from what this SQLite
** computes. No state says who has written to it, and past states cannot be rebuilt. So nothing is
** looked up in such an index. See journal/portable-mathematics.md. */

enum { COLUMN_UNUSED, COLUMN_DUE, COLUMN_SEEN };

/* Sets eCode at such a function, and marks the columns that it passes. */
static int findMathematics(Walker *walker, Expr *expr){
  static const char *const names[] = {
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cos", "cosh", "exp",
    "ln", "log", "log10", "log2", "pow", "power", "sin", "sinh", "tan", "tanh",
  };
  u8 *columns = (u8*)walker->u.aiCol;
  if( expr->op==TK_COLUMN && expr->iColumn>=0 && columns[expr->iColumn]==COLUMN_UNUSED ){
    columns[expr->iColumn] = COLUMN_DUE;
  }
  for(int i=0; expr->op==TK_FUNCTION && i<ArraySize(names); i++){
    if( sqlite3StrICmp(expr->u.zToken, names[i])==0 ) walker->eCode = 1;
  }
  return walker->eCode ? WRC_Abort : WRC_Continue;
}

/* By its terms, its WHERE, or the generated columns that those use. */
static int restsOnMathematics(Index *index){
  Table *table = index->pTable;
  if( !index->aColExpr && !index->pPartIdxWhere && !(table->tabFlags & TF_HasGenerated) ) return 0;
  u8 columns[SQLITE_MAX_COLUMN] = {COLUMN_UNUSED}, *due;
  Walker walker = { .xExprCallback = findMathematics, .u.aiCol = (int*)columns };
  for(int i=0; i<index->nKeyCol; i++){
    if( index->aiColumn[i]>=0 ) columns[index->aiColumn[i]] = COLUMN_DUE;
  }
  sqlite3WalkExprList(&walker, index->aColExpr);
  sqlite3WalkExpr(&walker, index->pPartIdxWhere);
  while( !walker.eCode && (due = memchr(columns, COLUMN_DUE, table->nCol)) ){
    Column *column = &table->aCol[due - columns];
    *due = COLUMN_SEEN;
    if( column->colFlags & COLFLAG_GENERATED ){
      sqlite3WalkExpr(&walker, sqlite3ColumnExpr(table, column));
    }
  }
  return walker.eCode;
}

/* To keep an index unique is to look up each new entry. VACUUM only copies what is there. */
static void refuseUniqueMathematics(Parse *parse, Index *index){
  if( IsUniqueIndex(index) && !(parse->db->mDbFlags & DBFLAG_Vacuum) && restsOnMathematics(index) ){
    sqlite3ErrorMsg(parse, "the index %s cannot be kept UNIQUE, since releases round exp(), sin() "
        "and their like differently; leave UNIQUE out, or index a plain column that a trigger fills",
        index->zName);
  }
}
