"""The Django backend's SQL gives what Python gives, also where Django's own tests do not look."""

import operator
import os
import random
import statistics
import time
from contextlib import closing, suppress
from datetime import date, datetime, timedelta, timezone
from zoneinfo import ZoneInfo, available_timezones

import django
import pytest
from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
from django.db import (
    IntegrityError,
    NotSupportedError,
    OperationalError,
    connection,
    models,
    transaction,
)
from django.db.models import Count, F, Max, StdDev, Value, Variance, Window, functions
from django.db.utils import ConnectionHandler
from interrupts import end_what_is_open, interrupts

from fencepost import dbapi

settings.configure(DATABASES={"default": {"ENGINE": "fencepost.django"}}, USE_TZ=True)
django.setup()

UTC = timezone.utc
# `DJANGO_ZONES=all` takes some minutes.
ZONES = ["Europe/London", "Australia/Lord_Howe", "Asia/Gaza", "Pacific/Apia", "Etc/GMT-9"]
if os.environ.get("DJANGO_ZONES") == "all":
    ZONES = sorted(available_timezones())


class Event(models.Model):
    id = models.AutoField(primary_key=True)
    at = models.DateTimeField(null=True)
    day = models.DateField(null=True)
    span = models.DurationField(null=True)
    number = models.BigIntegerField(null=True)
    text = models.TextField(null=True)
    parent = models.ForeignKey("self", models.CASCADE, null=True)

    class Meta:
        app_label = "shop"


@pytest.fixture(autouse=True)
def shop(cluster, volume):
    connection.settings_dict.update(NAME=volume, HOST=cluster.urls)
    set_stored_zone(None)
    with connection.schema_editor() as editor:
        editor.create_model(Event)
    yield
    connection.close()


def set_stored_zone(name):
    connection.settings_dict["TIME_ZONE"] = name
    for cached in "timezone", "timezone_name":
        vars(connection._connections["default"]).pop(cached, None)


def column(*expressions):
    return list(Event.objects.order_by("id").values_list(*expressions, flat=len(expressions) == 1))


def moments(zone, draw):
    """Those beside each change of clocks in some years, and others from any year."""
    found = []
    for year in *draw.sample(range(1840, 2100), 25), 1941, 2011, 2027, 2099, 2100, 2101, 2400, 9998:
        days = [datetime(year, 1, 1, tzinfo=UTC) + timedelta(days) for days in range(366)]
        for early in days:
            late, old = early + timedelta(1), early.astimezone(zone).utcoffset()
            if late.astimezone(zone).utcoffset() != old:
                while late - early > timedelta(microseconds=1):
                    middle = early + (late - early) / 2
                    is_old = middle.astimezone(zone).utcoffset() == old
                    early, late = (middle, late) if is_old else (early, middle)
                found += [early, late]
    first = datetime(2, 1, 1, tzinfo=UTC)
    return found + [first + timedelta(days=draw.uniform(0, 3_650_000)) for _ in range(200)]


@pytest.mark.parametrize(
    ("name", "stored_in"), [*((it, None) for it in ZONES), ("Europe/London", "America/New_York")]
)
def test_parts_of_a_moment_in_a_zone(name, stored_in):
    zone, stored = ZoneInfo(name), ZoneInfo(stored_in or "UTC")
    set_stored_zone(stored_in)
    given = [it.astimezone(stored).replace(fold=0) for it in moments(zone, random.Random(name))]
    Event.objects.bulk_create(Event(at=it) for it in given)
    parts = "year", "iso_year", "quarter", "week", "week_day", "iso_week_day", "hour"
    got = column(
        functions.TruncDate("at", tzinfo=zone),
        functions.TruncTime("at", tzinfo=zone),
        *(functions.Trunc("at", it, models.DateField(), tzinfo=zone) for it in ("week", "quarter")),
        *(functions.Extract("at", part, tzinfo=zone) for part in parts),
    )
    for row, at in zip(got, (it.astimezone(zone) for it in given), strict=True):
        iso_year, week, weekday = at.isocalendar()
        monday, quarter = at.date() - timedelta(weekday - 1), (at.month + 2) // 3
        starts = monday, date(at.year, 3 * quarter - 2, 1)
        numbers = at.year, iso_year, quarter, week, weekday % 7 + 1, weekday, at.hour
        assert row == (at.date(), at.time(), *starts, *numbers)


def test_arithmetic_keeps_microseconds():
    draw, middle = random.Random(1), datetime(1970, 1, 1, tzinfo=UTC)

    def span():
        digits = draw.choice([1, 6, 11, 16])
        return timedelta(microseconds=draw.randint(-(10**digits), 10**digits))

    pairs = [(middle + span(), span()) for _ in range(300)] + [(middle, timedelta(1))]
    Event.objects.bulk_create([*(Event(at=at, span=by) for at, by in pairs), Event()])
    got = column(F("at") + F("span"), F("at") - F("span") - F("span"), F("at") - middle)
    assert got == [*((at + by, at - 2 * by, at - middle) for at, by in pairs), (None,) * 3]
    at, by = pairs[-1]
    assert Event.objects.filter(at=Value(at + by) - F("span")).count() >= 1
    latest = Event.objects.aggregate(it=Max("at") + timedelta(1))["it"]
    assert latest == max(at for at, _ in pairs) + timedelta(1)


def test_a_date_moves_by_whole_days_as_in_python():
    day, spans = date(2027, 3, 28), [timedelta(hours=it) for it in (-48, -36, -5, 0, 5, 13, 36)]
    Event.objects.bulk_create(Event(day=day, span=by) for by in spans)
    for sign in operator.add, operator.sub:
        Event.objects.update(day=sign(sign(Value(day), F("span")), F("span")))
        assert column("day") == [sign(sign(day, by), by) for by in spans]


def test_a_spread_keeps_its_digits_beside_a_large_mean():
    numbers = [10**12 + n for n in (1, 2, 4, 9)]
    Event.objects.bulk_create([*(Event(number=n) for n in numbers), Event()])
    got = Event.objects.aggregate(a=StdDev("number"), b=Variance("number", sample=True))
    assert got == pytest.approx(
        {"a": statistics.pstdev(numbers), "b": statistics.variance(numbers)}
    )


def test_a_spread_of_counts_or_windows_that_an_inner_query_works_out():
    Event.objects.bulk_create([Event(number=n) for n in (1, 1, 1, 2)])
    counts = Event.objects.values("number").annotate(n=Count("*"))
    assert counts.aggregate(it=StdDev("n")) == {"it": 1}
    assert counts.aggregate(it=functions.Reverse(Max(F("n") + 10))) == {"it": 31}
    places = Event.objects.annotate(n=Window(functions.RowNumber()))
    assert places.aggregate(it=Variance("n")) == {"it": 1.25}


def test_functions_of_texts_and_bits():
    Event.objects.bulk_create([Event(text="né🍵", number=5), Event(text="", number=0), Event()])
    got = column(
        functions.LPad("text", F("number"), Value("00x")),
        functions.RPad("text", 2, Value("-")),
        functions.Repeat("text", F("number")),
        functions.Reverse("text"),
        F("number").bitxor(-(2**63)),
    )
    assert got == [
        ("00né🍵", "né", "né🍵" * 5, "🍵én", 5 - 2**63),
        ("", "--", "", "", -(2**63)),
        (None,) * 5,
    ]


@pytest.mark.parametrize(
    "query",
    [
        lambda: Event.objects.filter(text__iregex="a"),
        lambda: Event.objects.values_list(functions.SHA256("text")),
        lambda: Event.objects.values_list(Window(StdDev("number"))),
        lambda: Event.objects.values_list(functions.Reverse(Window(functions.Lag("text")))),
        lambda: Event.objects.values_list(functions.Reverse(Count("*"))),
        lambda: Event.objects.values(it=StdDev(Value(1))),
    ],
)
def test_what_a_node_cannot_do_says_so(query):
    with pytest.raises(NotSupportedError, match="with the extension"):
        list(query())


def test_a_failed_migration_is_undone_and_leaves_foreign_keys_on():
    with pytest.raises(IntegrityError), connection.schema_editor():
        Event.objects.create(parent_id=99)
    assert not connection.in_atomic_block
    with pytest.raises(IntegrityError):
        Event.objects.create(parent_id=99)
    assert Event.objects.count() == 0


@pytest.mark.parametrize("step", ["ROLLBACK TO", "RELEASE"])
@pytest.mark.parametrize("goes_on", [False, True])
def test_a_block_that_is_lost_while_an_inner_one_is_undone_raises(cluster, volume, step, goes_on):
    def let_a_rival_in(execute, sql, *rest):
        # It gets the lock once this client has been silent for long enough.
        if sql.startswith(step):
            with closing(dbapi.connect(volume, cluster.urls, autocommit=True)) as rival:
                rival.execute("UPDATE shop_event SET number = 1")
        return execute(sql, *rest)

    Event.objects.create(id=1, number=0)
    wrapper = connection.execute_wrapper(let_a_rival_in)
    with wrapper, pytest.raises(OperationalError) as lost, transaction.atomic():
        Event.objects.create(number=Event.objects.get(id=1).number + 10)
        with suppress(IntegrityError), transaction.atomic():
            Event.objects.create(id=1)
        if goes_on:
            Event.objects.create(number=20)
    assert isinstance(lost.value.__cause__, dbapi.RolledBack)
    assert column("number") == [1]


def test_a_block_that_an_inner_ones_error_has_ended_raises():
    with pytest.raises(OperationalError, match="rolled back"), transaction.atomic():
        Event.objects.create(id=1)
        with suppress(IntegrityError), transaction.atomic(), connection.cursor() as cursor:
            cursor.execute("INSERT OR ROLLBACK INTO shop_event(id) VALUES (1)")
    assert Event.objects.count() == 0


def test_a_time_limit_at_any_step_of_a_commit_loses_no_later_sale(start_cluster, monkeypatch):
    def commit():
        assert interrupt(plain) == (interrupt.error is not None)
        if interrupt.error:
            raise interrupt.error

    connection.close()
    connection.settings_dict.update(HOST=(cluster := start_cluster(nodes=1, latency="0")).urls)
    with connection.schema_editor() as editor:
        editor.create_model(Event)
    plain, hooks = connection._commit, []
    for number, interrupt in enumerate(interrupts(TimeoutError), 1):
        monkeypatch.setattr(connection, "_commit", commit)
        with suppress(TimeoutError), transaction.atomic():
            transaction.on_commit(lambda it=interrupt: hooks.append(it.error))
            Event.objects.create()
        monkeypatch.undo()
        assert not connection.connection.in_transaction
        end_what_is_open(cluster, connection.settings_dict["NAME"])
        Event.objects.create(number=number)
    connection.close()
    assert (Event.objects.exclude(number=None).count(), hooks) == (number, [None])


def test_no_hook_runs_for_an_unsaved_sale_after_an_earlier_hook_has_failed(monkeypatch):
    def time_out():
        raise TimeoutError

    with pytest.raises(ZeroDivisionError), transaction.atomic():
        transaction.on_commit(lambda: 1 / 0)
        Event.objects.create(number=1)
    charged = []
    with monkeypatch.context() as patch, pytest.raises(TimeoutError), transaction.atomic():
        patch.setattr(connection, "_commit", time_out)
        transaction.on_commit(lambda: charged.append(2))
        Event.objects.create(number=2)
    with transaction.atomic():
        transaction.on_commit(lambda: charged.append(3))
        Event.objects.create(number=3)
    assert (column("number"), charged) == ([1, 3], [3])


def test_a_migration_may_load_a_fixture():
    with connection.schema_editor():
        with connection.constraint_checks_disabled():
            Event.objects.create(id=1, parent_id=2)
        Event.objects.create(id=2)
    with transaction.atomic(), connection.constraint_checks_disabled():
        Event.objects.create(id=3)
    with pytest.raises(IntegrityError):
        Event.objects.create(parent_id=99)


def other_connection(**options):
    settings = {**connection.settings_dict, "OPTIONS": options}
    return closing(ConnectionHandler({"default": settings})["default"])


@pytest.mark.parametrize(("option", "mode"), [(None, "IMMEDIATE"), ("exclusive", "IMMEDIATE")])
def test_the_mode_of_transactions_is_known_before_a_query(option, mode):
    with other_connection(transaction_mode=option) as other:
        other.get_connection_params()
        assert other.transaction_mode == mode


def test_the_shell_gets_the_past_state_and_never_writes_for_a_reader():
    def arguments(**options):
        with other_connection(**options) as other:
            return other.client.settings_to_cmd_args_env(other.settings_dict, [])[0][3:]

    assert arguments(at=7) == ["--lsn", "7"]
    assert arguments(at=datetime(2027, 1, 5, tzinfo=UTC)) == ["--time", "2027-01-05T00:00:00+00:00"]
    with pytest.raises(ImproperlyConfigured, match="READONLY"):
        arguments(transaction_mode="readonly")


def test_a_test_case_may_outlast_a_nodes_limit_for_a_transaction(sql_path):
    connection.close()
    end, count = time.monotonic() + 6, 0
    with transaction.atomic():
        while time.monotonic() < end:
            count += 1
            assert Event.objects.create().id == Event.objects.count() == count
            time.sleep(0.05)
    assert Event.objects.count() == count


@pytest.mark.parametrize(
    ("slip", "words"),
    [
        ({"NAME": "/data/db.sqlite3"}, "volume's name"),
        ({"OPTIONS": {"init_command": ""}}, "may only have"),
        ({"OPTIONS": {"transaction_mode": "fast"}}, "IMMEDIATE"),
        ({"PORT": 7400}, "no HOST"),
    ],
)
def test_a_slip_in_the_settings_is_named(slip, words):
    handler = ConnectionHandler({"default": {"ENGINE": "fencepost.django", "NAME": "a", **slip}})
    with pytest.raises(ImproperlyConfigured, match=words):
        handler["default"].connect()
