-- Whole queries that once had wrong answers, one to a line. `random_queries.py` runs each here and on
-- PostgreSQL, and wants the same rows in the same order. After `!words => `, it wants an error with
-- those words.

-- A key that a join has repeated
WITH p AS (SELECT payer FROM transfers GROUP BY payer), b AS (SELECT p.payer, t.amount, count(*) AS n FROM p JOIN transfers t ON t.payer = p.payer GROUP BY 1, 2) SELECT count(*), sum(a.balance) FROM accounts a JOIN b ON b.payer = a.id
WITH p AS (SELECT payer FROM transfers GROUP BY payer), b AS (SELECT p.payer, t.amount, count(*) AS n FROM p JOIN transfers t ON t.payer = p.payer GROUP BY 1, 2) SELECT DISTINCT payer FROM b ORDER BY payer
WITH p AS (SELECT payer FROM transfers GROUP BY payer), b AS (SELECT p.payer, t.amount, count(*) AS n FROM p JOIN transfers t ON t.payer = p.payer GROUP BY 1, 2) SELECT max(total) FROM (SELECT sum(n) AS total FROM b GROUP BY payer, amount) x
WITH p AS (SELECT payer FROM transfers GROUP BY payer), b AS (SELECT p.payer, t.amount, count(*) AS n FROM p JOIN transfers t ON t.payer = p.payer GROUP BY 1, 2) SELECT payer, sum(n) FROM b GROUP BY payer ORDER BY 1
WITH p AS (SELECT payer FROM transfers GROUP BY payer), b AS (SELECT p.payer, t.amount, count(*) AS n FROM p JOIN transfers t ON t.payer = p.payer GROUP BY 1, 2) SELECT payer, sum(n) OVER (ORDER BY payer) FROM b ORDER BY 1, 2

-- A constant that an outer join or CUBE makes NULL
SELECT a.id, t.status FROM accounts a LEFT JOIN transfers t ON t.payer = a.id AND t.status = 'declined' ORDER BY t.status, a.id LIMIT 3
SELECT c, id FROM (SELECT 'USD' AS c, id FROM accounts WHERE id < 4) a GROUP BY CUBE (c, id) ORDER BY c NULLS FIRST, id

-- Columns of one name on both sides of a join
SELECT t.id FROM entries e RIGHT JOIN transfers t ON e.payer = t.payer AND e.id = t.id WHERE e.id IS NULL AND t.amount > 0 ORDER BY 1
SELECT count(t.id) FROM entries e FULL JOIN transfers t ON e.payer = t.payer AND e.id = t.id WHERE e.id IS NULL AND t.currency = 'USD' AND t.id LIKE 't%'

-- A condition above a total
WITH t AS (SELECT 'accounts' AS what, count(*) AS n FROM accounts UNION ALL SELECT 'entries', count(*) FROM entries) SELECT * FROM t WHERE what = 'entries' ORDER BY what
SELECT count(*) FROM accounts HAVING (SELECT count(*) FROM entries) = 0
SELECT n FROM accounts LEFT JOIN (SELECT count(*) AS n FROM entries) e ON false WHERE id = 1

-- A limit above a window
SELECT account, count(*) OVER () FROM (SELECT DISTINCT account FROM entries) a ORDER BY account LIMIT 2
SELECT max(amount) AS m, count(*) OVER () FROM entries GROUP BY account ORDER BY m DESC LIMIT 1

-- Joins in which NULLs match
SELECT count(*) FROM holds a JOIN holds b ON (a.reason IS NOT DISTINCT FROM b.reason) JOIN accounts c ON c.id = a.payer
SELECT count(*) FROM holds a JOIN holds b ON (a.reason IS NOT DISTINCT FROM b.reason) WHERE a.reference = b.reference

-- OFFSET without LIMIT
SELECT sum(amount) FROM (SELECT * FROM transfers ORDER BY amount DESC OFFSET 600) smallest
SELECT id FROM accounts WHERE id IN (SELECT id FROM accounts ORDER BY balance, id OFFSET 27) ORDER BY id

-- Subqueries
!OFFSET => SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM holds h WHERE h.payer = a.id OFFSET 2) ORDER BY id
!no GROUP BY => SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM entries e WHERE e.account = a.id HAVING count(*) = 0) ORDER BY id
!no GROUP BY => SELECT id FROM accounts a WHERE 0 IN (SELECT count(*) FROM entries e WHERE e.account = a.id) ORDER BY id
!inside FROM => SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM (SELECT amount, row_number() OVER (ORDER BY id) AS n FROM entries e WHERE e.account = a.id) x WHERE n = 1 AND amount > 0) ORDER BY id
!of a constant => SELECT count(*) FROM accounts WHERE 5 NOT IN (SELECT declined_account FROM transfers)
SELECT count(*) FROM accounts WHERE nullif(id, 30) NOT IN (SELECT payer FROM transfers)
SELECT id FROM accounts a WHERE NOT EXISTS (SELECT * FROM entries e WHERE e.account = a.id LIMIT 1) ORDER BY id
SELECT id FROM accounts a WHERE EXISTS (SELECT 1 FROM transfers t WHERE t.payer = a.id GROUP BY amount HAVING count(*) > 2) ORDER BY id
SELECT id, (SELECT count(*) FROM entries e WHERE e.account = a.id) FROM accounts a WHERE balance = (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = a.id) ORDER BY id
SELECT count(*) FROM (SELECT coalesce(nullif(id, 2), 2.4) AS c FROM accounts) a WHERE EXISTS (SELECT 1 FROM accounts b WHERE b.id + 0 = a.c)
SELECT count(*) FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT e.account AS id FROM entries e ORDER BY e.id LIMIT 5) x WHERE id = 30)
SELECT (SELECT id FROM accounts WHERE id = 999)
SELECT id, (SELECT coalesce(max(time), now()) IS NULL FROM holds h WHERE h.payer = a.id) FROM accounts a ORDER BY id

-- Tables in an order in which the first three have no condition between them
SELECT count(*) FROM entries a, transfers t, entries b, entries e WHERE e.payer = t.payer AND e.id = t.id AND a.id = e.id AND b.id = e.id

-- A constant on the left
SELECT count(*) FROM entries e JOIN accounts a ON a.id = e.account WHERE 2 = a.id AND e.account = 2
SELECT count(*) FROM entries WHERE amount BETWEEN 20 AND 30 AND 20 < amount

-- Named windows
SELECT account, sum(amount) OVER (w ORDER BY timestamp, payer, id) FROM entries WHERE account IN (2, 3) WINDOW w AS (PARTITION BY account) ORDER BY account, timestamp, payer, id
SELECT id, sum(id) OVER (v ROWS 1 PRECEDING), rank() OVER v FROM accounts WINDOW w AS (PARTITION BY allow_negative), v AS (w ORDER BY id DESC) ORDER BY row_number() OVER (w ORDER BY id), id

-- A WITH that is named twice
WITH x AS (SELECT g, row_number() OVER () AS n FROM (SELECT g FROM generate_series(1, 100000) g GROUP BY g) s) SELECT count(*) FROM x a JOIN x b ON a.n = b.n AND a.g = b.g
WITH x AS (SELECT account, id, row_number() OVER () AS n FROM entries) SELECT count(*) = (SELECT count(*) FROM x) FROM x a JOIN x b ON a.n = b.n AND a.account = b.account AND a.id = b.id

-- Windows
!moving sum => SELECT sum(x::float8) OVER (ORDER BY k ROWS 1 PRECEDING) FROM (VALUES (1, 1e18), (2, 1), (3, 2), (4, 3)) v(k, x) ORDER BY k
SELECT max(declined_account) OVER (ORDER BY payer, id) AS m FROM transfers ORDER BY m LIMIT 2
!NULL as its number => SELECT lag(id, NULL) OVER (ORDER BY id) FROM accounts WHERE id < 3

-- Syntax that was misread
!ISNULL => SELECT id isnull FROM accounts WHERE id = 1
SELECT id FROM accounts WHERE id < 4 ORDER BY (1) DESC
SELECT state, count(*) FROM accounts GROUP BY (1)
!position in ROLLUP => SELECT state, count(*) FROM accounts GROUP BY state, ROLLUP (1) ORDER BY 1

-- DISTINCT ON
SELECT DISTINCT ON (a) payer a, payer b FROM holds ORDER BY a, b DESC
SELECT DISTINCT ON (payer) payer, amount AS id FROM transfers ORDER BY payer, id DESC
SELECT DISTINCT ON (payer) payer, amount, count(*) FROM transfers GROUP BY payer, amount ORDER BY payer, count(*) DESC, amount

-- A matched column has the wider of its two types
SELECT x / 2 FROM (SELECT 1 x INTERSECT SELECT 1.0) a
SELECT g / 2 FROM (SELECT g FROM generate_series(27, 33) g EXCEPT SELECT id FROM accounts) a ORDER BY 1
SELECT g * 1000000000 FROM (SELECT g FROM generate_series(27, 33) g INTERSECT SELECT count(*) FROM accounts) a
!USING of integer and numeric => SELECT id / 2 FROM generate_series(1, 3) g(id) JOIN accounts USING (id) ORDER BY 1
SELECT id / 2 FROM accounts JOIN generate_series(1, 3) g(id) USING (id) ORDER BY 1
!nullif of date and timestamp => SELECT nullif(date '2027-01-01', timestamp '2027-01-02')

-- NATURAL
!NATURAL => SELECT count(*) FROM accounts NATURAL LEFT JOIN (SELECT 2 q WHERE false) a
!NATURAL => SELECT count(*) FROM (SELECT 2::bigint) a NATURAL JOIN (SELECT 3) b

-- Clauses after parentheses belong to the query inside
(SELECT id FROM accounts LIMIT 3) ORDER BY id DESC
(SELECT id FROM accounts OFFSET 27) ORDER BY id DESC
!output column payer => (SELECT -payer payer FROM holds) ORDER BY payer + 0 LIMIT 2
WITH a AS (SELECT id FROM accounts) ((SELECT id FROM a ORDER BY id DESC)) LIMIT 2
!both inside and outside => (SELECT id FROM accounts ORDER BY id LIMIT 3) OFFSET 2

-- WITH
!RECURSIVE => WITH RECURSIVE a AS (SELECT id FROM accounts UNION ALL SELECT payer FROM holds LIMIT 2) SELECT count(*) FROM a
!a dot => WITH "public.holds" AS (SELECT 1) SELECT count(*) FROM public.holds

-- What only looks like a key of a grouping set
!IS NOT NULL in ROLLUP => SELECT coalesce(reason, 'x') FROM transfers GROUP BY ROLLUP (reason IS NOT NULL, reason) ORDER BY 1
SELECT coalesce(reason, 'x') FROM transfers GROUP BY ROLLUP (reason IS NULL, reason) ORDER BY 1
SELECT status ILIKE 'H%' FROM holds GROUP BY ROLLUP (status, lower(status)) ORDER BY 1
!a constant in ROLLUP => SELECT 5 k, count(*) + 5 FROM holds GROUP BY ROLLUP (k) ORDER BY 1

-- Letter case
SELECT 'ſ' ILIKE 's', 'İ' ILIKE 'i', 'ς' ILIKE 'Σ', 'É' NOT ILIKE 'é', NULL ILIKE 'a'
SELECT upper('ᾀᾇᾐᾧᾳῃῳᾈᾲß'), lower('ᾈᾼᾳ')

-- A join's key in every branch of OR. Without it, the first would compare 90 billion pairs.
SELECT count(*) FROM generate_series(1, 300000) a, generate_series(1, 300000) b WHERE (a = b AND a < 5) OR (a = b AND b > 299990)
SELECT a.id, h.id FROM accounts a FULL JOIN holds h ON h.payer = a.id AND ((h.amount = a.id AND a.id < 5) OR (h.amount = a.id AND h.status = 'held')) ORDER BY 1, 2
SELECT count(*) FROM accounts a LEFT JOIN holds h ON (h.payer = a.id AND h.amount = 3) OR (h.payer = a.id AND a.id = 2) OR h.amount = a.id

-- A nested loop join whose right side is cut into pieces
SELECT count(*), count(a), count(b) FROM generate_series(1, 3000) a RIGHT JOIN generate_series(1, 9000) b ON a > b
SELECT count(*), count(a), count(b) FROM generate_series(1, 3000) a LEFT JOIN generate_series(-9000, 5) b ON a < b

-- string_agg whose input, or whose neighbour, has the opposite order
SELECT string_agg(DISTINCT id, ',' ORDER BY id) FROM (SELECT id FROM holds ORDER BY id DESC) x
SELECT payer, string_agg(DISTINCT id, ',' ORDER BY id), string_agg(DISTINCT id, ',' ORDER BY id DESC) FROM holds GROUP BY 1 ORDER BY 1
SELECT string_agg(id, ',' ORDER BY id), string_agg(id, ',' ORDER BY id DESC), string_agg(id, ',' ORDER BY amount, id) FROM transfers

-- The names of columns without AS
SELECT a.id::text, b.* FROM accounts a, (SELECT 1 z) b ORDER BY id
SELECT DISTINCT ON (x) x::int, b.* FROM (VALUES (1.1), (1.2)) a(x), (SELECT 1 z) b
SELECT CASE WHEN id > 3 THEN -id ELSE id END FROM accounts ORDER BY id
SELECT *, CASE WHEN id > 3 THEN -id ELSE id END, (SELECT max(payer) AS id FROM holds) FROM accounts ORDER BY 1
SELECT (SELECT 100 - max(payer) AS id FROM holds WHERE payer = a.id) FROM accounts a ORDER BY id
SELECT (date '2027-01-31' - amount::int)::timestamp FROM holds ORDER BY timestamp
SELECT trim(id) FROM (SELECT id, amount AS btrim FROM holds) x ORDER BY btrim
SELECT count(*) FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT (SELECT 5 AS id)) h WHERE id = 5)
SELECT count(*) FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT id COLLATE "C" FROM holds) h WHERE id::text = 'h1')
SELECT count(*) FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT h.id::text, z.* FROM holds h, (SELECT 1 z) z) h WHERE id::text = 'h1')
!use AS => SELECT (SELECT * FROM (SELECT 1 id) x) FROM accounts ORDER BY id
!after an interval => SELECT interval '2' minutes
!no columns => SELECT FROM accounts
SELECT count(*) FROM (SELECT FROM accounts) x

-- A join's key that is converted
SELECT count(*) FROM (SELECT date '2027-01-01' + amount::int d FROM holds) x JOIN (SELECT timestamp '2027-01-05' t) y ON x.d = y.t
SELECT count(*) FROM accounts a JOIN holds h ON a.id / 2 = h.payer::float8 / 2 AND a.id / 2 = h.amount / 2

-- Names that were looked up in the wrong scope
!also names an output column => SELECT id FROM accounts WHERE id IN (SELECT payer AS balance FROM holds GROUP BY payer HAVING balance > 0)
SELECT id FROM accounts WHERE id IN (SELECT payer AS p FROM holds GROUP BY p HAVING sum(amount) > 13) ORDER BY 1
!also in USING => SELECT id FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT payer id FROM holds) h JOIN (SELECT payer id FROM holds) g USING (id) WHERE id = 3)
SELECT id FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT payer id FROM holds) h JOIN (SELECT payer id FROM holds) g USING (id) WHERE h.id = 3) ORDER BY 1
!COLLATE in DISTINCT ON => SELECT DISTINCT ON (status COLLATE "C") 1 AS status FROM holds
!beside another => SELECT id FROM accounts WHERE EXISTS (SELECT 1 FROM (SELECT 3 id) accounts WHERE public.accounts.id = 2)
WITH pg_totals AS (SELECT 7 x) SELECT (SELECT count(*) FROM pg_totals b WHERE b.x = a.x) FROM pg_totals a

-- More syntax that was misread
!NOT EXISTS as an operand => SELECT id FROM accounts a WHERE NOT EXISTS (SELECT 1 FROM holds WHERE payer = a.id) IS NULL
SELECT id FROM accounts a WHERE (NOT EXISTS (SELECT 1 FROM holds WHERE payer = a.id)) IS TRUE ORDER BY 1
!and a comma => SELECT trim(LEADING 'xax', 'x')
SELECT trim(LEADING concat('x', 'y') FROM 'xax'), trim('xax', 'x')
SELECT id, -id FROM accounts ORDER BY -(-2)
!called interval => SELECT interval - interval '1 hour' FROM (SELECT timestamp '2027-01-01' AS interval) x
SELECT "interval" - interval E'1 hour', x.interval + interval $$1 day$$ FROM (SELECT timestamp '2027-01-01' AS interval) x
!with a precision => SELECT interval (0) '1.6 seconds'
!with a pattern => SELECT substring('h2llo' FROM ('2'))
SELECT substring('h2llo' FROM (2))
!current_role => SELECT current_role FROM (SELECT 1 "current_role") x
!aggregate in WINDOW => SELECT 1 FROM holds WINDOW w AS (ORDER BY count(*))
SELECT payer, rank() OVER w FROM holds GROUP BY payer WINDOW w AS (ORDER BY sum(amount)) ORDER BY 1

-- A table with its schema, which hides whatever else has its name
SELECT accounts.id FROM (SELECT public.accounts.id FROM public.accounts ORDER BY public.accounts.id LIMIT 3) accounts ORDER BY 1
WITH holds AS (SELECT 1 payer) SELECT count(*) FROM holds h JOIN public.holds ON public.holds.payer = h.payer
!beside another => SELECT id FROM public.accounts WHERE EXISTS (SELECT 1 FROM (SELECT 3 id) accounts WHERE public.accounts.id = 2)

-- Operands that PostgreSQL compares pair by pair, each pair in its own type
SELECT count(*) FROM holds WHERE date '2027-01-01' + amount::int BETWEEN '2027-01-05 12:00' AND timestamp '2028-01-01'
SELECT timestamp '2027-01-01 10:00' NOT BETWEEN '2027-01-01 12:00+05' AND timestamptz '2028-01-01'
SELECT 9007199254740992 BETWEEN 9007199254740993 AND 1e19::float8, '10' BETWEEN '9' AND 11
SELECT id NOT BETWEEN 3 AND nullif(id, 2)::float8 FROM accounts ORDER BY id
!mixed types => SELECT CASE 9007199254740992 WHEN 9007199254740993 THEN 1 WHEN 1::float8 THEN 2 END
!mixed types => SELECT d IN ('2027-01-01 12:00', t) FROM (SELECT date '2027-01-01' d, timestamp '2028-01-01' t) x
SELECT date '2027-01-01' IN ('2027-01-01 12:00', timestamp '2028-01-01')
SELECT count(*) FROM holds WHERE legs IN (payer, 1, '3', NULL)
!with and without a type => SELECT timestamp '2027-01-01 12:00' = ANY(ARRAY[date '2027-01-02', '2027-01-01 12:00'])

-- Text that the parser dropped, or cut in another place
!END without CASE => SELECT count(*) end FROM accounts
!END without CASE => SELECT 1 end, 2
SELECT count(*) AS end, CASE WHEN true THEN 1 END FROM accounts
!only after 63 bytes => SELECT -id AS n23456789_123456789_123456789_123456789_123456789_123456789_123_a FROM (SELECT id, id AS n23456789_123456789_123456789_123456789_123456789_123456789_123_b FROM accounts) x ORDER BY n23456789_123456789_123456789_123456789_123456789_123456789_123_b
SELECT -id AS n23456789_123456789_123456789_123456789_123456789_123456789_123_a FROM accounts ORDER BY n23456789_123456789_123456789_123456789_123456789_123456789_123_a

-- Functions whose result had another type or scale
SELECT abs('-3') / 2
!out of range => SELECT right('abc', -2147483648)
SELECT extract(epoch FROM date '2027-01-01')::text
SELECT jsonb_extract_path('{"a": {"b" :1, "b" :2}}', 'a'), jsonb_extract_path_text('{"a": 1e2}', 'a')

-- Doubles
SELECT 1e23::float8, 5e22::float8, 6.1728394506173344e16::float8, 900719925474099.25::float8, 0.0001::float8, 1e14::float8
SELECT sum(n / 10::float8), avg(n / 7::float8), sum(n / 10::float8) FILTER (WHERE n < 0) FROM generate_series(1, 3000) n
SELECT n % 2, sum(0.1::float8), max(total) FROM (SELECT n, sum(0.1::float8) OVER () total FROM generate_series(1, 30) n) x GROUP BY 1 ORDER BY 1
SELECT n % 2, sum(DISTINCT (3000 - n) % 700 / 7::float8), avg(DISTINCT n % 70 / 3::float8) FROM generate_series(1, 3000) n GROUP BY ROLLUP (n % 2) ORDER BY 1
!doubles with ORDER BY => SELECT sum(amount::float8 / 10 ORDER BY payer, id) FROM transfers

-- Fractions in what passed for a query of the catalog
!query of the catalog => SELECT quote_ident('a'), 1e0 / 3
!query of the catalog => SELECT quote_ident('a'), '0.1'::float4
!the type => SELECT 1::pg_catalog.float8 / 3

-- A key of ROLLUP that PostgreSQL finds inside another condition
!a condition on other keys => SELECT payer, payer IS NOT DISTINCT FROM 2 FROM holds GROUP BY payer, ROLLUP (payer IS DISTINCT FROM 2) ORDER BY 1, 2
!a condition on other keys => SELECT payer, payer BETWEEN 2 AND 20 FROM holds GROUP BY payer, ROLLUP (payer >= 2) ORDER BY 1, 2
SELECT payer, amount > 4, count(*) FROM holds GROUP BY ROLLUP (payer, amount > 4) ORDER BY 1, 2

-- An item of IN that looks constant if it is computed for no rows
SELECT count(*) FROM transfers WHERE 'big' IN (CASE WHEN amount > 20 THEN 'big' END, CASE WHEN legs > 2 THEN 'many' END)
SELECT count(*) FROM transfers WHERE status NOT IN ('declined', CASE WHEN amount > 20 THEN 'committed' WHEN amount > 0 THEN '' END)
SELECT count(*) FROM (SELECT status, CASE WHEN amount > 20 THEN 'committed' END wanted FROM transfers) x WHERE status IN ('declined', wanted)
SELECT count(*) FROM transfers WHERE status = ANY(ARRAY[CASE WHEN amount > 20 THEN 'committed' END])

-- Subqueries that differ only in the rows of a scan
SELECT coalesce((SELECT sum(amount) FROM (SELECT amount FROM entries WHERE account = 2 ORDER BY amount LIMIT 5) t), 0) AS a, coalesce((SELECT sum(amount) FROM (SELECT amount FROM entries WHERE account = 22 ORDER BY amount LIMIT 5) t), 0) AS b
SELECT coalesce((SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM holds) t), 0) - coalesce((SELECT max(n) FROM (SELECT row_number() OVER () AS n FROM accounts) t), 0) AS difference
SELECT (SELECT count(*) FROM generate_series(1, 5) g) AS a, (SELECT count(*) FROM generate_series(1, 10) g) AS b
SELECT * FROM (SELECT g FROM generate_series(1, 5) g ORDER BY g DESC LIMIT 1) t UNION ALL SELECT * FROM (SELECT g FROM generate_series(1, 10) g ORDER BY g DESC LIMIT 1) t ORDER BY 1
