/* What the patches refer to. It comes before SQLite's source, and the other files here after it. */

#define IS_STOPPED(db) \
  (AtomicLoad(&(db)->aLimit[SQLITE_LIMIT_LIKE_PATTERN_LENGTH])==0 || isSliceOver())

/* Brief work must stop sooner than a watchdog on another thread would notice. */
static int (*fencepost_is_slice_over)(void);
static _Thread_local int nStepsUntilLook;

/* Once it has said so, it asks each time, so that no result of an aborted match is used. */
static inline int isSliceOver(void){
  if( nStepsUntilLook-- > 0 ) return 0;
  int isOver = fencepost_is_slice_over && fencepost_is_slice_over();
  nStepsUntilLook = isOver ? 0 : 64;
  return isOver;
}

static const char *(*fencepost_local_time)(long long*);

struct Index;
struct Parse;
struct sqlite3;
struct sqlite3_value;
struct sqlite3_vtab;
struct Vdbe;
struct VdbeCursor;
struct VdbeOp;
typedef struct Observer Observer;

static void markSteering(struct Vdbe*, int);
static long long observeNow(struct sqlite3*, long long);
static void observeRandom(struct sqlite3*, void*, long long);
static long long observeNewRowid(struct sqlite3*, struct VdbeCursor*, long long, int);
static void observeCursor(struct Vdbe*, struct VdbeCursor*);
static int observeColumn(struct sqlite3*, struct VdbeCursor*, struct VdbeOp*);
static int observeVisit(struct sqlite3*, struct VdbeCursor*, const struct VdbeOp*);
static int isOfQuery(const struct VdbeOp*);
static void observeCount(struct sqlite3*, struct VdbeCursor*);
static void observeScan(struct sqlite3*, struct VdbeCursor*);
static void observeSeek(struct sqlite3*, struct VdbeCursor*, struct sqlite3_value*, int, int);
static void observeLoop(struct sqlite3*, struct VdbeCursor*, struct VdbeOp*, struct sqlite3_value*, int, int);
static void observeRowidSeek(struct sqlite3*, struct VdbeCursor*, struct VdbeOp*, long long, int);
static int observeInsert(struct sqlite3*, struct VdbeCursor*, long long, struct sqlite3_value*, int);
static int observeIndexInsert(struct sqlite3*, struct VdbeCursor*, struct sqlite3_value*, int);
static int observeDelete(struct sqlite3*, struct VdbeCursor*);
static void observeModule(struct sqlite3*, struct VdbeCursor*, struct sqlite3_vtab*);
static void observeClear(struct sqlite3*, int, unsigned);

static int restsOnMathematics(struct Index*);
static void refuseUniqueMathematics(struct Parse*, struct Index*);
