/* Functions that a node needs, and that need SQLite's private types. */

/* SQLite's own call frees all of a connection's pages, and its pragma must be compiled each time. */
void fencepost_trim_cache(sqlite3 *db, int pages){
  PCache *cache = sqlite3BtreePager(db->aDb[0].pBt)->pPCache;
  int usual = cache->szCache;
  sqlite3PcacheSetCachesize(cache, pages);
  sqlite3PcacheSetCachesize(cache, usual);
}

/* Lets changes() and total_changes() belong to a client, and not to the connection. */
void fencepost_set_changes(sqlite3 *db, sqlite3_int64 last, sqlite3_int64 total){
  db->nChange = last;
  db->nTotalChange = total;
}

/* For a function that stands in for one of SQLite's own, under the same name in lower case. */
void fencepost_call_built_in(sqlite3_context *context, int count, sqlite3_value **arguments){
  FuncDef *standIn = context->pFunc;
  const char *name = standIn->zName;
  FuncDef *real = sqlite3FunctionSearch(SQLITE_FUNC_HASH(name[0], sqlite3Strlen30(name)), name);
  while( real->nArg!=count ) real = real->pNext;
  context->pFunc = real;
  real->xSFunc(context, count, arguments);
  context->pFunc = standIn;
}

/* `shift` adds a zone's offset to a time since 1970, or gives the message of an error. */
void fencepost_set_local_time(const char *(*shift)(long long*)){
  fencepost_local_time = shift;
}

void fencepost_set_slice(int (*isOver)(void)){
  fencepost_is_slice_over = isOver;
}
