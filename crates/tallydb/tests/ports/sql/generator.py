"""Makes a random query from a seed. Its rows are fixed by the books: wherever an order could show, ties are broken."""

import random
from dataclasses import dataclass

NUMBER, TEXT = "number", "text"
# The most pairs of rows that a join or a correlated subquery may have to compare.
MAX_PAIRS = 70_000
# Each table's size, its columns of numbers, and those of text.
TABLES = {
    "accounts": (30, "id id balance available", "state currency"),
    "holds": (24, "payer amount captured", "id status reason"),
    "transfers": (1200, "payer amount declined_account", "id status reason reference"),
    "entries": (2200, "account account payer amount", "id currency"),
}
# Becomes OFFSET 0 for PostgreSQL alone. Version 15 merges a subquery into its parent, and then ROLLUP
# confuses two columns that have one source.
FENCE = "/**/"
WORDS = ["USD", "open", "committed", "declined", "held", "insufficient_funds", "t7", "r10", "h3", "a", ""]


@dataclass
class Rows:
    """A query, or something in FROM. Each column is an expression and its type."""

    sql: str
    columns: list
    size: int


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick, self.between = self.random.choice, self.random.randint
        self.names, self.named, self.parameters = 0, [], {}

    def chance(self, percent):
        return self.random.random() * 100 < percent

    def some(self, items, most):
        return self.random.sample(items, self.between(1, min(most, len(items))))

    def name(self, prefix):
        self.names += 1
        return f"{prefix}{self.names}"

    def constant(self, kind):
        value = self.pick(WORDS) if kind == TEXT else self.pick([0, 1, 2, 2, 3, 5, 8, 10, 12, 20, 29, -3, 100])
        if self.chance(3):
            return "NULL::text" if kind == TEXT else "NULL::numeric"
        if self.chance(8):
            name = self.name("p")
            self.parameters[name] = value
            return f"%({name})s::{'text' if kind == TEXT else 'integer'}"
        return f"'{value}'::text" if kind == TEXT else f"({value} + 0)" if self.chance(10) else f"{value}::integer"

    def column(self, columns, kind):
        fitting = [name for name, its in columns if its == kind]
        return self.pick(fitting) if fitting else self.constant(kind)

    def kind(self, columns):
        return self.pick(columns)[1]

    def value(self, columns, kind):
        column = self.column(columns, kind)
        if self.chance(75):
            return column
        return self.pick([
            lambda: self.constant(kind),
            lambda: f"coalesce({column}, {self.constant(kind)})",
            lambda: f"nullif({column}, {self.constant(kind)})",
            lambda: f"CASE WHEN {self.test(columns)} THEN {column} END",
            lambda: f"left({column}, 2)" if kind == TEXT else f"mod({column}, {self.between(2, 5)})",
            lambda: f"({column} || 'x')" if kind == TEXT else f"({column} + {self.column(columns, kind)})",
        ])()

    def operator(self):
        return self.pick(["=", "<>", ">=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"])

    def test(self, columns):
        kind = self.kind(columns)
        value, negated = self.value(columns, kind), self.pick(["", "NOT "])
        return "(%s)" % self.pick([
            lambda: f"{value} {self.operator()} {self.constant(kind)}",
            lambda: f"{value} {self.operator()} {self.constant(kind)}",
            lambda: f"{self.constant(kind)} {self.operator()} {value}",
            lambda: f"{value} {self.operator()} {self.value(columns, kind)}",
            lambda: f"{value} IS NOT NULL",
            lambda: f"{self.test(columns)} OR {self.test(columns)}",
            lambda: f"{value} IS {negated}NULL",
            lambda: f"{value} {negated}IN ({', '.join(self.constant(kind) for _ in range(self.between(1, 5)))})",
            lambda: f"{value} {negated}BETWEEN {self.constant(kind)} AND {self.constant(kind)}",
            lambda: f"{self.test(columns)} OR {self.test(columns)}",
            lambda: f"{negated}({self.test(columns)} AND {self.test(columns)})",
        ])()

    def match(self, these, those, is_plain=False):
        kind = NUMBER if self.chance(60) else self.kind(these)
        if is_plain:
            return f"{self.column(these, kind)} = {self.value(those, kind)}"
        operator = "=" if self.chance(75) else self.operator()
        sides = [self.value(these, kind), self.value(those, kind)]
        self.random.shuffle(sides)
        return f"({sides[0]} {operator} {sides[1]})"

    def subquery(self, outer, depth, correlated, is_plain):
        """What follows SELECT and its columns in a subquery, perhaps correlated, and the columns that it has."""
        inner = self.source(depth - 1, MAX_PAIRS // outer.size)
        tests = [self.match(inner.columns, outer.columns, is_plain) for _ in range(self.pick([1, 1, 1, 2]) * self.chance(correlated))]
        tests += [self.condition(inner, depth - 1) for _ in range(self.between(0, 1))]
        return f"FROM {inner.sql}" + (f" WHERE {' AND '.join(tests)}" if tests else ""), inner.columns

    def scalar(self, outer, depth, kind):
        rest, columns = self.subquery(outer, depth, 80, self.chance(90))
        total = self.aggregate(columns, kind)
        total = self.pick([total, total, f"coalesce({total}, {self.constant(kind)})"])
        return f"(SELECT {total} {rest}{' HAVING count(*) > 1' if self.chance(4) else ''})"

    def condition(self, rows, depth):
        if depth <= 0 or rows.size > 3000 or self.chance(60):
            return self.test(rows.columns)
        kind, negated = self.kind(rows.columns), self.pick(["", "", "NOT "])
        value = self.value(rows.columns, kind)
        if self.chance(25):
            return f"({value} {self.operator()} {self.scalar(rows, depth, kind)})"
        is_exists = self.chance(60)
        rest, columns = self.subquery(rows, depth, 90 if is_exists else 10 if negated else 40, self.chance(50))
        listed = self.column(columns, kind)
        if self.chance(20):
            rest += f" GROUP BY 1 HAVING count(*) {self.pick('<>')} 2"
        if is_exists:
            ending = self.pick([""] * 20 + [" LIMIT 1", " LIMIT 1", " LIMIT 0", " OFFSET 1"])
            found = f"{negated}EXISTS (SELECT {'count(*)' if self.chance(3) else listed} {rest}{ending})"
        else:
            found = f"{value} {negated}IN (SELECT {self.pick(['', '', 'DISTINCT '])}{listed} {rest})"
        return f"({found} OR {self.test(rows.columns)})" if self.chance(20) else found

    def aggregate(self, columns, kind, may_be_distinct=True):
        value = self.value(columns, kind)
        distinct = "DISTINCT " if may_be_distinct and self.chance(20) else ""
        calls = [f"min({value})", f"max({value})"]
        if kind == NUMBER:
            calls += ["count(*)", f"sum({distinct}{value})", f"count({distinct}{self.value(columns, self.kind(columns))})"]
        return self.pick(calls) + (f" FILTER (WHERE {self.test(columns)})" if self.chance(12) else "")

    def order(self, keys):
        keys = self.random.sample(keys, len(keys))
        return ", ".join(f"{key}{self.pick(['', '', ' DESC', ' NULLS FIRST', ' DESC NULLS LAST'])}" for key in keys)

    def window(self, columns, kind, size):
        """A call, and the WINDOW clause that it needs. `columns` are all that the query may show."""
        names = list(dict.fromkeys(name for name, _ in columns))
        partition = f"PARTITION BY {', '.join(self.some(names, 2))}" if self.chance(60) else ""
        value, total = self.column(columns, kind), self.aggregate(columns, kind, may_be_distinct=False)
        by_some, by_all = f"ORDER BY {self.order(self.some(names, 2))}", f"ORDER BY {self.order(names)}"
        start = self.pick(["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"])
        frame = f"BETWEEN {start} AND {self.pick(['CURRENT ROW', '1 FOLLOWING', 'UNBOUNDED FOLLOWING'])}"
        frame = self.pick([frame, frame, frame, "BETWEEN 3 PRECEDING AND 1 PRECEDING", "BETWEEN 1 FOLLOWING AND 2 FOLLOWING"])
        calls = [(total, ""), (total, by_some), (f"{self.pick(['lag', 'lead'])}({value}, {self.between(0, 2)})", by_all)]
        if size < 3000:
            ends = self.pick([f"first_value({value})", f"last_value({value})", f"nth_value({value}, 2)"])
            calls += [(total, f"{by_all} ROWS {frame}"), (total, f"{by_some} GROUPS {frame}"), (ends, f"{by_all} ROWS {frame}")]
        if kind == NUMBER:
            calls += [(self.pick(["rank()", "dense_rank()"]), by_some), (self.pick(["row_number()", "ntile(3)"]), by_all)]
        call, order = self.pick(calls)
        if self.chance(20) and partition:
            return f"{call} OVER (w {order})", f" WINDOW w AS ({partition})"
        return f"{call} OVER ({partition} {order})", ""

    def source(self, depth, most):
        """Something for FROM, of `most` rows at most."""
        alias, most = self.name("r"), max(most, 30)
        if depth > 0 and most >= 900 and self.chance(40):
            return self.join(depth, most)
        if depth > 0 and self.chance(50):
            rows = self.query(depth - 1, most)
            if self.chance(25):
                self.named.append((self.name("w"), rows))
                rows = Rows(self.named[-1][0], rows.columns, rows.size)
            else:
                rows = Rows(f"({rows.sql})", rows.columns, rows.size)
        elif self.chance(40) and (fitting := [it for it in self.named if it[1].size <= most]):
            name, rows = self.pick(fitting)
            rows = Rows(name, rows.columns, rows.size)
        elif self.chance(12):
            cell = lambda kind: f"NULL::{'text' if kind == TEXT else 'integer'}" if self.chance(25) else (
                f"'{self.pick(WORDS)}'" if kind == TEXT else self.between(0, 5))
            values = ", ".join(f"({cell(NUMBER)}, {cell(TEXT)})" for _ in range(6))
            return Rows(f"(VALUES {values}) {alias}(id, status)", [(f"{alias}.id", NUMBER), (f"{alias}.status", TEXT)], 6)
        else:
            return self.table(self.pick([name for name, table in TABLES.items() if table[0] <= most]))
        return Rows(f"{rows.sql} {alias}", [(f"{alias}.{name}", kind) for name, kind in rows.columns], rows.size)

    def join(self, depth, most):
        kind = self.pick(["", "", "LEFT", "LEFT", "RIGHT", "FULL"])
        if most > 3000 and self.chance(15):
            left, right = self.random.sample([self.table("entries"), self.table("transfers")], 2)
            size, (this, that) = 3000, (it.sql.split()[1] for it in (left, right))
            tests = [f"{this}.payer = {that}.payer", f"{that}.id = {this}.id"]
        else:
            left = self.source(depth - 1, most // 30)
            right = self.source(depth - 1, most // left.size)
            size = max(left.size * right.size, left.size + right.size)
            tests = [self.match(left.columns, right.columns) for _ in range(self.pick([1, 1, 1, 2]))]
            if self.chance(6):
                return Rows(f"({left.sql} CROSS JOIN {right.sql})", left.columns + right.columns, size)
        columns = left.columns + right.columns
        tests += [self.test(self.pick([left.columns, right.columns, columns])) for _ in range(self.pick([0, 0, 1, 2]))]
        return Rows(f"({left.sql} {kind} JOIN {right.sql} ON {' AND '.join(tests)})", columns, size)

    def table(self, name):
        alias, (size, numbers, texts) = self.name("r"), TABLES[name]
        columns = [(f"{alias}.{it}", kind) for kind, names in ((NUMBER, numbers), (TEXT, texts)) for it in names.split()]
        return Rows(f"{name} {alias}", columns, size)

    def select(self, depth, most, kinds):
        rows = self.source(depth, most)
        tests = []
        while most // rows.size >= 30 and self.chance(40 if tests else 8):
            other = self.source(depth - 1, most // rows.size)
            tests.append(self.match(other.columns, rows.columns) if self.chance(70) else self.test(other.columns))
            rows = Rows(f"{rows.sql}, {other.sql}", rows.columns + other.columns, rows.size * other.size)
        tests += [self.condition(rows, depth) for _ in range(self.pick([0, 0, 0, 1, 1, 1, 2]))]
        rest = f"FROM {rows.sql}" + (f" WHERE {' AND '.join(tests)}" if tests else "")
        columns, size, is_grouped = rows.columns, rows.size, self.chance(35)
        if is_grouped:
            keys = list(dict.fromkeys(self.some(columns, 3))) if self.chance(80) else []
            listed = ", ".join(name for name, _ in keys)
            # PostgreSQL 15 takes a key that a condition fixes for a constant, though ROLLUP makes NULLs of it.
            if not tests and not rows.sql.endswith(")") and self.chance(70):
                listed = f"{self.pick(['ROLLUP', 'CUBE'])} ({listed})"
            rest += f" GROUP BY {listed}" if keys else ""
            columns = keys + [(self.aggregate(columns, kind), kind) for kind in (NUMBER, self.kind(columns))]
            rest += f" HAVING {self.test(columns)}" if self.chance(25) else ""
            size = size if keys else 1
        values = [self.value(columns, kind) for kind in kinds]
        place, distinct = self.random.randrange(len(kinds)), "DISTINCT " if self.chance(15) else ""
        if self.chance(22):
            values[place], clause = self.window(columns, kinds[place], size)
            rest += clause
        elif depth > 0 and size <= 3000 and not is_grouped and self.chance(12):
            values[place] = self.scalar(rows, depth, kinds[place])
        elif not is_grouped and self.chance(8):
            names = list(dict.fromkeys(name for name, _ in columns))
            key = self.pick(names)
            distinct, rest = f"DISTINCT ON ({key}) ", f"{rest} ORDER BY {key}, {self.order(names)}"
        names = self.random.sample(["c1", "c2", "c3", "c4"] + ([] if "ON" in distinct else ["id", "amount"]), len(kinds))
        sql = f"SELECT {distinct}{', '.join(f'{value} AS {name}' for value, name in zip(values, names))} {rest}"
        if "ON" in distinct:
            sql = f"SELECT * FROM ({sql}) {self.name('r')}"
        return Rows(sql, list(zip(names, kinds)), size)

    def query(self, depth, most, is_ordered=False):
        kinds = [self.pick([NUMBER, NUMBER, TEXT]) for _ in range(self.between(1, 4))]
        rows = self.select(depth, most, kinds)
        while self.chance(14):
            other = self.select(depth - 1, most, kinds)
            operator = self.pick(["UNION", "UNION ALL", "UNION ALL", "INTERSECT", "EXCEPT"])
            rows = Rows(f"({rows.sql}) {operator} ({other.sql})", rows.columns, rows.size + other.size)
        is_limited = rows.size > most or self.chance(15)
        offset = f" OFFSET {self.between(0, 9)}" if self.chance(10) else ""
        if is_ordered or is_limited or offset:
            rows.sql += f" ORDER BY {self.order(list(range(1, len(kinds) + 1)))}"
        if is_limited:
            rows.size = self.pick([1, 2, 5, 20, 30])
            rows.sql += f" LIMIT {rows.size}"
        rows.sql += offset or f" {FENCE}"
        return rows


def generate(seed):
    """A query, its parameters, and whether it fixes the order of its rows."""
    generator = Generator(seed)
    is_ordered = generator.chance(50)
    sql = generator.query(generator.pick([1, 2, 2, 3]), MAX_PAIRS, is_ordered).sql
    if generator.named:
        sql = f"WITH {', '.join(f'{name} AS ({rows.sql})' for name, rows in generator.named)} {sql}"
    return sql, generator.parameters, is_ordered
