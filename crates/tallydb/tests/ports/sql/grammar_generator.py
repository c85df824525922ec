"""Random queries from PostgreSQL's grammar and docs/developers/sql.md alone.

This generator was written without sight of the SQL engine, its bugs or the other generators, so
that it does not share their blind spots. Keep it so: a shape that is refused may be made rarer, but
should stay.

Every query has exactly one right answer, as a multiset of rows. Whatever depends on order (`LIMIT`,
`DISTINCT ON`, `ROWS` frames, `lag`, `string_agg`) gets an order in which only equal rows tie. Each
relation carries an estimate of its rows, which keeps joins and correlated subqueries affordable.
"""

import random
import re
from dataclasses import dataclass, field, replace

# Each column as name:type, or name:type:domain. Columns of one domain have values in common.
TABLES = {
    "accounts": "id:num:account currency:text:currency balance:num:money available:num:money "
    "credit_limit:num:money allow_negative:bool state:text:state",
    "entries": "account:num:account payer:num:account id:text:id currency:text:currency amount:num:money "
    "balance:num:money timestamp:int:stamp time:time:time",
    "transfers": "payer:num:account id:text:id status:text:status reason:text:reason currency:text:currency "
    "amount:num:money legs:int:small metadata:text:metadata timestamp:int:stamp time:time:time "
    "declined_account:num:account reference:text:reference reverses_payer:num:account reverses_id:text:id "
    "effective_at:time:time",
    "holds": "payer:num:account id:text:id status:text:status reason:text:reason currency:text:currency "
    "amount:num:money captured:num:money legs:int:small timestamp:int:stamp time:time:time ended:time:time",
}
KEYS = {"accounts": ["id"], "transfers": ["payer", "id"], "holds": ["payer", "id"]}
# `dec` is a numeric with a fraction. It is never made text, since trailing zeros may differ.
SQL_TYPES = {"int": "bigint", "num": "numeric", "dec": "numeric", "text": "text", "bool": "boolean",
             "time": "timestamptz", "date": "date"}
ANY_TYPE = ["int", "int", "num", "num", "num", "text", "text", "bool", "time", "date", "dec"]
NUMBERS = ("int", "num", "dec")
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
MOST_PAIRS = 60_000
# Becomes IS TRUE for PostgreSQL alone. After `WHERE x = 1`, version 15 takes x for a constant and does
# not sort by it, even where a grouping set has made it NULL.
OPAQUE = "/***/"
# Becomes OFFSET 0 for PostgreSQL alone, which would confuse two columns of a subquery that have one source.
FENCE = "/**/"


@dataclass
class Value:
    sql: str
    type: str
    domain: str = None
    unique: bool = False


@dataclass
class Relation:
    """A query, or an item of FROM. No two rows agree on all of `key`, if there is one."""

    sql: str
    columns: list
    rows: int
    key: list = field(default_factory=list)
    ordered: bool = False


def columns_of(table, with_clock):
    """Without the clock, only those that do not depend on when, or in which order, transfers commit."""
    columns = [Value(*column.split(":")) for column in TABLES[table].split()]
    steady = [c for c in columns if c.domain not in ("stamp", "time") and (table, c.sql) != ("entries", "balance")]
    return columns if with_clock else steady


def quote(text):
    return "'" + text.replace("'", "''") + "'"


class Generator:
    """`sizes` gives each table's rows, and `samples` some values of each domain, as text."""

    def __init__(self, seed, sizes, samples):
        self.random = random.Random(f"grammar {seed}")
        self.pick = self.random.choice
        self.sizes, self.samples = sizes, samples
        self.names = 0
        self.ctes = []
        self.parameters = []
        self.parameterised = self.chance(0.15)

    def chance(self, probability):
        return self.random.random() < probability

    def one(self, *makers):
        return self.pick(makers)()

    def some(self, items, most):
        return self.random.sample(items, self.random.randint(1, min(most, len(items))))

    def name(self, prefix):
        self.names += 1
        return f"{prefix}{self.names}"

    # Expressions

    def constant(self, type, domain=None):
        if self.chance(0.04):
            return self.pick(["NULL::{}", "CAST(NULL AS {})"]).format(SQL_TYPES[type])
        if type == "bool":
            return self.pick(["true", "false"])
        if type in ("time", "date"):
            domain = "time"
        if self.samples.get(domain) and self.chance(0.9):
            text = self.pick(self.samples[domain])
            text = text[:10] if type == "date" else text
        else:
            text = self.pick({
                "int": ["0", "1", "1", "2", "3", "5", "10", "-1", "100"],
                "num": ["0", "1", "2", "7", "-3", "50", "1000"],
                "dec": ["0.5", "1.5", "2.25", "-0.75", "10.0"],
                "text": ["", "a", "USD", "1", "e", "-", "é", "A b"],
                "time": ["2027-01-01 00:00:00+00", "2024-02-29 23:30:00-05"],
                "date": ["2027-01-01", "2024-02-29"],
            }[type])
        if self.parameterised and self.chance(0.4):
            self.parameters.append(text)
            return f"${len(self.parameters)}::{SQL_TYPES[type]}"
        if type == "text":
            return quote(text) + self.pick(["", "", "::text"])
        if type in ("time", "date"):
            return f"{SQL_TYPES[type]} {quote(text)}"
        return f"({text})" if text.startswith("-") else text

    def column(self, scope, *types):
        fitting = [c for c in scope if c.type in types]
        return self.pick(fitting) if fitting else None

    def value(self, scope, depth=1, type=None):
        if type is None and self.chance(0.65):
            return self.pick(scope)
        type = type or self.pick(ANY_TYPE)
        column = self.column(scope, type)
        if column and self.chance(0.5):
            return column
        return Value(self.expression(scope, type, depth), type)

    def expression(self, scope, type, depth):
        if depth <= 0 or self.chance(0.15):
            column = self.column(scope, type)
            return column.sql if column and self.chance(0.85) else self.constant(type)
        if type == "bool" and self.chance(0.85):
            return self.condition(scope, depth - 1)

        def of(other=type):
            return self.expression(scope, other, depth - 1)

        if self.chance(0.3) or type == "bool":
            return self.conditional(scope, of, depth - 1)
        return getattr(self, "make_" + type)(of)

    def conditional(self, scope, of, depth):
        subject = self.pick(scope)
        like = lambda: self.constant(subject.type, subject.domain)
        return self.one(
            lambda: f"coalesce({of()}, {of()})",
            lambda: f"nullif({of()}, {of()})",
            lambda: f"{self.pick(['greatest', 'least'])}({of()}, {of()})",
            lambda: f"CASE WHEN {self.condition(scope, depth)} THEN {of()} END",
            lambda: f"CASE WHEN {self.condition(scope, depth)} THEN {of()} ELSE {of()} END",
            lambda: f"CASE {subject.sql} WHEN {like()} THEN {of()} WHEN {like()} THEN {of()} ELSE {of()} END",
        )

    def make_int(self, of):
        return self.one(
            lambda: f"({of()} {self.pick('+-')} {of()})",
            lambda: f"({of()} {self.pick('/%%')} {self.pick(['2', '3', '7', '(-4)'])})",
            lambda: f"({of()} % 100 * {self.pick(['0', '1', '3'])})",
            lambda: f"{self.pick(['abs', '-'])}({of()})",
            lambda: f"{self.pick(['length', 'octet_length'])}({of('text')})",
            lambda: f"position({of('text')} IN {of('text')})",
            lambda: f"({of(self.pick(['num', 'dec']))} % 1000)::{self.pick(['bigint', 'integer'])}",
            lambda: f"({of('bool')})::integer",
            lambda: f"({of('date')} - {of('date')})",
        )

    def make_num(self, of):
        part = self.pick("year month day hour minute dow doy week quarter isodow".split())
        return self.one(
            lambda: f"({of()} {self.pick('+-')} {of(self.pick(['num', 'int']))})",
            lambda: f"({of()} * {self.pick(['0', '1', '2', '(-1)'])})",
            lambda: f"({of()} % {self.pick(['2', '3', '10'])})",
            lambda: f"{self.pick(['mod', 'div'])}({of()}, {self.pick(['3', '10', '-7'])})",
            lambda: f"{self.pick(['abs', '-'])}({of()})",
            lambda: f"{self.pick(['sign', 'round', 'trunc', 'ceil', 'floor'])}(({of('dec')})::numeric)",
            lambda: f"round(({of()})::numeric, -1)",
            lambda: f"({of('int')})::numeric",
            lambda: f"extract({part} FROM {of('time')})",
        )

    def make_dec(self, of):
        return self.one(
            lambda: f"({of('num')} * {self.pick(['0.5', '0.01', '1.25'])})",
            lambda: f"({of()} {self.pick('+-')} {of(self.pick(NUMBERS))})",
            lambda: f"round(({of('num')})::numeric / {self.pick(['3', '7', '100'])}, 2)",
            lambda: f"{self.pick(['round', 'trunc'])}(({of()})::numeric, 1)",
            lambda: f"extract(epoch FROM {of('time')} - {of('time')})",
        )

    def make_text(self, of):
        count = self.pick(["0", "1", "2", "3", "-1", "8"])
        template = self.pick(["YYYY-MM-DD", "HH24:MI:SS", "Dy DD Mon", "IYYY-IW", "SS.MS", "FMMonth Q"])
        return self.one(
            lambda: f"({of()} || {of()})",
            lambda: f"concat({of()}, {of(self.pick(['text', 'int', 'num']))})",
            lambda: f"{self.pick(['reverse', 'trim'])}({of()})",
            lambda: f"{self.pick(['lower', 'upper'])}(replace({of()}, 'é', 'e'))",
            lambda: f"{self.pick(['left', 'right'])}({of()}, {count})",
            lambda: f"substring({of()} FROM {count} FOR 3)",
            lambda: f"replace({of()}, {of()}, 'x')",
            lambda: f"split_part({of()}, {self.pick([quote('-'), quote('e')])}, {self.pick(['1', '2', '-1'])})",
            lambda: f"{self.pick(['lpad', 'rpad'])}({of()}, {count}, '*')",
            lambda: f"({of(self.pick(['int', 'num', 'bool', 'date']))})::text",
            lambda: f"to_char({of('time')}, '{template}')",
        )

    def make_time(self, of):
        span = self.pick(["1 day", "1 month", "90 minutes", "1 second", "1 year 2 days", "-00:00:00.5"])
        zone = self.pick(["UTC", "America/New_York", "Asia/Kolkata"])
        return self.one(
            lambda: f"({of()} {self.pick('+-')} interval '{span}')",
            lambda: f"date_trunc('{self.pick(['second', 'minute', 'day', 'week', 'month'])}', {of()})",
            lambda: f"date_bin('2 seconds', {of()}, timestamptz '2001-01-01 00:00:00+00')",
            lambda: f"(({of()} AT TIME ZONE '{zone}') AT TIME ZONE 'Europe/Paris')",
            lambda: f"({of('date')})::timestamptz",
        )

    def make_date(self, of):
        return self.one(
            lambda: f"({of('time')})::date",
            lambda: f"({of('time')} AT TIME ZONE 'Pacific/Auckland')::date",
            lambda: f"({of()} {self.pick('+-')} ({of('int')} % 40)::integer)",
        )

    def partner(self, scope, value):
        """A column that may well equal `value`, or else one that can be compared with it."""
        others = [c for c in scope if c.sql != value.sql]
        alike = [c for c in others if value.domain and c.domain == value.domain]
        if alike and self.chance(0.85):
            return self.pick(alike)
        return self.column(others, *(NUMBERS if value.type in NUMBERS else [value.type]))

    def condition(self, scope, depth):
        if depth > 0 and self.chance(0.55):
            part = lambda: self.condition(scope, depth - 1)
            return self.one(
                lambda: f"({part()} AND {part()})",
                lambda: f"({part()} OR {part()})",
                lambda: f"({part()} OR {part()})",
                lambda: f"(NOT {part()})",
                lambda: f"({part()} IS {self.pick(['', 'NOT '])}{self.pick(['TRUE', 'FALSE'] * 8 + ['UNKNOWN'])})",
                lambda: "(({0} AND {1}) OR ({0} AND {2}))".format(part(), part(), part()),
                lambda: "({0} {1} NOT {0})".format(part(), self.pick(["AND", "OR"])),
            )
        subject = self.value(scope, depth)
        it, negated = subject.sql, self.pick(["", "", "NOT "])
        like = lambda: self.constant(subject.type, subject.domain)
        several = lambda: ", ".join(like() for _ in range(self.pick([1, 2, 3, 6])))
        partner = self.partner(scope, subject)
        other = lambda: partner.sql if partner and self.chance(0.7) else like()
        if subject.type == "text" and self.chance(0.25):
            pattern = self.pick(["%1%", "U%", "%e_", "_%", "%", "", "%D", "c%d"])
            return f"({it} {negated}{self.pick(['LIKE', 'ILIKE'])} '{pattern}')"
        if subject.type == "bool" and self.chance(0.5):
            return f"({it})"
        return self.one(
            lambda: f"({it} {self.pick(COMPARISONS)} {like()})",
            lambda: f"({like()} {self.pick(COMPARISONS[2:])} {it})",
            lambda: f"({it} {self.pick(COMPARISONS)} {other()})",
            lambda: f"({it} IS {self.pick(['', 'NOT '])}NULL)",
            lambda: f"({it} IS {negated}DISTINCT FROM {other()})",
            lambda: f"({it} {negated}BETWEEN {like()} AND {other()})",
            lambda: f"({it} {negated}IN ({several()}))",
            lambda: f"({it} {negated}IN ({other()}, {like()}))",
            lambda: f"({it} {self.pick(['= ANY', '<> ALL'])} (ARRAY[{several()}]))",
        )

    def direction(self):
        return self.pick(["", "", " ASC", " DESC", " DESC"]) + self.pick(["", "", "", " NULLS FIRST", " NULLS LAST"])

    def order(self, keys):
        return ", ".join(key + self.direction() for key in keys)

    def varying(self, scope):
        """A value that names a column, since a bare constant in ORDER BY or GROUP BY is a position."""
        value = self.value(scope)
        return value if any(c.sql in value.sql for c in scope) else self.pick(scope)

    def aggregate(self, scope, window=False):
        value = self.varying(scope)
        distinct = "DISTINCT " if not window and self.chance(0.2) else ""
        makers = [Value("count(*)", "int", "small"), Value(f"count({distinct}{value.sql})", "int", "small")]
        if value.type == "bool":
            makers += [Value(f"{self.pick(['bool_and', 'bool_or'])}({distinct}{value.sql})", "bool")] * 3
        else:
            makers += [Value(f"{self.pick(['min', 'max'])}({distinct}{value.sql})", value.type, value.domain)] * 2
        if value.type in NUMBERS:
            makers += [Value(f"sum({distinct}{value.sql})", "dec" if value.type == "dec" else "num")] * 3
            if value.domain in ("money", "small"):
                makers.append(Value(f"avg({distinct}{value.sql})", "dec"))
        if value.type == "text" and not window:
            makers.append(Value(f"string_agg({distinct}{value.sql}, ',' ORDER BY {self.order([value.sql])})", "text"))
        made = self.pick(makers)
        if self.chance(0.15):
            made = replace(made, sql=f"{made.sql} FILTER (WHERE {self.condition(scope, 0)})")
        return made

    def rounded(self, value):
        return replace(value, sql=f"round({value.sql}, 3)") if value.sql.startswith("avg(") else value

    def frame(self, unit, short):
        bounds = ["UNBOUNDED PRECEDING", "3 PRECEDING", "1 PRECEDING", "CURRENT ROW", "0 FOLLOWING", "2 FOLLOWING",
                  "UNBOUNDED FOLLOWING"]
        if unit == "RANGE":
            bounds = bounds[::3]
        if short:
            bounds = bounds[:-1]
        start = self.random.randrange(len(bounds) - 1)
        end = self.random.randrange(max(start, 1), len(bounds))
        if bounds[end] == "CURRENT ROW" and self.chance(0.4):
            return f" {unit} {bounds[start]}"
        return f" {unit} BETWEEN {bounds[start]} AND {bounds[end]}"

    def window(self, scope, total, rows):
        """`total` orders the rows fully. Without it, only functions that treat ties alike are used."""
        partition = [self.varying(scope).sql for _ in range(self.pick([0, 1, 1, 2]))]
        keys = [self.varying(scope).sql for _ in range(self.pick([0, 1, 1, 2]))] + (total or [])
        over = f"PARTITION BY {', '.join(partition)}" if partition else ""
        over += f" ORDER BY {self.order(keys)}" if keys else ""
        units = ["RANGE"] + ["GROUPS"] * bool(keys) + ["ROWS"] * 3 * bool(total)
        frame = self.frame(self.pick(units), rows > 1000) if self.chance(0.55) else ""
        value = self.pick(scope)
        like = lambda sql: Value(sql, value.type, value.domain)
        makers = [lambda: self.aggregate(scope, window=True)] * 4
        makers.append(lambda: Value(self.pick(["rank()", "dense_rank()"]), "int", "small"))
        if total:
            shift = self.pick(["lag", "lead"])
            makers += [
                lambda: Value(self.pick(["row_number()", "row_number()", "ntile(3)", "ntile(50)"]), "int", "small"),
                lambda: like(f"{shift}({value.sql}{self.pick(['', ', 2', ', 0', ', -1'])})"),
                lambda: like(f"{shift}({value.sql}, 1, {self.constant(value.type)})"),
                lambda: like(f"{self.pick(['first_value', 'last_value'])}({value.sql})"),
                lambda: like(f"nth_value({value.sql}, {self.pick('123')})"),
            ]
        if self.chance(0.04):
            return Value(f"floor({self.pick(['percent_rank', 'cume_dist'])}() OVER ({over}) * 64)::bigint", "int")
        call = self.one(*makers)
        return self.rounded(replace(call, sql=f"{call.sql} OVER ({over}{frame})"))

    # Subqueries in expressions

    def inner(self, outer, depth):
        """The FROM and WHERE of a subquery, which may refer to `outer`."""
        correlated = self.chance(0.65)
        source = self.source(depth - 1, MOST_PAIRS // max(outer.rows, 1) if correlated else None)
        terms = []
        if correlated:
            terms.append(self.link(outer.columns, source.columns))
            if self.chance(0.25):
                terms.append(self.one(lambda: self.link(outer.columns, source.columns),
                                      lambda: self.condition(outer.columns, 0),
                                      lambda: self.condition(outer.columns + source.columns, 1)))
        if self.chance(0.5):
            terms.append(self.condition(source.columns, 1))
        if depth > 1 and self.chance(0.15):
            terms.append(self.subquery_condition(replace(source, rows=source.rows * outer.rows), depth - 1))
        glue = " OR " if self.chance(0.08) else " AND "
        return source.columns, f"FROM {source.sql}" + (f" WHERE {glue.join(terms)}" if terms else "")

    def scalar(self, outer, depth):
        scope, rest = self.inner(outer, depth)
        if self.chance(0.12):
            value = self.pick(scope)
            return replace(value, sql=f"(SELECT {value.sql} {rest} ORDER BY 1{self.direction()} LIMIT 1)", unique=False)
        value = self.rounded(self.aggregate(scope))
        if self.chance(0.3):
            value = self.value([value], 1, value.type)
            if not any(call in value.sql for call in ("count(", "sum(", "min(", "max(", "avg(", "bool_", "_agg(")):
                value = Value("count(*) + 1", "int")
        if self.chance(0.12):
            rest += f" HAVING {self.condition([self.rounded(self.aggregate(scope))], 0)}"
        return replace(value, sql=f"(SELECT {value.sql} {rest})")

    def subquery_condition(self, outer, depth):
        negated = self.pick(["", "NOT "])
        kind = self.pick(["exists", "exists", "in", "in", "scalar"])
        if kind == "scalar":
            value = self.scalar(outer, depth)
            return self.link(outer.columns, [value]) if self.chance(0.6) else self.condition([value], 0)
        scope, rest = self.inner(outer, depth)
        value = self.varying(scope)
        if self.chance(0.15):
            rest += f" GROUP BY {value.sql}" + self.pick(["", " HAVING count(*) > 1"])
        elif self.chance(0.1):
            value = self.rounded(self.aggregate(scope))
        if self.chance(0.12):
            rest += f" ORDER BY 1{self.direction()}{self.limit()}"
        subquery = f"(SELECT {self.pick(['', '', '', 'DISTINCT '])}{value.sql} {rest})"
        if kind == "exists":
            return f"({negated}EXISTS {subquery})"
        partner = self.partner(outer.columns, value)
        left = partner.sql if partner and self.chance(0.93) else self.constant(value.type, value.domain)
        if self.chance(0.04):
            return f"({left} {self.pick(COMPARISONS)} {self.pick(['ANY', 'ALL'])} {subquery})"
        return f"({left} {negated}IN {subquery})"

    def link(self, left, right):
        """A comparison between two scopes."""
        shared = [c for c in right if c.domain and any(c.domain == d.domain for d in left)]
        mine = self.pick(shared if shared and self.chance(0.85) else right)
        theirs = self.partner(left, mine)
        if not theirs:
            return self.condition(left + right, 1)
        if self.chance(0.12):
            theirs = self.value([theirs], 1, theirs.type)
        operator = self.pick(["="] * 12 + COMPARISONS + ["IS NOT DISTINCT FROM"] * 2 + ["IS DISTINCT FROM"])
        sides = self.random.sample([mine.sql, theirs.sql], 2)
        return f"({sides[0]} {operator} {sides[1]})"

    # FROM

    def aliased(self, sql, relation, rename=False):
        alias = self.name("t")
        names = [c.sql for c in relation.columns]
        if rename:
            names = self.random.sample([f"c{i}" for i in range(len(names))], len(names))
        columns = [replace(c, sql=f"{alias}.{name}") for c, name in zip(relation.columns, names)]
        key = [new.sql for old, new in zip(relation.columns, columns) if old.sql in relation.key]
        listed = f"({', '.join(names)})" if rename else ""
        return Relation(f"{sql} {self.pick(['', 'AS '])}{alias}{listed}", columns, relation.rows, key)

    def table(self):
        name = self.pick(["accounts"] * 4 + ["transfers", "transfers", "entries", "entries", "holds"])
        key = KEYS.get(name, [])
        columns = [replace(c, unique=[c.sql] == key) for c in columns_of(name, "time" in self.samples)]
        return self.aliased(name, Relation(name, columns, self.sizes[name], key))

    def spelt_out(self):
        if self.chance(0.4):
            start, count, step = self.pick([-2, 0, 1]), self.pick([0, 1, 5, 12, 40]), self.pick([1, 1, 3])
            series = f"generate_series({start}, {start + (count - 1) * step}, {step})"
            return self.aliased(series, Relation("", [Value("c0", "int", "small", True)], count, ["c0"]), True)
        kinds = [("num", "account"), ("int", "small"), ("text", "currency"), ("num", "money"), ("bool", None)]
        columns = [Value(f"c{i}", *kind) for i, kind in enumerate(self.some(kinds, 3))]
        cell = lambda c: f"NULL::{SQL_TYPES[c.type]}" if self.chance(0.15) else self.constant(c.type, c.domain)
        rows = [f"({', '.join(cell(c) for c in columns)})" for _ in range(self.random.randint(1, 6))]
        return self.aliased(f"(VALUES {', '.join(rows)})", Relation("", columns, len(rows)), True)

    def source(self, depth, most=None):
        """An item of FROM, of about `most` rows at most."""
        if self.ctes and self.chance(0.45):
            cte = self.pick(self.ctes)
            made = self.aliased(cte.sql, cte)
        elif depth > 0 and self.chance(0.55):
            query = self.query(depth - 1)
            made = self.aliased(f"({query.sql})", query, self.chance(0.15))
        elif depth > 0 and self.chance(0.4):
            made = self.join(depth - 1)
            made.sql = f"({made.sql})"
        else:
            made = self.spelt_out() if self.chance(0.12) else self.table()
        return made if most is None or made.rows <= max(most, 3) else self.shrunk(made, max(most, 3))

    def shrunk(self, source, most):
        query = self.projected(source, self.some(source.columns, 5), f"FROM {source.sql}")
        rows = min(most, self.pick([3, 10, 40, 200]))
        query.sql += f" ORDER BY {self.positions(query)} LIMIT {rows}{self.pick(['', '', ' OFFSET 2'])}"
        query.rows = rows
        return self.aliased(f"({query.sql})", query)

    def join(self, depth):
        left = self.join(depth - 1) if depth > 0 and self.chance(0.3) else self.source(depth)
        keyed = self.chance(0.5)
        right = self.source(depth, None if keyed else MOST_PAIRS // max(left.rows, 1))
        kind = self.pick(["JOIN", "INNER JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        on = self.keyed(left, right) or self.keyed(right, left) if keyed else None
        if on:
            rows = left.rows + right.rows
        else:
            if left.rows * right.rows > MOST_PAIRS:
                right = self.shrunk(right, max(MOST_PAIRS // left.rows, 2))
            rows = max(left.rows * right.rows // 3, left.rows + right.rows)
            on = self.link(left.columns, right.columns)
            if kind == "FULL JOIN" and " = " not in on:
                kind = "LEFT JOIN"
        columns = [replace(c, unique=False) for c in left.columns + right.columns]
        if not keyed and self.chance(0.1):
            return Relation(f"{left.sql} CROSS JOIN {right.sql}", columns, left.rows * right.rows)
        if self.chance(0.4):
            glue = "OR" if not keyed and kind != "FULL JOIN" and self.chance(0.25) else "AND"
            on += f" {glue} {self.condition(self.pick([left.columns, right.columns, columns]), 1)}"
        return Relation(f"{left.sql} {kind} {right.sql} ON {on}", columns, rows)

    def keyed(self, left, right):
        """Equates the whole key of `right` with columns of `left`, so that the join does not grow."""
        terms = []
        for column in (c for c in right.columns if c.sql in right.key):
            alike = [c for c in left.columns if c.domain and c.domain == column.domain]
            if not alike:
                return None
            terms.append(f"{self.pick(alike).sql} = {column.sql}")
        return " AND ".join(terms)

    # Queries

    def projected(self, source, values, rest, prefix=""):
        # The same few names at every level, and some that a table has too, so that scopes shadow each other.
        names = [f"c{i}" for i in range(len(values))]
        if self.chance(0.2):
            names[self.random.randrange(len(names))] = self.pick(["id", "amount", "payer", "balance", "currency"])
        columns = [replace(value, sql=name) for value, name in zip(values, names)]
        named = {value.sql: name for value, name in zip(values, names)}
        key = [named[k] for k in source.key] if all(k in named for k in source.key) else []
        listed = ", ".join(f"{value.sql} AS {name}" for value, name in zip(values, names))
        return Relation(f"SELECT {prefix}{listed} {rest}", columns, source.rows, key)

    def grouped(self, source):
        """The clause, and what the groups offer to the rest of the query."""
        keys = list({v.sql: v for v in (self.varying(source.columns) for _ in range(self.pick([0, 1, 1, 2, 3])))}.values())
        names = [key.sql for key in keys]
        offered = [replace(key, unique=False) for key in keys]
        offered += [self.rounded(self.aggregate(source.columns)) for _ in range(self.pick([1, 1, 2, 3]))]
        if not keys:
            return self.pick(["", "", " HAVING count(*) >= 0"]), Relation("", offered, 1)
        rows = source.rows
        if all(key.domain in ("currency", "status", "state", "reason") or key.type == "bool" for key in keys):
            rows = min(rows, 5 ** len(keys))
        if self.chance(0.72):
            return f" GROUP BY {', '.join(names)}", Relation("", offered, rows, names)
        sets = [names] + [self.random.sample(names, self.random.randint(0, len(names))) for _ in range(2)]
        clause = self.pick([
            f"ROLLUP ({', '.join(names)})",
            f"CUBE ({', '.join(names)})",
            f"GROUPING SETS ({', '.join('(' + ', '.join(s) + ')' for s in sets)})",
            f"{names[0]}, ROLLUP ({', '.join(names[1:] or names)})",
        ])
        if self.chance(0.3):
            offered.append(Value(f"grouping({', '.join(self.some(names, 2))})", "int", "small"))
        return f" GROUP BY {clause}", Relation("", offered, rows * 3)

    def select(self, depth, types=None):
        source = self.join(depth) if self.chance(0.35) else self.source(depth)
        terms = [self.condition(source.columns, self.pick([0, 0, 1, 2]))] if self.chance(0.5) else []
        if depth > 0 and self.chance(0.3):
            terms.append(self.subquery_condition(source, depth))
            if self.chance(0.15):
                terms.append(self.subquery_condition(source, depth))
        glue = " OR " if self.chance(0.15) else " AND "
        rest = f"FROM {source.sql}"
        where = f" WHERE {glue.join(terms)}" if terms else ""
        grouped = self.chance(0.35)
        if grouped:
            clause, source = self.grouped(source)
            if terms and any(sets in clause for sets in ("ROLLUP", "CUBE", "SETS")):
                where = f" WHERE ({glue.join(terms)}) {OPAQUE}"
            where += clause
            if "HAVING" not in clause and self.chance(0.3):
                where += f" HAVING {self.condition(source.columns, 1)}"
        rest += where
        scope = source.columns
        values = [self.value(scope, self.pick([1, 1, 2])) for _ in range(self.random.randint(1, 3))]
        if grouped:
            values = values[:self.pick([0, 1])] + (scope if self.chance(0.6) else [scope[-1]])
        if self.chance(0.22):
            # Rows without a key may be equal. One function can number them, but two might disagree.
            total = source.key or [c.sql for c in (scope if grouped else self.some(scope, 4))]
            if not source.key and not grouped:
                scope = [c for c in scope if c.sql in total]
                values = self.some(scope, 3)
            for index in range(self.pick([1, 1, 2, 3])):
                exact = (source.key or index == 0) and self.chance(0.7)
                values = values + [self.window(scope, total if exact else None, source.rows)]
        elif depth > 0 and not grouped and self.chance(0.15):
            values.append(self.scalar(source, depth) if self.chance(0.8) else
                          Value(self.subquery_condition(source, depth), "bool"))
        if types:
            values = [self.fitted(values, type) for type in types]
        return self.distinct(source, values, rest)

    def fitted(self, values, type):
        value = self.column(values, type, *(["int"] if type == "num" else []))
        return value or Value(f"({self.constant(type)})::{SQL_TYPES[type]}", type)

    def distinct(self, source, values, rest):
        if self.chance(0.12):
            query = self.projected(source, values, rest, "DISTINCT ")
            return replace(query, key=[c.sql for c in query.columns])
        on = [v.sql for v in values if any(c.sql == v.sql for c in source.columns)]
        if on and self.chance(0.08):
            on = self.some(sorted(set(on)), 2)
            query = self.projected(source, values, rest, f"DISTINCT ON ({', '.join(on)}) ")
            query.sql = f"({query.sql} ORDER BY {self.order(on)}, {self.positions(query)})"
            return query
        return self.projected(source, values, rest)

    def positions(self, query):
        keys = [self.pick([str(i + 1), c.sql]) for i, c in enumerate(query.columns)]
        self.random.shuffle(keys)
        return self.order(keys)

    def limit(self):
        count, skip = self.pick([0, 1, 2, 5, 5, 20, 20, 300, 300, 9000]), self.pick([0, 1, 1, 1, 2, 3, 10, 500])
        if self.parameterised and self.chance(0.3):
            self.parameters.append(str(count))
            return f" LIMIT ${len(self.parameters)}::bigint"
        if self.chance(0.01):
            return f" OFFSET {skip} ROWS FETCH FIRST {count} ROWS ONLY"
        return self.pick([f" LIMIT {count}"] * 5 + [f" LIMIT {count} OFFSET {skip}"] * 3 + [
            f" OFFSET {skip}", f" LIMIT ALL OFFSET {skip}"])

    def combined(self, depth):
        query = self.select(depth)
        types = [c.type for c in query.columns]
        sql, rows = query.sql, query.rows
        for _ in range(self.pick([1, 1, 1, 2, 3])):
            other = self.select(max(depth - 1, 0), types)
            if self.chance(0.2) and not other.sql.startswith("("):
                other.sql = f"({other.sql} ORDER BY {self.positions(other)}{self.limit()})"
            operator = self.pick(["UNION ALL"] * 3 + ["UNION", "UNION", "EXCEPT", "EXCEPT", "INTERSECT"])
            sql = f"({sql})" if self.chance(0.2) else sql
            sql, rows = f"{sql} {operator} {other.sql}", rows + other.rows
        return Relation(sql, [replace(c, unique=False) for c in query.columns], rows)

    def query(self, depth, top=False):
        outer, prefix = list(self.ctes), []
        while depth > 0 and len(prefix) < 3 and self.chance(0.2):
            cte, name = self.query(depth - 1), self.name("w")
            prefix.append(f"{name} AS ({cte.sql})")
            self.ctes.append(replace(cte, sql=name))
        combined = self.chance(0.15)
        query = self.combined(depth) if combined else self.select(depth)
        if not combined and query.sql.startswith("("):
            query.sql = query.sql[1:-1]
            query.sql += self.limit() if self.chance(0.3) else ""
            query.ordered = True
        elif self.chance(0.55 if top else 0.25) or (top and query.rows > 3000 and self.chance(0.7)):
            query.sql += f" ORDER BY {self.positions(query)}" + (self.limit() if self.chance(0.7) else "")
            query.ordered = True
        if not top and not re.search(r"(LIMIT|OFFSET) [$\w:]+$|ROWS ONLY$", query.sql):
            query.sql += f" {FENCE}"
        self.ctes = outer
        if prefix:
            query.sql = f"WITH {', '.join(prefix)} {query.sql}"
        return query


def generate(sizes, samples, seed):
    """A query, its parameters, and whether it fixes the order of its rows."""
    generator = Generator(seed, sizes, samples)
    query = generator.query(generator.pick([0, 1, 1, 1, 2, 2]), top=True)
    if not re.search("ROLLUP|CUBE|SETS", query.sql):
        query.sql = query.sql.replace(f" {FENCE}", "")
    # Some parameters went into parts that were thrown away.
    used = {f"p{number}": generator.parameters[int(number) - 1] for number in re.findall(r"\$(\d+)", query.sql)}
    sql = re.sub(r"\$(\d+)", r"%(p\1)s", query.sql.replace("%", "%%")) if used else query.sql
    return sql, used, query.ordered
