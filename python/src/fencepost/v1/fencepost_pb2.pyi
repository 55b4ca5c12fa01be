from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Detail(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    DETAIL_NUMBERS: _ClassVar[Detail]
    DETAIL_CHANGES: _ClassVar[Detail]
    DETAIL_PAGES: _ClassVar[Detail]

class Origin(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ORIGIN_TRANSACTION: _ClassVar[Origin]
    ORIGIN_IMPORT: _ClassVar[Origin]
    ORIGIN_RESTORE: _ClassVar[Origin]
    ORIGIN_MIGRATION: _ClassVar[Origin]
    ORIGIN_SNAPSHOT: _ClassVar[Origin]
DETAIL_NUMBERS: Detail
DETAIL_CHANGES: Detail
DETAIL_PAGES: Detail
ORIGIN_TRANSACTION: Origin
ORIGIN_IMPORT: Origin
ORIGIN_RESTORE: Origin
ORIGIN_MIGRATION: Origin
ORIGIN_SNAPSHOT: Origin

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Failure(_message.Message):
    __slots__ = ("code", "message", "head", "oldest", "id", "volume", "lsn", "page", "page_count", "object", "reason", "identical")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    OLDEST_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    LSN_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    PAGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    IDENTICAL_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    head: int
    oldest: int
    id: str
    volume: str
    lsn: int
    page: int
    page_count: int
    object: str
    reason: str
    identical: int
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ..., head: _Optional[int] = ..., oldest: _Optional[int] = ..., id: _Optional[str] = ..., volume: _Optional[str] = ..., lsn: _Optional[int] = ..., page: _Optional[int] = ..., page_count: _Optional[int] = ..., object: _Optional[str] = ..., reason: _Optional[str] = ..., identical: _Optional[int] = ...) -> None: ...

class VolumeState(_message.Message):
    __slots__ = ("lsn", "page_count", "checksum", "time_us", "deleted")
    LSN_FIELD_NUMBER: _ClassVar[int]
    PAGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    TIME_US_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    lsn: int
    page_count: int
    checksum: bytes
    time_us: int
    deleted: bool
    def __init__(self, lsn: _Optional[int] = ..., page_count: _Optional[int] = ..., checksum: _Optional[bytes] = ..., time_us: _Optional[int] = ..., deleted: bool = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ("prefix", "after", "limit", "partial")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    after: str
    limit: int
    partial: bool
    def __init__(self, prefix: _Optional[str] = ..., after: _Optional[str] = ..., limit: _Optional[int] = ..., partial: bool = ...) -> None: ...

class ListReply(_message.Message):
    __slots__ = ("volumes", "next", "damage")
    class Volume(_message.Message):
        __slots__ = ("name", "state")
        NAME_FIELD_NUMBER: _ClassVar[int]
        STATE_FIELD_NUMBER: _ClassVar[int]
        name: str
        state: VolumeState
        def __init__(self, name: _Optional[str] = ..., state: _Optional[_Union[VolumeState, _Mapping]] = ...) -> None: ...
    VOLUMES_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    DAMAGE_FIELD_NUMBER: _ClassVar[int]
    volumes: _containers.RepeatedCompositeFieldContainer[ListReply.Volume]
    next: str
    damage: Failure
    def __init__(self, volumes: _Optional[_Iterable[_Union[ListReply.Volume, _Mapping]]] = ..., next: _Optional[str] = ..., damage: _Optional[_Union[Failure, _Mapping]] = ...) -> None: ...

class HeadRequest(_message.Message):
    __slots__ = ("volume", "lsn", "time_us")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    LSN_FIELD_NUMBER: _ClassVar[int]
    TIME_US_FIELD_NUMBER: _ClassVar[int]
    volume: str
    lsn: int
    time_us: int
    def __init__(self, volume: _Optional[str] = ..., lsn: _Optional[int] = ..., time_us: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("volume", "lsn", "pages")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    LSN_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    volume: str
    lsn: int
    pages: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, volume: _Optional[str] = ..., lsn: _Optional[int] = ..., pages: _Optional[_Iterable[int]] = ...) -> None: ...

class ReadReply(_message.Message):
    __slots__ = ("state", "pages")
    STATE_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    state: VolumeState
    pages: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, state: _Optional[_Union[VolumeState, _Mapping]] = ..., pages: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Have(_message.Message):
    __slots__ = ("state", "behind_max", "pages")
    STATE_FIELD_NUMBER: _ClassVar[int]
    BEHIND_MAX_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    state: VolumeState
    behind_max: int
    pages: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, state: _Optional[_Union[VolumeState, _Mapping]] = ..., behind_max: _Optional[int] = ..., pages: _Optional[_Iterable[int]] = ...) -> None: ...

class Update(_message.Message):
    __slots__ = ("changes", "durable")
    FROM_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    DURABLE_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    durable: int
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., durable: _Optional[int] = ..., **kwargs) -> None: ...

class Change(_message.Message):
    __slots__ = ("state", "writes", "dropped")
    STATE_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    DROPPED_FIELD_NUMBER: _ClassVar[int]
    state: VolumeState
    writes: bytes
    dropped: _containers.RepeatedCompositeFieldContainer[PageRun]
    def __init__(self, state: _Optional[_Union[VolumeState, _Mapping]] = ..., writes: _Optional[bytes] = ..., dropped: _Optional[_Iterable[_Union[PageRun, _Mapping]]] = ...) -> None: ...

class SyncRequest(_message.Message):
    __slots__ = ("volume", "have", "pages")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    HAVE_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    volume: str
    have: Have
    pages: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, volume: _Optional[str] = ..., have: _Optional[_Union[Have, _Mapping]] = ..., pages: _Optional[_Iterable[int]] = ...) -> None: ...

class SyncReply(_message.Message):
    __slots__ = ("update", "pages", "behind")
    UPDATE_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    BEHIND_FIELD_NUMBER: _ClassVar[int]
    update: Update
    pages: _containers.RepeatedScalarFieldContainer[bytes]
    behind: bool
    def __init__(self, update: _Optional[_Union[Update, _Mapping]] = ..., pages: _Optional[_Iterable[bytes]] = ..., behind: bool = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("page", "offset", "data")
    PAGE_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    page: int
    offset: int
    data: bytes
    def __init__(self, page: _Optional[int] = ..., offset: _Optional[int] = ..., data: _Optional[bytes] = ...) -> None: ...

class PageRun(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: int
    end: int
    def __init__(self, start: _Optional[int] = ..., end: _Optional[int] = ...) -> None: ...

class Reads(_message.Message):
    __slots__ = ("pages", "runs")
    PAGES_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    pages: _containers.RepeatedScalarFieldContainer[int]
    runs: _containers.RepeatedCompositeFieldContainer[PageRun]
    def __init__(self, pages: _Optional[_Iterable[int]] = ..., runs: _Optional[_Iterable[_Union[PageRun, _Mapping]]] = ...) -> None: ...

class Tip(_message.Message):
    __slots__ = ("moves", "epoch", "turn", "position")
    MOVES_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    TURN_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    moves: int
    epoch: int
    turn: int
    position: int
    def __init__(self, moves: _Optional[int] = ..., epoch: _Optional[int] = ..., turn: _Optional[int] = ..., position: _Optional[int] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ("volume", "id", "base", "tip", "reads", "writes", "page_count", "note", "delete", "base_checksum", "origin", "checked_with", "packed_writes")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    BASE_FIELD_NUMBER: _ClassVar[int]
    TIP_FIELD_NUMBER: _ClassVar[int]
    READS_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    PAGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    NOTE_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    BASE_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    CHECKED_WITH_FIELD_NUMBER: _ClassVar[int]
    PACKED_WRITES_FIELD_NUMBER: _ClassVar[int]
    volume: str
    id: str
    base: int
    tip: Tip
    reads: Reads
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    page_count: int
    note: str
    delete: bool
    base_checksum: bytes
    origin: Origin
    checked_with: int
    packed_writes: bytes
    def __init__(self, volume: _Optional[str] = ..., id: _Optional[str] = ..., base: _Optional[int] = ..., tip: _Optional[_Union[Tip, _Mapping]] = ..., reads: _Optional[_Union[Reads, _Mapping]] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., page_count: _Optional[int] = ..., note: _Optional[str] = ..., delete: bool = ..., base_checksum: _Optional[bytes] = ..., origin: _Optional[_Union[Origin, str]] = ..., checked_with: _Optional[int] = ..., packed_writes: _Optional[bytes] = ...) -> None: ...

class CommitPart(_message.Message):
    __slots__ = ("commit", "writes", "end")
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    commit: CommitRequest
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    end: bool
    def __init__(self, commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., end: bool = ...) -> None: ...

class CommitReply(_message.Message):
    __slots__ = ("lsn",)
    LSN_FIELD_NUMBER: _ClassVar[int]
    lsn: int
    def __init__(self, lsn: _Optional[int] = ...) -> None: ...

class Calls(_message.Message):
    __slots__ = ("calls",)
    CALLS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("number", "head", "read", "commit", "begin", "attempt_read", "finish", "abandon", "sync")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_READ_FIELD_NUMBER: _ClassVar[int]
    FINISH_FIELD_NUMBER: _ClassVar[int]
    ABANDON_FIELD_NUMBER: _ClassVar[int]
    SYNC_FIELD_NUMBER: _ClassVar[int]
    number: int
    head: HeadRequest
    read: ReadRequest
    commit: CommitRequest
    begin: Begin
    attempt_read: AttemptRead
    finish: Finish
    abandon: int
    sync: SyncRequest
    def __init__(self, number: _Optional[int] = ..., head: _Optional[_Union[HeadRequest, _Mapping]] = ..., read: _Optional[_Union[ReadRequest, _Mapping]] = ..., commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., begin: _Optional[_Union[Begin, _Mapping]] = ..., attempt_read: _Optional[_Union[AttemptRead, _Mapping]] = ..., finish: _Optional[_Union[Finish, _Mapping]] = ..., abandon: _Optional[int] = ..., sync: _Optional[_Union[SyncRequest, _Mapping]] = ...) -> None: ...

class Begin(_message.Message):
    __slots__ = ("volume", "pages", "turn_ms", "have", "waiter", "chainable", "wide")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    TURN_MS_FIELD_NUMBER: _ClassVar[int]
    HAVE_FIELD_NUMBER: _ClassVar[int]
    WAITER_FIELD_NUMBER: _ClassVar[int]
    CHAINABLE_FIELD_NUMBER: _ClassVar[int]
    WIDE_FIELD_NUMBER: _ClassVar[int]
    volume: str
    pages: _containers.RepeatedScalarFieldContainer[int]
    turn_ms: int
    have: Have
    waiter: int
    chainable: bool
    wide: bool
    def __init__(self, volume: _Optional[str] = ..., pages: _Optional[_Iterable[int]] = ..., turn_ms: _Optional[int] = ..., have: _Optional[_Union[Have, _Mapping]] = ..., waiter: _Optional[int] = ..., chainable: bool = ..., wide: bool = ...) -> None: ...

class AttemptRead(_message.Message):
    __slots__ = ("attempt", "pages")
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    attempt: int
    pages: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, attempt: _Optional[int] = ..., pages: _Optional[_Iterable[int]] = ...) -> None: ...

class Finish(_message.Message):
    __slots__ = ("attempt", "commit", "confirm", "retry_ms", "retry_pages", "retry_have", "built_on")
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    CONFIRM_FIELD_NUMBER: _ClassVar[int]
    RETRY_MS_FIELD_NUMBER: _ClassVar[int]
    RETRY_PAGES_FIELD_NUMBER: _ClassVar[int]
    RETRY_HAVE_FIELD_NUMBER: _ClassVar[int]
    BUILT_ON_FIELD_NUMBER: _ClassVar[int]
    attempt: int
    commit: CommitRequest
    confirm: Reads
    retry_ms: int
    retry_pages: _containers.RepeatedScalarFieldContainer[int]
    retry_have: Have
    built_on: BuiltOn
    def __init__(self, attempt: _Optional[int] = ..., commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., confirm: _Optional[_Union[Reads, _Mapping]] = ..., retry_ms: _Optional[int] = ..., retry_pages: _Optional[_Iterable[int]] = ..., retry_have: _Optional[_Union[Have, _Mapping]] = ..., built_on: _Optional[_Union[BuiltOn, _Mapping]] = ...) -> None: ...

class BuiltOn(_message.Message):
    __slots__ = ("count", "last", "extends")
    COUNT_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    EXTENDS_FIELD_NUMBER: _ClassVar[int]
    count: int
    last: str
    extends: bool
    def __init__(self, count: _Optional[int] = ..., last: _Optional[str] = ..., extends: bool = ...) -> None: ...

class Attempt(_message.Message):
    __slots__ = ("base", "tip", "page_count", "pages", "update", "checksum", "chained", "opens_chain")
    BASE_FIELD_NUMBER: _ClassVar[int]
    TIP_FIELD_NUMBER: _ClassVar[int]
    PAGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    UPDATE_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    CHAINED_FIELD_NUMBER: _ClassVar[int]
    OPENS_CHAIN_FIELD_NUMBER: _ClassVar[int]
    base: int
    tip: Tip
    page_count: int
    pages: _containers.RepeatedScalarFieldContainer[bytes]
    update: Update
    checksum: bytes
    chained: bool
    opens_chain: bool
    def __init__(self, base: _Optional[int] = ..., tip: _Optional[_Union[Tip, _Mapping]] = ..., page_count: _Optional[int] = ..., pages: _Optional[_Iterable[bytes]] = ..., update: _Optional[_Union[Update, _Mapping]] = ..., checksum: _Optional[bytes] = ..., chained: bool = ..., opens_chain: bool = ...) -> None: ...

class Answers(_message.Message):
    __slots__ = ("answers", "begun")
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    BEGUN_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    begun: int
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., begun: _Optional[int] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("number", "failure", "head", "read", "commit", "attempt", "synced", "preview")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    SYNCED_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    number: int
    failure: Failure
    head: VolumeState
    read: ReadReply
    commit: CommitReply
    attempt: Attempt
    synced: SyncReply
    preview: Update
    def __init__(self, number: _Optional[int] = ..., failure: _Optional[_Union[Failure, _Mapping]] = ..., head: _Optional[_Union[VolumeState, _Mapping]] = ..., read: _Optional[_Union[ReadReply, _Mapping]] = ..., commit: _Optional[_Union[CommitReply, _Mapping]] = ..., attempt: _Optional[_Union[Attempt, _Mapping]] = ..., synced: _Optional[_Union[SyncReply, _Mapping]] = ..., preview: _Optional[_Union[Update, _Mapping]] = ...) -> None: ...

class Cursor(_message.Message):
    __slots__ = ("volume", "after", "checksum", "snapshot")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    volume: str
    after: int
    checksum: bytes
    snapshot: int
    def __init__(self, volume: _Optional[str] = ..., after: _Optional[int] = ..., checksum: _Optional[bytes] = ..., snapshot: _Optional[int] = ...) -> None: ...

class FollowRequest(_message.Message):
    __slots__ = ("cursors", "prefix", "prefix_from_head", "detail", "rows", "consumer", "start_at_head", "share", "partial", "packed_writes", "resumes")
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FROM_HEAD_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    START_AT_HEAD_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    PACKED_WRITES_FIELD_NUMBER: _ClassVar[int]
    RESUMES_FIELD_NUMBER: _ClassVar[int]
    cursors: _containers.RepeatedCompositeFieldContainer[Cursor]
    prefix: str
    prefix_from_head: bool
    detail: Detail
    rows: RowFilter
    consumer: str
    start_at_head: bool
    share: int
    partial: bool
    packed_writes: bool
    resumes: bool
    def __init__(self, cursors: _Optional[_Iterable[_Union[Cursor, _Mapping]]] = ..., prefix: _Optional[str] = ..., prefix_from_head: bool = ..., detail: _Optional[_Union[Detail, str]] = ..., rows: _Optional[_Union[RowFilter, _Mapping]] = ..., consumer: _Optional[str] = ..., start_at_head: bool = ..., share: _Optional[int] = ..., partial: bool = ..., packed_writes: bool = ..., resumes: bool = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("volume", "state", "id", "note", "pages", "writes", "more", "rows", "trouble", "author", "packed_writes")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    NOTE_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    TROUBLE_FIELD_NUMBER: _ClassVar[int]
    AUTHOR_FIELD_NUMBER: _ClassVar[int]
    PACKED_WRITES_FIELD_NUMBER: _ClassVar[int]
    volume: str
    state: VolumeState
    id: str
    note: str
    pages: _containers.RepeatedCompositeFieldContainer[PageRun]
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    more: bool
    rows: Rows
    trouble: Failure
    author: str
    packed_writes: bytes
    def __init__(self, volume: _Optional[str] = ..., state: _Optional[_Union[VolumeState, _Mapping]] = ..., id: _Optional[str] = ..., note: _Optional[str] = ..., pages: _Optional[_Iterable[_Union[PageRun, _Mapping]]] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., more: bool = ..., rows: _Optional[_Union[Rows, _Mapping]] = ..., trouble: _Optional[_Union[Failure, _Mapping]] = ..., author: _Optional[str] = ..., packed_writes: _Optional[bytes] = ...) -> None: ...

class RowFilter(_message.Message):
    __slots__ = ("tables", "report_troubles", "interleave", "snapshot", "restate")
    TABLES_FIELD_NUMBER: _ClassVar[int]
    REPORT_TROUBLES_FIELD_NUMBER: _ClassVar[int]
    INTERLEAVE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    RESTATE_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedScalarFieldContainer[str]
    report_troubles: bool
    interleave: bool
    snapshot: bool
    restate: bool
    def __init__(self, tables: _Optional[_Iterable[str]] = ..., report_troubles: bool = ..., interleave: bool = ..., snapshot: bool = ..., restate: bool = ...) -> None: ...

class Rows(_message.Message):
    __slots__ = ("origin", "schema", "columns", "rows")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    origin: Origin
    schema: _containers.RepeatedCompositeFieldContainer[SchemaChange]
    columns: _containers.RepeatedCompositeFieldContainer[Columns]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    def __init__(self, origin: _Optional[_Union[Origin, str]] = ..., schema: _Optional[_Iterable[_Union[SchemaChange, _Mapping]]] = ..., columns: _Optional[_Iterable[_Union[Columns, _Mapping]]] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ...) -> None: ...

class SchemaChange(_message.Message):
    __slots__ = ("table", "before", "after", "renamed_from", "dropped_columns", "renamed_columns", "added_columns")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    RENAMED_FROM_FIELD_NUMBER: _ClassVar[int]
    DROPPED_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    RENAMED_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    ADDED_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    table: str
    before: str
    after: str
    renamed_from: str
    dropped_columns: _containers.RepeatedScalarFieldContainer[str]
    renamed_columns: _containers.RepeatedCompositeFieldContainer[RenamedColumn]
    added_columns: _containers.RepeatedCompositeFieldContainer[AddedColumn]
    def __init__(self, table: _Optional[str] = ..., before: _Optional[str] = ..., after: _Optional[str] = ..., renamed_from: _Optional[str] = ..., dropped_columns: _Optional[_Iterable[str]] = ..., renamed_columns: _Optional[_Iterable[_Union[RenamedColumn, _Mapping]]] = ..., added_columns: _Optional[_Iterable[_Union[AddedColumn, _Mapping]]] = ...) -> None: ...

class RenamedColumn(_message.Message):
    __slots__ = ("before", "after")
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    before: str
    after: str
    def __init__(self, before: _Optional[str] = ..., after: _Optional[str] = ...) -> None: ...

class AddedColumn(_message.Message):
    __slots__ = ("name", "value")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: Value
    def __init__(self, name: _Optional[str] = ..., value: _Optional[_Union[Value, _Mapping]] = ...) -> None: ...

class Columns(_message.Message):
    __slots__ = ("columns",)
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedCompositeFieldContainer[Column]
    def __init__(self, columns: _Optional[_Iterable[_Union[Column, _Mapping]]] = ...) -> None: ...

class Column(_message.Message):
    __slots__ = ("name", "declared_type")
    NAME_FIELD_NUMBER: _ClassVar[int]
    DECLARED_TYPE_FIELD_NUMBER: _ClassVar[int]
    name: str
    declared_type: str
    def __init__(self, name: _Optional[str] = ..., declared_type: _Optional[str] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("table", "key", "before", "after")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    table: str
    key: Record
    before: Record
    after: Record
    def __init__(self, table: _Optional[str] = ..., key: _Optional[_Union[Record, _Mapping]] = ..., before: _Optional[_Union[Record, _Mapping]] = ..., after: _Optional[_Union[Record, _Mapping]] = ...) -> None: ...

class Record(_message.Message):
    __slots__ = ("columns", "values")
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    columns: int
    values: _containers.RepeatedCompositeFieldContainer[Value]
    def __init__(self, columns: _Optional[int] = ..., values: _Optional[_Iterable[_Union[Value, _Mapping]]] = ...) -> None: ...

class Value(_message.Message):
    __slots__ = ("integer", "real", "text", "blob", "invalid_text")
    INTEGER_FIELD_NUMBER: _ClassVar[int]
    REAL_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    BLOB_FIELD_NUMBER: _ClassVar[int]
    INVALID_TEXT_FIELD_NUMBER: _ClassVar[int]
    integer: int
    real: float
    text: str
    blob: bytes
    invalid_text: bytes
    def __init__(self, integer: _Optional[int] = ..., real: _Optional[float] = ..., text: _Optional[str] = ..., blob: _Optional[bytes] = ..., invalid_text: _Optional[bytes] = ...) -> None: ...

class FeedMessage(_message.Message):
    __slots__ = ("started", "events")
    STARTED_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    started: _containers.RepeatedCompositeFieldContainer[Cursor]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    def __init__(self, started: _Optional[_Iterable[_Union[Cursor, _Mapping]]] = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ...) -> None: ...

class FeedCall(_message.Message):
    __slots__ = ("number", "open", "credit", "close")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    number: int
    open: FollowRequest
    credit: int
    close: Empty
    def __init__(self, number: _Optional[int] = ..., open: _Optional[_Union[FollowRequest, _Mapping]] = ..., credit: _Optional[int] = ..., close: _Optional[_Union[Empty, _Mapping]] = ...) -> None: ...

class FeedBatch(_message.Message):
    __slots__ = ("events", "shares")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    SHARES_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedScalarFieldContainer[bytes]
    shares: _containers.RepeatedCompositeFieldContainer[FeedShare]
    def __init__(self, events: _Optional[_Iterable[bytes]] = ..., shares: _Optional[_Iterable[_Union[FeedShare, _Mapping]]] = ...) -> None: ...

class FeedShare(_message.Message):
    __slots__ = ("number", "started", "events", "bytes", "ended", "failure")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    STARTED_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    number: int
    started: _containers.RepeatedCompositeFieldContainer[Cursor]
    events: _containers.RepeatedScalarFieldContainer[int]
    bytes: int
    ended: bool
    failure: Failure
    def __init__(self, number: _Optional[int] = ..., started: _Optional[_Iterable[_Union[Cursor, _Mapping]]] = ..., events: _Optional[_Iterable[int]] = ..., bytes: _Optional[int] = ..., ended: bool = ..., failure: _Optional[_Union[Failure, _Mapping]] = ...) -> None: ...

class LogRequest(_message.Message):
    __slots__ = ("volume", "after", "limit", "checksum")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    volume: str
    after: int
    limit: int
    checksum: bytes
    def __init__(self, volume: _Optional[str] = ..., after: _Optional[int] = ..., limit: _Optional[int] = ..., checksum: _Optional[bytes] = ...) -> None: ...

class LogReply(_message.Message):
    __slots__ = ("events",)
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ...) -> None: ...

class DiffRequest(_message.Message):
    __slots__ = ("volume", "to")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    volume: str
    to: int
    def __init__(self, volume: _Optional[str] = ..., to: _Optional[int] = ..., **kwargs) -> None: ...

class DiffReply(_message.Message):
    __slots__ = ("to", "pages")
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    PAGES_FIELD_NUMBER: _ClassVar[int]
    to: VolumeState
    pages: _containers.RepeatedCompositeFieldContainer[PageRun]
    def __init__(self, to: _Optional[_Union[VolumeState, _Mapping]] = ..., pages: _Optional[_Iterable[_Union[PageRun, _Mapping]]] = ..., **kwargs) -> None: ...

class RestoreRequest(_message.Message):
    __slots__ = ("volume", "lsn", "id", "base", "tip", "base_checksum", "checksum", "undo_later")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    LSN_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    BASE_FIELD_NUMBER: _ClassVar[int]
    TIP_FIELD_NUMBER: _ClassVar[int]
    BASE_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    UNDO_LATER_FIELD_NUMBER: _ClassVar[int]
    volume: str
    lsn: int
    id: str
    base: int
    tip: Tip
    base_checksum: bytes
    checksum: bytes
    undo_later: bool
    def __init__(self, volume: _Optional[str] = ..., lsn: _Optional[int] = ..., id: _Optional[str] = ..., base: _Optional[int] = ..., tip: _Optional[_Union[Tip, _Mapping]] = ..., base_checksum: _Optional[bytes] = ..., checksum: _Optional[bytes] = ..., undo_later: bool = ...) -> None: ...

class ForkRequest(_message.Message):
    __slots__ = ("volume", "parent", "lsn", "time_us", "checksum", "id", "base")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    LSN_FIELD_NUMBER: _ClassVar[int]
    TIME_US_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    BASE_FIELD_NUMBER: _ClassVar[int]
    volume: str
    parent: str
    lsn: int
    time_us: int
    checksum: bytes
    id: str
    base: int
    def __init__(self, volume: _Optional[str] = ..., parent: _Optional[str] = ..., lsn: _Optional[int] = ..., time_us: _Optional[int] = ..., checksum: _Optional[bytes] = ..., id: _Optional[str] = ..., base: _Optional[int] = ...) -> None: ...

class SaveCursorsRequest(_message.Message):
    __slots__ = ("consumer", "cursors", "all_or_none")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    ALL_OR_NONE_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    cursors: _containers.RepeatedCompositeFieldContainer[Cursor]
    all_or_none: bool
    def __init__(self, consumer: _Optional[str] = ..., cursors: _Optional[_Iterable[_Union[Cursor, _Mapping]]] = ..., all_or_none: bool = ...) -> None: ...

class HeartbeatRequest(_message.Message):
    __slots__ = ("consumer", "worker", "cursors", "holds", "leaves")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    LEAVES_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    worker: str
    cursors: _containers.RepeatedCompositeFieldContainer[Cursor]
    holds: int
    leaves: bool
    def __init__(self, consumer: _Optional[str] = ..., worker: _Optional[str] = ..., cursors: _Optional[_Iterable[_Union[Cursor, _Mapping]]] = ..., holds: _Optional[int] = ..., leaves: bool = ...) -> None: ...

class HeartbeatReply(_message.Message):
    __slots__ = ("share",)
    SHARE_FIELD_NUMBER: _ClassVar[int]
    share: int
    def __init__(self, share: _Optional[int] = ...) -> None: ...

class Gap(_message.Message):
    __slots__ = ("volume", "first", "last", "time_us", "reason")
    VOLUME_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    TIME_US_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    volume: str
    first: int
    last: int
    time_us: int
    reason: str
    def __init__(self, volume: _Optional[str] = ..., first: _Optional[int] = ..., last: _Optional[int] = ..., time_us: _Optional[int] = ..., reason: _Optional[str] = ...) -> None: ...

class SkipRequest(_message.Message):
    __slots__ = ("consumer", "gap")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    GAP_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    gap: Gap
    def __init__(self, consumer: _Optional[str] = ..., gap: _Optional[_Union[Gap, _Mapping]] = ...) -> None: ...

class Partitions(_message.Message):
    __slots__ = ("consumer", "count")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    count: int
    def __init__(self, consumer: _Optional[str] = ..., count: _Optional[int] = ...) -> None: ...

class ConsumersRequest(_message.Message):
    __slots__ = ("consumer", "after", "limit")
    CONSUMER_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    consumer: str
    after: str
    limit: int
    def __init__(self, consumer: _Optional[str] = ..., after: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...

class ConsumersReply(_message.Message):
    __slots__ = ("consumers", "next")
    class Position(_message.Message):
        __slots__ = ("volume", "after", "head", "lag_seconds")
        VOLUME_FIELD_NUMBER: _ClassVar[int]
        AFTER_FIELD_NUMBER: _ClassVar[int]
        HEAD_FIELD_NUMBER: _ClassVar[int]
        LAG_SECONDS_FIELD_NUMBER: _ClassVar[int]
        volume: str
        after: int
        head: int
        lag_seconds: int
        def __init__(self, volume: _Optional[str] = ..., after: _Optional[int] = ..., head: _Optional[int] = ..., lag_seconds: _Optional[int] = ...) -> None: ...
    class Consumer(_message.Message):
        __slots__ = ("name", "positions", "gaps", "unconfirmed")
        NAME_FIELD_NUMBER: _ClassVar[int]
        POSITIONS_FIELD_NUMBER: _ClassVar[int]
        GAPS_FIELD_NUMBER: _ClassVar[int]
        UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
        name: str
        positions: _containers.RepeatedCompositeFieldContainer[ConsumersReply.Position]
        gaps: _containers.RepeatedCompositeFieldContainer[Gap]
        unconfirmed: bool
        def __init__(self, name: _Optional[str] = ..., positions: _Optional[_Iterable[_Union[ConsumersReply.Position, _Mapping]]] = ..., gaps: _Optional[_Iterable[_Union[Gap, _Mapping]]] = ..., unconfirmed: bool = ...) -> None: ...
    CONSUMERS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    consumers: _containers.RepeatedCompositeFieldContainer[ConsumersReply.Consumer]
    next: str
    def __init__(self, consumers: _Optional[_Iterable[_Union[ConsumersReply.Consumer, _Mapping]]] = ..., next: _Optional[str] = ...) -> None: ...
