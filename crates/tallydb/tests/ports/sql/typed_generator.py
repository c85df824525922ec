"""A second source of random queries. `generator.py` varies a query's shape, and this varies its types.

A query is a pipeline of `WITH` steps. Each step has a column of every type, so any operator can be given
any type as its key, straight from any other operator. Some pipelines start with several batches of rows.
"""

import datetime
import random
from decimal import Decimal

# Each column's type, and constants of it. Doubles are multiples of 1/4, so their sums are exact in any order.
COLUMNS = {
    "i": ("integer", [0, 1, 2, 3, -2, 7]),
    "l": ("bigint", [0, 1, 3, -1, 5_000_000_000]),
    "n": ("numeric", [Decimal(it) for it in ("0", "1", "1.5", "2.25", "-0.75", "3.000")]),
    "f": ("float8", [0.0, 1.0, 0.25, -1.5, 3.0]),
    "b": ("boolean", [True, False]),
    "s": ("text", ["", "a", "B", "1", "é", "a long text, of more than twelve bytes"]),
    "d": ("date", [datetime.date(2027, 1, day) for day in (1, 2, 31)]),
    "t": ("timestamp", [datetime.datetime(2027, 1, 1, hour) for hour in (0, 6, 18)]),
    "z": ("timestamptz", [datetime.datetime(2027, 1, day, tzinfo=datetime.timezone.utc) for day in (1, 2, 3)]),
}
# The columns that can be compared with each one.
KIN = {name: family for family in ("iln", "f", "b", "s", "dtz") for name in family}
# Those that can be matched with it, in a join, a subquery or a set operation.
MATCHES = KIN | {name: name for name in "dtz"}
ALL = ", ".join(COLUMNS)
# Ways to compute a column from any row of a step.
DERIVED = {
    "i": ["-{i}", "{i} %% 3", "length({s})", "{b}::integer", "{d} - date '2027-01-01'", "round({n})::integer"],
    "l": ["{l} + {i}", "{i}::bigint", "{l} / 2"],
    "n": ["{n} + {i}", "round({n}, 1)", "{l}::numeric", "-{n}", "extract(epoch FROM {t} - timestamp '2027-01-01')"],
    "f": ["{f} + {i}", "abs({f})", "floor({f}) + 1"],
    "b": ["NOT {b}", "{b} IS NOT TRUE", "{z} - {t} > interval '1 day'", "{s} LIKE '%%a%%'"],
    "s": ["left({s}, 1)", "concat({i}, {b})", "{d}::text", "{s} || {i}", "to_char({t}, 'DD')"],
    "d": ["{t}::date", "{d} + {i} %% 2", "{z}::date"],
    "t": ["date_trunc('day', {t})", "{d} + interval '6 hours'", "{z} AT TIME ZONE 'Asia/Tokyo'"],
    "z": ["{t}::timestamptz", "{z} - interval '1 day'", "date_trunc('month', {z})"],
}
# Something for FROM, a whole number from each of its rows, and at most how many rows it has.
SOURCES = [
    ("generate_series(1, 40) g", "g", 40),
    ("generate_series(-5, 90, 7) g", "g", 40),
    ("generate_series(1, 0) g", "g", 40),
    ("accounts", "(id * 3)::integer", 40),
    ("holds", "(payer + amount * 11)::integer", 40),
    ("transfers", "coalesce(declined_account, payer + amount * 31)::integer", 2500),
    ("entries", "(account * 13 + amount)::integer", 2500),
    ("generate_series(1, 17000) g", "g", 17000),
]
SMALL = 200


class Pipeline:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick = self.random.choice
        # Each step's text, and at most how many rows it has.
        self.steps, self.sizes, self.parameters = [], [], {}

    def one_in(self, times):
        return self.random.randrange(times) == 0

    def keys(self, most=2):
        return self.random.sample(list(COLUMNS), self.random.randint(1, most))

    def parameter(self, value, kind):
        name = f"p{len(self.parameters)}"
        self.parameters[name] = value
        return f"%({name})s::{kind}"

    def constant(self, column):
        kind, values = COLUMNS[column]
        if self.one_in(12):
            return f"NULL::{kind}"
        value = self.pick(values)
        return self.parameter(value, kind) if self.one_in(4) else f"'{value}'::{kind}"

    def value(self, column, table):
        own = f"{table}.{column}"
        match self.random.randrange(14):
            case 0 | 1:
                return "(%s)" % self.pick(DERIVED[column]).format(**{it: f"{table}.{it}" for it in COLUMNS})
            case 2:
                return f"{self.pick(['coalesce', 'nullif', 'greatest', 'least'])}({own}, {self.constant(column)})"
            case 3:
                key = self.pick(list(COLUMNS))
                return f"CASE {table}.{key} WHEN {self.constant(key)} THEN {self.constant(column)} ELSE {own} END"
        return own

    def condition(self, table):
        column = self.pick(list(COLUMNS))
        value, kin, negated = self.value(column, table), self.pick(KIN[column]), self.pick(["", "NOT "])
        match self.random.randrange(8):
            case 0:
                kind, values = COLUMNS[kin]
                listed = self.random.sample(values + [None], self.random.randint(0, 3))
                return f"({value} {self.pick(['= ANY', '<> ALL'])}({self.parameter(listed, kind + '[]')}))"
            case 1:
                return f"({value} {negated}IN ({', '.join(self.constant(self.pick(KIN[column])) for _ in range(4))}))"
            case 2:
                return f"({self.condition(table)} IS {negated}{self.pick(['TRUE', 'FALSE', 'NULL'])})"
            case 3:
                return f"({negated}{table}.b OR {self.condition(table)})"
            case 4:
                return f"({value} {negated}BETWEEN {self.constant(kin)} AND {self.value(kin, table)})"
        operator = self.pick(["<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"])
        return f"({value} {operator} {self.pick([self.constant(kin), self.value(self.pick(KIN[column]), table)])})"

    def order(self, columns):
        return ", ".join(f"{it} {self.pick(['ASC', 'DESC'])} NULLS {self.pick(['FIRST', 'LAST'])}" for it in columns)

    def total_order(self, prefix="a."):
        """Rows that tie in this order are equal."""
        return self.order(prefix + it for it in self.random.sample(list(COLUMNS), len(COLUMNS)))

    def aggregate(self, column, is_window=False):
        value, other = self.value(column, "a"), self.value(self.pick(list(COLUMNS)), "a")
        distinct = "DISTINCT " if not is_window and self.one_in(3) else ""
        only = f" FILTER (WHERE {self.condition('a')})" if self.one_in(5) else ""
        calls = [f"bool_and({value})", f"bool_or({value})"] if column == "b" else [f"min({value})", f"max({distinct}{value})"]
        if column == "l":
            calls += [f"count({distinct}{other})", f"sum({distinct}a.i)", "count(*)"]
        if column == "n" or column == "f" and not is_window:
            calls += [f"sum({distinct}{value})"] * 2
        if column == "s" and not is_window and self.one_in(2):
            return f"left(string_agg({distinct}a.s, ',' ORDER BY {self.order(['a.s'])}){only}, 50)"
        return self.pick(calls) + only

    def add(self, cells, rest, size, distinct=""):
        self.steps.append(f"SELECT {distinct}{', '.join(f'{cells(it)} AS {it}' for it in COLUMNS)} {rest}")
        self.sizes.append(size)

    def earlier(self, most):
        """Another input, which may be one that is in use already."""
        if self.one_in(2) or min(self.sizes) > most:
            self.start(most)
        return self.pick([step for step, size in enumerate(self.sizes) if size <= most])

    def start(self, most):
        source, number, size = self.pick([it for it in SOURCES if it[2] <= most])

        def cell(column):
            digit = f"(x / {self.pick([1, 1, 2, 3])} %% {self.pick([2, 3, 5, 7, 9001])})"
            value = {
                "i": f"{digit} - 1",
                "l": f"{digit}::bigint",
                "n": f"{digit} * {self.pick(['0.25', '1.5', '1.000', '1::numeric'])}",
                "f": f"{digit}::float8 / 4",
                "b": f"{digit} > 0",
                "s": f"repeat('a', x %% 3 * (x %% 3) * (x %% 3) * 2) || {self.pick([digit, 'left(x::text, 0)'])}",
                "d": f"date '2027-01-01' + {digit}",
                "t": f"timestamp '2027-01-01' + {digit} * interval '6 hours'",
                "z": f"timestamptz '2027-01-01 00:00+00' + {digit} * interval '12 hours'",
            }[column]
            return value if self.one_in(3) else f"CASE WHEN x %% {self.pick([4, 5, 11])} <> 1 THEN {value} END"

        self.add(cell, f"FROM (SELECT {number} AS x FROM {source}) a", size)

    def compute(self, step, size):
        cells = lambda it: self.constant(it) if self.one_in(12) else self.condition("a") if it == "b" else self.value(it, "a")
        self.add(cells, f"FROM w{step} a" + (f" WHERE {self.condition('a')}" if self.one_in(2) else ""), size)

    def group(self, step, size):
        keys = self.keys(3)
        named = [f"a.{it}" for it in keys]
        sets = [", ".join(self.random.sample(named, self.random.randint(0, len(named)))) for _ in range(2)]
        by = self.pick([", ".join(named)] * 4 + [
            f"ROLLUP ({', '.join(named)})",
            f"{named[0]}, CUBE ({', '.join(named[1:] or named)})",
            f"GROUPING SETS (({', '.join(named)}), ({sets[0]}), ({sets[1]}))",
        ])

        def cell(column):
            if column in keys:
                return f"a.{column}"
            if column == "i" and "(" in by and self.one_in(2):
                return f"grouping({', '.join(self.random.sample(named, self.random.randint(1, len(named))))})"
            return self.aggregate(column)

        having = f" HAVING {self.aggregate('b')} IS NOT FALSE" if self.one_in(6) else ""
        self.add(cell, f"FROM w{step} a GROUP BY {by}{having}", size * 4 + 2 if "(" in by else size)

    def window(self, step, size):
        partition = f"PARTITION BY {', '.join(self.value(it, 'a') for it in self.keys())}" if not self.one_in(3) else ""
        chosen, total_order = self.keys(3), self.total_order()

        def cell(column):
            if column not in chosen:
                return f"a.{column}"
            peers = f"{partition} ORDER BY {self.order(self.value(it, 'a') for it in self.keys())}"
            frames = ["RANGE UNBOUNDED PRECEDING", "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"]
            if size <= 2500:
                frames += ["RANGE CURRENT ROW", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]
                frames += ["GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING", "GROUPS BETWEEN 1 FOLLOWING AND 3 FOLLOWING"]
            calls = [f"{self.aggregate(column, is_window=True)} OVER ({peers} {self.pick(frames)})"] * 2
            # Only one, since equal rows may be in another order for each window.
            if column == chosen[0]:
                ordered = f"{partition} ORDER BY {total_order}"
                shift = f"{self.pick(['lag', 'lead'])}(a.{column}, {self.pick([1, 2, -1, 9000])}, {self.constant(column)})"
                end = self.pick([f"first_value(a.{column})", f"last_value(a.{column})", f"nth_value(a.{column}, 3)"])
                moving = self.pick([end, self.aggregate(column, is_window=True)])
                calls += [f"{shift} OVER ({ordered})", f"{moving} OVER ({ordered} ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING)"]
            if column == "l":
                calls += [f"{self.pick(['rank', 'dense_rank'])}() OVER ({peers})"]
            if column == "f":
                calls += [f"floor({self.pick(['percent_rank', 'cume_dist'])}() OVER ({peers}) * 8)"]
            return self.pick(calls)

        self.add(cell, f"FROM w{step} a", size)

    def join(self, step, size):
        other = self.earlier(SMALL if size > SMALL else 2500)
        keys, kind = self.keys(), self.pick(["", "LEFT", "RIGHT", "FULL"])
        size = size * self.sizes[other] + size + self.sizes[other]
        left, right = self.random.sample([step, other], 2)
        cells = lambda it: self.pick([f"a.{it}", f"o.{it}", f"coalesce(o.{it}, a.{it})"])
        if kind in ("", "LEFT") and self.one_in(2):
            merged = lambda it: it if it in keys and self.one_in(2) else cells(it)
            return self.add(merged, f"FROM w{left} a {kind} JOIN w{right} o USING ({', '.join(keys)})", size)
        tests = [self.match(it) for it in keys] + ([self.condition(self.pick("ao"))] if self.one_in(3) else [])
        self.add(cells, f"FROM w{left} a {kind} JOIN w{right} o ON {' AND '.join(tests)}", size)

    def match(self, column):
        operator = "IS NOT DISTINCT FROM" if self.one_in(8) else "="
        return f"({self.value(column, 'a')} {operator} {self.value(self.pick(MATCHES[column]), 'o')})"

    def look_up(self, step, size):
        other, (column, key) = self.earlier(SMALL if size > SMALL else 17000), self.random.sample(list(COLUMNS), 2)
        negated, rest = self.pick(["", "NOT "]), f"FROM w{step} a"
        if self.one_in(3):
            total = f"(SELECT {self.aggregate(column)} FROM w{other} a WHERE a.{key} = o.{self.pick(MATCHES[key])})"
            return self.add(lambda it: total if it == column else f"o.{it}", f"FROM w{step} o", size)
        if self.one_in(2):
            test = f"{negated}EXISTS (SELECT 1 FROM w{other} o WHERE {self.match(key)} AND {self.condition(self.pick('ao'))})"
        else:
            listed = self.value(self.pick(MATCHES[key]), "o")
            test = f"a.{key} {negated}IN (SELECT {listed} FROM w{other} o WHERE {self.condition('o')})"
        self.add(lambda it: f"a.{it}", f"{rest} WHERE {test}", size)

    def combine(self, step, size):
        other, kept = self.earlier(17000), self.keys(4)
        operator = self.pick(["UNION", "UNION ALL", "INTERSECT", "EXCEPT"])
        # The right side may have narrower types, or numbers of another scale.
        narrower = lambda it: self.pick({"l": "il", "n": "iln"}.get(it, it))
        right = ", ".join(f"{self.value(narrower(it), 'o')} AS {it}" for it in kept)
        both = f"SELECT {', '.join(kept)} FROM w{step} {operator} SELECT {right} FROM w{other} o"
        self.add(lambda it: it if it in kept else self.constant(it), f"FROM ({both}) a", size + self.sizes[other])

    def thin_out(self, step, size):
        own = lambda it: f"a.{it}"
        if self.one_in(3):
            kept = self.keys(4)
            return self.add(lambda it: own(it) if it in kept else self.constant(it), f"FROM w{step} a", size, "DISTINCT ")
        if self.one_in(2):
            key = own(self.keys()[0])
            order = f"{self.order([key])}, {self.total_order()}"
            return self.add(own, f"FROM w{step} a ORDER BY {order}", size, f"DISTINCT ON ({key}) ")
        limit, offset = self.pick([1, 7, 100, 8200]), self.pick([0, 0, 3, 8190 if size > 8200 else 1])
        self.add(own, f"FROM w{step} a ORDER BY {self.total_order()} LIMIT {limit} OFFSET {offset}", min(size, limit))


def generate(seed):
    """A query, its parameters, and whether it fixes the order of its rows."""
    it = Pipeline(seed)
    it.start(17000)
    for _ in range(it.random.randint(1, 3)):
        step, size = len(it.steps) - 1, it.sizes[-1]
        operators = [it.compute, it.group, it.window, it.combine, it.thin_out]
        it.pick(operators + [it.join, it.look_up] * (size <= 2500) + [it.look_up] * (size <= 17000))(step, size)
    # Materialized, since PostgreSQL 15 confuses grouping sets with the columns of a step that it has merged.
    steps = ", ".join(f"w{step} AS MATERIALIZED ({sql})" for step, sql in enumerate(it.steps))
    is_ordered = it.one_in(2)
    sql = f"WITH {steps} SELECT {ALL} FROM w{len(it.steps) - 1}" + (f" ORDER BY {it.total_order('')}" if is_ordered else "")
    return sql if it.parameters else sql.replace("%%", "%"), it.parameters, is_ordered
